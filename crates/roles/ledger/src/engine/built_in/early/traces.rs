//! What the early singles have done to each key since the cut. The values already show them.

use bytes::Bytes;
use sb_execution::{
    Authority, CellView, Effect, Effects, Holds, Key, MAX_CELL_BYTES, Range, State,
    kinds::Marketplace,
    size::{COUNTER_BYTES, SizedState, cell_bytes},
};
use sb_protocol::sabotage::Bug;
use serde::{Deserialize, Serialize};

use crate::{engine::EarlyShown, state::IndexMap};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Traces {
    counters: IndexMap<Key, Swing>,
    cells: IndexMap<Key, UsedCell>,
}

/// A cell that the singles have read or written.
#[derive(Clone, Serialize, Deserialize)]
struct UsedCell {
    /// What the chain has before the first of them.
    before: Bytes,
    /// Whether they have read that. If not, the first has written over it, and succeeds whatever a part leaves there.
    is_relied_on: bool,
    is_written: bool,
}

/// How a counter has moved. Parts shift all of its way alike, so this is relative to its present value.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Swing {
    /// How much more it has than without the singles.
    net: i64,
    /// How far it has been below its present value, and above it.
    below: u64,
    above: u64,
    /// Whether a single has relied on a ceiling of its rules.
    is_capped: bool,
    /// The most that its present value may become, if each single is to stay under the ceiling that it has met.
    /// A checkpoint has it apart, as one of the [`Ceilings`].
    #[serde(skip)]
    ceiling: Option<u64>,
}

/// Each [`Swing::ceiling`], with its counter's place in the traces. Format 11 has none.
pub(crate) type Ceilings = Vec<(usize, u64)>;

impl Traces {
    pub(crate) fn is_empty(&self) -> bool {
        self.counters.is_empty() && self.cells.is_empty()
    }

    /// Makes it quicker to look up or add these few `keys`, as [`sb_protocol::CheckedBundle::warm`] does.
    pub(crate) fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        if !self.counters.is_empty() {
            std::hint::black_box(keys.filter(|&key| self.counters.contains_key(key)).count());
        }
    }

    pub(crate) fn ceilings(&self) -> Ceilings {
        self.counters.values().enumerate().filter_map(|(at, swing)| Some((at, swing.ceiling?))).collect()
    }

    pub(crate) fn with_ceilings(mut self, ceilings: Ceilings) -> Self {
        ceilings.into_iter().for_each(|(at, ceiling)| self.counters[at].ceiling = Some(ceiling));
        self
    }

    /// Call it before the `effects` are applied to the `values`. The `ceilings` are those of the single's
    /// [`Reliance`](sb_execution::Reliance). Unless it `keeps_ceilings`, it notes only which counters have one.
    pub(super) fn add(
        &mut self,
        values: &impl State,
        effects: &Effects,
        ceilings: &[(Key, u64)],
        keeps_ceilings: bool,
    ) {
        for (key, effect) in effects {
            if let &Effect::Add(delta) = effect {
                let Swing { net, below, above, is_capped, ceiling } = self.counters.entry(*key).or_default();
                let met = ceilings.iter().filter(|it| it.0 == *key).map(|it| it.1).min();
                let least = [*ceiling, met.filter(|_| keeps_ceilings)].into_iter().flatten().min();
                *ceiling = least.map(|it| it.saturating_add_signed(delta));
                (*below, *above) = (below.saturating_add_signed(delta), above.saturating_add_signed(-delta));
                (*net, *is_capped) = (*net + delta, *is_capped || met.is_some());
            } else {
                let is_read = *effect == Effect::Read;
                let first_use =
                    || UsedCell { before: values.cell(key).value, is_relied_on: is_read, is_written: false };
                self.cells.entry(*key).or_insert_with(first_use).is_written |= !is_read;
            }
        }
    }

    /// Call it for each part that lands. The chain has its writes before the singles.
    pub(crate) fn note_landed(&mut self, effects: &Effects) {
        for (key, effect) in effects {
            if let Effect::Write(value) = effect
                && let Some(cell) = self.cells.get_mut(key)
            {
                cell.before = value.clone();
            }
        }
    }

    /// Keeps room for twice what this slot has brought.
    pub(super) fn clear(&mut self) {
        self.counters.shrink_to(2 * self.counters.len());
        self.counters.clear();
        self.cells = IndexMap::default();
    }

    /// How far the state's size may be from the present one, at any point of the chain from here to the last early single.
    pub(super) fn unsure_bytes(&self) -> u64 {
        self.counters.len() as u64 * COUNTER_BYTES
            + self.cells.len() as u64 * cell_bytes(&[0; MAX_CELL_BYTES])
    }

    /// The `present` state, with the early singles as they are to be `shown`.
    pub(crate) fn over<'a, S: SizedState>(
        &'a self,
        present: &'a S,
        shown: EarlyShown,
    ) -> impl SizedState + 'a {
        Traced { traces: self, present, shown }
    }

    pub(super) fn over_counter(&self, key: &Key, present: Range, shown: EarlyShown) -> Range {
        let Some(&Swing { net, below, above, is_capped, .. }) = self.counters.get(key) else {
            return present;
        };
        let undone = |value: u64| value.saturating_add_signed(-net);
        let low = match shown {
            EarlyShown::Undone => undone(present.low),
            _ if Bug::SpendEarlyCredit.is_planted() => return present,
            _ => present.low.saturating_sub(below),
        };
        let high = match shown {
            _ if Bug::FailByEarlyDebit.is_planted() && net < 0 => present.high,
            EarlyShown::Undone => undone(present.high),
            EarlyShown::InTheWay if !is_capped => undone(present.high),
            _ => present.high + above,
        };
        Range { low: low.min(high), high }
    }
}

struct Traced<'a, S> {
    traces: &'a Traces,
    present: &'a S,
    shown: EarlyShown,
}

impl<S: SizedState> State for Traced<'_, S> {
    fn counter(&self, key: &Key) -> Range {
        self.traces.over_counter(key, self.present.counter(key), self.shown)
    }

    fn counter_to_change(&self, key: &Key, delta: i128, own_ceiling: u64) -> Range {
        let present = self.present.counter(key);
        let range = self.traces.over_counter(key, present, self.shown);
        let is_over = |ceiling: u64| i128::from(present.high) + delta > ceiling.into();
        let is_in_the_way = delta > 0
            && self.shown != EarlyShown::Undone
            && self.traces.counters.get(key).and_then(|swing| swing.ceiling).is_some_and(is_over);
        // A counter that may be full makes the part depend on the singles, and never makes it fail.
        if is_in_the_way { Range { high: range.high.max(own_ceiling), ..range } } else { range }
    }

    fn cell(&self, key: &Key) -> CellView {
        let mut cell = self.present.cell(key);
        let is_undone = self.shown == EarlyShown::Undone;
        let Some(used) = self.traces.cells.get(key).filter(|_| !Bug::PartsIgnoreEarlyCells.is_planted())
        else {
            cell.open_read |= !is_undone && *key == Authority::cap() && !self.traces.is_empty();
            return cell;
        };
        // A part may since have taken the last of the items that the listing had before.
        let left =
            |listed| self.traces.over_counter(&listed, self.settled().counter(&listed), EarlyShown::Undone);
        let is_gone = Marketplace::counter_of(key).is_some_and(|listed| left(listed).high == 0);
        let present =
            std::mem::replace(&mut cell.value, if is_gone { Bytes::new() } else { used.before.clone() });
        if !is_undone {
            cell.open_read |= used.is_relied_on;
            // A part may write only what the singles have left, since they would undo anything else.
            if used.is_written {
                cell.open_write = Some(present);
            }
        }
        cell
    }
}

impl<S: SizedState> SizedState for Traced<'_, S> {
    fn settled(&self) -> &dyn State {
        self.present.settled()
    }

    fn settled_bytes(&self) -> u64 {
        self.present.settled_bytes()
    }

    fn unsure_bytes(&self) -> u64 {
        self.traces.unsure_bytes()
    }

    fn holds(&self) -> &Holds {
        self.present.holds()
    }
}
