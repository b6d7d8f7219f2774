//! A round's first half: it reads its ledgers, simulates, and logs what surely succeeds.

use std::mem;

use sb_group::{BUNDLE_LOG, Response};
use sb_host::Point;
use sb_protocol::{Name, split_round_number};

use super::{
    super::{
        Phase, Slot, World,
        copy::Asking,
        draft::Draft,
        simulation::{Linked, Portion, Simulation},
    },
    MAX_REFUSALS, Round, Rounds, Stage,
    patience::Question,
    voting::Voting,
};
use crate::{
    BuilderCommand, Opening,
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
    /// The weight that its deadlines leave time for.
    pub(super) fn work(&self) -> usize {
        self.draft.weight + self.draft.check_weight()
    }
}

impl Slot {
    /// Reads the ledgers on which the next draft has parts. No other hears of the round.
    pub(super) fn begin_round(&mut self, world: &mut World, rounds: &mut Rounds, is_review: bool) {
        let World { cx, ledgers, .. } = world;
        let (slot, mut draft) = (cx.slot(), mem::take(&mut rounds.next));
        for copy in draft.lanes.iter_mut().map(|lane| &mut lane.copy) {
            // No bundle fails on this answer alone, and the true leader refuses an offer on a false base.
            let asking = Asking { slot, close_ms: 0, unconfirmed: true, linked: 0, order: &self.check_order };
            if copy.has_parts() && rounds.is_up(cx, ledgers, copy.ledger) {
                let request = copy.ask(asking).expect("it has not been asked");
                let call = ledgers.call(cx.host, copy.ledger, request, Asked::Round);
                rounds.patience.ask(cx, copy.ledger, Question::Read, call);
            } else {
                copy.end();
            }
        }
        for ledger in rounds.patience.slow_ledgers(cx) {
            rounds.shares.entry(ledger).or_default().refusals = MAX_REFUSALS;
        }
        rounds.begun = Rounds::beat(cx);
        rounds.due_ms = cx.uptime_at(slot, rounds.next_round_ms(cx).unwrap_or(cx.network.slot_ms));
        rounds.stage = Stage::Reading(Round { slot, draft, begun_ms: cx.host.uptime_ms(), is_review });
    }

    /// Goes on with the round once its reads are over. Returns when to look again.
    pub(super) fn await_round_reads(&mut self, world: &mut World, rounds: &mut Rounds, round: Round) -> u64 {
        let (cx, Draft { bundles, lanes, .. }) = (&mut *world.cx, &round.draft);
        let is_too_late = cx.slot() > round.slot || round.slot > cx.slot() + 1;
        if rounds.patience.awaits_any() && !is_too_late {
            // Little is lost by giving up a read, so a bundle that is not yet drafted is reason enough.
            let is_in_the_way = || {
                bundles.iter().any(|it| it.is_known(lanes))
                    || cx
                        .core()
                        .free_from(rounds.line.next_turn())
                        .any(|(_, it)| !it.ledgers().iter().any(|&ledger| rounds.patience.awaits(ledger)))
            };
            let asked = (Question::Read, round.begun_ms);
            let until_ms = rounds.patience.deadline_ms(cx, asked, round.work(), is_in_the_way);
            if cx.host.uptime_ms() < until_ms {
                rounds.stage = Stage::Reading(round);
                return until_ms;
            }
        }
        rounds.patience.stop_waiting();
        let read_ms = cx.host.uptime_ms() - round.begun_ms;
        cx.host.observe("round_read_ms", read_ms);
        if is_too_late {
            rounds.give_up(cx, &round);
        } else {
            self.simulate_round(world, rounds, round);
        }
        u64::MAX
    }

    fn simulate_round(&mut self, world: &mut World, rounds: &mut Rounds, mut round: Round) {
        let (mut simulation, Round { slot, draft, .. }) = (Simulation::default(), &mut round);
        let leave = self.leave(world, *slot);
        simulation.begin_pass(draft, draft.bundles.len(), &leave);
        let Linked { plain, chained } = simulation.run_batch(draft, Portion::All, &leave);
        let has_linked = plain.len() + chained.len() > 0;
        if has_linked {
            chained.iter().for_each(|_| world.cx.host.reach(Point::Chained));
            world.cx.propose(BuilderCommand::Round(Opening {
                slot: *slot,
                turns: plain,
                chained,
                bases: draft.bases(),
            }));
            // A look for the last round's last tries must not meet this round's holds.
            self.calls.drain(..).for_each(|call| drop(world.ledgers.cancel(call)));
        }
        for lane in draft.lanes.iter().filter(|lane| lane.is_used) {
            rounds.shares.entry(lane.copy.ledger).or_default().weight += lane.load.total();
        }
        self.end_checks(world, draft, u64::MAX, rounds.line.next_turn());
        self.sort_the_rest(world, rounds, &round, &simulation);
        rounds.line.renew();
        if has_linked {
            rounds.stage = Stage::Logging(round, world.cx.host.uptime_ms());
        }
    }

    /// The round's entry has been applied.
    pub(in super::super) fn round_logged(&mut self, World { cx, .. }: &mut World) {
        let Phase::Rounds(rounds) = &mut self.phase else {
            unreachable!("a leader applies only its own rounds")
        };
        let Stage::Logging(round, proposed_ms) = mem::take(&mut rounds.stage) else {
            unreachable!("a leader logs one round at a time");
        };
        // All its bundles may have been cancelled, or rounds may have been switched off.
        let Some(number) = cx.core().undecided().map(|it| it.number) else {
            return rounds.give_up(cx, &round);
        };
        tracing::debug!(target: BUNDLE_LOG, round = number, weight = round.draft.weight, "logged");
        let is_first = split_round_number(number).is_some_and(|(_, index)| index == 0);
        cx.host.reach(if is_first { Point::AfterOpen } else { Point::AfterBatch });
        rounds.stage = Stage::Voting(round, Voting::new(cx, number, Some(proposed_ms)));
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
