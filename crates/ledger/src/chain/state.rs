//! A ledger's counters and cells, and the holds on them.

use bytes::Bytes;
use sb_execution::{CellView, Effect, Effects, Holds, Key, Opening, Range, State};
use sb_protocol::{Hash, Hasher, sabotage::Bug};
use sb_service::FIRST_FREE_STREAM;
use sb_store::{Store, StoreError, StreamId, Table};

/// The settled values, as [`State`] without any holds.
pub(crate) struct Values {
    counters: Table<u64>,
    cells: Table<Bytes>,
    /// Each key written since [`Values::fold_writes`], followed by its new value.
    writes: Vec<u8>,
}

impl Values {
    pub(crate) fn open(store: &mut Store) -> Result<Self, StoreError> {
        Ok(Self {
            counters: Table::open(store, StreamId(FIRST_FREE_STREAM))?,
            cells: Table::open(store, StreamId(FIRST_FREE_STREAM + 4))?,
            writes: Vec::new(),
        })
    }

    pub(crate) fn load(&mut self, store: &mut Store, Opening { counters, cells }: Opening) {
        self.counters.load(store, counters.map(|(key, value)| (key.0, value)));
        self.cells.load(store, cells.into_iter().map(|(key, value)| (key.0, value)));
    }

    pub(crate) fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.counters.warm(keys.filter(|key| !key.is_cell()).map(|key| &key.0));
    }

    /// Lands effects that were admitted under the holds.
    pub(crate) fn apply(&mut self, store: &mut Store, effects: &Effects) {
        for (key, effect) in effects {
            match effect {
                Effect::Read => {}
                &Effect::Add(delta) => {
                    let value = self.counter(key).low.checked_add_signed(delta).unwrap_or_else(|| {
                        assert!(Bug::any_planted(Bug::ALL), "an admitted debit is covered");
                        0
                    });
                    self.counters.set(store, key.0, value);
                    self.note_write(key, value, &[]);
                }
                Effect::Write(value) => {
                    self.cells.set(store, key.0, value.clone());
                    self.note_write(key, value.len() as u64, value);
                }
            }
        }
    }

    fn note_write(&mut self, key: &Key, number: u64, bytes: &[u8]) {
        self.writes.extend_from_slice(&key.0);
        self.writes.extend_from_slice(&number.to_be_bytes());
        self.writes.extend_from_slice(bytes);
    }

    /// Extends `digest` to cover the writes made since the last call.
    pub(crate) fn fold_writes(&mut self, digest: &mut Hash) {
        if !self.writes.is_empty() {
            *digest = Hasher::new("effects").bytes(&digest.0).bytes(&self.writes).finish();
            self.writes.clear();
        }
    }

    pub(crate) fn tidy(&mut self, store: &mut Store) {
        self.counters.tidy(store);
        self.cells.tidy(store);
    }

    pub(crate) fn len(&self) -> usize {
        self.counters.len() + self.cells.len()
    }
}

impl State for Values {
    fn counter(&self, key: &Key) -> Range {
        let value = self.counters.get(&key.0).copied().unwrap_or(0);
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        CellView { value: self.cells.get(&key.0).cloned().unwrap_or_default(), ..CellView::default() }
    }
}

/// The settled values under the open parts' holds.
pub(crate) struct HeldState {
    pub(crate) values: Values,
    pub(crate) holds: Holds,
}

impl State for HeldState {
    fn counter(&self, key: &Key) -> Range {
        self.holds.over_counter(key, self.values.counter(key))
    }

    fn cell(&self, key: &Key) -> CellView {
        self.holds.over_cell(key, self.values.cell(key))
    }
}
