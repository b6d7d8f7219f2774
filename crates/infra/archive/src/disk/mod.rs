//! What an archive keeps on its disk, and the index of that in memory. Nothing here decides what is to be kept.

mod checkpoint;
mod format;
mod heard;
mod journal;
mod kept;
mod log;
mod open;
mod read;
mod store_disk;

pub(crate) use checkpoint::{CheckpointFile, Stored, Sweep};
pub(crate) use format::{Change, Grant, Owner};
pub(crate) use journal::{Batch, Journal, Placed, Segment, Written};
pub(crate) use kept::Kept;
pub(crate) use log::{Hole, Span};
pub(crate) use open::{Opened, open, read_only};
pub(crate) use read::Found;
pub(crate) use store_disk::StoreDisk;
