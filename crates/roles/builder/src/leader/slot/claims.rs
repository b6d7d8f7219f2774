//! Keeps a bundle that writes a cell from being overtaken for ever by those that read it.
//!
//! Rounds overlap, so a busy event's terms may have an open reader at every moment. A bundle that only such readers stop
//! *claims* the cell, and later bundles that touch it wait. Journal: journal/bugs/923-a-writer-starved-behind-readers.md.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use sb_execution::{Effect, Key, Verdict};
use sb_protocol::{BundleId, Name};

use super::{
    draft::{Draft, Drafted, Lane},
    simulation::{Simulation, Stop},
};
use crate::leader::Context;

struct Claim {
    id: BundleId,
    first_turn: u64,
    /// The uptime at which it lapses, unless its bundle is tried again.
    until_ms: u64,
}

#[derive(Default)]
pub(super) struct Claims {
    /// The earliest bundle's on each cell.
    cells: BTreeMap<(Name, Key), Claim>,
    /// The bundles of the last draft that must let such a bundle go first.
    yielding: HashSet<BundleId>,
}

impl Claims {
    /// Works out which bundles of a `draft` must not be linked yet.
    pub(super) fn review(&mut self, cx: &Context, Draft { bundles, lanes, .. }: &Draft) {
        self.cells.retain(|_, it| cx.host.uptime_ms() < it.until_ms && cx.core().turn(&it.id).is_some());
        self.yielding.clear();
        for Drafted { turn, id, parts, .. } in bundles.iter().take_while(|_| !self.cells.is_empty()) {
            let copies = parts.iter().map(|&(lane, part)| (&lanes[usize::from(lane)].copy, part));
            let mut claims = copies
                .flat_map(|(copy, part)| {
                    copy.keys_of(part).filter(|key| key.is_cell()).map(|&key| (copy.ledger, key))
                })
                .filter_map(|cell| self.cells.get(&cell));
            if claims.any(|claim| claim.first_turn < cx.core().first_turn(*turn)) {
                self.yielding.insert(*id);
            }
        }
    }

    pub(super) fn must_yield(&self, id: &BundleId) -> bool {
        !self.yielding.is_empty() && self.yielding.contains(id)
    }

    /// Lets those claim their cells that the `simulation` of a `draft` would have linked, but for open readers.
    pub(super) fn note(&mut self, cx: &Context, draft: &Draft, simulation: &Simulation) {
        let until_ms = cx.host.uptime_ms() + cx.network.slot_ms;
        for (bundle, _) in simulation.rest(draft).filter(|(_, stop)| matches!(stop, Stop::Depends(..))) {
            for cell in wanted_by(bundle, &draft.lanes).unwrap_or_default() {
                let first_turn = cx.core().first_turn(bundle.turn);
                if self.cells.get(&cell).is_none_or(|it| first_turn <= it.first_turn) {
                    self.cells.insert(cell, Claim { id: bundle.id, first_turn, until_ms });
                }
            }
        }
    }
}

/// The cells whose open readers keep a bundle from writing them, unless something else stops it too.
fn wanted_by(drafted @ Drafted { bundle, parts, .. }: &Drafted, lanes: &[Lane]) -> Option<Vec<(Name, Key)>> {
    let copies = || parts.iter().map(|&(lane, part)| (&lanes[usize::from(lane)].copy, part));
    if !drafted.is_known(lanes)
        || !copies().any(|(copy, part)| copy.keys_of(part).any(|key| copy.has_open_reader(key)))
    {
        return None;
    }
    let mut cells = Vec::new();
    for (copy, part) in copies() {
        let Verdict::Yes(effects) = copy.run_past_readers(&bundle.bundle, part) else { return None };
        let written = effects
            .iter()
            .filter(|(key, effect)| matches!(effect, Effect::Write(_)) && copy.has_open_reader(key));
        cells.extend(written.map(|&(key, _)| (copy.ledger, key)));
    }
    Some(cells)
}
