//! The [deliberate bugs](sb_protocol::sabotage) of rounds that take more than a line. A release build has none of them.

use sb_group::Change;
use sb_protocol::{Certificate, Decision, LinkAt, sabotage::Bug};

use super::{Evidence, LedgerState, Section, end::Ending};

impl LedgerState {
    /// Call it when the block at `height` has just been sealed.
    pub(super) fn sabotage_seal(&mut self, change: &mut Change, height: u64) {
        if Bug::SealDropsHolds.is_planted() {
            for round in Vec::from_iter(self.links_with_open_parts().filter(LinkAt::is_round)) {
                self.settle_with(change, round, |_| Decision::Void);
            }
        }
        if Bug::FinalizeWithoutEnd.is_planted()
            && let Some(whole) = self.rounds.links.get_mut(&height).filter(|it| it.summary.open == 0)
        {
            let invented = Certificate::of_lost_link(self.network, &self.key, whole.link, self.ledger);
            let listed_at = vec![0; (whole.summary.committed + whole.summary.void) as usize];
            whole.end.get_or_insert(Ending { evidence: Evidence::new(&invented, [].into_iter()), listed_at });
        }
    }

    /// For [`Bug::DecisionWithoutRound`]: a later round, all of whose parts the `decision` has made void in its own.
    pub(super) fn round_mistaken_for(&self, decision: &Certificate) -> Option<LinkAt> {
        if !Bug::DecisionWithoutRound.is_planted() || !decision.link.is_round() {
            return None;
        }
        let is_mistaken = |round: &&Section| {
            round.link.number > decision.link.number
                && round.settled_at_ms.is_none()
                && round.parts.iter().all(|it| decision.parts.contains(&(it.bundle.id, Decision::Void)))
        };
        self.rounds_at(decision.link.height).iter().find(is_mistaken).map(|round| round.link)
    }
}
