//! Rule 8 for the replicated state: whatever cannot be undone goes by *running time*.
//!
//! That is the leaders' uptime, summed in the log. No wall clock can falsify it, and it never outruns the
//! true time. A step forward of the group's time may be an outage or a wrong clock, and only waiting tells
//! which. So service follows the step at once, while forgetting, pruning and failing as expired do not.
//!
//! Small steps add up, so no step is too small to doubt. The time is believed only as far as it has stayed
//! ahead of the running time for a whole day. In a healthy group the rest is one day's drift, and
//! some milliseconds for each change of leader in that day.
//!
//! Witnesses can shorten the doubt, and show that the time is wrong. What most gateways say counts only
//! together with a second source: most witness groups, or a step in the group's own past.

use std::collections::VecDeque;

use sb_protocol::BundleId;
use sb_protocol::format::since;
use serde::{Deserialize, Serialize};

use crate::OutsideTime;

/// Times that are this close agree.
pub(super) const AGREEMENT_MS: u64 = 1000;
/// A cut may come this much late, or hear witnesses whose readings took that much less time to come.
pub(super) const CUT_SLACK_MS: u64 = 200;
/// A pending bundle's life may be this much off, since a change of leader can lose some running time.
const BELIEVED_STEP_MS: u64 = 10_000;
/// Steps are gathered until they come to this much, so that drift does not make a record each second.
const LEAST_RECORDED_STEP_MS: i64 = 1000;
/// A step is doubted for this long...
const DOUBTED_FOR_MS: u64 = 86_400_000;
/// ...or, to bound memory, until the group holds this many ids from wallets that agree with it.
const CONVINCING_IDS: usize = 1 << 20;
/// A time that can never fall follows a step once that has lasted for one part in so many of its own length.
const LEAP_PER_LASTED: u64 = 60;
/// The ids from before a step have all left memory this long after the longest lifetime.
const DRAINED_AFTER_MS: u64 = 60_000;
/// How far history has come is noted this many times in one retention, at most.
const NOTES_PER_RETENTION: u64 = 256;

/// A leader's housekeeping, about once a second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tidy {
    /// For how long it has led since the last one.
    pub ran_ms: u64,
    /// For [`RoleState::confirm`](crate::RoleState::confirm). It is 0 since format 9.
    pub changes: u64,
    /// What it hears of the time.
    pub outside_time: OutsideTime,
}

/// What a group makes of [`OutsideTime`]. The default leaves everything to its own time.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct TimeBounds {
    /// The true time has probably reached this, so what expired before it is neither saved nor landed.
    pub(crate) earliest_ms: u64,
    /// The most that `earliest_ms` may be for a cut that is due now, if that is well ahead of the group's time.
    pub(crate) ahead_ms: Option<u64>,
    /// Most gateways and most witness groups say that they have reached this.
    pub(crate) witnessed_ms: u64,
    /// It has not passed this, so what expires after it is neither failed as expired nor retired.
    pub(crate) latest_ms: Option<u64>,
    /// Witnesses that have taken no step have reached this, so the group's own steps up to it were real.
    proven_ms: u64,
}

/// The running time at which a bundle will have had all the life that it had left when it was saved.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Deadline(u64);

/// A point in a group's history, below which it can be pruned.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    pub(crate) record: u64,
    pub(crate) statuses: u64,
    /// Nothing that had a status by then expires later. Only format 8 read this.
    pub(crate) expiry_s: u32,
}

/// Since the running time `since_ms`, the group's time has been at least `ahead_ms` ahead of the running time.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Step {
    since_ms: u64,
    ahead_ms: i64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunningTime {
    now_ms: u64,
    /// Oldest and lowest first. The first is believed, and the others are doubted.
    steps: VecDeque<Step>,
    /// How far the time was ahead of the running time when most gateways last agreed with it, and it was not in doubt.
    agreed_ahead_ms: Option<i64>,
    max_lifetime_ms: u64,
    retention_s: Option<u32>,
    /// How much of the group's time has come in steps that are not yet believed.
    pub(crate) doubted_ms: u64,
    /// How far history had come at each of some running times, oldest first.
    notes: VecDeque<(u64, Horizon)>,
}

impl RunningTime {
    /// Takes the lifetime and the retention of a revision that has been committed.
    pub(crate) fn configure(&mut self, max_lifetime_s: u32, retention_s: Option<u32>) {
        (self.max_lifetime_ms, self.retention_s) = (u64::from(max_lifetime_s) * 1000, retention_s);
    }

    pub(crate) fn has_retention(&self) -> bool {
        self.retention_s.is_some()
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The running time one retention ago, or 0.
    pub(crate) fn retained_from_ms(&self) -> u64 {
        self.retention_s.map_or(0, |retention_s| self.now_ms.saturating_sub(u64::from(retention_s) * 1000))
    }

    /// A step may come before the first housekeeping, so the first entry of any kind gives the time to doubt it by.
    pub(crate) fn begin_at(&mut self, time_ms: u64) {
        if self.steps.is_empty() {
            self.note_time(time_ms);
        }
    }

    /// Takes in housekeeping that was done at `time_ms`, and returns the time as far as it is believed.
    pub(crate) fn advance(&mut self, time_ms: u64, tidy: &Tidy, ids_in_memory: usize, format: u16) -> u64 {
        self.now_ms += tidy.ran_ms;
        self.note_time(time_ms);
        let doubts_more = format >= since::DOUBTS_MORE;
        if doubts_more && ids_in_memory < CONVINCING_IDS {
            self.doubt_anew(&tidy.outside_time);
        }
        // Gateways share machines with replicas, so their word alone does not bear out a step, either way.
        let groups_ms = tidy.outside_time.groups_from_ms.unwrap_or(0);
        let undoubted_ms = self.believed_ms().max(groups_ms);
        let has_gone_behind = doubts_more && self.carried_ms().min(groups_ms) > time_ms + AGREEMENT_MS;
        if let Some(agreed_ms) = tidy.outside_time.gateways_from_ms
            && agreed_ms.abs_diff(time_ms) < AGREEMENT_MS
            && time_ms.saturating_sub(undoubted_ms) <= BELIEVED_STEP_MS
            && !has_gone_behind
        {
            self.agreed_ahead_ms = Some(agreed_ms.min(time_ms) as i64 - self.now_ms as i64);
        }

        // After steps of more than a lifetime, only a wallet that agrees with them gets an id in.
        let drained = self.last_step_older_than(self.max_lifetime_ms + DRAINED_AFTER_MS);
        let is_agreed_with = ids_in_memory >= CONVINCING_IDS
            && self.steps[drained].ahead_ms.abs_diff(self.steps[0].ahead_ms) > self.max_lifetime_ms;
        let believed = if is_agreed_with { drained } else { self.last_step_older_than(DOUBTED_FOR_MS) };
        self.steps.drain(..believed);

        self.doubted_ms = time_ms - self.believed_ms();
        self.believed_ms()
    }

    /// A step has not begun to last while most gateways and most witness groups deny it.
    fn doubt_anew(&mut self, outside_time: &OutsideTime) {
        let Some((one_ms, other_ms)) = outside_time.gateways_until_ms.zip(outside_time.groups_until_ms)
        else {
            return;
        };
        let denied_ms = one_ms.max(other_ms).saturating_add(BELIEVED_STEP_MS);
        for step in self.steps.iter_mut().skip(1) {
            if self.now_ms.saturating_add_signed(step.ahead_ms) > denied_ms {
                step.since_ms = self.now_ms;
            }
        }
    }

    /// The last time that most gateways agreed with, plus the running time since, or 0. The running time never
    /// outruns the true time, so this is ahead of the group's only after a step back.
    pub(crate) fn carried_ms(&self) -> u64 {
        self.agreed_ahead_ms.map_or(0, |it| self.now_ms.saturating_add_signed(it))
    }

    /// The time at the last housekeeping, less the steps forward that are doubted.
    pub(crate) fn believed_ms(&self) -> u64 {
        self.steps.front().map_or(0, |believed| self.now_ms.saturating_add_signed(believed.ahead_ms))
    }

    /// How far a time that can never fall may leap towards `time_ms`, which is told every `every_ms`.
    pub(crate) fn max_leap_ms(&self, time_ms: u64, every_ms: u64, bounds: &TimeBounds) -> u64 {
        let slack_ms = BELIEVED_STEP_MS + every_ms;
        let nearly_ms = time_ms.saturating_sub(slack_ms);
        if nearly_ms <= self.believed_ms().max(bounds.witnessed_ms) {
            return u64::MAX;
        }
        let reached =
            self.steps.iter().find(|it| self.now_ms.saturating_add_signed(it.ahead_ms) >= nearly_ms);
        slack_ms + reached.map_or(0, |step| self.now_ms - step.since_ms) * LEAP_PER_LASTED
    }

    /// Weighs what is heard at `time_ms`. Witnesses that have stepped ahead do not raise the earliest time, so
    /// they cannot stop a ledger's singles. Those that believe their time do: the group may have been founded behind.
    pub(crate) fn bounds(&self, time_ms: u64, outside_time: &OutsideTime) -> TimeBounds {
        let has_stepped = self.has_stepped(time_ms);
        let gateways_ms = outside_time.gateways_from_ms.unwrap_or(0);
        let witnessed_ms = gateways_ms.min(outside_time.groups_from_ms.unwrap_or(0));
        let proven_ms = if has_stepped { witnessed_ms } else { 0 };
        let carried_ms = self.carried_ms();
        let seconded_ms = if has_stepped { Some(0) } else { outside_time.groups_until_ms };
        let latest_ms = outside_time.gateways_until_ms.zip(seconded_ms).map(|(one, other)| one.max(other));
        // A group tells its believed time as of its last housekeeping, so `witnessed_ms` lags, and catches up in leaps.
        // So does `carried_ms`.
        let present_ms = (witnessed_ms.saturating_add(AGREEMENT_MS).min(gateways_ms))
            .min(outside_time.groups_until_ms.unwrap_or(0));
        let spared_ms = if has_stepped { 0 } else { AGREEMENT_MS };
        let earliest_by = |witnessed_ms: u64, carried_ms: u64| {
            witnessed_ms.saturating_sub(spared_ms).max(carried_ms.min(gateways_ms))
        };
        TimeBounds {
            earliest_ms: earliest_by(witnessed_ms, carried_ms).max(present_ms.saturating_sub(AGREEMENT_MS)),
            ahead_ms: Some(earliest_by(present_ms, carried_ms.saturating_add(AGREEMENT_MS)))
                .filter(|it| it.saturating_sub(time_ms) > AGREEMENT_MS)
                .map(|it| it.saturating_add(CUT_SLACK_MS)),
            witnessed_ms,
            latest_ms: latest_ms.map(|it| it.saturating_add(AGREEMENT_MS)),
            proven_ms,
        }
    }

    /// Whether ids may leave memory up to `time_ms`. That closes their seconds of expiry for good.
    pub(crate) fn may_retire(time_ms: u64, bounds: &TimeBounds, ids_in_memory: usize) -> bool {
        bounds.latest_ms.is_none_or(|it| time_ms <= it) || ids_in_memory >= CONVINCING_IDS
    }

    /// Whether the believed time has run through this second, or has yet to. A group that is ahead, and
    /// believes it, has not run through the true present, and so never closes that.
    pub(crate) fn has_run_since(&self, second: u32) -> bool {
        let first_ms = |step: &Step| step.since_ms.saturating_add_signed(step.ahead_ms);
        self.steps.front().is_some_and(|believed| first_ms(believed) <= u64::from(second) * 1000)
    }

    /// Records a step forward, or takes back as much of the earlier steps as the time has gone back.
    fn note_time(&mut self, time_ms: u64) {
        let ahead_ms = time_ms as i64 - self.now_ms as i64;
        let lower = self.steps.partition_point(|step| step.ahead_ms < ahead_ms);
        self.steps.truncate(lower + 1);
        if let Some(step) = self.steps.get_mut(lower) {
            step.ahead_ms = ahead_ms;
        } else if self.steps.back().is_none_or(|last| ahead_ms >= last.ahead_ms + LEAST_RECORDED_STEP_MS) {
            self.steps.push_back(Step { since_ms: self.now_ms, ahead_ms });
        }
    }

    /// Its place in `steps`, or the first place if no step is that old.
    fn last_step_older_than(&self, age_ms: u64) -> usize {
        self.steps.partition_point(|step| step.since_ms + age_ms < self.now_ms).saturating_sub(1)
    }

    /// Notes how far history has come, and returns how far it had come one retention ago, if that is known.
    pub(crate) fn horizon(&mut self, present: Horizon) -> Option<Horizon> {
        let retention_ms = u64::from(self.retention_s?) * 1000;
        if self
            .notes
            .back()
            .is_none_or(|&(at_ms, _)| self.now_ms >= at_ms + retention_ms / NOTES_PER_RETENTION)
        {
            self.notes.push_back((self.now_ms, present));
        }
        let old = self.notes.partition_point(|&(at_ms, _)| at_ms + retention_ms <= self.now_ms);
        self.notes.drain(..old.checked_sub(1)?);
        Some(self.notes[0].1)
    }

    /// Keeps all the history that there is for so much longer.
    pub(crate) fn postpone_pruning(&mut self, by_ms: u64) {
        self.notes.iter_mut().for_each(|(at_ms, _)| *at_ms += by_ms);
    }

    /// A step that is in doubt takes nothing off a bundle's life, unless its wallet must have taken that step too.
    /// A single cannot wait for that long.
    pub(crate) fn deadline(&self, id: &BundleId, time_ms: u64, format: u16) -> Deadline {
        let life_ms = |from_ms| (u64::from(id.expiry_s()) * 1000).saturating_sub(from_ms);
        // The carried time has the steps that witnesses have borne out.
        let unstepped_ms = self.believed_ms().max(self.carried_ms());
        let unstepped_life_ms = life_ms(unstepped_ms);
        let may_be_ahead = format >= since::DOUBTS_MORE
            && id.single_on().is_none()
            && time_ms > unstepped_ms + BELIEVED_STEP_MS
            && unstepped_life_ms <= self.max_lifetime_ms + BELIEVED_STEP_MS;
        Deadline(self.now_ms + if may_be_ahead { unstepped_life_ms } else { life_ms(time_ms) })
    }

    fn has_stepped(&self, time_ms: u64) -> bool {
        !self.steps.is_empty() && time_ms > self.believed_ms() + BELIEVED_STEP_MS
    }

    /// A bundle has the life that it had left when it was saved, whatever the time says later, unless
    /// witnesses prove that to be over. It is kept beyond that only while it could be saved anew, since then it
    /// may land, and its expiry may be true.
    pub(crate) fn has_expired(
        &self,
        id: &BundleId,
        Deadline(deadline_ms): Deadline,
        time_ms: u64,
        bounds: &TimeBounds,
    ) -> bool {
        if id.is_expired_at(time_ms.min(bounds.proven_ms)) {
            return true;
        }
        // Witnesses alone take nothing off its life.
        let slack_ms = if id.is_expired_at(time_ms + AGREEMENT_MS) { BELIEVED_STEP_MS } else { 0 };
        let time_ms = time_ms.max(bounds.earliest_ms).min(bounds.latest_ms.unwrap_or(u64::MAX));
        if id.is_expired_at(time_ms) {
            return self.now_ms + slack_ms >= deadline_ms;
        }
        let lives_too_long = u64::from(id.expiry_s()) * 1000 > time_ms + self.max_lifetime_ms;
        let kept_ms = if lives_too_long { 0 } else { self.max_lifetime_ms };
        self.now_ms >= deadline_ms + kept_ms + BELIEVED_STEP_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK_MS: u64 = 7 * DOUBTED_FOR_MS;
    const SILENCE: OutsideTime = OutsideTime {
        gateways_from_ms: None,
        gateways_until_ms: None,
        groups_from_ms: None,
        groups_until_ms: None,
    };
    const SECOND: Tidy = Tidy { ran_ms: 1000, changes: 0, outside_time: SILENCE };

    fn configured() -> RunningTime {
        let mut running = RunningTime::default();
        running.configure(600, Some(10_000));
        running
    }

    /// For how many seconds a step is doubted by a group that holds so many ids.
    fn doubted_for_s(step_ms: u64, ids: usize) -> u64 {
        let mut running = configured();
        running.advance(0, &SECOND, ids, 10);
        let mut times_ms = (1..).map(|second| second * 1000 + step_ms);
        times_ms.position(|time_ms| running.advance(time_ms, &SECOND, ids, 10) == time_ms).unwrap() as u64
    }

    #[test]
    fn a_step_is_believed_after_a_day_or_once_a_million_ids_agree_with_it() {
        assert_eq!(doubted_for_s(9000, 0), 86_401);
        assert_eq!(doubted_for_s(WEEK_MS, CONVINCING_IDS - 1), 86_401);
        assert_eq!(doubted_for_s(WEEK_MS, CONVINCING_IDS), 661);
        assert_eq!(doubted_for_s(300_000, CONVINCING_IDS), 86_401);
    }

    #[test]
    fn only_the_last_days_drift_and_changes_of_leader_are_doubted() {
        let (mut running, mut time_ms) = (configured(), 0);
        for second in 1..=3 * 86_400 {
            // The clocks gain 100 parts in a million, and each hour an election loses 1.5 s of running time.
            time_ms += 1000 + u64::from(second % 10 == 0) + if second % 3600 == 0 { 1500 } else { 0 };
            running.advance(time_ms, &SECOND, CONVINCING_IDS, 10);
            assert!(running.doubted_ms <= 8640 + 25 * 1500 + 1000 && running.steps.len() <= 50);
        }
    }

    #[test]
    fn a_step_is_doubted_for_a_day_of_its_own_whatever_came_before() {
        let mut running = configured();
        for second in 0..2 * 86_400 {
            let ahead_ms = if second >= 86_390 { 320_000 } else { second.min(1) * 20_000 };
            running.advance(second * 1000 + ahead_ms, &SECOND, 0, 10);
            assert_eq!(running.doubted_ms >= 300_000, (86_390..=86_390 + 86_400).contains(&second));
        }
    }

    #[test]
    fn a_step_before_the_first_housekeeping_is_doubted_like_any_other() {
        let mut running = configured();
        running.begin_at(5000);
        running.begin_at(5000 + WEEK_MS);
        assert_eq!(running.advance(6000 + WEEK_MS, &SECOND, 0, 10), 6000);
    }

    #[test]
    fn a_long_retention_needs_few_notes_and_is_never_cut_short() {
        let mut running = configured();
        for second in 1..30_000 {
            running.advance(second * 1000, &SECOND, 0, 10);
            let horizon = running.horizon(Horizon { record: second, ..Horizon::default() });
            assert!(horizon.map_or(second <= 10_000, |it| (10_000..10_050).contains(&(second - it.record))));
            assert!(running.notes.len() <= 258);
        }
    }
}
