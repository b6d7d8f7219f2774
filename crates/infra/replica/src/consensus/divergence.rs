//! Replicas compare their states, in case one runs other rules or has a fault of its own.
//!
//! Every Raft message and every pong carries the sender's [`Digest`]. Raft does not pass between two
//! replicas that differ, so a leader can commit only with followers that agree with it, and nothing is
//! committed if no majority agrees. A replica that differs from a majority has *diverged*, and stops.
//!
//! A leader applies an entry as soon as it is committed, but its role must tell nobody of the result until
//! a majority has *confirmed* it. So that this takes only one more round trip, the leader announces each
//! commit at once, and each follower its digest: see [`Message::Progress`].

use std::collections::{BTreeMap, VecDeque};

use sb_host::Host;

use super::{Consensus, Few};
use crate::{
    Standing,
    log::Position,
    message::{Archived, Digest, Incarnation, Message},
};

/// The digests of this many entries are kept, to compare with peers that are behind.
const MAX_KEPT: usize = 1 << 16;
/// The most digests of a peer that is ahead which wait for this replica to get as far.
const MAX_WAITING: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Comparisons {
    /// This replica's digests, up to that of the last entry applied. Empty while it has no machine.
    own: VecDeque<u64>,
    applied: u64,
    peers: BTreeMap<u16, Comparison>,
    /// A majority has had the same state as this replica up to this index.
    confirmed: u64,
    /// What had been applied when a leader was last sent a [`Message::Progress`].
    reported: u64,
    /// What was then known to be archived.
    reported_archived: u64,
}

/// How one incarnation of a peer compares with this replica.
#[derive(Debug, Default)]
struct Comparison {
    incarnation: Incarnation,
    agrees_up_to: u64,
    differs_at: Option<u64>,
    /// The most that a digest which differs has called [confirmed](Digest::confirmed). Any other may be of a rebuilt state.
    confirmed: u64,
    waiting: VecDeque<Digest>,
}

impl Comparison {
    fn hear(&mut self, digest: Digest, is_comparable: bool) {
        if is_comparable {
            return self.waiting.push_front(digest);
        }
        // The peer may have been rebuilt. If it still differs, it will name an entry at which it does.
        self.differs_at.take_if(|index| self.confirmed < *index && *index <= digest.confirmed);
        if self.waiting.back().is_none_or(|last| last.index < digest.index) {
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_back(digest);
        }
    }

    fn outvotes(&self) -> bool {
        self.differs_at.is_some_and(|index| self.confirmed >= index)
    }

    /// Compares the digests that wait with `own`, which ends at the index `applied`.
    fn catch_up(&mut self, own: &VecDeque<u64>, applied: u64) {
        while let Some(theirs) = self.waiting.pop_front_if(|theirs| theirs.index <= applied) {
            match own.iter().nth_back((applied - theirs.index) as usize) {
                Some(&value) if value == theirs.value => {
                    self.agrees_up_to = self.agrees_up_to.max(theirs.index);
                    self.differs_at.take_if(|index| *index <= theirs.index);
                }
                Some(_) => {
                    self.differs_at = Some(self.differs_at.unwrap_or(u64::MAX).min(theirs.index));
                    self.confirmed = self.confirmed.max(theirs.confirmed);
                }
                // The peer will compare when it has come as far as this replica.
                None => {}
            }
        }
    }
}

impl Consensus {
    /// What to tell the peer `number`, if this replica has a machine. One that differs is told of the
    /// entry at which it does, since it is sent no more and may never get as far as this replica.
    pub(super) fn digest_for(&self, number: u16) -> Option<Digest> {
        let Comparisons { ref own, applied, ref peers, confirmed, .. } = self.comparisons;
        let archived = self.archived();
        let at = |index: u64| {
            let value = *own.iter().nth_back((applied - index) as usize)?;
            Some(Digest { index, value, confirmed, archived })
        };
        peers.get(&number).and_then(|comparison| at(comparison.differs_at?)).or_else(|| at(applied))
    }

    /// Tells the peer `number` how far this replica has come.
    pub(super) fn send_progress(&self, host: &mut dyn Host, number: u16) {
        let Some(to) = self.incarnation_of(number) else { return };
        let (commit, digest) = (self.commit_position(), self.digest_for(number));
        Message::Progress { from: self.incarnation, to, commit, digest }.send(host, self.config.id, number);
    }

    /// Sends the leader the newest digest. If that is lost, the answer to its next heartbeat has it too.
    pub(crate) fn report_progress(&mut self, host: &mut dyn Host) {
        let Comparisons { applied, reported, reported_archived, .. } = self.comparisons;
        let Archived { index: archived, is_help_wanted } = self.archived();
        let has_news = applied > reported || is_help_wanted && archived > reported_archived;
        if let Some(leader) = self.leader().filter(|&leader| leader != self.me() && has_news) {
            (self.comparisons.reported, self.comparisons.reported_archived) = (applied, archived);
            self.send_progress(host, leader);
        }
    }

    /// Takes the commit of the peer `number`, as an append with no entries would, if that is the leader.
    pub(super) fn hear_commit(&mut self, number: u16, commit: Position) {
        if self.leader() == Some(number) && self.may_work_with(number) && self.log().passes_through(commit) {
            self.raft.raft_log.commit_to(commit.index);
            self.absorb();
        }
    }

    /// Notes the machine's state. It must be called after each entry that is applied.
    pub(super) fn note_own_digest(&mut self, now_ms: u64) {
        let (comparisons, local) = (&mut self.comparisons, self.local);
        let Some(value) = local.digest else { return *comparisons = Comparisons::default() };
        if comparisons.own.is_empty() || local.applied != comparisons.applied {
            assert!(
                comparisons.own.is_empty() || local.applied == comparisons.applied + 1,
                "none is skipped"
            );
            if comparisons.own.len() == MAX_KEPT {
                comparisons.own.pop_front();
            }
            comparisons.own.push_back(value);
            comparisons.applied = local.applied;
            self.compare(now_ms);
        }
    }

    /// Takes what the present incarnation of the peer `number` says of its state.
    pub(super) fn hear_digest(&mut self, number: u16, digest: Option<Digest>, now_ms: u64) {
        let incarnation = self.peers.get(&number).map_or(0, |peer| peer.incarnation);
        let comparison = self.comparisons.peers.entry(number).or_default();
        if digest.is_none() || comparison.incarnation != incarnation {
            *comparison = Comparison { incarnation, ..Comparison::default() };
        }
        let Some(digest) = digest else { return };
        comparison.hear(digest, digest.index <= self.comparisons.applied && !self.comparisons.own.is_empty());
        self.hear_archived(number, digest.archived);
        self.compare(now_ms);
    }

    pub(super) fn forget_comparisons(&mut self) {
        self.comparisons.peers.clear();
    }

    fn compare(&mut self, now_ms: u64) {
        let Comparisons { own, applied, peers, .. } = &mut self.comparisons;
        for (number, comparison) in peers {
            let has_differed = comparison.differs_at.is_some();
            comparison.catch_up(own, *applied);
            if let Some(index) = comparison.differs_at.filter(|_| !has_differed) {
                tracing::error!(node = %self.config.id, peer = number, index, "a peer's state differs");
                self.ping_at_ms = now_ms;
            }
        }
        let Comparisons { applied, ref peers, confirmed, .. } = self.comparisons;
        // A learner's word is not one of the majority's.
        let own = self.members.voters.contains(&self.me()).then_some(applied);
        let agreed = self.other_voters().filter_map(|voter| Some(peers.get(&voter)?.agrees_up_to));
        let mut agreed: Few<u64> = agreed.chain(own).collect();
        agreed.sort_unstable();
        let by_majority = agreed.into_iter().nth_back(self.members.majority() - 1);
        self.comparisons.confirmed = confirmed.max(by_majority.unwrap_or(0));
        if self.is_outvoted() {
            self.step_aside(0);
        }
    }

    /// The members whose state differs from this replica's, each with an index at which it does.
    fn differing(&self) -> impl Iterator<Item = (u16, u64, &Comparison)> {
        let members = self.comparisons.peers.iter().filter(|(number, _)| self.members.contains(**number));
        members.filter_map(|(&number, comparison)| Some((number, comparison.differs_at?, comparison)))
    }

    /// Whether Raft may pass from the peer `number` to this replica.
    pub(super) fn may_work_with(&self, number: u16) -> bool {
        self.local.absence != Some(Standing::Diverged) && self.differing().all(|(other, ..)| other != number)
    }

    /// Whether a majority is known to have another state than this replica.
    pub(crate) fn is_outvoted(&self) -> bool {
        self.differing().any(|(.., comparison)| comparison.outvotes())
    }

    /// The members that differ from this replica where no majority has borne it out.
    pub(crate) fn disputed_by(&self) -> Vec<u16> {
        let unsettled = self.differing().filter(|&(_, index, _)| index > self.comparisons.confirmed);
        unsettled.map(|(number, ..)| number).collect()
    }

    /// The index up to which a majority has had the same state as this replica.
    pub(crate) fn confirmed_index(&self) -> u64 {
        self.comparisons.confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a replica whose digest at its last entry, 5, is 1 makes of a peer's `[index, value, confirmed]`.
    fn after(digests: [[u64; 3]; 2]) -> Comparison {
        let mut comparison = Comparison::default();
        for [index, value, confirmed] in digests {
            let archived = Archived { index: 0, is_help_wanted: false };
            comparison.hear(Digest { index, value, confirmed, archived }, index <= 5);
            comparison.catch_up(&[1].into(), 5);
        }
        comparison
    }

    #[test]
    fn a_peer_that_has_been_rebuilt_condemns_nobody_by_its_old_state() {
        let rebuilt = after([[5, 2, 4], [90, 3, 89]]);
        assert_eq!((rebuilt.outvotes(), rebuilt.differs_at), (false, None));
        assert!(after([[5, 2, 4], [5, 2, 89]]).outvotes());
    }
}
