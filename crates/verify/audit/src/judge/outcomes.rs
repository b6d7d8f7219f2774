//! Whether each transaction ended as its client was told, on all its ledgers or on none.

use std::io;

use sb_protocol::{BundleId, Name, Status};

use super::Judge;
use crate::{
    Flaw, Promise,
    findings::Gap,
    transactions::{NEVER, Transaction},
};

impl Judge<'_> {
    pub(super) fn transaction(&self, id: BundleId, known: &Transaction) -> io::Result<()> {
        if known.saved_ms != NEVER || !known.landed_on.is_empty() {
            self.admission(id, known);
        }
        if !known.landed_on.is_empty() {
            self.wholeness(id, known)?;
        }
        self.outcome(id, known)
    }

    /// Whether something that was saved should have been.
    fn admission(&self, id: BundleId, known: &Transaction) {
        let has_landed = !known.landed_on.is_empty();
        let behind_ms = self.audit.behind_ms(&id, known.sent_ms, known.saved_ms);
        let (promise, fault) = if known.body.is_none() {
            if known.is_wrapper || self.audit.setting.allowances.other_clients {
                return;
            }
            (Promise::Validity, "nobody sent it")
        } else if known.is_invalid {
            (Promise::Validity, "it is invalid whatever the state")
        } else if known.flaw == Some(Flaw::Underpaid) && has_landed {
            (Promise::Validity, "it is underpaid")
        } else if id.is_expired_at(known.sent_ms.saturating_sub(behind_ms)) {
            (Promise::Validity, "it had expired before it was sent")
        } else if known.was_refused && !known.may_be_saved {
            (Promise::HonestFailure, "every attempt to send it was refused")
        } else {
            return;
        };
        let what = if has_landed { "is in a block" } else { "was saved" };
        self.broken(promise, id, format_args!("it {what}, though {fault}"));
    }

    fn wholeness(&self, id: BundleId, known: &Transaction) -> io::Result<()> {
        let has: Vec<Name> = match known.landed_on.len() {
            landed
                if landed >= known.parts.into()
                    && (known.reverted == 0 || landed <= known.reverted.into()) =>
            {
                return Ok(());
            }
            _ => known.landed_on.iter().map(|&(place, _)| self.traces[usize::from(place)].ledger).collect(),
        };
        let (slot, parts) = (known.slot, known.parts);
        if has.len() >= parts.into() {
            self.broken(
                Promise::NeverHalf,
                id,
                format_args!("{} of its {parts} parts fail on replay", known.reverted),
            );
        } else if self.audit.has_lying_home(&id) || self.lacks_only_liars_part(known)? {
            // Excused, and counted.
        } else if let Some(gap) = self.out_of_sight(id, known, known.at)? {
            self.audit
                .findings
                .skipped(gap, "bundles with a part before the start or past the end of its chain");
            return Ok(());
        } else {
            self.broken(
                Promise::NeverHalf,
                id,
                format_args!("of its {parts} ledgers only {has:?} have it, in slot {slot}"),
            );
        }
        self.audit.findings.update(|verdict| verdict.half_applied += 1);
        Ok(())
    }

    fn lacks_only_liars_part(&self, known: &Transaction) -> io::Result<bool> {
        let (Some(liar), Some(body)) = (self.audit.options.liar, known.body) else { return Ok(false) };
        let has_part = |ledger| self.place(ledger).is_some_and(|place| known.position_on(place).is_some());
        let ledgers = self.audit.record.sent.get(body)?.signed.bundle.ledgers();
        Ok(ledgers.into_iter().all(|ledger| ledger == liar || has_part(ledger)))
    }

    /// Whether the block that took `id` on the ledger at `place` may be before the first that was fetched, and
    /// whether it may be after the last. `at` is what its status says.
    fn may_lie_outside(&self, id: BundleId, known: &Transaction, at: u64, place: usize) -> (bool, bool) {
        let (trace, slot_ms) = (&self.traces[place], self.audit.network.slot_ms);
        let (Some(first), Some(last)) = (trace.blocks.first(), trace.blocks.last()) else {
            return (false, true);
        };
        if id.single_on().is_some() {
            return (trace.is_pruned_at(at), at > last.height);
        }
        // A group's links come in the order of their numbers, and unless the time went back, of their slots.
        let links = self.audit.network.home(&id).and_then(|home| trace.links.get(&home));
        let wrong_ms = [1, -1].map(|sign| self.audit.wrong_by_ms(Some(trace.ledger), 0, u64::MAX, sign));
        // How much later than the first block's slot that of a pruned one may be.
        let back_ms = match wrong_ms[0].saturating_add(wrong_ms[1]) {
            _ if self.audit.setting.allowances.unrecorded_clocks => u64::MAX,
            0 => 0,
            wrong_ms => wrong_ms.saturating_add(self.audit.setting.allowances.group_clocks_ms),
        };
        let (earliest_ms, latest_ms) = if known.landed_on.is_empty() {
            let behind_ms = self.audit.setting.allowances.group_clocks_ms + slot_ms;
            (self.audit.surely_before(known.sent_ms).saturating_sub(behind_ms), u64::MAX)
        } else {
            (known.slot.saturating_mul(slot_ms), known.slot.saturating_mul(slot_ms))
        };
        let is_before = links.is_none_or(|&(lowest, _)| at < lowest)
            && earliest_ms < first.start_ms.saturating_add(back_ms);
        let is_after = links.is_none_or(|&(_, highest)| at > highest) && latest_ms > last.start_ms;
        (trace.is_pruned() && is_before, is_after)
    }

    /// Why, if each part that is missing may be in a block that the chains leave out. They
    /// are fetched after the record ends, so only what nobody saw may land beyond them.
    fn out_of_sight(&self, id: BundleId, known: &Transaction, at: u64) -> io::Result<Option<Gap>> {
        let gap_at = |place: usize| {
            let (is_pruned, is_past_end) = self.may_lie_outside(id, known, at, place);
            let is_past_end = is_past_end && known.seen_landed_ms == NEVER;
            is_pruned.then_some(Gap::Pruned).or(is_past_end.then_some(Gap::Unknown))
        };
        let Some(body) = known.body else { return Ok((0..self.traces.len()).filter_map(gap_at).min()) };
        let ledgers = self.audit.record.sent.get(body)?.signed.bundle.ledgers();
        // A liar's own part of a bundle may be missing whatever became of the others.
        let must_be_there = |ledger: &&_| ledgers.len() == 1 || Some(**ledger) != self.audit.options.liar;
        let places = ledgers.iter().filter(must_be_there).filter_map(|&ledger| self.place(ledger));
        let mut missing = places.filter(|&place| known.position_on(place).is_none());
        Ok(missing.try_fold(Gap::Pruned, |worst, place| Some(worst.max(gap_at(place)?))))
    }

    fn outcome(&self, id: BundleId, known: &Transaction) -> io::Result<()> {
        let landed_at = (!known.landed_on.is_empty()).then_some(known.at);
        let unit = if id.single_on().is_some() { "block" } else { "link" };
        match (known.outcome, landed_at) {
            (Some(Status::Applied { at }), None) => match self.out_of_sight(id, known, at)? {
                Some(gap) => {
                    self.audit.findings.skipped(gap, "transactions applied in blocks that are missing")
                }
                None => {
                    self.broken(Promise::Saved, id, format_args!("applied in {unit} {at}, but in no block"))
                }
            },
            (Some(Status::Applied { at }), Some(actual)) if at != actual => {
                self.broken(
                    Promise::Saved,
                    id,
                    format_args!("applied in {unit} {at}, but in {unit} {actual}"),
                );
            }
            (Some(Status::Failed(failure)), Some(at)) => {
                let detail = format_args!("failed as {}, but in {unit} {at}", failure.reason.name());
                self.broken(Promise::HonestFailure, id, detail);
            }
            (Some(Status::Failed(failure)), None) => self.failure(id, known, failure)?,
            (None, _) if known.saved_ms == NEVER => {}
            (None, _) if known.was_pruned => {
                self.audit.findings.skipped(Gap::Pruned, "outcomes that were pruned unseen")
            }
            (None, _) => self.broken(Promise::Saved, id, "lost: it was saved, and never seen to be final"),
            (Some(_), _) => {}
        }
        Ok(())
    }
}
