//! Keeps the seat of a lapsed cart for its buyer's purchase, ahead of the bundles that were saved after that.
//!
//! A purchase that waits for a ledger or a cut holds nothing, so the ticketing ledger shows its seat as for sale. But the
//! seat still names the buyer. Journal: journal/bugs/819-a-paid-cart-went-to-a-later-buyer.md.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use sb_execution::kinds::{Seat, Ticketing};
use sb_protocol::{
    Address, Bundle, BundleId, Name, Step,
    action::{BUY_TICKET, MAX_ADJACENT_SEATS, RESERVE_SEATS, SELL_TICKET},
};

use super::draft::{Draft, Drafted};
use crate::BuilderState;

/// A ledger, an event, and a seat's number.
type Place = (Name, Name, u64);

#[derive(Default)]
pub(super) struct Carts {
    /// The purchases of numbered seats, each by its buyer and first turn. Some are no longer pending.
    purchases: BTreeMap<(Place, Address, u64), BundleId>,
    /// The bundles that had to let such a purchase go first when they were last drafted. They count as no lenders, or the
    /// purchase could wait for them in turn.
    yielding: HashSet<BundleId>,
}

impl Carts {
    /// Notes what a bundle in line buys. Its buyer must have signed, since no other step is checked before it is run.
    pub(super) fn note(&mut self, queue: &BuilderState, turn: u64, id: &BundleId, bundle: &Bundle) {
        for (step, buyer) in taken_by(bundle) {
            let payment = usize::from(step.payment).checked_sub(1).and_then(|at| bundle.steps.get(at));
            if step.action == BUY_TICKET || payment.is_some_and(|it| it.from == buyer) {
                self.purchases
                    .extend(places(step).map(|place| ((place, buyer, queue.first_turn(turn)), *id)));
            }
        }
    }

    pub(super) fn forget_ended(&mut self, queue: &BuilderState) {
        self.purchases.retain(|_, id| queue.turn(id).is_some());
        self.yielding.retain(|id| queue.turn(id).is_some());
    }

    /// Works out which bundles of a `draft` that has been read must not be linked yet.
    pub(super) fn review(&mut self, queue: &BuilderState, Draft { bundles, lanes, .. }: &Draft) {
        if self.purchases.is_empty() {
            return self.yielding.clear();
        }
        for Drafted { turn, id, bundle, .. } in bundles {
            if !self.yielding.is_empty() {
                self.yielding.remove(id);
            }
            for (step, taker) in taken_by(&bundle.bundle) {
                let Some(lane) = lanes.iter().find(|it| it.copy.ledger == step.ledger) else { continue };
                let is_awaited = |place: Place| {
                    let key = Ticketing::seat(step.asset, place.2);
                    let lapsed = lane.copy.cell(&key).and_then(|value| Seat::lapsed_cart_of(&key, value));
                    lapsed.filter(|&buyer| buyer != taker).is_some_and(|buyer| {
                        let mut earlier =
                            self.purchases.range((place, buyer, 0)..(place, buyer, queue.first_turn(*turn)));
                        earlier.any(|(_, id)| queue.turn(id).is_some())
                    })
                };
                if places(step).any(is_awaited) {
                    self.yielding.insert(*id);
                }
            }
        }
    }

    pub(super) fn must_yield(&self, id: &BundleId) -> bool {
        !self.yielding.is_empty() && self.yielding.contains(id)
    }
}

/// The steps that take numbered seats, each with the account that gets them.
fn taken_by(bundle: &Bundle) -> impl Iterator<Item = (&Step, Address)> {
    bundle.steps.iter().filter(|step| step.seat != 0).filter_map(|step| match step.action {
        BUY_TICKET => Some((step, step.from)),
        SELL_TICKET | RESERVE_SEATS => Some((step, step.to)),
        _ => None,
    })
}

/// A kind of a team's own may use these actions with any amount.
fn places(step: &Step) -> impl Iterator<Item = Place> {
    (0..step.amount.min(MAX_ADJACENT_SEATS))
        .map(|offset| (step.ledger, step.asset, u64::from(step.seat) + offset))
}
