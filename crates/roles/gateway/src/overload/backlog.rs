//! One group's unanswered bundles, and whether there is time for one more.
//!
//! A leader sees only its own queues. Here the whole way is timed: probation, the leader's socket,
//! its thread, its checks and its log. All amounts are weights.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use sb_protocol::{Load, NodeId};

use crate::sends::SendTag;

/// Answers are counted in periods of this length...
const PERIOD_MS: u64 = 100;
/// ...for a second, so that the pauses within a slot do not hide what a leader can do...
const PERIODS: usize = 10;
/// ...and a pace counts once it has been kept for this many.
const LEAST_PERIODS: u64 = 3;
/// A busy leader may answer nothing for this long, while it cuts and seals.
const LONGEST_PAUSE_MS: u64 = 350;
/// After an outage, a builder group's new leader meets all that piled up without it, while it takes office and has shown no pace.
/// That is no overload, so waits for it count only once it has been timed for a whole second. Singles have no such time to spare.
pub(crate) const TAKING_OFFICE_MS: u64 = PERIODS as u64 * PERIOD_MS;
/// A longer silence is an outage whoever ends it. So much has piled up by then that a grace adds little.
const LONGEST_STALL_MS: u64 = 3000;
/// A queue that takes up a burst would stay full in an overload, and keep the machines too busy for
/// a slot's own work. So as the share that is refused rises from the one to the other of these...
const OVERLOAD_PERCENT: Range<u64> = 10..35;
/// ...the wait that is allowed falls, by up to this much.
const MAX_SHORTFALL_PERCENT: u64 = 75;
/// It comes back by this much in a period, or each lull would let in a new burst.
const RECOVERY_PERCENT: u64 = 2;

#[derive(Default)]
pub(crate) struct Backlog {
    load: Load,
    /// How many bundles arrived in each millisecond.
    arrivals: BTreeMap<u64, usize>,
    period: Period,
    /// The second before it, newest first.
    periods: VecDeque<Period>,
    /// The group's leader, if it is heard, and since when waits for it count.
    leader: Option<(NodeId, u64)>,
    /// The last one that it had, and when.
    last_led: Option<(NodeId, u64)>,
    /// When it had one again after its last long spell without.
    back_ms: u64,
    /// When the grace ends that followed such a spell.
    grace_end_ms: u64,
    /// The most that the leader has lately answered, for a second.
    pace_per_s: u64,
    /// How much less than a burst a bundle may wait now.
    shortfall_percent: u64,
}

#[derive(Default)]
struct Period {
    start_ms: u64,
    /// By the leader, one way or the other.
    answered: u64,
    /// For overload, by the leader or before they got to it.
    refused: u64,
}

impl Backlog {
    pub(crate) fn load(&self) -> Load {
        self.load
    }

    pub(crate) fn add(&mut self, &SendTag { arrived_ms, weight, .. }: &SendTag) {
        self.load.insert(weight);
        *self.arrivals.entry(arrived_ms).or_default() += 1;
    }

    pub(crate) fn remove(&mut self, &SendTag { arrived_ms, weight, .. }: &SendTag) {
        self.load.remove(weight);
        let alike = self.arrivals.get_mut(&arrived_ms).expect("it was added");
        *alike -= 1;
        if *alike == 0 {
            self.arrivals.remove(&arrived_ms);
        }
    }

    pub(crate) fn note_answer(&mut self, send_tag: &SendTag) {
        self.period.answered += send_tag.weight as u64;
    }

    /// A heavy bundle is refused long before there is overload, so each refusal counts as one.
    pub(crate) fn note_refusal(&mut self) {
        self.period.refused += 1;
    }

    pub(crate) fn advance(&mut self, leader: Option<NodeId>, grace_ms: u64, now_ms: u64) {
        // Little piles up in a shorter gap. And a leader that is so busy as to fall silent in every slot would never be timed.
        let was_long_without = self.last_led.is_none_or(|(_, led_ms)| now_ms >= led_ms + grace_ms);
        if self.leader.map(|(known, _)| known) != leader {
            if leader.is_some() && was_long_without {
                // Nor would one that is back only briefly each time. So it gets no second grace until it has been timed for as long.
                let is_untimed = |(last, led_ms)| {
                    Some(last) == leader
                        && led_ms < self.back_ms + 2 * grace_ms
                        && now_ms < led_ms + LONGEST_STALL_MS
                };
                if !self.last_led.is_some_and(is_untimed) {
                    self.grace_end_ms = now_ms + grace_ms;
                }
                self.back_ms = now_ms;
            }
            self.leader = leader.map(|leader| (leader, now_ms.max(self.grace_end_ms)));
        }
        self.last_led = leader.map(|leader| (leader, now_ms)).or(self.last_led);
        if now_ms >= self.period.start_ms + PERIOD_MS {
            self.periods
                .push_front(mem::replace(&mut self.period, Period { start_ms: now_ms, ..Period::default() }));
            self.periods.truncate(PERIODS);
            self.take_stock(now_ms);
        }
    }

    fn take_stock(&mut self, now_ms: u64) {
        let (mut answered, mut refused) = (0, 0);
        self.pace_per_s = 0;
        for period in &self.periods {
            (answered, refused) = (answered + period.answered, refused + period.refused);
            let span_ms = (now_ms - period.start_ms).max(LEAST_PERIODS * PERIOD_MS);
            self.pace_per_s = self.pace_per_s.max(answered * 1000 / span_ms);
        }
        let Range { start, end } = OVERLOAD_PERCENT;
        let refused_percent = (refused * 100 / (answered + refused).max(1)).clamp(start, end);
        let called_for_percent = MAX_SHORTFALL_PERCENT * (refused_percent - start) / (end - start);
        self.shortfall_percent =
            called_for_percent.max(self.shortfall_percent.saturating_sub(RECOVERY_PERCENT));
    }

    /// Whether more than a few have been refused lately.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.shortfall_percent > 0
    }

    /// What is left now of a wait that a burst may take.
    pub(crate) fn shorten(&self, wait_ms: u64) -> u64 {
        wait_ms * (100 - self.shortfall_percent) / 100
    }

    /// How much the leader has lately answered in such a time.
    pub(crate) fn answered_in(&self, time_ms: u64) -> usize {
        (self.pace_per_s * time_ms / 1000) as usize
    }

    /// How long something that came at `arrived_ms` has waited for the leader. Waiting for an election
    /// is not overload, and does not count.
    pub(crate) fn waited_ms(&self, arrived_ms: u64, now_ms: u64) -> u64 {
        self.leader.map_or(0, |(_, led_since_ms)| now_ms.saturating_sub(arrived_ms.max(led_since_ms)))
    }

    /// Whether a bundle with so much `ahead` of it would wait longer than `max_wait_ms`.
    ///
    /// The pace says little of a leader that keeps up, so the oldest must also have waited for most
    /// of that time, or for more than a pause.
    pub(crate) fn is_too_long(&self, ahead: usize, max_wait_ms: u64, now_ms: u64) -> bool {
        let is_old =
            |(&oldest_ms, _)| self.waited_ms(oldest_ms, now_ms) >= LONGEST_PAUSE_MS.min(max_wait_ms * 2 / 3);
        ahead > self.answered_in(max_wait_ms) && self.arrivals.first_key_value().is_some_and(is_old)
    }
}
