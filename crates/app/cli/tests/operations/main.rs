//! Running and changing a network of real processes, as an operator would.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test may panic")]

mod archives;
mod backups;
mod balances;
mod changes;
mod charters;
mod dead_archives;
mod departures;
mod drivers;
mod evm;
mod evm_audit;
mod forks;
mod health;
mod homes;
mod hosts;
mod interruptions;
mod keys;
mod killed_commands;
mod leaving;
mod left_behind;
mod local;
mod logs;
mod losses;
mod missed_revisions;
mod mistakes;
mod nodes;
mod old_disks;
mod operators;
mod overrides;
mod owners;
mod settings;
mod sites;
mod small_print;
mod specimens;
mod stale_nodes;
mod state;
mod strangers;
mod syncs;
mod unfinished;
mod upkeep;

use sb_testkit::{ARCHIVES, BUILDER, GIVE_UP, PAYMENTS, TICKETING, eventually, fleet, id, indexer, load};

const BINARY: &str = env!("CARGO_BIN_EXE_superbuilder");
