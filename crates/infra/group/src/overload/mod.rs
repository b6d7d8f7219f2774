//! Admission control: what is taken, queued or refused under load.

pub(crate) mod admission;
pub(crate) mod bounds;
pub(crate) mod copies;
pub(crate) mod delay;
pub(crate) mod fair_queue;
pub(crate) mod log_limit;
pub(crate) mod reads;
pub(crate) mod rule;
pub(crate) mod space;
pub(crate) mod window;

#[cfg(test)]
mod rules_tests;
