//! Rule 8 for the replicated state: whatever cannot be undone goes by *running time*.
//!
//! That is the leaders' uptime, summed in the log. No wall clock can falsify it, and it never outruns the
//! true time. A step forward of the group's time may be an outage or a wrong clock, and only waiting tells
//! which. So service follows the step at once, while forgetting, pruning and failing as expired do not.

use std::collections::VecDeque;

use sb_protocol::BundleId;
use serde::{Deserialize, Serialize};

/// A step of up to this much is believed. Every change of leader makes a small one.
const BELIEVED_STEP_MS: u64 = 10_000;
/// A longer one is doubted for this long...
const DOUBTED_FOR_MS: u64 = 86_400_000;
/// ...or, to bound memory, until the group holds this many ids from wallets that agree with it.
const CONVINCING_IDS: usize = 1 << 20;
/// The ids from before a step have all left memory this long after the longest lifetime.
const DRAINED_AFTER_MS: u64 = 60_000;
/// How far history has come is noted this many times in one retention, at most.
const NOTES_PER_RETENTION: u64 = 256;

/// A leader's housekeeping, about once a second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tidy {
    /// For how long it has led since the last one.
    pub ran_ms: u64,
}

/// The running time at which a bundle will have had all the life that it had left when it was saved.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Deadline(u64);

/// A point in a group's history, below which it can be pruned.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    pub(crate) record: u64,
    pub(crate) statuses: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunningTime {
    now_ms: u64,
    /// The group's time at the last housekeeping, or until there is one at its first entry.
    tidied_at_ms: Option<u64>,
    max_lifetime_ms: u64,
    retention_s: Option<u32>,
    /// How much of the group's time has come in steps that are not yet believed.
    pub(crate) doubted_ms: u64,
    /// A running time.
    doubted_since_ms: u64,
    /// How far history had come at each of some running times, oldest first.
    notes: VecDeque<(u64, Horizon)>,
}

impl RunningTime {
    /// Takes the lifetime and the retention of a revision that has been committed.
    pub(crate) fn configure(&mut self, max_lifetime_s: u32, retention_s: Option<u32>) {
        (self.max_lifetime_ms, self.retention_s) = (u64::from(max_lifetime_s) * 1000, retention_s);
    }

    /// A step may come before the first housekeeping, so the first entry of any kind gives the time to doubt it by.
    pub(crate) fn begin_at(&mut self, time_ms: u64) {
        self.tidied_at_ms.get_or_insert(time_ms);
    }

    /// Takes in housekeeping that was done at `time_ms`, and returns the time as far as it is believed.
    pub(crate) fn advance(&mut self, time_ms: u64, tidy: &Tidy, ids_in_memory: usize) -> u64 {
        self.now_ms += tidy.ran_ms;
        let expected_ms = self.tidied_at_ms.replace(time_ms).map_or(time_ms, |last_ms| last_ms + tidy.ran_ms);
        if time_ms > expected_ms + BELIEVED_STEP_MS {
            // Short outages in a row must not put the end of the doubt off for ever.
            if self.doubted_ms == 0 || time_ms - expected_ms > self.max_lifetime_ms {
                self.doubted_since_ms = self.now_ms;
            }
            self.doubted_ms += time_ms - expected_ms;
        } else if time_ms + BELIEVED_STEP_MS < expected_ms {
            let left_ms = self.doubted_ms.saturating_sub(expected_ms - time_ms);
            self.doubted_ms = if left_ms > BELIEVED_STEP_MS { left_ms } else { 0 };
        }

        let lasted_ms = self.now_ms - self.doubted_since_ms;
        // After a step of more than a lifetime, only a wallet that agrees with it gets an id in.
        let is_agreed_with = self.doubted_ms > self.max_lifetime_ms
            && lasted_ms > self.max_lifetime_ms + DRAINED_AFTER_MS
            && ids_in_memory >= CONVINCING_IDS;
        if is_agreed_with || lasted_ms >= DOUBTED_FOR_MS {
            self.doubted_ms = 0;
        }
        time_ms.saturating_sub(self.doubted_ms)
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

    pub(crate) fn deadline(&self, id: &BundleId, time_ms: u64) -> Deadline {
        Deadline(self.now_ms + (u64::from(id.expiry_s()) * 1000).saturating_sub(time_ms))
    }

    /// A bundle has the life that it had left when it was saved, whatever the time says later. It is kept
    /// beyond that only while it could be saved anew, since then it may land, and its expiry may be true.
    pub(crate) fn has_expired(&self, id: &BundleId, Deadline(deadline_ms): Deadline, time_ms: u64) -> bool {
        if id.is_expired_at(time_ms) {
            return self.now_ms + BELIEVED_STEP_MS >= deadline_ms;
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
    const SECOND: Tidy = Tidy { ran_ms: 1000 };

    fn configured() -> RunningTime {
        let mut running = RunningTime::default();
        running.configure(600, Some(10_000));
        running
    }

    /// For how many seconds a step is doubted by a group that holds so many ids.
    fn doubted_for_s(step_ms: u64, ids: usize) -> u64 {
        let mut running = configured();
        running.advance(0, &SECOND, ids);
        let mut times_ms = (1..).map(|second| second * 1000 + step_ms);
        times_ms.position(|time_ms| running.advance(time_ms, &SECOND, ids) == time_ms).unwrap() as u64
    }

    #[test]
    fn a_step_is_believed_after_a_day_or_once_a_million_ids_agree_with_it() {
        assert_eq!(doubted_for_s(9000, 0), 0);
        assert_eq!(doubted_for_s(WEEK_MS, CONVINCING_IDS - 1), 86_400);
        assert_eq!(doubted_for_s(WEEK_MS, CONVINCING_IDS), 661);
        assert_eq!(doubted_for_s(300_000, CONVINCING_IDS), 86_400);
    }

    #[test]
    fn a_step_before_the_first_housekeeping_is_doubted_like_any_other() {
        let mut running = configured();
        running.begin_at(5000);
        running.begin_at(5000 + WEEK_MS);
        assert_eq!(running.advance(6000 + WEEK_MS, &SECOND, 0), 6000);
    }

    #[test]
    fn a_long_retention_needs_few_notes_and_is_never_cut_short() {
        let mut running = configured();
        for second in 1..30_000 {
            running.advance(second * 1000, &SECOND, 0);
            let horizon = running.horizon(Horizon { record: second, statuses: 0 });
            assert!(horizon.map_or(second <= 10_000, |it| (10_000..10_050).contains(&(second - it.record))));
            assert!(running.notes.len() <= 258);
        }
    }
}
