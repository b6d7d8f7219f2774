//! The builder group: what its log holds, and the entries that change it.

use super::{
    Flaw, Mode, Story,
    ledger::{Lenders, Vote},
    set::Set,
};

/// The most links of rounds that have not ended, where rounds overlap.
const MAX_UNENDED: usize = 3;

/// A slot's link.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub(super) slot: usize,
    /// Each ledger's block, which the first round that touches that ledger pins.
    pub(super) heights: [Option<usize>; 3],
    pub(super) mode: Mode,
    /// By each ledger's last counted vote, the first round whose decision it may lack.
    pub(super) oldest_open: [usize; 3],
    /// Only under the flaws that add up its rounds wrongly: their sum so far.
    wrong_sum: Option<End>,
    pub(super) end: Option<End>,
    /// Whether the builder has let go of it, and so sends nothing more about it.
    pub(super) is_forgotten: bool,
}

/// A link's last certificate. It names ids, and no rounds.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct End {
    pub(super) committed: Set,
    pub(super) void: Set,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Round {
    pub(super) link: usize,
    /// The blocks that its offers name.
    pub(super) heights: [Option<usize>; 3],
    pub(super) bundles: Set,
    /// The ledgers whose answers are logged, while it is open.
    pub(super) heard: Set,
    /// What those answers say that each bundle comes after.
    lenders: Lenders,
    pub(super) committed: Set,
    pub(super) void: Set,
}

impl Round {
    pub(super) fn undecided(&self) -> Set {
        self.bundles - self.committed - self.void
    }
}

/// Links and rounds go by their places here. Both stay after they are forgotten, for the checks and for late messages.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Builder {
    pub(super) links: Vec<Link>,
    pub(super) rounds: Vec<Round>,
    pub(super) failed: Set,
    /// In the leader's memory alone: the bundles that a read has shown to fail.
    pub(super) losers: Set,
    /// Only under [`Flaw::NewLeaderForgetsEnd`].
    has_lost_track: bool,
    /// The leader looks after the open rounds from this one on. That is all, but under a flaw.
    pub(super) first_resumed: usize,
}

impl Builder {
    pub(super) fn committed(&self) -> Set {
        self.rounds.iter().map(|round| round.committed).collect()
    }

    pub(super) fn undecided(&self) -> Set {
        self.rounds.iter().map(Round::undecided).collect()
    }

    /// The bundles that have no outcome.
    pub(super) fn pending(&self, story: &Story) -> Set {
        story.bundles() - self.committed() - self.failed
    }

    pub(super) fn rounds_of(&self, link: usize) -> impl Iterator<Item = &Round> {
        self.rounds.iter().filter(move |round| round.link == link)
    }

    /// The entry `Round`, for `bundles` that were read on the blocks at `heights`, all of `slot`. The first round of a
    /// slot opens its link.
    pub(super) fn open(
        &self,
        story: &Story,
        bundles: Set,
        (slot, mode): (usize, Mode),
        heights: [Option<usize>; 3],
    ) -> Option<Self> {
        let must_be_free =
            if story.overlaps && !story.has(Flaw::OneRoundAtATime) { bundles } else { story.bundles() };
        if self.undecided().meets(must_be_free) && !story.has(Flaw::LinkUndecided) {
            return None;
        }
        let mut next = self.clone();
        match self.links.last() {
            Some(last) if last.slot == slot && (last.end.is_none() || story.has(Flaw::RoundAfterEnd)) => {
                if [last.mode, mode].contains(&Mode::Whole) {
                    return None;
                }
            }
            Some(last)
                if !self.may_open_link(story, mode) || last.slot >= slot && !story.time_goes_back() =>
            {
                return None;
            }
            _ => next.links.push(Link {
                slot,
                heights,
                mode,
                oldest_open: [0; 3],
                wrong_sum: None,
                end: None,
                is_forgotten: false,
            }),
        }
        let link = next.links.len() - 1;
        for (pinned, height) in next.links[link].heights.iter_mut().zip(heights) {
            if pinned.zip(height).is_some_and(|(old, new)| old != new) && !story.has(Flaw::LinkFollowsTheSlot)
            {
                return None;
            }
            *pinned = height.or(*pinned);
        }
        let [heard, committed, void] = [Set::EMPTY; 3];
        next.rounds.push(Round {
            link,
            heights,
            bundles,
            heard,
            lenders: Lenders::default(),
            committed,
            void,
        });
        Some(next)
    }

    /// Only links of rounds overlap, and only a few.
    fn may_open_link(&self, story: &Story, mode: Mode) -> bool {
        let unended = || self.links.iter().filter(|link| link.end.is_none());
        let may_overlap = |earlier: &Link| match (earlier.mode, mode) {
            (Mode::Rounds, Mode::Rounds) => story.overlaps && !story.has(Flaw::LinkWaitsForLastEnd),
            (Mode::Rounds, Mode::Whole) => story.has(Flaw::WholeLinkBesideRounds),
            (Mode::Whole, Mode::Rounds) => story.has(Flaw::RoundsBesideWholeLink),
            (Mode::Whole, Mode::Whole) => false,
        };
        unended().count() < MAX_UNENDED && unended().all(may_overlap)
    }

    /// The entry `Votes`, with one ledger's answer. One that has missed the round accepts nothing.
    pub(super) fn count(&mut self, story: &Story, ledger: usize, vote: Vote) {
        let round = &mut self.rounds[vote.round];
        let own = round.undecided() & story.sites[ledger].parts;
        round.heard |= Set::of(ledger);
        round.void |= own - vote.accepted;
        // A lender comes before its borrower, so one pass decides all that can be.
        for bundle in round.undecided().iter() {
            if !story.has(Flaw::CommitBeforeLender) {
                round.lenders[bundle] |= vote.lenders[bundle];
            }
            let has_its_votes = (story.ledgers_of(Set::of(bundle)) - round.heard).is_empty()
                || own.has(bundle) && story.has(Flaw::CommitOnOneVote);
            if round.lenders[bundle].meets(round.void) {
                round.void |= Set::of(bundle);
            } else if has_its_votes && (round.lenders[bundle] - round.committed).is_empty() {
                round.committed |= Set::of(bundle);
            }
        }
        if let Some(oldest_open) = vote.oldest_open {
            self.links[round.link].oldest_open[ledger] =
                if story.has(Flaw::VoteShowsEarlierSettled) { vote.round } else { oldest_open };
        }
        if round.undecided().is_empty() {
            self.close(story, vote.round);
        }
        self.failed |= own & vote.never;
        self.losers = self.losers & self.pending(story);
    }

    /// The entry `Close`: what lacks a vote is void, and free again.
    pub(super) fn close(&mut self, story: &Story, round: usize) {
        let round = &mut self.rounds[round];
        round.void |= round.undecided();
        (round.heard, round.lenders) = Default::default();
        let Round { link, committed, void, .. } = *round;
        if self.links[link].mode == Mode::Whole {
            self.links[link].end = Some(End { committed, void });
        } else if story.has(Flaw::EndGoesByLastDecided) || story.has(Flaw::RoundAddedToNewestLink) {
            let link = if story.has(Flaw::RoundAddedToNewestLink) { self.links.len() - 1 } else { link };
            let sum = self.links[link].wrong_sum.get_or_insert_default();
            *sum = End { committed: sum.committed | committed, void: (sum.void - committed) | void };
        }
    }

    /// The entry `Fail`, unless the bundle is undecided in a round.
    pub(super) fn fail(&self, story: &Story, bundle: usize) -> Option<Self> {
        let is_free = !self.undecided().has(bundle) || story.has(Flaw::FailLinkedBundle);
        let bundle = Set::of(bundle);
        is_free.then(|| Self { failed: self.failed | bundle, losers: self.losers - bundle, ..self.clone() })
    }

    /// The entry `End`, for the oldest link of rounds that is due one, if that has no open round.
    pub(super) fn end(&self, story: &Story) -> Option<Self> {
        let is_due = |&link: &usize| self.links[link].end.is_none() && self.links[link].mode == Mode::Rounds;
        let is_decided = |&link: &usize| {
            let mut decided = self.rounds_of(link).map(|round| round.undecided().is_empty());
            if story.has(Flaw::EndOnceNewestIsDecided) {
                return decided.last() == Some(true);
            }
            decided.all(|it| it) || story.has(Flaw::EndWithRoundOpen)
        };
        let most = if story.has(Flaw::EndOutOfOrder) { usize::MAX } else { 1 };
        let link = (0..self.links.len())
            .filter(is_due)
            .take(most)
            .find(is_decided)
            .filter(|_| !self.has_lost_track)?;
        let committed = Set::from_iter(self.rounds_of(link).map(|round| round.committed));
        let void = if story.has(Flaw::EndOmitsEarlierVoids) {
            self.rounds_of(link).last()?.void
        } else if story.has(Flaw::EndListsRetriedAsVoid) {
            self.rounds_of(link).map(|round| round.void).collect()
        } else {
            Set::from_iter(self.rounds_of(link).map(|round| round.bundles)) - committed
        };
        let mut next = self.clone();
        let wrong_sum =
            self.links[link].wrong_sum.or(story.has(Flaw::RoundAddedToNewestLink).then(End::default));
        next.links[link].end = wrong_sum.or(Some(End { committed, void }));
        Some(next)
    }

    /// A new leader has the log, and nothing else.
    pub(super) fn change_leader(&mut self, story: &Story) {
        self.losers = Set::EMPTY;
        if story.has(Flaw::NewLeaderResumesNewestOnly) {
            self.first_resumed = self.rounds.iter().rposition(|it| !it.undecided().is_empty()).unwrap_or(0);
        }
        if let Some(last) =
            self.links.last_mut().filter(|it| !it.is_forgotten && story.has(Flaw::EndBeforeLogged))
        {
            last.end = None;
        }
        self.has_lost_track =
            story.has(Flaw::NewLeaderForgetsEnd) && self.links.last().is_some_and(|last| last.end.is_none());
    }
}
