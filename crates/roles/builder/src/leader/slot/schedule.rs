//! When a link's batches begin.
//!
//! A bundle that just misses a link waits for a slot, and then for the time from the next link's last batch to its
//! notices. So the bulk of a link goes first, and a small last batch begins at the **close**.
//!
//! A close that moves later adds to that slot's waits, and that costs least while few bundles wait. So the close goes
//! to its usual place as soon as a network is at all busy, and stays there. An idle network's link is one batch, which
//! leaves most time for a failover. Journal: journal/the-new-slot.md.

use sb_protocol::{Network, Timing};

use super::{simulation::Portion, size::LinkSize};
use crate::Link;

/// A network counts as busy for so many slots after a link of so many bundles. Those that only wait do not count.
const BUSY_SLOTS: u64 = 64;
const BUSY_BUNDLES: usize = 1000;
/// So it does after a check of about 750 mints.
const BUSY_CHECK_WEIGHT: usize = 15_000;

/// The times of one slot, counted from its start.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub(crate) slot: u64,
    pub(crate) timing: Timing,
    /// What the ledgers are told as the close, and make their deadlines by.
    pub(crate) announced_ms: u64,
    /// The planned close, unless the link is one batch.
    pub(crate) close_ms: Option<u64>,
    /// Whether the link is its bulk and one batch for its [region](super::region).
    pub(crate) is_regional: bool,
}

/// What comes after a batch.
pub(crate) enum Next {
    Batch {
        at_ms: u64,
        is_last: bool,
    },
    /// It is too late for another.
    Close,
}

impl Schedule {
    /// For a link that needs no more batches, and so much more time than usual.
    pub(crate) fn of_one_batch(network: &Network, slot: u64, announced_ms: u64) -> Self {
        Self {
            slot,
            timing: network.timing_with(announced_ms),
            announced_ms,
            close_ms: None,
            is_regional: false,
        }
    }

    /// How much of what has been read to simulate at `now_ms`.
    pub(crate) fn portion(&self, now_ms: u64) -> Portion {
        // A read that has been awaited through an election is still used whole.
        let is_late =
            now_ms >= self.timing.last_read_ms.max(self.close_ms.unwrap_or(0)) + 2 * self.timing.batch_ms;
        match self.close_ms.filter(|_| !self.is_regional) {
            None => Portion::All,
            Some(_) if is_late => Portion::Last,
            Some(_) => Portion::Next,
        }
    }

    /// For how long a later batch that begins at `now_ms` waits for its reads.
    pub(crate) fn later_reads_ms(&self, now_ms: u64) -> u64 {
        let close_ms = self.close_ms.unwrap_or(0);
        if self.is_regional {
            return close_ms / 4;
        }
        // A batch that is not the last has longer: it holds up no notice.
        (close_ms.saturating_sub(now_ms) / 2).max(self.timing.batch_ms * 3 / 2)
    }

    /// What follows the batch that began at `begun_ms`, as seen at `now_ms`. Each takes half of the time that is left.
    pub(crate) fn next(&self, begun_ms: u64, now_ms: u64, is_bulk_held: bool) -> Next {
        if self.is_regional {
            let close_ms = self.close_ms.filter(|&it| now_ms < it + it / 4);
            return close_ms.map_or(Next::Close, |at_ms| Next::Batch { at_ms, is_last: true });
        }
        let latest_ms = self.announced_ms.min(self.timing.latest_close_ms);
        // A batch that the ledgers seal without would hold up their votes, and be void.
        let is_in_time = now_ms < (latest_ms + self.timing.grace_ms) / 2;
        let Some(close_ms) = self.close_ms.filter(|_| is_in_time) else { return Next::Close };
        let halfway_ms = now_ms.max((begun_ms + close_ms) / 2);
        if halfway_ms + self.timing.batch_ms <= close_ms {
            Next::Batch { at_ms: halfway_ms, is_last: false }
        } else {
            Next::Batch { at_ms: if is_bulk_held { close_ms } else { latest_ms }, is_last: true }
        }
    }
}

/// How far into its slot a link came to each step.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// All its ledgers held its bulk, or had voted.
    pub(crate) bulk_ms: u64,
    /// Its last batch began.
    pub(crate) closed_ms: u64,
}

/// Chooses each slot's close.
#[derive(Default)]
pub(crate) struct Close {
    /// The slot of the last large link.
    busy_slot: Option<u64>,
    /// The last slot in which one bundle in a hundred was short of funds.
    short_slot: Option<u64>,
}

impl Close {
    /// What becomes of the schedule for `one_batch` of this `weight`, with the operator's least close.
    pub(crate) fn schedule(
        &self,
        one_batch: Schedule,
        network: &Network,
        weight: usize,
        least_ms: u64,
    ) -> Schedule {
        let Timing { usual_close_ms, latest_close_ms, batch_ms, .. } = one_batch.timing;
        let is_recent = |slot: Option<u64>| slot.is_some_and(|it| one_batch.slot.abs_diff(it) <= BUSY_SLOTS);
        // A sudden load closes as soon as its bulk is held.
        let is_large = usual_close_ms > 0 && LinkSize::least_time_ms(weight) >= 2 * batch_ms;
        // A bundle that waits for the next cut's funds waits for the next close too. Only a large link gains more than that.
        let is_busy = is_recent(self.busy_slot) && (is_large || !is_recent(self.short_slot));
        let close_ms = if is_busy { usual_close_ms } else { 0 }.max(least_ms).min(latest_close_ms);
        if close_ms == 0 && !is_large {
            return one_batch;
        }
        let announced_ms = one_batch.announced_ms.max(close_ms);
        Schedule { close_ms: Some(close_ms), ..Schedule::of_one_batch(network, one_batch.slot, announced_ms) }
    }

    /// Learns that of so many `bundles` in the bulk of `slot`, so many were `short` of funds.
    pub(crate) fn note_short(&mut self, slot: u64, bundles: usize, short: usize) {
        if short >= (bundles / 100).max(BUSY_BUNDLES / 100) {
            self.short_slot = Some(slot);
        }
    }

    /// Learns that the checks of `slot` take as long as this `weight`. Long ones need a close even if they link little,
    /// since each batch brings another check.
    pub(crate) fn note_checks(&mut self, slot: u64, weight: usize) {
        if weight >= BUSY_CHECK_WEIGHT {
            self.busy_slot = Some(slot);
        }
    }

    /// Learns of the group's last link.
    pub(crate) fn note(&mut self, link: Option<&Link>) {
        self.busy_slot = link.filter(|it| it.size() >= BUSY_BUNDLES).map(|it| it.slot).or(self.busy_slot);
    }
}
