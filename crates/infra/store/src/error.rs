//! What can go wrong.

use std::io;

use crate::FrameRange;

/// Why the store could not do something.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk failed, so the node must stop.
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    /// Frames are missing, unreadable or fail their checksum, and can be fetched again.
    ///
    /// A reader that outlives the pruning of what it reads also gets this. See [`crate::Store::needs`].
    #[error("{range} are missing or damaged")]
    Damaged {
        /// The first frames found wanting. There may be more.
        range: FrameRange,
    },
    /// It is in the history store, and the reader does not run within [`crate::reaching`].
    #[error("it has moved to the history store")]
    Moved,
    /// The history store failed. The node goes on, and the read can be tried again.
    #[error("the history store failed: {0}")]
    History(io::Error),
    /// A manifest fails its checksum (on disk: both copies do). A peer's can take its place.
    #[error("the store's manifest is damaged")]
    DamagedManifest,
    /// The store was written by another release.
    #[error("the store has format version {found}, but this program reads version {supported}")]
    Version {
        /// The version in the manifest.
        found: u32,
        /// The version that this program reads and writes.
        supported: u32,
    },
    /// The checksums hold, but the named thing cannot be decoded. Fetching again would not help.
    #[error("the store's {0} cannot be decoded: it was not written by this kind of node")]
    Malformed(&'static str),
}
