//! Admission control: what is taken, queued or refused under load.

pub(crate) mod admission;
pub(crate) mod caps;
pub(crate) mod extension;
pub(crate) mod held;
