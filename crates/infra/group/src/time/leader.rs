//! Rule 8 for a leader: its group's time, and the slots.
//!
//! A slot is only the time divided by its length: the moment at which groups meet. Nothing is kept under
//! a slot's number, so when the time goes back the slots simply come again.

use std::cell::Cell;

use sb_replica::{Machine, Replica};

use crate::{Command, Context, Leader, OutsideTime, time::running::AGREEMENT_MS};

/// The time runs a twentieth slow to let clocks catch up that are this far behind it at most, which takes
/// 8 s. To any that are further behind it steps back.
const MAX_SLOWED_MS: u64 = 400;

/// What a leader keeps of the time.
pub(crate) struct LeaderClock {
    /// The last time that was taken from the replicas, and the uptime then.
    taken: Cell<(u64, u64)>,
    /// How far ahead of the group's time the slots begin.
    shift_ms: i64,
    /// See [`Context::inherited_pace_ms`].
    inherited_pace_ms: Option<i64>,
    /// See [`Context::note_saving`].
    pub(super) has_saved_by_own_time: bool,
}

impl LeaderClock {
    /// Goes on from the time in the log.
    pub(crate) fn new(time_ms: u64, uptime_ms: u64, inherited_pace_ms: Option<i64>) -> Self {
        Self {
            taken: Cell::new((time_ms, uptime_ms)),
            shift_ms: 0,
            inherited_pace_ms,
            has_saved_by_own_time: false,
        }
    }

    /// The group's time at the uptime `now_ms`, which must be the last that was read.
    pub(crate) fn time_at<M: Machine>(&self, replica: &Replica<M>, now_ms: u64) -> u64 {
        let (time_ms, at_ms) = self.taken.get();
        let (agreed_ms, slowed_ms) = (replica.time_at(now_ms), time_ms + (now_ms - at_ms) * 19 / 20);
        // Every reading counts, since time passes within a turn and the replicas' time may fall in the next.
        if agreed_ms >= slowed_ms {
            self.taken.set((agreed_ms, now_ms));
        }
        agreed_ms.max(slowed_ms)
    }
}

impl<L: Leader> Context<'_, L> {
    /// The group's time. It goes back only between two turns of [`Leader::advance`], in a step that is logged.
    pub fn time_ms(&self) -> u64 {
        self.time_at(self.host.uptime_ms())
    }

    /// The same at the uptime `now_ms`, which must be the last that was read.
    pub(crate) fn time_at(&self, now_ms: u64) -> u64 {
        self.resources.clock.time_at(self.replica, now_ms)
    }

    /// Steps back to the replicas' time, if that is too far behind to be met by running slow.
    pub(crate) fn keep_time(&mut self) {
        let (time_ms, now_ms) = (self.time_ms(), self.host.uptime_ms());
        let agreed_ms = self.replica.time_at(now_ms);
        let ahead_ms = time_ms.saturating_sub(agreed_ms);
        if ahead_ms > MAX_SLOWED_MS {
            tracing::warn!(by_ms = ahead_ms, "the group's time goes back to its replicas' clocks");
            self.resources.clock.taken.set((agreed_ms, now_ms));
        }
    }

    /// What the group's witnesses say of the time.
    pub fn outside_time(&self) -> OutsideTime {
        self.readings.outside_time(self.network, self.group, self.host.uptime_ms())
    }

    /// What the gateways alone say of it.
    pub fn gateways_time(&self) -> OutsideTime {
        self.readings.gateways_time(self.network, self.host.uptime_ms())
    }

    /// Whether most gateways are further ahead of the group than clocks that agree can be.
    pub(crate) fn are_gateways_ahead(&self) -> bool {
        self.gateways_time().gateways_from_ms.is_some_and(|it| it > self.time_ms() + AGREEMENT_MS)
    }

    /// Tells later leaders of an uptime before which they must not take the role's next paced step. Each replica
    /// keeps that moment by its own uptime, so no step of the time moves it, and an outage counts in full.
    pub fn hand_on_pace(&mut self, not_before_ms: i64) {
        self.propose_any(&Command::Pace(not_before_ms - self.host.uptime_ms() as i64));
    }

    /// The last moment that an earlier lead has [handed on](Self::hand_on_pace), as an uptime of this process.
    pub fn inherited_pace_ms(&self) -> Option<i64> {
        self.resources.clock.inherited_pace_ms
    }

    /// Begins slots by a time that is `ahead_ms` ahead of the group's own, from now on.
    pub fn shift_slots(&mut self, ahead_ms: i64) {
        self.resources.clock.shift_ms = ahead_ms;
    }

    pub(crate) fn slot_time_ms(&self) -> u64 {
        self.time_ms().saturating_add_signed(self.resources.clock.shift_ms)
    }

    /// The present slot.
    pub fn slot(&self) -> u64 {
        self.slot_time_ms() / self.network.slot_ms
    }

    /// How much of the present slot is left.
    pub fn until_next_slot_ms(&self) -> u64 {
        self.network.slot_ms - self.slot_time_ms() % self.network.slot_ms
    }

    /// The uptime at which the next slot begins.
    pub(crate) fn next_cut_ms(&self) -> u64 {
        self.uptime_at(self.slot() + 1, 0)
    }

    /// When `slot` begins.
    pub fn start_ms(&self, slot: u64) -> u64 {
        slot.saturating_mul(self.network.slot_ms)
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
