//! What an archive is told when it starts.

use sb_group::{Configuration, SealCheck};
use sb_host::NameObject;
use sb_protocol::NodeId;

/// An archive's place in the network, and its sizes.
#[derive(Clone)]
pub struct ArchiveConfig {
    /// This archive.
    pub id: NodeId,
    /// Its network file. The network in it must list every group that the archive serves, also one that is being added.
    pub file: Configuration,
    /// Checks a newer file that another archive passes on.
    pub seal_check: SealCheck,
    /// Checks the names under which groups have moved history. Without it, they are believed.
    pub name_object: Option<NameObject>,
    /// Its sizes.
    pub sizes: Sizes,
}

/// An archive's sizes and periods.
#[derive(Debug, Clone, Copy)]
pub struct Sizes {
    /// A file of the journal is closed when it has grown to this size.
    pub segment_bytes: u64,
    /// It is lengthened by this many zeros at a time, since an fsync that does not lengthen its file is faster.
    pub runway_bytes: u64,
    /// One record of the index in memory covers this much of such a file.
    pub span_bytes: u64,
    /// Entries and heads travel in messages of about this size.
    pub message_bytes: u64,
    /// Entries are dropped while this much waits for the disk.
    pub unwritten_bytes: u64,
    /// A group's next checkpoint is fetched when its log has grown by this much.
    pub checkpoint_after_bytes: u64,
    /// It is also fetched when the last one is this old.
    pub checkpoint_after_ms: u64,
    /// A checkpoint, and the log after it, stay for this long after anyone has asked for them.
    pub linger_ms: u64,
}

impl Sizes {
    /// For a real machine.
    pub const STANDARD: Self = Self {
        segment_bytes: 16 << 20,
        runway_bytes: 512 << 10,
        span_bytes: 2 << 20,
        message_bytes: 4 << 20,
        unwritten_bytes: 64 << 20,
        checkpoint_after_bytes: 96 << 20,
        checkpoint_after_ms: 30_000,
        linger_ms: 60_000,
    };

    /// A little traffic reaches every path with these, for tests and the simulator.
    pub const TINY: Self = Self {
        segment_bytes: 16 << 10,
        runway_bytes: 2 << 10,
        span_bytes: 4 << 10,
        message_bytes: 16 << 10,
        checkpoint_after_bytes: 64 << 10,
        checkpoint_after_ms: 5_000,
        linger_ms: 3_000,
        ..Self::STANDARD
    };
}

impl ArchiveConfig {
    /// With the sizes that suit a real machine. It takes no file from another archive until it has a `seal_check`.
    pub fn new(id: NodeId, file: Configuration) -> Self {
        Self {
            id,
            file,
            seal_check: SealCheck(std::sync::Arc::new(|_| false)),
            name_object: None,
            sizes: Sizes::STANDARD,
        }
    }

    /// For tests and the simulator, whose files have no seals.
    pub fn tiny(id: NodeId, file: Configuration) -> Self {
        Self { id, file, seal_check: SealCheck::accept_all(), name_object: None, sizes: Sizes::TINY }
    }
}
