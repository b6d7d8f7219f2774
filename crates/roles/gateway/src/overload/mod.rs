//! Admission control: which bundles go to a leader, in what order, and which are refused.

pub(crate) mod intake;
mod lull;
mod surge;
mod usual;
pub(crate) mod waste;
