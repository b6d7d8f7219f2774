//! The only source of chance.

use std::ops::RangeInclusive;

/// SplitMix64. It is written out here so that no library's upgrade changes what a seed means.
pub(crate) struct Dice(u64);

impl Dice {
    /// The dice of `seed` for one `purpose`. Each has its own, so that a change to the nodes leaves a
    /// seed's shape and workload as they were.
    pub(crate) fn new(seed: u64, purpose: &str) -> Self {
        let hash = sb_protocol::Hasher::new("dice").number(seed).text(purpose.as_bytes()).finish();
        Self(u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
    }

    pub(crate) fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub(crate) fn below(&mut self, bound: u64) -> u64 {
        self.roll() % bound
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    /// Up to `most`, and mostly far less.
    pub(crate) fn mostly_small(&mut self, most: u64) -> u64 {
        self.below(most + 1).pow(2) / most.max(1)
    }

    pub(crate) fn percent(&mut self, percent: u64) -> bool {
        percent > 0 && self.below(100) < percent
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    /// Each of `choices` with the given chance.
    pub(crate) fn some_of<T>(&mut self, choices: impl IntoIterator<Item = T>, percent: u64) -> Vec<T> {
        choices.into_iter().filter(|_| self.percent(percent)).collect()
    }
}
