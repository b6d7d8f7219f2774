//! Entries of the log, and their positions.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use sb_protocol::wire;
use serde::{Deserialize, Serialize};

use crate::{Membership, lineage::Lineage};

/// Names one entry, and with it the whole log up to it. Newer logs end at greater positions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that wrote it.
    pub term: u64,
    /// Its place in the log, from 1.
    pub index: u64,
}

impl Position {
    /// Where the log of an empty disk ends.
    pub(crate) const EMPTY: Self = Self { term: 0, index: 0 };
    /// Where the log of a founder begins, so that it is newer than an empty one.
    pub(crate) const FOUNDED: Self = Self { term: 1, index: 1 };
}

/// A committed position and the members at it: what a checkpoint says about the log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotMeta {
    pub(crate) position: Position,
    #[serde(deserialize_with = "Membership::decode_with_voter")]
    pub(crate) members: Membership,
    pub(crate) lineage: Lineage,
}

/// What an entry says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Nothing: it opens a lead, or admits a restarted replica.
    Blank,
    /// A command for the machine.
    Command(Bytes),
    /// The members from here on.
    Members(#[serde(deserialize_with = "Membership::decode_with_voter")] Membership),
    /// The random number of the lead that has just begun.
    Lead(u64),
}

/// One entry. It names the one before it, so a log can be rebuilt from entries found in any order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place in the log.
    pub position: Position,
    /// The term of the entry before it.
    pub previous_term: u64,
    /// What it says.
    pub payload: Payload,
}

/// What an entry is taken to cost beside its command.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Tells a command, which may be empty, from the blank entries that `raft` makes.
const COMMAND_CONTEXT: Bytes = Bytes::from_static(b"command");
const LEAD_CONTEXT: Bytes = Bytes::from_static(b"lead");

impl Entry {
    pub(crate) fn previous(&self) -> Position {
        Position { term: self.previous_term, index: self.position.index.saturating_sub(1) }
    }

    pub(crate) fn bytes(&self) -> u64 {
        match &self.payload {
            Payload::Command(command) => ENTRY_OVERHEAD_BYTES + command.len() as u64,
            Payload::Blank | Payload::Members(_) | Payload::Lead(_) => ENTRY_OVERHEAD_BYTES,
        }
    }
}

impl Payload {
    pub(crate) fn to_raft(&self, position: Position) -> eraftpb::Entry {
        let mut entry = eraftpb::Entry { term: position.term, index: position.index, ..Default::default() };
        match self {
            Self::Blank => {}
            Self::Command(command) => (entry.context, entry.data) = (COMMAND_CONTEXT, command.clone()),
            Self::Lead(lead) => (entry.context, entry.data) = (LEAD_CONTEXT, wire::encode(lead).into()),
            Self::Members(members) => {
                (entry.entry_type, entry.data) = (EntryType::EntryConfChange, wire::encode(members).into());
            }
        }
        entry
    }

    pub(crate) fn from_raft(entry: &eraftpb::Entry) -> Self {
        if entry.entry_type == EntryType::EntryConfChange {
            Self::Members(wire::decode(&entry.data).expect("`to_raft` encoded it"))
        } else if entry.context.is_empty() {
            Self::Blank
        } else if entry.context == LEAD_CONTEXT {
            Self::Lead(wire::decode(&entry.data).expect("`to_raft` encoded it"))
        } else {
            Self::Command(entry.data.clone())
        }
    }
}
