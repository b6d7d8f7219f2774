//! A replica that wakes from a pause finds seconds of pings, whose callers have long stopped waiting for them.
//! Answers to them all would fill a thin link just when it is needed.

use std::collections::BTreeMap;

use crate::Route;

/// A caller's pings go by one way 50 ms apart. If more than `MAX_PINGS` are read within this time, they have piled up.
const PERIOD_MS: u64 = 10;
const MAX_PINGS: usize = 4;

#[derive(Default)]
pub(crate) struct StalePings {
    since_ms: u64,
    counts: BTreeMap<Route, usize>,
}

impl StalePings {
    /// Counts a ping that has come by `route`, and says whether it is worth an answer.
    pub(crate) fn admit(&mut self, route: &Route, now_ms: u64) -> bool {
        if now_ms >= self.since_ms + PERIOD_MS {
            self.since_ms = now_ms;
            self.counts.clear();
        }
        let count = self.counts.entry(route.clone()).or_default();
        *count += 1;
        *count <= MAX_PINGS
    }
}
