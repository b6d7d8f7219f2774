//! What a client writes down. All times are on the clients' clock, in milliseconds since 1970.

use alloy_primitives::{B256, Bytes};
use sb_protocol::{
    Address, AsOf, Block, Bundle, BundleId, Hash, Name, Network, PartStatus, Reason, Refusal, SignedBundle,
    SignedHeader, Status, eip712, root,
};
use serde::{Deserialize, Serialize};

/// A transaction, written down once, when it is first sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Its id, or for one that has none, [`Sent::id_of`].
    pub id: BundleId,
    /// No later than the start of its first attempt.
    pub sent_ms: u64,
    /// What is wrong with it on purpose.
    pub flaw: Option<Flaw>,
    /// What was sent. If that was no bundle at all, the bundle that was mangled to make it.
    pub signed: SignedBundle,
}

impl Sent {
    /// The bundle's id, or its digest if it is a single for a ledger that the network lacks.
    pub fn id_of(bundle: &Bundle, network: &Network) -> BundleId {
        let digest = eip712::bundle_digest(bundle);
        bundle.id_from(&digest, network).unwrap_or(BundleId(digest.0))
    }
}

/// Why a transaction must be turned down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// A signature is not its signer's.
    BadSignature,
    /// Its expiry had passed when it was sent.
    Expired,
    /// It pays less than the price. This takes state to tell, so it may be acknowledged.
    Underpaid,
    /// A purchase names no payment, or one that is used already.
    Unpaid,
    /// Anything else that can be told without state.
    Malformed,
}

/// One exchange with a gateway. Calls that got *unavailable* or *in doubt* say nothing and need no
/// entry, but every attempt to send does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The gateway's number.
    pub gateway: u16,
    /// No later than the request left. For a notification: when the subscription was asked for.
    pub asked_ms: u64,
    /// No earlier than the answer came.
    pub answered_ms: u64,
    /// What it showed.
    pub seen: Seen,
}

/// What a call showed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seen {
    /// An attempt to send the transaction with this [`Sent::id`], and its answer.
    Attempt(BundleId, Answer),
    /// A transaction's status.
    Status(BundleId, Status),
    /// Whether the named ledger's chain holds the transaction's part.
    Part(BundleId, Name, PartStatus),
    /// A read of the named ledger's state.
    State(Name, AsOf, Fact),
    /// A cancellation was sent, whatever came of it.
    Cancellation(BundleId),
    /// A sealed block, or its header.
    Block(Sighting),
    /// A call to the named ledger through Ethereum's JSON-RPC.
    Eth(Name, EthSeen),
}

/// What a call through Ethereum's JSON-RPC showed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum EthSeen {
    /// An attempt to send a `transaction` that `from` has signed, and its `answer`. It needs no [`Sent`].
    Send { from: Address, transaction: Bytes, answer: RawAnswer },
    /// The hash of the `block` that the receipt of the transaction with this `hash` names, if there was a receipt.
    Receipt { hash: B256, block: Option<B256> },
    /// An `eth_call` that succeeded.
    Call(Box<EthRead>),
}

/// An `eth_call` with no sender, and its result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EthRead {
    /// The contract.
    pub to: alloy_primitives::Address,
    /// The call's data.
    pub input: Bytes,
    /// Whether it was made at `finalized`, and not at `latest`.
    pub is_finalized: bool,
    /// What it returned.
    pub output: Bytes,
}

/// The answer to `eth_sendRawTransaction`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RawAnswer {
    /// Its hash.
    Landed,
    /// It failed at a cut.
    Failed(Reason),
    /// It was not saved by this call.
    Refused,
    /// No answer came, or the answer was that the outcome is unknown.
    Unknown,
}

/// The answer to an attempt to send.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is saved, under the id that the client expected.
    Acknowledged,
    /// It is said to be saved, under this other id.
    Misnamed(BundleId),
    /// It was not saved by this call.
    Refused(Refusal),
    /// No answer came, or the answer was that the outcome is unknown.
    Unknown,
}

impl Answer {
    /// The acknowledgement of `sent` with the id `given`.
    pub fn acknowledged(sent: BundleId, given: BundleId) -> Self {
        if sent == given { Self::Acknowledged } else { Self::Misnamed(given) }
    }
}

/// What a read of state said.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Fact {
    /// An account's money or points.
    Balance { account: Address, amount: u64 },
    /// How many tickets someone holds.
    Tickets { event: Name, owner: Address, count: u64 },
    /// Who has a numbered seat.
    SeatOwner { event: Name, seat: u32, owner: Option<Address> },
    /// How many seats are unsold. `None` if there is no such event.
    Event { event: Name, seats_left: Option<u64> },
    /// How many of an item someone owns and has not listed.
    Owned { item: Name, owner: Address, count: u64 },
    /// How many of an item someone has listed: 0 if there is no listing.
    Listing { item: Name, seller: Address, count: u64 },
}

/// A block as it was seen during the run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its ledger.
    pub ledger: Name,
    /// Its height.
    pub height: u64,
    /// Its hash.
    pub hash: Hash,
    /// If the whole block was seen, the root of the ids of all that it contains.
    pub contents: Option<Hash>,
}

impl Sighting {
    /// Of a header alone.
    pub fn of_header(seal: &SignedHeader) -> Self {
        Self { ledger: seal.header.ledger, height: seal.header.height, hash: seal.hash, contents: None }
    }

    /// Of a whole block.
    pub fn of_block(block: &Block) -> Self {
        let linked = block.linked.iter().flat_map(|section| &section.committed);
        let contents = root(block.own.iter().chain(linked).map(|part| part.id));
        Self { contents: Some(contents), ..Self::of_header(&block.seal) }
    }
}
