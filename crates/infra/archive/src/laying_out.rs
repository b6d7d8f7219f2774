//! Writing an archive's directory afresh, as a restore does.

use std::io;

use sb_host::Disk;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::{
    Checkpoint,
    archive::{Run, SignedFence},
};

use crate::disk::{Batch, Change, CheckpointFile, Grant, Owner, Segment, StoreDisk};

/// That of each log that is laid out. A group that has no log is in series 0.
const SERIES: u64 = 1;
const STORE: u64 = 0;

/// An empty directory that is to be an archive's. Give it each group's frames, then its checkpoint, and then at
/// least one run. Everything here blocks.
pub struct NewArchive<'a> {
    disk: &'a dyn Disk,
    network: &'a Network,
    owner: Owner,
    next: Segment,
}

impl<'a> NewArchive<'a> {
    /// `salt` is a random number.
    pub fn new(disk: &'a dyn Disk, id: NodeId, network: &'a Network, salt: u32) -> Self {
        Self { disk, network, owner: Owner::new(id, network), next: Segment { number: 0, salt } }
    }

    /// Where `sb_store::fetch::accept` is to put the frames of `group`.
    pub fn store(&self, group: Name) -> impl Disk + use<'a> {
        StoreDisk::new(self.disk, group, STORE)
    }

    /// Writes the checkpoint at which the log of `group` begins. Panics if the network has no such group.
    pub fn checkpoint(&self, group: Name, checkpoint: &Checkpoint) -> io::Result<()> {
        let group_id = self.network.group_id(group).expect("a group of the network");
        let file = CheckpointFile { group, series: SERIES, index: checkpoint.index(), store: STORE };
        file.write(self.disk, group_id, &checkpoint.manifest)
    }

    /// Appends to that log, and sets its fence. Each run gets a file of its own, so it should have a few MiB.
    pub fn append(&mut self, group: Name, fence: SignedFence, run: Run) -> io::Result<()> {
        let changes =
            [Change::Fence(Grant { fence, ..Grant::default() }), Change::Append { series: SERIES, run }];
        Batch::first(self.next, self.owner.clone(), changes.map(|change| (group, change)).into())
            .write(self.disk)?;
        self.next.number += 1;
        Ok(())
    }
}
