//! Rule 8: a replica's steady clock, and the group's time.
//!
//! A steady clock starts at the wall clock and then leans towards it, at 0.95 to 1.05 of real time. It
//! steps, either way, only to a wall clock that has itself been steady for a while. The group's time is
//! the median of its voters' steady clocks. An even number of clocks has two in the middle, and then the
//! group takes the one that is nearer to the time outside it. If that is not known, it keeps to the one
//! that has stayed with the time that it had.

use sb_host::Host;

/// The steady clock gains or loses at most 1 ms in this many.
const SLEW_PERIOD_MS: u64 = 20;
/// Two clocks that are closer than this agree.
pub(crate) const AGREEMENT_MS: i64 = 1_000;
/// A wall clock that moves further than this against the uptime, between two looks, has been set.
const SET_BY_MS: u64 = 100;
/// It is stepped to once it has not been set again for this long. That outlasts a glitch, and leaves a
/// third of the 30 s within which service must be normal again.
const BELIEVED_AFTER_MS: u64 = 20_000;
/// Settings do not count while together they are under a tenth of the step, and under this. Otherwise a time
/// service that keeps making small corrections would keep the steady clock from ever leaving a large error.
const MAX_TRIMMED_MS: u64 = 10_000;
/// A step is foreseen this long before it is taken. A bundle that is saved before that has time to land.
const FORESEEN_MS: u64 = 5_000;
/// The time outside the group decides between two clocks that are further apart than this. It is heard
/// with a delay, so it cannot tell nearer ones apart.
const APART_MS: u64 = 300;

/// One voter's steady clock.
#[derive(Debug, Clone, Copy)]
pub(crate) struct VoterClock {
    pub(crate) offset_ms: i64,
    /// Whether its wall clock has been set, and it is still on its way there.
    pub(crate) is_leaning: bool,
    /// See [`Clock::foreseen_step_ms`].
    pub(crate) foreseen_step_ms: i64,
}

/// The offset that most of the voters' `clocks` will have reached, once they have taken the steps that they foresee.
pub(crate) fn foreseen_offset_ms(clocks: &[VoterClock]) -> Option<i64> {
    let mut offsets_ms =
        Vec::from_iter(clocks.iter().map(|it| it.offset_ms.saturating_add(it.foreseen_step_ms)));
    offsets_ms.sort_unstable();
    offsets_ms.into_iter().nth_back(clocks.len() / 2)
}

/// Clocks are kept as offsets from this process's uptime.
#[derive(Debug)]
pub(crate) struct Clock {
    adjusted_at_ms: u64,
    steady_offset_ms: i64,
    pub(crate) wall_offset_ms: i64,
    wall_set_at_ms: u64,
    /// The sum of the settings since then, which were too small to count.
    wall_trimmed_ms: u64,
    /// The group's time at the last look, once every voter's clock has been heard or a peer has told it.
    pub(crate) agreed_offset_ms: Option<i64>,
    /// The last time in the log, which stands in for that when all replicas have restarted.
    pub(crate) logged_ms: u64,
    /// A better stand-in, since the log says nothing of the outage's length: the time of the witness groups alone.
    pub(crate) groups_offset_ms: Option<i64>,
    /// The time that the group's witnesses agree on, if they do.
    pub(crate) outside_offset_ms: Option<i64>,
}

impl Clock {
    pub(crate) fn new(host: &dyn Host) -> Self {
        let offset_ms = wall_offset_ms(host);
        Self {
            adjusted_at_ms: host.uptime_ms(),
            steady_offset_ms: offset_ms,
            wall_offset_ms: offset_ms,
            wall_set_at_ms: host.uptime_ms(),
            wall_trimmed_ms: 0,
            agreed_offset_ms: None,
            logged_ms: 0,
            groups_offset_ms: None,
            outside_offset_ms: None,
        }
    }

    /// The steady clock's offset at `now_ms`. That may be the start of a turn in which it was since adjusted.
    pub(crate) fn offset_ms(&self, now_ms: u64) -> i64 {
        let reach_ms = (now_ms / SLEW_PERIOD_MS).saturating_sub(self.adjusted_at_ms / SLEW_PERIOD_MS) as i64;
        self.steady_offset_ms + (self.wall_offset_ms - self.steady_offset_ms).clamp(-reach_ms, reach_ms)
    }

    pub(crate) fn is_leaning(&self) -> bool {
        self.wall_offset_ms.abs_diff(self.steady_offset_ms) > SET_BY_MS
    }

    /// How far the steady clock is about to step, or 0.
    pub(crate) fn foreseen_step_ms(&self, now_ms: u64) -> i64 {
        let is_steady = now_ms + FORESEEN_MS >= self.wall_set_at_ms + BELIEVED_AFTER_MS;
        if self.is_leaning() && is_steady { self.wall_offset_ms - self.offset_ms(now_ms) } else { 0 }
    }

    /// Looks at the wall clock again. `group_offset_ms` is the group's time.
    pub(crate) fn adjust(&mut self, host: &dyn Host, group_offset_ms: i64) {
        let now_ms = host.uptime_ms();
        self.steady_offset_ms = self.offset_ms(now_ms);
        self.adjusted_at_ms = now_ms;
        let before_ms = std::mem::replace(&mut self.wall_offset_ms, wall_offset_ms(host));
        let ahead_ms = self.wall_offset_ms - self.steady_offset_ms;
        let moved_ms = before_ms.abs_diff(self.wall_offset_ms);
        if moved_ms > SET_BY_MS {
            self.wall_trimmed_ms += moved_ms;
            if self.wall_trimmed_ms > (ahead_ms.unsigned_abs() / 10).min(MAX_TRIMMED_MS) {
                (self.wall_set_at_ms, self.wall_trimmed_ms) = (now_ms, 0);
            }
        }

        let is_believed =
            ahead_ms.unsigned_abs() > SET_BY_MS && now_ms >= self.wall_set_at_ms + BELIEVED_AFTER_MS;
        // It started on a wrong wall clock, which has since been put right.
        let is_outvoted = ahead_ms.abs() > 2 * AGREEMENT_MS
            && self.wall_offset_ms.abs_diff(group_offset_ms) < AGREEMENT_MS.unsigned_abs();
        if is_believed || is_outvoted {
            self.steady_offset_ms = self.wall_offset_ms;
        }
    }

    /// The offset of the median of the voters' `clocks`, at the uptime `now_ms`.
    pub(crate) fn median(&self, clocks: &mut [VoterClock], now_ms: u64) -> Option<i64> {
        clocks.sort_unstable_by_key(|clock| clock.offset_ms);
        let middle = [clocks[clocks.len().checked_sub(1)? / 2], clocks[clocks.len() / 2]];
        let are_apart = middle[0].offset_ms.abs_diff(middle[1].offset_ms) > APART_MS;
        let logged_offset_ms = self.logged_ms as i64 - now_ms as i64;
        // Whether there is something against it, and how far it is from what it should be.
        let doubt = |&VoterClock { offset_ms, is_leaning, .. }: &VoterClock| {
            match (self.outside_offset_ms.filter(|_| are_apart), self.agreed_offset_ms) {
                (Some(outside_ms), _) => (false, offset_ms.abs_diff(outside_ms)),
                // The agreed time goes along with a clock that leans, so nearness alone would follow that one.
                (None, Some(agreed_ms)) => {
                    let distance_ms = offset_ms.abs_diff(agreed_ms);
                    (is_leaning || distance_ms > SET_BY_MS, distance_ms)
                }
                (None, None) => {
                    let is_before_the_log = offset_ms < logged_offset_ms.saturating_sub(AGREEMENT_MS);
                    let groups_ms = self.groups_offset_ms.filter(|_| are_apart);
                    (is_before_the_log, offset_ms.abs_diff(groups_ms.unwrap_or(logged_offset_ms)))
                }
            }
        };
        middle.into_iter().min_by_key(doubt).map(|clock| clock.offset_ms)
    }
}

/// A stall between the two readings makes the offset too low by its length, so this takes the higher of two.
fn wall_offset_ms(host: &dyn Host) -> i64 {
    let read = || host.wall_ms() as i64 - host.uptime_ms() as i64;
    read().max(read())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_can_be_read_as_of_a_moment_just_before_it_was_adjusted() {
        let clock = Clock {
            adjusted_at_ms: 40,
            steady_offset_ms: 7,
            wall_offset_ms: 9,
            wall_set_at_ms: 0,
            wall_trimmed_ms: 0,
            agreed_offset_ms: None,
            logged_ms: 0,
            groups_offset_ms: None,
            outside_offset_ms: None,
        };
        assert_eq!([39, 40, 60].map(|now_ms| clock.offset_ms(now_ms)), [7, 7, 8]);
    }
}
