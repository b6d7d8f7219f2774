//! What the random stories share.

use std::{
    fmt::Debug,
    panic::{AssertUnwindSafe, catch_unwind},
};

use sb_protocol::Address;
use sb_sim::Story;

#[derive(Clone)]
pub(crate) struct Dice(pub(crate) u64);

impl Dice {
    /// SplitMix64.
    pub(crate) fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % bound
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

/// A bundle pays 1 on each of its ledgers to an account of its own, which shows what has landed after any pruning.
pub(crate) fn marker(number: usize) -> Address {
    Story::user(1000 + number as u64).address()
}

/// Tells a random story with each of these seeds, or with those of `STORY_SEEDS=0..300`.
pub(crate) fn tell_all(seeds: std::ops::Range<u64>, tell: fn(u64)) {
    let seeds = std::env::var("STORY_SEEDS").map_or(seeds, |range| {
        let (first, end) = range.split_once("..").expect("a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    tell_each(seeds, tell);
}

/// Tells a story in each of these cases, and names all those that have failed.
#[track_caller]
pub(crate) fn tell_each<T: Copy + Debug>(cases: impl IntoIterator<Item = T>, tell: impl Fn(T)) {
    let fails = |&case: &T| catch_unwind(AssertUnwindSafe(|| tell(case))).is_err();
    let failed = Vec::from_iter(cases.into_iter().filter(fails));
    assert!(failed.is_empty(), "these have failed: {failed:?}");
}
