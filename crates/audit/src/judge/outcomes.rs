//! Whether each transaction ended as its client was told, on all its ledgers or on none.

use std::io;

use sb_protocol::{BundleId, Name, Status};

use super::Judge;
use crate::{
    Flaw, Promise,
    findings::Gap,
    index::{NEVER, Transaction},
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
            if self.audit.setting.allowances.other_clients {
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
            _ => known.landed_on.iter().map(|&place| self.traces[usize::from(place)].ledger).collect(),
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
        } else if let Some(gap) = self.out_of_sight(known, slot)? {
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
        let has_part =
            |ledger| self.place(ledger).is_some_and(|place| known.landed_on.contains(&(place as u16)));
        let ledgers = self.audit.record.sent.get(body)?.signed.bundle.ledgers();
        Ok(ledgers.into_iter().all(|ledger| ledger == liar || has_part(ledger)))
    }

    /// Why, if each part that is missing may be in a block of `slot` that the chains leave out. They
    /// are fetched after the record ends, so only what nobody saw may land beyond them.
    fn out_of_sight(&self, known: &Transaction, slot: u64) -> io::Result<Option<Gap>> {
        let gap_at = |place: usize| {
            let trace = &self.traces[place];
            let is_past_end = known.seen_landed_ms == NEVER && trace.ends_before(slot);
            trace.is_pruned_at(slot).then_some(Gap::Pruned).or(is_past_end.then_some(Gap::Unknown))
        };
        let Some(body) = known.body else { return Ok((0..self.traces.len()).filter_map(gap_at).min()) };
        let ledgers = self.audit.record.sent.get(body)?.signed.bundle.ledgers();
        // A liar's own part of a bundle may be missing whatever became of the others.
        let must_be_there = |ledger: &&_| ledgers.len() == 1 || Some(**ledger) != self.audit.options.liar;
        let places = ledgers.iter().filter(must_be_there).filter_map(|&ledger| self.place(ledger));
        let mut missing = places.filter(|&place| !known.landed_on.contains(&(place as u16)));
        Ok(missing.try_fold(Gap::Pruned, |worst, place| Some(worst.max(gap_at(place)?))))
    }

    fn outcome(&self, id: BundleId, known: &Transaction) -> io::Result<()> {
        let landed_in = (!known.landed_on.is_empty()).then_some(known.slot);
        match (known.outcome, landed_in) {
            (Some(Status::Applied { slot }), None) => match self.out_of_sight(known, slot)? {
                Some(gap) => {
                    self.audit.findings.skipped(gap, "transactions applied in blocks that are missing")
                }
                None => {
                    self.broken(Promise::Saved, id, format_args!("applied in slot {slot}, but in no block"))
                }
            },
            (Some(Status::Applied { slot }), Some(actual)) if slot != actual => {
                self.broken(
                    Promise::Saved,
                    id,
                    format_args!("applied in slot {slot}, but in a block of slot {actual}"),
                );
            }
            (Some(Status::Failed(failure)), Some(slot)) => {
                let detail =
                    format_args!("failed as {}, but in a block of slot {slot}", failure.reason.name());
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
