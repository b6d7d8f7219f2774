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

/// Gives the name under which [`HistoryStore::put`] would store some contents. It needs no store, but much CPU.
pub type NameObject = fn(&[u8]) -> io::Result<HistoryObject>;

/// What replicas write to a store, to see that they can. It also marks a place that is or was some network's store.
pub const HISTORY_PROBE: &[u8] = b"superbuilder";

/// Objects that are named by their contents, and never change. It may keep several copies. Every method blocks.
pub trait HistoryStore: Send + Sync {
    /// Stores every copy of `contents` durably.
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject>;

    /// Exactly the bytes that were put at these `offsets` of `object`, or an error. Its kind is
    /// [`io::ErrorKind::QuotaExceeded`] if the store answers, but the job has asked for more than its time allows.
    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>>;

    /// Runs `worker` on at least one thread and at most so many, and waits for all.
    fn together(&self, _threads: usize, worker: &(dyn Fn() + Sync)) {
        worker();
    }

    /// The same, and an error unless every copy has them.
    fn read_every_copy(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        self.read(object, offsets)
    }

    /// Checks every copy of `object`, and replaces a bad one from a good one. Returns whether it had to.
    fn mend(&self, object: HistoryObject, _depth: Depth) -> io::Result<bool> {
        self.read(object, 0..object.bytes).map(|_| false)
    }
}

/// How much of an object is read to check it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// Its table, which has the hash that names the object, and says how long the rest must be.
    Table,
    /// Every byte.
    Whole,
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

impl HistoryUse {
    /// How long such a job may wait for the store. A move may wait at least so long for each of its requests.
    pub fn patience_ms(self) -> u64 {
        match self {
            // A gateway waits for 2 s.
            Self::Answer => 1_800,
            Self::Probe => 10_000,
            Self::Move => 120_000,
        }
    }
}
