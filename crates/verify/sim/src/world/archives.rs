//! Which archives a simulated network has.

use sb_protocol::{ArchiveSet, ArchiveSets, Network, NodeId};

use super::World;
use crate::Story;

/// Three archives, which serve every group of `network`.
pub(super) fn one_set(network: &Network) -> ArchiveSets {
    ArchiveSets(vec![ArchiveSet {
        name: Story::ARCHIVES,
        members: vec![0, 1, 2],
        groups: network.groups().collect(),
    }])
}

impl World {
    /// The sets of archives in the newest revision.
    pub(crate) fn archives(&self) -> &ArchiveSets {
        &self.archives[&self.network.revision]
    }

    /// Every archive of the newest revision.
    pub(crate) fn archive_ids(&self) -> Vec<NodeId> {
        self.archives().nodes().collect()
    }
}
