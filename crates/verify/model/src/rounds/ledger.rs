//! A ledger: what its log holds, and the entries that change it.

use std::{
    hash::{Hash, Hasher},
    rc::Rc,
};

use sb_execution::{Credits, Effect, Effects, Holds, Loan, State, Verdict, View};
use sb_protocol::Veto;

use super::{
    Flaw, Mode, Story,
    builder::{End, Round},
    set::Set,
};
use crate::{Promise, scenario::Stance, values::Values};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Fate {
    /// With what it holds.
    Open(Rc<Effects>),
    Landed,
    Void,
}

/// A part that a vote has accepted. A bundle that is tried again gets another place.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Place {
    pub(super) round: usize,
    pub(super) bundle: usize,
    pub(super) fate: Fate,
    /// If it is chained: the place of its lender in the block, and what it holds until that has landed.
    borrowed: Option<(usize, Rc<Effects>)>,
}

impl Place {
    pub(super) fn held(&self) -> Option<&Effects> {
        if let Fate::Open(effects) = &self.fate { Some(effects) } else { None }
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Block {
    pub(super) mode: Mode,
    pub(super) own: Vec<usize>,
    /// The link of its places, if it has any.
    pub(super) link: Option<usize>,
    pub(super) places: Vec<Place>,
    pub(super) is_ended: bool,
}

impl Block {
    /// What its open places hold, each with its round.
    fn held(&self) -> impl Iterator<Item = (usize, &Effects)> {
        self.places.iter().filter_map(|place| {
            let (effects, borrowed) = (place.held()?, place.borrowed.as_ref());
            let borrowed = borrowed.filter(|(lender, _)| self.places[*lender].fate != Fate::Landed);
            Some((place.round, borrowed.map_or(effects, |(_, held)| held)))
        })
    }

    pub(super) fn is_settled(&self) -> bool {
        self.places.iter().all(|place| place.held().is_none())
    }
}

/// For each transaction, the bundles that it comes after.
pub(super) type Lenders = [Set; 3];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Vote {
    pub(super) round: usize,
    pub(super) accepted: Set,
    /// What it has vetoed for good.
    pub(super) never: Set,
    pub(super) lenders: Lenders,
    /// Where rounds overlap: the link's first round that has open places, or else this one.
    pub(super) oldest_open: Option<usize>,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Ledger {
    /// Its place in the story.
    site: usize,
    /// The last is open, and the others are sealed.
    pub(super) blocks: Vec<Block>,
    /// The singles that wait for the next cut.
    pub(super) saved: Set,
    /// The singles that met a hold at the last cut. They keep the own section open.
    pub(super) waiting: Set,
    pub(super) failed: Set,
    /// Those of the failed whose reason is `held`.
    pub(super) failed_as_held: Set,
    /// The singles that have run early for the next block, with their effects. The values do not have those yet.
    pub(super) early: Vec<(usize, Rc<Effects>)>,
    /// It keeps no earlier one. If it is offered an earlier round again, it says that it has missed that.
    pub(super) last_vote: Option<Vote>,
    /// Where rounds overlap, its earlier votes. Only the network still has them.
    pub(super) sent_votes: Vec<Vote>,
    /// With each effect applied when it was settled, which is not the order of replay.
    values: Rc<Values>,
}

impl Hash for Ledger {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (
            &self.blocks,
            self.saved,
            self.waiting,
            self.failed,
            self.last_vote,
            &self.sent_votes,
            self.early.len(),
        )
            .hash(hasher);
    }
}

impl Ledger {
    pub(super) fn new(story: &Story, site: usize) -> Self {
        let ([saved, waiting, failed, failed_as_held], values) =
            ([Set::EMPTY; 4], story.sites[site].opening.clone());
        Self {
            site,
            blocks: vec![Block { mode: story.first_mode.unwrap_or_default(), ..Block::default() }],
            saved,
            waiting,
            failed,
            failed_as_held,
            early: Vec::new(),
            last_vote: None,
            sent_votes: Vec::new(),
            values,
        }
    }

    /// That of the open block.
    pub(super) fn height(&self) -> usize {
        self.blocks.len() - 1
    }

    pub(super) fn landed_singles(&self) -> Set {
        self.blocks.iter().flat_map(|block| &block.own).copied().chain(self.early_singles()).collect()
    }

    pub(super) fn early_singles(&self) -> impl Iterator<Item = usize> {
        self.early.iter().map(|&(single, _)| single)
    }

    /// What has been settled, and the early singles.
    pub(super) fn told_values(&self) -> Rc<Values> {
        let mut values = self.values.clone();
        self.early.iter().for_each(|(_, effects)| apply(Rc::make_mut(&mut values), effects));
        values
    }

    fn open_places(&self) -> impl Iterator<Item = &Place> {
        self.blocks.iter().flat_map(|block| &block.places).filter(|place| place.held().is_some())
    }

    /// Those of the blocks below `height`.
    fn holds_below(&self, height: usize) -> Holds {
        let mut holds = Holds::default();
        self.blocks[..height].iter().flat_map(Block::held).for_each(|(_, effects)| holds.hold(effects));
        holds
    }

    fn holds(&self) -> Holds {
        self.holds_below(self.blocks.len())
    }

    /// A part must succeed before and after the early singles, and leave them able to succeed. So they count as holds.
    fn holds_for_parts(&self, story: &Story) -> Holds {
        let mut holds = self.holds();
        if !story.has(Flaw::PartIgnoresEarlySingles) {
            self.early.iter().for_each(|(_, effects)| holds.hold(effects));
        }
        holds
    }

    /// Whether the block at `height` is sealed and settled, and ended too if that is needed.
    fn is_closed(&self, height: usize, needs_end: bool) -> bool {
        let block = &self.blocks[height];
        height < self.height() && block.is_settled() && (block.link.is_none() || block.is_ended || !needs_end)
    }

    pub(super) fn is_finalized(&self, story: &Story, height: usize) -> bool {
        self.is_closed(height, !story.has(Flaw::FinalizeWithoutEnd))
    }

    /// Whether the time for which the block has been open still grows.
    pub(super) fn counts_as_open(&self, story: &Story, height: usize) -> bool {
        !self.is_closed(height, !story.has(Flaw::OpenTimeStopsAtSettling))
    }

    /// Whether its pulses name `link` as open, which asks the builder for what it lacks.
    pub(super) fn lists(&self, story: &Story, link: usize) -> bool {
        let is_open = |height: usize| match story.has(Flaw::CloseLinkOnceSettled) {
            true => !self.blocks[height].is_settled(),
            false => !self.is_closed(height, true),
        };
        (0..self.blocks.len()).any(|height| self.blocks[height].link == Some(link) && is_open(height))
    }

    /// How many blocks its readers are told are sealed.
    pub(super) fn called_sealed(&self, story: &Story) -> usize {
        let has_vote = self.blocks[self.height()].link.is_some();
        self.height() + usize::from(has_vote && story.has(Flaw::OpenBlockCalledSealed))
    }

    /// What a reader finds of each key. It is told a value only if that is certain.
    pub(super) fn views(&self, story: &Story) -> Vec<View> {
        let holds = if story.has(Flaw::ReadIgnoresHolds) {
            Holds::default()
        } else if story.has(Flaw::ReadIgnoresUnsealedHolds) {
            self.holds_below(self.height())
        } else {
            self.holds()
        };
        let values = self.told_values();
        let state = holds.over(&*values);
        self.values.0.keys().map(|key| state.view(key)).collect()
    }

    /// Whether the builder's read shows that `bundle` fails, whatever becomes of the open parts and the saved singles.
    pub(super) fn shows_failure(&self, story: &Story, bundle: usize) -> bool {
        let mut holds = self.holds_for_parts(story);
        let fails = |holds: &Holds| match story.run(self.site, bundle, &holds.over(&*self.values)) {
            Verdict::Yes(_) => false,
            Verdict::No(_) => true,
            Verdict::Depends(_) => story.has(Flaw::FailWhatDepends),
        };
        if !fails(&holds) || story.has(Flaw::EveryLoserWaits) && !self.saved.is_empty() {
            return false;
        }
        let keys = story.keys(self.site, bundle);
        for single in self.saved.iter().filter(|_| !story.has(Flaw::FailBeforeTopUp)) {
            let verdict = story.run(self.site, single, &holds.over(&*self.values));
            match verdict {
                Verdict::Yes(effects) => holds.hold(&effects),
                Verdict::Depends(_) if story.keys(self.site, single).iter().any(|it| keys.contains(it)) => {
                    return false;
                }
                Verdict::Depends(_) | Verdict::No(_) => {}
            }
        }
        fails(&holds)
    }

    /// Whether the round with this `number` can still enter the open block. Once it cannot, it never can again.
    pub(super) fn has_room_for(&self, story: &Story, number: usize, round: &Round, mode: Mode) -> bool {
        let block = &self.blocks[self.height()];
        let is_new = |last: Vote| {
            number > last.round
                || story.has(if number == last.round {
                    Flaw::RoundTakenTwice
                } else {
                    Flaw::OvertakenRoundTaken
                })
        };
        self.last_vote.is_none_or(is_new)
            && block.mode == mode
            && (round.heights[self.site] == Some(self.height()) || story.has(Flaw::RoundInLaterBlock))
            && (block.link.is_none_or(|link| link == round.link) && !block.is_ended
                || story.has(Flaw::SecondLinkInBlock) && block.link != Some(round.link))
    }

    /// Whether the open block's own section is fixed, so that it answers the builder's reads and takes its rounds.
    pub(super) fn has_base(&self, story: &Story) -> bool {
        self.waiting.is_empty() || story.has(Flaw::SinglesJoinAfterVote)
    }

    /// The entry `Round`, which holds and votes. A vote on a whole link also seals the block.
    pub(super) fn vote(&mut self, story: &Story, number: usize, round: &Round, stance: Stance) {
        let mut parts = Vec::from_iter((round.bundles & story.sites[self.site].parts).iter());
        let mut vote = Vote { round: number, ..Vote::default() };
        match stance {
            Stance::AsOffered => {}
            Stance::Reversed => parts.reverse(),
            Stance::VetoFirst(Veto::NotNow | Veto::StateFull) => _ = parts.remove(0),
            Stance::VetoFirst(Veto::Never) => vote.never = Set::of(parts.remove(0)),
        }
        // `End` names ids alone, so an id may have only one open place.
        parts.retain(|&bundle| {
            self.open_places().all(|it| it.bundle != bundle) || story.has(Flaw::HoldOpenIdAgain)
        });
        let height = self.height();
        vote.oldest_open =
            story.overlaps.then(|| self.blocks[height].held().next().map_or(number, |it| it.0));
        for bundle in parts {
            let Some(place) = self.admit(story, number, bundle) else { continue };
            let block = &mut self.blocks[height];
            // A vote can name only the parts of its own round.
            let lender = place.borrowed.as_ref().map(|(lender, _)| &block.places[*lender]);
            vote.lenders[bundle] =
                lender.iter().filter(|it| it.round == number).map(|it| it.bundle).collect();
            block.places.push(place);
            block.link = Some(round.link);
            vote.accepted |= Set::of(bundle);
        }
        self.sent_votes.extend(self.last_vote.replace(vote).filter(|_| story.overlaps));
        if self.blocks[height].mode == Mode::Whole {
            *self = self.cut(story, Mode::Rounds).expect("no single waits while it votes");
        }
    }

    /// The place of the part, if it succeeds whichever way the open parts go, or if one of its `round` lands.
    fn admit(&self, story: &Story, round: usize, bundle: usize) -> Option<Place> {
        let holds = self.holds_for_parts(story);
        let state = holds.over(&*self.values);
        let (effects, borrowed) = match story.run(self.site, bundle, &state) {
            Verdict::Yes(effects) => (effects, None),
            Verdict::Depends(_) if story.has_chains => {
                let (mut credits, none) = (Credits::default(), Effects::default());
                for place in &self.blocks[self.height()].places {
                    let may_lend = place.round == round || story.has(Flaw::LendAcrossRounds);
                    assert!(
                        place.round != round || place.borrowed.is_none(),
                        "a story's round has one borrower"
                    );
                    credits.add(place.held().filter(|_| may_lend).unwrap_or(&none));
                }
                let chained = story.run_chained(self.site, bundle, &credits, &state)?;
                let [lender] = Loan::lenders(&credits.lend(&chained.shortfalls))[..] else {
                    panic!("a story's borrower has one lender")
                };
                let borrowed = (lender as usize, Rc::new(chained.held()));
                (chained.effects, Some(borrowed))
            }
            Verdict::Depends(_) | Verdict::No(_) => return None,
        };
        Some(Place { round, bundle, fate: Fate::Open(Rc::new(effects)), borrowed })
    }

    /// Runs a single as it is saved, if it succeeds whichever way the open parts go, and writes no cell that they use.
    pub(super) fn run_early(&self, story: &Story, single: usize) -> Option<Self> {
        if !story.has_early_singles || !self.has_base(story) || self.blocks[self.height()].mode == Mode::Whole
        {
            return None;
        }
        let counts = |round| {
            !story.has(Flaw::EarlySingleSeesNewestRoundOnly)
                || self.last_vote.is_some_and(|it| it.round == round)
        };
        let (mut holds, values) = (Holds::default(), self.told_values());
        self.blocks.iter().flat_map(Block::held).filter(|it| counts(it.0)).for_each(|(_, it)| holds.hold(it));
        let state = holds.over(&*values);
        let Verdict::Yes(effects) = story.run(self.site, single, &state) else { return None };
        let is_used = |key| state.cell(key).open_read || state.cell(key).open_write.is_some();
        if effects.iter().any(|(key, effect)| matches!(effect, Effect::Write(_)) && is_used(key)) {
            return None;
        }
        let mut next = self.clone();
        next.early.push((single, Rc::new(effects)));
        Some(next)
    }

    /// The entry `Settle`, with what has been decided of the round with this `number`, unless that is no news.
    pub(super) fn settle(&self, story: &Story, number: usize, round: &Round) -> Option<Self> {
        let height = self.blocks.iter().position(|block| block.link == Some(round.link))?;
        let is_decided = |place: &Place| {
            (place.round == number || story.has(Flaw::DecisionWithoutRound))
                && (round.committed | round.void).has(place.bundle)
        };
        self.blocks[height].places.iter().any(|place| place.held().is_some() && is_decided(place)).then(
            || {
                let mut next = self.clone();
                next.release(story, height, round.committed, is_decided);
                next
            },
        )
    }

    /// The entry `End`, for the block at `height`. It settles whatever is still open there. Where rounds overlap it is
    /// as in the nodes: it can only void, and must commit exactly what has landed.
    pub(super) fn end(&mut self, story: &Story, height: usize, end: End) -> Result<(), Promise> {
        let agrees = |place: &Place| {
            end.committed.has(place.bundle) || end.void.has(place.bundle) && place.fate != Fate::Landed
        };
        let places = &self.blocks[height].places;
        let landed = Set::from_iter(places.iter().filter(|it| it.fate == Fate::Landed).map(|it| it.bundle));
        if !places.iter().all(agrees)
            || story.overlaps && landed != end.committed & story.sites[self.site].parts
        {
            return Err(Promise::Settles);
        }
        self.blocks[height].is_ended = true;
        self.release(story, height, if story.overlaps { Set::EMPTY } else { end.committed }, |_| true);
        Ok(())
    }

    /// Lands or drops the open places that are decided, and tries the waiting singles again.
    fn release(&mut self, story: &Story, height: usize, committed: Set, is_decided: impl Fn(&Place) -> bool) {
        for place in self.blocks[height].places.iter_mut().filter(|place| is_decided(place)) {
            let Some(effects) = place.held() else { continue };
            place.fate = if committed.has(place.bundle) {
                apply(Rc::make_mut(&mut self.values), effects);
                Fate::Landed
            } else {
                Fate::Void
            };
        }
        self.run_waiting(story);
    }

    /// The entries `Seal` and `Cut`, unless singles still wait. The next block is of this `mode`.
    pub(super) fn cut(&self, story: &Story, mode: Mode) -> Option<Self> {
        if !self.waiting.is_empty()
            || story.has(Flaw::CutWaitsForRound) && self.open_places().next().is_some()
        {
            return None;
        }
        let mut next = Self { saved: Set::EMPTY, waiting: self.saved, ..self.clone() };
        if story.has(Flaw::SealDropsHolds) {
            next.blocks[self.height()].places.retain(|place| place.held().is_none());
        }
        next.blocks.push(Block { mode, own: self.early_singles().collect(), ..Block::default() });
        (next.values, next.early) = (self.told_values(), Vec::new());
        next.run_waiting(story);
        if story.has(Flaw::HeldAtTheCut) {
            next.fail_waiting();
        }
        Some(next)
    }

    fn run_waiting(&mut self, story: &Story) {
        for single in self.waiting.iter() {
            let verdict = if story.has(Flaw::SingleIgnoresHolds) {
                story.run(self.site, single, &*self.values)
            } else if story.has(Flaw::SingleSpendsOpenCredit) {
                let mut values = Values::clone(&self.values);
                self.open_places().filter_map(Place::held).for_each(|effects| apply(&mut values, effects));
                story.run(self.site, single, &values)
            } else {
                story.run(self.site, single, &self.holds().over(&*self.values))
            };
            match verdict {
                Verdict::Depends(_) => continue,
                Verdict::No(_) => self.failed |= Set::of(single),
                Verdict::Yes(effects) => {
                    // The replay reports an overdraft, which these values could not hold.
                    if matches!(story.run(self.site, single, &*self.values), Verdict::Yes(_)) {
                        apply(Rc::make_mut(&mut self.values), &effects);
                    }
                    self.blocks.last_mut().expect("one is open").own.push(single);
                }
            }
            self.waiting = self.waiting - Set::of(single);
        }
    }

    /// The entry `FailWaiting`, which fixes the own section without them.
    pub(super) fn fail_waiting(&mut self) {
        self.failed |= self.waiting;
        self.failed_as_held |= self.waiting;
        self.waiting = Set::EMPTY;
    }

    /// A new leader has the log, and nothing else.
    pub(super) fn change_leader(&mut self, story: &Story) {
        self.last_vote = self.last_vote.filter(|_| !story.has(Flaw::NewLeaderForgetsVote));
    }
}

pub(super) fn apply(values: &mut Values, effects: &Effects) {
    effects.iter().for_each(|(key, effect)| values.apply(*key, effect.clone()));
}
