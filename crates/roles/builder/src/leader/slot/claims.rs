//! Keeps a bundle that writes a cell from being overtaken for ever by those that read it.
//!
//! Rounds overlap, so a busy event's terms may have an open reader at every moment. A bundle that only such readers stop
//! *claims* the cell, and later bundles that touch it wait. A ledger that gives verdicts does not say what stops a part, so
//! there a whole contract is claimed, for a short time and only against bundles that a slow ledger would keep open.
//! Journal: journal/bugs/923-a-writer-starved-behind-readers.md.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use sb_execution::{Effect, Key, Verdict};
use sb_protocol::{Address, Bundle, BundleId, Name, action::CALL};

use super::{
    draft::{Draft, Drafted, Lane},
    simulation::{Simulation, Stop},
};
use crate::leader::Context;

/// Anyone can make a call depend on an open part, so a contract is claimed for one slot in this many at most.
const SLOTS_PER_CONTRACT_CLAIM: u64 = 4;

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
    /// The same for contracts. Those that have lapsed or ended stay until the contract may be claimed again.
    contracts: BTreeMap<(Name, Address), Claim>,
    /// The bundles of the last draft that must let such a bundle go first.
    yielding: HashSet<BundleId>,
}

impl Claims {
    /// Works out which bundles of a `draft` must not be linked yet. `slow_voters` says which of some ledgers are slow.
    pub(super) fn review(
        &mut self,
        cx: &Context,
        draft: &Draft,
        slow_voters: impl FnOnce(Vec<Name>) -> Vec<Name>,
    ) {
        let Draft { bundles, lanes, .. } = draft;
        self.cells.retain(|_, it| cx.host.uptime_ms() < it.until_ms && cx.core().turn(&it.id).is_some());
        self.yielding.clear();
        self.review_calls(cx, draft, slow_voters);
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

    fn review_calls(
        &mut self,
        cx: &Context,
        draft: &Draft,
        slow_voters: impl FnOnce(Vec<Name>) -> Vec<Name>,
    ) {
        let (now_ms, rest_ms) = (cx.host.uptime_ms(), (SLOTS_PER_CONTRACT_CLAIM - 1) * cx.network.slot_ms);
        self.contracts.retain(|_, it| now_ms < it.until_ms + rest_ms);
        let is_live = |claim: &Claim| now_ms < claim.until_ms && cx.core().turn(&claim.id).is_some();
        if !self.contracts.values().any(is_live) {
            return;
        }
        let slow = slow_voters(draft.lanes.iter().map(|it| it.copy.ledger).collect());
        for Drafted { turn, id, bundle, .. } in &draft.bundles {
            let mut claims = contracts_of(&bundle.bundle)
                .filter(|_| bundle.ledgers().iter().any(|it| slow.contains(it)))
                .filter_map(|it| self.contracts.get(&it));
            if claims.any(|claim| is_live(claim) && claim.first_turn < cx.core().first_turn(*turn)) {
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
        for (bundle, stop) in simulation.rest(draft) {
            let Stop::Depends(Lane { copy, .. }, _) = stop else { continue };
            let first_turn = cx.core().first_turn(bundle.turn);
            for contract in
                contracts_of(&bundle.bundle.bundle).filter(|it| copy.gives_verdicts && it.0 == copy.ledger)
            {
                self.contracts.entry(contract).or_insert(Claim { id: bundle.id, first_turn, until_ms });
            }
            for cell in wanted_by(bundle, &draft.lanes).unwrap_or_default() {
                if self.cells.get(&cell).is_none_or(|it| first_turn <= it.first_turn) {
                    self.cells.insert(cell, Claim { id: bundle.id, first_turn, until_ms });
                }
            }
        }
    }
}

/// Those that `bundle` calls, each with its ledger.
fn contracts_of(bundle: &Bundle) -> impl Iterator<Item = (Name, Address)> {
    bundle.steps.iter().filter(|step| step.action == CALL).map(|step| (step.ledger, step.to))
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
