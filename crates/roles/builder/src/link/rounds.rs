//! A link that is made of rounds. Each round is a [`Link`] under a number of its own, and their decisions add up here.

use std::{collections::BTreeMap, sync::Arc};

use sb_protocol::{
    Base, BundleId, Certificate, Decision, GroupKey, LinkAt, MAX_ROUNDS, Name, Network, RoundVote,
    round_number, sabotage::Bug, split_round_number,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Ballot, CheckedVote, Link, Linked};

/// The number of the link that has the round with this `number`, or else that number itself.
pub(crate) fn whole_number(number: u64) -> u64 {
    split_round_number(number).map_or(number, |(link, _)| link)
}

/// A link of rounds that has not ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UnendedLink {
    /// The block that it has pinned on each ledger, and the bundles that its rounds have committed.
    whole: Link,
    /// The other bundles of its decided rounds, each with its ledgers.
    void: BTreeMap<BundleId, SmallVec<[Name; 4]>>,
    /// How many rounds it has opened.
    rounds: u64,
    /// The round that was decided last, and the other decided ones whose decisions some ledger may lack, in rising order.
    decided: Vec<Arc<Link>>,
    /// By each ledger's last vote, the first round whose decision it may lack.
    oldest_open: BTreeMap<Name, u64>,
}

impl UnendedLink {
    pub(crate) fn new(whole: Link) -> Self {
        Self { whole, void: BTreeMap::new(), rounds: 0, decided: Vec::new(), oldest_open: BTreeMap::new() }
    }

    /// Its number.
    pub fn number(&self) -> u64 {
        self.whole.number
    }

    /// Its slot.
    pub fn slot(&self) -> u64 {
        self.whole.slot
    }

    /// The link as each of its ledgers knows it.
    pub fn ledgers(&self) -> impl Iterator<Item = (Name, LinkAt)> {
        self.whole.ledgers()
    }

    /// How many bundles its decided rounds have had.
    pub(crate) fn size(&self) -> usize {
        self.whole.size() + self.void.len()
    }

    /// The number of the last round that it has opened.
    pub(crate) fn last_round(&self) -> u64 {
        round_number(self.number(), self.rounds.saturating_sub(1))
    }

    /// Whether another round has a number.
    pub(crate) fn has_room(&self) -> bool {
        self.rounds < MAX_ROUNDS
    }

    /// Whether a round may be offered to `ledger` on `base`. A link has one block on each ledger.
    pub(crate) fn fits(&self, ledger: Name, base: Base) -> bool {
        base.slot == self.slot() && self.whole.base_of(ledger).is_none_or(|pinned| pinned == base)
    }

    /// Pins the block of `base`, and says whether `ledger` had none.
    pub(crate) fn pin(&mut self, ledger: Name, base: Base) -> bool {
        self.whole.join(ledger, base)
    }

    /// The next round, with no bundles yet.
    pub(crate) fn next_round(&mut self) -> Link {
        self.rounds += 1;
        Link::new(self.whole.group, round_number(self.number(), self.rounds - 1), self.slot())
    }

    /// The decided round with this `number`, if that is still kept.
    pub(crate) fn round(&self, number: u64) -> Option<&Link> {
        self.decided.iter().rfind(|it| it.number == number).map(Arc::as_ref)
    }

    /// Learns from a good vote of `ledger` that it has settled the rounds before `oldest_open`.
    pub(crate) fn note_settled(&mut self, ledger: Name, oldest_open: u64) {
        self.oldest_open.insert(ledger, oldest_open);
    }

    fn may_lack(&self, ledger: Name, round: &Link) -> bool {
        self.oldest_open.get(&ledger).is_none_or(|&oldest| oldest <= round.number)
    }

    /// The decisions that `ledger` may lack, oldest first.
    pub fn decisions_for(&self, ledger: Name) -> impl Iterator<Item = Certificate> {
        let rounds = self.decided.iter().filter(move |round| self.may_lack(ledger, round));
        rounds.filter_map(move |round| round.certificate(ledger))
    }

    /// Takes in a `round` that is wholly decided.
    pub(crate) fn add(&mut self, round: Link) {
        let pinned = |(ledger, _)| self.whole.place_of(ledger).expect("a round's ledgers are pinned") as u16;
        let places = Vec::from_iter(round.ledgers().map(pinned));
        for Linked { id, ledgers, decision, .. } in &round.bundles {
            let ledgers = ledgers.iter().map(|&place| usize::from(place));
            if *decision == Decision::Committed {
                self.void.remove(id);
                self.whole.push_decided(*id, ledgers.map(|place| places[place]).collect(), *decision);
            } else {
                self.void.insert(*id, ledgers.map(|place| round.candidates[place].ledger).collect());
            }
        }
        let mut decided = std::mem::take(&mut self.decided);
        decided.retain(|round| round.ledgers().any(|(ledger, _)| self.may_lack(ledger, round)));
        decided.insert(decided.partition_point(|it| it.number < round.number), Arc::new(round));
        self.decided = decided;
    }

    /// The whole link, with a signed certificate for each ledger that it was offered to. Such a certificate has each id
    /// once, so an id that was void in one round and committed in a later one is listed only as committed.
    pub(crate) fn end(mut self, network: Name, key: &GroupKey) -> Link {
        // The later round may have been added first, if the earlier stayed open for another bundle.
        for Linked { id, .. } in self.whole.bundles.iter().filter(|_| !Bug::EndGoesByLastDecided.is_planted())
        {
            self.void.remove(id);
        }
        for (id, ledgers) in
            std::mem::take(&mut self.void).into_iter().filter(|_| !Bug::EndOmitsVoids.is_planted())
        {
            let pinned = |ledger| self.whole.place_of(ledger).expect("a round's ledgers are pinned") as u16;
            let places = ledgers.into_iter().map(pinned).collect();
            self.whole.push_decided(id, places, Decision::Void);
        }
        for place in 0..self.whole.candidates.len() {
            // A ledger lands a part only on its peers' votes, and those are in the round's decision.
            let commits = |decision: &Certificate| decision.ids(Decision::Committed).next().is_some();
            let decisions = self.decisions_for(self.whole.candidates[place].ledger).filter(commits).collect();
            self.whole.candidates[place].ballot = Ballot::Ended(decisions);
        }
        for ledger in self.whole.uncertified_ledgers() {
            self.whole.certify(network, key, ledger);
        }
        self.whole
    }
}

impl Link {
    /// Whether it is one round of a link.
    pub fn is_round(&self) -> bool {
        split_round_number(self.number).is_some()
    }

    /// How many of the parts of `ledger` are committed.
    pub(crate) fn committed_parts(&self, ledger: Name) -> u32 {
        let parts = self.place_of(ledger).into_iter().flat_map(|place| &self.candidates[place].parts);
        parts.filter(|&&at| self.bundles[at as usize].decision == Decision::Committed).count() as u32
    }

    /// As [`Link::check_vote`], for a round.
    pub fn check_round_vote(&self, network: &Network, ledger: Name, vote: RoundVote) -> Option<CheckedVote> {
        vote.peer_shares(ledger).filter(|_| self.is_round())?;
        self.check_vote(network, ledger, vote.vote, self.parts_of(ledger).len() as u32)
    }

    /// If it was made of rounds, the decisions that go with the certificate of `ledger`.
    pub fn decisions_for(&self, ledger: Name) -> Option<&[Certificate]> {
        match &self.candidates[self.place_of(ledger)?].ballot {
            Ballot::Ended(decisions) => Some(decisions),
            _ => None,
        }
    }

    fn push_decided(&mut self, id: BundleId, ledgers: SmallVec<[u16; 4]>, decision: Decision) {
        let index = self.bundles.len() as u32;
        ledgers.iter().for_each(|&place| self.candidates[usize::from(place)].parts.push(index));
        self.bundles.push(Linked { id, ledgers, accepted: 0, decision });
        self.first_chained += 1;
    }
}
