//! Keeping the disks from filling: old history moves to the history store, and a group with no room takes no more.
//! Old history that stays is given hashes.

pub(crate) mod jobs;
pub(crate) mod mover;
mod offer;
pub(crate) mod old_frames;
mod read_back;
pub(crate) mod room;
mod scrubber;

use sb_protocol::Hash;
use sb_store::{FrameRange, Moved};
use serde::{Deserialize, Serialize};

/// A span of history is in the store that this `revision` of the network names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub(crate) moved: Moved,
    pub(crate) revision: u64,
}

/// Between a leader and its followers, and from archives.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum HistoryMessage {
    /// The leader asks a follower to compare what is stored with its own disk.
    Verify(Stored),
    /// The follower has found them the same.
    Verified(Stored),
    /// The disk of a follower, or of an archive, is nearly full.
    ShortOfRoom,
    /// From format 11: the leader asks a follower whether the hashes of these old frames have this digest.
    ConfirmHashes(FrameRange, Hash),
    /// From format 11: they have.
    HashesConfirmed(Hash),
}

impl HistoryMessage {
    /// A node that is short of room says so this often.
    pub const SHORT_OF_ROOM_EVERY_MS: u64 = 500;
}
