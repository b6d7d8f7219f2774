//! Which archives keep each group's log.

use serde::{Deserialize, Serialize};

use crate::{Name, NodeId};

/// Archives that keep the same groups' logs. An entry is archived once a majority of them have it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSet {
    /// Its name, such as `archive-0`. No ledger or builder group has the same.
    pub name: Name,
    /// The numbers of its archives. A number is never given to a second machine.
    pub members: Vec<u16>,
    /// The ledgers and builder groups that it serves.
    pub groups: Vec<Name>,
}

impl ArchiveSet {
    /// Its archives.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|&number| NodeId { group: self.name, number })
    }

    /// Whether `node` is one of them.
    pub fn has_node(&self, node: NodeId) -> bool {
        node.group == self.name && self.members.contains(&node.number)
    }

    /// How many of them must have an entry.
    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }
}

/// All of a network's archives. One that was laid out in format 8 has none until its operator adds them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ArchiveSets(pub Vec<ArchiveSet>);

impl ArchiveSets {
    /// Whether there is no set.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The set with this name.
    pub fn named(&self, name: Name) -> Option<&ArchiveSet> {
        self.0.iter().find(|set| set.name == name)
    }

    /// The set that keeps the log of `group`.
    pub fn serving(&self, group: Name) -> Option<&ArchiveSet> {
        self.0.iter().find(|set| set.groups.contains(&group))
    }

    /// Every archive.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(ArchiveSet::nodes)
    }

    /// Whether `node` is an archive. Its name does not say, since a ledger may be called `archive-0` too.
    pub fn has_node(&self, node: NodeId) -> bool {
        self.0.iter().any(|set| set.has_node(node))
    }
}
