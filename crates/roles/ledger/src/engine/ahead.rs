//! What the saved singles may change at the next cut. A bundle that none of them can help need not wait for it to fail.

use hashbrown::HashSet;
use sb_execution::{CellView, Holds, Key, Range, View};
use sb_protocol::{Address, MAX_AMOUNT};

/// An engine fills in whichever fields suit its state. Only the leader keeps one, and no answer becomes wrong by it.
#[derive(Default)]
pub struct Ahead {
    /// The effects that those singles may have.
    pub holds: Holds,
    /// The keys of those whose effects cannot be told yet.
    pub unsure: HashSet<Key>,
    /// The accounts and contracts that they name.
    pub addresses: HashSet<Address>,
}

impl Ahead {
    /// What the present `view` of `key` becomes if the singles count as holds.
    pub(crate) fn over(&self, key: &Key, view: &View) -> View {
        match (view, self.unsure.contains(key)) {
            (View::Counter(_), true) => View::Counter(Range { low: 0, high: MAX_AMOUNT }),
            (&View::Counter(range), false) => View::Counter(self.holds.over_counter(key, range)),
            (View::Cell(cell), _) if cell.certain().is_none() => view.clone(),
            (View::Cell(cell), true) => {
                let other = if cell.value.is_empty() { vec![0] } else { Vec::new() };
                View::Cell(CellView { open_write: Some(other.into()), ..(**cell).clone() }.into())
            }
            (View::Cell(cell), false) => View::Cell(self.holds.over_cell(key, (**cell).clone()).into()),
        }
    }
}
