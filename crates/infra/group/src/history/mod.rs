//! Keeping the disks from filling: old history moves to the history store, and a group with no room takes no more.

pub(crate) mod jobs;
pub(crate) mod mover;
pub(crate) mod room;

use sb_store::Moved;
use serde::{Deserialize, Serialize};

/// A span of history is in the store that this `revision` of the network names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub(crate) moved: Moved,
    pub(crate) revision: u64,
}

/// Between a leader and its followers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum HistoryMessage {
    /// The leader asks a follower to compare what is stored with its own disk.
    Verify(Stored),
    /// The follower has found them the same.
    Verified(Stored),
    /// The follower's disk is nearly full.
    ShortOfRoom,
}
