//! Marketplace ledgers.

use sb_protocol::{
    Address, Genesis, Name, Payment, Reason, Step,
    action::{BUY_ITEM, CREATE_ITEM, DELIST, LIST},
};
use smallvec::smallvec;

use super::{Terms, accounts, cell, merchant_assets, unknown_action};
use crate::{Access, BadStep, Field, Halt, Key, Keys, Opening, Rules};

const LISTED: u8 = 4;
const LISTING: u8 = 133;

/// Items, which their owners list for sale. An owner has one listing for each item.
#[derive(Debug, Clone, Copy)]
pub struct Marketplace;

impl Marketplace {
    /// The cell with the [`Address`] of an item's creator.
    pub fn item(item: Name) -> Key {
        Key::of_asset(132, item)
    }

    /// The counter of how many an account owns and has not listed.
    pub fn owned(item: Name, owner: Address) -> Key {
        Key::within_asset(3, item, &owner.0)
    }

    /// The counter of how many a seller has listed.
    pub fn listed(item: Name, seller: Address) -> Key {
        Key::within_asset(LISTED, item, &seller.0)
    }

    /// The cell with a listing's [`Terms`].
    pub fn listing(item: Name, seller: Address) -> Key {
        Self::listed(item, seller).with_tag(LISTING)
    }

    /// The listing whose items `counter` counts, if any. A ledger deletes it at the end of a part that
    /// leaves the counter at zero. No step could, since that may hang on the fate of open parts.
    pub fn listing_of(counter: &Key) -> Option<Key> {
        (counter.tag() == LISTED).then(|| counter.with_tag(LISTING))
    }

    /// The counter of the items in `listing`, if it is one. It is no more certain than that counter.
    pub fn counter_of(listing: &Key) -> Option<Key> {
        (listing.tag() == LISTING).then(|| listing.with_tag(LISTED))
    }
}

impl Rules for Marketplace {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        use Field::{Accepts, Amount, Asset, Payment, Price, To};
        let required: &[Field] = match step.action {
            CREATE_ITEM | DELIST => &[Asset, Amount],
            LIST => &[Asset, Amount, Price, Accepts],
            BUY_ITEM => &[To, Asset, Amount, Payment],
            _ => return Err(unknown_action(step)),
        };
        Field::check(step, required, &[])
    }

    /// A listing needs none: it takes an item to make one, and it goes when it is empty.
    fn needs_grant(&self, step: &Step) -> bool {
        step.action == CREATE_ITEM
    }

    fn allows_early_singles(&self) -> bool {
        true
    }

    fn keys(&self, step: &Step, _: Option<Payment>) -> Keys {
        let (item, owned) = (step.asset, Self::owned(step.asset, step.from));
        let with_listing = |listed: Key| smallvec![owned, listed, listed.with_tag(LISTING)];
        match step.action {
            CREATE_ITEM => smallvec![owned, Self::item(item)],
            DELIST => smallvec![owned, Self::listed(item, step.from)],
            LIST => with_listing(Self::listed(item, step.from)),
            _ => with_listing(Self::listed(item, step.to)),
        }
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        match (step.action, keys) {
            (CREATE_ITEM, &[owned, item]) => {
                if state.read::<Address>(item)?.is_some() {
                    return Err(Reason::AlreadyExists.into());
                }
                state.write(item, &step.from)?;
                state.credit(owned, step.amount)
            }
            (LIST, &[owned, listed, listing]) => {
                state.shift(owned, listed, step.amount, Reason::NotOwned)?;
                state.write(listing, &Terms::set_by(step))
            }
            (DELIST, &[owned, listed]) => state.shift(listed, owned, step.amount, Reason::NotOwned),
            (BUY_ITEM, &[owned, listed, listing]) => {
                let terms: Terms = state.read(listing)?.ok_or(Reason::SoldOut)?;
                if let Err(reason) = terms.check_purchase(payment, step.amount) {
                    // These terms are the reason only if no open part may empty the listing.
                    state.debit(listed, 1, reason)?;
                    return Err(reason.into());
                }
                state.shift(listed, owned, step.amount, Reason::SoldOut)
            }
            _ => unreachable!("the step was checked"),
        }
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        let mut cells = Vec::new();
        if !genesis.users.is_empty() {
            cells.push((Self::item(Genesis::COLLECTIBLE), cell(&genesis.issuer)));
        }
        for (merchant, item) in merchant_assets(genesis) {
            cells.push((Self::item(item), cell(&merchant)));
            cells.push((
                Self::listing(item, merchant),
                cell(&Terms::at_genesis(merchant, Genesis::MERCHANT_PRICE)),
            ));
        }
        let listed =
            merchant_assets(genesis).map(|(merchant, item)| (Self::listed(item, merchant), Genesis::PLENTY));
        let owned = accounts(genesis, ledger, Genesis::OPENING_STOCK, 0)
            .map(|(owner, count)| (Self::owned(Genesis::COLLECTIBLE, owner), count));
        Opening { counters: Box::new(listed.chain(owned)), cells }
    }
}
