//! Feeds mutations of real inputs to every decoder that reads the network or the disk. None may panic.
//!
//! | variable | default | |
//! | --- | --- | --- |
//! | `FUZZ_INPUTS` | 5,000 | how many inputs each test tries |
//! | `FUZZ_EPISODE` | 0 | the first episode. Each is seeded by its number, so a failing one can be run alone |
//!
//! For a long run: `FUZZ_INPUTS=10000000 cargo test --release -p sb-fuzz -- --nocapture`.

#![allow(clippy::print_stdout, reason = "a test may panic")]

mod admin;
mod config;
mod disk;
mod format;
mod fuzzer;
mod mutate;
mod replication;
mod roles;
mod service;
mod subscriptions;
mod world;
