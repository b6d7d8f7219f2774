//! Keeps an organizer from taking tickets back for another money than was paid for them.
//!
//! A ledger does not record which money paid for a ticket. The leader decides and logs a veto, as for its policy, so old
//! blocks replay as they ran.

use sb_protocol::{
    Bundle, Name, Network, Veto,
    action::{REFUND_TICKET, kind},
    wire,
};

use super::{Event, Ticketing};
use crate::{Key, View};

/// A refund that the holder has not signed must be in the family of ledgers that paid. So it needs an event that accepts
/// only one. `view` shows a key of `ledger`.
pub fn review_refunds(
    network: &Network,
    ledger: Name,
    bundle: &Bundle,
    view: impl Fn(Key) -> Option<View>,
) -> Option<Veto> {
    let is_ticketing = || network.ledger(ledger).is_some_and(|it| it.kind == kind::TICKETING);
    // A ledger that is not in the network may have been, before a restore.
    let may_have_paid = |family| {
        let mut members = network.ledgers.iter().filter(|it| it.name.is_in_family(family)).peekable();
        members.peek().is_none() || members.any(|it| ![kind::TICKETING, kind::MARKETPLACE].contains(&it.kind))
    };
    let steps = bundle.part(ledger).map(|(_, step)| step);
    let refunds = steps.filter(|step| step.action == REFUND_TICKET && is_ticketing());
    refunds.filter(|refund| bundle.steps.iter().all(|step| step.from != refund.to)).find_map(|refund| {
        let paid_on = bundle.payment_of(refund)?.ledger;
        let Some(event) = view(Ticketing::event(refund.asset)).and_then(event) else {
            return Some(Veto::NotNow);
        };
        let mut others = event.terms.accepts.iter().filter(|it| first_word(it) != first_word(&paid_on));
        others.any(|&other| may_have_paid(other)).then_some(Veto::Never)
    })
}

/// What an event accepts never changes, so the open parts do not matter once it exists.
fn event(view: View) -> Option<Event> {
    let View::Cell(cell) = view else { return None };
    wire::decode(&cell.value).ok()
}

fn first_word(name: &Name) -> Option<&str> {
    name.as_str().split('-').next()
}
