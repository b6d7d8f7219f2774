//! Rule 8: a replica's steady clock, and the group's time.
//!
//! A steady clock starts at the wall clock and then only leans towards it, so it always runs at
//! 0.95 to 1.05 of real time. The group's time is the median of its voters' steady clocks.

use sb_host::Host;

/// The steady clock gains or loses at most 1 ms in this many.
const SLEW_PERIOD_MS: u64 = 20;
/// Two clocks that are closer than this agree.
const AGREEMENT_MS: i64 = 1_000;
/// A wall clock this far ahead would take too long to slew to...
const FAR_AHEAD_MS: i64 = 10_000;
/// ...so it is stepped to, once it has stayed there for this long, as it does after a suspend.
const FAR_AHEAD_FOR_MS: u64 = 60_000;

/// Clocks are kept as offsets from this process's uptime.
#[derive(Debug)]
pub(crate) struct Clock {
    adjusted_at_ms: u64,
    steady_offset_ms: i64,
    pub(crate) wall_offset_ms: i64,
    far_ahead_since_ms: Option<u64>,
}

impl Clock {
    pub(crate) fn new(host: &dyn Host) -> Self {
        let offset_ms = wall_offset_ms(host);
        Self {
            adjusted_at_ms: host.uptime_ms(),
            steady_offset_ms: offset_ms,
            wall_offset_ms: offset_ms,
            far_ahead_since_ms: None,
        }
    }

    /// The steady clock's offset at `now_ms`.
    pub(crate) fn offset_ms(&self, now_ms: u64) -> i64 {
        let reach_ms = (now_ms / SLEW_PERIOD_MS - self.adjusted_at_ms / SLEW_PERIOD_MS) as i64;
        self.steady_offset_ms + (self.wall_offset_ms - self.steady_offset_ms).clamp(-reach_ms, reach_ms)
    }

    /// Looks at the wall clock again. `group_offset_ms` is the group's time.
    pub(crate) fn adjust(&mut self, host: &dyn Host, group_offset_ms: i64) {
        let now_ms = host.uptime_ms();
        self.steady_offset_ms = self.offset_ms(now_ms);
        self.adjusted_at_ms = now_ms;
        self.wall_offset_ms = wall_offset_ms(host);

        let ahead_ms = self.wall_offset_ms - self.steady_offset_ms;
        self.far_ahead_since_ms =
            self.far_ahead_since_ms.or(Some(now_ms)).filter(|_| ahead_ms > FAR_AHEAD_MS);
        let has_stayed_ahead =
            self.far_ahead_since_ms.is_some_and(|since| now_ms - since >= FAR_AHEAD_FOR_MS);
        // It started on a wrong wall clock, which has since been put right.
        let is_outvoted = ahead_ms.abs() > 2 * AGREEMENT_MS
            && self.wall_offset_ms.abs_diff(group_offset_ms) < AGREEMENT_MS.unsigned_abs();
        if has_stayed_ahead || is_outvoted {
            self.steady_offset_ms = self.wall_offset_ms;
        }
    }
}

/// The median of the offsets. Of two it takes the earlier, since time that was used cannot go back.
pub(crate) fn median(mut offsets_ms: Vec<i64>) -> Option<i64> {
    offsets_ms.sort_unstable();
    offsets_ms.get(offsets_ms.len().checked_sub(1)? / 2).copied()
}

fn wall_offset_ms(host: &dyn Host) -> i64 {
    host.wall_ms() as i64 - host.uptime_ms() as i64
}
