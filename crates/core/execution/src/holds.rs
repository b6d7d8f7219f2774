//! What open parts hold, and how the state looks to someone who does not know their fate.

use bytes::Bytes;
use hashbrown::HashMap;
use sb_protocol::sabotage::Bug;
use serde::{Deserialize, Serialize};

use crate::{Effect, Effects, Key, MAX_CELL_BYTES};

/// The values that a counter may turn out to have.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// If every open debit lands, and no open credit but what those debits have borrowed.
    pub low: u64,
    /// If every open credit lands, and no open debit.
    pub high: u64,
}

/// A cell, and the open parts' claims on it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellView {
    /// Its settled value. A cell that is not stored is empty.
    pub value: Bytes,
    /// What open parts would write. They all agree.
    pub open_write: Option<Bytes>,
    /// Whether an open part relies on its value.
    pub open_read: bool,
}

impl CellView {
    /// Its value, if that is the same whichever way the open parts go.
    pub fn certain(&self) -> Option<&Bytes> {
        self.open_write.as_ref().is_none_or(|written| *written == self.value).then_some(&self.value)
    }
}

/// One key's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum View {
    /// That of a counter.
    Counter(Range),
    /// That of a cell.
    Cell(Box<CellView>),
}

impl View {
    /// Whether it can be the state of `key`.
    pub fn fits(&self, key: &Key) -> bool {
        match self {
            Self::Counter(range) => !key.is_cell() && range.low <= range.high,
            Self::Cell(cell) => {
                key.is_cell()
                    && cell.open_write.iter().chain([&cell.value]).all(|it| it.len() <= MAX_CELL_BYTES)
            }
        }
    }

    /// Whether no open part can change it.
    pub fn is_certain(&self) -> bool {
        match self {
            Self::Counter(range) => range.low == range.high,
            Self::Cell(cell) => cell.certain().is_some(),
        }
    }
}

/// A ledger's state with its holds, or a builder's copy of some of it.
pub trait State {
    /// The counter `key`.
    fn counter(&self, key: &Key) -> Range;

    /// The same, for a part that will have added `delta` to it in all, and may not raise it above `ceiling`.
    fn counter_to_change(&self, key: &Key, _delta: i128, _ceiling: u64) -> Range {
        self.counter(key)
    }

    /// The cell `key`.
    fn cell(&self, key: &Key) -> CellView;

    /// Whichever of the two `key` is.
    fn view(&self, key: &Key) -> View {
        if key.is_cell() { View::Cell(Box::new(self.cell(key))) } else { View::Counter(self.counter(key)) }
    }
}

#[derive(Debug, Clone, Default)]
struct CounterHold {
    debits: u64,
    credits: u64,
}

#[derive(Debug, Clone, Default)]
struct CellHold {
    readers: u64,
    writers: u64,
    written: Bytes,
}

/// The sum of the open parts' effects.
#[derive(Debug, Clone, Default)]
pub struct Holds {
    counters: HashMap<Key, CounterHold>,
    cells: HashMap<Key, CellHold>,
}

impl Holds {
    /// Counts a part as open.
    pub fn hold(&mut self, effects: &Effects) {
        self.adjust(effects, |total, amount| *total += amount);
    }

    /// Counts it as open no longer.
    pub fn release(&mut self, effects: &Effects) {
        self.adjust(effects, |total, amount| *total -= amount);
    }

    /// Counts no part as open.
    pub fn clear(&mut self) {
        self.counters.clear();
        self.cells.clear();
    }

    /// The `settled` state under these holds.
    pub fn over<'a>(&'a self, settled: &'a impl State) -> impl State + 'a {
        Held { holds: self, settled }
    }

    fn adjust(&mut self, effects: &Effects, change: impl Fn(&mut u64, u64)) {
        for (key, effect) in effects {
            match effect {
                &Effect::Add(delta) => update(&mut self.counters, key, |hold| {
                    change(
                        if delta < 0 { &mut hold.debits } else { &mut hold.credits },
                        delta.unsigned_abs(),
                    );
                    hold.debits + hold.credits
                }),
                Effect::Read => update(&mut self.cells, key, |hold| {
                    change(&mut hold.readers, 1);
                    hold.readers + hold.writers
                }),
                Effect::Write(value) => update(&mut self.cells, key, |hold| {
                    change(&mut hold.writers, 1);
                    hold.written = value.clone();
                    hold.readers + hold.writers
                }),
            }
        }
    }

    /// Has the open parts that write `key` write `value` instead, and says whether there are any.
    pub fn overwrite(&mut self, key: &Key, value: &Bytes) -> bool {
        let hold = self.cells.get_mut(key).filter(|hold| hold.writers > 0);
        hold.map(|hold| hold.written = value.clone()).is_some()
    }

    /// How many keys are held.
    pub fn keys_held(&self) -> usize {
        self.counters.len() + self.cells.len()
    }

    /// The keys that are held, in no fixed order.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        self.counters.keys().chain(self.cells.keys())
    }

    /// Widens the range of the counter `key` by what is held.
    pub fn over_counter(&self, key: &Key, settled: Range) -> Range {
        let Some(hold) = self.counters.get(key) else { return settled };
        let high = settled.high + hold.credits;
        let low = if Bug::SpendOpenCredit.is_planted() { high } else { settled.low };
        // A single may have taken what only the exact `Fates` show to be there.
        Range { low: low.saturating_sub(hold.debits), high }
    }

    /// Adds what is held to the claims on the cell `key`.
    pub fn over_cell(&self, key: &Key, mut settled: CellView) -> CellView {
        if let Some(hold) = self.cells.get(key) {
            settled.open_read |= hold.readers > 0;
            if hold.writers > 0 {
                settled.open_write = Some(hold.written.clone());
            }
        }
        settled
    }
}

struct Held<'a, S> {
    holds: &'a Holds,
    settled: &'a S,
}

impl<S: State> State for Held<'_, S> {
    fn counter(&self, key: &Key) -> Range {
        self.holds.over_counter(key, self.settled.counter(key))
    }

    fn cell(&self, key: &Key) -> CellView {
        self.holds.over_cell(key, self.settled.cell(key))
    }
}

/// Changes the hold on `key`, and drops it if `change` says that nothing is left.
fn update<H: Default>(holds: &mut HashMap<Key, H>, key: &Key, change: impl FnOnce(&mut H) -> u64) {
    if change(holds.entry(*key).or_default()) == 0 {
        holds.remove(key);
    }
}
