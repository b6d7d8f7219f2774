//! How long a leader's answers usually take, while nothing queues for it.
//!
//! Most answers take far longer than the quickest, however little the leader has to do: they wait for a round's write, or
//! for a replica that stalls. A window that left no time for that would shrink with each answer, and starve a leader that
//! has room. Journal: journal/bugs/an-overload-that-proved-itself.md.

/// The mean's time constant. It is long, so that the first moments of an overload hardly count.
const MEMORY_MS: u64 = 4_000;
/// An answer counts for the time since the last one, up to this.
const MAX_STEP_MS: u64 = 200;

#[derive(Default)]
pub(super) struct UsualTime {
    mean_us: Option<u64>,
    noted_ms: u64,
}

impl UsualTime {
    pub(super) fn note(&mut self, took_ms: u64, now_ms: u64) {
        let step_ms = MAX_STEP_MS.min(now_ms - std::mem::replace(&mut self.noted_ms, now_ms));
        let mean_us = self.mean_us.unwrap_or(1000 * took_ms);
        self.mean_us = Some((mean_us * (MEMORY_MS - step_ms) + 1000 * took_ms * step_ms) / MEMORY_MS);
    }

    pub(super) fn get_ms(&self) -> u64 {
        self.mean_us.unwrap_or(0) / 1000
    }
}
