//! When slots begin: by the median of the ledgers' times and the builder group's own. The gateways' time breaks a tie.
//!
//! The ledgers set the slot's deadlines, so a builder that went by a wrong time of its own would miss
//! them all. Nothing but the moment of each step hangs on this: bundles expire by the group's own time.

use std::collections::BTreeMap;

use sb_group::Recount;
use sb_protocol::Name;

use crate::leader::Context;

/// A group's time falls behind real time by less than a millisecond in this many.
const DRIFT_PERIOD_MS: u64 = 10;
/// A ledger that has been silent for this long has no say. One that has seemed behind for as long has stepped back.
const STALE_MS: u64 = 1200;
/// A difference of up to this share of a slot may be a pulse's delay, and is left alone.
const TOLERANCE_PERCENT: u64 = 4;
/// A pulse that shows a ledger further behind than this does not bear out what is believed of it.
const HELD_UP_MS: i64 = 300;
/// A builder whose time is further than this from the ledgers' would be wrong about every expiry, too.
const MAX_SHIFT_MS: i64 = 10_000;

/// Times are kept as offsets from the uptime, since the group's own time may step.
pub(crate) struct SlotClock {
    /// Each ledger's, with the uptimes at which it was last heard, and last borne out.
    offsets_ms: BTreeMap<Name, (i64, u64, u64)>,
    /// Beyond these, the group's own time is outvoted.
    bounds_ms: (i64, i64),
    /// The middle ledger's, if their number is odd. With the group's own it is then even, and there can be a tie.
    middle_ms: Option<i64>,
    recount: Recount,
}

impl SlotClock {
    pub(crate) fn new() -> Self {
        Self {
            offsets_ms: BTreeMap::new(),
            bounds_ms: (i64::MIN, i64::MAX),
            middle_ms: None,
            recount: Recount::default(),
        }
    }

    /// Takes the time in a ledger's pulse, which has been on its way for `delay_ms` at least.
    pub(crate) fn hear(&mut self, cx: &Context, ledger: Name, time_ms: u64, delay_ms: u64) {
        let now_ms = cx.host.uptime_ms();
        let is_fresh = |&(.., borne_out_ms): &(i64, u64, u64)| now_ms < borne_out_ms + STALE_MS;
        // A pulse that was held up shows its ledger as behind, so only a drift is believed of that.
        let before = self.offsets_ms.get(&ledger).copied().filter(is_fresh);
        let least_ms = before.map_or(i64::MIN, |(offset_ms, heard_ms, _)| {
            offset_ms.saturating_sub_unsigned(now_ms / DRIFT_PERIOD_MS - heard_ms / DRIFT_PERIOD_MS)
        });
        let offset_ms = time_ms.wrapping_add(delay_ms).wrapping_sub(now_ms) as i64;
        let held_up = before.filter(|_| offset_ms < least_ms.saturating_sub(HELD_UP_MS));
        let borne_out_ms = held_up.map_or(now_ms, |(.., borne_out_ms)| borne_out_ms);
        self.offsets_ms.insert(ledger, (offset_ms.max(least_ms), now_ms, borne_out_ms));
        if !self.recount.is_due(self.offsets_ms.len()) {
            return;
        }

        self.offsets_ms.retain(|_, it| is_fresh(it));
        let mut sorted_ms: Vec<_> = self.offsets_ms.values().map(|&(offset_ms, ..)| offset_ms).collect();
        sorted_ms.extend([i64::MIN, i64::MAX]);
        sorted_ms.sort_unstable();
        let (outer, tolerance_ms) = (self.offsets_ms.len() / 2, tolerance_ms(cx));
        self.middle_ms = (self.offsets_ms.len() % 2 == 1).then(|| sorted_ms[outer + 1]);
        self.bounds_ms = (
            sorted_ms[outer].saturating_sub_unsigned(tolerance_ms),
            sorted_ms[sorted_ms.len() - 1 - outer].saturating_add_unsigned(tolerance_ms),
        );
    }

    /// How far ahead of the group's own time the slots are counted.
    pub(crate) fn shift_ms(&self, cx: &Context) -> i64 {
        let (own_ms, (earliest_ms, latest_ms)) =
            (cx.time_ms() as i64 - cx.host.uptime_ms() as i64, self.bounds_ms);
        let (from_ms, until_ms) = self.tie_bounds_ms(cx).unwrap_or((i64::MIN, i64::MAX));
        own_ms
            .clamp(from_ms, until_ms)
            .clamp(earliest_ms, latest_ms)
            .saturating_sub(own_ms)
            .clamp(-MAX_SHIFT_MS, MAX_SHIFT_MS)
    }

    /// Beyond these, the group's own time is outvoted by the middle ledger together with most gateways.
    fn tie_bounds_ms(&self, cx: &Context) -> Option<(i64, i64)> {
        let (middle_ms, outside_time) = (self.middle_ms?, cx.gateways_time());
        let offset_ms = |time_ms: u64| time_ms.wrapping_sub(cx.host.uptime_ms()) as i64;
        let tolerance_ms = tolerance_ms(cx);
        Some((
            middle_ms.min(offset_ms(outside_time.gateways_from_ms?)).saturating_sub_unsigned(tolerance_ms),
            middle_ms.max(offset_ms(outside_time.gateways_until_ms?)).saturating_add_unsigned(tolerance_ms),
        ))
    }
}

fn tolerance_ms(cx: &Context) -> u64 {
    cx.network.slot_ms * TOLERANCE_PERCENT / 100
}
