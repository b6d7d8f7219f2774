//! Counts the seats of scarce events twice: as sold on one chain, and as paid for on the others.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{
    Bundle, CheckedBundle, Name,
    action::{BUY_TICKET, REFUND_TICKET, SET_PRICE},
};

use crate::{EventFigures, Promise, check::Audit, model::Opening};

#[derive(Default)]
pub(super) struct Sales {
    all: Counts,
    /// Those of the bundles in which no liar takes part.
    honest: Counts,
    /// The events that were repriced or refunded. The replay checks each of their sales, but the totals say nothing.
    changed: BTreeSet<Name>,
}

#[derive(Default)]
struct Counts(BTreeMap<Name, EventFigures>);

impl Sales {
    pub(super) fn count(&mut self, audit: &Audit, part: &CheckedBundle, ledger: Name, succeeded: bool) {
        let changes =
            part.bundle.part(ledger).filter(|(_, it)| [SET_PRICE, REFUND_TICKET].contains(&it.action));
        self.changed.extend(changes.map(|(_, step)| step.asset));
        let touches = |liar| part.bundle.part(liar).next().is_some();
        self.all.count(&part.bundle, ledger, succeeded, &audit.opening);
        if !audit.has_lying_home(&part.id) && !audit.options.liar.is_some_and(touches) {
            self.honest.count(&part.bundle, ledger, succeeded, &audit.opening);
        }
    }
}

impl Counts {
    /// Counts the part of `bundle` on `ledger`. A payment that fails on replay pays for nothing.
    fn count(&mut self, bundle: &Bundle, ledger: Name, succeeded: bool, opening: &Opening) {
        for step in bundle.steps.iter().filter(|step| step.action == BUY_TICKET) {
            let Some(event) = opening.scarce_event(step.ledger, step.asset) else { continue };
            let figures = self.0.entry(event.name).or_default();
            if step.ledger == ledger {
                figures.sold = figures.sold.saturating_add(step.amount);
            }
            let pays = bundle.payment_of(step).is_some_and(|payment| {
                (payment.ledger, payment.payee) == (ledger, event.organizer)
                    && event.price.checked_mul(step.amount) == Some(payment.amount)
            });
            if pays && succeeded {
                figures.paid = figures.paid.saturating_add(step.amount);
            }
        }
    }
}

/// Adds up the ledgers' counts. They must agree if all the chains are `whole`.
pub(super) fn report(audit: &Audit, ledgers: &[Sales], whole: bool) {
    for event in &audit.setting.genesis.events {
        let (name, seats) = (event.name, event.seats);
        let sum = |of: fn(&Sales) -> &Counts| {
            let counts = ledgers.iter().filter_map(|sales| of(sales).0.get(&name));
            counts.fold((0_u64, 0_u64), |(sold, paid), it| {
                (sold.saturating_add(it.sold), paid.saturating_add(it.paid))
            })
        };
        let ((sold, paid), honest) = (sum(|sales| &sales.all), sum(|sales| &sales.honest));
        let is_changed = ledgers.iter().any(|sales| sales.changed.contains(&name));
        if !is_changed && (sold > seats || whole && honest.0 != honest.1) {
            let detail = format_args!("of the {seats} seats of {name}, {sold} are sold and {paid} paid for");
            audit.findings.broken(Promise::Conservation, None, detail);
        }
        audit.findings.update(|verdict| {
            verdict.events.insert(name, EventFigures { seats, sold, paid });
        });
    }
}
