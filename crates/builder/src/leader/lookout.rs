//! What the ledgers' pulses tell beyond who leads now: who is changing leaders, and what time they keep.

use std::collections::BTreeMap;

use sb_protocol::{Name, NodeId};

use super::{Context, Ledgers};

/// A ledger that has been silent for less than this may have a new leader at any moment.
const ELECTION_MS: u64 = 600;
/// One that has been silent for longer than this has missed a pong.
const MISSED_PONG_MS: u64 = 150;
/// A leader counts as new, or as just back, for this long.
const FRESH_MS: u64 = 200;
/// How long a new builder leader waits to hear from most ledgers.
const FIRST_PONGS_MS: u64 = 100;
/// Two groups' times drift apart by at most a millisecond in this many.
const DRIFT_PERIOD_MS: u64 = 10;
/// A difference of up to this share of a slot may be a pulse's delay, and is left alone.
const TOLERANCE_PERCENT: u64 = 4;
/// Links never go back to an earlier slot, so this bounds the wait after following ledgers that were wrong.
const MAX_SHIFT_MS: i64 = 10_000;

/// A ledger's last pulse. Moments are uptimes.
struct Sighting {
    leader: NodeId,
    heard_ms: u64,
    /// When its last silence ended.
    returned_ms: u64,
    /// How far its time was ahead of this group's.
    ahead_ms: i64,
}

pub(super) struct Lookout {
    since_ms: u64,
    sightings: BTreeMap<Name, Sighting>,
    /// When a ledger's leader was last heard for the first time.
    met_ms: u64,
}

impl Lookout {
    pub(super) fn new(cx: &Context) -> Self {
        let now_ms = cx.host.uptime_ms();
        Self { since_ms: now_ms, sightings: BTreeMap::new(), met_ms: now_ms }
    }

    pub(super) fn note_pulse(&mut self, cx: &mut Context, ledgers: &Ledgers, ledger: Name) {
        let Some((leader, pulse)) = ledgers.leader(cx.host, ledger).zip(ledgers.pulse(ledger)) else {
            return;
        };
        let now_ms = cx.host.uptime_ms();
        let ahead_ms = pulse.time_ms.wrapping_add(cx.network.delay_ms).wrapping_sub(cx.time_ms()) as i64;
        let mut sighting = Sighting { leader, heard_ms: now_ms, returned_ms: now_ms, ahead_ms };
        match self.sightings.get(&ledger).filter(|last| last.leader == leader) {
            None => self.met_ms = now_ms,
            Some(last) => {
                // A pulse that was held up shows its ledger as behind, so only a drift is believed of that.
                let drift_ms = now_ms / DRIFT_PERIOD_MS - last.heard_ms / DRIFT_PERIOD_MS;
                sighting.ahead_ms = ahead_ms.max(last.ahead_ms.saturating_sub_unsigned(drift_ms));
                if now_ms <= last.heard_ms + MISSED_PONG_MS {
                    sighting.returned_ms = last.returned_ms;
                }
            }
        }
        self.sightings.insert(ledger, sighting);
        cx.shift_slots(self.slot_shift_ms(cx));
    }

    /// The uptime until which a new leader knows too little of the ledgers to begin a slot.
    pub(super) fn blind_until_ms(&self, cx: &Context) -> u64 {
        let has_heard_most = 2 * self.sightings.len() > cx.network.ledgers.len();
        if has_heard_most { 0 } else { self.since_ms + FIRST_PONGS_MS + 2 * cx.network.delay_ms }
    }

    fn silent_ms(&self, cx: &Context, ledger: Name) -> u64 {
        cx.host.uptime_ms() - self.sightings.get(&ledger).map_or(self.since_ms, |it| it.heard_ms)
    }

    /// Whether the ledger is up, or is likely to be in time for a read.
    pub(super) fn expects(&self, cx: &Context, ledgers: &Ledgers, ledger: Name) -> bool {
        ledgers.leader(cx.host, ledger).is_some() || self.silent_ms(cx, ledger) < election_ms(cx)
    }

    /// Whether the ledger may be electing or is just back, and so late for want of a leader rather than of time.
    pub(super) fn is_failing_over(&self, cx: &Context, ledger: Name) -> bool {
        let is_back = |it: &Sighting| cx.host.uptime_ms() < it.returned_ms + FRESH_MS;
        (MISSED_PONG_MS..election_ms(cx)).contains(&self.silent_ms(cx, ledger))
            || self.sightings.get(&ledger).is_some_and(is_back)
    }

    /// Whether this leader, or some ledger's, is new.
    pub(super) fn has_just_met(&self, cx: &Context) -> bool {
        cx.host.uptime_ms() < self.met_ms + FRESH_MS + 4 * cx.network.delay_ms
    }

    /// How far ahead of this group's time the slots begin: by the median of the ledgers' times and its own.
    fn slot_shift_ms(&self, cx: &Context) -> i64 {
        let recent = self.sightings.values().filter(|it| cx.host.uptime_ms() < it.heard_ms + 2 * ELECTION_MS);
        let mut aheads_ms: Vec<_> = recent.map(|it| it.ahead_ms).chain([0]).collect();
        aheads_ms.sort_unstable();
        let (lower_ms, upper_ms) = (aheads_ms[(aheads_ms.len() - 1) / 2], aheads_ms[aheads_ms.len() / 2]);
        let median_ms = 0.clamp(lower_ms, upper_ms);
        let tolerance_ms = (cx.network.slot_ms * TOLERANCE_PERCENT / 100) as i64;
        (median_ms - median_ms.clamp(-tolerance_ms, tolerance_ms)).clamp(-MAX_SHIFT_MS, MAX_SHIFT_MS)
    }
}

fn election_ms(cx: &Context) -> u64 {
    ELECTION_MS + 6 * cx.network.delay_ms
}
