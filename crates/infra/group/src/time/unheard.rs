//! The time in which no gateway could ask a leader for an outcome. It does not count towards the retention.

/// Gateways ping ten times in this long.
const MAX_GAP_MS: u64 = 1000;

/// Adds up the longer gaps between gateways' messages. A pause of this process is such a gap too.
pub(crate) struct UnheardTime {
    heard_ms: u64,
    counted_until_ms: u64,
    sum_ms: u64,
}

impl UnheardTime {
    pub(crate) fn new(now_ms: u64) -> Self {
        Self { heard_ms: now_ms, counted_until_ms: now_ms, sum_ms: 0 }
    }

    /// Notes a sign that some gateway gets this leader's answers.
    pub(crate) fn hear_gateway(&mut self, now_ms: u64) {
        self.count_until(now_ms);
        self.heard_ms = now_ms;
    }

    /// How much there has been since the last call.
    pub(crate) fn take_ms(&mut self, now_ms: u64) -> u64 {
        self.count_until(now_ms);
        std::mem::take(&mut self.sum_ms)
    }

    fn count_until(&mut self, now_ms: u64) {
        if now_ms > self.heard_ms + MAX_GAP_MS {
            self.sum_ms += now_ms - self.counted_until_ms;
        }
        self.counted_until_ms = now_ms;
    }
}
