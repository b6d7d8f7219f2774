//! Tries the saved singles ahead of their cut, and keeps only what they may change.

use sb_execution::{CellView, Effect, Key, Keys, Range, State, Verdict, run_single_on_keys};
use sb_group::Change;
use sb_protocol::{CheckedBundle, Failure, Reason};

use super::{RulesEngine, WARM_BATCH};
use crate::engine::Ahead;

/// A state in which each counter has the most that it may have.
struct AtBest<'a>(&'a dyn State);

impl State for AtBest<'_> {
    fn counter(&self, key: &Key) -> Range {
        let Range { high, .. } = self.0.counter(key);
        Range { low: high, high }
    }

    fn cell(&self, key: &Key) -> CellView {
        self.0.cell(key)
    }
}

/// A state in which each counter has what is taken from it, as if a bundle had brought that.
struct Funded<'a>(&'a dyn State);

impl State for Funded<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.0.counter(key)
    }

    fn counter_to_change(&self, key: &Key, delta: i128, _ceiling: u64) -> Range {
        let (Range { low, high }, needed) = (self.0.counter(key), u64::try_from(-delta).unwrap_or(0));
        Range { low: low.max(needed), high: high.max(needed) }
    }

    fn cell(&self, key: &Key) -> CellView {
        self.0.cell(key)
    }
}

/// The state after the singles that have been tried so far.
struct After<'a>(&'a dyn State, &'a Ahead);

impl State for After<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.1.over_counter(key, self.0.counter(key))
    }

    fn cell(&self, key: &Key) -> CellView {
        self.1.over_cell(key, self.0.cell(key))
    }
}

impl RulesEngine {
    pub(super) fn foresee_singles(&self, singles: &[&CheckedBundle], ahead: &mut Ahead) {
        for batch in singles.chunks(WARM_BATCH) {
            let prepared = self.prepare(batch.iter().copied());
            for (single, keys) in batch.iter().zip(prepared.parts()) {
                self.foresee_single(single, keys, ahead);
            }
        }
    }

    pub(super) fn compare_trials(&self, change: &mut Change, singles: &[&CheckedBundle]) {
        for batch in singles.chunks(WARM_BATCH) {
            let prepared = self.prepare(batch.iter().copied());
            let effects = batch.iter().zip(prepared.parts()).map(|(single, keys)| {
                match run_single_on_keys(
                    &*self.rules,
                    &single.bundle,
                    self.ledger,
                    &AtBest(&self.state),
                    keys,
                ) {
                    Verdict::Yes(effects) => Some(effects),
                    Verdict::No(_) | Verdict::Depends(_) => None,
                }
            });
            change.compare(&Vec::from_iter(effects));
        }
    }

    fn foresee_single(&self, single: &CheckedBundle, keys: &[Keys], ahead: &mut Ahead) {
        let run_on =
            |state: &dyn State| run_single_on_keys(&*self.rules, &single.bundle, self.ledger, state, keys);
        let state = After(&self.state, ahead);
        match run_on(&state) {
            Verdict::Yes(effects) => ahead.add(effects, true),
            Verdict::No(Failure { reason, .. }) => {
                // A bundle may bring what it lacks before the cut, and it is tried only once.
                let is_short = matches!(reason, Reason::InsufficientFunds | Reason::NotOwned);
                match is_short.then(|| run_on(&Funded(&state))) {
                    Some(Verdict::Yes(effects)) => {
                        let gives = |it: &(Key, Effect)| matches!(it.1, Effect::Add(1..) | Effect::Write(_));
                        ahead.unsure.extend(effects.into_iter().filter(gives).map(|(key, _)| key));
                    }
                    None | Some(Verdict::No(_))
                        if !keys.iter().flatten().any(|key| ahead.unsure.contains(key)) => {}
                    // An open part, or an earlier single whose effects are unknown, may give this one what it lacks.
                    _ => ahead.unsure.extend(keys.iter().flatten()),
                }
            }
            // Singles that compete for the last seats are no help to a bundle that wants one too.
            Verdict::Depends(_) => match run_on(&AtBest(&state)) {
                Verdict::Yes(effects) => ahead.add(effects, false),
                _ => ahead.unsure.extend(keys.iter().flatten()),
            },
        }
    }
}
