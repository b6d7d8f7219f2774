//! What the saved singles may change at the next cut. A bundle that none of them can help need not wait for it to fail.

use hashbrown::{HashMap, HashSet};
use sb_execution::{CellView, Holds, Key, Range, View};
use sb_protocol::{Address, MAX_AMOUNT};

/// An engine fills in whichever fields suit its state. Only the leader keeps one, and no reason becomes false by it.
#[derive(Default)]
pub struct Ahead {
    /// What those singles that succeed as things stand add to each counter, all together. A bundle comes after all of them,
    /// so a credit that another single spends is no help to it.
    pub net: HashMap<Key, i64>,
    /// The other effects that they may have.
    pub holds: Holds,
    /// The keys of those whose effects cannot be told yet.
    pub unsure: HashSet<Key>,
    /// The accounts and contracts that they name.
    pub addresses: HashSet<Address>,
}

impl Ahead {
    /// What the `present` range of the counter `key` becomes with the singles.
    pub(crate) fn over_counter(&self, key: &Key, present: Range) -> Range {
        let net = self.net.get(key).copied().unwrap_or(0);
        let [low, high] = [present.low, present.high].map(|it| it.saturating_add_signed(net));
        self.holds.over_counter(key, Range { low, high })
    }

    /// A view of `key` that covers how it is `in_chain`, how it is at `present` with the early singles, and how it will be.
    pub(crate) fn over(&self, key: &Key, in_chain: &View, present: &View) -> View {
        match (in_chain, present) {
            (View::Counter(_), _) if self.unsure.contains(key) => {
                View::Counter(Range { low: 0, high: MAX_AMOUNT })
            }
            (&View::Counter(in_chain), &View::Counter(present)) => {
                let both = |one: Range, other: Range| Range {
                    low: one.low.min(other.low),
                    high: one.high.max(other.high),
                };
                View::Counter(both(both(in_chain, present), self.over_counter(key, present)))
            }
            (View::Cell(cell), View::Cell(present))
                if self.unsure.contains(key) || cell.value != present.value =>
            {
                let other = if cell.value.is_empty() { vec![0] } else { Vec::new() };
                View::Cell(CellView { open_write: Some(other.into()), ..(**cell).clone() }.into())
            }
            (View::Cell(cell), _) => View::Cell(self.holds.over_cell(key, (**cell).clone()).into()),
            (View::Counter(_), View::Cell(_)) => unreachable!("they are views of one key"),
        }
    }
}
