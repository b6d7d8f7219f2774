//! The log on disk.
//!
//! A segment is an owner, then batches. A batch is some entries and a [`Summary`], written and
//! synced together, then a receipt: the same summary again, written once the fsync has returned.
//! Bad bytes with a receipt after them are therefore damage, and those with none a torn write.
//!
//! No live record is ever overwritten. The log is whatever is reached by following entries back from the
//! position that the newest summary names.

mod marker;
pub mod record;
mod recovery;
mod runway;
mod writer;

pub(crate) use marker::{Claimed, claim_disk, set_stray_store_aside};
pub use marker::{FORMAT_VERSION, found};
pub(crate) use recovery::{Recovered, recover};
pub use runway::Runway;
use serde::{Deserialize, Serialize};
pub(crate) use writer::{BatchNumber, LogNews, Writer, Written, write_committed};

use crate::{
    log::{Entry, Position},
    probe::Evidence,
};

/// All that a replica remembers beside its entries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) term: u64,
    /// The `raft` id voted for in that term, or 0.
    pub(crate) vote: u64,
    /// Committed, though more may be.
    pub(crate) commit: u64,
    pub(crate) last: Position,
    pub(crate) claim: Option<Claim>,
    pub(crate) evidence: Evidence,
}

/// How far the log went before damage cut it short.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(crate) last: Position,
    pub(crate) commit: u64,
}

#[derive(Debug, Serialize, Deserialize)]
enum Record {
    Owner(marker::Owner),
    Entry(Entry),
    Summary(Summary),
    Receipt(Summary),
}

/// One file of the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Segment {
    number: u64,
    /// Kept in the file's name, where no damage reaches it.
    salt: u32,
    bytes: u64,
    /// The length of the file, which may go on past the last record.
    file_bytes: u64,
    highest_index: u64,
    /// Then it is not written over, since a write to a part of such a sector would fail.
    has_unreadable_sector: bool,
}

impl Segment {
    fn file(&self) -> String {
        format!("log-{:010}-{:08x}", self.number, self.salt)
    }

    fn from_file(file: &str, bytes: u64) -> Option<Self> {
        let (number, salt) = file.strip_prefix("log-")?.split_once('-')?;
        let (number, salt) = (number.parse().ok()?, u32::from_str_radix(salt, 16).ok()?);
        Some(Self { number, salt, bytes, file_bytes: bytes, ..Self::default() })
    }
}
