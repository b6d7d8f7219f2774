//! How crowded the groups were. A bundle may fail as `held` only if too many were waiting with it, and a single as
//! `too_busy` only if its cut had much to try.

use std::{collections::BTreeSet, io};

use sb_protocol::{Reason, Status};

use crate::{Map, audit::Audit, transactions::Transaction};

/// The protocol's bound on the weight of bundles that are tried again, and an ordinary bundle's weight.
const MAX_RETRIED_WEIGHT: u64 = 65_536;
const ORDINARY_WEIGHT: u64 = 4;

/// Rule 3's bounds on the open parts whose fates are all tried, and on a cut's steps for such trials.
const MAX_TRIED_PARTS: u64 = 10;
const MAX_TRIAL_STEPS: u64 = 262_144;
/// Each unit of weight names five keys at most, and trying one fate looks at each of those four times at most.
const LOOKS_PER_WEIGHT: u64 = 20;

pub(crate) struct Crowds {
    bundles: Crowd,
    /// By their ledger's place, for the ledgers on which one has failed as `too_busy`.
    singles: Map<usize, Crowd>,
}

impl Crowds {
    pub(crate) fn of(audit: &Audit) -> io::Result<Self> {
        let busy = audit.index.each_shard(|shard| {
            let was_too_busy = |known: &Transaction| matches!(known.outcome, Some(Status::Failed(it)) if it.reason == Reason::TooBusy);
            Ok(BTreeSet::from_iter(shard.iter().filter(|it| was_too_busy(it.1)).filter_map(|it| it.0.single_on())))
        })?;
        let places = BTreeSet::from_iter(busy.into_iter().flatten());
        let singles = places.into_iter().map(|place| Ok((place, Crowd::of(audit, Some(place))?)));
        Ok(Self { bundles: Crowd::of(audit, None)?, singles: singles.collect::<io::Result<_>>()? })
    }

    /// Whether the bundles that were pending at some time with this one could have left no room for it.
    pub(crate) fn was_crowded_out(&self, known: &Transaction) -> bool {
        self.bundles.weight_beside(known) * u64::from(known.weight).max(ORDINARY_WEIGHT)
            >= MAX_RETRIED_WEIGHT * ORDINARY_WEIGHT
    }

    /// Whether a cut of the ledger at `place` may have lacked the time to try the single on every fate of so many
    /// open `parts`, of that `weight` in all. The singles that were pending with it share the cut's steps.
    pub(crate) fn may_lack_time(&self, place: usize, known: &Transaction, parts: u64, weight: u64) -> bool {
        let steps_each = || (1 << parts) * (parts + 1) * (weight + 1) * LOOKS_PER_WEIGHT;
        let beside = self.singles.get(&place).map_or(0, |singles| singles.weight_beside(known));
        parts > MAX_TRIED_PARTS || beside.saturating_mul(steps_each()) >= MAX_TRIAL_STEPS
    }
}

/// The times at which some transactions were sent and ended, in order, each with the weight of all so far.
struct Crowd {
    sent: Vec<(u64, u64)>,
    ended: Vec<(u64, u64)>,
}

impl Crowd {
    /// The singles of the ledger at `place`, or with none the bundles.
    fn of(audit: &Audit, place: Option<usize>) -> io::Result<Self> {
        let shards = audit.index.each_shard(|shard| {
            let saved = shard.iter().filter(|(id, known)| id.single_on() == place && known.may_be_saved);
            Ok(saved.map(|(_, it)| (it.sent_ms, it.outcome_ms, u64::from(it.weight))).collect::<Vec<_>>())
        })?;
        let all = || shards.iter().flatten();
        Ok(Self {
            sent: running_totals(all().map(|&(sent_ms, _, weight)| (sent_ms, weight)).collect()),
            ended: running_totals(all().map(|&(_, ended_ms, weight)| (ended_ms, weight)).collect()),
        })
    }

    fn weight_beside(&self, known: &Transaction) -> u64 {
        total_before(&self.sent, known.outcome_ms).saturating_sub(total_before(&self.ended, known.sent_ms))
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
