//! Ethereum's JSON-RPC, as a gateway serves it for each EVM ledger at `/eth/LEDGER`.
//!
//! These are the server's types. A client uses any stock Ethereum library.

mod error;
mod filters;
mod parameters;
mod replies;

use alloy_primitives::{Address, B256, U256};
pub use error::{EthError, error_object};
pub use filters::{Cursor, FilterCall, InstalledFilter};
pub use parameters::EthSubscription;
pub use replies::{EthBlock, EthReply, EthTransaction, StepInfo};
use sb_eth::{At, Call, Detail, LogFilter};
use sb_protocol::{Data, Name};
use serde::{Serialize, Serializer};

/// Wallets ask for the fees of fewer blocks than this.
const SHORT_HISTORY_BLOCKS: u64 = 32;

/// A call to one EVM ledger.
#[derive(Debug, Clone)]
pub struct EthCall {
    /// The ledger.
    pub ledger: Name,
    /// What is asked of it.
    pub method: EthMethod,
}

/// The result of an [`EthCall`], or the ledger's final word on why it has none.
pub type EthResult = Result<EthReply, EthError>;

/// Writes the result or the error object, with nothing around it.
pub(crate) fn write_either<S: Serializer>(result: &EthResult, serializer: S) -> Result<S::Ok, S::Error> {
    match result {
        Ok(reply) => reply.serialize(serializer),
        Err(error) => error.serialize(serializer),
    }
}

/// A method with its parameters. Those that differ only in how they name a block are one.
#[derive(Debug, Clone)]
#[allow(missing_docs, reason = "`EthMethod::parse` has their names in JSON-RPC")]
pub enum EthMethod {
    ChainId,
    NetVersion,
    ClientVersion,
    Listening,
    Syncing,
    Accounts,
    BlockNumber,
    GasPrice,
    MaxPriorityFee,
    FeeHistory {
        count: u64,
        newest: At,
        percentiles: usize,
    },
    Balance {
        account: Address,
        at: At,
    },
    Nonce {
        account: Address,
        at: At,
    },
    PendingNonce(Address),
    Code {
        account: Address,
        at: At,
    },
    Storage {
        account: Address,
        slot: U256,
        at: At,
    },
    Call {
        call: Box<Call>,
        at: At,
    },
    EstimateGas(Box<Call>),
    Send(Box<SignedTransaction>),
    SendForReceipt(Box<SignedTransaction>),
    Block {
        at: At,
        detail: Detail,
    },
    Header(At),
    TransactionCount(At),
    BlockReceipts(At),
    Transaction(B256),
    TransactionAt {
        at: At,
        index: u32,
    },
    Receipt(B256),
    Logs(Box<LogFilter>),
    /// For a filter of blocks.
    BlockHashes {
        newest: u64,
        count: u64,
    },
    /// For any filter. See [`sb_eth::Query::RaiseCursor`].
    RaiseCursor {
        filter: B256,
        at_least: U256,
    },
    /// For any filter. See [`sb_eth::Query::MoveCursor`].
    MoveCursor {
        filter: B256,
        wanted: sb_eth::CursorMove,
    },
    /// For a new filter. See [`sb_eth::Query::ResumeAfter`].
    ResumeAfter(u64),
    /// Any other read, with room for an answer of any length. Without this, one whose answer is unusually long
    /// fails as [over a limit](crate::ApiError::OverLimit).
    AtLength(Box<Self>),
}

impl EthMethod {
    /// Whether it can change anything.
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Send(_) | Self::SendForReceipt(_))
    }

    /// Whether its result can be far longer than any request.
    pub fn is_long_read(&self) -> bool {
        matches!(self, Self::Block { .. } | Self::BlockReceipts(_) | Self::Logs(_) | Self::AtLength(_))
            || matches!(self, Self::FeeHistory { count, .. } | Self::BlockHashes { count, .. } if *count > SHORT_HISTORY_BLOCKS)
    }
}

/// A transaction that a client sends, whose sender has been recovered.
#[derive(Debug, Clone)]
pub struct SignedTransaction {
    /// As it came.
    pub bytes: Data,
    /// What they say.
    pub decoded: sb_eth::RawTransaction,
}

impl SignedTransaction {
    /// This is most of what a send costs a gateway, and needs no state, so any thread may do it.
    pub fn new(bytes: impl Into<Data>) -> Result<Self, sb_eth::BadTransaction> {
        let bytes = bytes.into();
        Ok(Self { decoded: sb_eth::RawTransaction::decode_for_any_chain(&bytes)?, bytes })
    }
}
