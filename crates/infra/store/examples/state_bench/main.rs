//! Times one replica's state on real files. Each step is a process, so that it has its own peak memory.
//!
//! ```text
//! cargo build --release -p sb-store --example state_bench
//! for step in genesis transfers:100 transfers:1 statuses:120 lookups:120; do
//!     target/release/examples/state_bench DIRECTORY $step
//! done
//! ```
//!
//! The number is of slots. `transfers:1` shows a restart.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark may panic")]
#![allow(clippy::disallowed_methods, reason = "a benchmark needs a clock")]

mod files;
mod state;

use std::path::Path;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use sb_store::{Id, Key};

use crate::state::State;

const ACCOUNTS: u64 = 4_200_000;
const SLOT_TRANSFERS: u32 = 20_000;
const SLOT_IDS: u32 = 50_000;
const ID_LIFE_S: u32 = 30;
const CHECKPOINT_SLOTS: u32 = 10;

fn main() {
    match std::env::args().skip(1).collect::<Vec<_>>().as_slice() {
        [directory, step] => run(directory, step),
        _ => eprintln!("usage: state_bench DIRECTORY STEP"),
    }
}

fn run(directory: &str, step: &str) {
    let started = Instant::now();
    let mut state = State::open(Path::new(directory));
    print!("{step}: open {:.2?}", started.elapsed());
    match step.split_once(':').map(|(name, slots)| (name, slots.parse().expect("a number of slots"))) {
        None if step == "genesis" => state.load((0..ACCOUNTS).map(|number| (key(number), 1 << 30))),
        Some(("transfers", slots)) => transfers(&mut state, slots),
        Some(("statuses", slots)) => statuses(&mut state, slots),
        Some(("lookups", slots)) => lookups(&state, slots),
        _ => panic!("no such step"),
    }
    state.close();
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown");
    println!(", in all {:.2?}, peak memory {}", started.elapsed(), peak.trim());
}

fn transfers(state: &mut State, slots: u32) {
    let random = &mut ChaCha8Rng::seed_from_u64(slots.into());
    let mut account = |exponent| {
        let rank = random.sample(Zipf::new(ACCOUNTS as f64, exponent).expect("a distribution")) as u64;
        // Busy accounts are not neighbours.
        key(rank * 2_654_435_761 % ACCOUNTS)
    };
    let draw = |_| (0..SLOT_TRANSFERS).map(|_| (account(0.6), account(1.0))).collect();
    let busy = time_slots(state, slots, draw, |state, (sender, receiver)| {
        state.set_balance(sender, state.balance(&sender) - 1);
        state.set_balance(receiver, state.balance(&receiver) + 1);
    });
    print!(", {:.0?} an update", busy / slots / SLOT_TRANSFERS / 2);
}

fn statuses(state: &mut State, slots: u32) {
    let busy = time_slots(state, slots, ids, |state, id| {
        assert_eq!(state.status(&id), None);
        state.set_status(id, [1; 8]);
    });
    print!(", {:.0?} an id", busy / slots / SLOT_IDS);
}

fn lookups(state: &State, slots: u32) {
    let mut expired: Vec<Id> =
        (0..slots - ID_LIFE_S - 1).flat_map(|slot| ids(slot).into_iter().take(500)).collect();
    expired.sort_unstable_by_key(|id| id[9]);
    let started = Instant::now();
    assert!(expired.iter().all(|id| state.status(id).is_some()));
    print!(", {:.1?} a lookup", started.elapsed() / expired.len() as u32);
}

/// Returns the time that the applying thread was busy.
fn time_slots<T>(
    state: &mut State,
    slots: u32,
    mut draw: impl FnMut(u32) -> Vec<T>,
    apply: impl Fn(&mut State, T),
) -> Duration {
    let time_slot = |slot| {
        let work = draw(slot);
        let started = Instant::now();
        work.into_iter().for_each(|item| apply(state, item));
        state.end_slot(slot);
        if slot % CHECKPOINT_SLOTS == CHECKPOINT_SLOTS - 1 {
            state.checkpoint();
        }
        started.elapsed()
    };
    let times: Vec<Duration> = (0..slots).map(time_slot).collect();
    print!(", worst slot {:.1?}", times.iter().max().expect("at least one slot"));
    times.iter().sum()
}

/// A short prefix, and an address.
fn key(account: u64) -> Key {
    let mut key = [0; 24];
    for (word, factor) in key[4..].chunks_mut(4).zip([3u64, 5, 7, 11, 13]) {
        let mixed = account.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_mul(factor) >> 32;
        word.copy_from_slice(&(mixed as u32).to_be_bytes());
    }
    key
}

fn ids(slot: u32) -> Vec<Id> {
    let random = &mut ChaCha8Rng::seed_from_u64(slot.into());
    let id = |_| {
        let mut id: Id = [0; 32];
        id[..4].copy_from_slice(&(slot + ID_LIFE_S).to_be_bytes());
        random.fill(&mut id[6..]);
        id
    };
    (0..SLOT_IDS).map(id).collect()
}
