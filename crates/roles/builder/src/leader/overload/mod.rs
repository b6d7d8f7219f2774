//! Admission control: what is taken, queued or refused under load.

pub(crate) mod admission;
pub(crate) mod delayed;
pub(crate) mod held;
pub(crate) mod line;
mod pace;
