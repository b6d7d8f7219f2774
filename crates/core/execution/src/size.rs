//! The size of a ledger's state, and its cap.
//!
//! What is empty is not stored, and has no size. A part fails as `state_full` if it would leave the
//! state larger than it found it, and larger than the cap. Rule 2 holds for this too: [`Room`] admits
//! only a part that fits whichever way the open parts go, so none can fail when it is settled.

use std::collections::BTreeSet;

use bytes::Bytes;
use sb_protocol::Reason;
use serde::{Deserialize, Serialize};

use crate::{
    Authority, CellView, Effect, Effects, Halt, Holds, Key, MAX_CELL_BYTES, Range, References, State,
    kinds::Marketplace,
};

/// The size of a counter that is not zero: about the memory that it takes.
pub const COUNTER_BYTES: u64 = 48;
/// That of a cell that is not empty, besides the length of its value.
const CELL_BYTES: u64 = 96;
/// The cap is far while the state surely takes no more than this share of it.
const FAR_PERCENT: u64 = 90;

/// The size of a cell with this value.
pub fn cell_bytes(value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { CELL_BYTES + value.len() as u64 }
}

/// The cap, whichever way the open parts go.
pub fn cap_bytes(state: &dyn State) -> Range {
    over_cell(state, &Authority::cap(), |value| {
        u64::from_be_bytes(value.try_into().expect("every ledger has a cap, of eight bytes"))
    })
}

/// A ledger's state, as [`Room`] needs to see it.
pub trait SizedState: State {
    /// The state without its holds.
    fn settled(&self) -> &dyn State;

    /// The size of that.
    fn settled_bytes(&self) -> u64;

    /// How far the size at other points of the chain, at which a part must fit too, may be from that.
    fn unsure_bytes(&self) -> u64 {
        0
    }

    /// The holds.
    fn holds(&self) -> &Holds;
}

/// Keeps count of the room under the cap while one section of a block is run.
///
/// Every part that it admits must be applied, or held, before it is asked about the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Room {
    /// Whether the parts are held. Any of them may then be void, so none makes room for another.
    is_linked: bool,
    size: Range,
    /// `None` after a part has set it.
    cap: Option<Range>,
    /// Until the cap is near, `size` is only a rough bound, which costs no lookups.
    is_near: bool,
}

impl Room {
    /// The room for singles, which are applied at once.
    pub fn for_singles(state: &impl SizedState) -> Self {
        Self { is_linked: false, size: size(state), cap: Some(cap_bytes(state)), is_near: false }
    }

    /// The room for the parts of links. One fails only if it would also fail as the first of them,
    /// on the base, which is a state that really was.
    pub fn for_links(state: &impl SizedState) -> Self {
        Self { is_linked: true, ..Self::for_singles(state) }
    }

    /// The same for one of many rounds. While the cap is far, this looks at none of the keys that the others hold.
    pub fn for_round(state: &impl SizedState) -> Self {
        let most_per_key = COUNTER_BYTES + cell_bytes(&[0; MAX_CELL_BYTES]);
        let doubt = state.holds().keys_held() as u64 * most_per_key + state.unsure_bytes();
        let (settled, cap) = (state.settled_bytes(), cap_bytes(state));
        let size = Range { low: settled.saturating_sub(doubt), high: settled + doubt };
        if size.high > cap.low / 100 * FAR_PERCENT {
            return Self::for_links(state);
        }
        Self { is_linked: true, size, cap: Some(cap), is_near: false }
    }

    /// Takes room for a part that has run on `state` with these `effects`.
    pub fn take(&mut self, state: &impl SizedState, effects: &Effects) -> Result<(), Halt> {
        let cap = *self.cap.get_or_insert_with(|| cap_bytes(state));
        if !self.is_near {
            self.size.high += effects.iter().map(|(key, effect)| most_added(key, effect)).sum::<u64>();
            self.is_near = self.size.high > cap.low;
            if self.is_near {
                let now = size(state);
                self.size = Range { low: if self.is_linked { self.size.low } else { now.low }, ..now };
            }
        }
        if self.is_near {
            self.take_exactly(growth(state, effects), cap)?;
        }
        self.note_cap(effects);
        Ok(())
    }

    /// Takes room for a single that [`Room::take`] has left in doubt, and that fits in every fate.
    pub fn take_anyway(&mut self, state: &impl SizedState, effects: &Effects) {
        let (Range { low, high }, (lower, upper)) = (self.size, growth(state, effects).shift);
        self.size = Range { low: low.saturating_add_signed(lower), high: high.saturating_add_signed(upper) };
        self.note_cap(effects);
    }

    fn note_cap(&mut self, effects: &Effects) {
        if effects.iter().any(|(key, effect)| matches!(effect, Effect::Write(_)) && *key == Authority::cap())
        {
            self.cap = None;
        }
    }

    fn take_exactly(&mut self, Growth { least, most, shift }: Growth, cap: Range) -> Result<(), Halt> {
        let Range { low, high } = self.size;
        // A single lands whichever way the open parts go, so it moves each bound, and widens neither.
        let (lower, upper) = if self.is_linked { (least, most) } else { shift };
        let after = Range { low: low.saturating_add_signed(lower), high: high.saturating_add_signed(upper) };
        if least > 0 && after.low > cap.high {
            return Err(Reason::StateFull.into());
        }
        if most > 0 && after.high > cap.low {
            return Err(Halt::Depends);
        }
        self.size = if self.is_linked { Range { low, high: high.max(after.high) } } else { after };
        Ok(())
    }
}

/// A state of known size in which nothing is open.
struct Settled<'a> {
    state: &'a dyn State,
    bytes: u64,
    holds: Holds,
}

impl State for Settled<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.state.counter(key)
    }

    fn cell(&self, key: &Key) -> CellView {
        self.state.cell(key)
    }
}

impl SizedState for Settled<'_> {
    fn settled(&self) -> &dyn State {
        self.state
    }

    fn settled_bytes(&self) -> u64 {
        self.bytes
    }

    fn holds(&self) -> &Holds {
        &self.holds
    }
}

/// Whether there is room for `effects` in a `state` of so many `bytes`, in which nothing is open.
pub(crate) fn fits(state: &dyn State, bytes: u64, effects: &Effects) -> bool {
    let state = Settled { state, bytes, holds: Holds::default() };
    Room::for_singles(&state).take(&state, effects).is_ok()
}

/// The keys whose size the open parts may change.
pub(crate) fn uncertain_keys(state: &impl SizedState) -> BTreeSet<Key> {
    let measured = state.holds().keys().map(|key| Marketplace::counter_of(key).unwrap_or(*key));
    measured.filter(|key| matches!(key_bytes(state, key), Range { low, high } if low < high)).collect()
}

/// The most that `state` takes if its `uncertain` keys are as in `fate`, and the rest as they are settled.
pub(crate) fn bytes_in(state: &impl SizedState, fate: &dyn State, uncertain: &BTreeSet<Key>) -> u64 {
    let sum = |state| uncertain.iter().map(|key| key_bytes(state, key).high).sum::<u64>();
    state.settled_bytes() + sum(fate) - sum(state.settled())
}

/// What an effect adds if its key is new.
fn most_added(key: &Key, effect: &Effect) -> u64 {
    match effect {
        &Effect::Add(delta) if delta > 0 && !References::has_counter(key) => COUNTER_BYTES,
        Effect::Write(value) => cell_bytes(value),
        _ => 0,
    }
}

/// Bounds on a change of size, in bytes.
#[derive(Default)]
struct Growth {
    least: i64,
    most: i64,
    /// How the least and the most that the keys may take have changed.
    shift: (i64, i64),
}

impl Growth {
    fn add(&mut self, before: Range, after: Range) {
        self.least += after.low as i64 - before.high as i64;
        self.most += after.high as i64 - before.low as i64;
        self.shift.0 += after.low as i64 - before.low as i64;
        self.shift.1 += after.high as i64 - before.high as i64;
    }
}

/// The size of the state, whichever way the open parts go.
fn size(state: &impl SizedState) -> Range {
    let mut growth = Growth::default();
    // A part that lists and delists as many holds the listing, and not the counter that it is measured with.
    let is_not_held = |counter: &Key| state.view(counter).is_certain();
    for &key in state.holds().keys() {
        let key = Marketplace::counter_of(&key).filter(is_not_held).unwrap_or(key);
        growth.add(key_bytes(state.settled(), &key), key_bytes(state, &key));
    }
    let with = |change| state.settled_bytes().strict_add_signed(change);
    let unsure = state.unsure_bytes();
    Range { low: with(growth.least).saturating_sub(unsure), high: with(growth.most) + unsure }
}

/// A listing goes when its counter reaches zero, so it is measured with that, and not by itself.
/// References have room of their own.
fn key_bytes(state: &dyn State, key: &Key) -> Range {
    if Marketplace::counter_of(key).is_some() || References::has_counter(key) {
        Range::default()
    } else if key.is_cell() {
        over_cell(state, key, cell_bytes)
    } else {
        let listing = Marketplace::listing_of(key).map(|listing| over_cell(state, &listing, cell_bytes));
        counted(state.counter(key), listing.unwrap_or_default())
    }
}

fn growth(state: &impl SizedState, effects: &Effects) -> Growth {
    let written = |value: &Bytes| Range { low: cell_bytes(value), high: cell_bytes(value) };
    let mut growth = Growth::default();
    for (key, effect) in effects {
        match effect {
            Effect::Write(value) if Marketplace::counter_of(key).is_none() => {
                growth.add(key_bytes(state, key), written(value));
            }
            &Effect::Add(delta) if !References::has_counter(key) => {
                let (before, listing) = (state.counter(key), Marketplace::listing_of(key));
                // More may be held than is there, so the low end does not simply move by `delta`.
                let settled = state.settled().counter(key).low.saturating_add_signed(delta);
                let low = state.holds().over_counter(key, Range { low: settled, high: settled }).low;
                let high = before.high.saturating_add_signed(delta);
                let new_terms = listing.and_then(|listing| {
                    effects.iter().find_map(|(key, effect)| match effect {
                        Effect::Write(value) if *key == listing => Some(written(value)),
                        _ => None,
                    })
                });
                if new_terms.is_some() || (delta != 0 && (before.low == 0 || low == 0)) {
                    let terms = listing.map(|it| over_cell(state, &it, cell_bytes)).unwrap_or_default();
                    growth.add(
                        counted(before, terms),
                        counted(Range { low, high }, new_terms.unwrap_or(terms)),
                    );
                }
            }
            _ => {}
        }
    }
    growth
}

/// The size of a counter, with that of the `listing` that lives as long as it does.
fn counted(count: Range, listing: Range) -> Range {
    let bytes = |count, listing| if count == 0 { 0 } else { COUNTER_BYTES + listing };
    Range { low: bytes(count.low, listing.low), high: bytes(count.high, listing.high) }
}

/// The range of `measure` over the values that a cell may turn out to have.
fn over_cell(state: &dyn State, key: &Key, measure: fn(&[u8]) -> u64) -> Range {
    let cell = state.cell(key);
    let settled = measure(&cell.value);
    let open = cell.open_write.map_or(settled, |value| measure(&value));
    Range { low: settled.min(open), high: settled.max(open) }
}
