//! The public API and the clients' commands, against a network of real processes.

mod bad_input;
mod clocks;
mod commands;
mod indexer;
mod network;
mod reads;
mod split;
mod streams;
