//! Tells that an overload is over, although some are still refused.
//!
//! An overload's deadline is shorter than a leader's pause for its cut can be. What comes in those pauses is refused, and
//! the refusals would prove the overload for ever. But a leader that is really overloaded always has a queue before it.

/// It covers the pauses that come once in a slot.
const PERIOD_MS: u64 = 1_000;
/// A leader has time to spare if nothing has waited for it during this much of a period.
const LEAST_IDLE_MS: u64 = PERIOD_MS / 3;

/// The present period.
#[derive(Default)]
pub(super) struct Lull {
    lasted_ms: u64,
    idle_ms: u64,
    has_leader_refused: bool,
}

impl Lull {
    /// A leader that refuses by itself leaves no queue before it, however busy it is.
    pub(super) fn note_refusal(&mut self) {
        self.has_leader_refused = true;
    }

    /// Learns that time has passed. Says whether a period has ended in which the leader had time to spare.
    pub(super) fn advance(&mut self, passed_ms: u64, has_queue: bool) -> bool {
        self.lasted_ms += passed_ms;
        self.idle_ms += if has_queue { 0 } else { passed_ms };
        let ended = (self.lasted_ms >= PERIOD_MS).then(|| std::mem::take(self));
        ended.is_some_and(|it| it.idle_ms >= LEAST_IDLE_MS && !it.has_leader_refused)
    }
}
