//! When the next round waits for the last ones to be settled.
//!
//! A read does not show the rounds that its ledger has yet to hold, and shows those that it holds as open. That is harmless
//! while bundles seldom want the same things. Once they do, they are simulated or vetoed in vain, so rounds then take turns.
//! No round waits for a slow ledger even then.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::Name;

use crate::leader::Context;

/// Rounds are contended if one part in this many of their weight has to be tried again, beyond a few bundles.
const CONTENDED_PART: usize = 100;
const FEW_BUNDLES: usize = 4;

#[derive(Default)]
pub(super) struct Contention {
    /// The weight that has been tried, and tried again. Each counts half as much for every round that has begun since.
    tried: usize,
    retried: usize,
    /// By the rounds' numbers: the ledgers that have yet to settle them, and the uptime until which those are waited for.
    settling: BTreeMap<u64, (BTreeSet<Name>, u64)>,
}

impl Contention {
    /// A round of this `weight` begins.
    pub(super) fn begin(&mut self, weight: usize) {
        (self.tried, self.retried) = (self.tried / 2 + weight, self.retried / 2);
    }

    /// Bundles of this `weight` have met others, and are tried again.
    pub(super) fn note_retried(&mut self, weight: usize) {
        self.retried += weight;
    }

    pub(super) fn is_high(&self) -> bool {
        self.retried > FEW_BUNDLES + self.tried / CONTENDED_PART
    }

    /// These `ledgers` should settle the round with this `number` within so long.
    pub(super) fn expect(&mut self, cx: &Context, number: u64, ledgers: BTreeSet<Name>, within_ms: u64) {
        let now_ms = cx.host.uptime_ms();
        self.settling.retain(|_, (ledgers, until_ms)| now_ms < *until_ms && !ledgers.is_empty());
        self.settling.insert(number, (ledgers, now_ms + within_ms));
    }

    /// `ledger` has taken the decision on the round with this `number`, or an instalment of it.
    pub(super) fn settled(&mut self, number: u64, ledger: Name) {
        self.settling.entry(number).and_modify(|(ledgers, _)| _ = ledgers.remove(&ledger));
    }

    /// Whether a round is about to be settled.
    pub(super) fn is_settling(&self, cx: &Context) -> bool {
        self.settling
            .values()
            .any(|(ledgers, until_ms)| cx.host.uptime_ms() < *until_ms && !ledgers.is_empty())
    }
}
