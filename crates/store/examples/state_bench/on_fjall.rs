//! The same state in an LSM tree. A slot's changes gather in memory and are written as one batch.

use std::path::Path;
use std::thread::JoinHandle;

use fjall::config::PinningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use foldhash::HashMap;
use sb_store::{Id, Key, Mark};

use crate::State;

/// With the default cache, reads are many times slower.
const CACHE_BYTES: u64 = 256 << 20;

pub(crate) struct OnFjall {
    database: Database,
    balances: Keyspace,
    statuses: Keyspace,
    new_balances: HashMap<Key, u64>,
    new_statuses: HashMap<Id, Mark>,
    syncs: Vec<JoinHandle<()>>,
}

impl State for OnFjall {
    fn open(directory: &Path) -> Self {
        let database = Database::builder(directory).cache_size(CACHE_BYTES).open().unwrap();
        let balances = database.keyspace("balances", options).unwrap();
        let statuses = database.keyspace("statuses", options).unwrap();
        let (new_balances, new_statuses, syncs) = Default::default();
        Self { database, balances, statuses, new_balances, new_statuses, syncs }
    }

    fn load(&mut self, accounts: impl Iterator<Item = (Key, u64)>) {
        let mut accounts: Vec<_> = accounts.collect();
        accounts.sort_unstable();
        let mut ingestion = self.balances.start_ingestion().unwrap();
        accounts
            .iter()
            .for_each(|(key, balance)| ingestion.write(&key[..], &balance.to_le_bytes()[..]).unwrap());
        ingestion.finish().unwrap();
    }

    fn balance(&self, key: &Key) -> u64 {
        let stored = || u64::from_le_bytes(self.balances.get(key).unwrap().unwrap()[..].try_into().unwrap());
        self.new_balances.get(key).copied().unwrap_or_else(stored)
    }

    fn set_balance(&mut self, key: Key, balance: u64) {
        self.new_balances.insert(key, balance);
    }

    fn status(&self, id: &Id) -> Option<Mark> {
        let stored = || self.statuses.get(id).unwrap().map(|mark| mark[..].try_into().unwrap());
        self.new_statuses.get(id).copied().or_else(stored)
    }

    fn set_status(&mut self, id: Id, mark: Mark) {
        self.new_statuses.insert(id, mark);
    }

    fn end_slot(&mut self, _now_s: u32) {
        let mut batch = self.database.batch();
        for (key, balance) in self.new_balances.drain() {
            batch.insert(&self.balances, &key[..], &balance.to_le_bytes()[..]);
        }
        for (id, mark) in self.new_statuses.drain() {
            batch.insert(&self.statuses, &id[..], &mark[..]);
        }
        batch.commit().unwrap();
    }

    fn checkpoint(&mut self) {
        let database = self.database.clone();
        self.syncs.push(std::thread::spawn(move || database.persist(PersistMode::SyncData).unwrap()));
    }

    fn close(mut self) {
        self.checkpoint();
        self.syncs.into_iter().for_each(|sync| sync.join().unwrap());
    }
}

/// A large table's filter does not stay in the cache, so unless it is pinned every lookup reads it again.
fn options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true))
}
