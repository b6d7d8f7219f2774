//! Whether a failure's reason was true at some moment between submission and outcome.
//!
//! That *window* is bounded without any node's clock. It opens at the furthest point that anyone had
//! seen before the transaction was sent, and closes before the first transaction in the chain that was
//! sent after the failure was known.

use std::{io, ops::RangeInclusive};

use sb_protocol::{AsOf, Bundle, BundleId, Failure, Name, Reason};

use super::Judge;
use crate::{
    Promise,
    findings::Gap,
    index::Transaction,
    model::{self, Key, Run, Use},
    replay::Trace,
};

struct Window {
    /// The ledger's place.
    place: usize,
    opens: AsOf,
    positions: RangeInclusive<u64>,
}

impl Judge<'_> {
    pub(super) fn failure(&self, id: BundleId, known: &Transaction, failure: Failure) -> io::Result<()> {
        let (audit, allowances) = (self.audit, self.audit.setting.allowances);
        let is_true = match (failure.reason, known.body) {
            (Reason::Expired, _) => {
                Some(id.is_expired_at(known.outcome_ms.saturating_add(audit.clock_error_ms())))
            }
            (Reason::Vetoed, _) => Some(allowances.never_policy),
            (_, None) => None,
            (Reason::Cancelled, _) => {
                Some(audit.index.cancelled_ms(&id) <= audit.surely_after(known.outcome_ms))
            }
            // Its admission is reported, and the model runs only what is well formed.
            _ if known.is_invalid => return Ok(()),
            (Reason::Held, Some(body)) => {
                self.was_held(known, &audit.record.sent.get(body)?.signed.bundle, failure)
            }
            (_, Some(body)) => self.did_fail(known, &audit.record.sent.get(body)?.signed.bundle, failure),
        };
        match is_true {
            Some(true) => {}
            Some(false) => {
                let (sent_ms, outcome_ms) = (known.sent_ms, known.outcome_ms);
                let detail = format_args!("{failure:?} was never true between {sent_ms} and {outcome_ms}");
                self.broken(Promise::HonestFailure, id, detail);
            }
            None => {
                let place = failure.ledger.and_then(|ledger| self.place(ledger)).or(id.single_on());
                audit.findings.skipped(
                    place.and_then(|place| self.traces.get(place)).map_or(Gap::Unknown, Trace::gap),
                    "failures that depend on transactions or states that are not known",
                );
            }
        }
        Ok(())
    }

    /// `None` if the states of that time are not known.
    fn window(&self, known: &Transaction, ledger: Name) -> Option<Window> {
        let place = self.place(ledger)?;
        let trace = Some(&self.traces[place]).filter(|trace| trace.is_replayed)?;
        let seen = self.progress[place].reached_before(self.audit.surely_before(known.sent_ms));
        let opens = seen.unwrap_or(AsOf { height: 0, sealed: true });
        let last = trace.furthest_by(self.audit.surely_after(known.outcome_ms));
        Some(Window { place, opens, positions: trace.position(opens)?..=last })
    }

    /// Whether, on some state in the window, the part gets as far as the blamed step and fails there for
    /// that reason. Open parts excuse no earlier step: one that depends on them stops the part, unblamed.
    fn did_fail(&self, known: &Transaction, bundle: &Bundle, failure: Failure) -> Option<bool> {
        let Failure { reason, step: Some(number), ledger: Some(ledger) } = failure else {
            return Some(false);
        };
        if !bundle.part(ledger).any(|(other, _)| other == number) {
            return Some(false);
        }
        let window = self.window(known, ledger)?;
        let steps = || bundle.part(ledger).take_while(|&(other, _)| other <= number).map(|(_, step)| step);
        // An earlier step must not overflow either.
        let all_matter = reason == Reason::Overflow || steps().count() > 1;
        let matters = |&(_, usage): &(Key, Use)| usage == Use::Needs || all_matter;
        let keys: Vec<_> = steps().flat_map(|step| model::keys(bundle, step)).filter(matters).collect();
        let fails_at = |position: u64| {
            let mut run =
                Run::new(self.audit.setting.genesis.issuer, |key| self.value(window.place, key, position));
            let mut outcomes = bundle.part(ledger).map(|(other, step)| (other, run.step(bundle, step)));
            let first = outcomes.find(|(other, reasons)| *other == number || !reasons.is_empty());
            first.is_some_and(|(other, reasons)| other == number && reasons.contains(&reason))
        };
        // Newest first, since what has run out mostly stays so, and only where one of the keys changes.
        let earlier = |&position: &u64| {
            let versions =
                keys.iter().filter_map(|(key, _)| self.traces[window.place].version(key, position));
            versions.map(|&(since, _)| since - 1).max().filter(|earlier| window.positions.contains(earlier))
        };
        Some(std::iter::successors(Some(*window.positions.end()), earlier).any(fails_at))
    }

    /// Whether a part that touches one of its keys on the blamed ledger may have been open in the window.
    fn was_held(&self, known: &Transaction, bundle: &Bundle, failure: Failure) -> Option<bool> {
        let crowded_on = failure.ledger.filter(|_| self.audit.setting.allowances.crowded_builders);
        let Some(ledger) = bundle.only_ledger().or(crowded_on) else { return Some(false) };
        let Window { place, opens, positions } = self.window(known, ledger)?;
        let trace = &self.traces[place];
        // The ledger's own time, at the last seal that is known to have come before the single was sent.
        let last_sealed = trace.block(opens.height.saturating_sub((!opens.sealed).into()));
        let opens_at_ms = last_sealed.map_or(0, |block| block.sealed_at_ms);
        let keys = bundle.part(ledger).flat_map(|(_, step)| model::keys(bundle, step));
        let mut holders =
            keys.filter_map(|(key, _)| trace.holds.get(&key)).flatten().map(|&at| &trace.blocks[at]);
        let found =
            holders.any(|block| block.own_end <= *positions.end() && block.settled_at_ms >= opens_at_ms);
        (found || !self.audit.setting.allowances.other_clients).then_some(found)
    }
}
