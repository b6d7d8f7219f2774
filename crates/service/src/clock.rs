//! Rule 8 for a leader: its group's time, and the numbers of the slots.
//!
//! The time may go back. Slot numbers may not, so they are the time in slots plus an *offset*. A group
//! raises its offset to stay clear of numbers that it has used, and the others follow. Nothing but the
//! numbers hangs on the offset: no group's time is ever moved by another's.

use std::cell::Cell;

use sb_protocol::slot_start_ms;

use crate::{Context, Leader};

/// The time runs a twentieth slow to let clocks catch up that are this far behind it at most, which takes
/// 8 s. To any that are further behind it steps back.
const MAX_SLOWED_MS: u64 = 400;
/// Another group's offset is followed up to this many slots for each millisecond since 1970. So numbers
/// stay below 2^53. Builders keep a lying ledger far from it.
const MAX_OFFSET_PER_MS: u64 = 500;

/// What a leader keeps of the time.
pub(crate) struct LeaderClock {
    /// The last time that was taken from the replicas, and the uptime then.
    taken: Cell<(u64, u64)>,
    /// How far ahead of the group's time the slots begin.
    shift_ms: i64,
    offset: u64,
    /// An offset that holds once the time, in slots, is no longer the one beside it.
    coming: (u64, u64),
}

impl LeaderClock {
    /// Goes on from the time and the offset in the log.
    pub(crate) fn new(time_ms: u64, offset: u64, uptime_ms: u64) -> Self {
        Self { taken: Cell::new((time_ms, uptime_ms)), shift_ms: 0, offset, coming: (0, 0) }
    }
}

impl<L: Leader> Context<'_, L> {
    /// The group's time. It goes back only between two turns of [`Leader::advance`], in a step that is logged.
    pub fn time_ms(&self) -> u64 {
        let now_ms = self.host.uptime_ms();
        let (time_ms, at_ms) = self.office.clock.taken.get();
        let (agreed_ms, slowed_ms) = (self.replica.time_at(now_ms), time_ms + (now_ms - at_ms) * 19 / 20);
        // Every reading counts, since time passes within a turn and the replicas' time may fall in the next.
        if agreed_ms >= slowed_ms {
            self.office.clock.taken.set((agreed_ms, now_ms));
        }
        agreed_ms.max(slowed_ms)
    }

    /// Steps back to the replicas' time, if that is too far behind to be met by running slow.
    pub(crate) fn keep_time(&mut self) {
        self.office.clock.offset = self.slot_offset();
        let (time_ms, now_ms) = (self.time_ms(), self.host.uptime_ms());
        let agreed_ms = self.replica.time_at(now_ms);
        let ahead_ms = time_ms.saturating_sub(agreed_ms);
        if ahead_ms > MAX_SLOWED_MS {
            tracing::warn!(by_ms = ahead_ms, "the group's time goes back to its replicas' clocks");
            self.office.clock.taken.set((agreed_ms, now_ms));
        }
    }

    /// The latest expiry that a bundle may have now.
    pub fn latest_expiry_s(&self) -> u64 {
        self.time_ms().div_ceil(1000) + u64::from(self.network.max_lifetime_s)
    }

    /// Begins slots by a time that is `ahead_ms` ahead of the group's own, from now on.
    pub fn shift_slots(&mut self, ahead_ms: i64) {
        self.office.clock.shift_ms = ahead_ms;
    }

    pub(crate) fn slot_time_ms(&self) -> u64 {
        self.time_ms().saturating_add_signed(self.office.clock.shift_ms)
    }

    fn time_in_slots(&self) -> u64 {
        self.slot_time_ms() / self.network.slot_ms
    }

    /// The present slot, and the offset that is in its number.
    pub fn slot_and_offset(&self) -> (u64, u64) {
        let (now, LeaderClock { offset, coming: (after, coming), .. }) =
            (self.time_in_slots(), &self.office.clock);
        let offset = if now == *after { *offset } else { *offset.max(coming) };
        (now + offset, offset)
    }

    /// The present slot.
    pub fn slot(&self) -> u64 {
        self.slot_and_offset().0
    }

    pub(crate) fn slot_offset(&self) -> u64 {
        self.slot_and_offset().1
    }

    /// The slot after the present one.
    pub fn next_slot(&self) -> u64 {
        self.time_in_slots() + 1 + self.next_slot_offset()
    }

    /// The offset in that slot's number.
    pub fn next_slot_offset(&self) -> u64 {
        self.office.clock.offset.max(self.office.clock.coming.1)
    }

    /// Makes sure, at once, that the present slot's number is at least `slot`, and its offset `offset`.
    pub fn number_slots_from(&mut self, slot: u64, offset: u64) {
        self.office.clock.offset =
            self.slot_offset().max(offset).max(slot.saturating_sub(self.time_in_slots()));
    }

    /// The highest offset that a group takes from another at `time_ms`.
    pub fn max_slot_offset(time_ms: u64) -> u64 {
        time_ms.saturating_mul(MAX_OFFSET_PER_MS)
    }

    /// Takes another group's `offset` from the next slot on, if it is higher and within the bound.
    pub fn follow_slot_offset(&mut self, offset: u64) {
        if offset > self.next_slot_offset() && offset <= Self::max_slot_offset(self.time_ms()) {
            self.office.clock.offset = self.slot_offset();
            self.office.clock.coming = (self.time_in_slots(), offset);
        }
    }

    /// When `slot` begins, as slots are numbered now.
    pub fn start_ms(&self, slot: u64) -> u64 {
        slot_start_ms(slot, self.slot_offset(), self.network.slot_ms)
    }

    /// How much time has passed since `slot` began.
    pub fn since_ms(&self, slot: u64) -> u64 {
        self.slot_time_ms().saturating_sub(self.start_ms(slot))
    }

    /// The uptime at which `slot` will be `age_ms` old.
    pub fn uptime_at(&self, slot: u64, age_ms: u64) -> u64 {
        let wait_ms = self.start_ms(slot).saturating_add(age_ms).saturating_sub(self.slot_time_ms());
        self.host.uptime_ms().saturating_add(wait_ms)
    }
}
