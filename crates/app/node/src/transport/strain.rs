//! Whether the core thread is so busy that it needs its [sender thread](super::sender_thread).

use std::time::{Duration, Instant};

/// It is if it has slept for less than half of this time...
const PERIOD: Duration = Duration::from_millis(200);
/// ...and stays so for this long, which covers the lull in each slot.
const LASTS: Duration = Duration::from_secs(2);

pub(super) struct Strain {
    since: Instant,
    slept: Duration,
    until: Instant,
}

impl Strain {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, slept: Duration::ZERO, until: now }
    }

    /// Learns that the thread has slept `from` then until `now`, and says whether it is strained.
    pub(super) fn woke(&mut self, from: Instant, now: Instant) -> bool {
        self.slept += now - from;
        if now - self.since >= PERIOD {
            if 2 * self.slept < now - self.since {
                self.until = now + LASTS;
            }
            (self.since, self.slept) = (now, Duration::ZERO);
        }
        now < self.until
    }
}
