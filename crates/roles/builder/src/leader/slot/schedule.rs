//! When a link's batches begin.
//!
//! A bundle that just misses a link waits for a slot, and then for the time from the next link's last batch to its
//! notices. So the bulk of a link goes first, and a small last batch begins at the **close**.
//!
//! The close follows the load. While links are decided quickly there is one batch, which leaves most time for a
//! failover. A large link closes when its bulk is done, which adds to no wait. A close that moves later adds to that
//! slot's waits, so beyond that it moves in small steps. Journal: journal/the-new-slot.md.

use sb_protocol::{Network, Timing};

use super::{simulation::Portion, size::LinkSize};

/// From one slot to the next, the close rises by a fiftieth of a slot at most, and falls by a quarter of that.
const RISE_PER_SLOT: u64 = 50;
const FALL_PER_SLOT: u64 = 200;

/// The times of one slot, counted from its start.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub(crate) slot: u64,
    pub(crate) timing: Timing,
    /// What the ledgers are told as the close, and make their deadlines by.
    pub(crate) announced_ms: u64,
    /// The planned close, unless the link is one batch.
    pub(crate) close_ms: Option<u64>,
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
        Self { slot, timing: network.timing_with(announced_ms), announced_ms, close_ms: None }
    }

    /// How much of what has been read to simulate at `now_ms`.
    pub(crate) fn portion(&self, now_ms: u64) -> Portion {
        // A read that has been awaited through an election is still used whole.
        let is_late =
            now_ms >= self.timing.last_read_ms.max(self.close_ms.unwrap_or(0)) + 2 * self.timing.batch_ms;
        match self.close_ms {
            None => Portion::All,
            Some(_) if is_late => Portion::Last,
            Some(_) => Portion::Next,
        }
    }

    /// What follows the batch that began at `begun_ms`, as seen at `now_ms`. Each takes half of the time that is left.
    pub(crate) fn next(&self, begun_ms: u64, now_ms: u64, is_bulk_held: bool) -> Next {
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

/// Where the load has taken the close.
#[derive(Default)]
pub(crate) struct Close {
    planned_ms: u64,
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
        let Timing { latest_close_ms, batch_ms, .. } = one_batch.timing;
        // A ledger holds the batches of only one group at a time, and votes once all have closed.
        let is_worth_it = network.builders.len() == 1
            && self.planned_ms.max(LinkSize::least_time_ms(weight)) >= 2 * batch_ms;
        if latest_close_ms == 0 || least_ms == 0 && !is_worth_it {
            return one_batch;
        }
        let close_ms = self.planned_ms.max(least_ms).min(latest_close_ms);
        let announced_ms = one_batch.announced_ms.max(close_ms);
        Schedule { close_ms: Some(close_ms), ..Schedule::of_one_batch(network, one_batch.slot, announced_ms) }
    }

    /// Learns how a slot with a link of this `weight` went.
    pub(crate) fn follow(&mut self, network: &Network, weight: usize, progress: Progress) {
        // A slow ledger must not give a light load a late close.
        let most_ms = LinkSize::most_time_ms(weight).min(network.timing().latest_close_ms);
        // There must be time to catch up with what came during the bulk.
        let wanted_ms = progress.bulk_ms * 3 / 2;
        let from_ms = self.planned_ms.max(progress.closed_ms.min(most_ms));
        let (fall_ms, rise_ms) = (network.slot_ms.div_ceil(FALL_PER_SLOT), network.slot_ms / RISE_PER_SLOT);
        self.planned_ms = wanted_ms.min(most_ms).clamp(from_ms.saturating_sub(fall_ms), from_ms + rise_ms);
    }
}
