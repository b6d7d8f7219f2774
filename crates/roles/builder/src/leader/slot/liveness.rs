//! Which ledgers are worth waiting for.
//!
//! A ledger that is left out of a link costs its bundles a slot, and waiting for it costs the others a
//! fraction of one. So the builder waits through an election, but not twice in a row in vain.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{Name, NodeId};

use crate::leader::{Context, Ledgers};

/// For how many slots after its last miss a ledger that keeps missing has its bundles run last.
const DOUBTED_SLOTS: u64 = 4;

/// Moments are uptimes.
pub(crate) struct Liveness {
    since_ms: u64,
    /// Each ledger's last pulse: whose it was, and when it came.
    heard: BTreeMap<Name, (NodeId, u64)>,
    /// When a ledger's leader was last heard for the first time.
    met_ms: u64,
    /// The ledgers that were left out, and have not answered a read in time since.
    lagging: BTreeSet<Name>,
    /// How many links in a row each ledger has missed, and when the last.
    misses: BTreeMap<Name, (u8, u64)>,
    /// The ledgers whose last vote put off most of their parts, and how many it took.
    narrow: BTreeMap<Name, usize>,
    /// The ledgers that have yet to be told that they were late.
    untold: BTreeSet<Name>,
}

impl Liveness {
    pub(crate) fn new(cx: &Context) -> Self {
        let now_ms = cx.host.uptime_ms();
        Self {
            since_ms: now_ms,
            heard: BTreeMap::new(),
            met_ms: now_ms,
            lagging: BTreeSet::new(),
            misses: BTreeMap::new(),
            narrow: BTreeMap::new(),
            untold: BTreeSet::new(),
        }
    }

    pub(crate) fn hear(&mut self, cx: &Context, leader: NodeId) {
        let now_ms = cx.host.uptime_ms();
        if self.heard.insert(leader.group, (leader, now_ms)).is_none_or(|(last, _)| last != leader) {
            self.met_ms = now_ms;
            self.lagging.remove(&leader.group);
        }
    }

    pub(crate) fn left_out(&mut self, ledger: Name) {
        self.lagging.insert(ledger);
        self.untold.insert(ledger);
    }

    pub(crate) fn read_in_time(&mut self, ledger: Name) {
        self.lagging.remove(&ledger);
    }

    pub(crate) fn missed(&mut self, cx: &Context, ledger: Name) {
        let misses = self.misses.entry(ledger).or_default();
        *misses = (misses.0.saturating_add(1), cx.host.uptime_ms());
        self.untold.insert(ledger);
    }

    /// A leader that is late may have a follower that would not be.
    pub(crate) fn tell_the_late(&mut self, cx: &mut Context, ledgers: &Ledgers) {
        std::mem::take(&mut self.untold)
            .into_iter()
            .for_each(|ledger| ledgers.complain_of_lateness(cx.host, ledger));
    }

    /// The ledger has voted. It has `taken` so many parts, and `put_off` so many.
    pub(crate) fn voted(&mut self, ledger: Name, taken: usize, put_off: usize) {
        self.misses.remove(&ledger);
        self.narrow.remove(&ledger);
        self.narrow.extend((put_off > taken).then_some((ledger, taken)));
    }

    /// How many parts of the next link the ledger is likely to take.
    pub(crate) fn likely_parts(&self, cx: &Context, ledger: Name) -> usize {
        if self.keeps_missing(cx, ledger) {
            return 0;
        }
        self.narrow.get(&ledger).map_or(usize::MAX, |&taken| taken.max(1))
    }

    /// One miss may be an election. And only a link can show that a ledger is well again, so it soon gets one more try.
    pub(crate) fn keeps_missing(&self, cx: &Context, ledger: Name) -> bool {
        let is_recent = |at_ms| cx.host.uptime_ms() < at_ms + DOUBTED_SLOTS * cx.network.slot_ms;
        self.misses.get(&ledger).is_some_and(|&(misses, at_ms)| misses >= 2 && is_recent(at_ms))
    }

    /// The uptime until which a new leader knows too little of the ledgers to begin a slot.
    pub(crate) fn blind_until_ms(&self, cx: &Context) -> u64 {
        let has_heard_most = 2 * self.heard.len() > cx.network.serving_ledgers().count();
        if has_heard_most { 0 } else { self.since_ms + cx.network.timing().first_pongs_ms }
    }

    /// Whether the ledger is up, or may be electing.
    pub(crate) fn expects(&self, cx: &Context, ledgers: &Ledgers, ledger: Name) -> bool {
        let heard_ms = self.heard.get(&ledger).map_or(self.since_ms, |&(_, heard_ms)| heard_ms);
        ledgers.leader(cx.host, ledger).is_some()
            || cx.host.uptime_ms() < heard_ms + cx.network.timing().election_ms
    }

    /// Whether to wait for its answer to a read beyond the usual time.
    pub(crate) fn has_hope_for(&self, cx: &Context, ledgers: &Ledgers, ledger: Name) -> bool {
        !self.lagging.contains(&ledger) && self.expects(cx, ledgers, ledger)
    }

    /// How much longer a new leader waits for reads. A ledger's leader that has fallen with its predecessor may first have
    /// to bring a follower up to date. It comes out of the link's time to spare, which is a tenth of a slot.
    pub(crate) fn catching_up_ms(&self, cx: &Context) -> u64 {
        let is_new = cx.host.uptime_ms() < self.since_ms + cx.network.timing().new_leader_ms;
        if is_new { cx.network.delay_ms.min(cx.network.slot_ms / 50) } else { 0 }
    }

    /// Whether this leader, or some ledger's, is new.
    pub(crate) fn has_just_met(&self, cx: &Context) -> bool {
        cx.host.uptime_ms() < self.met_ms + cx.network.timing().new_leader_ms
    }
}
