//! Divides a write into steps, each of which is synced by itself.
//!
//! A log's fsync waits for whatever the disk was given before it, and every round waits for logs. A block is written at the
//! end of its slot, by all replicas at once, though nothing needs it on disk soon. Journal: journal/stalls.md.

use std::ops::RangeInclusive;

/// The shortest step delays a log by about one more fsync. The longest keeps up with a backlog even where fsyncs are slow.
const STEP_BYTES: RangeInclusive<u64> = 256 << 10..=2 << 20;
/// A job has at most so many. Where fsyncs are slow it takes longer, so the next job is larger, and has longer steps.
const MAX_STEPS: u64 = 16;
/// A job's pauses add up to this, so that the disk has an even load from one block to the next.
const PAUSES_MS: u64 = 900;
/// A small job need not take all of that time.
const MAX_PAUSE_MS: u64 = 150;

/// How one job writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Steps {
    /// A stream is synced whenever this much of it is not.
    pub(crate) bytes: u64,
    /// For how long the job gives way before each sync.
    pub(crate) pause_ms: Option<u64>,
}

impl Steps {
    /// As fast as the disk can.
    pub(crate) const HURRIED: Self = Self { bytes: *STEP_BYTES.end(), pause_ms: None };

    /// For a job of `job_bytes` that nothing waits for, and which ends with so many `last_syncs`. A backlog is hurried.
    pub(crate) fn spread(job_bytes: u64, last_syncs: u64) -> Self {
        let bytes = (job_bytes / MAX_STEPS).max(*STEP_BYTES.start());
        let pause_ms = (PAUSES_MS / (job_bytes / bytes + last_syncs).max(1)).min(MAX_PAUSE_MS);
        if STEP_BYTES.contains(&bytes) { Self { bytes, pause_ms: Some(pause_ms) } } else { Self::HURRIED }
    }
}
