//! Blocks, and the transactions in them. Only those that succeeded are in any.

use alloy_consensus::{Header, Receipt, ReceiptEnvelope, TxEnvelope, TxType};
use alloy_eips::eip2718::{Decodable2718, Eip2718Error};
use alloy_primitives::{Address, B256, Bytes, Log, U256};
use sb_protocol::BundleId;
use serde::{Deserialize, Serialize};

/// What `NUMBER` and `TIMESTAMP` give.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockTime {
    /// The block's number, which is the height of its cut.
    pub number: u64,
    /// In seconds since 1970.
    pub timestamp: u64,
}

/// A transaction that has run for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Executed {
    /// Its EIP-2718 encoding: as it was signed, or [`StepCall::transaction`](crate::StepCall::transaction).
    pub transaction: Bytes,
    /// Its sender.
    pub from: Address,
    /// The bundle that it is a step of.
    pub bundle: BundleId,
    /// `None` for a raw transaction.
    pub step: Option<StepContext>,
    /// After refunds.
    pub gas_used: u64,
    /// What it logged.
    #[serde(with = "crate::rlp")]
    pub logs: Vec<Log>,
}

/// What a replay of a `call` or `transfer` needs, beyond its transaction. It also must leave the sender's nonce alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepContext {
    /// The step's number in its bundle, counting from 1.
    pub number: u8,
    /// The block that it saw. For a part, that is the one that it was held with.
    pub ran_with: BlockTime,
    /// The [transient words](crate::payments::transient_words) of the predeploy, if the step names a payment.
    pub payment: Option<Box<[U256; 4]>>,
}

impl Executed {
    /// Its fields. Only a faulty ledger sends one that has none.
    pub fn envelope(&self) -> Result<TxEnvelope, Eip2718Error> {
        TxEnvelope::decode_2718_exact(&self.transaction)
    }

    /// Its type.
    pub fn tx_type(&self) -> TxType {
        self.transaction.first().and_then(|&byte| TxType::try_from(byte).ok()).unwrap_or(TxType::Legacy)
    }
}

/// A transaction at its place in a block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Included {
    /// The transaction.
    pub executed: Executed,
    /// Its hash.
    pub hash: B256,
    /// How many transactions of the block come before it.
    pub index: u32,
    /// The gas of the block, up to and with this one.
    pub cumulative_gas_used: u64,
    /// How many logs of the block come before its own.
    pub first_log_index: u32,
}

impl Included {
    /// Its receipt, as the block's root covers it.
    pub fn receipt(&self) -> ReceiptEnvelope {
        let (cumulative_gas_used, logs) = (self.cumulative_gas_used, self.executed.logs.clone());
        let receipt = Receipt { status: true.into(), cumulative_gas_used, logs };
        ReceiptEnvelope::from_typed(self.executed.tx_type(), receipt.with_bloom())
    }
}

/// A block without its transactions. It has no uncles and no withdrawals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHead {
    /// The header's hash.
    pub hash: B256,
    /// As Ethereum has it since Prague.
    #[serde(with = "crate::rlp")]
    pub header: Header,
    /// How many transactions it has.
    pub transaction_count: u32,
    /// The length of the whole block's RLP.
    pub size_bytes: u64,
}

impl BlockHead {
    /// Its number and time.
    pub fn time(&self) -> BlockTime {
        BlockTime { number: self.header.number, timestamp: self.header.timestamp }
    }
}
