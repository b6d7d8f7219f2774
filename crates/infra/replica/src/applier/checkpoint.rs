//! A store's manifest, together with its place in the log.

use sb_host::{Disk, Fatal};
use sb_protocol::wire;
use sb_store::{Manifest, StoreError};

use crate::log::SnapshotMeta;

#[derive(Debug, Clone)]
pub(crate) struct Checkpoint {
    pub(crate) snapshot_meta: SnapshotMeta,
    pub(super) manifest: Manifest,
}

impl Checkpoint {
    pub(super) fn new(manifest: Manifest) -> Result<Self, StoreError> {
        let snapshot_meta: Option<SnapshotMeta> = wire::decode(&manifest.metadata).ok();
        let snapshot_meta = snapshot_meta.filter(|snapshot_meta| !snapshot_meta.members.voters.is_empty());
        Ok(Self { snapshot_meta: snapshot_meta.ok_or(StoreError::Malformed("place in the log"))?, manifest })
    }

    /// The disk's own. Blocks.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Option<Self>, StoreError> {
        Manifest::read(disk)?.map(Self::new).transpose()
    }

    pub(super) fn index(&self) -> u64 {
        self.snapshot_meta.position.index
    }
}

/// The reason to stop for an error that fetching cannot mend.
pub(crate) fn fatal(error: StoreError) -> Fatal {
    match error {
        StoreError::Disk(error) => Fatal::Disk(error),
        other => Fatal::Mismatch(other.to_string()),
    }
}
