//! How crowded the builders were. A bundle may fail as `held` only if too many were waiting with it.

use std::io;

use crate::{check::Audit, index::Transaction};

/// The protocol's bound on the weight of bundles that are tried again, and an ordinary bundle's weight.
const MAX_RETRIED_WEIGHT: u64 = 65_536;
const ORDINARY_WEIGHT: u64 = 4;

/// The times at which bundles were sent and ended, in order, each with the weight of all so far.
pub(crate) struct Crowds {
    sent: Vec<(u64, u64)>,
    ended: Vec<(u64, u64)>,
}

impl Crowds {
    pub(crate) fn of(audit: &Audit) -> io::Result<Self> {
        let bundles = audit.index.each_shard(|shard| {
            let saved = shard.iter().filter(|(id, known)| id.single_on().is_none() && known.may_be_saved);
            Ok(saved.map(|(_, it)| (it.sent_ms, it.outcome_ms, u64::from(it.weight))).collect::<Vec<_>>())
        })?;
        let bundles = || bundles.iter().flatten();
        Ok(Self {
            sent: running_totals(bundles().map(|&(sent_ms, _, weight)| (sent_ms, weight)).collect()),
            ended: running_totals(bundles().map(|&(_, ended_ms, weight)| (ended_ms, weight)).collect()),
        })
    }

    /// Whether the bundles that were pending at some time with this one could have left no room for it.
    pub(crate) fn was_crowded_out(&self, known: &Transaction) -> bool {
        let beside = total_before(&self.sent, known.outcome_ms)
            .saturating_sub(total_before(&self.ended, known.sent_ms));
        beside * u64::from(known.weight).max(ORDINARY_WEIGHT) >= MAX_RETRIED_WEIGHT * ORDINARY_WEIGHT
    }
}

fn running_totals(mut weights: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
    weights.sort_unstable();
    (1..weights.len()).for_each(|at| weights[at].1 += weights[at - 1].1);
    weights
}

fn total_before(totals: &[(u64, u64)], time_ms: u64) -> u64 {
    totals[..totals.partition_point(|&(at_ms, _)| at_ms < time_ms)].last().map_or(0, |&(_, total)| total)
}
