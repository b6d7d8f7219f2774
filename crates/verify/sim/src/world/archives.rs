//! Which archives a simulated network has.

use sb_protocol::{ArchiveSets, NodeId};

use super::World;

impl World {
    /// The sets of archives in the newest revision.
    pub(crate) fn archives(&self) -> &ArchiveSets {
        &self.archives[&self.network.revision]
    }

    /// Every node of the newest revision: the archives, the replicas and then the gateways.
    pub(crate) fn all_ids(&self) -> Vec<NodeId> {
        [self.archive_ids(), self.ids()].concat()
    }

    /// Every archive of the newest revision.
    pub(crate) fn archive_ids(&self) -> Vec<NodeId> {
        self.archives().nodes().collect()
    }
}
