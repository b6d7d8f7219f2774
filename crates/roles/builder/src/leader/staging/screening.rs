//! Runs the bundles of a large backlog on those of their ledgers that are up.
//!
//! A bundle is otherwise not run while one of its ledgers is down, so an empty key could fill that ledger's backlog,
//! and its gateway would never learn that its bundles are waste.

use std::{collections::BTreeMap, mem};

use hashbrown::HashMap;
use sb_group::RoleState;
use sb_protocol::{Bundle, BundleId, CheckedBundle, Name};

use super::{Outbox, Staging};
use crate::{
    BuilderState,
    leader::slot::deferrals::{credited, payers},
};

/// What is beyond this in a backlog is run, so that it takes money to fill the rest.
const UNSCREENED_BACKLOG: usize = 25_000;
/// A bundle is not run if a pending one may bring its funds. Anyone can make it look that way, so such
/// bundles are refused once this much of them is waiting.
const MAX_EXCUSED: usize = UNSCREENED_BACKLOG;

impl Staging {
    /// The bundles that are to fail now if they surely fail on these ledgers. One is left out where a
    /// bundle in the `queue` may bring what it spends: always if that is ahead of it, and otherwise if there is room.
    pub(crate) fn take_to_screen(&mut self, queue: &BuilderState) -> BTreeMap<Name, Vec<BundleId>> {
        let mut to_screen = mem::take(&mut self.to_screen);
        (self.to_excuse, self.credited) = (0, None);
        if to_screen.is_empty() {
            return to_screen;
        }
        let mut first_turns = HashMap::new();
        for (turn, bundle) in queue.free_from(0) {
            for account in credited(&bundle.bundle) {
                first_turns.entry(account).or_insert(turn);
            }
        }
        for (&ledger, ids) in &mut to_screen {
            ids.retain(|id| {
                let Some((turn, bundle)) = queue.turn(id).zip(queue.pending(id)) else { return false };
                let payers = payers(&bundle.bundle).filter(|account| account.0 == ledger);
                let lender_turn = payers.filter_map(|account| first_turns.get(&account)).min();
                let is_excused = lender_turn.is_some_and(|&it| it < turn || self.excused < MAX_EXCUSED);
                if is_excused {
                    self.excuse(id);
                }
                !is_excused
            });
        }
        self.credited = Some(first_turns.into_keys().collect());
        to_screen
    }

    /// Whether the bundle `id`, which fails on a ledger that is up, must wait for the keeper of its reference. It may repeat an
    /// order, and fail on what that has taken. Anyone can make it look that way too, so it counts as excused.
    pub(crate) fn excuse_if_repeat(&mut self, queue: &BuilderState, id: &BundleId) -> bool {
        let keeper = queue.pending(id).and_then(|it| self.keeper_of(&it.bundle));
        let must_wait = keeper.is_some_and(|it| it.up_since_ms.is_none());
        if must_wait {
            self.excuse(id);
        }
        must_wait
    }

    fn keeper_of(&self, bundle: &Bundle) -> Option<&Outbox> {
        self.outboxes.get(&bundle.steps.first().filter(|step| step.is_reference())?.ledger)
    }

    fn excuse(&mut self, id: &BundleId) {
        if let Some(tracked) = self.tracked.get_mut(id).filter(|it| !it.is_excused) {
            tracked.is_excused = true;
            self.excused += usize::from(tracked.weight);
        }
    }

    /// Whether to refuse `bundle`, since it might have to be excused and too many are.
    pub(crate) fn cannot_excuse(&self, bundle: &Bundle) -> bool {
        self.excused + self.to_excuse >= MAX_EXCUSED
            && (self.needs_excuse(bundle) || self.keeper_of(bundle).is_some_and(Outbox::is_screened))
    }

    /// Counts a checked bundle in, unless it is to be refused for that reason.
    pub(crate) fn admit(
        &mut self,
        queue: &BuilderState,
        CheckedBundle { id, bundle, .. }: &CheckedBundle,
    ) -> bool {
        if self.credited.is_none() && self.outboxes.values().any(Outbox::is_screened) {
            self.credited = Some(queue.free_from(0).flat_map(|(_, it)| credited(&it.bundle)).collect());
        }
        if self.cannot_excuse(bundle) && self.tracked.turn(id).is_none() {
            return false;
        }
        if self.needs_excuse(bundle) && self.tracked.turn(id).is_none() {
            self.to_excuse += bundle.weight();
        }
        if let Some(accounts) = &mut self.credited {
            accounts.extend(credited(bundle));
        }
        true
    }

    fn needs_excuse(&self, bundle: &Bundle) -> bool {
        let Some(credited) = &self.credited else { return false };
        let is_up = |ledger| self.outboxes.get(&ledger).is_some_and(|it| it.up_since_ms.is_some());
        bundle.steps.iter().any(|step| self.outboxes.get(&step.ledger).is_some_and(Outbox::is_screened))
            && payers(bundle).any(|account| is_up(account.0) && credited.contains(&account))
    }
}

impl Outbox {
    /// Whether its ledger is down with so large a backlog that new bundles for it are run on their other ledgers.
    pub(super) fn is_screened(&self) -> bool {
        self.up_since_ms.is_none() && self.backlog.total() > UNSCREENED_BACKLOG
    }
}
