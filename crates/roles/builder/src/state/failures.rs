//! A leader simulates alone, and may be faulty. So it logs what the ledger showed, and every replica runs the part on
//! that. A leader that comes to another outcome has diverged, and tells nobody.
//!
//! That is for the built-in kinds. If a team's own rules were replayed here, it could stop the group for all ledgers by
//! changing one. So for those, the leader has the team's own ledger run the part again, and its word is then taken.

use sb_execution::{Reading, Rules};
use sb_group::{Change, RoleState};
use sb_protocol::{Bundle, BundleId, Failure, Name, Network, Reason, action::kind};
use serde::{Deserialize, Serialize};

use super::BuilderState;

/// Runs the part of a bundle on a ledger, on what that has shown.
type Replayer = fn(Reading, &dyn Rules, &Bundle, Name) -> Option<Failure>;

/// A part that did not run to its end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FailedPart {
    pub(crate) id: BundleId,
    pub(crate) ledger: Name,
    /// What the ledger has shown of its keys.
    pub(crate) reading: Reading,
    /// What the leader came to. Only with `held` may it fail for depending on an open part.
    pub(crate) failure: Failure,
}

/// Whether every replica runs the failing parts of `ledger` again.
pub(crate) fn is_replayed(network: &Network, ledger: Name) -> bool {
    network.ledger(ledger).is_none_or(|it| kind::ALL.contains(&it.kind))
}

impl BuilderState {
    /// Fails its bundle, unless the leader has garbled what the ledger showed.
    pub(super) fn fail_if_intact(&mut self, change: &mut Change, part: FailedPart) {
        self.fail(change, part, Reading::failure);
    }

    /// Fails its bundle as `replay` says that the part fails.
    pub(super) fn fail(&mut self, change: &mut Change, part: FailedPart, replay: Replayer) {
        let id = part.id;
        if let Some(failure) = self.failure_of(change, part, replay) {
            self.try_to_fail(change, &id, failure);
        }
    }

    fn failure_of(&self, change: &Change, part: FailedPart, replay: Replayer) -> Option<Failure> {
        let FailedPart { id, ledger, reading, failure } = part;
        if !is_replayed(change.network(), ledger) {
            return Some(failure);
        }
        let (bundle, rules) =
            (&self.pending(&id)?.bundle, &**self.setup.rulebook.of(change.network(), ledger)?);
        replay(reading, rules, bundle, ledger)
            .filter(|it| it.reason != Reason::Held || failure.reason == Reason::Held)
    }
}
