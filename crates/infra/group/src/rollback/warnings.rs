//! A ledger that has started beside archives which were rolled back may lack its part of a bundle.
//!
//! Only a builder group holds the marks that would show that, and it may be down. But the ledger with the other part
//! [reminds](crate::rollback::reminders) that group's archives of what they have lost, and they warn every ledger. While most of a
//! set do, a ledger that has not run all along neither starts nor answers its gateways.

use std::collections::BTreeMap;

use sb_protocol::{ArchiveSet, ArchiveSets, Name, Network, NodeId};
use sb_replica::{Machine, Replica};

use super::{Rollback, Scope};
use crate::{Oversight, RoleState};

/// A warning that is not repeated lasts this long, which is more than a restart of its archive takes.
const LASTS_MS: u64 = 3000;

#[derive(Default)]
pub(super) struct Warnings {
    /// By archive, what it has said since its last all-clear.
    heard: BTreeMap<NodeId, Warning>,
    /// Whether the operator has vouched for this process's disk.
    pub(super) is_vouched: bool,
}

#[derive(Clone, Copy)]
struct Warning {
    /// When it lapses.
    until_ms: u64,
    /// Whether this ledger's doubt ended while that archive lacked a witness. After a restart, the archive cannot tell.
    was_misled: bool,
    /// The newest network file that is known to lack that witness. A ledger that has no later one has missed as much as
    /// the archive has, so for that ledger the warning counts and never lapses.
    old_revision: Option<u64>,
}

impl Warnings {
    pub(super) fn take_back(&mut self, archive: NodeId) {
        self.heard.remove(&archive);
    }

    /// Takes a [`Warn`](crate::WitnessMessage::Warn).
    pub(super) fn hear<C: RoleState>(
        &mut self,
        scope: &Scope<C>,
        archive: NodeId,
        oversight: Option<Oversight>,
    ) {
        let now_ms = scope.host.uptime_ms();
        let (last, sure_since_ms) = (self.heard.remove(&archive), scope.replica.sure_since_ms());
        let was_misled = last.is_some_and(|it| it.was_misled)
            || oversight.zip(sure_since_ms).is_some_and(|(it, since_ms)| now_ms - since_ms <= it.age_ms);
        let warning = Warning {
            until_ms: if was_misled || sure_since_ms.is_none() { now_ms + LASTS_MS } else { 0 },
            was_misled,
            old_revision: oversight.map(|it| it.revision).max(last.and_then(|it| it.old_revision)),
        };
        if scope.archives.has_node(archive) && !scope.is_builder() {
            self.heard.insert(archive, warning);
        }
    }

    /// A set of archives whose warning holds this ledger up.
    pub(super) fn warned_by(
        &self,
        (network, archives): (&Network, &ArchiveSets),
        now_ms: u64,
    ) -> Option<Name> {
        let counts = |it: &Warning| now_ms < it.until_ms || Some(network.revision) <= it.old_revision;
        let warns = |id: &NodeId| self.heard.get(id).is_some_and(counts);
        let most_warn = |set: &&ArchiveSet| set.nodes().filter(warns).count() >= set.majority();
        archives.0.iter().find(most_warn).map(|set| set.name).filter(|_| !self.is_vouched)
    }
}

impl Rollback {
    /// What a replica that is held up by a warning waits for.
    pub(crate) fn awaited_after_warning<M: Machine>(
        &self,
        file: (&Network, &ArchiveSets),
        replica: &Replica<M>,
    ) -> Option<String> {
        self.warnings.warned_by(file, replica.turn_at_ms()).map(|set| {
            format!(
                "newer disks or `superbuilder restore`, since {set} has been put back, and it may have been too. If no \
                 disk of its own is from a copy, `superbuilder admin vouch {} --no-disk-is-old` lets its singles go on",
                replica.id().group
            )
        })
    }
}
