//! Runs singles while a block is open, for the own section of the next one.
//!
//! The chain replays them after all parts of the open block, even those that are held later. So such a part must succeed
//! without them, and must leave each of them able to succeed. [`Traces`] keeps what that takes, and [`Wanted`] keeps early
//! singles off the keys where it would hold parts up. Journal: journal/early-singles.md.

mod traces;
mod wanted;

use sb_execution::{
    Authority, Effect, Effects, Key, Keys, MAX_CELL_BYTES, State, Verdict, View,
    kinds::{Marketplace, Seat},
    run_early_single, run_on_keys,
    size::{COUNTER_BYTES, SizedState, cap_bytes, cell_bytes},
};
use sb_protocol::{CheckedBundle, format::since, sabotage::Bug};
use sb_store::Store;
use serde::{Deserialize, Serialize};

pub(super) use self::traces::Traces;
use self::wanted::{Use, Wanted};
use super::{RulesEngine, WARM_BATCH};
use crate::engine::EarlyShown;

/// No single runs early once the state may fill this share of its cap. The rest is left to the open block's parts.
const NEAR_CAP_PERCENT: u64 = 90;
/// A part wants a counter if it leaves too little in it for so many more like itself.
const PLENTY_PARTS: u64 = 16;

/// What early singles add to a checkpoint, besides their [`Traces`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Early {
    /// Whether singles may run early beside this block.
    pub(super) is_on: bool,
    wanted: Wanted,
}

impl RulesEngine {
    pub(super) fn run_early_singles(&mut self, store: &mut Store, singles: &[&CheckedBundle]) -> Vec<bool> {
        // Each early single relies on the cap.
        let is_cap_wanted = |wanted: &Wanted| wanted.keeps_out(&Authority::cap(), Use::Read);
        let room_bytes = cap_bytes(&self.state).low / 100 * NEAR_CAP_PERCENT;
        let held_bytes = self.state.holds.keys_held() as u64 * cell_bytes(&[0; MAX_CELL_BYTES]);
        let mut max_bytes =
            if is_cap_wanted(&self.early.wanted) { 0 } else { room_bytes.saturating_sub(held_bytes) };
        let mut landed = Vec::with_capacity(singles.len());
        for batch in singles.chunks(WARM_BATCH) {
            let prepared = self.prepare(batch.iter().copied());
            for (single, keys) in batch.iter().zip(prepared.parts()) {
                let has_landed = self.land_early(store, single, keys, max_bytes);
                if !has_landed && is_cap_wanted(&self.early.wanted) {
                    max_bytes = 0;
                }
                landed.push(has_landed);
            }
        }
        landed
    }

    /// One that does not land waits for the cut, where it may yet. So no failure rests on a state that the chain never has.
    fn land_early(
        &mut self,
        store: &mut Store,
        single: &CheckedBundle,
        keys: &[Keys],
        max_bytes: u64,
    ) -> bool {
        let ran = run_early_single(&*self.rules, &single.bundle, self.ledger, &self.state, keys);
        let is_recorded = self.format >= since::EARLY_CEILINGS;
        let Some((effects, reliance)) = ran.filter(|(_, it)| !(it.has_halted && is_recorded)) else {
            self.early.wanted.note_single(Use::guessed(keys));
            return false;
        };
        let most_bytes = self.state.settled_bytes() + self.state.traces.unsure_bytes() + most_added(&effects);
        let is_kept_out = |(key, effect): &(Key, Effect)| {
            self.cannot_be_traced(key, effect) || self.early.wanted.keeps_out(key, Use::of(effect))
        };
        if most_bytes > max_bytes || effects.iter().any(is_kept_out) {
            self.early.wanted.note_single(Use::all(&effects));
            return false;
        }
        self.state.traces.add(&self.state.values, &effects, &reliance.ceilings, is_recorded);
        self.state.values.apply(store, &single.id, &effects);
        true
    }

    fn cannot_be_traced(&self, key: &Key, effect: &Effect) -> bool {
        match effect {
            // The listing goes with its last item, and who takes that one depends on the order.
            &Effect::Add(delta) => delta < 0 && Marketplace::listing_of(key).is_some(),
            Effect::Read => false,
            Effect::Write(_) => {
                let cell = self.state.cell(key);
                // The next block has no slot yet, and after a step back of the time the cart is in force in it.
                let takes_a_cart =
                    self.format >= since::NO_EARLY_LAPSES && Seat::has_lapsed(key, &cell.value);
                *key == Authority::cap() || cell.open_read || cell.open_write.is_some() || takes_a_cart
            }
        }
    }

    /// Call it for each part that is held. Those like it will come, and need its cells, and its counters if they are low.
    pub(super) fn note_held(&mut self, effects: &Effects) {
        if self.early.is_on {
            let state = &self.state;
            let may_lack = |(key, effect): &&(Key, Effect)| match *effect {
                Effect::Add(delta) => {
                    delta < 0 && state.counter(key).low / PLENTY_PARTS < delta.unsigned_abs()
                }
                _ => true,
            };
            self.early.wanted.note_part(Use::all(effects.iter().filter(may_lack)));
        }
    }

    /// As [`Engine::end_early`](crate::engine::Engine::end_early).
    pub(super) fn end_early_singles(&mut self, staged: &[&CheckedBundle], goes_on: bool) {
        self.early.wanted.note_cut();
        if !self.state.traces.is_empty() && !Bug::EarlySinglesStarveParts.is_planted() {
            staged.chunks(WARM_BATCH).for_each(|batch| self.note_held_up(batch));
        }
        self.state.traces.clear();
        self.early.is_on = goes_on;
        if !goes_on {
            self.early = Early::default();
        }
    }

    /// Keeps the next early singles out of the way of those `parts` that have waited for these.
    fn note_held_up(&mut self, parts: &[&CheckedBundle]) {
        let prepared = self.prepare(parts.iter().copied());
        for (part, keys) in parts.iter().zip(prepared.parts()) {
            let run = |shown| {
                let state = self.state.traces.over(&self.state, shown);
                run_on_keys(&*self.rules, &part.bundle, self.ledger, &state, keys)
            };
            if let Verdict::Depends(_) = run(EarlyShown::InTheWay) {
                match run(EarlyShown::Undone) {
                    Verdict::Yes(effects) => self.early.wanted.note_held_up(Use::all(&effects)),
                    Verdict::No(_) => self.early.wanted.note_held_up(Use::guessed(keys)),
                    Verdict::Depends(_) => {}
                }
            }
        }
    }

    pub(super) fn show_early_singles(&self, keys: &[Key], views: &mut [View], shown: EarlyShown) {
        let traces = &self.state.traces;
        for (key, view) in keys.iter().zip(views).filter(|_| !traces.is_empty()) {
            match view {
                View::Counter(range) => *range = traces.over_counter(key, *range, shown),
                View::Cell(cell) => **cell = traces.over(&self.state, shown).cell(key),
            }
        }
    }
}

/// The most that `effects` add to the state's size, and to its [doubt](Traces::unsure_bytes) together.
fn most_added(effects: &Effects) -> u64 {
    let most = |(_, effect): &(Key, Effect)| match effect {
        Effect::Add(_) => COUNTER_BYTES,
        _ => cell_bytes(&[0; MAX_CELL_BYTES]),
    };
    2 * effects.iter().map(most).sum::<u64>()
}
