//! Keeps the seat of a cart that ends for its buyer's purchase, against singles and other builder groups' bundles.
//!
//! A purchase that waits at its builder group holds nothing here, but it has been staged. That group keeps its own later
//! bundles off the seat. A purchase that is staged after the end counts too, since a change of leader or an outage of this
//! ledger has one staged long after it was saved. Journal: journal/bugs/819-a-paid-cart-went-to-a-later-buyer.md.

use std::cell::OnceCell;

use hashbrown::HashMap;
use sb_execution::{
    View,
    kinds::{Place, Seat, Taking},
};
use sb_protocol::{Address, Bundle, BundleId, CheckedBundle, Name};

use super::staging::Staging;
use crate::LedgerState;

/// Of each buyer for each seat: the builder group and the id.
type Purchases = HashMap<(Place, Address), Vec<(Name, BundleId)>>;

/// The staged purchases of numbered seats. They are listed only in a slot in which somebody wants another's ending cart.
#[derive(Default)]
pub(super) struct Carts(OnceCell<Purchases>);

impl Carts {
    /// `group` has staged a `bundle`.
    pub(super) fn note(&mut self, group: Name, bundle: &CheckedBundle) {
        if let Some(purchases) = self.0.get_mut() {
            list(purchases, (group, bundle));
        }
    }
}

fn list(purchases: &mut Purchases, (group, CheckedBundle { id, bundle, .. }): (Name, &CheckedBundle)) {
    for Taking { place, taker, .. } in Taking::all_of(bundle).filter(|it| it.is_purchase) {
        purchases.entry((place, taker)).or_default().push((group, *id));
    }
}

/// A transaction that is about to be taken in.
pub(super) struct Rival<'a> {
    pub(super) bundle: &'a Bundle,
    /// The ledger and the home of the transaction.
    pub(super) ledger: Name,
    pub(super) home: Name,
    /// The start of the slot whose block it would be in.
    pub(super) block_ms: u64,
}

impl Rival<'_> {
    /// Whether it takes a seat from a cart whose buyer has paid, in a bundle that is pending at another home.
    pub(super) fn must_wait(&self, chain: &LedgerState, staging: &Staging) -> bool {
        let block_s = (self.block_ms / 1000).try_into().unwrap_or(u32::MAX);
        Taking::all_of(self.bundle).filter(|it| it.place.0 == self.ledger).any(|taking| {
            let key = taking.key();
            let Some(View::Cell(cell)) = chain.views(&[key]).pop() else { return false };
            let cart = Seat::lapsed_cart_of(&key, &Seat::shown_at(&key, cell.value, block_s));
            let Some(cart) = cart.filter(|it| it.buyer != taking.taker) else { return false };
            let purchases = staging.carts.0.get_or_init(|| {
                let mut purchases = Purchases::new();
                staging.all(chain).for_each(|it| list(&mut purchases, it));
                purchases
            });
            purchases
                .get(&(taking.place, cart.buyer))
                .into_iter()
                .flatten()
                .any(|(group, id)| *group != self.home && staging.find(chain, *group, id).is_some())
        })
    }
}
