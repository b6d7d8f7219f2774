//! The cut: fixes and runs a block's own section.

use std::{cell::OnceCell, collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use sb_execution::{Effect, Effects, Fates, Halt, Key, State, Trial, Verdict, run_single, size::Room};
use sb_group::Change;
use sb_protocol::{Base, CheckedBundle, Decision, Failure, Reason, Status, root, sabotage::Bug};

use super::{LedgerState, MAX_OWN_WEIGHT, Section, Unsealed, WARM_BATCH};

/// The section that a cut is making.
struct OwnSection {
    bundles: Vec<Arc<CheckedBundle>>,
    /// What counts against [`MAX_OWN_WEIGHT`].
    weight: usize,
    room: Room,
    fates: OnceCell<Fates>,
    /// The cells of open parts that it has written.
    overwritten: BTreeMap<Key, Bytes>,
}

impl LedgerState {
    /// Returns how many singles failed as `held`.
    pub(super) fn cut(
        &mut self,
        change: &mut Change,
        (height, slot): (u64, u64),
        max_singles: u32,
        patient_from_ms: u64,
    ) -> usize {
        if self.head.unsealed.is_some() || height != self.height() + 1 {
            return 0;
        }
        if Bug::LedgerTimesOutLink.is_planted() {
            for link in self.open_links().collect::<Vec<_>>() {
                self.settle_with(change, link, |_| Decision::Void);
            }
        }
        let start_ms = slot * self.slot_ms;
        let mut own = OwnSection {
            bundles: Vec::with_capacity(self.head.singles.len()),
            weight: 0,
            room: Room::for_singles(&self.state),
            fates: OnceCell::new(),
            overwritten: BTreeMap::new(),
        };
        let singles = mem::take(&mut self.head.singles);
        let mut held = 0;
        // These have steps of their own, so that the search for a failure's reason keeps no single from landing.
        let fates_for_reasons = OnceCell::new();
        for (index, (&id, single)) in singles.iter().enumerate() {
            if index % WARM_BATCH == 0 {
                self.warm(singles[index..].values().take(WARM_BATCH).map(|single| &single.bundle));
            }
            let has_room = own.bundles.len() < max_singles as usize && own.weight < MAX_OWN_WEIGHT;
            let is_expired = change.is_too_late(&id, start_ms);
            own.weight += if is_expired { 0 } else { single.bundle.bundle.weight() };
            // One that has expired only by a step of the time waits, since the step may be taken back.
            let is_due =
                if is_expired { change.has_expired(&id, single.deadline, start_ms) } else { has_room };
            let may_wait = (patient_from_ms..=change.time_ms).contains(&single.since_ms);
            let too_busy = (!may_wait).then(|| Verdict::No(Failure::at(1, self.ledger, Reason::TooBusy)));
            let verdict = match (is_due, is_expired) {
                (false, _) => None,
                (true, true) => Some(Verdict::No(Failure::whole(Reason::Expired))),
                // If undecided ones waited for the link, anyone could fill the blocks with them while its builder is down.
                (true, false) => self.run_single(&single.bundle, &mut own).or(too_busy),
            };
            match verdict {
                Some(Verdict::Yes(effects)) => {
                    self.land(change, &mut own, &single.bundle, &effects);
                    change.finish(id, Status::Applied { at: height });
                }
                Some(Verdict::No(failure)) => change.finish(id, Status::Failed(failure)),
                Some(Verdict::Depends(step)) if !may_wait => {
                    let (fates, bundle) =
                        (fates_for_reasons.get_or_init(|| self.fates()), &single.bundle.bundle);
                    let failure = match fates.try_failure(&*self.rules, bundle, self.ledger, &self.state) {
                        Trial::Always(failure) => failure,
                        Trial::Depends => Failure::at(step, self.ledger, Reason::Held),
                        Trial::Undecided => Failure::at(1, self.ledger, Reason::TooBusy),
                    };
                    held += usize::from(failure.reason == Reason::Held);
                    change.finish(id, Status::Failed(failure));
                }
                Some(Verdict::Depends(_)) | None => drop(self.head.singles.insert(id, single.clone())),
            }
        }

        if !own.overwritten.is_empty() {
            self.supersede(&own.overwritten);
        }
        self.recent.note_cut(height, own.bundles.len());
        self.history.put_own(change.store, height, &own.bundles);
        let own = root(own.bundles.iter().map(|bundle| bundle.id));
        let parent = self.tip().map(|tip| tip.hash).unwrap_or_default();
        self.head.unsealed = Some(Unsealed { base: Base::new(height, slot, &parent, &own), own });
        self.spent.push(singles);
        held
    }

    fn land(
        &mut self,
        change: &mut Change,
        own: &mut OwnSection,
        bundle: &Arc<CheckedBundle>,
        effects: &Effects,
    ) {
        self.state.values.apply(change.store, effects);
        for (key, effect) in effects {
            if let Effect::Write(value) = effect
                && self.state.holds.overwrite(key, value)
            {
                own.overwritten.insert(*key, value.clone());
            }
        }
        own.bundles.push(bundle.clone());
    }

    /// `None` if it has not been shown to succeed in every fate of the open parts, nor to depend on them.
    fn run_single(
        &self,
        single: &CheckedBundle,
        OwnSection { room, fates, .. }: &mut OwnSection,
    ) -> Option<Verdict> {
        let state: &dyn State =
            if Bug::SinglesIgnoreHolds.is_planted() { &self.state.values } else { &self.state };
        let run_on = |state: &dyn State| run_single(&*self.rules, &single.bundle, self.ledger, state);
        let fates = || fates.get_or_init(|| self.fates());
        let mut verdict = run_on(state);
        if let Verdict::Depends(_) = verdict {
            verdict = run_on(&fates().narrow(&self.state.values, state));
        }
        let effects = match verdict {
            Verdict::Yes(effects) => effects,
            Verdict::No(_) => return Some(verdict),
            Verdict::Depends(_) => {
                match fates().try_steps(&*self.rules, &single.bundle, self.ledger, &self.state) {
                    Trial::Always(effects) => effects,
                    Trial::Depends => return Some(verdict),
                    Trial::Undecided => return None,
                }
            }
        };
        match room.take(&self.state, &effects) {
            Ok(()) => {}
            Err(Halt::No(reason)) => return Some(Verdict::No(Failure::at(1, self.ledger, reason))),
            Err(Halt::Depends) => match fates().try_room(&effects, &self.state) {
                Trial::Always(()) => room.take_anyway(&self.state, &effects),
                Trial::Depends => return Some(Verdict::Depends(1)),
                Trial::Undecided => return None,
            },
        }
        Some(Verdict::Yes(effects))
    }

    /// Has the open parts write what singles have `overwritten` their cells with, so that settling undoes none of it.
    fn supersede(&mut self, overwritten: &BTreeMap<Key, Bytes>) {
        let parts = self.head.unsettled.values_mut().flatten().flat_map(|section| &mut section.parts);
        for (key, effect) in parts.flat_map(|part| &mut part.effects) {
            if let (Effect::Write(value), Some(later)) = (effect, overwritten.get(key)) {
                *value = later.clone();
            }
        }
    }

    /// The ways in which the open parts can go.
    fn fates(&self) -> Fates {
        let mut fates = Fates::default();
        for Section { parts, .. } in self.head.unsettled.values().flatten() {
            // Each part's number among the fates, if it is open and can still land.
            let mut numbers = Vec::<Option<u32>>::with_capacity(parts.len());
            for part in parts {
                let lenders = part.loans.iter().map(|loan| loan.lender as usize);
                let awaited = lenders.filter(|&at| parts[at].decision != Decision::Committed);
                let lenders: Option<Vec<_>> = awaited.map(|at| numbers[at]).collect();
                let lenders = lenders.filter(|_| part.decision == Decision::Open);
                numbers.push(lenders.map(|lenders| fates.add(&part.effects, lenders)));
            }
        }
        fates
    }
}
