//! Which committed bundles a ledger may not have finalized, for an operator who must go on without that ledger.

use std::ops::RangeInclusive;

use sb_group::Request;
use sb_protocol::{BundleId, Certificate, Decision, Name};
use sb_store::{Found, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{BuilderState, LinkHistory};
use crate::Link;

/// A link that has committed bundles on a ledger, which is not known to have finalized them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsettledLink {
    /// The group's signed decisions on the ledger's parts. It commits a part only on the ledger's vote.
    pub certificate: Certificate,
    /// The other ledgers' certificates that carry the ledger's signed votes. Of a link of rounds, the group
    /// keeps only the votes of the last rounds.
    pub with_its_votes: Vec<Certificate>,
}

impl UnsettledLink {
    fn of(link: &Link, ledger: Name) -> Option<Self> {
        let certificate =
            link.certificate(ledger).filter(|it| it.ids(Decision::Committed).next().is_some())?;
        let of_peer = |(peer, _)| {
            let rounds = link.decisions_for(peer).unwrap_or_default().iter().cloned();
            link.certificate(peer).into_iter().chain(rounds)
        };
        let has_its_vote = |it: &Certificate| it.votes.iter().any(|vote| vote.voter == ledger);
        let with_its_votes = link.ledgers().flat_map(of_peer).filter(has_its_vote).collect();
        Some(Self { certificate, with_its_votes })
    }

    /// The bundles that it has committed on the ledger.
    pub fn bundles(&self) -> impl Iterator<Item = BundleId> {
        self.certificate.ids(Decision::Committed).copied()
    }
}

/// The ended links that were kept for one ledger at one moment.
pub struct KeptLinks {
    ledger: Name,
    runs: Vec<RangeInclusive<u64>>,
    history: LinkHistory,
}

impl BuilderState {
    /// The ended links that `ledger` has not shown as settled.
    pub fn kept_links(&self, store: &Store, ledger: Name) -> KeptLinks {
        KeptLinks { ledger, runs: self.kept_runs(ledger).collect(), history: self.link_history(store) }
    }
}

impl KeptLinks {
    /// Those that have committed a bundle on the ledger, newest first. This reads the disk.
    ///
    /// Where no history leaves the disks, one run has all the links that there have been. Only its last few
    /// count, since a ledger votes for no part while so many earlier links are open.
    pub fn unsettled(&self) -> impl Iterator<Item = Result<UnsettledLink, StoreError>> {
        let read = |number| match self.history.get(number) {
            Ok(Found::Present(link)) => UnsettledLink::of(&link, self.ledger).map(Ok),
            Ok(Found::Absent | Found::Pruned) => None,
            Err(error) => Some(Err(error)),
        };
        let runs = self.runs.iter().rev().cloned();
        runs.flat_map(move |run| run.rev().filter_map(read).take(Request::MAX_UNSETTLED_LINKS))
    }
}
