//! The settled state, as this crate reads it and asks for it to be changed.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256, map::HashMap};
use revm::bytecode::Bytecode;
use serde::{Deserialize, Serialize};

/// What an account counts for against the cap on the state. Code counts by its length.
pub const ACCOUNT_BYTES: u64 = 128;
/// What a slot of storage counts for against the cap on the state.
pub const SLOT_BYTES: u64 = 96;

/// The settled state. Open parts are not in it.
pub trait World {
    /// The account, unless it is empty.
    fn account(&self, address: Address) -> Option<Account>;
    /// A slot of a contract's storage.
    fn slot(&self, address: Address, slot: U256) -> U256;
    /// The code that some account names by this hash.
    fn code(&self, hash: B256) -> Code;
    /// The hash of one of the last 256 blocks.
    fn block_hash(&self, number: u64) -> B256;
    /// The size that the cap bounds: see [`ACCOUNT_BYTES`] and [`SLOT_BYTES`].
    fn state_bytes(&self) -> u64;
    /// Makes it quicker to look up these accounts and slots. It pays for some dozens at a time.
    fn warm(
        &self,
        _accounts: &mut dyn Iterator<Item = Address>,
        _slots: &mut dyn Iterator<Item = (Address, U256)>,
    ) {
    }
}

/// An account without its storage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    /// How many raw transactions it has sent, or contracts it has created.
    pub nonce: u64,
    /// In wei.
    pub balance: U256,
    /// The hash of its code.
    pub code_hash: B256,
}

impl Default for Account {
    fn default() -> Self {
        Self { nonce: 0, balance: U256::ZERO, code_hash: KECCAK256_EMPTY }
    }
}

impl Account {
    /// Whether it has no nonce, balance or code. Such an account is not stored.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Each of its fields as a key and a word.
    pub(crate) fn words(&self, address: Address) -> [(Key, U256); 3] {
        [Key::Balance(address), Key::Nonce(address), Key::Code(address)].map(|key| (key, self.word(&key)))
    }

    /// The field that `key` names.
    pub(crate) fn word(&self, key: &Key) -> U256 {
        match key {
            Key::Balance(_) => self.balance,
            Key::Nonce(_) => U256::from(self.nonce),
            Key::Code(_) if self.code_hash == KECCAK256_EMPTY => U256::ZERO,
            Key::Code(_) => self.code_hash.into(),
            Key::Slot(..) => unreachable!("a slot is no field of an account"),
        }
    }

    /// Sets the field that `key` names.
    pub(crate) fn set(&mut self, key: &Key, word: U256) {
        match key {
            Key::Balance(_) => self.balance = word,
            Key::Nonce(_) => self.nonce = word.to(),
            Key::Code(_) => self.code_hash = word.into(),
            Key::Slot(..) => unreachable!("a slot is no field of an account"),
        }
    }
}

/// A contract's code, ready to run. Making one reads all of it, and cloning one is cheap.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Code(pub(crate) Bytecode);

impl Code {
    /// Analyses `bytes`. They are never taken for a delegation of EIP-7702.
    pub fn new(bytes: Bytes) -> Self {
        Self(Bytecode::new_legacy(bytes))
    }

    /// The bytes that it was made from.
    pub fn bytes(&self) -> Bytes {
        self.0.original_bytes()
    }

    /// The hash by which accounts name it.
    pub fn hash(&self) -> B256 {
        self.0.hash_slow()
    }
}

impl From<Code> for Bytecode {
    fn from(code: Code) -> Self {
        code.0
    }
}

/// One word of the state: the unit that a part claims.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// A slot of a contract's storage.
    Slot(Address, U256),
    /// An account's balance.
    Balance(Address),
    /// An account's nonce.
    Nonce(Address),
    /// The hash of an account's code, or zero if it has none.
    Code(Address),
}

/// What a call has changed. Apply it to the world before the next call. Each list is sorted, and has no repeats.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Changes {
    /// Accounts with their new values. `None` is empty.
    pub accounts: Vec<(Address, Option<Account>)>,
    /// Slots with their new values.
    pub slots: Vec<SlotChange>,
    /// Code that has been deployed, by its hash. The world may have some of it already.
    pub code: Vec<(B256, Code)>,
}

/// A slot's new value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotChange {
    /// The contract.
    pub address: Address,
    /// The slot.
    pub slot: U256,
    /// Zero is empty.
    pub value: U256,
}

/// A world in memory, for tests.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryWorld {
    /// The accounts that are not empty.
    pub accounts: HashMap<Address, Account>,
    /// The slots that are not zero.
    pub slots: HashMap<(Address, U256), U256>,
    /// All code, by its hash.
    pub code: BTreeMap<B256, Code>,
}

impl MemoryWorld {
    /// Makes `address` a contract.
    pub fn set_code(&mut self, address: Address, bytes: Bytes) {
        let code = Code::new(bytes);
        let account = self.accounts.entry(address).or_default();
        (account.nonce, account.code_hash) = (1, code.hash());
        self.code.insert(account.code_hash, code);
    }

    /// Sets a balance.
    pub fn set_balance(&mut self, address: Address, balance: U256) {
        self.set_account(address, Account { balance, ..self.account(address).unwrap_or_default() });
    }

    /// Sets an account, or removes an empty one.
    pub fn set_account(&mut self, address: Address, account: Account) {
        if account.is_empty() {
            self.accounts.remove(&address);
        } else {
            self.accounts.insert(address, account);
        }
    }

    /// Sets a slot.
    pub fn set_slot(&mut self, address: Address, slot: U256, value: U256) {
        if value.is_zero() {
            self.slots.remove(&(address, slot));
        } else {
            self.slots.insert((address, slot), value);
        }
    }

    /// Applies what a call has changed.
    pub fn apply(&mut self, changes: &Changes) {
        for (address, account) in &changes.accounts {
            self.set_account(*address, account.unwrap_or_default());
        }
        for change in &changes.slots {
            self.set_slot(change.address, change.slot, change.value);
        }
        self.code.extend(changes.code.iter().cloned());
    }
}

impl World for MemoryWorld {
    fn account(&self, address: Address) -> Option<Account> {
        self.accounts.get(&address).copied()
    }

    fn slot(&self, address: Address, slot: U256) -> U256 {
        self.slots.get(&(address, slot)).copied().unwrap_or_default()
    }

    fn code(&self, hash: B256) -> Code {
        self.code.get(&hash).cloned().unwrap_or_default()
    }

    /// It has no blocks, so it makes a hash from the number.
    fn block_hash(&self, number: u64) -> B256 {
        keccak256(number.to_be_bytes())
    }

    fn state_bytes(&self) -> u64 {
        let code: usize = self.code.values().map(|code| code.0.len()).sum();
        self.accounts.len() as u64 * ACCOUNT_BYTES + self.slots.len() as u64 * SLOT_BYTES + code as u64
    }
}
