//! The cut: fixes and runs a block's own section.

use std::mem;

use sb_group::Change;
use sb_protocol::{Base, Decision, Failure, GrowingRoot, Reason, Status, format::since, sabotage::Bug};

use super::{LedgerState, Unsealed, owed::Filled};
use crate::engine::{Cut, Landing, Single};

/// Block time that is this far ahead of its slot asks for the operator's attention.
const BLOCK_TIME_ALARM_S: u64 = 30;

/// What [`LedgerCommand::Cut`](super::LedgerCommand::Cut) says.
pub(super) struct CutOrder {
    pub(super) height: u64,
    pub(super) slot: u64,
    pub(super) max_singles: u32,
    pub(super) patient_from_ms: u64,
}

impl LedgerState {
    /// Says so if the time that contracts see stands still, because it is ahead of the group's clocks.
    pub fn block_time_trouble(&self) -> Option<String> {
        let slot = self.base().map(|base| base.slot).or(self.tip().map(|tip| tip.header.slot))?;
        let ahead_s = self.engine.block_time_s()?.saturating_sub((slot + 1) * self.slot_ms / 1000);
        (ahead_s >= BLOCK_TIME_ALARM_S).then(|| {
            format!(
                "its block time is {ahead_s} s ahead of its clocks, and stands still until they catch up: \
                 check the clocks, and expect calls with deadlines to revert"
            )
        })
    }

    /// Returns how many singles failed as `held`.
    pub(super) fn cut(&mut self, change: &mut Change, order: CutOrder) -> usize {
        let CutOrder { height, slot, max_singles, patient_from_ms } = order;
        if self.head.unsealed.is_some() || height != self.height() + 1 {
            return 0;
        }
        if Bug::LedgerTimesOutLink.is_planted() {
            for link in self.open_links().collect::<Vec<_>>() {
                self.settle_with(change, link, |_| Decision::Void);
            }
        }
        let (start_ms, max_weight) = (slot * self.slot_ms, self.max_own_weight());
        let mut filled = Filled { height, max_singles, count: 0, weight: 0 };
        let owed_first = self.retry_owed(change, &mut filled);
        let (singles, too_late) = (mem::take(&mut self.head.singles), mem::take(&mut self.too_late));

        // For each single, what becomes of it unless the engine runs it.
        let mut not_run = Vec::with_capacity(singles.len());
        let (mut due, mut weight) = (Vec::with_capacity(singles.len()), filled.weight);
        for (id, single) in &singles {
            let was_too_late = too_late.contains(id);
            not_run.push(if was_too_late || change.is_too_late(id, start_ms) {
                if change.has_expired(id, single.deadline, start_ms) {
                    Some(Landing::Failed(Failure::whole(Reason::Expired)))
                } else {
                    // One that has expired only by a step of the time waits, since the step may be taken back. One that has
                    // by the witnesses' time waits only to fail, since they may fall silent first.
                    if change.format >= since::TOO_LATE_SINGLES
                        && (was_too_late || change.is_too_late_by_witnesses(id))
                    {
                        self.too_late.insert(*id);
                        change.compare(id);
                    }
                    Some(Landing::Waits)
                }
            } else if weight < max_weight {
                weight += single.bundle.weight();
                let may_wait = (patient_from_ms..=change.time_ms).contains(&single.since_ms);
                due.push(Single { bundle: &single.bundle, may_wait });
                None
            } else {
                Some(Landing::Waits)
            });
        }
        let max_landed = (max_singles as usize).saturating_sub(filled.count);
        let is_bounded = change.format >= since::LEAPS_BOUNDED && height > 1;
        let max_leap_ms = if is_bounded { change.max_leap_ms(start_ms, self.slot_ms) } else { u64::MAX };
        let block = Cut { height, start_ms, max_leap_ms, max_landed, is_of_format_8: self.needs_upgrade() };
        let mut landings = self.engine.cut(change.store, &due, block).into_iter();

        let (mut ran, mut held) = (Vec::with_capacity(due.len()), 0);
        for ((&id, single), landing) in singles.iter().zip(not_run) {
            match landing.or_else(|| landings.next()).expect("the engine answers for each single") {
                Landing::Landed { place } => {
                    ran.push((place, &*single.bundle));
                    change.finish(id, Status::Applied { at: height });
                }
                Landing::Failed(failure) => {
                    held += usize::from(failure.reason == Reason::Held);
                    change.finish(id, Status::Failed(failure));
                }
                Landing::Waits => drop(self.head.singles.insert(id, single.clone())),
            }
        }
        if change.format >= since::SINGLES_AS_THEY_RAN {
            ran.sort_unstable_by_key(|&(place, _)| place);
        }
        let mut landed = Vec::from_iter(owed_first.iter().map(|part| &**part));
        landed.extend(ran.into_iter().map(|(_, single)| single));
        filled = Filled { count: landed.len(), weight, ..filled };
        let owed_last = if singles.is_empty() { Vec::new() } else { self.retry_owed(change, &mut filled) };
        landed.extend(owed_last.iter().map(|part| &**part));

        let mut own = GrowingRoot::default();
        landed.iter().for_each(|bundle| own.push(&bundle.id.0));
        self.recent.note_cut(height, landed.len());
        self.history.put_own(change.store, height, &landed);
        let (own, parent) = (own.root(), self.tip().map(|tip| tip.hash).unwrap_or_default());
        self.head.unsealed = Some(Unsealed::new(Base::new(height, slot, &parent, &own), own));
        self.spent.push(singles);
        held
    }
}
