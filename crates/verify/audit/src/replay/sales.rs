//! Counts the seats of scarce events twice: as sold on one chain, and as paid for on the others.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::SolInterface;
use sb_contracts::{BoxOffice::BoxOfficeCalls, box_office_address};
use sb_protocol::{
    Bundle, BundleId, CheckedBundle, Name, ScarceEvent, Step,
    action::{BUY_TICKET, CALL, REFUND_TICKET, RETURN_TICKET, SELL_TICKET, SET_PRICE},
};

use crate::{EventFigures, Promise, audit::Audit, evm::Mint};

#[derive(Default)]
pub(super) struct Sales {
    all: Counts,
    /// Those of the bundles in which no liar takes part.
    honest: Counts,
    /// The others, on an EVM ledger.
    with_liar: BTreeSet<BundleId>,
    /// The events that were repriced or refunded. The replay checks each of their sales, but the totals say nothing.
    changed: BTreeSet<Name>,
}

#[derive(Default)]
struct Counts(BTreeMap<Name, EventFigures>);

impl Sales {
    pub(super) fn count(&mut self, audit: &Audit, part: &CheckedBundle, ledger: Name, succeeded: bool) {
        let changes = part
            .bundle
            .part(ledger)
            .filter(|(_, it)| [SET_PRICE, SELL_TICKET, REFUND_TICKET, RETURN_TICKET].contains(&it.action));
        self.changed.extend(changes.map(|(_, step)| step.asset));
        let touches = |liar| part.bundle.part(liar).next().is_some();
        self.all.count(&part.bundle, ledger, succeeded, audit);
        if !audit.has_lying_home(&part.id) && !audit.options.liar.is_some_and(touches) {
            self.honest.count(&part.bundle, ledger, succeeded, audit);
        } else if audit.is_evm(ledger) {
            self.with_liar.insert(part.id);
        }
    }

    /// On an EVM ledger a seat counts as sold when a log shows its token.
    pub(super) fn count_mint(&mut self, &Mint { event, bundle }: &Mint) {
        self.all.0.entry(event).or_default().sold += 1;
        self.honest.0.entry(event).or_default().sold += u64::from(!self.with_liar.contains(&bundle));
    }
}

impl Counts {
    /// Counts the part of `bundle` on `ledger`. A payment that fails on replay pays for nothing.
    fn count(&mut self, bundle: &Bundle, ledger: Name, succeeded: bool, audit: &Audit) {
        for step in &bundle.steps {
            let Some((event, seats)) = purchase(step, audit) else { continue };
            let figures = self.0.entry(event.name).or_default();
            if step.ledger == ledger && step.action == BUY_TICKET {
                figures.sold = figures.sold.saturating_add(seats);
            }
            let pays = bundle.payment_of(step).is_some_and(|payment| {
                (payment.ledger, payment.payee) == (ledger, event.organizer)
                    && event.price.checked_mul(seats) == Some(payment.amount)
            });
            if pays && succeeded {
                figures.paid = figures.paid.saturating_add(seats);
            }
        }
    }
}

/// The scarce event of which `step` buys seats, and how many.
fn purchase<'a>(step: &Step, audit: &Audit<'a>) -> Option<(&'a ScarceEvent, u64)> {
    if step.action == BUY_TICKET {
        return Some((audit.opening.scarce_event(step.ledger, step.asset)?, step.amount));
    }
    let mut events =
        audit.setting.genesis.events.iter().filter(|it| step.action == CALL && it.ledger == step.ledger);
    let event = events.find(|event| box_office_address(event.name) == sb_eth::to_eth(step.to))?;
    match BoxOfficeCalls::abi_decode(&step.data).ok()? {
        BoxOfficeCalls::buy(call) => Some((event, call.count.saturating_to())),
        BoxOfficeCalls::buySeats(call) => Some((event, call.count.saturating_to())),
        _ => None,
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
