//! Tells a lasting overload from a burst, before anything has been refused.
//!
//! Both begin with a queue that grows. A burst's queue is soon fed no more, and is worth waiting in. An overload's
//! would grow until its deadline, and everyone would wait for that long before the first refusal.

use sb_group::forecast_ms;

/// All of a burst has come within this time.
const LONGEST_BURST_MS: u64 = 2_000;
/// After that, it is an overload if what waits would take longer than this.
const LONGEST_WAIT_MS: u64 = 1_500;
/// A leader gets this long to show its rate.
const LEAST_LED_MS: u64 = 1_000;
/// Arrivals are counted in periods of this length.
const PERIOD_MS: u64 = 250;

/// A spell in which a leader is behind.
pub(super) struct Surge {
    /// When it began: the uptime, and for how long the group had had a leader.
    since_ms: u64,
    since_led_ms: u64,
    answered: usize,
    /// The uptime at which the present period began, and the weight that had come by then.
    period: (u64, u64),
}

impl Surge {
    pub(super) fn new(now_ms: u64, led_ms: u64) -> Self {
        Self { since_ms: now_ms, since_led_ms: led_ms, answered: 0, period: (now_ms, 0) }
    }

    pub(super) fn count_answer(&mut self, weight: usize) {
        self.answered += weight;
    }

    /// Whether the leader has caught up, with so much weight `waiting`.
    pub(super) fn is_over(&self, now_ms: u64, waiting: usize) -> bool {
        self.wait_ms(now_ms, waiting) < PERIOD_MS
    }

    /// Learns the time. Says whether a period has ended, at which the weight that is `waiting` shows an overload.
    pub(super) fn advance(&mut self, now_ms: u64, led_ms: u64, waiting: usize) -> bool {
        let (period_ms, age_ms) = (now_ms - self.period.0, now_ms - self.since_ms);
        if period_ms < PERIOD_MS {
            return false;
        }
        let came = (self.answered + waiting) as u64;
        let keeps_half_its_rate = 2 * came.saturating_sub(self.period.1) * age_ms > came * period_ms;
        self.period = (now_ms, came);
        keeps_half_its_rate
            && age_ms >= LONGEST_BURST_MS
            && led_ms >= self.since_led_ms + LEAST_LED_MS
            && self.wait_ms(now_ms, waiting) > LONGEST_WAIT_MS
    }

    fn wait_ms(&self, now_ms: u64, waiting: usize) -> u64 {
        forecast_ms(waiting, self.answered, now_ms - self.since_ms)
    }
}
