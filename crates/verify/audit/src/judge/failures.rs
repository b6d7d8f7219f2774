//! Whether a failure's reason was true at some moment between submission and outcome.
//!
//! That *window* is bounded without any node's clock. It opens at the furthest point or part that anyone had
//! seen before the transaction was sent, and closes before the first transaction in the chain that was
//! sent after the failure was known. A single that had been told may lie beyond a bundle's window, if it ran early. The
//! reason must then be true both without it and with it.

use std::{io, ops::RangeInclusive};

use sb_protocol::{AsOf, Bundle, BundleId, Failure, Name, Reason, action::REFUND_TICKET};

use super::{Judge, evm::Blame};
use crate::{
    Promise,
    findings::Gap,
    model::{self, Key, Note, Run, Use, Value},
    replay::Trace,
    transactions::Transaction,
};

/// How much of a pending transaction's life a step of its home's time may take.
const BELIEVED_STEP_MS: u64 = 10_000;

pub(super) struct Window {
    /// The ledger's place.
    pub(super) place: usize,
    /// The last block that is known to have been sealed before the transaction was sent, or 0.
    pub(super) sealed_height: u64,
    pub(super) positions: RangeInclusive<u64>,
    /// The position after the last single that had been told before then, and may have run early. Otherwise 0.
    pub(super) told_single: u64,
}

impl Judge<'_> {
    pub(super) fn failure(&self, id: BundleId, known: &Transaction, failure: Failure) -> io::Result<()> {
        let (audit, allowances) = (self.audit, &self.audit.setting.allowances);
        let place = failure.ledger.and_then(|ledger| self.place(ledger)).or(id.single_on());
        let trace = place.and_then(|place| self.traces.get(place));
        let is_true = match (failure.reason, known.body) {
            _ if self.is_liars_word(known, failure)? => return Ok(()),
            (Reason::Expired, _) => Some(self.had_expired(id, known)),
            (Reason::Vetoed, Some(body)) if !allowances.never_policy => {
                self.lacked_consent(known, &audit.record.sent.get(body)?.signed.bundle, failure)
            }
            (Reason::Vetoed, _) => Some(allowances.never_policy),
            (Reason::Overridden, _) => Some(false),
            (Reason::Lost, _) => Some(allowances.lists_as_lost(audit.network, &id)),
            (_, None) => None,
            (Reason::Cancelled, _) => {
                Some(audit.index.cancelled_ms(&id) <= audit.surely_after(known.outcome_ms))
            }
            // Its admission is reported, and the model runs only what is well formed.
            _ if known.is_invalid => return Ok(()),
            (_, Some(body)) if trace.is_some_and(|trace| audit.is_evm(trace.ledger)) => {
                let (bundle, during_ms) =
                    (&audit.record.sent.get(body)?.signed.bundle, known.sent_ms..=known.outcome_ms);
                place.zip(trace.and_then(|trace| trace.evm.as_ref())).map(|(place, chain)| {
                    (failure.reason != Reason::Held || self.may_fail_as_held(known, bundle))
                        && self.is_true_on_evm(chain, &Blame { place, bundle, failure, during_ms })
                })
            }
            (Reason::TooBusy, _) if id.single_on().is_none() => Some(false),
            (Reason::Held | Reason::TooBusy, Some(body)) => {
                self.was_held(id, known, &audit.record.sent.get(body)?.signed.bundle, failure)?
            }
            (Reason::StateFull, Some(body)) => {
                self.was_full(known, &audit.record.sent.get(body)?.signed.bundle, failure)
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
                audit.findings.skipped(
                    trace.map_or(Gap::Unknown, Trace::gap),
                    "failures that depend on transactions or states that are not known",
                );
            }
        }
        Ok(())
    }

    /// Whether the failure blames a step on the lying ledger, for a reason that only that ledger can know.
    fn is_liars_word(&self, known: &Transaction, failure: Failure) -> io::Result<bool> {
        let liar = self.audit.options.liar.filter(|&liar| failure.ledger == Some(liar));
        let (Some(liar), Some(body)) = (liar, known.body) else { return Ok(false) };
        let bundle = self.audit.record.sent.get(body)?.signed.bundle;
        let is_its_step = bundle.part(liar).any(|(number, _)| Some(number) == failure.step);
        Ok(is_its_step
            && match failure.reason {
                Reason::Expired | Reason::Cancelled | Reason::Overridden | Reason::Lost => false,
                Reason::Held => self.may_fail_as_held(known, &bundle),
                Reason::TooBusy => bundle.only_ledger().is_some(),
                _ => true,
            })
    }

    /// Whether the blamed part refunds a holder who has not signed, for a free seat or at an event that accepts several monies.
    fn lacked_consent(&self, known: &Transaction, bundle: &Bundle, failure: Failure) -> Option<bool> {
        let steps = || bundle.steps.iter().filter(|it| Some(it.ledger) == failure.ledger);
        let has_several = |accepts: &[Name]| accepts.iter().any(|it| *it != accepts[0]);
        let refunds = steps().filter(|it| it.action == REFUND_TICKET);
        for refund in refunds.filter(|refund| bundle.steps.iter().all(|it| it.from != refund.to)) {
            let window = self.window(known, bundle, refund.ledger)?;
            let keys: Vec<_> = model::keys(bundle, refund).into_iter().map(|(key, _)| key).collect();
            let needs_holder = |position| {
                keys.iter().any(|key| match (key, self.value(window.place, key, position)) {
                    (Key::Event(_), Value::Terms(event)) => has_several(&event.accepts),
                    (Key::Event(_), _) => {
                        steps().any(|it| it.asset == refund.asset && has_several(&it.accepts))
                    }
                    (_, Value::Note(note)) => *note == Note::Paid(0),
                    _ => false,
                })
            };
            if self.at_some_point(&window, &keys, needs_holder) {
                return Some(true);
            }
        }
        Some(false)
    }

    /// A builder fails a bundle as `held` only when too many are waiting.
    fn may_fail_as_held(&self, known: &Transaction, bundle: &Bundle) -> bool {
        bundle.only_ledger().is_some()
            || self.audit.setting.allowances.other_clients
            || self.crowds.was_crowded_out(known)
    }

    /// Its life is counted by its home's time when it was saved. A later step cuts little off it (rule 8).
    fn had_expired(&self, id: BundleId, known: &Transaction) -> bool {
        let ahead_until = |to_ms| self.audit.ahead_ms(&id, known.sent_ms, to_ms);
        let when_saved_ms = ahead_until(known.saved_ms);
        let early_ms = ahead_until(known.outcome_ms).min(when_saved_ms.saturating_add(BELIEVED_STEP_MS));
        id.is_expired_at(known.outcome_ms.saturating_add(early_ms))
    }

    /// `None` if the states of that time are not known.
    fn window(&self, known: &Transaction, bundle: &Bundle, ledger: Name) -> Option<Window> {
        let is_single = bundle.only_ledger().is_some();
        let place = self.place(ledger)?;
        let trace = Some(&self.traces[place]).filter(|trace| trace.is_replayed)?;
        let sent_ms = self.audit.surely_before(known.sent_ms);
        let opens = self.progress[place].reached_before(sent_ms).unwrap_or(AsOf::new(0, true));
        let first =
            trace.position(opens)?.max(self.told_positions[place].reached_before(sent_ms).unwrap_or(0));
        let told_single = self.told_singles[place].reached_before(sent_ms).unwrap_or(0);
        // A single fails only at a cut.
        let first = if is_single { first.max(told_single) } else { first };
        let last = trace.furthest_by(self.audit.surely_after(known.outcome_ms));
        let sealed_height = opens.height.saturating_sub((!opens.sealed).into());
        Some(Window { place, sealed_height, positions: first..=last, told_single })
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
        let window = self.window(known, bundle, ledger)?;
        let steps = || bundle.part(ledger).take_while(|&(other, _)| other <= number).map(|(_, step)| step);
        // An earlier step must not overflow either.
        let all_matter = matches!(reason, Reason::Overflow | Reason::OverLimit) || steps().count() > 1;
        let matters = |&(_, usage): &(Key, Use)| usage == Use::Needs || all_matter;
        let keys: Vec<_> =
            steps().flat_map(|step| model::keys(bundle, step)).filter(matters).map(|(key, _)| key).collect();
        // Reservations may have ended in time for the earlier steps, and too late for the blamed one.
        let blocks = &self.traces[window.place].blocks;
        let in_window = &blocks[blocks.partition_point(|it| it.height < window.sealed_height)..];
        let earliest_ms = || in_window.iter().map(|it| it.start_ms).min().unwrap_or(0);
        let fails_on = |state: &dyn Fn(&Key) -> Value| {
            let mut run = Run::new(state);
            let mut outcomes = bundle.part(ledger).map(|(other, step)| {
                if other == number && reason == Reason::SeatTaken {
                    run.time_ms = earliest_ms();
                }
                (other, run.step(bundle, step))
            });
            let first = outcomes.find(|(other, reasons)| *other == number || !reasons.is_empty());
            first.is_some_and(|(other, reasons)| other == number && reasons.contains(&reason))
        };
        let (&Window { place, told_single, .. }, trace) = (&window, &self.traces[window.place]);
        let is_single = bundle.only_ledger().is_some();
        let fails_with_early = |position| {
            let own_end = trace.blocks[trace.block_place(told_single)].own_end;
            let outcome_ms = self.audit.surely_after(known.outcome_ms);
            let later =
                keys.iter().flat_map(|key| trace.writes_sent_by(key, told_single..own_end, outcome_ms));
            let mut ends = [told_single].into_iter().chain(later.map(|(end, ..)| end));
            ends.any(|end| fails_on(&|key| trace.value_with_early(self.audit, place, key, [position, end])))
        };
        Some(self.at_some_point(&window, &keys, |position| {
            fails_on(&|key| self.value(place, key, position))
                && (position >= told_single || !is_single && fails_with_early(position))
        }))
    }

    /// Whether, on some state in the window, every step of the blamed part succeeds, and it does not fit.
    fn was_full(&self, known: &Transaction, bundle: &Bundle, failure: Failure) -> Option<bool> {
        let is_first =
            |&ledger: &Name| bundle.part(ledger).next().is_some_and(|it| Some(it.0) == failure.step);
        let Some(ledger) = failure.ledger.filter(is_first) else { return Some(false) };
        let window = self.window(known, bundle, ledger)?;
        let keys = bundle.part(ledger).flat_map(|(_, step)| model::keys(bundle, step)).map(|(key, _)| key);
        let keys: Vec<_> = keys.chain([Key::Size, Key::Cap]).collect();
        Some(self.at_some_point(&window, &keys, |position| {
            let mut run = Run::new(|key| self.value(window.place, key, position));
            bundle.part(ledger).all(|(_, step)| run.step(bundle, step).is_empty()) && !run.finish()
        }))
    }

    /// Tries the newest first, since what has run out mostly stays so, and only where one of `keys` changes.
    pub(super) fn at_some_point(
        &self,
        window: &Window,
        keys: &[Key],
        holds_at: impl Fn(u64) -> bool,
    ) -> bool {
        let earlier = |&position: &u64| {
            let versions = keys.iter().filter_map(|key| self.traces[window.place].version(key, position));
            versions.map(|&(since, _)| since - 1).max().filter(|earlier| window.positions.contains(earlier))
        };
        std::iter::successors(Some(*window.positions.end()), earlier).any(holds_at)
    }

    /// Whether it depended on a part that may have been open in the window, on the blamed ledger. For `too_busy`,
    /// there must also have been much to try.
    fn was_held(
        &self,
        id: BundleId,
        known: &Transaction,
        bundle: &Bundle,
        failure: Failure,
    ) -> io::Result<Option<bool>> {
        let blamed = failure.ledger.filter(|_| self.may_fail_as_held(known, bundle));
        let Some(ledger) = bundle.only_ledger().or(blamed) else { return Ok(Some(false)) };
        let Some(window) = self.window(known, bundle, ledger) else { return Ok(None) };
        let is_single = bundle.only_ledger().is_some();
        let meets_rounds = !is_single && self.audit.setting.allowances.has_rounds;
        for cut in
            self.cuts(&window, !is_single).chain(self.open_blocks(&window).take_while(|_| meets_rounds))
        {
            let during = (&window, &cut);
            let is_true = match failure.reason {
                _ if !is_single => self.held_up_bundle(during, bundle, self.audit.network.home(&id)),
                Reason::Held => self.held_up_single(during, bundle),
                _ => self.left_in_doubt(during, bundle) && self.may_lack_time(during, known, bundle)?,
            };
            if is_true {
                return Ok(Some(true));
            }
        }
        Ok((!self.audit.setting.allowances.other_clients).then_some(false))
    }
}
