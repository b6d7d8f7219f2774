//! A machine that uses every structure, a random log for it, and a model of what it should hold.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sb_store::{Found, Id, IdIndex, Key, PackedStatus, RecordLog, Store, StoreError, StreamId, Table};

pub(crate) type Random = ChaCha8Rng;

const GENESIS_ACCOUNTS: u64 = 30;

pub(crate) fn key(number: u64) -> Key {
    let mut key = [7; 24];
    key[8..16].copy_from_slice(&number.to_be_bytes());
    key
}

pub(crate) fn id(expiry_s: u32, random: &mut Random) -> Id {
    let mut id: Id = random.random();
    id[..4].copy_from_slice(&expiry_s.to_be_bytes());
    id
}

fn genesis() -> impl Iterator<Item = (Key, u64)> {
    (0..GENESIS_ACCOUNTS).map(|number| (key(number), 1_000))
}

#[derive(Clone)]
pub(crate) enum Command {
    SetCounter(Key, u64),
    SetCell(Key, Bytes),
    /// From both tables.
    Remove(Key),
    Put(u64, Bytes),
    Insert(Id, PackedStatus),
    Shorten,
    EndSlot {
        retire_below_s: u32,
    },
    Prune {
        key: u64,
        expiry_s: u32,
    },
}

pub(crate) fn random_log(seed: u64, length: usize) -> Vec<Command> {
    let random = &mut Random::seed_from_u64(seed);
    let (mut height, mut now_s) = (0u64, 100u32);
    let accounts = random.random_range(1..200);
    let bytes = |random: &mut Random| -> Bytes {
        let length = if random.random_ratio(1, 8) { 2_000 } else { 40 };
        (0..random.random_range(0..length)).map(|_| random.random::<u8>()).collect()
    };
    let command = |_| match random.random_range(0..100) {
        0..8 => Command::Remove(key(random.random_range(0..accounts.max(GENESIS_ACCOUNTS)))),
        8..35 => {
            let value = random.random::<u64>() >> random.random_range(0..64);
            Command::SetCounter(key(random.random_range(0..accounts)), value)
        }
        35..40 => Command::SetCell(key(random.random_range(0..10)), bytes(random)),
        40..52 => {
            height += random.random_range(1..4);
            Command::Put(height, bytes(random))
        }
        52..55 => Command::Put(height.saturating_sub(random.random_range(0..20)), bytes(random)),
        55..90 => Command::Insert(id(now_s - 3 + random.random_range(0..10), random), random.random()),
        90..99 => {
            now_s += if random.random_ratio(1, 30) { 86_400 } else { random.random_range(0..2) };
            Command::EndSlot { retire_below_s: now_s }
        }
        _ => Command::Prune {
            key: (height + 2).saturating_sub(random.random_range(0..60)),
            expiry_s: now_s - random.random_range(0..15),
        },
    };
    (0..length).map(command).collect()
}

/// That log, but that its id index is shortened on the way, and that rows of its ids differ only in expiry and hash.
pub(crate) fn shortened_log(seed: u64, length: usize) -> Vec<Command> {
    let (mut log, random) = (random_log(seed, length), &mut Random::seed_from_u64(seed));
    let mut kind = (0, [0; 8]);
    for command in &mut log {
        let Command::Insert(id, mark) = command else { continue };
        if random.random_ratio(1, 6) {
            kind = (random.random_range(0..2), [random.random_range(0..3); 8]);
        }
        ([id[4], id[5]], *mark) = ([kind.0; 2], kind.1);
    }
    (0..2).for_each(|_| log[random.random_range(0..length)] = Command::Shorten);
    log
}

pub(crate) struct Machine {
    counters: Table<u64>,
    cells: Table<Bytes>,
    record_log: RecordLog,
    id_index: IdIndex,
}

impl Machine {
    pub(crate) fn genesis(store: &mut Store) -> Result<Self, StoreError> {
        let mut machine = Self::open(store)?;
        machine.counters.load(store, genesis());
        Ok(machine)
    }

    pub(crate) fn open(store: &mut Store) -> Result<Self, StoreError> {
        Ok(Self {
            counters: Table::open(store, StreamId(0))?,
            cells: Table::open(store, StreamId(4))?,
            record_log: RecordLog::open(store, StreamId(8))?,
            id_index: IdIndex::open(store, StreamId(12))?,
        })
    }

    pub(crate) fn apply(&mut self, store: &mut Store, command: &Command) {
        match command.clone() {
            Command::SetCounter(key, value) => _ = self.counters.set(store, key, value),
            Command::SetCell(key, value) => _ = self.cells.set(store, key, value),
            Command::Remove(key) => _ = (self.counters.remove(store, &key), self.cells.remove(store, &key)),
            Command::Put(key, record) => self.record_log.put(store, key, record),
            Command::Insert(id, mark) => self.id_index.insert(store, id, mark),
            Command::Shorten => self.id_index.shorten(store),
            Command::EndSlot { retire_below_s } => {
                self.counters.tidy(store);
                self.cells.tidy(store);
                self.id_index.retire_below(store, retire_below_s);
            }
            Command::Prune { key, expiry_s } => {
                self.record_log.prune_below(store, key);
                self.id_index.prune_below(store, expiry_s.into());
            }
        }
    }

    /// Panics at a wrong answer. Stops at the first read that fails.
    pub(crate) fn check(&self, store: &Store, log: &[Command]) -> Result<(), StoreError> {
        let model = Model::after(log);
        assert_eq!((self.counters.len(), self.cells.len()), (model.counters.len(), model.cells.len()));
        for key in (0..201).map(key) {
            assert_eq!(self.counters.get(&key), model.counters.get(&key));
            assert_eq!(self.cells.get(&key), model.cells.get(&key));
        }
        let record_log = self.record_log.reader(store);
        for key in 0..model.records.last_key_value().map_or(0, |(key, _)| *key) + 3 {
            assert_eq!(
                record_log.get(key)?,
                found(key < model.pruned_key, model.records.get(&key)),
                "record {key}"
            );
        }
        let id_index = self.id_index.reader(store);
        let with_strangers = |id: &Id| {
            [usize::MAX, 5, 10].map(|changed| std::array::from_fn(|at| id[at] ^ u8::from(at == changed)))
        };
        for id in model.marks.keys().flat_map(with_strangers) {
            let expiry_s = u32::from_be_bytes(*id.first_chunk().unwrap());
            assert_eq!(self.id_index.is_retired(&id), expiry_s < model.retired_s);
            match self.id_index.is_retired(&id) {
                true => {
                    assert_eq!(id_index.get(&id)?, found(expiry_s < model.pruned_s, model.marks.get(&id)))
                }
                false => assert_eq!(self.id_index.recent(&id), model.marks.get(&id).copied()),
            }
        }
        Ok(())
    }
}

fn found<T: Clone>(is_pruned: bool, value: Option<&T>) -> Found<T> {
    if is_pruned { Found::Pruned } else { value.cloned().map_or(Found::Absent, Found::Present) }
}

#[derive(Default)]
struct Model {
    counters: BTreeMap<Key, u64>,
    cells: BTreeMap<Key, Bytes>,
    records: BTreeMap<u64, Bytes>,
    marks: BTreeMap<Id, PackedStatus>,
    retired_s: u32,
    pruned_key: u64,
    pruned_s: u32,
}

impl Model {
    fn after(log: &[Command]) -> Self {
        let mut model = Self { counters: genesis().collect(), ..Self::default() };
        for command in log.iter().cloned() {
            match command {
                Command::SetCounter(key, value) => _ = model.counters.insert(key, value),
                Command::SetCell(key, value) => _ = model.cells.insert(key, value),
                Command::Remove(key) => _ = (model.counters.remove(&key), model.cells.remove(&key)),
                Command::Put(key, record) => _ = model.records.insert(key, record),
                Command::Insert(id, mark) => _ = model.marks.insert(id, mark),
                Command::Shorten => {}
                Command::EndSlot { retire_below_s } => model.retired_s = retire_below_s,
                Command::Prune { key, expiry_s } => {
                    model.pruned_key = model.pruned_key.max(key);
                    model.pruned_s = model.pruned_s.max(expiry_s);
                }
            }
        }
        model
    }
}
