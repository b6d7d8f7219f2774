//! Which bundles a leader takes when it cannot take them all, and when it writes them to the log.

use std::{hash::BuildHasher, mem, sync::Arc};

use hashbrown::HashSet;
use sb_protocol::{Address, Bundle, BundleId, CheckedBundle, Network, Refusal};

use crate::Call;

/// Once new work would wait for this long, the heaviest senders are refused.
const SHED_HEAVIEST_MS: u64 = 240;
/// Once it would wait for this long, everyone is.
const SHED_ALL_MS: u64 = 440;
/// Between the two, what one sender may send in a second halves in each such time.
const HALVING_MS: u64 = 25;
const SENDER_BUCKETS: usize = 1 << 16;

/// An entry is written once its bundles weigh this much.
pub const FULL_ENTRY_WEIGHT: usize = 8192;

/// The delay that calls for as much shedding as a slot that is so full: the heaviest senders are
/// refused from 85% on.
pub(crate) fn like_delay_ms(fullness_percent: u64) -> u64 {
    SHED_ALL_MS
        .saturating_sub(100u64.saturating_sub(fullness_percent) * (SHED_ALL_MS - SHED_HEAVIEST_MS) / 15)
}

/// Roughly how much weight each account has sent in this second.
///
/// Anyone can name an account in a forged bundle, or send its bundles again. So only a bundle that is
/// new and well signed counts against its sender.
pub(crate) struct Senders {
    weights: Vec<u8>,
    counted: HashSet<BundleId>,
    second: u64,
    /// For how long new work would wait, as last seen.
    delay_ms: u64,
    hasher: foldhash::fast::FixedState,
}

impl Senders {
    pub(crate) fn new(seed: u64) -> Self {
        let hasher = foldhash::fast::FixedState::with_seed(seed);
        Self { weights: vec![0; SENDER_BUCKETS], counted: HashSet::new(), second: 0, delay_ms: 0, hasher }
    }

    /// Learns that new work would now wait for `delay_ms`.
    pub(crate) fn advance(&mut self, now_ms: u64, delay_ms: u64) {
        if mem::replace(&mut self.second, now_ms / 1000) != self.second && !self.counted.is_empty() {
            self.weights.fill(0);
            self.counted.clear();
        }
        self.delay_ms = delay_ms;
    }

    /// Whether to check one more bundle that names this sender.
    pub(crate) fn admits(&self, bundle: &Bundle) -> bool {
        match self.delay_ms {
            ..SHED_HEAVIEST_MS => true,
            SHED_ALL_MS.. => false,
            delay_ms => self.weights[self.bucket(bundle)] < 1 << ((SHED_ALL_MS - 1 - delay_ms) / HALVING_MS),
        }
    }

    /// Counting starts well before shedding, and costs nothing while there is no queue.
    pub(crate) fn is_counting(&self) -> bool {
        self.delay_ms >= SHED_HEAVIEST_MS / 4
    }

    /// Counts a bundle that the group has not saved before.
    pub(crate) fn count(&mut self, CheckedBundle { id, bundle, .. }: &CheckedBundle) {
        if self.counted.insert(*id) {
            let bucket = self.bucket(bundle);
            self.weights[bucket] = self.weights[bucket].saturating_add(bundle.weight() as u8);
        }
    }

    fn bucket(&self, bundle: &Bundle) -> usize {
        let sender: Option<Address> = bundle.steps.first().map(|step| step.from);
        self.hasher.hash_one(sender) as usize % SENDER_BUCKETS
    }
}

/// A call to save bundles, whose answer waits for the log.
pub(crate) struct Saving {
    pub(crate) call: Call,
    pub(crate) watch: bool,
    /// The weight of those of its bundles that were taken in to be checked.
    pub(crate) taken: usize,
    pub(crate) verdicts: Vec<Result<BundleId, Refusal>>,
}

/// The next entry of saved bundles, and the calls that it will answer.
#[derive(Default)]
pub(crate) struct Gathered {
    pub(crate) bundles: Vec<Arc<CheckedBundle>>,
    pub(crate) weight: usize,
    pub(crate) calls: Vec<Saving>,
    /// The uptime of the cut that the first of them was taken for. A leader that is busy across that moment
    /// must still log them ahead of the cut, or they would wait for a whole slot more.
    pub(crate) by_ms: Option<u64>,
}

impl Gathered {
    pub(crate) fn is_full(&self) -> bool {
        self.weight >= FULL_ENTRY_WEIGHT
    }
}

/// How long to leave between two entries of bundles.
///
/// An entry costs each replica an fsync and two messages, however little it holds. Waiting costs a
/// bundle nothing unless it misses the slot, so the wait shrinks as the slot's end comes near.
pub(crate) fn gather_ms(network: &Network, until_slot_ms: u64) -> u64 {
    network.batch_gap_ms(until_slot_ms / 4)
}
