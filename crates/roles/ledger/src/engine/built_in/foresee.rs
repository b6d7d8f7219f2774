//! Tries the saved singles ahead of their cut, and keeps only what they may change.

use sb_execution::{CellView, Key, Keys, Range, State, Verdict, run_single_on_keys};
use sb_protocol::CheckedBundle;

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

impl RulesEngine {
    pub(super) fn foresee_singles(&self, singles: &[&CheckedBundle], ahead: &mut Ahead) {
        for batch in singles.chunks(WARM_BATCH) {
            let prepared = self.prepare(batch.iter().copied());
            for (single, keys) in batch.iter().zip(prepared.parts()) {
                match self.try_ahead(single, keys, ahead) {
                    Verdict::Yes(effects) => ahead.holds.hold(&effects),
                    Verdict::No(_) => {}
                    Verdict::Depends(_) => ahead.unsure.extend(keys.iter().flatten()),
                }
            }
        }
    }

    fn try_ahead(&self, single: &CheckedBundle, keys: &[Keys], ahead: &Ahead) -> Verdict {
        let run_on =
            |state: &dyn State| run_single_on_keys(&*self.rules, &single.bundle, self.ledger, state, keys);
        let state = ahead.holds.over(&self.state);
        match run_on(&state) {
            // Singles that compete for the last seats are no help to a bundle that wants one too.
            Verdict::Depends(step) => match run_on(&AtBest(&state)) {
                Verdict::No(_) => Verdict::Depends(step),
                verdict => verdict,
            },
            verdict => verdict,
        }
    }
}
