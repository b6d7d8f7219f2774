//! Keeps an organizer from taking back, for points, tickets that may have been bought with money.
//!
//! A ledger does not record which money paid for a ticket. The leader decides and logs a veto, as for its policy, so old
//! blocks replay as they ran.

use sb_execution::{
    View,
    kinds::{Event, Ticketing},
};
use sb_protocol::{
    Bundle, Name, Network, Veto,
    action::{REFUND_TICKET, kind},
    wire,
};

use crate::LedgerState;

/// At an event that accepts several families of ledgers, a refund must be paid in money, unless the holder has signed.
/// If several of them are money, only the family `payments` will do, since the organizer may issue another itself.
pub(super) fn review(network: &Network, chain: &LedgerState, ledger: Name, bundle: &Bundle) -> Option<Veto> {
    let is_of_kind = |ledger, kind| network.ledger(ledger).is_some_and(|it| it.kind == kind);
    let is_money = |ledger: Name| is_of_kind(ledger, kind::PAYMENTS) || ledger.is_in_family(kind::PAYMENTS);
    let has_money =
        |family| network.ledgers.iter().any(|it| it.name.is_in_family(family) && is_money(it.name));
    let steps = bundle.part(ledger).map(|(_, step)| step);
    steps.filter(|step| step.action == REFUND_TICKET && is_of_kind(ledger, kind::TICKETING)).find_map(
        |refund| {
            let paid_on = bundle.payment_of(refund)?.ledger;
            if paid_on.is_in_family(kind::PAYMENTS) || bundle.steps.iter().any(|step| step.from == refund.to)
            {
                return None;
            }
            let Some(event) = event(chain, refund.asset) else { return Some(Veto::NotNow) };
            let mut others = event.terms.accepts.iter().filter(|it| first_word(it) != first_word(&paid_on));
            others.any(|&other| !is_money(paid_on) || has_money(other)).then_some(Veto::Never)
        },
    )
}

/// What an event accepts never changes, so the open parts do not matter once it exists.
fn event(chain: &LedgerState, name: Name) -> Option<Event> {
    let View::Cell(cell) = chain.views(&[Ticketing::event(name)]).pop()? else { return None };
    wire::decode(&cell.value).ok()
}

fn first_word(name: &Name) -> Option<&str> {
    name.as_str().split('-').next()
}
