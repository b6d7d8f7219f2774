//! Keeps the seat of a cart that ends for its buyer's purchase, against singles and other builder groups' bundles.
//!
//! A purchase that waits at its builder group holds nothing here, but it has been staged. That group keeps its own later
//! bundles off the seat. Journal: journal/bugs/819-a-paid-cart-went-to-a-later-buyer.md.

use std::cell::OnceCell;

use hashbrown::HashMap;
use sb_execution::{
    View,
    kinds::{Place, Seat, Taking},
};
use sb_protocol::{Address, Bundle, BundleId, CheckedBundle, Name};

use super::staging::Staging;
use crate::LedgerState;

/// Of each buyer for each seat: the builder group, the id, and the time at which it was staged.
type Purchases = HashMap<(Place, Address), Vec<(Name, BundleId, u64)>>;

/// The staged purchases of numbered seats. They are listed only in a slot in which somebody wants another's ending cart.
#[derive(Default)]
pub(super) struct Carts(OnceCell<Purchases>);

impl Carts {
    /// `group` has staged a `bundle` at `time_ms`.
    pub(super) fn note(&mut self, group: Name, bundle: &CheckedBundle, time_ms: u64) {
        if let Some(purchases) = self.0.get_mut() {
            list(purchases, (group, bundle, time_ms));
        }
    }
}

fn list(
    purchases: &mut Purchases,
    (group, CheckedBundle { id, bundle, .. }, time_ms): (Name, &CheckedBundle, u64),
) {
    for Taking { place, taker, .. } in Taking::all_of(bundle).filter(|it| it.is_purchase) {
        purchases.entry((place, taker)).or_default().push((group, *id, time_ms));
    }
}

/// A transaction that is about to be taken in.
pub(super) struct Rival<'a> {
    pub(super) bundle: &'a Bundle,
    /// The ledger and the home of the transaction.
    pub(super) ledger: Name,
    pub(super) home: Name,
    /// The present time, and the start of the slot whose block it would be in.
    pub(super) time_ms: u64,
    pub(super) block_ms: u64,
}

impl Rival<'_> {
    /// Whether it takes a seat from a cart whose buyer has paid in time, in a bundle that is pending at another home.
    pub(super) fn must_wait(&self, chain: &LedgerState, staging: &Staging) -> bool {
        let block_s = (self.block_ms / 1000).try_into().unwrap_or(u32::MAX);
        Taking::all_of(self.bundle).filter(|it| it.place.0 == self.ledger).any(|taking| {
            let key = taking.key();
            let Some(View::Cell(cell)) = chain.views(&[key]).pop() else { return false };
            let cart = Seat::lapsed_cart_of(&key, &Seat::shown_at(&key, cell.value, block_s));
            let Some(cart) = cart.filter(|it| it.buyer != taking.taker) else { return false };
            let purchases = staging.carts.0.get_or_init(|| {
                let mut purchases = Purchases::new();
                staging.all(chain, self.time_ms).for_each(|it| list(&mut purchases, it));
                purchases
            });
            purchases.get(&(taking.place, cart.buyer)).into_iter().flatten().any(|(group, id, staged_ms)| {
                *group != self.home && cart.admits(*staged_ms) && staging.find(chain, *group, id).is_some()
            })
        })
    }
}
