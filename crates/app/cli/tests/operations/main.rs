//! Running and changing a network of real processes, as an operator would.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test may panic")]

mod archives;
mod backups;
mod balances;
mod changes;
mod drivers;
mod evm;
mod evm_audit;
mod fleet;
mod forks;
mod health;
mod homes;
mod hosts;
mod indexer;
mod interruptions;
mod killed_commands;
mod leaving;
mod left_behind;
mod load;
mod local;
mod logs;
mod losses;
mod missed_revisions;
mod mistakes;
mod nodes;
mod old_disks;
mod operators;
mod overrides;
mod sites;
mod small_print;
mod stale_nodes;
mod state;
mod strangers;
mod syncs;
mod upgrades;

use std::time::{Duration, Instant};

use sb_protocol::{Name, NodeId};

const BINARY: &str = env!("CARGO_BIN_EXE_superbuilder");
/// Only so that a broken network fails a test rather than hanging it.
const GIVE_UP: Duration = Duration::from_secs(60);

const PAYMENTS: Name = Name::new("payments-0");
const TICKETING: Name = Name::new("ticketing-0");
const ARCHIVES: Name = Name::new("archive-0");
const BUILDER: Name = Name::new("builder-0");

fn id(text: &str) -> NodeId {
    text.parse().unwrap()
}

/// Asks until there is an answer.
async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + GIVE_UP;
    loop {
        if let Some(answer) = ask().await {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
