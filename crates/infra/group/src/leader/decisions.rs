//! When a ledger's leader is likely to log the next decision on a round. Singles wait for that if it is near.
//!
//! Journal: journal/sharing-commits.md.

/// The longest that an entry waits for one.
const MAX_WAIT_MS: u64 = 16;
/// A decision is often this much earlier or later than its turn.
const JITTER_MS: u64 = 6;

#[derive(Default)]
pub(super) struct Decisions {
    last_ms: u64,
    /// The time between the last two.
    gap_ms: u64,
    next_ms: u64,
}

impl Decisions {
    /// Notes one. A single longer gap is a round without this ledger, but two show that rounds outlast their `round_ms`.
    pub(super) fn note(&mut self, now_ms: u64, round_ms: u64) {
        let gap_ms = now_ms - self.last_ms;
        *self = Self { last_ms: now_ms, gap_ms, next_ms: now_ms + gap_ms.min(self.gap_ms).max(round_ms) };
    }

    /// For how long what has gathered since this uptime should wait.
    pub(super) fn worth_waiting_ms(&self, since_ms: u64) -> u64 {
        let is_near = self.next_ms <= since_ms + MAX_WAIT_MS && since_ms < self.next_ms + JITTER_MS;
        if is_near { (self.next_ms + JITTER_MS - since_ms).min(MAX_WAIT_MS) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn singles_wait_only_for_a_decision_that_is_near() {
        let waits_after = |decided_ms: [u64; 3]| {
            let mut decisions = Decisions::default();
            decided_ms.into_iter().for_each(|at_ms| decisions.note(at_ms, 40));
            [10, 30, 38, 50, 115].map(|later_ms| decisions.worth_waiting_ms(decided_ms[2] + later_ms))
        };
        assert_eq!(waits_after([1000, 1040, 1080]), [0, 16, 8, 0, 0]);
        assert_eq!(waits_after([1000, 1040, 1120]), [0, 16, 8, 0, 0]);
        assert_eq!(waits_after([1000, 1120, 1240]), [0, 0, 0, 0, 11]);
    }
}
