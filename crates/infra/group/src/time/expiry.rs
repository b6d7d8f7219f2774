//! Rule 8 for a leader: by which times it refuses a transaction, keeps it from landing, or calls it expired.
//!
//! A group cannot tell whether its own clocks are wrong, or its witnesses'. So it takes nothing that may have expired,
//! and says *expired* only where they agree. In between, the sender is told to send again.

use std::mem;

use sb_protocol::{BundleId, Refusal, Status};

use crate::{
    Command, Context, Leader, OutsideTime, RoleState,
    time::running::{AGREEMENT_MS, CUT_SLACK_MS, TimeBounds},
};

/// What a sender hears while clocks disagree on whether its transaction has expired. Its odd wait tells it from an overload.
pub const CLOCKS_DISAGREE: Refusal = Refusal::Overloaded { retry_after_ms: 1001 };

/// The times by which a leader gives its reason for not having saved a transaction.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryLimits {
    time_ms: u64,
    /// Neither most gateways nor most witness groups deny that this has passed.
    undenied_ms: u64,
    latest_expiry_s: u64,
}

impl ExpiryLimits {
    /// The group's time may have passed the expiry, and then gone back.
    pub(crate) fn has_passed(self, id: &BundleId, status: Status) -> bool {
        id.is_expired_at(self.time_ms) || matches!(status, Status::Never | Status::Pruned)
    }

    pub(crate) fn refusal(self, id: &BundleId, status: Status) -> Refusal {
        if u64::from(id.expiry_s()) > self.latest_expiry_s {
            Refusal::LivesTooLong
        } else if self.has_passed(id, status) && id.is_expired_at(self.undenied_ms) {
            Refusal::Expired
        } else {
            CLOCKS_DISAGREE
        }
    }
}

/// What the times say of a checked transaction that asks to be saved.
pub(crate) enum TimeVerdict {
    Save,
    Refuse(Refusal),
    /// It is left out of the entry, and then [refused](ExpiryLimits::refusal), unless an earlier copy has been saved by then.
    Expired,
    /// Rule 10: it would not be final in time, since its check was slow or the time is about to overtake it.
    TooLate,
}

/// The times by which the transactions of one call are [judged](Context::judge_by_time).
pub(crate) struct SavingLimits {
    /// The uptime of their first cut.
    pub(crate) next_cut_ms: u64,
    expired_ms: u64,
    overtaken_ms: u64,
    latest_expiry_s: u64,
}

impl<L: Leader> Context<'_, L> {
    pub(crate) fn saving_limits(&self) -> SavingLimits {
        // What a step forward overtakes can neither land nor fail, so it is refused just before that step.
        let earliest_ms = self.earliest_ms().max(self.foreseen_ms()).max(self.archives_time_ms());
        let (latest_expiry_s, next_cut_ms) = (self.latest_expiry_s(), self.next_cut_ms());
        let overtaken_ms = self.overtaken_ms(next_cut_ms);
        let expired_ms = earliest_ms.max(overtaken_ms.min(self.witnessed_ms())).max(self.disputed_ms());
        SavingLimits { next_cut_ms, expired_ms, overtaken_ms, latest_expiry_s }
    }

    /// Whether to save `id`. It `is_late` if its check has taken so long that it would not be final in time.
    pub(crate) fn judge_by_time(&self, limits: &SavingLimits, id: &BundleId, is_late: bool) -> TimeVerdict {
        // It may have been saved before a step back of the time, and then its sender must hear that.
        if u64::from(id.expiry_s()) > limits.latest_expiry_s && self.could_be_saved(id) {
            TimeVerdict::Refuse(Refusal::LivesTooLong)
        } else if id.is_expired_at(limits.expired_ms) && self.is_new(id) {
            TimeVerdict::Expired
        } else if (is_late || id.is_expired_at(limits.overtaken_ms)) && self.is_new(id) {
            TimeVerdict::TooLate
        } else {
            TimeVerdict::Save
        }
    }

    /// The time that has passed by its witnesses, even if the group's own has not.
    pub fn earliest_ms(&self) -> u64 {
        self.bounds().earliest_ms.max(self.passed_ms())
    }

    /// The outside time to log with a cut. If the last cut `was_unwitnessed`, witness groups that are ahead count only from
    /// the next, as if they had been heard a slot later. What was saved before they were heard could neither land nor fail.
    pub fn outside_time_for_cut(&self, was_unwitnessed: &mut bool) -> OutsideTime {
        let mut outside_time = self.outside_time();
        // A witness group that has logged no time yet tells 0, to which the age of its word is added.
        if mem::replace(was_unwitnessed, self.witnessed_ms() <= self.host.uptime_ms()) {
            outside_time.groups_from_ms.take_if(|it| *it > self.time_ms() + AGREEMENT_MS);
        }
        outside_time
    }

    /// Like [`Context::propose`], for a command that lands transactions. It lands none that has expired by
    /// [`Self::earliest_ms`], provided that it carries the [`Self::outside_time`].
    pub fn propose_landing(&mut self, command: <L::RoleState as RoleState>::Command) {
        let passed_ms =
            if mem::take(&mut self.resources.clock.has_saved_by_own_time) { 0 } else { self.passed_ms() };
        let is_behind = passed_ms > self.time_ms();
        self.propose_any(&if is_behind {
            Command::OwnAfter(command, passed_ms)
        } else {
            Command::Own(command)
        });
    }

    /// Notes that new transactions are being saved. A source of [`Self::passed_ms`] that is silent now counts only after
    /// the next cut, as if it had been heard that much later. Otherwise they could neither land nor fail.
    pub(crate) fn note_saving(&mut self) {
        self.resources.clock.has_saved_by_own_time |=
            self.saves_singles() && self.passed_ms() <= self.time_ms();
    }

    /// A second before the latest time that is shown by sources which [`OutsideTime`] lacks, or 0.
    /// It ignores a step forward of the gateways' clocks, which would hold up singles that are saved already.
    fn passed_ms(&self) -> u64 {
        let (now_ms, outside_time) = (self.host.uptime_ms(), self.outside_time());
        let archives_ms = self.replica.archives_time_ms(now_ms);
        let with_gateways_ms = archives_ms.min(self.readings.unstepped_gateways_ms(self.network, now_ms));
        let with_own_past_ms =
            archives_ms.min(outside_time.groups_from_ms).min(Some(self.machine().0.running.carried_ms()));
        // The group may have been ahead together with the gateways, so any other witness can deny this.
        let kept_by_gateways_ms = (self.readings.kept_by_gateways_ms(self.network, now_ms))
            .map(|it| [archives_ms, outside_time.groups_until_ms].into_iter().flatten().fold(it, u64::min));
        with_gateways_ms
            .max(with_own_past_ms)
            .max(kept_by_gateways_ms)
            .unwrap_or(0)
            .saturating_sub(AGREEMENT_MS)
    }

    fn bounds(&self) -> TimeBounds {
        self.machine().0.running.bounds(self.time_ms(), &self.outside_time())
    }

    /// A witness group that is silent now may be heard again before a single's cut.
    fn bounds_at_the_cut(&self) -> TimeBounds {
        let outside_time = self.readings.by_last_words(self.network, self.group, self.host.uptime_ms());
        self.machine().0.running.bounds(self.time_ms(), &outside_time)
    }

    /// The time that most of its witnesses have reached, by their last word, or 0.
    fn witnessed_ms(&self) -> u64 {
        self.bounds_at_the_cut().witnessed_ms
    }

    /// The time that its witnesses may have taken a ledger to by a cut at the uptime `cut_ms`, if that is so far
    /// ahead of its own that a single which has expired by it can neither land nor fail. Otherwise 0.
    fn overtaken_ms(&self, cut_ms: u64) -> u64 {
        if !self.saves_singles() {
            return 0;
        }
        let passed_ms = Some(self.passed_ms().saturating_add(CUT_SLACK_MS)).filter(|&it| it > self.time_ms());
        let wait_ms = cut_ms.saturating_sub(self.host.uptime_ms());
        self.bounds_at_the_cut().ahead_ms.max(passed_ms).map_or(0, |it| it.saturating_add(wait_ms))
    }

    /// While its witnesses deny a ledger's time, the start of the last slot that a new single may need. Otherwise 0.
    /// One that expires before that might neither land nor fail.
    fn disputed_ms(&self) -> u64 {
        if self.saves_singles() && self.is_time_denied() { self.start_ms(self.slot() + 2) } else { 0 }
    }

    /// Whether its witnesses say that the group's time is ahead.
    pub fn is_time_denied(&self) -> bool {
        self.bounds().latest_ms.is_some_and(|it| it < self.time_ms())
    }

    /// The group's time after any step that is about to come, as far as most gateways bear it out, or 0.
    fn foreseen_ms(&self) -> u64 {
        let foreseen_ms = self.replica.foreseen_time_at(self.host.uptime_ms());
        foreseen_ms.and_then(|it| Some(it.min(self.gateways_time().gateways_from_ms?))).unwrap_or(0)
    }

    /// A second before the time that most gateways and most archives have reached, or 0. They may have just stepped,
    /// so this only refuses new transactions.
    fn archives_time_ms(&self) -> u64 {
        let archives_ms = self.replica.archives_time_ms(self.host.uptime_ms());
        archives_ms.min(self.gateways_time().gateways_from_ms).map_or(0, |it| it.saturating_sub(AGREEMENT_MS))
    }

    pub(crate) fn expiry_limits(&self) -> ExpiryLimits {
        let outside_time = self.outside_time();
        let denied_ms = [outside_time.gateways_until_ms, outside_time.groups_until_ms].into_iter().flatten();
        ExpiryLimits {
            time_ms: self.time_ms(),
            undenied_ms: denied_ms.min().map_or(u64::MAX, |it| it.saturating_add(AGREEMENT_MS)),
            latest_expiry_s: self.latest_expiry_s(),
        }
    }

    /// The latest expiry that a bundle may have now.
    pub fn latest_expiry_s(&self) -> u64 {
        self.latest_expiry_s_at(self.time_ms())
    }

    pub(crate) fn latest_expiry_s_at(&self, time_ms: u64) -> u64 {
        time_ms.div_ceil(1000) + u64::from(self.network.max_lifetime_s)
    }
}
