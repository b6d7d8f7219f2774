//! Keeps the seat of a cart that ends for its buyer's purchase, against singles.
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

use super::{Context, staging::Staging};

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

/// Whether a `single` would take a seat from a cart whose buyer has paid in time, in a bundle that is pending.
pub(super) fn must_wait(cx: &Context, staging: &Staging, single: &Bundle) -> bool {
    let (chain, block_s) = (cx.core(), (cx.start_ms(cx.slot() + 1) / 1000).try_into().unwrap_or(u32::MAX));
    Taking::all_of(single).any(|taking| {
        let key = taking.key();
        let Some(View::Cell(cell)) = chain.views(&[key]).pop() else { return false };
        let cart = Seat::lapsed_cart_of(&key, &Seat::shown_at(&key, cell.value, block_s));
        // Otherwise its buyer could keep the seat for good, with ever new purchases.
        let Some(cart) = cart.filter(|it| it.buyer != taking.taker && it.shows_end()) else { return false };
        let purchases = staging.carts.0.get_or_init(|| {
            let mut purchases = Purchases::new();
            staging.all(chain, cx.time_ms()).for_each(|it| list(&mut purchases, it));
            purchases
        });
        let mut purchases = purchases.get(&(taking.place, cart.buyer)).into_iter().flatten();
        purchases.any(|(group, id, staged_ms)| {
            cart.admits(*staged_ms) && staging.find(chain, *group, id).is_some()
        })
    })
}
