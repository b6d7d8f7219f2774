//! Opening a data directory of format 8.
//!
//! Its log needs no change, since format 9 only adds kinds of entry. Its checkpoints lack the part about archives.

use sb_host::{Disk, Fatal};
use sb_protocol::wire;
use serde::Deserialize;

use crate::{
    Checkpoint, Machine, Membership, Position, ReplicaConfig,
    archival::Archival,
    lineage::Lineage,
    log::SnapshotMeta,
    wal::{self, Recovered},
};

#[derive(Deserialize)]
struct SnapshotMeta8 {
    position: Position,
    #[serde(deserialize_with = "Membership::decode_with_voter")]
    members: Membership,
    lineage: Lineage,
}

/// Reads the metadata of a checkpoint of format 8.
pub(crate) fn snapshot_meta(bytes: &[u8]) -> Option<SnapshotMeta> {
    let SnapshotMeta8 { position, members, lineage } = wire::decode(bytes).ok()?;
    Some(SnapshotMeta { position, members, lineage, archival: Archival::none_up_to(position) })
}

/// Refuses a directory of format 8 that holds work which only the old program can finish.
pub(crate) fn check<M: Machine>(checkpoint: &Checkpoint, log: &Recovered) -> Result<(), Fatal> {
    let log = log.entries.log_up_to(log.summary.last);
    let payloads = || log.after(checkpoint.index()).map(|entry| &entry.payload);
    let epochs = payloads().filter_map(|payload| Some(payload.members()?.epoch));
    let epoch = epochs.fold(checkpoint.snapshot_meta.members.epoch, u64::max);
    let commands: Vec<_> = payloads().flat_map(|payload| payload.commands()).cloned().collect();
    M::check_format_8(&checkpoint.manifest.head, epoch, &commands).map_err(Fatal::Mismatch)
}

/// Why a replica would refuse this directory of format 8 as unfinished, if it would. The directory stays in that
/// format. Any other problem is left for the replica to report. Blocks.
pub fn unfinished_work<M: Machine>(disk: &dyn Disk, config: &ReplicaConfig) -> Option<Fatal> {
    if disk.list().ok()?.is_empty() || !wal::claim_disk(disk, config).ok()?.is_format_8() {
        return None;
    }
    check::<M>(&Checkpoint::read(disk).ok()??, &wal::recover(disk, config).ok()?).err()
}
