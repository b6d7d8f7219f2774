//! A whole network on a simulated clock, network and disk, from one seed.
//!
//! The nodes are the production ledgers, builders, archives and gateways, Raft included, on a simulated
//! [`sb_host::Host`] and a [`sb_host::MemoryDisk`]. A seed always gives the same run.
//!
//! | module | what it does |
//! | --- | --- |
//! | `plan` | draws the network's shape, timings and policies, the traffic, and which faults are on |
//! | `world` | delivers messages, runs jobs and wakes processes, one millisecond at a time |
//! | `clients` | send, cancel, wait and read through the gateways' API, and keep the record |
//! | `evm` | in some seeds, ledgers that run a shop in Solidity |
//! | `faults` | crashes, power loss, pauses, long stalls, cuts, bad links, bad disks, clock jumps, vetoes and lying archives |
//! | `wrong_clocks` | in some seeds, clocks that are off by up to years, or a week with every machine off |
//! | `slow_ledger` | in some seeds with rounds, one ledger that has slow disks or is far away, at first with no other fault |
//! | `liar` | has one ledger, builder group or gateway alter, withhold, replay and invent messages |
//! | `operator` | replaces machines, adds replicas, ledgers and builder groups, restarts, overrides and restores; some nodes miss a change, and old machines come back |
//! | `archived`, `given_up` | work out what an override or a restore may have taken back |
//! | `monitor` | checks all along that replicas agree, and that healthy singles are final in 2 s |
//! | `bundle_waits` | times bundles whose builder group and ledgers are healthy |
//! | `clock_errors` | works out how far the wrong clocks can have put each group's time off |
//! | `wrong_times` | the same for the check of the record, with the clocks that are far off too |
//! | `certificates` | at the end, holds the certificates that the ledgers show against their blocks |
//! | `disaster` | after the check, on some seeds: most of a group's disks are lost, it must not go back in silence, and the record is checked again |
//! | `run` | the storm; then the healing, after which all must come to rest; then `sb-audit`'s check |
//! | `story` | the same world with no dice for faults or traffic, for a test that sets one story up by hand |
//!
//! Outside a disaster, no more disks are harmed at once than a group can do without. Nothing else is held back: any
//! number of nodes may be down, frozen or cut off. A process stalls at random within its turns, but
//! takes no longer over more work, so the simulator says nothing about capacity.

mod archived;
mod auditor;
mod bundle_waits;
mod certificates;
mod clients;
mod clock_errors;
mod dice;
mod disaster;
mod evm;
mod faults;
mod given_up;
mod liar;
mod monitor;
mod operator;
mod outcome;
mod plan;
mod run;
mod slow_ledger;
mod story;
mod waits;
mod world;
mod wrong_clocks;
mod wrong_times;

use std::{
    any::Any,
    sync::{Mutex, mpsc},
    thread,
};

pub use auditor::{Auditor, OpenRead};
pub use disaster::Ending;
pub use evm::RawCall;
pub use faults::FaultKind;
pub use liar::{LiarRole, Lie};
pub use operator::Change;
pub use outcome::{Breach, Check, Outcome, Tally};
pub use plan::Focus;
use plan::Plan;
pub use run::run;
pub use story::Story;
use tracing::subscriber::{self, NoSubscriber};
pub use waits::Waits;
pub use world::{Backup, ResumedClocks, history::StoreFault};

/// Runs `seeds`, `jobs` at a time and without logs, and shows `each` outcome as it comes.
pub fn run_many(
    seeds: impl Iterator<Item = u64> + Send,
    focus: &Focus,
    jobs: usize,
    each: impl FnMut(Outcome),
) {
    let (seeds, (sender, outcomes)) = (Mutex::new(seeds), mpsc::sync_channel(jobs));
    let next_seed = || seeds.lock().expect("drawing a seed does not panic").next();
    thread::scope(|scope| {
        for sender in vec![sender; jobs] {
            scope.spawn(move || {
                while next_seed().is_some_and(|seed| sender.send(run_apart(seed, focus.clone())).is_ok()) {}
            });
        }
        outcomes.into_iter().for_each(each);
    });
}

/// On a thread of its own, whose name puts the seed in the message of any panic.
fn run_apart(seed: u64, focus: Focus) -> Outcome {
    let quietly = move || subscriber::with_default(NoSubscriber::new(), || run(seed, &focus));
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(quietly);
    thread.expect("a thread can be started").join().unwrap_or_else(|panic| {
        let breach = Breach { check: Check::Panic, detail: message_of(&*panic) };
        Outcome { seed, breaches: vec![breach], tally: Tally { seeds: 1, ..Tally::default() }, trace: 0 }
    })
}

fn message_of(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<&str>().copied().or(panic.downcast_ref::<String>().map(String::as_str));
    text.unwrap_or_default().to_owned()
}
