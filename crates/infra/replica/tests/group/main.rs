//! Whole groups of replicas, on a simulated clock, network and disks.
//!
//! In every test, [`node`] checks each event: that all replicas apply the same commands, that a
//! lead's commands have no gaps, that no term has two leaders, and that no read is stale.

#![allow(clippy::print_stdout, reason = "a test may panic")]

mod archives;
mod archiving;
mod damage;
mod divergence;
mod elections;
mod fetching;
mod intact_copies;
mod loss;
mod members;
mod node;
mod recovery;
mod rejoining;
mod storm;
mod strange_disks;
mod tally;
mod time;
mod unreadable;
mod world;
