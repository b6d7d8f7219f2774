//! Admission control: what is taken, queued or refused under load.

pub(crate) mod backlog;
pub(crate) mod probation;
pub(crate) mod senders;
