//! The judge: a state of its own, and unmodified revm. Of `sb-evm` it uses only the types that name the state.

mod path;
mod run;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use revm::{
    DatabaseRef,
    bytecode::Bytecode,
    state::{AccountInfo, EvmState},
};
pub(crate) use run::{Receipt, Run, raw_fields, words_of};
use sb_eth::{
    Settings, authority,
    genesis::{self, Entry},
};
use sb_evm::{Account, Key, MemoryWorld, World};

/// One state of a ledger. It is cheap to copy.
#[derive(Debug, Clone, Default)]
pub struct Stock {
    pub(crate) settings: Arc<Settings>,
    /// Those that are not zero.
    pub(crate) words: BTreeMap<Key, U256>,
    code: Arc<BTreeMap<B256, Bytecode>>,
}

impl Stock {
    /// A ledger with only its predeploys.
    pub fn new(settings: &Settings) -> Self {
        // A genesis may not name money that has no code yet.
        let file = genesis::Writer::new(Vec::new(), &Settings { money: None, ..settings.clone() })
            .and_then(genesis::Writer::finish);
        Self {
            settings: Arc::new(settings.clone()),
            ..Self::from_genesis(&file.expect("memory can be written"))
        }
    }

    /// A ledger that opens with this genesis in geth's format.
    pub fn from_genesis(file: &[u8]) -> Self {
        let mut stock = Self::default();
        let settings = genesis::read(file, |entry| match entry {
            Entry::Slot { address, key, value } => stock.set(Key::Slot(address, key), value),
            Entry::Account(account) => {
                if !account.code.is_empty() {
                    stock.set_code(account.address, account.code);
                }
                stock.set(Key::Nonce(account.address), U256::from(account.nonce));
                stock.set(Key::Balance(account.address), account.balance);
            }
        });
        Self { settings: Arc::new(settings.expect("the genesis is valid")), ..stock }
    }

    /// One word.
    pub fn get(&self, key: Key) -> U256 {
        self.words.get(&key).copied().unwrap_or_default()
    }

    /// Sets one word.
    pub fn set(&mut self, key: Key, word: U256) {
        if word.is_zero() {
            self.words.remove(&key);
        } else {
            self.words.insert(key, word);
        }
    }

    /// Makes `address` a contract.
    pub fn set_code(&mut self, address: Address, code: Bytes) {
        let hash = keccak256(&code);
        Arc::make_mut(&mut self.code).insert(hash, Bytecode::new_legacy(code));
        self.set(Key::Code(address), hash.into());
        self.set(Key::Nonce(address), U256::ONE);
    }

    pub(crate) fn nonce(&self, address: Address) -> u64 {
        self.get(Key::Nonce(address)).to()
    }

    /// The same state, for `sb-evm`.
    pub fn to_world(&self) -> MemoryWorld {
        let mut world = MemoryWorld::default();
        world
            .code
            .extend(self.code.iter().map(|(hash, code)| (*hash, sb_evm::Code::new(code.original_bytes()))));
        for (&key, &word) in &self.words {
            match key {
                Key::Slot(address, slot) => world.set_slot(address, slot, word),
                Key::Balance(address) | Key::Nonce(address) | Key::Code(address) => {
                    let AccountInfo { nonce, balance, code_hash, .. } = self.account(address);
                    world.set_account(address, Account { nonce, balance, code_hash });
                }
            }
        }
        world
    }

    /// Whether the state grows to more than the cap if it becomes `after`. The issuer's own slots do not count.
    pub(crate) fn is_outgrown_by(&self, after: &Self) -> bool {
        let cap = authority::cap_bytes(&self.settings, |slot| self.get(Key::Slot(authority::ADDRESS, slot)));
        let bytes = |stock: &Self| {
            let mut world = stock.to_world();
            world.slots.retain(|(address, _), _| *address != authority::ADDRESS);
            world.state_bytes()
        };
        bytes(after) > cap.max(bytes(self))
    }

    /// The keys whose words differ in `other`, some of them twice.
    pub(crate) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Key> {
        let lacking = |a: &'a Self, b: &'a Self| a.words.iter().filter(|(key, word)| b.get(**key) != **word);
        lacking(self, other).chain(lacking(other, self)).map(|(key, _)| *key)
    }

    fn account(&self, address: Address) -> AccountInfo {
        let info = AccountInfo::default()
            .with_nonce(self.nonce(address))
            .with_balance(self.get(Key::Balance(address)));
        match self.code.get_key_value(&B256::from(self.get(Key::Code(address)))) {
            Some((hash, code)) => info.with_code_and_hash(code.clone(), *hash),
            None => info,
        }
    }

    fn commit(&mut self, changed: EvmState) {
        for (address, account) in changed.into_iter().filter(|(_, account)| account.is_touched()) {
            if account.is_selfdestructed() {
                // This transaction created it, so before that it can have had only a balance.
                self.set(Key::Balance(address), U256::ZERO);
                continue;
            }
            if let Some(code) =
                account.info.code.as_ref().filter(|code| account.is_created() && !code.is_empty())
            {
                self.set_code(address, code.original_bytes());
            }
            self.set(Key::Nonce(address), U256::from(account.info.nonce));
            self.set(Key::Balance(address), account.info.balance);
            for (slot, value) in account.changed_storage_slots() {
                self.set(Key::Slot(address, *slot), value.present_value);
            }
        }
    }
}

impl DatabaseRef for Stock {
    type Error = Infallible;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(Some(self.account(address)).filter(|account| !account.is_empty()))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.code[&hash].clone())
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.get(Key::Slot(address, slot)))
    }

    fn block_hash_ref(&self, number: u64) -> Result<B256, Infallible> {
        Ok(MemoryWorld::default().block_hash(number))
    }
}
