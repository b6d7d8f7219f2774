//! The long answer to a gateway's read travels in pieces, each of which the gateway acknowledges.
//!
//! Such answers share a connection, and a link, with pongs, notices and the answers to saves. So a leader has only as
//! many pieces under way as the link carries in a moment, and all else goes ahead of the rest.
//! Journal: journal/bugs/303-reads-cut-off-singles.md.

mod assembly;
mod delivery;

pub(crate) use assembly::{Assemblies, Progress};
use bytes::Bytes;
pub(crate) use delivery::Delivery;
use serde::{Deserialize, Serialize};

use crate::Response;

/// An answer of this length is sent whole and at once. A gateway's window of reads bounds how many there are.
pub(crate) const SHORT_ANSWER_BYTES: usize = 1 << 10;
const PIECE_BYTES: usize = 32 << 10;

/// Names a [`Piece`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceId {
    /// The leader's session.
    pub session: u64,
    /// The attempt that is being answered.
    pub serial: u64,
    /// Its place in the answer, from 0.
    pub index: u32,
}

/// A part of an encoded [`Message::Answer`](crate::Message::Answer).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Piece {
    /// Which one it is.
    pub id: PieceId,
    /// How many the answer has.
    pub count: u32,
    /// Its part of the encoding.
    pub bytes: Bytes,
}

impl Response {
    /// Whether it tells what has become of bundles. Such an answer keeps its place among the notices.
    pub(crate) fn tells_statuses(&self) -> bool {
        self.saved().is_some() || matches!(self, Self::Statuses(_) | Self::Cancelled(_))
    }
}

#[cfg(test)]
mod tests;
