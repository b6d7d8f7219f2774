//! Early singles: while a block takes rounds, a single runs as it is saved, and is final at once.
//!
//! It takes the next place in the own section of the *next* block, since the open block's own section is signed already. One
//! that the engine does not land waits for the cut, and comes after all that were early.

use sb_group::Change;
use sb_protocol::{Base, CheckedBundle, GrowingRoot, Load, Status, format::since, sabotage::Bug};
use serde::{Deserialize, Serialize};

use super::{LedgerState, packed::GrowingRecord};

/// Each cut looks at so many staged bundles, to find those that early singles have held up.
const MAX_STAGED_TRIED: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EarlySingles {
    /// The most that a block may take, as its leader has last logged.
    pub(super) most: u32,
    /// Whether any may run beside the last block that was cut.
    is_on: bool,
    pub(super) landed: Landed,
}

/// The start of the next block's own section.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Landed {
    pub(super) count: usize,
    pub(super) load: Load<1>,
    pub(super) ids: GrowingRoot,
    pub(super) record: GrowingRecord,
    /// The earliest of their expiries.
    expiry_s: Option<u32>,
}

impl Landed {
    /// The slot of their block, which is cut in `slot`. After an outage it is an earlier one, in which none had expired.
    pub(super) fn slot_of_block(&self, slot: u64, slot_ms: u64) -> u64 {
        let expiry_s = self.expiry_s.filter(|_| !Bug::EarlySingleOutlivesExpiry.is_planted());
        expiry_s.map_or(slot, |expiry_s| slot.min(u64::from(expiry_s) * 1000 / slot_ms))
    }
}

impl LedgerState {
    /// The most singles that may run early for one block, as the log has it.
    pub(crate) fn max_early_singles(&self) -> u32 {
        self.rounds.early.most
    }

    /// How many singles have run early for the next block, and their weight.
    pub fn early_singles(&self) -> (usize, Load<1>) {
        (self.rounds.early.landed.count, self.rounds.early.landed.load)
    }

    /// The height of the block that has early singles and is not yet cut.
    pub(crate) fn early_height(&self) -> Option<u64> {
        let has_any = self.rounds.early.landed.count > 0 && !self.is_own_open();
        has_any.then(|| self.height() + 1 + u64::from(self.head.unsealed.is_some()))
    }

    /// Call it as the block at `height` is cut. The parts that come from now on come after the early singles.
    pub(super) fn end_early(&mut self, height: u64) {
        let goes_on = self.rounds.are_on && self.rounds.early.most > 0 && self.head.owed.is_empty();
        if std::mem::replace(&mut self.rounds.early.is_on, goes_on) || goes_on {
            let turn = height as usize;
            let staged = self.head.staged.values().flat_map(|it| it.in_turn(turn, MAX_STAGED_TRIED));
            self.engine.end_early(&Vec::from_iter(staged), goes_on);
        }
    }

    /// Tries the last so many of the saved singles. The singles of one entry run together, in their order.
    pub(super) fn run_early(&mut self, change: &mut Change, count: usize) {
        let Some(Base { height, slot, .. }) = self.base().filter(|_| self.rounds.early.is_on && count > 0)
        else {
            return;
        };
        // A block that is dated back stays open for the present slot, so the next cut is after that.
        let slot =
            if self.format >= since::ONE_FRONTIER { slot.max(change.time_ms / self.slot_ms) } else { slot };
        let (start_ms, max_weight) = (((slot + 1) * self.slot_ms).max(change.time_ms), self.max_own_weight());
        let singles = Vec::from_iter(self.head.singles.drain(self.head.singles.len() - count..));
        let EarlySingles { most, landed, .. } = &mut self.rounds.early;

        let (mut room, mut weight) = ((*most as usize).saturating_sub(landed.count), landed.load.total());
        let is_due = Vec::from_iter(singles.iter().map(|(id, single)| {
            let is_due = room > 0
                && weight < max_weight
                && !change.is_too_late(id, start_ms)
                && !self.too_late.contains(id);
            if is_due {
                (room, weight) = (room - 1, weight + single.bundle.weight());
            }
            is_due
        }));
        let due = singles.iter().zip(&is_due).filter(|(_, is_due)| **is_due);
        let due: Vec<&CheckedBundle> = due.map(|((_, single), _)| &*single.bundle).collect();
        let mut have_landed = self.engine.run_early(change.store, &due).into_iter();
        self.engine.flush(change.store, &mut self.head.effects);

        let mut ran = Vec::with_capacity(due.len());
        for ((id, single), is_due) in singles.iter().zip(is_due) {
            if is_due && have_landed.next().expect("the engine answers for each single") {
                ran.push(&*single.bundle);
                landed.ids.push(&id.0);
                landed.load.insert(single.bundle.weight());
                landed.count += 1;
                landed.expiry_s = Some(landed.expiry_s.unwrap_or(u32::MAX).min(id.expiry_s()));
                change.finish(*id, Status::Applied { at: height + 1 });
            } else {
                self.head.singles.insert(*id, single.clone());
            }
        }
        if !ran.is_empty() {
            landed.record.push(&ran);
        }
    }
}
