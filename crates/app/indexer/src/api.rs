//! The indexer's JSON-RPC methods, defined once for its server and its clients. `docs/reference/indexer.md` has examples.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use jsonrpsee::core::client::{ClientT, Error};
use jsonrpsee::ws_client::WsClientBuilder;
use sb_protocol::{
    Address, BundleId, Certificate, Hash, Name, Reference, RoundDecision, SignedHeader, Step, text,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use crate::feed::Cursor;

/// The entries of a page, unless it is given a `limit`.
pub const DEFAULT_LIMIT: u64 = 50;
/// The most entries of a page.
pub const MAX_LIMIT: u64 = 500;
/// The most seats in one [`SeatMap`].
pub const MAX_MAP_SEATS: u64 = 200_000;
/// The most seats that are listed for one [`Holder`].
pub const MAX_HOLDER_SEATS: u64 = 500;
pub(crate) const MAX_ANSWER_BYTES: u32 = 64 << 20;

/// The parameters of a call, and through them the call itself.
pub trait Question: Serialize + DeserializeOwned {
    /// Its name in JSON-RPC.
    const NAME: &'static str;
    /// The `value` of its [`Answer`].
    type Value: Clone + Serialize + DeserializeOwned + Send + 'static;
}

/// Asks the indexer at `url`, once.
pub async fn ask<Q: Question>(url: &str, question: Q) -> Result<Answer<Q::Value>> {
    let builder = WsClientBuilder::new().max_response_size(MAX_ANSWER_BYTES);
    let client = builder.build(sb_client::websocket_url(url)).await.context("no indexer answers")?;
    let serde_json::Value::Object(parameters) = serde_json::to_value(question)? else {
        unreachable!("every question is a struct")
    };
    match client.request(Q::NAME, parameters).await {
        Err(Error::Call(error)) => bail!("{}", error.message()),
        answer => Ok(answer?),
    }
}

/// The result of every method.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Answer<T> {
    /// What was asked for.
    pub value: T,
    /// When it held.
    pub as_of: AsOf,
    /// How many [`Alarm`]s have ever been raised.
    pub alarms: u64,
    /// Why a ledger, or the `indexer` itself, makes no progress just now.
    pub troubles: BTreeMap<Name, String>,
    /// The room for the database, which only grows.
    pub disk: Disk,
}

/// The room for an indexer's database.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Disk {
    /// The size of the database, with its write-ahead log.
    pub used_bytes: u64,
    /// What is free on its disk.
    pub free_bytes: u64,
    /// For how many whole days that lasts, at the pace of the newest million bundles. Null until there are some.
    pub days_left: Option<u64>,
}

/// A point in all the chains.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AsOf {
    /// When the oldest of those blocks was sealed, or 0 while a ledger has none.
    pub time_ms: u64,
    /// The last block of each ledger that counts.
    pub heights: BTreeMap<Name, u64>,
}

/// What an account owns.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetHoldings {
    /// The account.
    pub account: Address,
}

impl Question for GetHoldings {
    const NAME: &'static str = "sb_getHoldings";
    type Value = Holdings;
}

/// What an account owns.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Holdings {
    /// All that is not zero, in the order of the ledgers' names.
    pub holdings: Vec<Holding>,
    /// What it has on EVM ledgers besides their money and their ether.
    pub tokens: Vec<Tokens>,
    /// The ledgers on which it may own more: those of a team's own kind, EVM ledgers with a genesis of their own, and
    /// those that have left, that have more for it than an answer lists, or whose logs the index has not counted in full.
    /// There it may own less too.
    pub not_covered: Vec<Name>,
}

/// An account's tokens of one contract, by that contract's logs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    /// The ledger.
    pub ledger: Name,
    /// The contract.
    pub contract: Address,
    /// The event of the genesis whose tickets they are, if any.
    pub event: Option<Name>,
    /// How many, in decimal.
    pub amount: String,
    /// The lowest 500 ids, in decimal, unless they are ERC-20 tokens. There may be fewer if the ledger is not covered.
    pub ids: Vec<String>,
    /// How many of each of those, if they are ERC-1155 or ERC-6909 tokens.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amounts: Vec<String>,
}

/// How much of one thing an account owns on one ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The ledger.
    pub ledger: Name,
    /// `money`, `points`, `tickets`, `redeemed` for tickets that are used, `items`, or `listed` for items that are for sale.
    pub kind: Name,
    /// The event or item. It is empty for money and points.
    pub asset: Name,
    /// How much, or how many.
    pub amount: u64,
    /// Which seats, if they are numbered.
    pub seats: Vec<u64>,
}

/// The applied bundles in which an account is the `from` or `to` of a step, or of a token's transfer.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetHistory {
    /// The account.
    pub account: Address,
    /// The [`Page::next`] of the page before.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub before: Option<u64>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetHistory {
    const NAME: &'static str = "sb_getHistory";
    type Value = Page<Entry>;
}

/// The applied bundles with an order's reference. One account can have several only if they are over a day apart.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetOrders {
    /// The reference, as text.
    pub reference: Reference,
    /// Whose reference it is. Without this, anyone's counts.
    #[serde(default)]
    pub account: Option<Address>,
    /// The [`Page::next`] of the page before.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub before: Option<u64>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetOrders {
    const NAME: &'static str = "sb_getOrders";
    type Value = Page<Entry>;
}

/// Some of a list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// Newest first.
    pub entries: Vec<T>,
    /// The `before` that gives the older ones, if there are any.
    pub next: Option<u64>,
}

/// A bundle that is applied on all its ledgers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Entry {
    /// Its id.
    pub id: BundleId,
    /// When its slot began.
    pub time_ms: u64,
    /// The block that holds each of its parts.
    pub heights: BTreeMap<Name, u64>,
    /// All its steps.
    pub steps: Vec<Step>,
}

/// An event's purchases and refunds.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetSales {
    /// A ticketing ledger.
    pub ledger: Name,
    /// The event.
    pub event: Name,
    /// The [`Page::next`] of the page before.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub before: Option<u64>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetSales {
    const NAME: &'static str = "sb_getSales";
    type Value = Sales;
}

/// An event's purchases and refunds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Sales {
    /// How many seats are unsold.
    pub seats_left: u64,
    /// The totals, for each ledger whose money has paid.
    pub takings: Vec<Takings>,
    /// The seats that are in none of those, if there are any.
    #[serde(default, skip_serializing_if = "FreeSeats::is_empty")]
    pub free: FreeSeats,
    /// The bundles that bought or refunded.
    pub bundles: Page<Entry>,
}

/// The seats that have changed hands with no payment. With the takings, they add up to the seats that are out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreeSeats {
    /// Those that the organizer gave away.
    pub sold: u64,
    /// Those that holders returned for nothing, whatever they had cost.
    pub returned: u64,
}

impl FreeSeats {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// An event's totals in one ledger's money. Each stops at 2^53 - 1.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Takings {
    /// The ledger on which they were paid.
    pub money: Name,
    /// The seats that were bought, those that were refunded later included.
    pub sold: u64,
    /// What was paid for them, and for seats that the organizer has handed out in another way. Money that an account pays to itself does not count.
    pub paid: u64,
    /// The seats that came back for a payment, whatever they had cost.
    pub refunded: u64,
    /// What holders got for the seats that were refunded or given back to the organizer, less what they paid for that.
    pub paid_back: u64,
}

/// The state of each of an event's numbered seats.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct GetSeatMap {
    /// A ticketing ledger.
    pub ledger: Name,
    /// The event.
    pub event: Name,
    /// Where the map begins, if not at seat 1.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub first_seat: Option<u64>,
    /// How many seats it has, if not all the rest or [`MAX_MAP_SEATS`].
    #[serde(default, deserialize_with = "text::optional_number")]
    pub count: Option<u64>,
}

impl Question for GetSeatMap {
    const NAME: &'static str = "sb_getSeatMap";
    type Value = SeatMap;
}

/// A run of an event's seats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SeatMap {
    /// How many the event has in all.
    pub seats: u64,
    /// The seat of the first letter.
    pub first_seat: u64,
    /// A letter for each: `.` if it is free, `c` if it is in a cart, `s` if it is sold, and `r` if it is redeemed.
    pub map: String,
}

/// The accounts that have an event's tickets, used or not.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetHolders {
    /// A ticketing ledger.
    pub ledger: Name,
    /// The event.
    pub event: Name,
    /// The [`Holders::next`] of the page before.
    #[serde(default)]
    pub after: Option<Address>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetHolders {
    const NAME: &'static str = "sb_getHolders";
    type Value = Holders;
}

/// Some of an event's holders.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders {
    /// In the order of their addresses.
    pub entries: Vec<Holder>,
    /// The `after` that gives the others, if there are any.
    pub next: Option<Address>,
}

/// One account's tickets of one event.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Holder {
    /// The account.
    pub account: Address,
    /// How many are unused.
    pub tickets: u64,
    /// How many are used.
    pub redeemed: u64,
    /// The unused ones among its lowest [`MAX_HOLDER_SEATS`] numbered seats.
    pub seats: Vec<u64>,
    /// The used ones among those.
    pub redeemed_seats: Vec<u64>,
}

/// The applied bundles, oldest first: those of one account, those of one event, or else all.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetFeed {
    /// Only those in this account's [history](GetHistory), with only its own changes.
    #[serde(default)]
    pub account: Option<Address>,
    /// The ticketing ledger of the `event`.
    #[serde(default)]
    pub ledger: Option<Name>,
    /// Only those with a step of this event.
    #[serde(default)]
    pub event: Option<Name>,
    /// The cursor of the last entry that the reader has. Without one, the feed begins at the genesis.
    #[serde(default)]
    pub after: Option<Cursor>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetFeed {
    const NAME: &'static str = "sb_getFeed";
    type Value = Feed;
}

/// Some of a feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Feed {
    /// Oldest first.
    pub entries: Vec<FeedEntry>,
    /// The `after` of the next call.
    pub next: Option<Cursor>,
    /// Whether that would give entries at once.
    pub has_more: bool,
}

/// A bundle, and what it has changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FeedEntry {
    /// The `after` that gives the later ones.
    pub cursor: Cursor,
    /// The bundle.
    #[serde(flatten)]
    pub bundle: Entry,
    /// Each holding that it has changed, once.
    pub changes: Vec<Change>,
    /// Those of its ledgers whose changes are not listed: EVM ledgers, those of a team's own kind, and any that left
    /// before the index had read its part.
    pub not_covered: Vec<Name>,
}

/// What one bundle has added to one [`Holding`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The ledger.
    pub ledger: Name,
    /// Whose holding it is.
    pub account: Address,
    /// As [`Holding::kind`].
    pub kind: Name,
    /// As [`Holding::asset`].
    pub asset: Name,
    /// Below zero for what it has taken, and never zero.
    pub change: i64,
}

/// The alarms that have been raised.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetAlarms {
    /// The [`Page::next`] of the page before.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub before: Option<u64>,
    /// The most entries.
    #[serde(default, deserialize_with = "text::optional_number")]
    pub limit: Option<u64>,
}

impl Question for GetAlarms {
    const NAME: &'static str = "sb_getAlarms";
    type Value = Page<Alarm>;
}

/// Something that an operator must look at.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Alarm {
    /// Bundles are in one ledger's chain, and not in another's.
    Split(Box<Split>),
    /// A block that the indexer had read is no longer in its chain, so the chains are read again if they can be.
    Replaced(Tip),
}

/// A block that was read of a chain, as a rule the last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The ledger.
    pub ledger: Name,
    /// The block's height, or 0.
    pub height: u64,
    /// Its hash, or zero.
    pub hash: Hash,
}

/// Bundles of one block whose parts another ledger lacks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Split {
    /// The bundles.
    pub ids: Vec<BundleId>,
    /// The block that holds them.
    pub block: SignedHeader,
    /// The ledger that says that they are absent, or that has left before its parts could be read.
    pub missing_from: Name,
    /// The certificates by which the two ledgers settled the link, as far as they show them.
    pub certificates: Vec<Certificate>,
    /// With rounds: the two ledgers' decisions on one round, if those contradict each other.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rounds: Vec<RoundDecision>,
    /// The builder group, if two of those [contradict](Certificate::contradiction) each other.
    pub liar: Option<Name>,
}

impl std::fmt::Display for Alarm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Replaced(Tip { ledger, height, .. }) => {
                write!(f, "block {height} of {ledger} is gone, as after a restore or an override")
            }
            Self::Split(split) => {
                let (Split { ids, missing_from, .. }, header) = (&**split, &split.block.header);
                let (height, ledger, count) = (header.height, header.ledger, ids.len());
                write!(f, "{missing_from} lacks {count} of the bundles in block {height} of {ledger}")?;
                ids.first().map_or(Ok(()), |id| write!(f, ", such as {id}"))?;
                split.liar.map_or(Ok(()), |liar| write!(f, ": {liar} has signed both outcomes"))
            }
        }
    }
}
