//! What a backup consists of, and what its parts are called.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use sb_archive::restore::Cut;
use sb_protocol::{GroupId, Hash, Hasher, Name, wire};
use sb_replica::Mark;
use sb_replica::archive::End;
use sb_store::StreamId;
use serde::{Deserialize, Serialize};

/// Covers the manifest and the objects. The logs and checkpoints in them have the version of a data directory.
const VERSION: u16 = 1;
const VERSIONS: [[u8; 2]; 2] = [VERSION.to_le_bytes(), sb_replica::FORMAT_VERSION.to_le_bytes()];

pub(crate) const MANIFESTS: &str = "manifests";
pub(crate) const OBJECTS: &str = "objects";
pub(crate) const CLAIMS: &str = "claims";
pub(crate) const GIVEN_UP: &str = "given-up";

pub(crate) fn checksum(contents: &[u8]) -> Hash {
    Hasher::new("backup").bytes(contents).finish()
}

/// Names a manifest. Two backups of one network that are taken at once may have the same number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ManifestId {
    /// Higher than any that its location had.
    pub(crate) number: u64,
    /// The number of the first backup of its series. A series is of one network, and each backup's logs extend the last one's.
    pub(crate) series: u64,
    pub(crate) checksum: Hash,
}

/// A [`ManifestId`] less its checksum.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub(crate) number: u64,
    pub(crate) series: u64,
}

impl ManifestId {
    pub(crate) fn place(self) -> Place {
        Place { number: self.number, series: self.series }
    }

    pub(crate) fn path(self) -> String {
        format!("{MANIFESTS}/{}", self.name())
    }

    pub(crate) fn name(self) -> String {
        format!("{:010}-{}-{}", self.number, self.series, self.checksum)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (number, rest) = name.split_once('-')?;
        let (series, checksum) = rest.split_once('-')?;
        let [number, series] = [number, series].map(|digits| digits.parse::<u32>().ok());
        Some(Self { number: number?.into(), series: series?.into(), checksum: checksum.parse().ok()? })
    }
}

/// Names a [claim](crate::claim) to a number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClaimId {
    pub(crate) number: u64,
    /// That of the network.
    pub(crate) authority: Hash,
    /// Tells apart the commands of one network.
    pub(crate) nonce: u64,
}

impl ClaimId {
    pub(crate) fn path(self) -> String {
        format!("{CLAIMS}/{:010}-{}-{}", self.number, self.authority, self.nonce)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (number, rest) = name.split_once('-')?;
        let (authority, nonce) = rest.split_once('-')?;
        let number = number.parse::<u32>().ok()?.into();
        Some(Self { number, authority: authority.parse().ok()?, nonce: nonce.parse().ok()? })
    }
}

/// Names the note that a restore has given up a network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GivenUp {
    /// The number of the backup that it took.
    pub(crate) restored: u64,
    /// That of the network.
    pub(crate) authority: Hash,
}

impl GivenUp {
    /// In place of a number, which no backup has.
    pub(crate) const FROM_ARCHIVES: u64 = 0;

    pub(crate) fn path(self) -> String {
        format!("{GIVEN_UP}/{:010}-{}", self.restored, self.authority)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (restored, authority) = name.split_once('-')?;
        Some(Self { restored: restored.parse().ok()?, authority: authority.parse().ok()? })
    }
}

/// Names an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ObjectId {
    /// That of the backup which wrote it.
    pub(crate) number: u64,
    /// Of its contents, before they were compressed.
    pub(crate) checksum: Hash,
}

impl ObjectId {
    pub(crate) fn path(self) -> String {
        format!("{OBJECTS}/{:010}-{}", self.number, self.checksum)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (number, checksum) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, checksum: checksum.parse().ok()? })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Object {
    pub(crate) id: ObjectId,
    /// Its length as it is stored, by which a listing shows that it has been cut short.
    pub(crate) bytes: u64,
}

/// One backup.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The id of the network's first builder group, which no other network has.
    pub(crate) first_builder: GroupId,
    /// An encoded `sb_node::deploy::Setup`.
    pub(crate) setup: Object,
    pub(crate) groups: BTreeMap<Name, GroupBackup>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct GroupBackup {
    pub(crate) id: GroupId,
    /// An encoded `sb_store::Manifest`.
    pub(crate) checkpoint: Object,
    /// The frames that it needs.
    pub(crate) pieces: Vec<Piece>,
    /// The log after it, which may go a little beyond the cut.
    pub(crate) runs: Vec<StoredRun>,
    /// The highest generation that the archives had seen.
    pub(crate) fence: u64,
    /// Where the cut is.
    pub(crate) end: End,
    /// By this, a later backup tells whether its log extends this one.
    pub(crate) mark: Option<Mark>,
}

/// Consecutive frames of one stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) stream: StreamId,
    pub(crate) frames: Range<u64>,
    pub(crate) object: Object,
}

/// An encoded `sb_replica::archive::Run`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StoredRun {
    pub(crate) last: u64,
    pub(crate) object: Object,
}

impl Manifest {
    pub(crate) fn objects(&self) -> impl Iterator<Item = Object> {
        let groups = self.groups.values().flat_map(|group| {
            let runs = group.runs.iter().map(|run| run.object);
            group.pieces.iter().map(|piece| piece.object).chain(runs).chain([group.checkpoint])
        });
        groups.chain([self.setup])
    }

    /// Whether it holds less of some group's log than `other` does.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let mut pairs = self.groups.iter().filter_map(|(group, own)| Some((own, other.groups.get(group)?)));
        pairs.any(|(own, other)| own.id == other.id && own.end.rank() < other.end.rank())
    }

    /// Whether the logs of `cut` surely go on from its own.
    pub(crate) fn is_extended_by(&self, cut: &Cut) -> bool {
        self.groups.iter().all(|(group, earlier)| {
            let both = earlier.mark.zip(cut.groups.get(group));
            both.is_none_or(|(mark, kept)| kept.log.history_to(kept.index).contains(&mark))
        })
    }

    /// A group of which `cut` holds less.
    pub(crate) fn group_beyond(&self, cut: &Cut) -> Option<Name> {
        self.groups.iter().find_map(|(&group, earlier)| {
            // A group that was withdrawn may have left its name to another.
            let kept = cut.groups.get(&group).filter(|kept| kept.log.keyring().id() == earlier.id)?;
            (kept.log.history_to(kept.index).end().rank() < earlier.end.rank()).then_some(group)
        })
    }

    /// The two versions come first, in every version.
    pub(crate) fn encode(&self) -> Vec<u8> {
        [VERSIONS.as_flattened(), &wire::encode(self)].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let (&[a, b, c, d], body) = bytes.split_first_chunk().context("the manifest is too short")?;
        ensure!(
            [[a, b], [c, d]] == VERSIONS,
            "the backup is of version {}, with data of format {}, and this program reads version {VERSION}, with format {}",
            u16::from_le_bytes([a, b]),
            u16::from_le_bytes([c, d]),
            sb_replica::FORMAT_VERSION
        );
        Ok(wire::decode(body)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_of_a_later_version_is_refused_as_such() {
        let error = Manifest::decode(&[2, 0, 12, 0, 0xff]).unwrap_err().to_string();
        assert!(error.contains("version 2, with data of format 12"), "{error}");
    }
}
