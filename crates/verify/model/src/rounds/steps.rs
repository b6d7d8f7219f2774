//! All that can happen next.

use std::rc::Rc;

use super::{
    Flaw, Mode, Story,
    builder::Builder,
    ledger::{Ledger, Vote},
    set::Set,
    story::Bounds,
};
use crate::{Promise, scenario::Stance};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct World {
    pub(super) builder: Rc<Builder>,
    pub(super) ledgers: Vec<Rc<Ledger>>,
}

/// One entry of one log, or a change in a leader's memory. A healthy network takes the earliest that it can.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Event {
    LedgerSettles {
        ledger: usize,
        round: usize,
    },
    LedgerHearsEnd {
        ledger: usize,
        link: usize,
    },
    /// With `stance` 0 it takes the round as offered.
    LedgerVotes {
        ledger: usize,
        round: usize,
        stance: usize,
    },
    BuilderCounts {
        ledger: usize,
        round: usize,
        accepted: Set,
    },
    BuilderFails {
        bundle: usize,
    },
    BuilderReadsFailure {
        ledger: usize,
        bundle: usize,
    },
    BuilderOpensRound {
        bundles: Set,
        mode: Mode,
    },
    BuilderEnds,
    BuilderForgets {
        link: usize,
    },
    LedgerCuts {
        ledger: usize,
        mode: Mode,
    },
    BuilderGivesUp {
        round: usize,
    },
    LedgerFailsWaiting {
        ledger: usize,
    },
    LedgerSaves {
        ledger: usize,
        single: usize,
    },
    LedgerRunsEarly {
        ledger: usize,
        single: usize,
    },
    BuilderChangesLeader,
    LedgerChangesLeader {
        ledger: usize,
    },
}

impl Event {
    /// Whether it can happen while the ledger `own` hears nobody, or nobody but the builder.
    pub(super) fn needs_only(self, own: usize, with_builder: bool) -> bool {
        match self {
            Self::LedgerCuts { ledger, .. }
            | Self::LedgerRunsEarly { ledger, .. }
            | Self::LedgerFailsWaiting { ledger }
            | Self::LedgerSaves { ledger, .. }
            | Self::LedgerChangesLeader { ledger } => ledger == own,
            Self::LedgerSettles { ledger, .. }
            | Self::LedgerHearsEnd { ledger, .. }
            | Self::LedgerVotes { ledger, .. }
            | Self::BuilderCounts { ledger, .. }
            | Self::BuilderReadsFailure { ledger, .. } => ledger == own && with_builder,
            Self::BuilderFails { .. }
            | Self::BuilderEnds
            | Self::BuilderGivesUp { .. }
            | Self::BuilderChangesLeader => with_builder,
            Self::BuilderOpensRound { .. } | Self::BuilderForgets { .. } => false,
        }
    }

    /// Whether it cannot happen while `ledger` is frozen.
    pub(super) fn needs(self, story: &Story, ledger: usize) -> bool {
        match self {
            Self::BuilderOpensRound { bundles, .. } => story.ledgers_of(bundles).has(ledger),
            Self::BuilderFails { .. }
            | Self::BuilderEnds
            | Self::BuilderGivesUp { .. }
            | Self::BuilderChangesLeader => false,
            _ => self.needs_only(ledger, true),
        }
    }
}

/// Why a step happens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// Healthy nodes keep trying until it has.
    Owed,
    /// Something has taken too long.
    Deadline,
    /// It need never happen: a late message, a policy's whim, a client or a crash.
    Chance,
}

impl Cause {
    fn owed_if(is_owed: bool) -> Self {
        if is_owed { Self::Owed } else { Self::Chance }
    }
}

pub(super) struct Step {
    pub(super) event: Event,
    pub(super) cause: Cause,
    pub(super) next: Result<World, Promise>,
}

/// Gathers the steps from one state.
struct Steps<'a> {
    story: &'a Story,
    bounds: Bounds,
    world: &'a World,
    found: Vec<Step>,
}

impl World {
    pub(super) fn new(story: &Story) -> Self {
        let ledgers = (0..story.sites.len()).map(|site| Rc::new(Ledger::new(story, site))).collect();
        Self { builder: Rc::default(), ledgers }
    }

    pub(super) fn steps(&self, story: &Story, bounds: Bounds) -> Vec<Step> {
        let mut steps = Steps { story, bounds, world: self, found: Vec::new() };
        steps.of_builder();
        for ledger in 0..self.ledgers.len() {
            steps.of_ledger(ledger);
            steps.messages_for(ledger);
            steps.answers_of(ledger);
        }
        steps.found
    }
}

fn changed<T: Clone>(old: &T, change: impl FnOnce(&mut T)) -> Option<T> {
    let mut new = old.clone();
    change(&mut new);
    Some(new)
}

impl Steps<'_> {
    fn builder(&mut self, event: Event, cause: Cause, next: Option<Builder>) {
        let world = |next| World { builder: Rc::new(next), ..self.world.clone() };
        self.found.extend(next.map(|next| Step { event, cause, next: Ok(world(next)) }));
    }

    fn ledger(&mut self, ledger: usize, event: Event, cause: Cause, next: Option<Ledger>) {
        let world = next.and_then(|next| changed(self.world, |world| world.ledgers[ledger] = Rc::new(next)));
        self.found.extend(world.map(|world| Step { event, cause, next: Ok(world) }));
    }

    /// Those that a new link or block may have. A healthy network has rounds.
    fn modes(&self) -> impl Iterator<Item = (Mode, Cause)> + use<> {
        let whole = self.story.first_mode.map(|_| (Mode::Whole, Cause::Chance));
        [(Mode::Rounds, Cause::Owed)].into_iter().chain(whole)
    }

    fn of_builder(&mut self) {
        let (story, builder) = (self.story, &*self.world.builder);
        let may_open = builder.rounds.len() < self.bounds.rounds;
        for bundles in builder.pending(story).subsets().filter(|_| may_open) {
            for (mode, cause) in self.modes() {
                self.builder(
                    Event::BuilderOpensRound { bundles, mode },
                    cause,
                    self.open_round(bundles, mode),
                );
            }
        }
        for round in (builder.first_resumed..builder.rounds.len())
            .filter(|&round| !builder.rounds[round].undecided().is_empty())
        {
            self.builder(
                Event::BuilderGivesUp { round },
                Cause::Deadline,
                changed(builder, |it| it.close(story, round)),
            );
        }
        for bundle in builder.losers.iter() {
            self.builder(Event::BuilderFails { bundle }, Cause::Owed, builder.fail(story, bundle));
        }
        self.builder(Event::BuilderEnds, Cause::Owed, builder.end(story));
        for link in 0..builder.links.len() {
            let next =
                changed(builder, |it| it.links[link].is_forgotten = true).filter(|_| self.may_forget(link));
            self.builder(Event::BuilderForgets { link }, Cause::Owed, next);
        }
        self.builder(
            Event::BuilderChangesLeader,
            Cause::Chance,
            changed(builder, |it| it.change_leader(story)),
        );
    }

    /// A read that is out of date is the same as one after which its ledger moves on. So this one is fresh.
    fn open_round(&self, bundles: Set, mode: Mode) -> Option<Builder> {
        let (story, mut heights, mut slot) = (self.story, [None; 3], None);
        for ledger in story.ledgers_of(bundles).iter() {
            let (own, height) = (&self.world.ledgers[ledger], self.world.ledgers[ledger].height());
            let is_in_slot = *slot.get_or_insert(story.slot_at(height)) == story.slot_at(height);
            if !own.has_base(story) || !is_in_slot || height >= self.bounds.blocks {
                return None;
            }
            heights[ledger] = Some(height);
        }
        self.world.builder.open(story, bundles, (slot?, mode), heights)
    }

    /// Whether the link has ended, and each ledger that it was offered to has sealed, and does not list it.
    fn may_forget(&self, number: usize) -> bool {
        let link = &self.world.builder.links[number];
        let is_done = |(own, pinned): (&Rc<Ledger>, Option<usize>)| {
            let has_sealed = pinned.is_none_or(|height| height < own.height());
            (has_sealed || self.story.has(Flaw::ForgetLinkBeforeSeals)) && !own.lists(self.story, number)
        };
        link.end.is_some() && !link.is_forgotten && self.world.ledgers.iter().zip(link.heights).all(is_done)
    }

    /// What a ledger does by itself.
    fn of_ledger(&mut self, ledger: usize) {
        let (story, own) = (self.story, &*self.world.ledgers[ledger]);
        if own.height() < self.bounds.blocks {
            let takes_links = own.height() + 1 < self.bounds.blocks;
            for (mode, cause) in self.modes().filter(|&(mode, _)| takes_links || mode == Mode::Rounds) {
                self.ledger(ledger, Event::LedgerCuts { ledger, mode }, cause, own.cut(story, mode));
            }
            let sent = own.saved | own.waiting | own.failed | own.landed_singles();
            for single in (story.sites[ledger].singles - sent).iter() {
                let next = changed(own, |it| it.saved |= Set::of(single));
                self.ledger(ledger, Event::LedgerSaves { ledger, single }, Cause::Chance, next);
                self.ledger(
                    ledger,
                    Event::LedgerRunsEarly { ledger, single },
                    Cause::Chance,
                    own.run_early(story, single),
                );
            }
        }
        if !own.waiting.is_empty() {
            let next = changed(own, Ledger::fail_waiting);
            self.ledger(ledger, Event::LedgerFailsWaiting { ledger }, Cause::Deadline, next);
        }
        let next = changed(own, |it| it.change_leader(story)).filter(|next| next != own);
        self.ledger(ledger, Event::LedgerChangesLeader { ledger }, Cause::Chance, next);
    }

    /// The builder repeats the open rounds' offers. It repeats the decisions of a link that a ledger lists, or once
    /// the link has ended only its `End`. Anything else is a late copy.
    fn messages_for(&mut self, ledger: usize) {
        let (story, builder, own) = (self.story, &*self.world.builder, &*self.world.ledgers[ledger]);
        let site = &story.sites[ledger];
        for (round, offered) in builder.rounds.iter().enumerate().filter(|it| it.1.bundles.meets(site.parts))
        {
            if own.has_base(story)
                && own.has_room_for(story, round, offered, builder.links[offered.link].mode)
            {
                let stances = [Stance::AsOffered].into_iter().chain(site.stances.iter().copied());
                for (stance, policy) in stances.enumerate() {
                    let is_awaited = offered.undecided().meets(site.parts)
                        && !offered.heard.has(ledger)
                        && own.last_vote.is_none_or(|vote| vote.round != round);
                    let next = changed(own, |it| it.vote(story, round, offered, policy));
                    let cause = Cause::owed_if(stance == 0 && is_awaited);
                    self.ledger(ledger, Event::LedgerVotes { ledger, round, stance }, cause, next);
                }
            }
            let cause =
                Cause::owed_if(builder.links[offered.link].end.is_none() && own.lists(story, offered.link));
            self.ledger(
                ledger,
                Event::LedgerSettles { ledger, round },
                cause,
                own.settle(story, round, offered)
                    .filter(|_| !(story.has(Flaw::NoInstalments) && offered.undecided().meets(site.parts))),
            );
        }
        for (height, block) in own.blocks.iter().enumerate().filter(|(_, block)| !block.is_ended) {
            let Some((link, end)) = block.link.and_then(|link| Some((link, builder.links[link].end?))) else {
                continue;
            };
            let mut next = self.world.clone();
            let hearer = Rc::make_mut(&mut next.ledgers[ledger]);
            // The end comes with the decisions that the ledger's votes say it may lack.
            let lacking = builder.rounds.iter().enumerate().skip(builder.links[link].oldest_open[ledger]);
            for (number, round) in lacking.filter(|(_, round)| story.overlaps && round.link == link) {
                if let Some(settled) = hearer.settle(story, number, round) {
                    *hearer = settled;
                }
            }
            let heard = hearer.end(story, height, end);
            self.found.push(Step {
                event: Event::LedgerHearsEnd { ledger, link },
                cause: Cause::owed_if(!builder.links[link].is_forgotten && own.lists(story, link)),
                next: heard.map(|()| next),
            });
        }
    }

    /// A ledger answers an offer with its vote, however often it is asked, or else says that it has missed the round.
    /// Where rounds overlap it may say that of a round that it holds, and the vote itself may still arrive.
    fn answers_of(&mut self, ledger: usize) {
        let (story, builder, own) = (self.story, &*self.world.builder, &*self.world.ledgers[ledger]);
        let parts = story.sites[ledger].parts;
        for (round, offered) in builder.rounds.iter().enumerate().skip(builder.first_resumed) {
            if !offered.undecided().meets(parts) || offered.heard.has(ledger) {
                continue;
            }
            let missed = (!own.has_room_for(story, round, offered, builder.links[offered.link].mode))
                .then(|| Vote { round, ..Vote::default() });
            let answer = own.last_vote.filter(|vote| vote.round == round).or(missed);
            let late = own.sent_votes.iter().filter(|vote| vote.round == round);
            for (vote, cause) in
                answer.map(|it| (it, Cause::Owed)).into_iter().chain(late.map(|&it| (it, Cause::Chance)))
            {
                let event = Event::BuilderCounts { ledger, round, accepted: vote.accepted };
                self.builder(event, cause, changed(builder, |it| it.count(story, ledger, vote)));
            }
        }
        for bundle in (builder.pending(story) & parts).iter() {
            let is_free = !(builder.undecided() | builder.losers).has(bundle);
            // The ledger may not hold that bundle yet, and so cannot show its credit.
            let awaits_credit = story.overlaps
                && !story.has(Flaw::FailBeforeOpenRoundsCredit)
                && builder.undecided().iter().any(|payer| story.pays(ledger, payer, bundle));
            if is_free && !awaits_credit && own.has_base(story) && own.shows_failure(story, bundle) {
                let next = changed(builder, |it| it.losers |= Set::of(bundle));
                self.builder(Event::BuilderReadsFailure { ledger, bundle }, Cause::Owed, next);
            }
        }
    }
}
