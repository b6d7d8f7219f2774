//! How far a slot's deadlines move out for its load. With fixed ones, a link too large for them would
//! miss, and leave a larger one for the next slot.

use sb_protocol::Network;

/// A millisecond for this much weight...
const WEIGHT_PER_MS: usize = 250;
/// ...and for this many singles on the busiest of their ledgers, which must cut them before it can be read.
const SINGLES_PER_MS: u64 = 250;
/// That is too little for a slow machine, or a ledger that many groups read. So after a slot whose
/// reads used up this much of their time...
const SLOW_PERCENT: u64 = 66;
/// ...it is so many times as much, as far as that helps the reads. A light load gets next to nothing
/// more, so that a ledger which is slow for another reason holds up nobody.
const SLOW_FACTOR: u64 = 3;
const MAX_SLOW_MS: u64 = 500;
/// The number of singles is a ledger's own word, so it never adds enough to make a link late.
const MAX_SINGLES_MS: u64 = 150;

#[derive(Default)]
pub(crate) struct DeadlineExtension {
    /// How far into this slot its reads count as slow.
    slow_from_ms: u64,
    were_slow: bool,
}

impl DeadlineExtension {
    /// The least extra time that a link of this `weight` gets.
    pub(crate) fn least_ms(weight: usize) -> u64 {
        (weight / WEIGHT_PER_MS) as u64
    }

    /// The extra time for a slot that begins now.
    pub(crate) fn grant_ms(&mut self, network: &Network, weight: usize, singles: u64) -> u64 {
        let for_bundles_ms = Self::least_ms(weight);
        let usual_ms = for_bundles_ms + (singles / SINGLES_PER_MS).min(MAX_SINGLES_MS);
        self.slow_from_ms = network.timing_with(usual_ms).read_ms * SLOW_PERCENT / 100;
        let stretch = |ms: u64| if self.were_slow { ms.max(MAX_SLOW_MS.min(SLOW_FACTOR * ms)) } else { ms };
        stretch(usual_ms).min(stretch(for_bundles_ms) + MAX_SINGLES_MS)
    }

    /// Its reads were over so far into the slot.
    pub(crate) fn note_reads(&mut self, read_ms: u64) {
        self.were_slow = read_ms >= self.slow_from_ms;
    }
}
