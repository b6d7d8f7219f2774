//! A ledger's counters and cells, and the holds on them.

use bytes::Bytes;
use sb_execution::{
    CellView, Effect, Effects, Holds, Key, Opening, Range, References, State,
    kinds::{Marketplace, Seat},
    size::{COUNTER_BYTES, SizedState, cell_bytes},
};
use sb_group::FIRST_FREE_STREAM;
use sb_protocol::{BundleId, Hash, Hasher, sabotage::Bug, wire};
use sb_store::{Store, StoreError, StreamId, Table};

use super::{
    early::Traces,
    followed::Followed,
    references::{Remembered, Sweep},
};
use crate::engine::EarlyShown;

/// The settled values, as [`State`] without any holds. What is empty is not stored.
pub(super) struct Values {
    counters: Table<u64>,
    cells: Table<Bytes>,
    pub(super) references: Remembered,
    /// When the slot of the last cut began, in seconds since 1970. Reserved seats lapse by it.
    pub(super) time_s: u32,
    /// Whether those that open parts reserve do so too, and a lapsed cart shows its end. See [`sb_protocol::format::since::OPEN_CARTS_LAPSE`].
    pub(super) lapses_open_carts: bool,
    /// The size of all the cells.
    cells_bytes: u64,
    /// Each key written since [`Values::fold_writes`], followed by its new value.
    writes: Vec<u8>,
    pub(super) followed: Followed,
}

impl Values {
    pub(super) fn open(store: &mut Store, sweep: Sweep) -> Result<Self, StoreError> {
        let counters = Table::open(store, StreamId(FIRST_FREE_STREAM))?;
        let cells = Table::open(store, StreamId(FIRST_FREE_STREAM + 4))?;
        let references = Remembered::open(store, StreamId(FIRST_FREE_STREAM + 1), sweep)?;
        Ok(Self {
            counters,
            references,
            time_s: 0,
            lapses_open_carts: false,
            cells_bytes: size_of_all(&cells),
            cells,
            writes: Vec::new(),
            followed: Followed::default(),
        })
    }

    pub(super) fn load(&mut self, store: &mut Store, Opening { counters, cells }: Opening) {
        self.counters
            .load(store, counters.filter(|&(_, value)| value > 0).map(|(key, value)| (key.0, value)));
        let cells = cells.into_iter().filter(|(_, value)| !value.is_empty());
        self.cells.load(store, cells.map(|(key, value)| (key.0, value)));
        self.cells_bytes = size_of_all(&self.cells);
    }

    pub(super) fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.counters.warm(keys.filter(|key| !key.is_cell()).map(|key| &key.0));
    }

    /// Lands the effects of the bundle `id`, which were admitted under the holds.
    pub(super) fn apply(&mut self, store: &mut Store, id: &BundleId, effects: &Effects) {
        let mut empty_listings = Vec::new();
        for (key, effect) in effects {
            match effect {
                Effect::Read => {}
                Effect::Add(_) if References::has_counter(key) => {
                    if *key != References::count() {
                        self.references.insert(store, key, *id);
                        self.note_write(key, 1, &[]);
                    }
                }
                &Effect::Add(delta) => {
                    let value = self.counter(key).low.checked_add_signed(delta).unwrap_or_else(|| {
                        assert!(Bug::any_planted(Bug::ALL), "an admitted debit is covered");
                        0
                    });
                    if value == 0 {
                        self.counters.remove(store, &key.0);
                        empty_listings.extend(Marketplace::listing_of(key));
                    } else {
                        self.counters.set(store, key.0, value);
                    }
                    self.note_write(key, value, &[]);
                }
                Effect::Write(value) => self.write(store, key, value),
            }
        }
        empty_listings.iter().for_each(|listing| self.write(store, listing, &Bytes::new()));
    }

    fn write(&mut self, store: &mut Store, key: &Key, value: &Bytes) {
        let old = match value.is_empty() {
            true => self.cells.remove(store, &key.0),
            false => self.cells.set(store, key.0, value.clone()),
        };
        self.cells_bytes = self.cells_bytes + cell_bytes(value) - cell_bytes(&old.unwrap_or_default());
        self.note_write(key, value.len() as u64, value);
    }

    fn note_write(&mut self, key: &Key, number: u64, bytes: &[u8]) {
        self.followed.note_write(key);
        self.writes.extend_from_slice(&key.0);
        self.writes.extend_from_slice(&number.to_be_bytes());
        self.writes.extend_from_slice(bytes);
    }

    /// Extends `digest` to cover the writes made since the last call.
    pub(super) fn fold_writes(&mut self, digest: &mut Hash) {
        if !self.writes.is_empty() {
            *digest = Hasher::new("effects").bytes(&digest.0).bytes(&self.writes).finish();
            self.writes.clear();
        }
    }

    /// These values under `holds`.
    pub(super) fn under<'a>(&'a self, holds: &'a Holds) -> impl State + 'a {
        UnderHolds { values: self, holds }
    }

    pub(super) fn keys_stored(&self) -> usize {
        self.counters.len() + self.cells.len()
    }

    pub(super) fn tidy(&mut self, store: &mut Store) {
        self.counters.tidy(store);
        self.cells.tidy(store);
    }
}

fn size_of_all(cells: &Table<Bytes>) -> u64 {
    cells.iter().map(|(_, value)| cell_bytes(value)).sum()
}

impl State for Values {
    fn counter(&self, key: &Key) -> Range {
        let value = match References::has_counter(key) {
            true => self.references.counter(key),
            false => self.counters.get(&key.0).copied().unwrap_or(0),
        };
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        let value = match References::used_by(key) {
            Some(uses) => self.references.user(&uses).map(|id| wire::encode(&id).into()),
            None => self.cells.get(&key.0).map(|value| self.shown(key, value.clone())),
        };
        CellView { value: value.unwrap_or_default(), ..CellView::default() }
    }
}

impl Values {
    /// How a cell's stored `value` is shown.
    fn shown(&self, key: &Key, value: Bytes) -> Bytes {
        let value = Seat::shown_at(key, value, self.time_s);
        if self.lapses_open_carts { value } else { Seat::without_end(key, value) }
    }
}

struct UnderHolds<'a> {
    values: &'a Values,
    holds: &'a Holds,
}

impl State for UnderHolds<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.holds.over_counter(key, self.values.counter(key))
    }

    /// What an open part writes is shown as it would be once the part had landed.
    fn cell(&self, key: &Key) -> CellView {
        let mut cell = self.holds.over_cell(key, self.values.cell(key));
        if self.values.lapses_open_carts {
            cell.open_write = cell.open_write.map(|value| self.values.shown(key, value));
        }
        cell
    }
}

/// The settled values under the open parts' holds.
pub(super) struct HeldState {
    pub(super) values: Values,
    pub(super) holds: Holds,
    /// The values include the early singles. Only parts need these.
    pub(super) traces: Traces,
}

impl State for HeldState {
    fn counter(&self, key: &Key) -> Range {
        self.values.under(&self.holds).counter(key)
    }

    fn cell(&self, key: &Key) -> CellView {
        self.values.under(&self.holds).cell(key)
    }
}

impl HeldState {
    /// The state on which a part must succeed.
    pub(super) fn for_parts(&self) -> impl SizedState {
        self.traces.over(self, EarlyShown::AsHolds)
    }
}

impl SizedState for HeldState {
    fn settled(&self) -> &dyn State {
        &self.values
    }

    fn settled_bytes(&self) -> u64 {
        self.values.counters.len() as u64 * COUNTER_BYTES + self.values.cells_bytes
    }

    fn holds(&self) -> &Holds {
        &self.holds
    }
}
