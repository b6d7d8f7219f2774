//! The marker, which says whose data directory this is and whether a group was founded on it.

use std::collections::BTreeSet;

use sb_host::{Disk, Fatal, SECTOR_BYTES};
use sb_store::Store;
use serde::{Deserialize, Serialize};

use super::{Segment, record};
use crate::{
    Membership, ReplicaConfig,
    archival::Archival,
    log::{Position, SnapshotMeta},
};

/// The version of the oldest directories that open.
pub(crate) const FORMAT_8: u16 = sb_protocol::format::Format::OLDEST_READ;

/// The layout of a data directory's files. A later [format](sb_protocol::format) leaves it as it is, since the previous
/// release must open the directory until the network is switched.
pub const FORMAT_VERSION: u16 = 9;

const MARKER_FILE: &str = "marker";
const DRAFT_FILE: &str = "marker.draft";
const MARKER_SALT: u32 = 0;
/// One damaged copy must not make a founder forget that it is one. Each has a sector of its own.
const MARKER_COPIES: usize = 2;

/// Opens the marker and every segment. Its encoding is the same in every version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    version: u16,
    network: String,
    node: String,
}

impl Owner {
    pub(super) fn of(config: &ReplicaConfig) -> Self {
        let key =
            config.group_id.map(|id| format!(" in which its group has the key {id}")).unwrap_or_default();
        let network = format!("{}{key}", config.network);
        Self { version: FORMAT_VERSION, network, node: config.id.to_string() }
    }

    /// Refuses a file that was written by `found` instead of by this owner.
    pub(super) fn check(&self, found: &Self) -> Result<(), Fatal> {
        let Self { version, network, node } = found;
        if !(FORMAT_8..=self.version).contains(version) {
            return Err(Fatal::Mismatch(format!(
                "the data directory is in format {version}, and this program reads formats {FORMAT_8} to {}",
                self.version
            )));
        }
        if (network, node) != (&self.network, &self.node) {
            return Err(Fatal::Mismatch(format!(
                "the data directory belongs to {node} of the network {network}, not to {} of {}",
                self.node, self.network
            )));
        }
        Ok(())
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Marker {
    owner: Owner,
    /// Empty unless the group was founded on this disk.
    founders: BTreeSet<u16>,
}

/// Founds a group of `config.members`: the operator's explicit command, run once on the empty disk
/// of each of them. The first state is computed when they start.
pub fn found(disk: &dyn Disk, config: &ReplicaConfig) -> Result<(), Fatal> {
    if disk.list()?.iter().any(|(file, _)| file == MARKER_FILE) {
        let id = config.id;
        return Err(Fatal::Mismatch(format!("{id} cannot found a group: its data directory is in use")));
    }
    write(disk, &Marker { owner: Owner::of(config), founders: config.members.iter().copied().collect() })
}

/// A disk that is this replica's.
pub(crate) struct Claimed(Marker);

impl Claimed {
    /// Where the log begins if there is no checkpoint.
    pub(crate) fn founding(&self) -> SnapshotMeta {
        let (position, voters) = (Position::FOUNDED, self.0.founders.clone());
        if voters.is_empty() {
            return SnapshotMeta::default();
        }
        let members = Membership { index: position.index, voters, ..Membership::default() };
        SnapshotMeta {
            position,
            members,
            archival: Archival::none_up_to(position),
            ..SnapshotMeta::default()
        }
    }

    pub(crate) fn is_format_8(&self) -> bool {
        self.0.owner.version == FORMAT_8
    }

    /// Keeps older programs off the disk. It must be done before anything is stored in the present format. Blocks.
    pub(crate) fn raise_format(mut self, disk: &dyn Disk) -> Result<(), Fatal> {
        self.0.owner.version = FORMAT_VERSION;
        write(disk, &self.0)
    }
}

/// Frames name no owner. These may be a former member's, of a history that an override gave up.
fn has_stray_store(disk: &dyn Disk) -> Result<bool, Fatal> {
    let names_owner =
        |(file, length): &(String, u64)| file == MARKER_FILE || Segment::from_file(file, *length).is_some();
    Ok(!disk.list()?.iter().any(names_owner) && Store::has_frames(disk)?)
}

/// Makes a disk that has only such frames as good as empty, and deletes nothing.
pub(crate) fn set_stray_store_aside(disk: &dyn Disk, config: &ReplicaConfig) -> Result<(), Fatal> {
    if has_stray_store(disk)? {
        tracing::error!(
            node = %config.id,
            "its data directory holds a store, but no marker or log to say whose. It starts as on an empty disk, and \
             the files `stray-*` can be deleted once it is ready"
        );
        Store::set_aside(disk)?;
    }
    Ok(())
}

/// Checks that the disk is this replica's, and marks it if it is empty.
pub(crate) fn claim_disk(disk: &dyn Disk, config: &ReplicaConfig) -> Result<Claimed, Fatal> {
    let owner = Owner::of(config);
    let mut bytes = Vec::new();
    if let Some(&(_, length)) = disk.list()?.iter().find(|(file, _)| file == MARKER_FILE) {
        bytes.resize(length as usize, 0);
        disk.salvage(MARKER_FILE, 0, &mut bytes)?;
    } else if has_stray_store(disk)? {
        return Err(Fatal::Mismatch(format!(
            "the data directory of {} holds a store, but no marker or log to say whose: empty it",
            config.id
        )));
    }
    let mut copies: Vec<Marker> = record::scan(&bytes, MARKER_SALT).flatten().collect();
    let is_whole = copies.len() == MARKER_COPIES;
    let marker = copies.pop().unwrap_or(Marker { owner: owner.clone(), founders: BTreeSet::new() });
    owner.check(&marker.owner)?;
    if !is_whole {
        write(disk, &marker)?;
    }
    Ok(Claimed(marker))
}

fn write(disk: &dyn Disk, marker: &Marker) -> Result<(), Fatal> {
    let mut bytes = Vec::new();
    for _ in 0..MARKER_COPIES {
        bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES), 0);
        record::append(&mut bytes, MARKER_SALT, marker);
    }
    disk.remove(DRAFT_FILE)?;
    disk.write(DRAFT_FILE, 0, &bytes)?;
    disk.sync(DRAFT_FILE)?;
    disk.rename(DRAFT_FILE, MARKER_FILE)?;
    Ok(disk.sync_directory()?)
}
