//! Divides a write into steps, each of which is synced by itself.
//!
//! A log's fsync waits for whatever the disk was given before it, and every round waits for logs. A block is written at the
//! end of its slot, by all replicas at once, though nothing needs it on disk soon. Journal: journal/stalls.md.

use std::ops::RangeInclusive;

/// The shortest step delays a log by about one more fsync. The longest keeps up with a backlog even where fsyncs are slow.
const STEP_BYTES: RangeInclusive<u64> = 256 << 10..=2 << 20;
/// With a pause before each, so many take about half a slot.
const STEPS: u64 = 16;

/// How one job writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Steps {
    /// A stream is synced whenever this much of it is not.
    pub(crate) bytes: u64,
    /// Whether the job gives way before each step.
    pub(crate) give_way: bool,
}

impl Steps {
    /// As fast as the disk can.
    pub(crate) const HURRIED: Self = Self { bytes: *STEP_BYTES.end(), give_way: false };

    /// For a job of `bytes` that nothing waits for. One that is too large to end within a slot hurries.
    pub(crate) fn spread(bytes: u64) -> Self {
        match (bytes / STEPS).max(*STEP_BYTES.start()) {
            bytes if STEP_BYTES.contains(&bytes) => Self { bytes, give_way: true },
            _ => Self::HURRIED,
        }
    }
}
