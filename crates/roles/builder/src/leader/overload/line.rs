//! A line of bundles, and the rate at which it really moves.

use sb_group::{Delay, Holding, forecast_ms, leaves_enough};
use sb_protocol::Load;

/// A burst may wait for this many slots, beside the one in which it comes...
const PATIENCE_SLOTS: u64 = 3;
/// ...and for this many under rounds, where nobody expects to wait for a slot at all.
const PATIENCE_SLOTS_IN_ROUNDS: u64 = 2;
/// A link has one part in this many more, for light senders.
pub(super) const LIGHT_PART: usize = 4;
/// Less weight than this is never too much for a line, whatever its rate.
pub(super) const LEAST_LINE: usize = 4096;

/// The group's time.
#[derive(Clone, Copy, Default)]
pub(crate) struct SlotTime {
    pub(crate) slot: u64,
    pub(crate) slot_ms: u64,
    /// How far into that slot it is.
    pub(crate) since_ms: u64,
    pub(crate) uptime_ms: u64,
    /// Whether bundles leave the line all through the slot, and not only at its start.
    pub(crate) has_rounds: bool,
}

#[derive(Default)]
pub(super) struct Line {
    pub(super) delay: Delay,
    /// What has been taken in this slot, and how much of that from light senders.
    pub(super) taken: Load,
    taken_light: usize,
    /// The weight that has become final in this slot so far, and in each of the two before it.
    ended: [usize; 3],
}

impl Line {
    pub(super) fn end_slot(&mut self) {
        (self.taken, self.taken_light) = (Load::default(), 0);
        self.ended = [0, self.ended[0], self.ended[1]];
    }

    pub(super) fn note_ended(&mut self, weight: usize) {
        self.ended[0] += weight;
    }

    /// The most weight that has lately ended in a slot. One slot that a fault has cost does not lower it.
    pub(super) fn achieved(&self) -> usize {
        self.ended.into_iter().fold(0, usize::max)
    }

    /// Whether a bundle may join the weight that is `in_line`. Counts a refusal if not. Light senders share
    /// some room beyond a line that is too long, of which the lightest are the last to be refused.
    pub(super) fn has_time(&mut self, in_line: usize, light: Option<Holding>, time: SlotTime) -> bool {
        let per_slot = self.achieved();
        // Without rounds the line shrinks by a link at once. Counting that as it is earned spreads the intake over the slot.
        let (earned, patience_slots) = match time.has_rounds {
            true => (0, PATIENCE_SLOTS_IN_ROUNDS),
            false => (per_slot * time.since_ms as usize / time.slot_ms.max(1) as usize, PATIENCE_SLOTS),
        };
        let wait_ms = forecast_ms(in_line.saturating_sub(earned + LEAST_LINE), per_slot, time.slot_ms);
        let has_time = !self.delay.is_too_long(wait_ms, patience_slots * time.slot_ms)
            || light.is_some_and(|it| {
                leaves_enough(it.flow as usize + 1, self.taken_light, (per_slot / LIGHT_PART).max(LEAST_LINE))
            });
        if !has_time {
            self.delay.count(false);
        }
        has_time
    }

    pub(super) fn take(&mut self, weight: usize, is_light: bool) {
        self.delay.count(true);
        self.taken.insert(weight);
        self.taken_light += if is_light { weight } else { 0 };
    }
}
