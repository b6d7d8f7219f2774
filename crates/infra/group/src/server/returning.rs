//! When in a slot a leader gives the lead back to the replica that was placed to have it.

use sb_host::Host;

use super::Server;
use crate::Leader;

/// A hand-over that begins in this part of a slot, in percent, is done before the next, and after most links.
const LAST_CHANCE: std::ops::Range<u64> = 70..80;
/// For this long it waits for a slot whose link is done by then.
const PATIENCE_MS: u64 = 10_000;

impl<L: Leader> Server<L> {
    /// Begins the hand-over once the slot's work is done, so that it costs no transaction its slot.
    pub(super) fn return_lead(&mut self, host: &mut dyn Host) {
        let Some(overdue_ms) = self.replica.return_overdue_ms() else { return };
        let (pulse, time_ms, slot_ms) =
            (self.pulse(), self.replica.time_ms(host), self.newest.network.slot_ms);
        let percent = time_ms % slot_ms * 100 / slot_ms;
        let is_time = if LAST_CHANCE.contains(&percent) {
            pulse.open.is_empty() || overdue_ms >= PATIENCE_MS
        } else {
            percent < LAST_CHANCE.start && pulse.slot == time_ms / slot_ms && pulse.open.is_empty()
        };
        if is_time {
            self.replica.return_lead(host);
        }
    }
}
