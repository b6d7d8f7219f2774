//! How often a recovery asks a witness, and how much it puts up with.

use sb_protocol::Network;

/// Between repeats of a question, besides the round trip.
const ASK_EVERY_MS: u64 = 200;
/// A witness that has said nothing at all after this long, and two round trips, counts as down.
const PATIENCE_MS: u64 = 2000;

pub(super) struct Patience {
    ask_at_ms: u64,
    /// When the asking began, or last brought something.
    progressed_ms: u64,
}

impl Patience {
    pub(super) fn new(now_ms: u64) -> Self {
        Self { ask_at_ms: 0, progressed_ms: now_ms }
    }

    pub(super) fn renew(&mut self, now_ms: u64) {
        self.progressed_ms = now_ms;
    }

    /// Must be called at each turn. Says whether it is time to repeat the short questions.
    pub(super) fn tick(&mut self, network: &Network, now_ms: u64) -> bool {
        let Some(late_ms) = now_ms.checked_sub(self.ask_at_ms) else { return false };
        // The time for which this process stood still is not the witnesses' silence.
        if late_ms > ASK_EVERY_MS {
            self.progressed_ms = now_ms.min(self.progressed_ms + late_ms);
        }
        self.ask_at_ms = now_ms + ASK_EVERY_MS + 2 * network.delay_ms;
        true
    }

    pub(super) fn is_spent(&self, network: &Network, now_ms: u64) -> bool {
        now_ms >= self.progressed_ms + PATIENCE_MS + 4 * network.delay_ms
    }
}
