//! The actions of the built-in kinds of ledger, and the fields of a [`Step`] that each uses.
//!
//! `from` always signs. A field that an action does not use must be left at zero.

use crate::{Address, Data, Name, Step};

/// Payments, loyalty, EVM: `from` gives `to` `amount`. The only action that can be a payment.
pub const TRANSFER: Name = Name::new("transfer");
/// Payments, loyalty: `from`, who must be the ledger's issuer, creates `amount` for `to`.
pub const ISSUE: Name = Name::new("issue");
/// Payments, loyalty: from now on `from` gives `amount` of its own points for each whole `price`
/// paid to it on a ledger that it `accepts`.
pub const RUN_PROGRAMME: Name = Name::new("run-programme");
/// Payments, loyalty: `from` takes the points that the payee's programme gives for `payment`.
pub const EARN: Name = Name::new("earn");

/// Ticketing: `from` offers `amount` counted seats of the new event `asset`, at `price` each, for
/// money that it `accepts`.
pub const CREATE_EVENT: Name = Name::new("create-event");
/// Ticketing: like [`CREATE_EVENT`], with seats numbered from 1 to `amount`.
pub const CREATE_NUMBERED_EVENT: Name = Name::new("create-numbered-event");
/// Ticketing: `from` buys `amount` seats of `asset` with `payment`; numbered ones start at `seat`.
pub const BUY_TICKET: Name = Name::new("buy-ticket");
/// Ticketing: `from`, who must be the organizer of `asset`, sells `to` `amount` seats at `price` each, with `payment`;
/// numbered ones start at `seat`. Free seats have neither a `price` nor a `payment`. The sale need not be open.
pub const SELL_TICKET: Name = Name::new("sell-ticket");
/// Ticketing: `from` hands `to` `amount` tickets of `asset`; numbered ones start at `seat`.
pub const GIVE_TICKET: Name = Name::new("give-ticket");
/// Ticketing: `from`, who must be the organizer of `asset`, asks `price` for a seat from now on.
pub const SET_PRICE: Name = Name::new("set-price");
/// Ticketing: `from`, who must be the organizer of `asset`, lets no account buy or be given tickets beyond
/// `amount` in all. Without an `amount` there is no limit.
pub const SET_LIMIT: Name = Name::new("set-limit");
/// Ticketing: `from`, who must be the organizer of `asset`, ends [`BUY_TICKET`] for it.
pub const CLOSE_SALE: Name = Name::new("close-sale");
/// Ticketing: `from`, who must be the organizer of `asset`, allows that again.
pub const OPEN_SALE: Name = Name::new("open-sale");
/// Ticketing: `from`, who must be the organizer of `asset`, takes `amount` tickets back from `to`, and puts them on
/// sale again; numbered ones start at `seat`. The `payment` gives `to` the [recorded](RECORD_PRICES) price of each
/// seat, or else the highest that the event has had.
pub const REFUND_TICKET: Name = Name::new("refund-ticket");
/// Ticketing: `from`, who must be the organizer of `asset`, keeps `amount` seats from `seat` on for `to`, until this step's
/// bundle expires. The sale need not be open.
pub const RESERVE_SEATS: Name = Name::new("reserve-seats");
/// Ticketing: `from`, who must be the organizer of `asset`, ends that sooner.
pub const RELEASE_SEATS: Name = Name::new("release-seats");
/// Ticketing: `from`, who must be the organizer of `asset`, has each numbered seat that is sold from now on keep its price.
pub const RECORD_PRICES: Name = Name::new("record-prices");
/// Ticketing: `from` puts `amount` of its tickets of `asset` on sale again, if `payment` gives it `price` for each; numbered
/// ones start at `seat`. Without a `price` and a `payment` it asks nothing.
pub const RETURN_TICKET: Name = Name::new("return-ticket");
/// Ticketing: `from` uses `amount` of its tickets of `asset`, for good; numbered ones start at `seat`.
pub const REDEEM_TICKET: Name = Name::new("redeem-ticket");

/// Marketplace: `from` creates, and owns, `amount` of the new item `asset`.
pub const CREATE_ITEM: Name = Name::new("create-item");
/// Marketplace: `from` adds `amount` of `asset` to its listing, and sets the whole listing's
/// `price` and the money that it `accepts`.
pub const LIST: Name = Name::new("list");
/// Marketplace: `from` takes `amount` of `asset` back from its listing. An empty listing is deleted.
pub const DELIST: Name = Name::new("delist");
/// Marketplace: `from` buys `amount` of `asset` from the listing of `to`, with `payment`.
pub const BUY_ITEM: Name = Name::new("buy-item");

/// EVM: `from` calls the contract `to` with `data`, and sends it `amount` gwei. The contract may claim `payment`.
pub const CALL: Name = Name::new("call");
/// EVM: `data` is an Ethereum transaction that `from` has signed, to `to` or else to no one. It is always a bundle's only
/// step, and that bundle has no signatures of its own.
pub const RAW: Name = Name::new("raw");
/// EVM: fails unless the contract `to` has logged, during the [`CALL`] or [`TRANSFER`] just before it, an event whose topics
/// and then data begin with the 32-byte words in `data`. Several in a row need one log each, in their order.
pub const EXPECT_LOG: Name = Name::new("expect-log");

/// Any kind: `from`, who must be the ledger's issuer, lets `to` create events, items, programmes and contracts.
/// With [`ANYONE`] for `to`, every key may.
pub const GRANT: Name = Name::new("grant");
/// Any kind: `from`, who must be the ledger's issuer, takes back its grant to `to`. What was created stays.
pub const REVOKE: Name = Name::new("revoke");
/// Any kind: `from`, who must be the ledger's issuer, caps the ledger's state at `amount` bytes.
pub const SET_CAP: Name = Name::new("set-cap");
/// Any kind: `from`, who must be the ledger's issuer, names `to` as the next one. Without a `to` it names nobody.
pub const NAME_ISSUER: Name = Name::new("name-issuer");
/// Any kind: `from`, who must have been named as the next issuer, takes the present one's place.
pub const BECOME_ISSUER: Name = Name::new("become-issuer");
/// Any kind but EVM: `from` uses up the [order's reference](crate::Reference) whose text is `data`.
pub const REFERENCE: Name = Name::new("reference");

/// Stands for every account in a [`GRANT`] or [`REVOKE`].
pub const ANYONE: Address = Address([0xff; 20]);

/// The most numbered seats in one step.
pub const MAX_ADJACENT_SEATS: u64 = 64;

/// The built-in kinds of ledger.
pub mod kind {
    use crate::Name;

    /// Money.
    pub const PAYMENTS: Name = Name::new("payments");
    /// Items and listings.
    pub const MARKETPLACE: Name = Name::new("marketplace");
    /// Events and tickets.
    pub const TICKETING: Name = Name::new("ticketing");
    /// Points, under the same rules as money.
    pub const LOYALTY: Name = Name::new("loyalty");
    /// Ethereum's accounts and contracts.
    pub const EVM: Name = Name::new("evm");
    /// The four whose steps any node can run, and which each name a family of ledgers. [`EVM`] is not among them.
    pub const ALL: [Name; 4] = [PAYMENTS, MARKETPLACE, TICKETING, LOYALTY];
}

impl Step {
    /// A step with every other field at zero.
    pub fn new(ledger: Name, action: Name, from: Address) -> Self {
        Self { ledger, action, from, ..Self::default() }
    }

    /// A [`TRANSFER`].
    pub fn transfer(ledger: Name, from: Address, to: Address, amount: u64) -> Self {
        Self { to, amount, ..Self::new(ledger, TRANSFER, from) }
    }

    /// A [`CALL`] that sends no gwei, and names no payment.
    pub fn call(ledger: Name, from: Address, to: Address, data: impl Into<Data>) -> Self {
        Self { to, data: data.into(), ..Self::new(ledger, CALL, from) }
    }

    /// A [`RAW`] whose `to` is still to be set, unless it deploys.
    pub fn raw(ledger: Name, from: Address, transaction: impl Into<Data>) -> Self {
        Self { data: transaction.into(), ..Self::new(ledger, RAW, from) }
    }

    /// A [`BUY_TICKET`] of counted seats, paid for by step number `payment`.
    pub fn buy_ticket(ledger: Name, buyer: Address, event: Name, amount: u64, payment: u8) -> Self {
        Self { asset: event, amount, payment, ..Self::new(ledger, BUY_TICKET, buyer) }
    }
}
