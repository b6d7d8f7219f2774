//! Keeps an organizer from taking tickets back, without their holder, for nothing or for another money than was paid.
//!
//! The leader decides and logs a veto, as for its policy, so old blocks replay as they ran.

use sb_protocol::{
    Bundle, Name, Network, Step, Veto,
    action::{CREATE_EVENT, CREATE_NUMBERED_EVENT, REFUND_TICKET, kind},
    wire,
};

use super::{Event, Seat, Standing, Terms, Ticketing};
use crate::{CellView, Key, View};

/// The holder must sign a refund of a free seat, and any refund at an event that accepts several families of ledgers.
///
/// `view` shows a key of `ledger` with every open part that may come before this one.
pub fn review_refunds(
    network: &Network,
    ledger: Name,
    bundle: &Bundle,
    view: impl Fn(Key) -> Option<View>,
) -> Option<Veto> {
    let is_ticketing = || network.ledger(ledger).is_some_and(|it| it.kind == kind::TICKETING);
    let cell = |key| if let View::Cell(cell) = view(key)? { Some(*cell) } else { None };
    let steps = || bundle.part(ledger).map(|(_, step)| step);
    let refunds = steps().filter(|step| step.action == REFUND_TICKET && is_ticketing());
    refunds.filter(|refund| bundle.steps.iter().all(|step| step.from != refund.to)).find_map(|refund| {
        // What an event accepts never changes, so the open parts do not matter once it exists.
        let stored =
            cell(Ticketing::event(refund.asset)).and_then(|it| wire::decode::<Event>(&it.value).ok());
        let created = || steps().find(|step| creates(step, refund.asset)).map(Terms::set_by);
        let Some(terms) = stored.map(|event| event.terms).or_else(created) else {
            return Some(Veto::NotNow);
        };
        if has_several_monies(network, &terms) {
            return Some(Veto::Never);
        }
        Ticketing::seats(refund).filter_map(cell).find_map(|seat| review_seat(&seat))
    })
}

fn creates(step: &Step, event: Name) -> bool {
    matches!(step.action, CREATE_EVENT | CREATE_NUMBERED_EVENT) && step.asset == event
}

/// A ledger does not record which money paid for a ticket, and each entry of `accepts` may be another.
fn has_several_monies(network: &Network, terms: &Terms) -> bool {
    // A ledger that is not in the network may have been, before a restore.
    let may_have_paid = |&&family: &&Name| {
        let mut members = network.ledgers.iter().filter(|it| it.name.is_in_family(family)).peekable();
        members.peek().is_none() || members.any(|it| ![kind::TICKETING, kind::MARKETPLACE].contains(&it.kind))
    };
    let mut monies = terms.accepts.iter().filter(may_have_paid);
    monies.next().is_some_and(|first| monies.any(|other| other != first))
}

/// A refund pays the sum of its seats' prices, so one paid seat would take all the free ones beside it.
fn review_seat(seat: &CellView) -> Option<Veto> {
    let is_free = |value: &[u8]| {
        wire::decode::<Seat>(value).is_ok_and(|it| it.standing == Standing::Sold { paid: Some(0) })
    };
    match (is_free(&seat.value), is_free(seat.open_write.as_ref().unwrap_or(&seat.value))) {
        (true, true) => Some(Veto::Never),
        (false, false) => None,
        _ => Some(Veto::NotNow),
    }
}
