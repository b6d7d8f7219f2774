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
/// the season pass, a counted event with no seat left, and created the collectible; without users there
/// are neither. Where the table says *nothing*, an account opens with `least_balance`, of the season
/// pass or the collectible on their ledgers. The issuer, the merchants and the `creators` have grants.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Who may issue money and points, grant the right to create, and set the cap on the state.
    pub issuer: Address,
    /// Those who hold keys, and an account on every ledger.
    pub users: Vec<Address>,
    /// Those who are paid.
    pub merchants: Vec<Address>,
    /// A user's opening balance on each payments and loyalty ledger.
    pub balance: u64,
    /// How many accounts each ledger has, those of users and merchants included.
    pub accounts_per_ledger: u64,
    /// The least that an account opens with. An empty one is not stored, so 1 has them all stored.
    pub least_balance: u64,
    /// The scarce events.
    pub events: Vec<ScarceEvent>,
    /// Who else may create events, items and programmes. It may hold [`crate::action::ANYONE`].
    pub creators: Vec<Address>,
    /// The cap on each ledger's state, until its issuer sets another.
    pub state_cap_bytes: u64,
}

impl Default for Genesis {
    fn default() -> Self {
        Self {
            issuer: Address::default(),
            users: Vec::new(),
            merchants: Vec::new(),
            balance: 0,
            accounts_per_ledger: 0,
            least_balance: 0,
            events: Vec::new(),
            creators: Vec::new(),
            state_cap_bytes: Self::STATE_CAP_BYTES,
        }
    }
}

impl Genesis {
    /// The default cap: room for 22 million accounts, and a dozen full replicas fit a host of 32 GB.
    pub const STATE_CAP_BYTES: u64 = 1 << 30;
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
        (0..self.other_account_count()).map(move |index| other_account(ledger, index))
    }

    /// How many [`Self::other_accounts`] each ledger has.
    pub fn other_account_count(&self) -> u64 {
        self.accounts_per_ledger.saturating_sub((self.users.len() + self.merchants.len()) as u64)
    }

    /// Whether `account` is one of the [`Self::other_accounts`] of `ledger`.
    pub fn is_other_account(&self, ledger: Name, account: Address) -> bool {
        let index = u64::from_be_bytes(*account.0.last_chunk().expect("an address has 20 bytes"));
        index < self.other_account_count() && account == other_account(ledger, index)
    }
}

/// It ends with its index, so that it can be recognised without a list of them all.
fn other_account(ledger: Name, index: u64) -> Address {
    let hash = Hasher::new("account").name(ledger).number(index).finish();
    let mut address = *hash.0.first_chunk().expect("a hash is longer than an address");
    address[12..].copy_from_slice(&index.to_be_bytes());
    Address(address)
}
