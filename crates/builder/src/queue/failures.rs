//! A leader simulates alone, and may be faulty. So it does not say how a bundle fails: it logs what the ledger showed,
//! and every replica runs the part on that. A leader that comes to another outcome has diverged, and tells nobody.

use sb_execution::{Footprint, Verdict, View};
use sb_protocol::{BundleId, Failure, Name, Reason, Status};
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
    /// Whether it fails as `held` if it depends on an open part.
    pub(crate) is_out_of_tries: bool,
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
        let Stopped { id, ledger, views, is_out_of_tries } = part;
        let (bundle, rules) =
            (&self.pending(&id)?.bundle, &**self.setup.rulebook.of(change.network(), ledger)?);
        let mut footprint = Footprint::default();
        let keys = footprint.add(rules, bundle, ledger);
        match footprint.fill(views)?.run(rules, bundle, ledger, keys) {
            Verdict::No(failure) => Some(failure),
            Verdict::Depends(step) if is_out_of_tries => Some(Failure::at(step, ledger, Reason::Held)),
            _ => None,
        }
    }
}
