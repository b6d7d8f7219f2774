//! Turns sends away unread while the gateway's own thread is behind.
//!
//! The gateway refuses what a group has no time for, but only once it gets to look. Here a refusal
//! costs that thread nothing, and the workers neither a bundle's parsing nor an error for each.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use sb_protocol::Refusal;

/// Large calls are refused once the oldest call has waited for this long, and all at twice this.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// About thirty bundles.
const LARGE_CALL_BYTES: usize = 16 << 10;
/// With fewer waiting, a long wait tells of a pause and not of overload.
const LEAST_OVERLOAD_BUNDLES: usize = 2_048;

/// The calls that have been handed to the gateway's thread, and that it has yet to take.
#[derive(Default)]
pub(crate) struct Shedder(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// When each came, and with how many bundles.
    calls: VecDeque<(Instant, usize)>,
    bundles: usize,
}

impl Shedder {
    pub(crate) fn admit(&self, call_bytes: usize, now: Instant) -> Result<(), Refusal> {
        let max_wait = if call_bytes >= LARGE_CALL_BYTES { MAX_WAIT } else { 2 * MAX_WAIT };
        let line = self.line();
        let is_late = line.calls.front().is_some_and(|&(since, _)| now >= since + max_wait);
        if is_late && line.bundles >= LEAST_OVERLOAD_BUNDLES {
            return Err(Refusal::Overloaded { retry_after_ms: MAX_WAIT.as_millis() as u64 });
        }
        Ok(())
    }

    pub(crate) fn enter(&self, bundles: usize, now: Instant) {
        let mut line = self.line();
        line.calls.push_back((now, bundles));
        line.bundles += bundles;
    }

    pub(crate) fn leave(&self) {
        let mut line = self.line();
        let (_, bundles) = line.calls.pop_front().expect("a call enters before it leaves");
        line.bundles -= bundles;
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("a panic stops the process")
    }
}

#[cfg(test)]
#[path = "shedder_tests.rs"]
mod tests;
