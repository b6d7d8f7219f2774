//! When the bundles in line were saved, to within a slot. The log has only their order.

use crate::leader::Context;

/// The starts of the last two slots, the newest first: each one's time, and the first turn that was given after it.
/// To a new leader, all bundles seem to have been saved at the time 0.
#[derive(Default)]
pub(super) struct Arrivals([(u64, u64); 2]);

impl Arrivals {
    pub(super) fn begin_slot(&mut self, cx: &Context) {
        self.0 = [(cx.start_ms(cx.slot()), cx.core().next_turn()), self.0[0]];
    }

    /// Whether the bundle with this `first_turn` was saved in this slot or the last.
    pub(super) fn is_recent(&self, first_turn: u64) -> bool {
        first_turn >= self.0[1].1
    }

    /// A time after which it was surely saved.
    pub(super) fn saved_after_ms(&self, first_turn: u64) -> u64 {
        self.0.iter().find(|&&(_, turn)| turn <= first_turn).map_or(0, |&(time_ms, _)| time_ms)
    }
}
