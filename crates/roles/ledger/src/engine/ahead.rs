//! What the saved singles may change at the next cut. A bundle that none of them can help need not wait for it to fail.

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use sb_execution::{CellView, Effect, Effects, Key, Range, View};
use sb_protocol::{Address, MAX_AMOUNT};

/// An engine fills in whichever fields suit its state. Only the leader keeps one, and no reason becomes false by it.
#[derive(Default)]
pub struct Ahead {
    counters: HashMap<Key, Shift>,
    /// What they may write. A cell to which they may give two values is `unsure` too.
    written: HashMap<Key, Bytes>,
    /// The keys of those whose effects cannot be told yet.
    pub unsure: HashSet<Key>,
    /// The accounts and contracts that they name.
    pub addresses: HashSet<Address>,
}

/// What the singles add to one counter. Any number of them may compete for it, so the sums saturate.
#[derive(Clone, Copy, Default)]
struct Shift {
    /// Of those that succeed as things stand, all together. A bundle comes after all of them, so a credit that another
    /// single spends is no help to it.
    net: i64,
    /// Of the others.
    debits: u64,
    credits: u64,
}

impl Ahead {
    /// Adds a single that has these `effects` if it lands. Whether it does `is_sure`, or hangs on other transactions.
    pub(crate) fn add(&mut self, effects: Effects, is_sure: bool) {
        for (key, effect) in effects {
            match effect {
                Effect::Add(delta) => {
                    let Shift { net, debits, credits } = self.counters.entry(key).or_default();
                    if is_sure {
                        *net = net.saturating_add(delta);
                    } else {
                        let sum = if delta < 0 { debits } else { credits };
                        *sum = sum.saturating_add(delta.unsigned_abs());
                    }
                }
                Effect::Write(value) => {
                    let is_second = self.written.insert(key, value.clone()).is_some_and(|it| it != value);
                    self.unsure.extend(is_second.then_some(key));
                }
                Effect::Read => {}
            }
        }
    }

    /// What the `present` range of the counter `key` becomes with the singles.
    pub(crate) fn over_counter(&self, key: &Key, present: Range) -> Range {
        let Some(&Shift { net, debits, credits }) = self.counters.get(key) else { return present };
        let [low, high] = [present.low, present.high].map(|it| it.saturating_add_signed(net));
        let high = high.saturating_add(credits).min(MAX_AMOUNT);
        Range { low: low.saturating_sub(debits).min(high), high }
    }

    /// The same for a cell.
    pub(crate) fn over_cell(&self, key: &Key, present: CellView) -> CellView {
        let written = self.written.get(key).filter(|_| present.certain().is_some());
        CellView { open_write: written.cloned().or(present.open_write), ..present }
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
            // A bundle that waits comes after all the early singles, so a value that they have put back is no help to it.
            (View::Cell(cell), View::Cell(present))
                if self.unsure.contains(key) || cell.value != present.value =>
            {
                let other = if cell.value.is_empty() { vec![0] } else { Vec::new() };
                View::Cell(CellView { open_write: Some(other.into()), ..(**cell).clone() }.into())
            }
            (View::Cell(cell), _) => View::Cell(self.over_cell(key, (**cell).clone()).into()),
            (View::Counter(_), View::Cell(_)) => unreachable!("they are views of one key"),
        }
    }
}
