//! Counts the seats of scarce events twice: as sold on one chain, and as paid for on the others.

use std::collections::BTreeMap;

use sb_protocol::{Bundle, Name, action::BUY_TICKET};

use crate::{EventFigures, Promise, check::Audit, model::Opening};

#[derive(Default)]
pub(super) struct Sales(BTreeMap<Name, EventFigures>);

impl Sales {
    /// Counts the part of `bundle` on `ledger`. A payment that fails on replay pays for nothing.
    pub(super) fn count(&mut self, bundle: &Bundle, ledger: Name, succeeded: bool, opening: &Opening) {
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
        let counts = ledgers.iter().filter_map(|sales| sales.0.get(&event.name));
        let (name, seats) = (event.name, event.seats);
        let sold = counts.clone().map(|count| count.sold).fold(0, u64::saturating_add);
        let paid = counts.map(|count| count.paid).fold(0, u64::saturating_add);
        if sold > seats || whole && sold != paid {
            let detail = format_args!("of the {seats} seats of {name}, {sold} are sold and {paid} paid for");
            audit.findings.broken(Promise::Conservation, None, detail);
        }
        audit.findings.update(|verdict| {
            verdict.events.insert(name, EventFigures { seats, sold, paid });
        });
    }
}
