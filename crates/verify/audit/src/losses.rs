//! The two ways in which an operator can give up part of the past, and which answers each takes back.

use std::{collections::BTreeSet, ops::Range};

use sb_protocol::{BundleId, Name, Network, PartStatus, Reason, Status};
use serde::{Deserialize, Serialize};

use crate::{Allowances, Answer, Call, Seen};

/// The recovery of a ledger from its archives. It can take back what was told of singles, and nothing of a bundle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerRecovery {
    /// The ledger.
    pub ledger: Name,
    /// From when it may have told what two archives lacked, until it was recovered. By the clients' clock.
    pub unprotected_ms: Range<u64>,
    /// The singles that the recovery listed as lost.
    pub listed: BTreeSet<BundleId>,
    /// Whether it said that no others were.
    pub is_complete: bool,
}

impl Allowances {
    /// Whether `call` may have shown a past that was then given up, so that the chains need not bear it out.
    pub(crate) fn takes_back(&self, network: &Network, call: &Call) -> bool {
        let mut recoveries = self.recoveries.iter().filter(|it| overlaps(call, &it.unprotected_ms));
        rests_on_a_log(&call.seen)
            && (self.is_after_a_cut(call) || recoveries.any(|it| it.takes_back(network, &call.seen)))
    }

    /// Whether `call` falls in a time that a restore gave up.
    pub(crate) fn is_after_a_cut(&self, call: &Call) -> bool {
        self.restores_ms.iter().any(|period| overlaps(call, period))
    }

    /// Whether `id` is a single that a recovery of its own ledger has listed as lost.
    pub(crate) fn lists_as_lost(&self, network: &Network, id: &BundleId) -> bool {
        self.recoveries.iter().any(|it| it.is_own_single(network, id) && it.listed.contains(id))
    }
}

impl LedgerRecovery {
    fn is_own_single(&self, network: &Network, id: &BundleId) -> bool {
        id.single_on().is_some() && network.home(id) == Some(self.ledger)
    }

    fn takes_back(&self, network: &Network, seen: &Seen) -> bool {
        match seen {
            Seen::State(ledger, ..) | Seen::Eth(ledger, _) => *ledger == self.ledger,
            Seen::Block(sighting) => sighting.ledger == self.ledger,
            Seen::Status(_, Status::Failed(failure)) if failure.reason == Reason::Lost => false,
            // A listed single stays saved, and so must still get an outcome.
            Seen::Attempt(id, _) | Seen::Status(id, Status::Pending(_)) => {
                self.is_own_single(network, id) && !self.is_complete && !self.listed.contains(id)
            }
            Seen::Status(id, _) | Seen::Part(id, ..) => {
                self.is_own_single(network, id) && (!self.is_complete || self.listed.contains(id))
            }
            Seen::Cancellation(_) => false,
        }
    }
}

fn overlaps(call: &Call, period: &Range<u64>) -> bool {
    period.start <= call.answered_ms && call.asked_ms < period.end
}

/// What says that something has not happened stays true when less has happened.
fn rests_on_a_log(seen: &Seen) -> bool {
    matches!(seen, Seen::State(..) | Seen::Block(_) | Seen::Eth(..)) || shown_as_saved(seen).is_some()
}

/// The transaction that this shows to be saved.
pub(crate) fn shown_as_saved(seen: &Seen) -> Option<BundleId> {
    match *seen {
        Seen::Attempt(id, Answer::Acknowledged)
        | Seen::Status(id, Status::Pending(_) | Status::Applied { .. } | Status::Failed(_))
        | Seen::Part(id, _, PartStatus::Included { .. }) => Some(id),
        _ => None,
    }
}
