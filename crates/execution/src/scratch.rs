//! A copy of a few keys of a ledger, to simulate on.

use hashbrown::HashMap;
use sb_protocol::sabotage::Bug;

use crate::{CellView, Effect, Effects, Key, Range, State, View};

/// The keys that some bundles touch, as their ledger reported them.
#[derive(Debug, Default)]
pub struct Scratch(HashMap<Key, View>);

impl Scratch {
    /// A copy from the ledger's answer, unless that does not fit the keys asked for.
    pub fn new(keys: &[Key], views: Vec<View>) -> Option<Self> {
        let fits = keys.len() == views.len()
            && keys.iter().zip(&views).all(|(key, view)| key.is_cell() == matches!(view, View::Cell(_)));
        fits.then(|| Self(keys.iter().copied().zip(views).collect()))
    }

    /// Counts an admitted part as open, for the parts simulated after it.
    pub fn hold(&mut self, effects: &Effects) {
        for (key, effect) in effects {
            match (self.0.get_mut(key).expect("a part touches only the keys it declared"), effect) {
                (View::Counter(range), &Effect::Add(delta)) if delta < 0 => range.low -= delta.unsigned_abs(),
                (View::Counter(range), Effect::Add(delta)) => {
                    range.high += delta.unsigned_abs();
                    range.low += if Bug::SpendOpenCredit.is_planted() { delta.unsigned_abs() } else { 0 };
                }
                (View::Cell(cell), Effect::Read) => cell.open_read = true,
                (View::Cell(cell), Effect::Write(value)) => cell.open_write = Some(value.clone()),
                _ => unreachable!("counters are added to, and cells read and written"),
            }
        }
    }
}

impl State for Scratch {
    fn counter(&self, key: &Key) -> Range {
        let Some(View::Counter(range)) = self.0.get(key) else { panic!("counter {key} was not declared") };
        *range
    }

    fn cell(&self, key: &Key) -> CellView {
        let Some(View::Cell(cell)) = self.0.get(key) else { panic!("cell {key} was not declared") };
        CellView::clone(cell)
    }
}
