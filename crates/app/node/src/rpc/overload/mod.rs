//! Admission control: what is taken, queued or refused under load.

pub(crate) mod batches;
pub(crate) mod intake;
pub(crate) mod permits;
pub(crate) mod shedder;
pub(crate) mod turns;
