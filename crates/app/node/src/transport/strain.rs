//! Whether the core thread is so busy that it needs its [sender thread](super::sender_thread).
//!
//! Only its own processor time counts. If it mostly waits for a processor, one more thread would only add to that wait.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// It is if it has run for so many percent...
const BUSY_PERCENT: u32 = 45;
/// ...of this time...
const PERIOD: Duration = Duration::from_millis(200);
/// ...and stays so for this long, which covers the lull in each slot.
const LASTS: Duration = Duration::from_secs(2);

pub(super) struct Strain {
    since: Instant,
    /// For how long the thread had run by then.
    ran: Duration,
    until: Instant,
}

impl Strain {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, ran: thread_time(), until: now }
    }

    /// Whether the calling thread is strained.
    pub(super) fn is_on(&mut self, now: Instant) -> bool {
        if now - self.since >= PERIOD {
            let ran = thread_time();
            if ran.saturating_sub(self.ran) * 100 >= (now - self.since) * BUSY_PERCENT {
                self.until = now + LASTS;
            }
            (self.since, self.ran) = (now, ran);
        }
        now < self.until
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
