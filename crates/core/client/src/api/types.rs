//! What methods take and return, beyond the protocol's own types.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use sb_protocol::{
    Address, AsOf, Block, Bundle, Data, Failure, Hash, Name, Network, Pulse, Refusal, SignedBundle, eip712,
    wire,
};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;

use super::complaint;

/// A signed bundle on its way in.
#[derive(Debug, Clone, Serialize, JsonSchema)]
#[serde(untagged)]
#[schemars(with = "SignedBundle", inline)]
pub enum Submission {
    /// One that has the right shape, and its digest if [that is known](super::Request::digest_bundles).
    #[serde(serialize_with = "write_signed")]
    Signed(SignedBundle, KnownDigest),
    /// Any JSON. A client may write its bundles out beforehand.
    Json(Box<RawValue>),
    /// What was wrong with one that a server could not parse. It does not fail its neighbours.
    Malformed(String),
}

/// A bundle's EIP-712 digest, if it has been worked out. It is never taken from a client.
#[derive(Debug, Clone, Copy)]
pub struct KnownDigest(pub(super) Option<Hash>);

impl KnownDigest {
    /// The digest of `bundle`, which must be the one that this came with.
    pub fn or_compute(self, bundle: &Bundle) -> Hash {
        self.0.unwrap_or_else(|| eip712::bundle_digest(bundle))
    }
}

fn write_signed<S: Serializer>(signed: &SignedBundle, _: &KnownDigest, to: S) -> Result<S::Ok, S::Error> {
    signed.serialize(to)
}

impl Submission {
    /// The bundle, unless it is malformed.
    pub fn parse(self) -> Result<(SignedBundle, KnownDigest), Refusal> {
        match self {
            Self::Signed(bundle, digest) => Ok((bundle, digest)),
            Self::Json(json) => Self::parsed(&json).parse(),
            Self::Malformed(detail) => Err(Refusal::Malformed { detail }),
        }
    }

    fn parsed(json: &RawValue) -> Self {
        serde_json::from_str::<SignedBundle>(json.get())
            .map_or_else(|error| Self::Malformed(complaint(&error)), Self::from)
    }
}

impl From<SignedBundle> for Submission {
    fn from(bundle: SignedBundle) -> Self {
        Self::Signed(bundle, KnownDigest(None))
    }
}

impl<'de> Deserialize<'de> for Submission {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::parsed(&Box::<RawValue>::deserialize(deserializer)?))
    }
}

/// Something read from a ledger's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
#[schemars(inline)]
pub struct Reading<T> {
    /// What was read.
    pub value: T,
    /// The point in the chain at which it had exactly this value.
    pub as_of: AsOf,
}

/// An event on a ticketing ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Event {
    /// Who is paid.
    pub organizer: Address,
    /// The price of one seat.
    pub price: u64,
    /// The money that is taken: ledgers, or families of them.
    pub accepts: Vec<Name>,
    /// Whether buyers name their seats.
    pub numbered: bool,
    /// How many seats it has.
    pub seats: u64,
    /// How many are unsold.
    pub seats_left: u64,
    /// Whether its organizer has closed the sale.
    pub closed: bool,
    /// The most tickets that one account may hold, if there is a limit.
    pub limit: Option<u64>,
    /// What a refund must pay for a seat whose price is not recorded: the highest price that the event has had.
    pub refund_price: u64,
    /// Whether a seat that is sold now keeps its price, for a refund.
    #[serde(default)]
    pub records_prices: bool,
}

/// A numbered seat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "state", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Seat {
    /// It is for sale.
    Free,
    /// It is in a cart.
    Reserved {
        /// The only one who can get it.
        account: Address,
        /// When that ends, in seconds since 1970.
        until: u32,
    },
    /// Its ticket is unused.
    Sold {
        /// Its owner.
        account: Address,
        /// What its buyer paid, if the event recorded that.
        paid: Option<u64>,
        /// What a refund must pay for it.
        refund_price: u64,
    },
    /// Its ticket has been used.
    Redeemed {
        /// Its owner.
        account: Address,
    },
}

/// One seller's offer of an item on a marketplace ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Listing {
    /// The price of one.
    pub price: u64,
    /// The money that is taken: ledgers, or families of them.
    pub accepts: Vec<Name>,
    /// How many are for sale.
    pub items_left: u64,
}

/// What a bundle would do now.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Simulation {
    /// Why it would fail, or nothing if it would succeed.
    pub failure: Option<Failure>,
    /// The point at which each of its ledgers was read.
    pub as_of: BTreeMap<Name, AsOf>,
    /// What the failing step would revert with, if it is on an EVM ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revert_data: Option<Data>,
    /// Why it would fail, in words, if that is on an EVM ledger and no contract reverts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    /// For each EVM ledger on which only one such bundle could land in a round, or without rounds in a slot, the reasons.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub not_shared: BTreeMap<Name, Vec<String>>,
}

/// The end of a ledger's chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Head {
    /// The height of the newest sealed block, or 0. It may not be settled yet.
    pub height: u64,
    /// That block's slot.
    pub slot: u64,
    /// The height of the last block that is not sealed and already holds something: the next, or with early
    /// singles the one after. Outcomes in it may have been told. A call for that block or its header waits for its seal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open: Option<u64>,
}

impl Head {
    /// The height up to which the chain holds every outcome that had been told.
    pub fn newest(&self) -> u64 {
        self.open.unwrap_or(self.height)
    }
}

/// The network, and how to sign for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct NetworkInfo {
    /// Its description, which is all that is needed to check blocks and receipts.
    #[serde(flatten, with = "super::keys_beside")]
    #[schemars(with = "super::keys_beside::Published")]
    pub network: Network,
    /// The EIP-712 `domain` and `types`. The primary type is `Bundle`, or `Cancel`.
    pub typed_data: serde_json::Value,
    /// Present once the network has been restored: how many of its first ledgers have never had another place. A single's
    /// id holds that place, so on a later ledger an id that was computed before the restore may be wrong.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fixed_places: Option<usize>,
}

/// The network as one gateway sees it. It is for people to look at, and promises nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Health {
    /// The gateway's number.
    pub gateway: u16,
    /// The revision of the network that it runs on. If a group's pulse has a later one, it has missed a change.
    pub revision: u64,
    /// Its time since 1970.
    pub time_ms: u64,
    /// The ledgers, then the builder groups.
    pub groups: Vec<GroupHealth>,
}

/// One ledger or builder group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct GroupHealth {
    /// Its name.
    pub name: Name,
    /// The number of the replica that leads it, unless none has been heard of late.
    pub leader: Option<u16>,
    /// For how long no leader that hears its group has answered.
    pub silent_ms: u64,
    /// What its leader last said, however long ago.
    pub pulse: Option<Pulse>,
}

/// One gateway's counts of bundles. They only rise, so the difference of two tells of the time between.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Traffic {
    /// How many it refused, for any reason. Those in calls that it refused unread are not counted.
    pub refused: u64,
    /// How many it saw applied.
    pub applied: u64,
    /// How many it saw fail.
    pub failed: u64,
    /// From a bundle's arrival to its outcome's: each wait, rounded up by 3% at most, and how many had it.
    pub waits_ms: Vec<(u64, u64)>,
}

/// The value of a raw key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
pub enum Value {
    /// That of a counter.
    Counter(u64),
    /// That of a cell, as its ledger's rules encode it. It is empty if it was never written.
    Cell(Hex),
}

/// Bytes, written `0x…`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Hex(
    #[serde(with = "const_hex")]
    #[schemars(with = "String")]
    pub Vec<u8>,
);

/// A [`Block`] in the nodes' binary encoding, written in base64.
#[derive(Debug, Clone, PartialEq, Eq, JsonSchema)]
#[schemars(with = "String")]
pub struct EncodedBlock(pub Vec<u8>);

impl EncodedBlock {
    /// The block.
    pub fn decode(&self) -> Result<Block, wire::Undecodable> {
        wire::decode(&self.0)
    }
}

impl Serialize for EncodedBlock {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for EncodedBlock {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}
