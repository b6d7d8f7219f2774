//! Work on the disk, away from the archive's own thread.

use std::io;

use bytes::Bytes;
use sb_host::{Done, Host, Lane};
use sb_protocol::{Name, NodeId};
use sb_replica::{Accepted, RangeHashes, archive::End};
use sb_store::{FrameRange, Moved};

use crate::disk::{CheckpointFile, Found, Span, Written};

/// Names one question.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(pub(crate) u64);

/// What a job hands back.
pub(crate) enum Finished {
    Written(Written),
    /// With the revision of the network file at which it began.
    ForGroup {
        name: Name,
        revision: u64,
        news: News,
    },
    /// The size of all files.
    Measured(u64),
    Tidied,
}

/// What a job for one group hands back.
pub(crate) enum News {
    /// The archive has read its own log.
    Read(Ticket, Found),
    /// An answer is ready. Some of what it should hold may have been unreadable.
    Served { to: NodeId, message: Bytes, spans: Vec<Span>, frames: Option<FrameRange> },
    /// A checkpoint's head has been read to be offered, unless its file is damaged.
    Loaded { file: CheckpointFile, head: Option<Bytes> },
    /// Frames of a checkpoint that is being fetched are durable.
    Fetched(Accepted),
    /// The checkpoint with this end has moved this history under a false name, or none.
    CheckedMoves(End, Option<Moved>),
    /// The group has signed that checkpoint, and its manifest is durable too.
    Installed(RangeHashes),
    /// It is not installed, since these frames are damaged or else since the signature is false.
    Rejected(Option<FrameRange>),
    /// These frames were found damaged.
    Scrubbed(Vec<FrameRange>),
    /// Frames that replace damaged ones are durable.
    Repaired(Accepted),
    /// These checkpoints have intact frames that are not the ones that their group has signed.
    Falsified(Vec<CheckpointFile>),
}

pub(crate) fn spawn(
    host: &mut dyn Host,
    lane: Lane,
    job: impl FnOnce() -> io::Result<Finished> + Send + 'static,
) {
    host.spawn(lane, Box::new(move || Box::new(job())));
}

/// The result of a job that [`spawn`] began.
pub(crate) fn finished(done: Done) -> io::Result<Finished> {
    *done.downcast().expect("an archive has one type of job")
}
