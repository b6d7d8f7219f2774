//! How crowded the groups were. A bundle may fail as `held` only if too many were waiting with it, and a single as
//! `too_busy` only if its cut had much to try.

use std::{collections::BTreeSet, io, ops::RangeInclusive};

use sb_protocol::{Reason, Status};

use crate::{Map, audit::Audit, record::Location, transactions::Transaction};

/// The protocol's bound on the weight of bundles that are tried again, and an ordinary bundle's weight.
const MAX_RETRIED_WEIGHT: u64 = 65_536;
const ORDINARY_WEIGHT: u64 = 4;

pub(crate) struct Crowds {
    bundles: Crowd,
    /// By their ledger's place, for the ledgers on which one has failed as `too_busy`.
    singles: Map<usize, Vec<Single>>,
}

struct Single {
    pending_ms: RangeInclusive<u64>,
    body: Location,
}

impl Crowds {
    pub(crate) fn of(audit: &Audit) -> io::Result<Self> {
        let busy = audit.index.each_shard(|shard| {
            let was_too_busy = |known: &Transaction| matches!(known.outcome, Some(Status::Failed(it)) if it.reason == Reason::TooBusy);
            Ok(BTreeSet::from_iter(shard.iter().filter(|it| was_too_busy(it.1)).filter_map(|it| it.0.single_on())))
        })?;
        let places = BTreeSet::from_iter(busy.into_iter().flatten());
        let singles = places.into_iter().map(|place| Ok((place, singles_of(audit, place)?)));
        Ok(Self { bundles: Crowd::of(audit)?, singles: singles.collect::<io::Result<_>>()? })
    }

    /// Whether the bundles that were pending at some time with this one could have left no room for it.
    pub(crate) fn was_crowded_out(&self, known: &Transaction) -> bool {
        self.bundles.weight_beside(known) * u64::from(known.weight).max(ORDINARY_WEIGHT)
            >= MAX_RETRIED_WEIGHT * ORDINARY_WEIGHT
    }

    /// The singles of the ledger at `place` that were pending at some time with this one, itself included.
    pub(crate) fn singles_beside(&self, place: usize, known: &Transaction) -> impl Iterator<Item = Location> {
        let singles = self.singles.get(&place).map_or(&[][..], Vec::as_slice);
        let sent = &singles[..singles.partition_point(|it| *it.pending_ms.start() < known.outcome_ms)];
        sent.iter().rev().filter(|it| *it.pending_ms.end() >= known.sent_ms).map(|it| it.body)
    }
}

/// Those that may have been saved, in the order of their sending.
fn singles_of(audit: &Audit, place: usize) -> io::Result<Vec<Single>> {
    let shards = audit.index.each_shard(|shard| {
        let saved = shard
            .iter()
            .filter(|(id, it)| id.single_on() == Some(place) && it.may_be_saved && !it.is_invalid);
        let single =
            |it: &Transaction| Some(Single { pending_ms: it.sent_ms..=it.outcome_ms, body: it.body? });
        Ok(Vec::from_iter(saved.filter_map(|(_, known)| single(known))))
    })?;
    let mut singles = Vec::from_iter(shards.into_iter().flatten());
    singles.sort_unstable_by_key(|it| *it.pending_ms.start());
    Ok(singles)
}

/// The times at which the bundles were sent and ended, in order, each with the weight of all so far.
struct Crowd {
    sent: Vec<(u64, u64)>,
    ended: Vec<(u64, u64)>,
}

impl Crowd {
    fn of(audit: &Audit) -> io::Result<Self> {
        let shards = audit.index.each_shard(|shard| {
            let saved = shard.iter().filter(|(id, known)| id.single_on().is_none() && known.may_be_saved);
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
