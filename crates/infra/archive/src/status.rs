//! What an archive tells its operator, and what the operator may tell it.

use std::collections::BTreeMap;

use sb_protocol::Name;
use serde::{Deserialize, Serialize};

/// An archive's state.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// Whether it serves all its groups. If not, `troubles` says what it waits for.
    pub is_serving: bool,
    /// The revision of its network file.
    pub revision: u64,
    /// The other archives of its set that it has not heard lately.
    pub silent_peers: Vec<u16>,
    /// The size of all its files.
    pub kept_bytes: u64,
    /// The journal's share of that.
    pub journal_bytes: u64,
    /// How long its last write and fsync took, or the one under way if that has taken longer.
    pub fsync_ms: u64,
    /// Each group that it is to serve.
    pub groups: BTreeMap<Name, GroupStatus>,
    /// For any group, the highest index of it that a log in this archive has heard of, or that a ledger has shown it.
    pub heard: BTreeMap<Name, u64>,
    /// What is amiss, in words.
    pub troubles: Vec<String>,
}

impl ArchiveStatus {
    /// Whether it is part of no majority, since a set has three archives at most. It may have been revoked.
    pub fn is_cut_off(&self) -> bool {
        self.silent_peers.len() > 1
    }
}

/// What an archive has of one group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// Whether it answers the group.
    pub is_serving: bool,
    /// The generation of its log.
    pub generation: u64,
    /// It refuses earlier generations than this.
    pub fence: u64,
    /// The index of its last entry. `None` until the group has seeded it.
    pub end: Option<u64>,
    /// Whether the log was copied while most archives had lost theirs, and no leader has since borne it out.
    pub is_unsure: bool,
    /// As far as it knows, a majority of the set have the log up to this index.
    pub archived: u64,
    /// The index of its oldest checkpoint.
    pub first: u64,
    /// The index of its newest checkpoint.
    pub checkpoint: u64,
    /// What is left to fetch of the next one.
    pub fetching_bytes: u64,
}

/// An operator's command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Says that this archive's disk is neither new nor from a backup. Until it restarts, it then goes on without
    /// the archives that it cannot hear.
    Vouch,
    /// Says that this group is still being added, so that no archive can have lost anything of it that a client was
    /// told. It is a [`Self::Vouch`] for that group alone.
    Welcome(Name),
}
