//! A store's manifest, together with its place in the log.

use sb_host::{Disk, Fatal};
use sb_protocol::wire;
use sb_store::{Manifest, StoreError};

use super::signing::Signature;
use crate::{Heard, Mark, archive::End, log::SnapshotMeta, migrate};

/// A manifest whose metadata has been read.
#[derive(Debug, Clone)]
pub struct Checkpoint {
    pub(crate) snapshot_meta: SnapshotMeta,
    /// Present in those that archives keep.
    pub(super) signature: Option<Signature>,
    /// It names the frames, and holds the machine's head.
    pub manifest: Manifest,
}

impl Checkpoint {
    /// Reads the metadata of `manifest`.
    pub fn new(manifest: Manifest) -> Result<Self, StoreError> {
        let read = match postcard::take_from_bytes(&manifest.metadata) {
            Ok((snapshot_meta, rest)) => Some((snapshot_meta, wire::decode(rest).ok())),
            Err(_) => migrate::snapshot_meta(&manifest.metadata).zip(Some(None)),
        };
        let read = read.filter(|(it, _)| it.archival.end.position == it.position);
        let (snapshot_meta, signature) = read.ok_or(StoreError::Malformed("place in the log"))?;
        Ok(Self { snapshot_meta, signature, manifest })
    }

    /// The disk's own. Blocks.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, StoreError> {
        Manifest::read(disk)?.map(Self::new).transpose()
    }

    /// The index of the last entry that it covers.
    pub fn index(&self) -> u64 {
        self.snapshot_meta.position.index
    }

    /// The end of the log that it replaces.
    pub fn end(&self) -> End {
        self.snapshot_meta.archival.end
    }

    /// The furthest mark of each other group in that log.
    pub fn heard(&self) -> impl Iterator<Item = &Heard> {
        self.snapshot_meta.archival.heard.values()
    }

    /// The leads of its group whose marks the operator has called forged.
    pub fn forged(&self) -> &[u64] {
        &self.snapshot_meta.archival.forged
    }

    /// Whether that log has called `mark` forged, or has given it up in a restore.
    pub fn disowns(&self, mark: &Mark) -> bool {
        self.snapshot_meta.archival.disowns(mark)
    }

    /// Whether the log that it replaces is known to have had other entries than `mark` marks.
    pub fn rules_out(&self, mark: &Mark) -> bool {
        let SnapshotMeta { members, lineage, archival, .. } = &self.snapshot_meta;
        lineage.rules_out(mark, members.epoch) || archival.tails.at(mark).contradicts(mark.fingerprint)
    }

    /// Whether the log of `earlier` is the beginning of this one's, or is too old to tell. Then they share frames.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.snapshot_meta.lineage.continues(&earlier.snapshot_meta.lineage)
    }
}

/// The reason to stop for an error that fetching cannot mend.
pub(crate) fn fatal(error: StoreError) -> Fatal {
    match error {
        StoreError::Disk(error) => Fatal::Disk(error),
        other => Fatal::Mismatch(other.to_string()),
    }
}
