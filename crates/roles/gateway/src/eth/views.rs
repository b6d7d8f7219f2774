//! A ledger's blocks, transactions and logs, as Ethereum's JSON-RPC shows them.
//!
//! `None` says that a transaction cannot be decoded, which only a faulty ledger brings about.

use alloy_consensus::{Transaction as _, transaction::Recovered};
use alloy_primitives::{B256, U64, U256};
use alloy_rpc_types_eth::{BlockTransactions, FeeHistory, Header, Log, Transaction, TransactionReceipt};
use sb_client::eth::{EthBlock, EthReply, EthTransaction, StepInfo};
use sb_eth::{Block, BlockHead, BlockTime, Included, Located, LocatedLog, Transactions};

/// What a transaction shows of its block.
#[derive(Clone, Copy)]
struct Place {
    time: BlockTime,
    hash: B256,
    base_fee: Option<u64>,
}

impl Place {
    fn in_block(head: &BlockHead) -> Self {
        Self { time: head.time(), hash: head.hash, base_fee: head.header.base_fee_per_gas }
    }

    fn of(located: &Located) -> Self {
        Self { time: located.block, hash: located.block_hash, base_fee: Some(located.base_fee) }
    }
}

pub(super) fn header(BlockHead { hash, header, .. }: BlockHead) -> Header {
    Header { hash, inner: header, total_difficulty: None, size: None }
}

pub(super) fn block(Block { head, transactions }: Block) -> Option<EthReply> {
    let place = Place::in_block(&head);
    let transactions = match transactions {
        Transactions::Hashes(hashes) => BlockTransactions::Hashes(hashes),
        Transactions::Full(all) => {
            BlockTransactions::Full(all.into_iter().map(|it| transaction(place, it)).collect::<Option<_>>()?)
        }
    };
    let header = Header { size: Some(U256::from(head.size_bytes)), ..header(head) };
    let withdrawals = Some(Default::default());
    Some(EthReply::Block(EthBlock { header, uncles: Vec::new(), transactions, withdrawals }.into()))
}

pub(super) fn located_transaction(located: Located) -> Option<EthReply> {
    Some(EthReply::Transaction(transaction(Place::of(&located), located.included)?.into()))
}

pub(super) fn located_receipt(located: Located) -> Option<EthReply> {
    Some(EthReply::Receipt(receipt(Place::of(&located), located.included)?.into()))
}

pub(super) fn receipts(head: &BlockHead, all: Vec<Included>) -> Option<EthReply> {
    all.into_iter()
        .map(|it| receipt(Place::in_block(head), it))
        .collect::<Option<_>>()
        .map(EthReply::Receipts)
}

pub(super) fn logs(all: Vec<LocatedLog>) -> EthReply {
    EthReply::Logs(all.into_iter().map(log).collect())
}

/// Wallets choose their tip by the rewards. A tip buys nothing here, so each is given as zero, whatever was paid.
pub(super) fn fee_history(heads: &[BlockHead], percentiles: usize) -> EthReply {
    // The fee never changes, so the next block's is the last one's.
    let fees =
        heads.iter().chain(heads.last()).map(|it| it.header.base_fee_per_gas.unwrap_or_default().into());
    let fullness = heads.iter().map(|it| it.header.gas_used as f64 / it.header.gas_limit.max(1) as f64);
    EthReply::FeeHistory(Box::new(FeeHistory {
        oldest_block: heads.first().map_or(0, |it| it.header.number),
        base_fee_per_gas: fees.collect(),
        gas_used_ratio: fullness.collect(),
        reward: (percentiles > 0).then(|| vec![vec![0; percentiles]; heads.len()]),
        ..FeeHistory::default()
    }))
}

fn transaction(place: Place, Included { executed, index, .. }: Included) -> Option<EthTransaction> {
    let envelope = executed.envelope().ok()?;
    let stock = Transaction {
        block_hash: Some(place.hash),
        block_number: Some(place.time.number),
        block_timestamp: Some(place.time.timestamp),
        transaction_index: Some(index.into()),
        effective_gas_price: Some(envelope.effective_gas_price(place.base_fee)),
        inner: Recovered::new_unchecked(envelope, executed.from),
    };
    let step = executed.step.map(|step| StepInfo {
        number: U64::from(step.number),
        block_number: U64::from(step.ran_with.number),
        timestamp: U64::from(step.ran_with.timestamp),
        payment: step.payment.map(|words| words.map(B256::from)),
    });
    Some(EthTransaction { stock, bundle_id: executed.bundle, step })
}

fn receipt(place: Place, included: Included) -> Option<TransactionReceipt> {
    let (envelope, from) = (included.executed.envelope().ok()?, included.executed.from);
    let mut next_log_index = included.first_log_index;
    let locate = |inner| {
        let log_index = next_log_index;
        next_log_index = log_index.saturating_add(1);
        log(LocatedLog {
            block: place.time,
            block_hash: place.hash,
            transaction_hash: included.hash,
            transaction_index: included.index,
            log_index,
            log: inner,
        })
    };
    Some(TransactionReceipt {
        inner: included.receipt().map_logs(locate),
        transaction_hash: included.hash,
        transaction_index: Some(included.index.into()),
        block_hash: Some(place.hash),
        block_number: Some(place.time.number),
        gas_used: included.executed.gas_used,
        effective_gas_price: envelope.effective_gas_price(place.base_fee),
        blob_gas_used: None,
        blob_gas_price: None,
        from,
        to: envelope.to(),
        contract_address: envelope.is_create().then(|| from.create(envelope.nonce())),
    })
}

fn log(located: LocatedLog) -> Log {
    Log {
        inner: located.log,
        block_hash: Some(located.block_hash),
        block_number: Some(located.block.number),
        block_timestamp: Some(located.block.timestamp),
        transaction_hash: Some(located.transaction_hash),
        transaction_index: Some(located.transaction_index.into()),
        log_index: Some(located.log_index.into()),
        removed: false,
    }
}
