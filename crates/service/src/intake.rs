//! Which bundles a leader takes when it cannot take them all, and when it writes them to the log.

use std::{hash::BuildHasher, sync::Arc};

use sb_protocol::{Address, BundleId, CheckedBundle, Network, Refusal};

use crate::Call;

/// Once new work would wait for this long, the heaviest senders are refused.
const SHED_HEAVIEST_MS: u64 = 240;
/// Once it would wait for this long, everyone is.
const SHED_ALL_MS: u64 = 440;
/// Between the two, what one sender may send in a second halves in each such time.
const HALVING_MS: u64 = 25;
const SENDER_BUCKETS: usize = 1 << 16;

/// The most bundles in one entry.
const MAX_ENTRY_BUNDLES: usize = 4096;

/// The delay that calls for as much shedding as a slot that is so full: the heaviest senders are
/// refused from 85% on.
pub(crate) fn like_delay_ms(fullness_percent: u64) -> u64 {
    SHED_ALL_MS
        .saturating_sub(100u64.saturating_sub(fullness_percent) * (SHED_ALL_MS - SHED_HEAVIEST_MS) / 15)
}

/// Roughly how much each account has sent in this second.
pub(crate) struct Senders {
    counts: Vec<u8>,
    second: u64,
    hasher: foldhash::fast::FixedState,
}

impl Senders {
    pub(crate) fn new(seed: u64) -> Self {
        Self { counts: Vec::new(), second: 0, hasher: foldhash::fast::FixedState::with_seed(seed) }
    }

    /// Whether to take one more bundle from `sender`, while new work waits for `delay_ms`.
    pub(crate) fn admits(&mut self, sender: Address, now_ms: u64, delay_ms: u64) -> bool {
        // Counting starts well before shedding, and costs nothing while there is no queue.
        if delay_ms < SHED_HEAVIEST_MS / 4 {
            return true;
        }
        if self.second != now_ms / 1000 || self.counts.is_empty() {
            (self.second, self.counts) = (now_ms / 1000, vec![0; SENDER_BUCKETS]);
        }
        let count = &mut self.counts[self.hasher.hash_one(sender) as usize % SENDER_BUCKETS];
        *count = count.saturating_add(1);
        match delay_ms {
            ..SHED_HEAVIEST_MS => true,
            SHED_ALL_MS.. => false,
            _ => u64::from(*count) <= 1 << ((SHED_ALL_MS - 1 - delay_ms) / HALVING_MS),
        }
    }
}

/// A call to save bundles, whose answer waits for the log.
pub(crate) struct Saving {
    pub(crate) call: Call,
    pub(crate) watch: bool,
    /// How many of its bundles were taken in to be checked.
    pub(crate) taken: usize,
    pub(crate) verdicts: Vec<Result<BundleId, Refusal>>,
}

/// The next entry of saved bundles, and the calls that it will answer.
#[derive(Default)]
pub(crate) struct Gathered {
    pub(crate) bundles: Vec<Arc<CheckedBundle>>,
    pub(crate) calls: Vec<Saving>,
}

impl Gathered {
    pub(crate) fn is_full(&self) -> bool {
        self.bundles.len() >= MAX_ENTRY_BUNDLES
    }
}

/// How long to leave between two entries of bundles.
///
/// An entry costs each replica an fsync and two messages, however little it holds. Waiting costs a
/// bundle nothing unless it misses the slot, so the wait shrinks as the slot's end comes near.
pub(crate) fn gather_ms(network: &Network, until_slot_ms: u64) -> u64 {
    network.batch_gap_ms(until_slot_ms / 4)
}
