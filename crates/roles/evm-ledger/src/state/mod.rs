//! The settled state: accounts, slots and code, in tables of the store. What is empty is not stored.

pub(crate) mod undo;

use std::{
    io::{self, Read},
    iter::once,
    mem,
};

use alloy_primitives::{Address, B256, U256};
use sb_eth::{
    Settings,
    genesis::{self, Entry},
};
use sb_evm::{ACCOUNT_BYTES, Account, Changes, Code, SLOT_BYTES, SlotChange, World};
use sb_store::{Store, StoreError, Table};

use self::undo::{Author, Undo};
use crate::{
    blocks::Blocks,
    format::{self, StoredAccount, StoredCode, StoredWord},
    trie::StateTrie,
};

/// So many keys are fetched from memory together, before they are written.
const WARM_BATCH: usize = 64;

/// A contract's address, and then the slot.
type SlotKey = [u8; 52];

pub(crate) struct State {
    accounts: Table<StoredAccount, 20>,
    slots: Table<StoredWord, 52>,
    code: Table<StoredCode, 32>,
    code_bytes: u64,
    /// What the trie has not been given yet, oldest first.
    unhashed: Vec<Changes>,
    pub(crate) undo: Undo,
}

impl State {
    /// The state in the store. Blocks.
    pub(crate) fn open(store: &mut Store, undo: Undo) -> Result<Self, StoreError> {
        let code: Table<StoredCode, 32> = Table::open(store, format::CODE)?;
        Ok(Self {
            accounts: Table::open(store, format::ACCOUNTS)?,
            slots: Table::open(store, format::SLOTS)?,
            code_bytes: code.iter().map(|(_, code)| code.0.bytes().len() as u64).sum(),
            code,
            unhashed: Vec::new(),
            undo,
        })
    }

    /// Fills empty tables from a genesis, writing as it goes. Blocks.
    pub(crate) fn load(&mut self, store: &mut Store, source: impl Read) -> io::Result<Settings> {
        let take = |entry| match entry {
            Entry::Slot { address, key, value } => {
                self.slots.load(store, once((slot_key(address, key), StoredWord(value))));
            }
            Entry::Account(genesis::Account { address, balance, nonce, code }) => {
                let mut account = Account { nonce, balance, ..Account::default() };
                if !code.is_empty() {
                    let code = Code::new(code);
                    account.code_hash = code.hash();
                    self.add_code(store, account.code_hash, code);
                }
                self.accounts.load(store, once((address.into_array(), StoredAccount(account))));
            }
        };
        genesis::read(source, take).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    /// The trie of all of it, and the root.
    pub(crate) fn build_trie(&self) -> (StateTrie, B256) {
        let accounts = self.accounts.iter().map(|(address, account)| (address.into(), Some(account.0)));
        let slots = self.slots.iter().map(|(key, value)| SlotChange {
            address: Address::from_slice(&key[..20]),
            slot: U256::from_be_slice(&key[20..]),
            value: value.0,
        });
        let mut trie = StateTrie::default();
        let root = trie.update(accounts, slots);
        (trie, root)
    }

    pub(crate) fn apply(&mut self, store: &mut Store, mut changes: Changes, author: Author) {
        if changes == Changes::default() {
            return;
        }
        for (hash, code) in mem::take(&mut changes.code) {
            self.add_code(store, hash, code);
        }
        let undo = self.undo.of_next_block(&changes);
        for (place, &(address, account)) in changes.accounts.iter().enumerate() {
            if place.is_multiple_of(WARM_BATCH) {
                self.accounts.warm(changes.accounts[place..].iter().take(WARM_BATCH).map(|it| &it.0.0.0));
            }
            let old = match account {
                Some(account) => self.accounts.set(store, address.into_array(), StoredAccount(account)),
                None => self.accounts.remove(store, &address.into_array()),
            };
            undo.accounts.note(address, old.map(|it| it.0), author);
        }
        for (place, &SlotChange { address, slot, value }) in changes.slots.iter().enumerate() {
            if place.is_multiple_of(WARM_BATCH) {
                let next = changes.slots[place..].iter().take(WARM_BATCH);
                self.slots.warm(Vec::from_iter(next.map(|it| slot_key(it.address, it.slot))).iter());
            }
            let old = match value.is_zero() {
                false => self.slots.set(store, slot_key(address, slot), StoredWord(value)),
                true => self.slots.remove(store, &slot_key(address, slot)),
            };
            undo.slots.note((address, slot), old.unwrap_or_default().0, author);
        }
        self.add_contracts(&mut changes);
        self.unhashed.push(changes);
    }

    /// What has changed since the last call, for the trie.
    pub(crate) fn take_unhashed(&mut self) -> Vec<Changes> {
        mem::take(&mut self.unhashed)
    }

    pub(crate) fn tidy(&mut self, store: &mut Store) {
        self.accounts.tidy(store);
        self.slots.tidy(store);
        self.code.tidy(store);
    }

    pub(crate) fn keys_stored(&self) -> usize {
        self.accounts.len() + self.slots.len()
    }

    fn account(&self, address: Address) -> Option<Account> {
        self.accounts.get(&address.into_array()).map(|account| account.0)
    }

    fn add_code(&mut self, store: &mut Store, hash: B256, code: Code) {
        if self.code.get(&hash).is_none() {
            self.code_bytes += code.bytes().len() as u64;
            self.code.set(store, hash.0, StoredCode(code));
        }
    }

    /// For the trie, a contract's account changes with its storage.
    fn add_contracts(&self, changes: &mut Changes) {
        let sorted = changes.accounts.len();
        for slots in changes.slots.chunk_by(|one, next| one.address == next.address) {
            let address = slots[0].address;
            if changes.accounts[..sorted].binary_search_by_key(&address, |it| it.0).is_err() {
                changes.accounts.push((address, self.account(address)));
            }
        }
    }
}

fn slot_key(address: Address, slot: U256) -> SlotKey {
    address.0.concat_const(B256::from(slot)).0
}

/// The settled state, as contracts see it.
#[derive(Clone, Copy)]
pub(crate) struct Present<'a> {
    pub(crate) state: &'a State,
    pub(crate) blocks: &'a Blocks,
}

impl World for Present<'_> {
    fn account(&self, address: Address) -> Option<Account> {
        self.state.account(address)
    }

    fn slot(&self, address: Address, slot: U256) -> U256 {
        self.state.slots.get(&slot_key(address, slot)).map_or(U256::ZERO, |value| value.0)
    }

    fn code(&self, hash: B256) -> Code {
        self.state.code.get(&hash).map(|code| code.0.clone()).unwrap_or_default()
    }

    fn block_hash(&self, number: u64) -> B256 {
        self.blocks.recent_hash(number).unwrap_or_default()
    }

    fn warm(
        &self,
        accounts: &mut dyn Iterator<Item = Address>,
        slots: &mut dyn Iterator<Item = (Address, U256)>,
    ) {
        self.state.accounts.warm(Vec::from_iter(accounts.map(Address::into_array)).iter());
        self.state.slots.warm(Vec::from_iter(slots.map(|(address, slot)| slot_key(address, slot))).iter());
    }

    fn state_bytes(&self) -> u64 {
        let State { accounts, slots, code_bytes, .. } = self.state;
        accounts.len() as u64 * ACCOUNT_BYTES + slots.len() as u64 * SLOT_BYTES + code_bytes
    }
}
