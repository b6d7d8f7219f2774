//! What a gateway asks an EVM ledger, and what it hears. Both travel as [`sb_protocol::wire`] encodes them.
//!
//! *In doubt* is not an [`Answer`]. The ledger makes such a query wait, and then answers as for any other read in doubt.

use alloy_eips::eip2930::AccessList;
use alloy_primitives::{Address, B256, Bloom, BloomInput, Bytes, Log, U256};
use sb_protocol::{Bundle, Failure, wire};
use serde::{Deserialize, Serialize};

use crate::{BlockHead, BlockTime, Included, Settings};

/// The most blocks that [`Query::BlockHeads`] returns.
pub const MAX_HEADS: u64 = 1_024;
/// The most blocks that [`Query::Logs`] searches.
pub const MAX_LOG_BLOCKS: u64 = 10_000;
/// The most logs that [`Query::Logs`] returns from more than one block.
pub const MAX_LOGS: usize = 20_000;

/// The most nonces in [`Query::UsedNonces`].
pub const MAX_NONCES: usize = 1_024;

/// A point in the chain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// The newest block. For a read of state: the settled state, which may be ahead of that block.
    #[default]
    Latest,
    /// The newest block that no open link comes before.
    Finalized,
    /// A block by its number. The genesis is block 0.
    Number(u64),
    /// A block by its hash.
    Hash(B256),
}

/// A question. Each says which [`Answer`] it gets, and any may get [`Answer::Unanswerable`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Query {
    /// [`Answer::Info`], which never changes.
    Info,
    /// [`Answer::Heads`].
    Heads,
    /// [`Answer::Word`]: the wei of `account`.
    Balance { account: Address, at: At },
    /// [`Answer::Word`]: the nonce of `account`. No part changes one.
    Nonce { account: Address, at: At },
    /// [`Answer::Code`] of `account`.
    Code { account: Address, at: At },
    /// [`Answer::Word`]: one `slot` of `account`.
    Storage { account: Address, slot: U256, at: At },
    /// [`Answer::Word`]: the money of `account`, in the units of a step's `amount`, rounded down.
    MoneyBalance { account: Address },
    /// [`Answer::Ran`]: what `call` returns.
    Call { call: Box<Call>, at: At },
    /// [`Answer::Ran`], whose gas is a limit with which `call` would land now.
    Estimate { call: Box<Call> },
    /// [`Answer::Simulated`]: what would become of this ledger's part of `bundle`.
    Simulate { bundle: Bundle },
    /// [`Answer::Block`], with so much `detail`.
    Block { at: At, detail: Detail },
    /// [`Answer::BlockHeads`]: up to `count` that end with `newest`, oldest first.
    BlockHeads { newest: At, count: u64 },
    /// [`Answer::Transaction`] with this `hash`, which is its receipt too.
    Transaction { hash: B256 },
    /// [`Answer::Transaction`] at `index` in a block.
    TransactionAt { at: At, index: u32 },
    /// [`Answer::Logs`].
    Logs(LogFilter),
    /// [`Answer::Landed`]: whether a transaction with this `hash` has. Unlike its receipt, this waits for no block.
    HasLanded { hash: B256 },
    /// [`Answer::Word`]: a nonce of `account` that no saved transaction has. If it `is_pending`, it counts on past those.
    /// Otherwise it waits for their cut.
    FreeNonce { account: Address, is_pending: bool },
    /// [`Answer::Word`]: the cursor of an installed `filter`, which is first raised to `at_least`. Only the replica that
    /// answers remembers that raise.
    RaiseCursor { filter: B256, at_least: U256 },
    /// [`Answer::UsedNonces`]: the places of those that their accounts have used.
    UsedNonces(Vec<(Address, u64)>),
    /// [`Answer::Word`]: 0 if another poll of the `filter` has told what this one has found, and otherwise 1, once its
    /// cursor has moved. From [`since::LOGGED_CURSORS`](sb_protocol::format::since::LOGGED_CURSORS).
    MoveCursor { filter: B256, wanted: CursorMove },
    /// [`Answer::Word`]: the block after which to go on for a watcher that has heard all up to the block `heard`. That is an
    /// earlier one if only a chain that was given up can have had `heard`. From the same format.
    ResumeAfter { heard: u64 },
}

/// One poll's move of its filter's cursor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CursorMove {
    /// Where the poll found it.
    pub from: U256,
    /// Past what the poll tells.
    pub to: U256,
    /// Tells this poll from another with the same result, so that the question can be repeated.
    pub token: u64,
}

impl CursorMove {
    /// Where a restore leaves each cursor. Only that of an uninstalled filter is greater.
    pub const REPLACED: U256 = U256::MAX.wrapping_sub(U256::ONE);
}

/// The fields that were added to the first form of a query. If any is set, they follow the rest of the query.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {
    tip: Option<u128>,
    min_topics: u8,
}

impl Query {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let (mut bytes, mut additions) = (wire::encode(self), Additions::default());
        match self {
            Self::Call { call, .. } | Self::Estimate { call } => additions.tip = call.tip,
            Self::Logs(filter) => additions.min_topics = filter.min_topics,
            _ => {}
        }
        if additions != Additions::default() {
            wire::encode_onto(&mut bytes, &additions);
        }
        bytes
    }

    /// From those.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode(bytes).ok().or_else(|| {
            let (mut query, Additions { tip, min_topics }) = wire::decode(bytes).ok()?;
            match &mut query {
                Self::Call { call, .. } | Self::Estimate { call } => call.tip = tip,
                Self::Logs(filter) => filter.min_topics = min_topics,
                _ => return None,
            }
            Some(query)
        })
    }
}

/// A message that nobody has signed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Its sender.
    pub from: Address,
    /// `None` deploys.
    pub to: Option<Address>,
    /// In wei.
    pub value: U256,
    /// Its data.
    pub input: Bytes,
    /// Its gas limit.
    pub gas: Option<u64>,
    /// The most that it pays for gas, in wei. With none, it pays nothing.
    pub gas_price: Option<u128>,
    /// The most that it pays above the base fee (EIP-1559). With none, it pays all of `gas_price`.
    #[serde(skip)]
    pub tip: Option<u128>,
    /// What it warms up.
    #[serde(with = "crate::rlp")]
    pub access_list: AccessList,
}

/// How much of a block's transactions is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// [`Transactions::Hashes`].
    Hashes,
    /// [`Transactions::Full`].
    Full,
}

/// Which logs are wanted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFilter {
    /// The first block.
    pub from: At,
    /// The last block.
    pub to: At,
    /// Any of these contracts, or any at all if it is empty.
    pub addresses: Vec<Address>,
    /// For each place, any of these topics, or any at all if it is empty.
    pub topics: [Vec<B256>; 4],
    /// A log must have so many topics, even if any will do in the last places.
    #[serde(skip)]
    pub min_topics: u8,
    /// Whether the search begins at the oldest block that is kept, if `from` is pruned. The gateway sees to that.
    #[serde(skip)]
    pub skips_pruned: bool,
}

impl LogFilter {
    /// Whether `log` is wanted.
    pub fn matches(&self, log: &Log) -> bool {
        let has_topic = |(place, wanted): (usize, &Vec<B256>)| {
            wanted.is_empty() || log.topics().get(place).is_some_and(|topic| wanted.contains(topic))
        };
        (self.addresses.is_empty() || self.addresses.contains(&log.address))
            && log.topics().len() >= self.min_topics.into()
            && self.topics.iter().enumerate().all(has_topic)
    }

    /// Tells from a block's bloom whether it may have a log that is wanted.
    pub fn bloom_test(&self) -> impl Fn(&Bloom) -> bool + use<> {
        fn blooms(wanted: &[impl AsRef<[u8]>]) -> Vec<Bloom> {
            wanted.iter().map(|it| BloomInput::Raw(it.as_ref()).into()).collect()
        }
        let mut places = vec![blooms(&self.addresses)];
        places.extend(self.topics.iter().map(|topics| blooms(topics)));
        move |bloom| places.iter().all(|any| any.is_empty() || any.iter().any(|it| bloom.contains(it)))
    }
}

/// The answer to a [`Query`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each query says what its answer means")]
pub enum Answer {
    Info(Box<Info>),
    Heads(Heads),
    Word(U256),
    Code(Bytes),
    Ran(Outcome),
    Simulated(Simulation),
    Block(Box<Block>),
    BlockHeads(Vec<BlockHead>),
    Transaction(Box<Located>),
    Logs(Vec<LocatedLog>),
    Landed(bool),
    Unanswerable(Unanswerable),
    /// From format 11: an [`Answer::Simulated`] that has a [`Simulation::cause`].
    SimulatedWithCause(Simulation, String),
    UsedNonces(Vec<u32>),
}

/// Why a query has no other answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unanswerable {
    /// There is no such block or transaction so far. Nor is a hash found, some time after its block was pruned.
    #[error("not found")]
    NotFound,
    /// The block is older than the history that is kept.
    #[error("pruned history unavailable: the oldest block that is kept is {oldest}")]
    Pruned {
        /// The oldest block that is kept, the genesis aside.
        oldest: u64,
    },
    /// The block is older than the states that are kept.
    #[error("historical state is not available: the oldest that is kept is that of block {oldest}")]
    StateTooOld {
        /// The oldest block whose state can be read.
        oldest: u64,
    },
    /// The search, or its answer, would be too large.
    #[error("the query is too large: ask for fewer blocks, or for fewer kinds of log")]
    TooLarge,
    /// The first block of a range comes after its last, or either does not exist yet.
    #[error("invalid block range: it must run upwards, and end at the newest block or before")]
    BadRange,
    /// The genesis names no token as money, or the token does not answer.
    #[error("this ledger has no money")]
    NoMoney,
    /// The bytes are no query.
    #[error("the query cannot be decoded")]
    Malformed,
}

/// What never changes about a ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// Its [`chain_id`](crate::chain_id).
    pub chain_id: u64,
    /// Its settings, with the price of gas.
    pub settings: Settings,
}

/// The numbers of the blocks at a chain's ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heads {
    /// [`At::Latest`].
    pub latest: u64,
    /// [`At::Finalized`].
    pub finalized: u64,
    /// The oldest block from which on all are kept.
    pub oldest: u64,
}

/// What a [`Call`] came to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It succeeded.
    Returned {
        /// What it returned.
        output: Bytes,
        /// For a call, the gas that it used. For an estimate, the limit to send it with.
        gas: u64,
    },
    /// It reverted with this data.
    Reverted(Bytes),
    /// It halted, or could not start. The words are geth's, where geth has any.
    Failed(String),
}

/// What would become of a part.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Simulation {
    /// Why it would fail, or nothing if it would succeed.
    pub failure: Option<Failure>,
    /// What the step that fails reverts with.
    pub revert_data: Bytes,
    /// Why two parts like it could not be open at once, in words for the contract's author. Empty if they could.
    pub not_shared: Vec<String>,
    /// Why it would fail, in words, unless a contract reverts. Format 10 has no room for it, so it travels beside the rest.
    #[serde(skip)]
    pub cause: Option<String>,
}

impl From<Simulation> for Answer {
    fn from(mut simulation: Simulation) -> Self {
        match simulation.cause.take() {
            Some(cause) => Self::SimulatedWithCause(simulation, cause),
            None => Self::Simulated(simulation),
        }
    }
}

impl Answer {
    /// The simulation that it was made from, if any.
    pub fn into_simulation(self) -> Option<Simulation> {
        match self {
            Self::Simulated(simulation) => Some(simulation),
            Self::SimulatedWithCause(simulation, cause) => {
                Some(Simulation { cause: Some(cause), ..simulation })
            }
            _ => None,
        }
    }
}

/// A block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// All but its transactions.
    pub head: BlockHead,
    /// In the order that they ran.
    pub transactions: Transactions,
}

/// A block's transactions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transactions {
    /// Only their hashes.
    Hashes(Vec<B256>),
    /// Whole, with what their receipts need.
    Full(Vec<Included>),
}

/// A transaction, and the block that it is in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The block's number and time.
    pub block: BlockTime,
    /// The block's hash.
    pub block_hash: B256,
    /// The block's base fee.
    pub base_fee: u64,
    /// The transaction.
    pub included: Included,
}

/// A log, and where it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedLog {
    /// The block's number and time.
    pub block: BlockTime,
    /// The block's hash.
    pub block_hash: B256,
    /// The transaction's hash.
    pub transaction_hash: B256,
    /// The transaction's place in the block.
    pub transaction_index: u32,
    /// The log's place in the block.
    pub log_index: u32,
    /// The log.
    #[serde(with = "crate::rlp")]
    pub log: Log,
}
