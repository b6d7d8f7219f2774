//! Writing the disks of a restored network.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use sb_host::{Disk, Fatal};
use sb_protocol::{ArchiveSet, ArchiveSets, GroupKey, Name, Network, NodeId};
use sb_replica::archive::{Run, SignedEnd, SignedFence};
use sb_replica::{Entry, ReplicaConfig};
use sb_store::{FrameRange, fetch};

use super::{Cut, Kept};
use crate::NewArchive;

/// A run must fit in one message.
const RUN_BYTES: u64 = 1 << 20;
/// Far more than the attempts of one recovery use up.
const GENERATIONS_PER_REVISION: u64 = 1000;

/// The empty disks of a restored network. First write all the frames of each group's checkpoint, and then finish
/// each node. Within either step, calls may be made at once.
pub struct Disks<'a> {
    /// With its new members.
    pub network: &'a Network,
    /// With theirs.
    pub archives: &'a ArchiveSets,
    /// The one that each group is to sign with. The archives get nothing of a group that has none here, and it seeds them later.
    pub keys: &'a BTreeMap<Name, GroupKey>,
    /// Each replica's and each archive's.
    pub disks: &'a BTreeMap<NodeId, Arc<dyn Disk>>,
    /// What they are to hold.
    pub cut: &'a Cut,
    /// Drawn for this restore, to tell its logs from those of any other.
    pub random: u32,
}

impl Disks<'_> {
    /// Gives intact `frames` to all the replicas and archives of `group`.
    pub fn write_frames(&self, group: Name, frames: &[(FrameRange, Bytes)]) -> io::Result<()> {
        let write = |disk: &dyn Disk| {
            let missing = fetch::accept(disk, frames.iter().cloned())?;
            assert!(missing.is_empty(), "frames are checked as they are read");
            io::Result::Ok(())
        };
        self.members(group).iter().try_for_each(|&number| write(&*self.disks[&NodeId { group, number }]))?;
        let mut archives = self.archives.serving(group).into_iter().flat_map(ArchiveSet::nodes);
        archives.try_for_each(|id| write(&self.archive(id).store(group)))
    }

    /// Gives a node its checkpoints and logs. The disk of a gateway stays empty, and so do those of a group that
    /// had yet to be founded.
    pub fn finish(&self, id: NodeId) -> Result<(), Fatal> {
        if let Some(set) = self.archives.named(id.group) {
            let mut archive = self.archive(id);
            let mut groups = set
                .groups
                .iter()
                .filter(|group| self.cut.groups.contains_key(group) && self.keys.contains_key(group));
            return Ok(groups.try_for_each(|&group| self.give_log(&mut archive, group))?);
        }
        let Some(kept) = self.cut.groups.get(&id.group) else { return Ok(()) };
        // All replicas get the same frames, so one is enough to check them on.
        let is_first = self.members(id.group).first() == Some(&id.number);
        let (checkpoint, disk) = (kept.log.checkpoint(), &*self.disks[&id]);
        if is_first
            && !(checkpoint.is_signed(kept.log.keyring(), disk).map_err(io::Error::other)?
                && checkpoint.manifest.is_borne_out_by(disk)?)
        {
            return Err(Fatal::Mismatch(format!(
                "the state or the history of {} is not the one that it has signed",
                id.group
            )));
        }
        let config = ReplicaConfig::new(id, self.members(id.group).to_vec(), self.network.name);
        let config = ReplicaConfig { group_id: self.network.group_id(id.group), ..config };
        sb_replica::restore::lay_out(
            &*self.disks[&id],
            &config,
            kept.log.checkpoint(),
            self.entries(id.group),
        )
    }

    fn archive(&self, id: NodeId) -> NewArchive<'_> {
        // No command can have foreseen the hashes of logs that hold it, so none can imitate a record.
        let hashes = self.cut.groups.values().flat_map(|kept| kept.log.end().hash.0);
        let salt = hashes.fold(0, |salt: u32, byte| salt.rotate_left(8) ^ u32::from(byte));
        NewArchive::new(&*self.disks[&id], id, self.network, salt)
    }

    /// The group has signed no end at the cut, so its log is divided and signed anew.
    fn give_log(&self, archive: &mut NewArchive, group: Name) -> io::Result<()> {
        let (kept, key) = (&self.cut.groups[&group], &self.keys[&group]);
        let (checkpoint, fence) = (kept.log.checkpoint(), SignedFence::new(self.next_generation(kept), key));
        archive.checkpoint(group, checkpoint)?;
        let (mut after, mut rest) = (checkpoint.end(), self.entries(group).into_iter().peekable());
        while rest.peek().is_some() {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            while let Some(entry) = rest.next_if(|_| bytes < RUN_BYTES) {
                bytes += entry.bytes();
                entries.push(entry);
            }
            let end = entries.iter().fold(after, |end, entry| end.then(entry));
            archive.append(group, fence, Run { after, entries, end: SignedEnd::new(end, key) })?;
            after = end;
        }
        Ok(())
    }

    /// All the entries that follow the checkpoint.
    fn entries(&self, group: Name) -> Vec<Entry> {
        let kept @ Kept { log, index, .. } = &self.cut.groups[&group];
        let (voters, commands) =
            (self.members(group).iter().copied().collect(), vec![sb_group::restored_command().into()]);
        let last =
            log.history_to(*index).next_generation(self.next_generation(kept), self.random, voters, commands);
        log.entries_to(*index).cloned().chain([last]).collect()
    }

    fn members(&self, group: Name) -> &[u16] {
        self.network.members(group).expect("the cut is of this network's groups")
    }

    /// Recoveries and restores since the backup have used generations too. Each of them has made a revision.
    fn next_generation(&self, kept: &Kept) -> u64 {
        kept.log.fence.saturating_add(1).max(self.network.revision.saturating_mul(GENERATIONS_PER_REVISION))
    }
}
