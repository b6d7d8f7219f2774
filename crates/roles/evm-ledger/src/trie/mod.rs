//! The state's root. The trie is derived: it is never stored, and nothing is read from it but the root.

mod node;
#[cfg(test)]
mod tests;

use std::mem;

use alloy_primitives::{
    Address, B256, KECCAK256_EMPTY, U256, keccak256,
    map::{AddressMap, HashSet},
};
use alloy_rlp::Encodable;
use alloy_trie::{EMPTY_ROOT_HASH, TrieAccount};
use sb_evm::{Account, Changes, SlotChange};

use self::node::{Change, Leaf, Node};
use crate::parallel;

/// The trie of accounts, and that of each contract's storage.
#[derive(Default)]
pub(crate) struct StateTrie {
    accounts: Node<AccountLeaf>,
    storage: AddressMap<Storage>,
}

#[derive(Default)]
struct Storage {
    slots: Node<U256>,
    root: B256,
}

/// One contract's storage, and what is to change in it.
struct StorageUpdate {
    address: Address,
    storage: Storage,
    changes: Vec<Change<U256>>,
}

impl StateTrie {
    /// Applies what a block has changed, oldest first, and returns the root.
    pub(crate) fn apply(&mut self, block: &[Changes]) -> B256 {
        if let [changes] = block {
            return self.update(changes.accounts.iter().copied(), changes.slots.iter().copied());
        }
        let (mut addresses, mut keys) =
            (HashSet::<Address>::default(), HashSet::<(Address, U256)>::default());
        let accounts = block.iter().rev().flat_map(|it| &it.accounts).filter(|it| addresses.insert(it.0));
        let slots =
            block.iter().rev().flat_map(|it| &it.slots).filter(|it| keys.insert((it.address, it.slot)));
        self.update(accounts.copied(), slots.copied())
    }

    /// Sets these values, and returns the root. None comes twice, and each slot's account is among the `accounts`.
    pub(crate) fn update(
        &mut self,
        accounts: impl Iterator<Item = (Address, Option<Account>)>,
        slots: impl Iterator<Item = SlotChange>,
    ) -> B256 {
        self.update_storage(slots);
        let change = |(address, account): (Address, Option<Account>)| {
            let storage_root = self.storage.get(&address).map_or(EMPTY_ROOT_HASH, |storage| storage.root);
            Change {
                key: address.into_word(),
                value: AccountLeaf::new(account.unwrap_or_default(), storage_root),
            }
        };
        let mut changes = Vec::from_iter(accounts.map(change));
        parallel::for_each(changes.len(), &mut changes, |it| it.key = keccak256(Address::from_word(it.key)));
        self.accounts.update(changes)
    }

    fn update_storage(&mut self, slots: impl Iterator<Item = SlotChange>) {
        let (mut by_contract, mut size) = (AddressMap::<Vec<_>>::default(), 0);
        for SlotChange { address, slot, value } in slots {
            by_contract.entry(address).or_default().push(Change { key: slot.into(), value });
            size += 1;
        }
        let take = |(address, changes)| StorageUpdate {
            address,
            storage: self.storage.remove(&address).unwrap_or_default(),
            changes,
        };
        let mut updates = Vec::from_iter(by_contract.into_iter().map(take));
        parallel::for_each(size, &mut updates, |StorageUpdate { storage, changes, .. }| {
            parallel::for_each(changes.len(), changes, |change| change.key = keccak256(change.key));
            storage.root = storage.slots.update(mem::take(changes));
        });
        let kept = updates.into_iter().filter(|update| !update.storage.slots.is_empty());
        self.storage.extend(kept.map(|update| (update.address, update.storage)));
    }
}

impl Leaf for U256 {
    fn is_empty(&self) -> bool {
        self.is_zero()
    }

    fn encode(&self, out: &mut Vec<u8>) {
        Encodable::encode(self, out);
    }
}

/// Most accounts are no contracts, and so take half the room.
#[derive(Default)]
struct AccountLeaf {
    nonce: u64,
    balance: U256,
    contract: Option<Box<Contract>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Contract {
    storage_root: B256,
    code_hash: B256,
}

impl Contract {
    const NONE: Self = Self { storage_root: EMPTY_ROOT_HASH, code_hash: KECCAK256_EMPTY };
}

impl AccountLeaf {
    fn new(Account { nonce, balance, code_hash }: Account, storage_root: B256) -> Self {
        let contract = Contract { storage_root, code_hash };
        Self { nonce, balance, contract: (contract != Contract::NONE).then(|| Box::new(contract)) }
    }
}

impl Leaf for AccountLeaf {
    fn is_empty(&self) -> bool {
        self.nonce == 0 && self.balance.is_zero() && self.contract.is_none()
    }

    fn encode(&self, out: &mut Vec<u8>) {
        let Contract { storage_root, code_hash } = *self.contract.as_deref().unwrap_or(&Contract::NONE);
        TrieAccount { nonce: self.nonce, balance: self.balance, storage_root, code_hash }.encode(out);
    }
}
