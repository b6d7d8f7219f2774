//! Makes a block's roots, header and records. None of this runs on the node's thread.

use alloy_consensus::{EMPTY_ROOT_HASH, Header};
use alloy_eips::{eip2718::Encodable2718, eip7685::EMPTY_REQUESTS_HASH};
use alloy_primitives::{B256, Bloom, keccak256};
use alloy_rlp::Encodable;
use alloy_trie::root::ordered_trie_root_with_encoder;
use bytes::Bytes;
use sb_eth::{BLOCK_GAS_LIMIT, BlockHead, BlockTime, Executed, Included, Settings};
use sb_protocol::wire;

use super::records::{PAGE_TRANSACTIONS, encode_page};
use crate::{format::HashedBlock, parallel};

/// A header with all that does not follow from the block's transactions.
pub(super) fn blank_header(settings: &Settings, time: BlockTime, parent_hash: B256) -> Header {
    Header {
        parent_hash,
        beneficiary: settings.coinbase,
        number: time.number,
        gas_limit: BLOCK_GAS_LIMIT,
        timestamp: time.timestamp,
        extra_data: if time.number == 0 { settings.extra_data.clone() } else { Default::default() },
        base_fee_per_gas: Some(settings.base_fee),
        withdrawals_root: Some(EMPTY_ROOT_HASH),
        blob_gas_used: Some(0),
        excess_blob_gas: Some(0),
        parent_beacon_block_root: Some(B256::ZERO),
        requests_hash: Some(EMPTY_REQUESTS_HASH),
        ..Header::default()
    }
}

/// Fills in `header`, while `state_root` brings the trie up to date.
pub(super) fn hash_block(
    mut header: Header,
    transactions: impl Iterator<Item = Executed>,
    state_root: impl FnOnce() -> B256 + Send,
) -> HashedBlock {
    let mut transactions = numbered(transactions);
    let size = transactions.len();
    parallel::for_each(size, &mut transactions, |it| it.hash = keccak256(&it.executed.transaction));
    let of_transactions = || {
        let encode = |it: &Included, out: &mut Vec<u8>| out.extend_from_slice(&it.executed.transaction);
        header.transactions_root = ordered_trie_root_with_encoder(&transactions, encode);
        let pages = Vec::from_iter(transactions.chunks(PAGE_TRANSACTIONS as usize));
        parallel::map(size, &pages, |page| encode_page(page))
    };
    let of_receipts = || (header.receipts_root, header.logs_bloom) = receipts_root_and_bloom(&transactions);
    let (((), pages), state_root) =
        parallel::join(size, || parallel::join(size, of_receipts, of_transactions), state_root);
    header.state_root = state_root;
    header.gas_used = transactions.last().map_or(0, |last| last.cumulative_gas_used);

    let (hash, size_bytes) = (header.hash_slow(), block_bytes(&header, &transactions));
    let head = BlockHead { hash, header, transaction_count: size as u32, size_bytes };
    let mut records = vec![Bytes::from(wire::encode(&head))];
    if size > 0 {
        records.push(Vec::from_iter(transactions.iter().map(|it| it.hash.0)).into_flattened().into());
        records.extend(pages);
    }
    let mut by_hash = Vec::from_iter(0..head.transaction_count);
    by_hash.sort_unstable_by_key(|&index| &transactions[index as usize].hash);
    HashedBlock { hash, records, by_hash }
}

/// Each at its place, but without its hash.
fn numbered(transactions: impl Iterator<Item = Executed>) -> Vec<Included> {
    let (mut cumulative_gas_used, mut logs) = (0, 0);
    let include = |(index, executed): (u32, Executed)| {
        let first_log_index = logs;
        cumulative_gas_used += executed.gas_used;
        logs += executed.logs.len() as u32;
        Included { executed, hash: B256::ZERO, index, cumulative_gas_used, first_log_index }
    };
    (0..).zip(transactions).map(include).collect()
}

fn receipts_root_and_bloom(transactions: &[Included]) -> (B256, Bloom) {
    let receipts = parallel::map(transactions.len(), transactions, Included::receipt);
    let bloom = receipts.iter().fold(Bloom::ZERO, |all, receipt| all | *receipt.logs_bloom());
    (ordered_trie_root_with_encoder(&receipts, |receipt, out| receipt.encode_2718(out)), bloom)
}

/// The length of a list of the header, the transactions, no uncles and no withdrawals.
fn block_bytes(header: &Header, transactions: &[Included]) -> u64 {
    let list_bytes = |payload_length| alloy_rlp::Header { list: true, payload_length }.length_with_payload();
    // A legacy transaction is a list already. Any other is wrapped as a string.
    let bytes = |Included { executed, .. }: &Included| match executed.tx_type().is_legacy() {
        true => executed.transaction.len(),
        false => executed.transaction.length(),
    };
    list_bytes(header.length() + list_bytes(transactions.iter().map(bytes).sum()) + 2 * list_bytes(0)) as u64
}
