//! A round's first half: it reads its ledgers, simulates, and logs what surely succeeds.
//!
//! It does not wait for a late read. The bundles that need it stay *behind*, and go on as a round of their own once it comes.

use std::{collections::BTreeSet, mem};

use sb_group::Response;
use sb_host::Point;
use sb_protocol::{Name, split_round_number};

use super::{
    super::{
        Slot, World,
        copy::Asking,
        draft::{Draft, Lane},
        places::Places,
        simulation::{Linked, Simulation},
    },
    BUSY_PART, MAX_WEIGHT_ON_LEDGER, Round, Rounds,
    patience::Patience,
    questions::{Question, Questions},
    voting::Voting,
};
use crate::{
    BuilderCommand, Link, Opening,
    leader::{Asked, Context},
};

/// A round whose reads are out, or the bundles that it has left behind.
pub(super) struct Reading {
    pub(super) round: Round,
    /// What its ledgers have been asked.
    pub(super) question: Question,
    /// The uptime until which the answers that have come wait for the others, if any have come.
    gathers_until_ms: Option<u64>,
}

impl Reading {
    /// Takes the answer of `ledger`, and says whether it is of use.
    pub(super) fn hear(
        &mut self,
        cx: &Context,
        ledger: Name,
        response: Response,
        patience: &Patience,
    ) -> bool {
        let Round { slot, draft, .. } = &mut self.round;
        let copy = &mut draft.lane(ledger).expect("it was asked in this round").copy;
        let link = cx.core().unended().filter(|link| link.slot() == *slot);
        let is_good = copy.hear(*slot, response)
            && link.zip(copy.base()).is_none_or(|(link, base)| link.fits(ledger, base));
        if !is_good {
            copy.end();
        }
        self.gathers_until_ms.get_or_insert_with(|| cx.host.uptime_ms() + patience.gathering_ms(cx));
        is_good
    }
}

impl Round {
    /// The weight that its deadlines leave time for. A ledger with few parts gets no more time for the others' many.
    pub(super) fn work(&self, cx: &Context, questions: &Questions, question: Question) -> usize {
        let all = (self.weight() + self.draft.check_weight()).max(cx.core().linked_weight());
        let awaited =
            self.drafts().flat_map(|it| &it.lanes).filter(|it| questions.awaits(question, it.copy.ledger));
        // A lane's work leaves out the bundles that have rested.
        awaited.map(Lane::work).max().filter(|_| !self.has_rested).map_or(all, |own| all.min(BUSY_PART * own))
    }
}

impl Slot {
    /// Begins a round with the next draft. Only the ledgers on which it has parts hear of it.
    pub(super) fn begin_round(&mut self, world: &mut World, rounds: &mut Rounds, is_review: bool) {
        let (slot, begun_ms) = (world.cx.slot(), world.cx.host.uptime_ms());
        let whole = rounds.is_whole().then(|| self.deadlines(world, rounds));
        rounds.whole.deadlines = whole;
        let mut round = Round {
            slot,
            draft: mem::take(&mut rounds.next),
            begun_ms,
            is_new: true,
            is_review,
            runs_alone: whole.is_some() || self.next_runs_alone(rounds),
            has_rested: rounds.rested.take().is_some_and(|weight| weight > 0),
            whole,
            ..Round::default()
        };
        rounds.contention.begin(round.draft.weight);
        rounds.tickets += 1;
        let (World { cx, ledgers, .. }, question) = (world, Question::Read(rounds.tickets));
        // No bundle fails on the answers alone, and the true leader refuses an offer on a false base. But that would
        // cost a whole round its slot.
        let unconfirmed = whole.is_none() || !cx.network.confirms_bases(round.draft.weight);
        let close_ms = whole.map_or(0, |it| it.extra_ms);
        for Lane { copy, load, .. } in round.draft.lanes.iter_mut().filter(|it| it.copy.has_parts()) {
            let asking = Asking { slot, close_ms, unconfirmed, order: &self.check_order };
            // A check may have time for only the first in line, and in format 11 a ledger keeps few reads waiting.
            let is_busy =
                (copy.gives_verdicts || !rounds.overlaps(cx)) && rounds.questions.is_reading(copy.ledger);
            if is_busy || !rounds.is_up(&self.liveness, cx, ledgers, copy.ledger) {
                copy.end();
            } else {
                let call = ledgers.call(cx.host, copy.ledger, copy.ask(asking), Asked::Round(question));
                rounds.questions.ask(cx, (copy.ledger, question), call, load.total());
            }
        }
        rounds.begun = Rounds::beat(cx);
        let next_ms = rounds.next_round_ms(cx, ledgers).unwrap_or(cx.network.slot_ms);
        rounds.due_ms = cx.uptime_at(slot, next_ms);
        rounds.reading.push(Reading { round, question, gathers_until_ms: None });
    }

    /// Goes on with all that has been read, the oldest first. Returns when to look again.
    pub(super) fn await_reads(&mut self, world: &mut World, rounds: &mut Rounds) -> u64 {
        let (mut wake_ms, mut at, mut entry) = (u64::MAX, 0, None);
        while at < rounds.reading.len() {
            // The others stay where a simulation looks for lenders.
            let mut reading = rounds.reading.remove(at);
            let (until_ms, read) = match reading.round.runs_alone {
                true => self.await_all_reads(world, rounds, &mut reading),
                false => rounds.take_what_is_read(world, &mut reading),
            };
            if let Some(until_ms) = until_ms {
                rounds.reading.insert(at, reading);
                (wake_ms, at) = (wake_ms.min(until_ms), at + 1);
            }
            if let Some(round) = read {
                world.cx.host.observe("round_read_ms", world.cx.host.uptime_ms() - round.begun_ms);
                if let Some((round, opening)) = self.simulate_round(world, rounds, round) {
                    rounds.add_to_entry(world.cx, &mut entry, round, opening);
                }
            }
        }
        rounds.propose(world.cx, entry);
        let oldest_ms = rounds.reading.first().map_or(u64::MAX, |it| it.round.begun_ms);
        while let Some((_, round)) = rounds.decided.pop_front_if(|(decided_ms, _)| *decided_ms < oldest_ms) {
            // It has the last references to the bundles that have ended.
            world.cx.discard(round.drafts().map(|it| it.bundles.len()).sum(), round);
        }
        wake_ms
    }

    /// For a round that runs alone. Returns when to look again if it still waits, or else the round unless it is too late.
    fn await_all_reads(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        reading: &mut Reading,
    ) -> (Option<u64>, Option<Round>) {
        let (Reading { round, question, .. }, cx) = (&*reading, &*world.cx);
        let (question, questions) = (*question, &rounds.questions);
        let is_in_time = match round.whole {
            Some(_) => round.slot <= cx.slot() + 1,
            None => rounds.patience.may_be_in_time(cx, (round.slot, round.begun_ms), 0),
        };
        let until_ms = match round.whole {
            Some(deadlines) => self.whole_reads_end_ms(world, rounds, reading, deadlines),
            None => questions.awaits_any(question).then(|| {
                let work = || round.work(cx, questions, question);
                rounds.patience.deadline_ms(cx, (questions, question, round.begun_ms), work, || true)
            }),
        };
        if is_in_time && until_ms.is_some_and(|it| cx.host.uptime_ms() < it) {
            return (until_ms, None);
        }
        let (late, round) =
            (rounds.questions.stop_waiting(world.ledgers, question, true), mem::take(&mut reading.round));
        if round.whole.is_some() {
            self.end_whole_reads(world.cx, &mut rounds.whole, &round.draft, &late);
        } else if !is_in_time {
            rounds.give_up(world.cx, &round);
            return (None, None);
        }
        (None, Some(round))
    }

    /// Returns the `round` with what surely succeeds of it, if anything does.
    fn simulate_round(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        mut round: Round,
    ) -> Option<(Round, Opening)> {
        let Round { slot, draft, whole, .. } = &mut round;
        rounds.line.carts.review(world.cx.core(), draft);
        self.claims.review(world.cx, draft, |it| rounds.patience.slow_voters(world.cx, it.into_iter()));
        let arrivals = whole.is_none().then_some(&rounds.line.arrivals);
        let leave = self.leave(world, *slot, (&rounds.line.carts, arrivals));
        let places = Places::before(draft, rounds.reading.iter().map(|it| &it.round.draft));
        let (mut simulation, Linked { plain, chained }) = Simulation::run(draft, places, &leave);
        chained.iter().for_each(|_| world.cx.host.reach(Point::Chained));
        let has_linked = plain.len() + chained.len() > 0;
        let opening = Opening { slot: *slot, turns: plain, chained, bases: draft.bases() };
        if has_linked {
            // A look for the last round's last tries must not meet this round's holds.
            self.cancel_looks(world.ledgers);
        }
        for lane in draft.lanes.iter_mut().filter(|lane| lane.is_used) {
            world.cx.settings.known_cells.note(lane.copy.ledger, mem::take(&mut lane.copy.cells_to_guess));
            rounds.shares.entry(lane.copy.ledger).or_default().weight += lane.load.total();
        }
        self.end_checks(world, draft, u64::MAX, rounds.line.next_turn());
        if simulation.rest(draft).next().is_some() && !rounds.next.bundles.is_empty() {
            rounds.redraft(world.cx);
        }
        if round.whole.is_none() {
            self.claims.note(world.cx, &round.draft, &simulation);
        }
        self.sort_the_rest(world, rounds, &round, &mut simulation);
        if round.whole.is_some() {
            self.end_whole_simulation(world, &mut rounds.whole, &round.draft, &simulation);
        }
        rounds.line.renew();
        round.proposed_ms = world.cx.host.uptime_ms();
        has_linked.then_some((round, opening))
    }

    /// The entry of the first round in line has been applied, and has opened the one with this `number`, if any.
    pub(crate) fn round_logged(&mut self, world: &mut World, number: Option<u64>) {
        let rounds = &mut self.rounds;
        let round = rounds.logging.pop_front().expect("this leader has proposed it");
        let logged = number.and_then(|number| world.cx.core().recent(number));
        let offered = BTreeSet::from_iter(logged.into_iter().flat_map(Link::awaited_ledgers));
        if round.whole.is_some() {
            rounds.whole.pass(world, |ledger| offered.contains(&ledger));
        }
        let cx = &mut *world.cx;
        // Its bundles may have been cancelled, or rounds may have been switched off.
        let Some(number) = number else { return rounds.give_up(cx, &round) };
        let is_first = split_round_number(number).is_none_or(|(_, index)| index == 0);
        cx.host.reach(if is_first { Point::AfterOpen } else { Point::AfterBatch });
        if round.is_new && rounds.overlaps(cx) {
            rounds.length.note(cx.host.uptime_ms() - round.begun_ms);
        }
        let slow = rounds.patience.slow_voters(cx, offered.iter().copied());
        if round.whole.is_none() {
            // A ledger whose parts all await a slow one has nothing to settle soon.
            let quick = cx.core().recent(number).expect("it is open").ledgers_apart_from(&slow).collect();
            let within_ms = 2 * (rounds.patience.young_ms(cx) + rounds.patience.commit_ms());
            rounds.contention.expect(cx, number, quick, within_ms);
        }
        let voting = Voting::new(cx, number, Some(round.proposed_ms), slow);
        rounds.open.insert(number, (round, voting));
    }
}

impl Rounds {
    /// Takes out of the `reading` the bundles that are to be simulated now, as a round. Returns when to look again if any
    /// are left behind, and that round if there is one.
    fn take_what_is_read(
        &mut self,
        World { cx, ledgers, .. }: &mut World,
        Reading { round, question, gathers_until_ms }: &mut Reading,
    ) -> (Option<u64>, Option<Round>) {
        let (now_ms, question, start) = (cx.host.uptime_ms(), *question, (round.slot, round.begun_ms));
        if !self.patience.may_be_in_time(cx, start, 0) {
            let is_silent = now_ms > round.begun_ms + cx.network.slot_ms * 3 / 4;
            let silent = self.questions.stop_waiting(ledgers, question, is_silent);
            // Those of a silent ledger cannot be linked, but what their other ledgers have shown may fail them.
            let is_silent = Vec::from_iter(
                round.draft.lanes.iter().map(|it| is_silent && silent.contains(&it.copy.ledger)),
            );
            let draft = round.draft.split_off(&is_silent);
            self.give_up(cx, round);
            return (
                None,
                (!draft.bundles.is_empty()).then_some(Round {
                    draft,
                    joined: Vec::new(),
                    is_review: false,
                    ..*round
                }),
            );
        }
        let awaits_any = self.questions.awaits_any(question);
        if awaits_any {
            let Some(until_ms) = *gathers_until_ms else {
                let new_until_ms = round.is_new.then(|| round.begun_ms + self.patience.gathering_ms(cx));
                let new_until_ms = new_until_ms.filter(|&it| now_ms < it);
                round.is_new = new_until_ms.is_some();
                return (Some(new_until_ms.unwrap_or(u64::MAX)), None);
            };
            let may_come = |ledger| round.begun_ms + self.patience.steady_read_ms(cx, ledger) <= until_ms;
            if now_ms < until_ms && self.questions.awaited(question).any(may_come) {
                return (Some(until_ms), None);
            }
        }
        if !self.may_log(cx) {
            return (Some(u64::MAX), None);
        }
        let is_awaited = |it: &Lane| self.questions.awaits(question, it.copy.ledger);
        let is_awaited = Vec::from_iter(round.draft.lanes.iter().map(is_awaited));
        let (is_new, behind_ms) = (mem::take(&mut round.is_new), awaits_any.then_some(u64::MAX));
        *gathers_until_ms = None;
        if awaits_any && round.draft.bundles.iter().all(|it| it.is_on(&is_awaited)) {
            return (behind_ms, None);
        }
        let behind = if awaits_any { round.draft.split_off(&is_awaited) } else { Draft::default() };
        let (draft, is_review) = (mem::replace(&mut round.draft, behind), mem::take(&mut round.is_review));
        let read = Round { draft, joined: Vec::new(), is_new, is_review, ..*round };
        let live = read.draft.lanes.iter().filter(|it| it.copy.is_live());
        let away_ms = live.filter(|_| !is_new).map(|it| ledgers.least_delay_ms(it.copy.ledger)).max();
        if !self.patience.may_be_in_time(cx, start, away_ms.unwrap_or(0)) {
            self.give_up(cx, &read);
            return (behind_ms, None);
        }
        (behind_ms, Some(read))
    }

    /// Has the `opening` of a simulated `round` share this turn's `entry`, or else be the next. Many reads are answered at
    /// once when a slow cut ends, and a round costs each of its ledgers a vote.
    fn add_to_entry(
        &mut self,
        cx: &mut Context,
        entry: &mut Option<Opening>,
        round: Round,
        opening: Opening,
    ) {
        let fits = |(entry, last): &(&mut Opening, &mut Round)| {
            entry.slot == opening.slot
                && last.weight() + round.weight() <= MAX_WEIGHT_ON_LEDGER
                && opening
                    .bases
                    .iter()
                    .all(|(ledger, base)| entry.bases.get(ledger).is_none_or(|it| it == base))
        };
        let Some((entry, last)) = entry.as_mut().zip(self.logging.back_mut()).filter(fits) else {
            self.propose(cx, entry.replace(opening));
            return self.logging.push_back(round);
        };
        entry.turns.extend(opening.turns);
        entry.chained.extend(opening.chained);
        entry.bases.extend(opening.bases);
        (last.is_new, last.begun_ms) = (last.is_new || round.is_new, round.begun_ms);
        last.joined.push(round.draft);
    }

    fn propose(&self, cx: &mut Context, entry: Option<Opening>) {
        let command = if self.is_whole() { BuilderCommand::Open } else { BuilderCommand::Round };
        if let Some(opening) = entry {
            cx.propose(command(opening));
        }
    }

    /// Has all bundles of a `round` that has come to nothing be tried again.
    fn give_up(&mut self, cx: &Context, round: &Round) {
        self.redraft(cx);
        round.drafts().flat_map(|it| &it.bundles).for_each(|it| self.line.retry(cx, &it.id));
        self.line.renew();
    }
}
