//! Puts the slot's work ahead of intake.
//!
//! Both run on the leader's one thread, and bundles can be saved faster than they can be linked. Taking in more than
//! the next links hold gains nothing, and makes those links late and so smaller. So busy senders' bundles are taken
//! in at the rate at which links drain the line. The rest wait in the gateways. Journal: journal/five-rules.md.

use super::line::SlotTime;

/// One part in this many of a link may be taken in at once, as after a pause.
const BURST_PART: usize = 4;
/// While the line holds a link and a half, the rate is divided by this.
const LONG_LINE_DIVISOR: usize = 4;

/// A token bucket.
#[derive(Default)]
pub(super) struct Pace {
    /// The weight that has been taken in, and has not yet had its time.
    ahead: usize,
    per_slot: usize,
    uptime_ms: u64,
}

impl Pace {
    pub(super) fn advance(&mut self, time: SlotTime, in_line: usize, per_slot: usize) {
        let rate = if in_line > per_slot * 3 / 2 { per_slot / LONG_LINE_DIVISOR } else { per_slot };
        let earned = rate * (time.uptime_ms - self.uptime_ms) as usize / time.slot_ms as usize;
        // Light senders are never held back, and must not keep the others waiting for long.
        self.ahead = self.ahead.saturating_sub(earned).min(2 * per_slot / BURST_PART);
        (self.per_slot, self.uptime_ms) = (per_slot, time.uptime_ms);
    }

    pub(super) fn take(&mut self, weight: usize) {
        self.ahead += weight;
    }

    pub(super) fn has_room(&self) -> bool {
        self.ahead <= self.per_slot / BURST_PART
    }
}
