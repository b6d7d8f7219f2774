//! A ledger that has started beside archives which were put back may lack its part of a bundle.
//!
//! Only a builder group holds the marks that would show that, and it may be down. But the ledger with the other part
//! [reminds](crate::reminders) that group's archives of what they have lost, and they warn every ledger. While most of a
//! set do, a ledger that has not run all along neither starts nor answers its gateways.

use std::collections::BTreeMap;

use sb_protocol::{ArchiveSet, Name, NodeId};

use super::Server;
use crate::Leader;

/// A warning that is not repeated lasts this long, which is more than a restart of its archive takes.
const LASTS_MS: u64 = 3000;

#[derive(Default)]
pub(super) struct Warnings {
    /// By archive, when its last warning lapses.
    until_ms: BTreeMap<NodeId, u64>,
    /// Whether the operator has vouched for this process's disk.
    pub(super) is_vouched: bool,
}

impl Warnings {
    pub(super) fn take_back(&mut self, archive: NodeId) {
        self.until_ms.remove(&archive);
    }
}

impl<L: Leader> Server<L> {
    /// Takes a [`Warn`](crate::WitnessMessage::Warn).
    pub(super) fn hear_warning(&mut self, archive: NodeId, misled_ms: u64, now_ms: u64) {
        let has_run_all_along = self.replica.sure_since_ms().is_some_and(|it| now_ms - it > misled_ms);
        if self.archive_sets.has_node(archive) && !self.is_builder() && !has_run_all_along {
            self.warnings.until_ms.insert(archive, now_ms + LASTS_MS);
        } else {
            self.warnings.take_back(archive);
        }
    }

    /// A set of archives whose warning holds this ledger up.
    pub(super) fn warned_by(&self, now_ms: u64) -> Option<Name> {
        let warns = |id: &NodeId| self.warnings.until_ms.get(id).is_some_and(|&it| now_ms < it);
        let most_warn = |set: &&ArchiveSet| set.nodes().filter(warns).count() >= set.majority();
        self.archive_sets.0.iter().find(most_warn).map(|set| set.name).filter(|_| !self.warnings.is_vouched)
    }

    pub(super) fn awaited_after_warning(&self) -> Option<String> {
        self.warned_by(self.replica.turn_at_ms()).map(|set| {
            format!(
                "newer disks or `superbuilder restore`, since {set} has been put back, and it may have been too. If no \
                 disk of its own is from a copy, `superbuilder admin vouch {} --no-disk-is-old` lets its singles go on",
                self.group
            )
        })
    }
}
