//! Entries of the log, and their positions.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType};
use sb_protocol::{Name, wire};
use serde::{Deserialize, Serialize};

use crate::{Generation, Heard, Membership, archival::Archival, lineage::Lineage};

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
    /// It comes last, since format 8 ends before it.
    pub(crate) archival: Archival,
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
    /// From here on the log is hashed, and sent to archives.
    Archives {
        /// Their set.
        set: Name,
        /// Whether other groups hear only what is archived from here on. A group that has served without archives
        /// goes on as before until [`Payload::Seeded`].
        is_binding: bool,
    },
    /// Most archives have a checkpoint, so other groups hear only what is archived from here on.
    Seeded,
    /// A recovery or a restore.
    Generation(Box<Generation>),
    /// What the leader has heard from outside the group. The commands that follow may rest on it.
    Heard {
        /// How far other groups had archived their logs.
        marks: Vec<Heard>,
        /// The index up to which most archives had this log.
        archived: u64,
    },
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
/// Its data is the whole payload.
const ENCODED_CONTEXT: Bytes = Bytes::from_static(b"encoded");

impl Entry {
    pub(crate) fn previous(&self) -> Position {
        Position { term: self.previous_term, index: self.position.index.saturating_sub(1) }
    }

    /// About how much room it takes.
    pub fn bytes(&self) -> u64 {
        let commands: usize = self.payload.commands().iter().map(Bytes::len).sum();
        ENTRY_OVERHEAD_BYTES + (commands + size_of_val(self.payload.heard())) as u64
    }
}

impl Payload {
    /// The commands in it, for the machine.
    pub fn commands(&self) -> &[Bytes] {
        match self {
            Self::Command(command) => std::slice::from_ref(command),
            Self::Generation(generation) => &generation.commands,
            _ => &[],
        }
    }

    /// The generation that it begins.
    pub fn generation(&self) -> Option<&Generation> {
        if let Self::Generation(generation) = self { Some(generation) } else { None }
    }

    /// The other groups' marks in it.
    pub fn heard(&self) -> &[Heard] {
        if let Self::Heard { marks, .. } = self { marks } else { &[] }
    }

    /// The members that it sets.
    pub fn members(&self) -> Option<&Membership> {
        if let Self::Members(members) = self {
            Some(members)
        } else {
            self.generation().map(|it| &it.members)
        }
    }

    pub(crate) fn to_raft(&self, position: Position) -> eraftpb::Entry {
        let mut entry = eraftpb::Entry { term: position.term, index: position.index, ..Default::default() };
        match self {
            Self::Blank => {}
            Self::Command(command) => (entry.context, entry.data) = (COMMAND_CONTEXT, command.clone()),
            Self::Lead(lead) => (entry.context, entry.data) = (LEAD_CONTEXT, wire::encode(lead).into()),
            Self::Members(members) => {
                (entry.entry_type, entry.data) = (EntryType::EntryConfChange, wire::encode(members).into());
            }
            Self::Archives { .. } | Self::Seeded | Self::Generation(_) | Self::Heard { .. } => {
                (entry.context, entry.data) = (ENCODED_CONTEXT, wire::encode(self).into());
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
        } else if entry.context == ENCODED_CONTEXT {
            wire::decode(&entry.data).expect("`to_raft` encoded it")
        } else {
            Self::Command(entry.data.clone())
        }
    }
}
