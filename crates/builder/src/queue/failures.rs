//! A leader simulates alone, and may be faulty. So it logs what the ledger showed, and every replica runs the part on
//! that. A leader that comes to another outcome has diverged, and tells nobody.
//!
//! That is for the built-in kinds. If a team's own rules were replayed here, it could stop the group for all ledgers by
//! changing one. So for those, the leader's word is taken.

use sb_execution::{Footprint, Verdict, View};
use sb_protocol::{BundleId, Failure, Name, Reason, Status, action::kind};
use sb_service::{Change, Core};
use serde::{Deserialize, Serialize};

use super::Queue;

/// A part that did not run to its end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stopped {
    pub(crate) id: BundleId,
    pub(crate) ledger: Name,
    /// What it was run on, in the order of a [`Footprint`] of this part alone.
    pub(crate) views: Vec<View>,
    /// What the leader came to. Only with `held` may it fail for depending on an open part.
    pub(crate) failure: Failure,
}

impl Queue {
    pub(super) fn fail(&mut self, change: &mut Change, part: Stopped) {
        let id = part.id;
        if let Some(failure) = self.failure_of(change, part)
            && self.take_to_fail(&id, failure)
        {
            change.finish(id, Status::Failed(failure));
        }
    }

    fn failure_of(&self, change: &Change, part: Stopped) -> Option<Failure> {
        let Stopped { id, ledger, views, failure } = part;
        if !kind::ALL.contains(&change.network().ledger(ledger)?.kind) {
            return Some(failure);
        }
        let (bundle, rules) =
            (&self.pending(&id)?.bundle, &**self.setup.rulebook.of(change.network(), ledger)?);
        let mut footprint = Footprint::default();
        let keys = footprint.add(rules, bundle, ledger);
        match footprint.fill(views)?.run(rules, bundle, ledger, keys) {
            Verdict::No(failure) => Some(failure),
            Verdict::Depends(step) if failure.reason == Reason::Held => {
                Some(Failure::at(step, ledger, Reason::Held))
            }
            _ => None,
        }
    }
}
