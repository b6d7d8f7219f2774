//! The marker, which says whose data directory this is and whether a group was founded on it.

use std::collections::BTreeSet;

use sb_host::{Disk, Fatal, SECTOR_BYTES};
use sb_store::Store;
use serde::{Deserialize, Serialize};

use super::{Segment, record};
use crate::{
    Membership, ReplicaConfig,
    log::{Position, SnapshotMeta},
};

/// The version of a data directory: of the marker, the log, and all that the machines keep in it and in the store.
pub const FORMAT_VERSION: u16 = 8;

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
        let key = config.key.map(|key| format!(" in which its group has the key {key}")).unwrap_or_default();
        let network = format!("{}{key}", config.network);
        Self { version: FORMAT_VERSION, network, node: config.id.to_string() }
    }

    /// Refuses a file that was written by `found` instead of by this owner.
    pub(super) fn check(&self, found: &Self) -> Result<(), Fatal> {
        let Self { version, network, node } = found;
        if *version != self.version {
            return Err(Fatal::Mismatch(format!(
                "the data directory is in format {version}, and this program reads format {}",
                self.version
            )));
        }
        if found != self {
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

/// Checks that the disk is this replica's, and marks it if it is empty. Returns where the log
/// begins if there is no checkpoint.
pub(crate) fn claim_disk(disk: &dyn Disk, config: &ReplicaConfig) -> Result<SnapshotMeta, Fatal> {
    let owner = Owner::of(config);
    let mut bytes = Vec::new();
    let files = disk.list()?;
    let has_log = files.iter().any(|(file, length)| Segment::from_file(file, *length).is_some());
    if let Some(&(_, length)) = files.iter().find(|(file, _)| file == MARKER_FILE) {
        bytes.resize(length as usize, 0);
        disk.salvage(MARKER_FILE, 0, &mut bytes)?;
    } else if !has_log && Store::has_frames(disk)? {
        // Frames name no owner. These may be a former member's, of a history that an override gave up.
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
    if marker.founders.is_empty() {
        return Ok(SnapshotMeta::default());
    }
    Ok(SnapshotMeta::founded_by(marker.founders))
}

impl SnapshotMeta {
    /// Where the log of a group with these first `voters` begins.
    pub(crate) fn founded_by(voters: BTreeSet<u16>) -> Self {
        let position = Position::FOUNDED;
        let members = Membership { index: position.index, voters, ..Membership::default() };
        Self { position, members, ..Self::default() }
    }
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
