//! The state that transactions run on: the world, then what this command has landed, then the run's own writes.

use std::{cell::RefCell, collections::BTreeMap, convert::Infallible};

use alloy_primitives::{
    Address, B256, U256,
    map::{AddressMap, HashMap},
};
use revm::{
    Database,
    bytecode::Bytecode,
    state::{AccountInfo, EvmState},
};

use crate::{ACCOUNT_BYTES, Account, Changes, Code, Key, SLOT_BYTES, SlotChange, World};

/// A word that a run has changed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Write {
    pub(crate) key: Key,
    opening: U256,
    closing: U256,
}

/// All that a run has changed, sorted by key.
#[derive(Debug, Clone, Default)]
pub(crate) struct Writes(Vec<Write>);

impl Writes {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Write> {
        self.0.iter()
    }

    /// The word's new value, if it has changed.
    pub(crate) fn get(&self, key: &Key) -> Option<U256> {
        self.0.binary_search_by(|write| write.key.cmp(key)).ok().map(|place| self.0[place].closing)
    }

    /// Adds a word whose key comes after all others, if it has changed.
    pub(super) fn push_in_order(&mut self, key: Key, opening: U256, closing: U256) {
        self.0.extend((opening != closing).then_some(Write { key, opening, closing }));
    }

    /// Merges in the writes of a step, which have been pushed in any order.
    fn merge(&mut self) {
        self.0.sort_by_key(|write| write.key);
        self.0.dedup_by(|later, earlier| {
            let is_same = later.key == earlier.key;
            if is_same {
                earlier.closing = later.closing;
            }
            is_same
        });
        self.0.retain(|write| write.opening != write.closing);
    }
}

/// A run that looks up more accounts or more slots than this is not kept. They are searched one by one.
const MAX_SEEN: usize = 64;

/// All that a run has found in the state.
#[derive(Debug, Default)]
pub(crate) struct Seen {
    pub(crate) accounts: Vec<(Address, Account)>,
    pub(super) slots: Vec<(Address, U256, U256)>,
}

impl Seen {
    pub(super) fn word(&self, key: &Key) -> Option<U256> {
        match *key {
            Key::Slot(address, slot) => self.slot(address, slot),
            Key::Balance(address) | Key::Nonce(address) | Key::Code(address) => {
                self.account(address).map(|account| account.word(key))
            }
        }
    }

    fn account(&self, address: Address) -> Option<Account> {
        self.accounts.iter().find(|it| it.0 == address).map(|it| it.1)
    }

    fn slot(&self, address: Address, slot: U256) -> Option<U256> {
        self.slots.iter().find(|it| it.1 == slot && it.0 == address).map(|it| it.2)
    }

    fn is_whole(&self) -> bool {
        self.accounts.len().max(self.slots.len()) <= MAX_SEEN
    }
}

/// The state during one command.
pub(crate) struct State<'w> {
    pub(super) world: &'w dyn World,
    landed_accounts: AddressMap<Account>,
    landed_slots: HashMap<(Address, U256), U256>,
    landed_code: BTreeMap<B256, Code>,
    /// By how many bytes what has landed has grown the state.
    landed_growth: i64,
    /// What the finished steps of this run have changed.
    pub(crate) writes: Writes,
    /// The slots and balances that this run's outcome depends on, with repeats. No part changes code or a nonce.
    pub(crate) reads: Vec<Key>,
    new_code: Vec<(B256, Code)>,
    pub(super) growth: i64,
    /// Only while a run is being rehearsed.
    seen: Option<RefCell<Seen>>,
}

impl<'w> State<'w> {
    pub(crate) fn new(world: &'w dyn World) -> Self {
        Self {
            world,
            landed_accounts: AddressMap::default(),
            landed_slots: HashMap::default(),
            landed_code: BTreeMap::new(),
            landed_growth: 0,
            writes: Writes::default(),
            reads: Vec::new(),
            new_code: Vec::new(),
            growth: 0,
            seen: None,
        }
    }

    /// Notes from now on what is looked up. What is `assumed` hides the true values.
    pub(super) fn begin_noting(&mut self, assumed: Seen) {
        self.seen = Some(assumed.into());
    }

    /// What has been looked up, unless that was too much.
    pub(super) fn end_noting(&mut self) -> Option<Seen> {
        self.seen.take().map(RefCell::into_inner).filter(Seen::is_whole)
    }

    /// Whether this run has made new code.
    pub(super) fn has_deployed(&self) -> bool {
        !self.new_code.is_empty()
    }

    /// A word's value before this run.
    pub(crate) fn settled(&self, key: &Key) -> U256 {
        match *key {
            Key::Slot(address, slot) => self.settled_slot(address, slot),
            Key::Balance(address) | Key::Nonce(address) | Key::Code(address) => {
                self.settled_account(address).word(key)
            }
        }
    }

    fn settled_slot(&self, address: Address, slot: U256) -> U256 {
        let landed = || self.landed_slots.get(&(address, slot)).copied();
        let look_up = || landed().unwrap_or_else(|| self.world.slot(address, slot));
        let Some(mut seen) = self.seen.as_ref().map(RefCell::borrow_mut) else { return look_up() };
        seen.slot(address, slot).unwrap_or_else(|| {
            let (value, has_room) = (look_up(), seen.is_whole());
            seen.slots.extend(has_room.then_some((address, slot, value)));
            value
        })
    }

    /// An account before this run.
    pub(crate) fn settled_account(&self, address: Address) -> Account {
        let landed = || self.landed_accounts.get(&address).copied();
        let look_up = || landed().or_else(|| self.world.account(address)).unwrap_or_default();
        let Some(mut seen) = self.seen.as_ref().map(RefCell::borrow_mut) else { return look_up() };
        seen.account(address).unwrap_or_else(|| {
            let (account, has_room) = (look_up(), seen.is_whole());
            seen.accounts.extend(has_room.then_some((address, account)));
            account
        })
    }

    /// An account after the finished steps of this run.
    pub(crate) fn account(&self, address: Address) -> Account {
        let mut account = self.settled_account(address);
        if !self.writes.0.is_empty() {
            for (key, _) in account.words(address) {
                self.writes.get(&key).inspect(|word| account.set(&key, *word));
            }
        }
        account
    }

    /// Forgets the last run.
    pub(crate) fn begin_run(&mut self) {
        self.writes.0.clear();
        self.reads.clear();
        self.new_code.clear();
        self.growth = 0;
    }

    /// Takes what one step has changed out of revm's journal.
    pub(crate) fn absorb(&mut self, changed: &mut EvmState) {
        let of = |info: &AccountInfo| Account {
            nonce: info.nonce,
            balance: info.balance,
            code_hash: info.code_hash,
        };
        let growth = |was_empty: bool, is_empty: bool, bytes: u64| {
            (i64::from(was_empty) - i64::from(is_empty)) * bytes as i64
        };
        for (address, account) in changed.drain() {
            // A contract can destroy itself only in the transaction that creates it, so it leaves no storage behind.
            let is_gone = account.is_selfdestructed();
            let (before, after) =
                (of(&account.original_info()), if is_gone { Account::default() } else { of(&account.info) });
            if before != after {
                for ((key, opening), (_, closing)) in
                    before.words(address).into_iter().zip(after.words(address))
                {
                    self.writes.0.extend((opening != closing).then_some(Write { key, opening, closing }));
                }
                self.growth += growth(before.is_empty(), after.is_empty(), ACCOUNT_BYTES);
            }
            if before.code_hash != after.code_hash {
                let code = account.info.code.clone().expect("revm keeps the code that it has deployed");
                self.growth += code.len() as i64;
                self.new_code.push((after.code_hash, Code(code)));
            }
            for (slot, value) in account.changed_storage_slots().filter(|_| !is_gone) {
                let (opening, closing) = (value.original_value, value.present_value);
                self.writes.0.push(Write { key: Key::Slot(address, *slot), opening, closing });
                // The issuer of a full ledger must be able to raise its cap.
                if address != sb_eth::authority::ADDRESS {
                    self.growth += growth(opening.is_zero(), closing.is_zero(), SLOT_BYTES);
                }
            }
        }
        self.writes.merge();
    }

    /// A word after the finished steps of this run, whose outcome depends on it.
    pub(crate) fn read(&mut self, key: Key) -> U256 {
        self.reads.push(key);
        self.writes.get(&key).unwrap_or_else(|| self.settled(&key))
    }

    /// The size of the state after this run, if the run grows it.
    pub(crate) fn grown_bytes(&self) -> Option<u64> {
        (self.growth > 0)
            .then(|| self.world.state_bytes().saturating_add_signed(self.landed_growth + self.growth))
    }

    /// Makes room for what so many transfers land.
    pub(crate) fn reserve(&mut self, transfers: usize) {
        self.landed_accounts.reserve(transfers);
        self.landed_slots.reserve(2 * transfers);
    }

    /// Lands this run, so that the later runs of this command see it.
    pub(crate) fn land(&mut self) {
        for Write { key, closing, .. } in self.writes.0.drain(..) {
            match key {
                Key::Slot(address, slot) => _ = self.landed_slots.insert((address, slot), closing),
                Key::Balance(address) | Key::Nonce(address) | Key::Code(address) => {
                    let stored = || self.world.account(address).unwrap_or_default();
                    self.landed_accounts.entry(address).or_insert_with(stored).set(&key, closing);
                }
            }
        }
        self.landed_code.extend(self.new_code.drain(..));
        self.landed_growth += std::mem::take(&mut self.growth);
    }

    /// All that has landed. It is sorted, since the maps have a random order and every replica must write the same.
    pub(crate) fn into_changes(self) -> Changes {
        let unless_empty = |account: Account| (!account.is_empty()).then_some(account);
        let mut accounts: Vec<_> =
            self.landed_accounts.into_iter().map(|(address, it)| (address, unless_empty(it))).collect();
        accounts.sort_unstable_by_key(|(address, _)| *address);
        let mut slots: Vec<_> = self
            .landed_slots
            .into_iter()
            .map(|((address, slot), value)| SlotChange { address, slot, value })
            .collect();
        slots.sort_unstable();
        Changes { accounts, slots, code: self.landed_code.into_iter().collect() }
    }
}

impl Database for State<'_> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let account @ Account { nonce, balance, code_hash } = self.account(address);
        Ok((!account.is_empty()).then_some(AccountInfo {
            nonce,
            balance,
            code_hash,
            code: None,
            account_id: None,
        }))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        let new = self.new_code.iter().find(|(new, _)| *new == hash).map(|(_, code)| code);
        Ok(new.or_else(|| self.landed_code.get(&hash)).cloned().unwrap_or_else(|| self.world.code(hash)).0)
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.read(Key::Slot(address, slot)))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.world.block_hash(number))
    }
}
