//! The state that ledgers start from.

use serde::{Deserialize, Serialize};

use crate::{Address, Hasher, Name};

/// An event with few seats, on sale from the start for the money of any payments ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScarceEvent {
    /// Its name.
    pub name: Name,
    /// The ticketing ledger that sells it.
    pub ledger: Name,
    /// Who is paid.
    pub organizer: Address,
    /// How many seats it has.
    pub seats: u64,
    /// Whether they are numbered, from 1.
    pub numbered: bool,
    /// The price of one.
    pub price: u64,
}

/// The opening state of every ledger in a network. With only an issuer, the ledgers start empty.
///
/// | kind | each user | each merchant | the other accounts |
/// | --- | --- | --- | --- |
/// | payments | `balance` | nothing | nothing |
/// | loyalty | `balance` | [`Self::PLENTY`] points, and a programme: one point for each [`Self::PAID_PER_POINT`] | nothing |
/// | ticketing | [`Self::OPENING_STOCK`] of [`Self::SEASON_PASS`] | the event [`Self::merchant_asset`], [`Self::PLENTY`] counted seats | nothing |
/// | marketplace | [`Self::OPENING_STOCK`] of [`Self::COLLECTIBLE`] | the item [`Self::merchant_asset`], [`Self::PLENTY`] of it listed | nothing |
///
/// Merchants sell at [`Self::MERCHANT_PRICE`] and accept the family `payments`. The issuer organizes
/// the season pass, a counted event with no seat left, and created the collectible.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Who may issue money and points.
    pub issuer: Address,
    /// Those who hold keys, and an account on every ledger.
    pub users: Vec<Address>,
    /// Those who are paid.
    pub merchants: Vec<Address>,
    /// A user's opening balance on each payments and loyalty ledger.
    pub balance: u64,
    /// How many accounts each ledger stores, those of users and merchants included.
    pub accounts_per_ledger: u64,
    /// The scarce events.
    pub events: Vec<ScarceEvent>,
}

impl Genesis {
    /// The event of which every user holds tickets.
    pub const SEASON_PASS: Name = Name::new("season-pass");
    /// The item of which every user owns some.
    pub const COLLECTIBLE: Name = Name::new("collectible");
    /// How many of each a user starts with.
    pub const OPENING_STOCK: u64 = 1_000_000;
    /// A stock that never runs out.
    pub const PLENTY: u64 = 100_000_000_000_000;
    /// What a merchant asks for a seat or an item.
    pub const MERCHANT_PRICE: u64 = 20;
    /// What must be paid to a merchant to earn one point.
    pub const PAID_PER_POINT: u64 = 10;

    /// The name of the event, and of the item, of the merchant at `index`.
    pub fn merchant_asset(index: usize) -> Name {
        Name::new(&format!("merchant-{index}"))
    }

    /// The accounts on `ledger` that belong to neither users nor merchants. Nobody has their keys.
    pub fn other_accounts(&self, ledger: Name) -> impl Iterator<Item = Address> {
        let count = self.accounts_per_ledger.saturating_sub((self.users.len() + self.merchants.len()) as u64);
        (0..count).map(move |index| {
            let hash = Hasher::new("account").name(ledger).number(index).finish();
            Address(*hash.0.first_chunk().expect("a hash is longer than an address"))
        })
    }
}
