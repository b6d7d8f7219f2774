//! The state in a table and an id index, with a thread for the store's jobs.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use sb_store::{
    Found, Id, IdIndex, Key, Manifest, PackedStatus, Store, StoreConfig, StoreJob, StreamId, Table, Written,
};

use crate::files::Files;

pub(crate) struct State {
    store: Store,
    balances: Table<u64>,
    statuses: IdIndex,
    jobs: Sender<StoreJob>,
    results: Receiver<Written>,
}

impl State {
    pub(crate) fn open(directory: &Path) -> Self {
        std::fs::create_dir_all(directory).unwrap();
        let disk = Arc::new(Files(directory.into()));
        let mut store = match Manifest::read(&*disk).unwrap() {
            Some(manifest) => Store::open(disk, StoreConfig::STANDARD, &manifest).unwrap(),
            None => Store::create(disk, StoreConfig::STANDARD).unwrap(),
        };
        let balances = Table::open(&mut store, StreamId(0)).unwrap();
        let statuses = IdIndex::open(&mut store, StreamId(4)).unwrap();
        let ((jobs, queue), (done, results)) = (mpsc::channel::<StoreJob>(), mpsc::channel());
        std::thread::spawn(move || queue.iter().for_each(|job| done.send(job.run().unwrap()).unwrap()));
        Self { store, balances, statuses, jobs, results }
    }

    pub(crate) fn load(&mut self, accounts: impl Iterator<Item = (Key, u64)>) {
        self.balances.load(&mut self.store, accounts);
    }

    pub(crate) fn balance(&self, key: &Key) -> u64 {
        *self.balances.get(key).unwrap()
    }

    pub(crate) fn set_balance(&mut self, key: Key, balance: u64) {
        self.balances.set(&mut self.store, key, balance);
    }

    pub(crate) fn status(&self, id: &Id) -> Option<PackedStatus> {
        if !self.statuses.is_retired(id) {
            return self.statuses.recent(id);
        }
        match self.statuses.reader(&self.store).get(id).unwrap() {
            Found::Present(mark) => Some(mark),
            Found::Absent | Found::Pruned => None,
        }
    }

    pub(crate) fn set_status(&mut self, id: Id, mark: PackedStatus) {
        self.statuses.insert(&mut self.store, id, mark);
    }

    pub(crate) fn end_slot(&mut self, now_s: u32) {
        self.balances.tidy(&mut self.store);
        self.statuses.retire_below(&mut self.store, now_s);
        self.results.try_iter().for_each(|written| self.store.finish(&written));
        self.store.take_writes().into_iter().for_each(|job| self.jobs.send(job).unwrap());
    }

    pub(crate) fn checkpoint(&mut self) {
        self.jobs.send(self.store.checkpoint("", "")).unwrap();
    }

    pub(crate) fn close(mut self) {
        self.checkpoint();
        drop(self.jobs);
        self.results.iter().for_each(drop);
    }
}
