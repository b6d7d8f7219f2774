//! Keeps the seat of a lapsed cart for its buyer's purchase, ahead of the bundles that were saved after that.
//!
//! A purchase that waits for a ledger or a cut holds nothing, so the ticketing ledger shows its seat as for sale. But the
//! seat still names the buyer and the cart's end. Journal: journal/bugs/819-a-paid-cart-went-to-a-later-buyer.md.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use sb_execution::kinds::{Place, Seat, Taking};
use sb_protocol::{Address, Bundle, BundleId};

use super::{
    arrivals::Arrivals,
    draft::{Draft, Drafted},
};
use crate::BuilderState;

#[derive(Default)]
pub(super) struct Carts {
    /// The purchases of numbered seats, each by its buyer and first turn, with a time after which it was saved. Some are no
    /// longer pending.
    purchases: BTreeMap<(Place, Address, u64), (BundleId, u64)>,
    /// The bundles that had to let such a purchase go first when they were last drafted. They count as no lenders, or the
    /// purchase could wait for them in turn.
    yielding: HashSet<BundleId>,
}

impl Carts {
    /// Notes what a bundle in line buys. Its buyer must have signed, since no other step is checked before it is run.
    pub(super) fn note(
        &mut self,
        queue: &BuilderState,
        arrivals: &Arrivals,
        turn: u64,
        id: &BundleId,
        bundle: &Bundle,
    ) {
        for Taking { place, taker, .. } in Taking::all_of(bundle).filter(|it| it.is_purchase) {
            let first_turn = queue.first_turn(turn);
            self.purchases.insert((place, taker, first_turn), (*id, arrivals.saved_after_ms(first_turn)));
        }
    }

    pub(super) fn forget_ended(&mut self, queue: &BuilderState) {
        self.purchases.retain(|_, (id, _)| queue.turn(id).is_some());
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
            let is_awaited = |taking @ Taking { place, taker, .. }: Taking| {
                let (lane, key) = (lanes.iter().find(|it| it.copy.ledger == place.0), taking.key());
                let lapsed =
                    lane.and_then(|it| it.copy.cell(&key)).and_then(|it| Seat::lapsed_cart_of(&key, it));
                lapsed.filter(|cart| cart.buyer != taker).is_some_and(|cart| {
                    let earlier = (place, cart.buyer, 0)..(place, cart.buyer, queue.first_turn(*turn));
                    self.purchases
                        .range(earlier)
                        .any(|(_, (id, after_ms))| queue.turn(id).is_some() && cart.admits(*after_ms))
                })
            };
            if Taking::all_of(&bundle.bundle).any(is_awaited) {
                self.yielding.insert(*id);
            }
        }
    }

    pub(super) fn must_yield(&self, id: &BundleId) -> bool {
        !self.yielding.is_empty() && self.yielding.contains(id)
    }
}
