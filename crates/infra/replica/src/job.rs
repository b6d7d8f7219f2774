//! The replica's work on other threads.

use sb_host::{Fatal, Host, Lane};

use crate::{
    applier::{Checkpoint, StoreNews},
    wal::{Recovered, Written},
};

/// What one of the replica's jobs has done.
pub(crate) enum Finished {
    /// The disk has been read after a start.
    Started(Box<Started>),
    /// A batch of the log is durable.
    Written(Written),
    /// A segment of the log has been removed.
    Tidied,
    Store(Box<StoreNews>),
}

pub(crate) struct Started {
    pub(crate) log: Recovered,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) is_checkpoint_damaged: bool,
    pub(crate) has_diverged: bool,
}

/// The type by which a replica knows its own jobs from its role's.
pub(crate) type Outcome = Result<Finished, Fatal>;

pub(crate) fn spawn(host: &mut dyn Host, lane: Lane, work: impl FnOnce() -> Outcome + Send + 'static) {
    host.spawn(lane, Box::new(move || Box::new(work())));
}
