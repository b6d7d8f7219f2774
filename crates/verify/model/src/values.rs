//! A ledger's state with nothing held, on which its chain is replayed.

use std::collections::BTreeMap;

use sb_execution::{CellView, Effect, Key, Range, State, View};

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Values(pub(crate) BTreeMap<Key, View>);

impl Values {
    pub(crate) fn apply(&mut self, key: Key, effect: Effect) {
        match (self.0.get_mut(&key), effect) {
            (Some(View::Counter(range)), Effect::Add(delta)) => {
                let value = range.low.strict_add_signed(delta);
                *range = Range { low: value, high: value };
            }
            (Some(View::Cell(cell)), Effect::Write(value)) => cell.value = value,
            (_, effect) => assert_eq!(effect, Effect::Read),
        }
    }

    /// Whether what a ledger has `shown` of each key, in order, allows for these values.
    pub(crate) fn agree_with(&self, shown: &[View]) -> bool {
        self.0.keys().zip(shown).all(|(key, shown)| match shown {
            View::Counter(range) => (range.low..=range.high).contains(&self.counter(key).low),
            View::Cell(cell) => {
                [Some(&cell.value), cell.open_write.as_ref()].contains(&Some(&self.cell(key).value))
            }
        })
    }
}

impl State for Values {
    fn counter(&self, key: &Key) -> Range {
        let View::Counter(range) = self.0[key] else { panic!("{key} is a cell") };
        range
    }

    fn cell(&self, key: &Key) -> CellView {
        let View::Cell(cell) = &self.0[key] else { panic!("{key} is a counter") };
        CellView::clone(cell)
    }
}
