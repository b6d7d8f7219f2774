//! Tells a group that is electing a leader from one that this gateway cannot reach.
//!
//! While a majority of the replicas answer, they can elect a leader, and clients' calls wait for it.
//! Otherwise the group is down or the gateway is cut off from it. Then another gateway may do better
//! and this one cannot, so calls fail at once. So they do while it cannot keep up with a ledger's [tail](crate::notes).
//!
//! A leader counts only while it answers pings and hears its majority. One that is cut off together with
//! this gateway leads on for up to half a second, and a waiting single has no time to spare for that.

use std::collections::BTreeMap;

use sb_protocol::{Name, Network};

/// No group is lost before every replica has been pinged for this long. A leader that is heard for a moment
/// does not end that search, so a cut that strikes again is noticed sooner.
const SEARCH_FOR_MS: u64 = 250;
/// An answer counts for this long, which is three pings.
const ANSWER_WITHIN_MS: u64 = 150;

/// What a gateway has heard from one group's replicas.
#[derive(Default)]
pub(crate) struct Reach {
    /// When each replica last said that it does not lead.
    answered_ms: BTreeMap<u16, u64>,
    is_lost: bool,
}

impl Reach {
    /// Whether it hears neither a leader nor a majority, or cannot pass on what it hears.
    pub(crate) fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub(crate) fn hear(&mut self, replica: u16, now_ms: u64) {
        self.answered_ms.insert(replica, now_ms);
    }

    /// Judges anew, given when a leader was last heard. Returns whether the group has just been lost.
    pub(crate) fn review(
        &mut self,
        network: &Network,
        group: Name,
        (leader_heard_ms, searching_since_ms): (u64, Option<u64>),
        cannot_follow: bool,
        now_ms: u64,
    ) -> bool {
        let (was_lost, round_trip_ms) = (self.is_lost, 2 * network.delay_ms);
        let members = network.members(group).unwrap_or_default();
        let is_recent = |time_ms: &u64| now_ms < time_ms + ANSWER_WITHIN_MS + round_trip_ms;
        let answering = members.iter().filter(|number| self.answered_ms.get(number).is_some_and(is_recent));
        self.is_lost = searching_since_ms
            .is_some_and(|since_ms| now_ms >= since_ms + SEARCH_FOR_MS + round_trip_ms)
            && !is_recent(&leader_heard_ms)
            && 2 * answering.count() <= members.len()
            || cannot_follow;
        self.is_lost && !was_lost
    }
}
