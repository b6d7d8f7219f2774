//! A leader simulates alone, and may be faulty. So it logs what the ledger showed, and every replica runs the part on
//! that. A leader that comes to another outcome has diverged, and tells nobody.
//!
//! That is for the built-in kinds. If a team's own rules were replayed here, it could stop the group for all ledgers by
//! changing one. So for those, the leader has the team's own ledger run the part again, and its word is then taken.

use sb_execution::{View, failure_on};
use sb_group::{Change, RoleState};
use sb_protocol::{BundleId, Failure, Name, Network, Reason, action::kind};
use serde::{Deserialize, Serialize};

use super::BuilderState;

/// A part that did not run to its end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FailedPart {
    pub(crate) id: BundleId,
    pub(crate) ledger: Name,
    /// What it was run on, in the order of a [`Footprint`] of this part alone.
    pub(crate) views: Vec<View>,
    /// What the leader came to. Only with `held` may it fail for depending on an open part.
    pub(crate) failure: Failure,
}

/// Whether every replica runs the failing parts of `ledger` again.
pub(crate) fn is_replayed(network: &Network, ledger: Name) -> bool {
    network.ledger(ledger).is_none_or(|it| kind::ALL.contains(&it.kind))
}

impl BuilderState {
    pub(super) fn fail(&mut self, change: &mut Change, part: FailedPart) {
        let id = part.id;
        if let Some(failure) = self.failure_of(change, part) {
            self.try_to_fail(change, &id, failure);
        }
    }

    fn failure_of(&self, change: &Change, part: FailedPart) -> Option<Failure> {
        let FailedPart { id, ledger, views, failure } = part;
        if !is_replayed(change.network(), ledger) {
            return Some(failure);
        }
        let (bundle, rules) =
            (&self.pending(&id)?.bundle, &**self.setup.rulebook.of(change.network(), ledger)?);
        failure_on(rules, bundle, ledger, views)
            .filter(|it| it.reason != Reason::Held || failure.reason == Reason::Held)
    }
}
