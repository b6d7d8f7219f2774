//! Whether an `eth_` block's header is that of its contents, and of the state.

use alloy_consensus::proofs::calculate_receipt_root;
use alloy_primitives::{Address, B256, Bloom, KECCAK256_EMPTY, U256, keccak256};
use alloy_trie::{
    EMPTY_ROOT_HASH, TrieAccount,
    root::{ordered_trie_root_with_encoder, state_root_unhashed, storage_root_unhashed},
};
use sb_eth::{BlockHead, Included};

use super::{History, Mark, history::Key};
use crate::Map;

/// All that is wrong with a header, but for its state root.
pub(super) fn faults(
    head: &BlockHead,
    transactions: &[Included],
    previous: Option<&Mark>,
) -> impl Iterator<Item = &'static str> + use<> {
    let header = &head.header;
    let receipts = Vec::from_iter(transactions.iter().map(Included::receipt));
    let bloom = receipts.iter().fold(Bloom::ZERO, |all, receipt| all | *receipt.logs_bloom());
    let encode = |it: &Included, out: &mut Vec<u8>| out.extend_from_slice(&it.executed.transaction);
    let (mut gas, mut logs) = (0, 0);
    let is_numbered = (0..).zip(transactions).all(|(index, it)| {
        let first_log_index = logs;
        (gas, logs) = (gas + it.executed.gas_used, logs + it.executed.logs.len() as u32);
        (it.index, it.cumulative_gas_used) == (index, gas)
            && (it.executed.logs.is_empty() || it.first_log_index == first_log_index)
            && it.hash == keccak256(&it.executed.transaction)
    });
    let rules = [
        (header.hash_slow() == head.hash, "does not have the hash of its header"),
        (header.number == previous.map_or(0, |it| it.time.number + 1), "does not have the next number"),
        (header.parent_hash == previous.map_or(B256::ZERO, |it| it.hash), "has another parent"),
        (previous.is_none_or(|it| it.time.timestamp <= header.timestamp), "is dated before its parent"),
        (is_numbered && header.gas_used == gas, "has a wrong hash, index or sum of gas for a transaction"),
        (
            header.transactions_root == ordered_trie_root_with_encoder(transactions, encode),
            "has other transactions than its header",
        ),
        (
            (header.receipts_root, header.logs_bloom) == (calculate_receipt_root(&receipts), bloom),
            "has other receipts than its header",
        ),
    ];
    rules.into_iter().filter(|(holds, _)| !holds).map(|(_, fault)| fault)
}

/// The root of the newest state, worked out from nothing.
pub(super) fn of_state(history: &History) -> B256 {
    let blank = TrieAccount {
        nonce: 0,
        balance: U256::ZERO,
        storage_root: EMPTY_ROOT_HASH,
        code_hash: KECCAK256_EMPTY,
    };
    let (mut accounts, mut slots) = (Map::<Address, _>::default(), Map::<Address, Vec<_>>::default());
    for (key, value) in history.newest() {
        match key {
            Key::Balance(address) => accounts.entry(address).or_insert(blank).balance = value,
            Key::Nonce(address) => accounts.entry(address).or_insert(blank).nonce = value.to(),
            Key::Code(address) => accounts.entry(address).or_insert(blank).code_hash = value.into(),
            Key::Slot(address, slot) => slots.entry(address).or_default().push((slot.into(), value)),
        }
    }
    for (address, slots) in slots {
        accounts.entry(address).or_insert(blank).storage_root = storage_root_unhashed(slots);
    }
    state_root_unhashed(accounts)
}
