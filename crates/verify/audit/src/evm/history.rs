//! Every state that an EVM ledger has had.

use alloy_primitives::{Address, B256, U256};
use revm::bytecode::Bytecode;
use sb_eth::genesis::Entry;
use smallvec::SmallVec;

use crate::Map;

/// One word of the state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    Balance(Address),
    Nonce(Address),
    /// Its hash, or zero if there is none.
    Code(Address),
    Slot(Address, U256),
}

#[derive(Debug, Clone, Copy)]
struct Version {
    since: u64,
    value: U256,
}

#[derive(Debug, Default)]
pub(crate) struct History {
    /// Oldest first. A word is zero before its first.
    versions: Map<Key, SmallVec<[Version; 1]>>,
    pub(super) codes: Map<B256, Bytecode>,
}

impl History {
    /// Takes in one piece of the genesis.
    pub(super) fn open(&mut self, entry: Entry) {
        match entry {
            Entry::Slot { address, key, value } => self.write(Key::Slot(address, key), value, 0),
            Entry::Account(account) => {
                self.write(Key::Balance(account.address), account.balance, 0);
                if account.nonce > 0 {
                    self.write(Key::Nonce(account.address), U256::from(account.nonce), 0);
                }
                if !account.code.is_empty() {
                    let code = Bytecode::new_legacy(account.code);
                    let hash = code.hash_slow();
                    self.write(Key::Code(account.address), hash.into(), 0);
                    self.codes.insert(hash, code);
                }
            }
        }
    }

    pub(super) fn write(&mut self, key: Key, value: U256, since: u64) {
        self.versions.entry(key).or_default().push(Version { since, value });
    }

    pub(super) fn value(&self, key: &Key, position: u64) -> U256 {
        self.version(key, position).map_or(U256::ZERO, |version| version.value)
    }

    /// The position since which all of `keys` have been as they are at `position`.
    pub(super) fn last_change(&self, keys: &[Key], position: u64) -> u64 {
        keys.iter().filter_map(|key| self.version(key, position)).map(|it| it.since).max().unwrap_or(0)
    }

    pub(super) fn key_count(&self) -> usize {
        self.versions.len()
    }

    /// The words of the newest state that are not zero.
    pub(super) fn newest(&self) -> impl Iterator<Item = (Key, U256)> {
        let words = self.versions.iter().filter_map(|(&key, versions)| Some((key, versions.last()?.value)));
        words.filter(|(_, value)| !value.is_zero())
    }

    fn version(&self, key: &Key, position: u64) -> Option<&Version> {
        let versions = self.versions.get(key)?;
        versions[..versions.partition_point(|version| version.since <= position)].last()
    }
}
