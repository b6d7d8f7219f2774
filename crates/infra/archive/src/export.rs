//! How a backup or a restore reads an archive: a live one through its admin port, or a stopped one's directory.
//!
//! An archive exports only what is on its disk. Whoever reads it checks the group's signatures.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_protocol::Name;
use sb_replica::archive::{Holding, Run, Wanted};
use sb_store::FrameRange;
use serde::{Deserialize, Serialize};

/// What is asked of an archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportRequest {
    /// What it has of each group.
    Catalogue,
    /// Some of a group's log, as a replica would get it.
    Entries {
        /// Whose.
        group: Name,
        /// Which.
        wanted: Wanted,
    },
    /// The encoded manifest of one of a group's checkpoints, with its whole head.
    Manifest {
        /// Whose.
        group: Name,
        /// The checkpoint's index.
        index: u64,
    },
    /// Frames of a group's store.
    Frames {
        /// Whose.
        group: Name,
        /// Which.
        range: FrameRange,
    },
}

/// An archive's answer to the [`ExportRequest`] of the same name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportAnswer {
    /// By group.
    Catalogue(BTreeMap<Name, Listing>),
    /// The entries.
    Entries(Box<Run>),
    /// The manifest.
    Manifest(Bytes),
    /// The frames from the range's start, up to the first that the archive lacks.
    Frames(Bytes),
    /// The archive has no intact copy, for this reason.
    Lacks(String),
}

/// What an archive has of one group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its fence and its log.
    pub holding: Holding,
    /// The indexes of its checkpoints, oldest first.
    pub checkpoints: Vec<u64>,
}
