//! Whether a follower is so far behind that its group could not do without another replica.
//!
//! Under load a follower always lacks something. So what counts is how long ago its peers had committed no more than it has now.

use super::Consensus;

/// A follower that stays half of this behind reaches it, since it sets itself one target at a time.
const FAR_BEHIND_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct Currency {
    /// The last uptime at which no peer that it heard had committed more than it has now.
    as_of_ms: u64,
    /// An index that it lacks, and the uptime at which it heard of that.
    target: Option<(u64, u64)>,
}

impl Consensus {
    /// Call it after each pong.
    pub(super) fn review_currency(&mut self, now_ms: u64) {
        let (own, peers) = (self.commit(), self.peers_commit(now_ms));
        let Currency { as_of_ms, target } = &mut self.currency;
        if peers <= own {
            (*as_of_ms, *target) = (now_ms, None);
            return;
        }
        if let Some((_, heard_ms)) = target.take_if(|(index, _)| *index <= own) {
            *as_of_ms = heard_ms;
        }
        target.get_or_insert((peers, now_ms));
    }

    /// How many committed entries it lacks, if it is far behind.
    pub(crate) fn entries_far_behind(&self) -> Option<u64> {
        let now_ms = self.turn_at_ms;
        let lacking = self.peers_commit(now_ms).saturating_sub(self.commit());
        (lacking > 0 && self.lead.is_none() && now_ms > self.currency.as_of_ms + FAR_BEHIND_MS)
            .then_some(lacking)
    }

    fn peers_commit(&self, now_ms: u64) -> u64 {
        let commits = self.peers.values().filter_map(|peer| Some(peer.recent_report(now_ms)?.commit.index));
        commits.max().unwrap_or(0)
    }
}
