//! The rule of delay: refuse on arrival what would miss its deadline.
//!
//! The wait is forecast as the weight ahead, over the measured rate. A long queue is good for a burst, which it
//! saves from refusal. In an overload it would stay full and only make everyone wait, so the deadline then shrinks.

use std::mem;

/// There is an overload while more than one in this many are refused. Shrinking the deadline at the first
/// refusal would cause more of them.
const OVERLOAD_ONE_IN: u64 = 8;
/// That is counted over this long, and over the same time before it.
const TALLY_MS: u64 = 1000;
/// An overload is over this long after it was last seen, or each lull would let in a new burst.
const RECOVERY_MS: u64 = 2000;
/// What a deadline is divided by in an overload.
const OVERLOAD_DIVISOR: u64 = 4;

/// The deadline of one queue.
///
/// Its times are on its owner's clock, which should stand still while there is no leader to wait for.
#[derive(Debug, Default)]
pub struct Delay {
    now_ms: u64,
    /// Since when something has been waiting without a break.
    standing_since_ms: Option<u64>,
    tally: Tally,
    earlier: Tally,
    overloaded_until_ms: u64,
}

#[derive(Debug, Default)]
struct Tally {
    since_ms: u64,
    taken: u64,
    refused: u64,
}

impl Delay {
    /// Learns the time, and whether the queue `is_standing`: some of it has had to wait.
    pub fn advance(&mut self, now_ms: u64, is_standing: bool) {
        self.now_ms = now_ms;
        self.standing_since_ms = is_standing.then(|| self.standing_since_ms.unwrap_or(now_ms));
        let refused = self.tally.refused + self.earlier.refused;
        if refused * OVERLOAD_ONE_IN > refused + self.tally.taken + self.earlier.taken {
            self.note_overload();
        }
        if now_ms >= self.tally.since_ms + TALLY_MS {
            self.earlier = mem::replace(&mut self.tally, Tally { since_ms: now_ms, ..Tally::default() });
        }
    }

    /// Notes that there is an overload now.
    pub fn note_overload(&mut self) {
        self.overloaded_until_ms = self.now_ms + RECOVERY_MS;
    }

    /// Notes that the overload is over, whatever has been refused.
    pub fn end_overload(&mut self) {
        (self.overloaded_until_ms, self.earlier) = (0, Tally::default());
        self.tally = Tally { since_ms: self.now_ms, ..Tally::default() };
    }

    /// Counts one that was taken, or refused for its wait.
    pub fn count(&mut self, is_taken: bool) {
        *(if is_taken { &mut self.tally.taken } else { &mut self.tally.refused }) += 1;
    }

    /// Whether an overload has been seen lately.
    pub fn is_overloaded(&self) -> bool {
        self.now_ms < self.overloaded_until_ms
    }

    /// What is allowed now of an amount that a burst may take.
    pub fn allowed(&self, of_a_burst: u64) -> u64 {
        if self.is_overloaded() { of_a_burst / OVERLOAD_DIVISOR } else { of_a_burst }
    }

    /// Whether a wait of `forecast_ms` is too long, where a burst may wait for `patience_ms`.
    ///
    /// The rate of a server that keeps up says little of what it could do. So no forecast counts until the
    /// queue has stood for as long as one may wait.
    pub fn is_too_long(&self, forecast_ms: u64, patience_ms: u64) -> bool {
        let allowed_ms = self.allowed(patience_ms);
        forecast_ms > allowed_ms && self.has_stood_for(allowed_ms)
    }

    /// Whether something has been waiting, without a break, for so long.
    pub fn has_stood_for(&self, time_ms: u64) -> bool {
        self.standing_since_ms.is_some_and(|since_ms| self.now_ms >= since_ms + time_ms)
    }
}

/// How long it takes to serve `weight`, where `served` is served in `period_ms`.
pub fn forecast_ms(weight: usize, served: usize, period_ms: u64) -> u64 {
    weight as u64 * period_ms / served.max(1) as u64
}
