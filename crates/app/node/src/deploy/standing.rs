//! Where each group stands, and what follows from that for every command: whose word counts, who must hear of a
//! change before it goes on, and who is waited for. Every node in the file is asked, and is sent each revision that is
//! not held back. Journal: journal/one-standing-for-each-group.md.

use anyhow::Result;
use sb_protocol::{Name, NodeId};

use super::{Deployment, Parting};
use crate::OwnerCharter;

/// It is derived from the file, the estate and the last survey, and never stored. Sets of archives and the gateways count as groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum GroupStanding {
    /// The operator's, and in service, whether or not it serves now.
    Own,
    /// The operator's, and still being added.
    OwnFounding,
    /// Another party's, with a ready majority.
    Owned,
    /// Another party's, and still being added.
    OwnedFounding,
    /// Another party's, with no ready majority. Only its owner can mend that. After a restore it has no replica.
    Absent,
    /// Closed, and to leave even if it stays down.
    Evicted,
    /// It has left, or was withdrawn.
    Gone,
}

use GroupStanding::{Absent, Evicted, Gone, Own, OwnFounding, Owned, OwnedFounding};

impl GroupStanding {
    /// Whether what its nodes say of revisions can stop a command.
    pub(super) fn is_believed(self) -> bool {
        match self {
            Own | OwnFounding => true,
            Owned | OwnedFounding | Absent | Evicted | Gone => false,
        }
    }

    /// Whether a command waits for it to take a revision, given whether the command `is_concerned` with it.
    pub(super) fn must_commit(self, is_concerned: bool) -> bool {
        match self {
            Own | OwnFounding => true,
            Owned | OwnedFounding | Absent => is_concerned,
            Evicted | Gone => false,
        }
    }

    /// Whether a majority of it must know of a new key, or of rounds, before others go by that. A group that
    /// has missed either takes no bundle until it is told, which costs nothing while it takes none anyway.
    pub(super) fn must_hear_first(self) -> bool {
        match self {
            Own | Owned => true,
            OwnFounding | OwnedFounding | Absent | Evicted | Gone => false,
        }
    }

    /// Whether its replicas are to go on, so that their silence and their unfinished changes matter.
    pub(super) fn stays(self) -> bool {
        match self {
            Own | OwnFounding | Owned | OwnedFounding | Absent => true,
            Evicted | Gone => false,
        }
    }
}

impl Deployment {
    pub(super) fn standing(&self, group: Name) -> GroupStanding {
        if self.file.role(group).is_none() || self.file.network.departures.has_left(group) {
            return Gone;
        } else if self.estate.partings.get(&group) == Some(&Parting::Unasked) {
            return Evicted;
        }
        match (self.file.is_owned(group), self.file.founding.contains(&group)) {
            (false, false) => Own,
            (false, true) => OwnFounding,
            (true, true) => OwnedFounding,
            (true, false) if self.has_majority(group, None) => Owned,
            (true, false) => Absent,
        }
    }

    /// The nodes that have not answered, and that are to go on.
    pub(super) fn missed(&self) -> impl Iterator<Item = NodeId> {
        self.silent.iter().copied().filter(|id| self.standing(id.group).stays())
    }

    /// The other parties' ledgers that are down, and have no change of their own under way.
    pub(super) fn idle_absentees(&self) -> impl Iterator<Item = Name> {
        let is_idle = |&(&ledger, charter): &(&Name, &OwnerCharter)| {
            let mut changing = self.file.starting.iter().chain(self.estate.leaving.keys());
            let done_keys = self.file.network.key_changes.of(ledger).iter().filter(|it| it.is_done());
            self.standing(ledger) == Absent
                && changing.all(|id| id.group != ledger)
                && done_keys.count() == charter.later_keys.len()
                && charter.parting.is_none()
                && !self.estate.partings.contains_key(&ledger)
                && !self.estate.overriding.contains_key(&ledger)
                // After a restore, the archives have yet to be given its log.
                && (self.file.archives.is_empty() || !self.keepers(ledger).is_empty())
        };
        self.file.owners.iter().filter(is_idle).map(|(&ledger, _)| ledger)
    }

    /// The name by which the operator can go on without `id`: its host's or, if it is another party's, its ledger's.
    pub(super) fn whereabouts(&self, id: NodeId) -> Option<Name> {
        self.host_of(id).map(|host| host.name).or(self.file.is_owned(id.group).then_some(id.group))
    }

    /// Refuses any of these `names` that is neither a host nor another party's ledger.
    pub(super) fn check_excusable(&self, names: &[Name]) -> Result<()> {
        names.iter().filter(|&&it| !self.file.is_owned(it)).try_for_each(|&name| self.host(name).map(drop))
    }

    /// The first of these `groups` that must hear of a change first, and cannot now.
    pub(super) fn first_frail(&self, groups: impl Iterator<Item = Name>) -> Option<Name> {
        let mut needed = groups.filter(|&it| it != NodeId::GATEWAYS && self.standing(it).must_hear_first());
        needed.find(|&group| !self.has_majority(group, None))
    }

    /// What can be done about a group that does not serve.
    pub(super) fn way_on(&self, group: Name) -> &'static str {
        match self.standing(group) {
            OwnFounding | OwnedFounding => "start its replicas, or withdraw it",
            Owned | Absent => "have its owner start, override or restore it",
            Own if self.file.archives.named(group).is_some() => "start its other archives, or vouch for them",
            Own => "start its replicas on their own disks, or override it",
            Evicted => "start its replicas, or repeat `superbuilder admin leave` with --even-if-down",
            Gone => "go on without it, since it is no longer in the network",
        }
    }
}
