//! The builder group: what its log holds, and the entries that change it.

use super::{Flaw, Story, ledger::Vote, set::Set};

/// A slot's link.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub(super) slot: usize,
    /// Each ledger's block, which the first round that touches that ledger pins.
    pub(super) heights: [Option<usize>; 3],
    pub(super) end: Option<End>,
    /// Whether the builder has let go of it, and so sends nothing more about it.
    pub(super) is_forgotten: bool,
}

/// A link's last certificate. It names ids, and no rounds.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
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
        slot: usize,
        heights: [Option<usize>; 3],
    ) -> Option<Self> {
        if !self.undecided().is_empty() && !story.has(Flaw::LinkUndecided) {
            return None;
        }
        let mut next = self.clone();
        match self.links.last() {
            Some(last) if last.slot == slot && (last.end.is_none() || story.has(Flaw::RoundAfterEnd)) => {}
            Some(last) if last.end.is_none() || last.slot >= slot && !story.time_goes_back() => return None,
            _ => next.links.push(Link { slot, heights, end: None, is_forgotten: false }),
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
        next.rounds.push(Round { link, heights, bundles, heard, committed, void });
        Some(next)
    }

    /// The entry `Votes`, with one ledger's answer. One that has missed the round accepts nothing.
    pub(super) fn count(&mut self, story: &Story, ledger: usize, vote: Vote) {
        let round = &mut self.rounds[vote.round];
        let own = round.undecided() & story.sites[ledger].parts;
        round.heard |= Set::of(ledger);
        round.void |= own - vote.accepted;
        let is_complete = |&bundle: &usize| {
            (story.ledgers_of(Set::of(bundle)) - round.heard).is_empty() || story.has(Flaw::CommitOnOneVote)
        };
        round.committed |= Set::from_iter((own & vote.accepted).iter().filter(is_complete));
        if round.undecided().is_empty() {
            round.heard = Set::EMPTY;
        }
        self.failed |= own & vote.never;
        self.losers = self.losers & self.pending(story);
    }

    /// The entry `Close`: what lacks a vote is void, and free again.
    pub(super) fn close(&mut self, round: usize) {
        let round = &mut self.rounds[round];
        (round.void, round.heard) = (round.void | round.undecided(), Set::EMPTY);
    }

    /// The entry `Fail`, unless the bundle is in the open round.
    pub(super) fn fail(&self, story: &Story, bundle: usize) -> Option<Self> {
        let is_free = !self.undecided().has(bundle) || story.has(Flaw::FailLinkedBundle);
        let bundle = Set::of(bundle);
        is_free.then(|| Self { failed: self.failed | bundle, losers: self.losers - bundle, ..self.clone() })
    }

    /// The entry `End`, if the last link is due one and has no open round.
    pub(super) fn end(&self, story: &Story) -> Option<Self> {
        let link = self.links.len().checked_sub(1).filter(|&last| self.links[last].end.is_none())?;
        if self.has_lost_track || !self.undecided().is_empty() && !story.has(Flaw::EndWithRoundOpen) {
            return None;
        }
        let committed = Set::from_iter(self.rounds_of(link).map(|round| round.committed));
        let void = if story.has(Flaw::EndOmitsEarlierVoids) {
            self.rounds_of(link).last()?.void
        } else if story.has(Flaw::EndListsRetriedAsVoid) {
            self.rounds_of(link).map(|round| round.void).collect()
        } else {
            Set::from_iter(self.rounds_of(link).map(|round| round.bundles)) - committed
        };
        let mut next = self.clone();
        next.links[link].end = Some(End { committed, void });
        Some(next)
    }

    /// A new leader has the log, and nothing else.
    pub(super) fn change_leader(&mut self, story: &Story) {
        self.losers = Set::EMPTY;
        if let Some(last) =
            self.links.last_mut().filter(|it| !it.is_forgotten && story.has(Flaw::EndBeforeLogged))
        {
            last.end = None;
        }
        self.has_lost_track =
            story.has(Flaw::NewLeaderForgetsEnd) && self.links.last().is_some_and(|last| last.end.is_none());
    }
}
