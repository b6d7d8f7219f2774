//! Rule 8: a gateway keeps each group's time going by its own uptime, while that group may be off.
//!
//! No wall clock can falsify an uptime. So this shows a group that comes back behind how long it was off.

use std::collections::BTreeMap;

use sb_group::TimeReading;
use sb_host::Host;
use sb_protocol::Name;

/// A group's time agrees with the gateway's clock if it is this close.
const AGREEMENT_MS: u64 = 1000;

/// Each group's time when it first agreed with this gateway's clock, and the uptime then.
#[derive(Default)]
pub(crate) struct KeptTimes(BTreeMap<Name, (u64, u64)>);

impl KeptTimes {
    /// Takes the time that the leader of `group` has lately told.
    pub(crate) fn hear(&mut self, host: &dyn Host, group: Name, time_ms: u64) {
        if time_ms.abs_diff(host.wall_ms()) < AGREEMENT_MS {
            self.0.entry(group).or_insert((time_ms, host.uptime_ms()));
        }
    }

    /// What the gateway tells `group`.
    pub(crate) fn reading(&self, host: &dyn Host, group: Name) -> TimeReading {
        let kept = self.0.get(&group);
        let kept_ms = kept.map_or(0, |(time_ms, at_ms)| time_ms + (host.uptime_ms() - at_ms));
        let time_ms = host.wall_ms();
        TimeReading { time_ms, believed_ms: kept_ms.min(time_ms) }
    }
}
