//! The store outside the nodes that holds old history.

use std::{io, ops::Range};

use sb_protocol::Hash;

/// Names some bytes in a [`HistoryStore`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct HistoryObject {
    /// Covers them all, so a store cannot pass off other bytes as these.
    pub hash: Hash,
    /// How many they are.
    pub bytes: u64,
}

/// Objects that are named by their contents, and never change. Both methods block.
pub trait HistoryStore: Send + Sync {
    /// Stores `contents` durably.
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject>;

    /// Exactly the bytes that were put at these `offsets` of `object`, or an error.
    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>>;
}

/// What one job wants of a [`HistoryStore`], which decides how long it may wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HistoryUse {
    /// A client waits. Only this may be served from a cache.
    Answer,
    /// A small read or write shows whether the store works.
    Probe,
    /// A whole object is written, or read back.
    Move,
}
