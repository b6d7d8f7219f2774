//! A round's first half: it reads its ledgers, simulates, and logs what surely succeeds.

use std::mem;

use sb_group::Response;
use sb_host::Point;
use sb_protocol::{Name, split_round_number};

use super::{
    super::{
        Slot, World,
        copy::Asking,
        draft::{Draft, Lane},
        simulation::{Linked, Simulation},
    },
    BUSY_PART, MAX_REFUSALS, Round, Rounds, Stage,
    patience::{Patience, Question},
    voting::Voting,
};
use crate::{
    BuilderCommand, Link, Opening,
    leader::{Asked, Context},
};

/// Takes the answer of `ledger` to the round's read, and says whether it is of use.
pub(super) fn hear(cx: &Context, round: &mut Round, ledger: Name, response: Response) -> bool {
    let copy = &mut round.draft.lane(ledger).expect("it was asked in this round").copy;
    let link = cx.core().unended().filter(|link| link.slot() == round.slot);
    let is_good = copy.hear(round.slot, response)
        && link.zip(copy.base()).is_none_or(|(link, base)| link.fits(ledger, base));
    if !is_good {
        copy.end();
    }
    is_good
}

impl Round {
    /// The weight that its deadlines leave time for. A ledger with few parts gets no more time for the others' many.
    pub(super) fn work(&self, cx: &Context, patience: &Patience) -> usize {
        let all = (self.draft.weight + self.draft.check_weight()).max(cx.core().linked_weight());
        let awaited = self.draft.lanes.iter().filter(|it| patience.awaits(it.copy.ledger));
        // A lane's work leaves out the bundles that have rested.
        awaited.map(Lane::work).max().filter(|_| !self.has_rested).map_or(all, |own| all.min(BUSY_PART * own))
    }
}

impl Slot {
    /// Begins a round with the next draft.
    pub(super) fn begin_round(&mut self, world: &mut World, rounds: &mut Rounds, is_review: bool) {
        let (slot, begun_ms) = (world.cx.slot(), world.cx.host.uptime_ms());
        let whole = rounds.is_whole().then(|| self.deadlines(world, rounds));
        rounds.whole.deadlines = whole;
        let mut round = Round {
            slot,
            draft: mem::take(&mut rounds.next),
            begun_ms,
            is_review,
            has_rested: rounds.rested.take().is_some_and(|weight| weight > 0),
            whole,
            ..Round::default()
        };
        self.read(world, rounds, &mut round);
        rounds.begun = Rounds::beat(world.cx);
        let next_ms = rounds.next_round_ms(world.cx, world.ledgers).unwrap_or(world.cx.network.slot_ms);
        rounds.due_ms = world.cx.uptime_at(slot, next_ms);
        rounds.enter(Stage::Reading(round));
    }

    /// Asks the ledgers on which the `round` has parts about those that are new. No other ledger hears of the round.
    fn read(&mut self, World { cx, ledgers, .. }: &mut World, rounds: &mut Rounds, round: &mut Round) {
        round.asked_ms = cx.host.uptime_ms();
        // No bundle fails on the answers alone, and the true leader refuses an offer on a false base. But that would
        // cost a whole round its slot.
        let unconfirmed = round.whole.is_none() || !cx.network.confirms_bases(round.draft.weight);
        let waits_for_all = round.whole.is_some() || round.has_rested;
        let left_out = if waits_for_all { Vec::new() } else { rounds.left_out(cx, &round.draft) };
        for copy in round.draft.lanes.iter_mut().map(|lane| &mut lane.copy).filter(|it| it.has_parts()) {
            let close_ms = round.whole.map_or(0, |it| it.extra_ms);
            let asking =
                Asking { slot: round.slot, close_ms, unconfirmed, linked: 0, order: &self.check_order };
            if copy.base().is_none()
                && (left_out.contains(&copy.ledger)
                    || !rounds.is_up(&self.liveness, cx, ledgers, copy.ledger))
            {
                copy.end();
            } else if let Some(request) = copy.ask(asking) {
                let call = ledgers.call(cx.host, copy.ledger, request, Asked::Round);
                rounds.patience.ask(cx, copy.ledger, Question::Read, call);
            }
        }
        for ledger in rounds.patience.slow_ledgers(cx) {
            rounds.shares.entry(ledger).or_default().refusals = MAX_REFUSALS;
            round.has_slow_ledger = true;
        }
        rounds.stragglers.note_progress(cx);
    }

    /// Adds what has come since the `round` began, and reads for that too.
    fn top_up(&mut self, world: &mut World, rounds: &mut Rounds, round: &mut Round) {
        rounds.line.renew();
        self.draft_round(world, rounds, &mut round.draft, true);
        self.read(world, rounds, round);
    }

    /// Goes on with the round once its reads are over. Returns its next stage, and when to look again.
    pub(super) fn await_round_reads(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        mut round: Round,
    ) -> (Stage, u64) {
        if let Some(deadlines) = round.whole {
            let until_ms = self.whole_reads_end_ms(world, rounds, &round, deadlines);
            let has_time_gone_back = round.slot > world.cx.slot() + 1;
            if let Some(until_ms) =
                until_ms.filter(|&it| world.cx.host.uptime_ms() < it && !has_time_gone_back)
            {
                return (Stage::Reading(round), until_ms);
            }
            self.end_whole_reads(world.cx, &mut rounds.whole, &round.draft, &rounds.patience.stop_waiting());
            let read_ms = world.cx.host.uptime_ms() - round.begun_ms;
            world.cx.host.observe("round_read_ms", read_ms);
            return (self.simulate_round(world, rounds, round), u64::MAX);
        }
        let (cx, Draft { bundles, lanes, .. }) = (&mut *world.cx, &round.draft);
        let is_too_late =
            !rounds.patience.may_be_in_time(cx, round.slot, round.begun_ms) || round.slot > cx.slot() + 1;
        if rounds.patience.awaits_any() && !is_too_late {
            // Little is lost by giving up a read, so a bundle that is not yet drafted is reason enough.
            let is_in_the_way = || {
                bundles.iter().any(|it| it.is_known(lanes))
                    || cx
                        .core()
                        .free_from(rounds.line.next_turn())
                        .any(|(_, it)| !it.ledgers().iter().any(|&ledger| rounds.patience.awaits(ledger)))
            };
            let asked = (Question::Read, round.asked_ms);
            let deadline_ms =
                rounds.patience.deadline_ms(cx, asked, round.work(cx, &rounds.patience), is_in_the_way);
            let until_ms =
                if round.has_rested { deadline_ms } else { deadline_ms.min(rounds.go_on_ms(cx, &round)) };
            if cx.host.uptime_ms() < until_ms {
                return (Stage::Reading(round), until_ms);
            }
        }
        let late = rounds.patience.stop_waiting();
        // One that is late for a second read has answered the first, but can be asked nothing more.
        late.iter().for_each(|&ledger| round.draft.lane(ledger).into_iter().for_each(|it| it.copy.end()));
        let all_answered = late.is_empty();
        let read_ms = cx.host.uptime_ms() - round.begun_ms;
        // A second check would not count the parts of the first.
        let may_grow =
            all_answered && !is_too_late && round.asked_ms == round.begun_ms && !round.draft.has_checks();
        if may_grow && rounds.patience.is_worth_another_read(cx, read_ms) {
            self.top_up(world, rounds, &mut round);
            return (Stage::Reading(round), 0);
        }
        cx.host.observe("round_read_ms", read_ms);
        if is_too_late {
            rounds.give_up(cx, &round);
            return (Stage::Between, u64::MAX);
        }
        rounds.stragglers.count(&round.draft);
        (self.simulate_round(world, rounds, round), u64::MAX)
    }

    /// Returns the next stage.
    fn simulate_round(&mut self, world: &mut World, rounds: &mut Rounds, mut round: Round) -> Stage {
        let Round { slot, draft, whole, .. } = &mut round;
        let leave = self.leave(world, *slot);
        let (mut simulation, Linked { plain, chained }) = Simulation::run(draft, &leave);
        let has_linked = plain.len() + chained.len() > 0;
        if has_linked {
            chained.iter().for_each(|_| world.cx.host.reach(Point::Chained));
            let opening = Opening { slot: *slot, turns: plain, chained, bases: draft.bases() };
            world.cx.propose(match whole {
                Some(_) => BuilderCommand::Open(opening),
                None => BuilderCommand::Round(opening),
            });
            // A look for the last round's last tries must not meet this round's holds.
            self.cancel_looks(world.ledgers);
        }
        for lane in draft.lanes.iter_mut().filter(|lane| lane.is_used) {
            world.cx.settings.known_cells.note(lane.copy.ledger, mem::take(&mut lane.copy.cells_to_guess));
            rounds.shares.entry(lane.copy.ledger).or_default().weight += lane.load.total();
        }
        self.end_checks(world, draft, u64::MAX, rounds.line.next_turn());
        self.sort_the_rest(world, rounds, &round, &mut simulation);
        if round.whole.is_some() {
            self.end_whole_simulation(world, &mut rounds.whole, &round.draft, &simulation);
        }
        rounds.line.renew();
        if !has_linked {
            return Stage::Between;
        }
        let checked = round.draft.lanes.iter().filter(|it| it.is_used && it.copy.gives_verdicts);
        rounds.last_checked = checked.map(|it| it.copy.ledger).collect();
        round.proposed_ms = world.cx.host.uptime_ms();
        Stage::Logging(round)
    }

    /// The round's entry has been applied.
    pub(crate) fn round_logged(&mut self, world: &mut World) {
        let rounds = &mut self.rounds;
        let Stage::Logging(round) = mem::take(&mut rounds.stage) else {
            unreachable!("a leader logs one round at a time");
        };
        // Its bundles may have been cancelled, or rounds may have been switched off.
        if round.whole.is_some() {
            let offered =
                Vec::from_iter(world.cx.core().undecided().into_iter().flat_map(Link::awaited_ledgers));
            rounds.whole.pass(world, |ledger| offered.binary_search(&ledger).is_ok());
        }
        let cx = &mut *world.cx;
        let Some(number) = cx.core().undecided().map(|it| it.number) else {
            return rounds.give_up(cx, &round);
        };
        let is_first = split_round_number(number).is_none_or(|(_, index)| index == 0);
        cx.host.reach(if is_first { Point::AfterOpen } else { Point::AfterBatch });
        let voting = Voting::new(cx, number, Some(round.proposed_ms));
        rounds.enter(Stage::Voting(round, voting));
    }
}

impl Rounds {
    /// Has all bundles of a `round` that has come to nothing be tried again.
    fn give_up(&mut self, cx: &Context, round: &Round) {
        self.redraft(cx);
        round.draft.bundles.iter().for_each(|it| self.line.retry(cx, &it.id));
        self.line.renew();
    }
}
