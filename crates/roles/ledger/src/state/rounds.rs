//! A block that takes rounds. It stays open for its whole slot, and only parts can enter it.
//!
//! Each round is held as a batch, voted on at once, and from then on is a [`Section`] of its own, which is settled like a
//! sealed link. Then it is packed for the history, so that little is left to do at the slot's end. The header and the
//! history list all rounds as one link.

use std::{collections::BTreeMap, mem, sync::Arc};

use sb_group::Change;
use sb_protocol::{
    Base, BundleId, Decision, GrowingRoot, Intact, LinkAt, LinkSummary, RoundVote, SealedLink,
};
use serde::{Deserialize, Serialize};

use super::{
    Batch, LatelyStaged, LedgerState, Section, cut::OpenOwn, early::EarlySingles, end::Ending,
    packed::GrowingRecord, round_evidence::KeptRound,
};

/// What rounds add to a checkpoint's head.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Rounds {
    /// Whether the last block that was cut takes rounds, and so no batches.
    pub(super) are_on: bool,
    pub(super) open_own: Option<OpenOwn>,
    pub(super) early: EarlySingles,
    /// It outlasts the seal. If an earlier one has been lost on its way, the builder voids that round's bundles.
    last_vote: Option<CastOnRound>,
    /// By height, from a block's first place until it is finalized.
    pub(super) links: BTreeMap<u64, LinkOfRounds>,
    pub(super) lately_staged: LatelyStaged,
}

#[derive(Clone, Serialize, Deserialize)]
struct CastOnRound {
    round: LinkAt,
    base: Base,
    vote: RoundVote,
}

/// What the rounds of one block have in common.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LinkOfRounds {
    pub(super) link: LinkAt,
    /// Of the ids of all places, in the block's order.
    accepted: GrowingRoot,
    pub(super) summary: LinkSummary,
    /// The weight of void places that has been given back to the block.
    given_back: usize,
    /// The first rounds, up to one that has open places. The others are still sections.
    pub(super) settled: Vec<Arc<Intact<Vec<Place>>>>,
    /// Their decisions.
    pub(super) kept: Vec<Arc<KeptRound>>,
    /// The bundles that have landed in them.
    pub(super) record: GrowingRecord,
    pub(super) end: Option<Ending>,
}

/// How far a round, or a link without rounds, has been settled.
pub(crate) struct RoundSoFar {
    pub(crate) link: LinkAt,
    /// How many of its parts have landed.
    pub(crate) landed: u32,
    pub(crate) is_open: bool,
}

/// The id of a part that a round has accepted, and what has become of it.
pub(super) type Place = (BundleId, Decision);

impl LinkOfRounds {
    fn new(link: LinkAt) -> Self {
        let summary = LinkSummary { group: link.group, ..LinkSummary::default() };
        Self {
            link,
            accepted: GrowingRoot::default(),
            summary,
            given_back: 0,
            settled: Vec::new(),
            kept: Vec::new(),
            record: GrowingRecord::default(),
            end: None,
        }
    }

    pub(super) fn in_header(&self) -> SealedLink {
        SealedLink { group: self.link.group, number: self.link.number, accepted: self.accepted.root() }
    }

    /// Counts what one decision has `settled`, and takes over the first of the `rounds` that have no open place.
    pub(super) fn note_settled(&mut self, settled: LinkSummary, rounds: &mut Vec<Section>) {
        let whole = rounds.iter().take_while(|round| round.settled_at_ms.is_some()).count();
        for round in rounds.drain(..whole) {
            self.kept.push(round.as_kept_round().into());
            let parts = round.parts;
            let landed = parts.iter().filter(|part| part.decision == Decision::Committed);
            self.record.push(&Vec::from_iter(landed.map(|part| &*part.bundle)));
            let places = Vec::from_iter(parts.iter().map(|part| (part.bundle.id, part.decision)));
            self.settled.push(Arc::new(places.into()));
        }
        let LinkSummary { open, void, committed, first, .. } = &mut self.summary;
        *open = rounds.iter().flat_map(Section::open_parts).count() as u32;
        *void += settled.void;
        *committed += settled.committed;
        *first += settled.first;
    }
}

impl LedgerState {
    /// Whether the last block that was cut takes rounds, and so stays open to the end of its slot.
    pub fn is_in_rounds(&self) -> bool {
        self.rounds.are_on
    }

    /// Whether a part has landed in the block that is not yet sealed.
    pub fn has_parts_in_open_block(&self) -> bool {
        self.rounds.links.get(&(self.height() + 1)).is_some_and(|link| link.summary.committed > 0)
    }

    /// Whether a round of the last sealed block is still undecided here. As a rule its decision is on its way.
    pub(crate) fn awaits_decision(&self) -> bool {
        self.rounds.links.get(&self.height()).is_some_and(|link| link.summary.open > 0)
    }

    /// The vote on this `round`, which was offered on `base`, if that is the last one cast.
    pub fn round_vote(&self, round: LinkAt, base: Base) -> Option<&RoundVote> {
        self.rounds.last_vote.as_ref().filter(|it| (it.round, it.base) == (round, base)).map(|it| &it.vote)
    }

    /// The link of the last round that it has voted on.
    pub(super) fn last_link_of_rounds(&self) -> Option<LinkAt> {
        self.rounds.last_vote.as_ref().map(|it| it.round.whole())
    }

    /// The number of that round, or 0.
    pub(crate) fn last_round_number(&self) -> u64 {
        self.rounds.last_vote.as_ref().map_or(0, |it| it.round.number)
    }

    /// Those of each block from its first that has open parts, oldest first.
    pub(crate) fn rounds_so_far(&self) -> impl Iterator<Item = RoundSoFar> {
        self.head.unsettled.values().flatten().map(|section| RoundSoFar {
            link: section.link,
            landed: section.parts.iter().filter(|part| part.decision == Decision::Committed).count() as u32,
            is_open: section.settled_at_ms.is_none(),
        })
    }

    /// Whether the open block can take this `round`. Once it cannot, it never can again.
    pub(crate) fn has_room_for(&self, round: LinkAt) -> bool {
        let follows = |last: &CastOnRound| {
            last.round.height != round.height
                || last.round.whole() == round.whole() && last.round.number < round.number
        };
        self.rounds.are_on
            && round.is_round()
            && self.is_cut_on(round)
            && self.rounds.last_vote.as_ref().is_none_or(follows)
            && self.rounds.links.get(&round.height).is_none_or(|link| link.end.is_none())
    }

    fn is_cut_on(&self, round: LinkAt) -> bool {
        self.base().is_some_and(|base| (base.height, base.slot) == (round.height, round.slot))
    }

    /// Holds the round in `batch`, and votes on it.
    pub(super) fn hold_round(&mut self, change: &mut Change, height: u64, batch: Batch) {
        let Some(base) = self.base().filter(|base| base.height == height) else { return };
        let round = LinkAt::on(&base, batch.group, batch.number);
        if !self.has_room_for(round) {
            return;
        }
        let mut block = self.head.unsealed.take().expect("it has a base");
        self.run_batches(change, &mut block, vec![batch]);
        let held = block.sections.pop();
        self.head.unsealed = Some(block);
        let Some(mut held) = held else { return };
        self.compare_held(change, &mut held);
        self.engine.seal();

        if !held.parts.is_empty() {
            let link = self.rounds.links.entry(height).or_insert_with(|| LinkOfRounds::new(round.whole()));
            held.parts.iter().for_each(|part| link.accepted.push(&part.bundle.id.0));
            link.summary.open += held.parts.len() as u32;
        }
        let accepted = self.rounds.links.get(&height).map_or(&held.accepted, |link| &link.accepted).root();
        let earlier = self.rounds_at(height).first();
        let own_share = (RoundVote::so_far(&base, &accepted), earlier.map_or(round, |it| it.link).number);
        let (vetoes, shares) = held.take_for_vote();
        let mut vote =
            RoundVote::sign(&self.key, (self.network, self.ledger, round), vetoes, shares, own_share);
        vote.vote = vote.vote.with_after(mem::take(&mut held.after));
        change.compare(&vote);
        self.rounds.last_vote = Some(CastOnRound { round, base, vote });
        if !held.parts.is_empty() {
            self.head.unsettled.entry(height).or_default().push(held.sealed());
        }
    }

    /// Lets the later rounds of the block at `height` have the room of its void parts. The latest have this `weight`.
    ///
    /// Otherwise bundles that another ledger keeps putting off would fill this one's blocks. Running them was work, though,
    /// so at most one block's weight is given back.
    pub(super) fn give_back_room(&mut self, height: u64, weight: usize) {
        let most = self.max_linked_weight();
        let block = self.head.unsealed.as_mut().filter(|block| block.base.height == height);
        if let Some((block, link)) = block.zip(self.rounds.links.get_mut(&height)) {
            let weight = weight.min(most.saturating_sub(link.given_back));
            link.given_back += weight;
            block.give_back((link.summary.open + link.summary.committed) as usize, weight);
        }
    }

    /// The rounds of the block at `height`, from the first that has open places on.
    pub(super) fn rounds_at(&self, height: u64) -> &[Section] {
        self.head.unsettled.get(&height).map_or(&[], Vec::as_slice)
    }
}
