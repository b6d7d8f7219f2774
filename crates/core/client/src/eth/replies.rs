//! What Ethereum's methods return.

use alloy_primitives::{Address, B256, Bytes, U64, U256};
use alloy_rpc_types_eth::{Block, FeeHistory, Header, Log, Transaction, TransactionReceipt};
use sb_protocol::BundleId;
use serde::{Deserialize, Serialize};

/// A block.
pub type EthBlock = Block<EthTransaction>;

/// A result, which is written as its content alone.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the types say it")]
pub enum EthReply {
    /// There is no such block or transaction.
    Null,
    Flag(bool),
    Text(String),
    Quantity(U256),
    /// A transaction's hash, or the content of a slot.
    Word(B256),
    Data(Bytes),
    Accounts(Vec<Address>),
    Hashes(Vec<B256>),
    FeeHistory(Box<FeeHistory>),
    Header(Box<Header>),
    Block(Box<EthBlock>),
    Transaction(Box<EthTransaction>),
    Receipt(Box<TransactionReceipt>),
    Receipts(Vec<TransactionReceipt>),
    Logs(Vec<Log>),
}

/// A transaction in a block, with two fields that Ethereum lacks and its tools ignore.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EthTransaction {
    /// Ethereum's fields.
    #[serde(flatten)]
    pub stock: Transaction,
    /// The bundle that it is a step of.
    pub bundle_id: BundleId,
    /// Absent for a raw transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub step: Option<StepInfo>,
}

/// What a replay of a `call` or `transfer` step needs, beyond its transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StepInfo {
    /// The step's number in its bundle, counting from 1.
    pub number: U64,
    /// What `NUMBER` gave.
    pub block_number: U64,
    /// What `TIMESTAMP` gave.
    pub timestamp: U64,
    /// The transient words of the payments predeploy, if the step names a payment.
    pub payment: Option<[B256; 4]>,
}
