//! What becomes of the bundles that a round has not linked.
//!
//! One that surely fails is judged at once, so that it hears as soon as the winners. It waits for the ledger's next cut
//! only if a saved single may help it, and for one cut at most, or two if that is late. One that depends on this round's bundles is judged once
//! they are settled, and is otherwise tried in the next round. None fails while a pending bundle
//! [may fund it](super::super::deferrals).

use std::{collections::BTreeMap, sync::Arc};

use hashbrown::{HashMap, HashSet};
use sb_execution::References;
use sb_group::Response;
use sb_protocol::{BundleId, CheckedBundle, Name, sabotage::Bug};

use super::{
    super::{
        Slot, World,
        deferrals::{Deferral, Lenders, Time},
        draft::{Drafted, Lane},
        errands::Errands,
        recheck::{Judged, Moment, Recheck},
        simulation::{Simulation, Stop},
    },
    Round, Rounds,
    line::Until,
};
use crate::{
    leader::{Asked, Context},
    state::InLine,
};

/// Each round tries so much weight again of the bundles that depend on others...
const MAX_RETRIED_WEIGHT: usize = 2048;
/// ...and beyond that the first few of each signer, up to this weight. The rest wait for the review.
const MAX_RETRIED_FIRSTS_WEIGHT: usize = 4 * MAX_RETRIED_WEIGHT;
const FIRSTS_PER_SIGNER: usize = 4;
/// A cut that has given up on a deferred single has taken one part in this many of its slot at least.
const LATE_CUT_PART: u64 = 5;

#[derive(Default)]
pub(super) struct Losers {
    /// Those that a saved single may help, each with that ledger and the height of its last cut at the time.
    helped: HashMap<BundleId, (Name, u64)>,
    /// Those that depend on the last round's bundles, by the ledger on which they stopped.
    blocked: BTreeMap<Name, Vec<BundleId>>,
    calls: Errands,
}

impl Losers {
    pub(super) fn forget(&mut self, id: &BundleId) {
        if !self.helped.is_empty() {
            self.helped.remove(id);
        }
    }

    /// If singles of the ledger of this `lane` may help the bundle `id`: whether it has run them, by the base that it has shown.
    /// A single can wait through one cut, but only after that cut has waited for it in vain, and so is late.
    fn has_had_its_cut(&self, cx: &Context, id: &BundleId, Lane { copy, .. }: &Lane) -> Option<bool> {
        let &(_, last_cut) = self.helped.get(id).filter(|(helper, _)| *helper == copy.ledger)?;
        let base = copy.base().expect("it has answered");
        let is_late = cx.since_ms(base.slot) >= cx.network.slot_ms / LATE_CUT_PART;
        Some(last_cut + u64::from(is_late) < base.height)
    }

    /// Has those of these bundles fail that surely fail on `ledger` at this `moment`.
    pub(super) fn judge(
        &mut self,
        World { cx, ledgers, .. }: &mut World,
        ledger: Name,
        ids: Vec<BundleId>,
        moment: Moment,
    ) {
        if let Some(recheck) = Recheck::new(cx, ledger, ids, moment) {
            let call = ledgers.call(cx.host, ledger, recheck.request(), Asked::Loser(recheck));
            self.calls.add(cx, ledgers, call);
        }
    }
}

impl Rounds {
    /// The bundles that are linked, or have ended since the reads of a `round` went out, each with its turn. Those reads
    /// do not show such a bundle unless the ledger had got to holding it.
    fn lately_linked<'a>(
        &'a self,
        cx: &'a Context,
        round: &Round,
    ) -> impl Iterator<Item = (u64, &'a Arc<CheckedBundle>)> {
        let (core, begun_ms) = (cx.core(), round.begun_ms);
        let decided =
            self.decided.iter().filter(move |&&(decided_ms, _)| decided_ms >= begun_ms).map(|(_, it)| it);
        let logged = self.open.values().map(|(it, _)| it).chain(decided).flat_map(Round::drafts);
        let ended = logged.flat_map(|it| &it.bundles).filter(|it| core.turn(&it.id).is_none());
        let open = core.open_rounds().filter(|_| !Bug::FailBeforeOpenRoundsCredit.is_planted());
        let linked =
            open.flat_map(|round| round.undecided_ids()).filter_map(|id| core.in_line_at(core.turn(&id)?));
        ended.map(|it| (it.turn, &it.bundle)).chain(linked.map(|it| (it.turn, it.bundle)))
    }

    /// Those, and the others that may land soon and that the `round` does not have.
    fn elsewhere<'a>(
        &'a self,
        cx: &'a Context,
        round: &Round,
    ) -> impl Iterator<Item = (u64, &'a Arc<CheckedBundle>)> {
        let core = cx.core();
        let drafted = self.unlogged().flat_map(Round::drafts).chain([&self.next]).flat_map(|it| &it.bundles);
        // A void bundle may have gone to the back of the line.
        let is_back = |it: &InLine| core.first_turn(it.turn) != it.turn;
        let in_line =
            self.line.left_for_next(cx).chain(core.in_line_from(self.line.next_turn()).filter(is_back));
        let waiting = drafted.map(|it| (it.turn, &it.bundle)).chain(in_line.map(|it| (it.turn, it.bundle)));
        waiting.chain(self.lately_linked(cx, round))
    }

    /// The bundles that a `round` has not linked, and that repeat an order which has [lately been](Self::lately_linked). They may
    /// lack what that has taken, while their keeper's answer is from before it.
    fn repeats(&self, cx: &Context, round: &Round, simulation: &Simulation) -> HashSet<BundleId> {
        let reference =
            |it: &CheckedBundle| it.bundle.reference().map(|it| References::uses(it.from, &it.data));
        let mut losers = HashMap::<_, Vec<_>>::new();
        for (it, _) in simulation.rest(&round.draft).filter(|(_, stop)| !matches!(stop, Stop::Unready)) {
            reference(&it.bundle).into_iter().for_each(|key| losers.entry(key).or_default().push(it.id));
        }
        if losers.is_empty() {
            return HashSet::new();
        }
        self.lately_linked(cx, round).filter_map(|(_, it)| losers.remove(&reference(it)?)).flatten().collect()
    }
}

impl Slot {
    /// Defers the bundles of the `round` that lack what another pending bundle may bring.
    fn defer_borrowers(&mut self, cx: &Context, rounds: &Rounds, round: &Round, simulation: &Simulation) {
        let (Rounds { line, losers, .. }, draft) = (rounds, &round.draft);
        let first_turn = |turn| cx.core().first_turn(turn);
        let (short, time) =
            (simulation.short(draft, first_turn), Time { slot: round.slot, next_turn: line.next_turn() });
        let rest = || simulation.rest(draft).take_while(|_| !short.is_empty());
        // With a whole round the next is a slot away, so the rivals for a seat must not keep each other from hearing.
        let may_land = |(it, stop): &(&Drafted, Stop)| match stop {
            Stop::Unready => !line.carts.must_yield(&it.id),
            _ if round.whole.is_some() && !it.is_known(&draft.lanes) => true,
            Stop::Depends(..) => round.whole.is_none(),
            Stop::Fails(lane) => losers.has_had_its_cut(cx, &it.id, lane) == Some(false),
        };
        let mut likely = Lenders::to(&short);
        rest().filter(may_land).for_each(|(it, _)| likely.add(first_turn(it.turn), &it.bundle.bundle));
        if !short.is_empty() {
            // A credit that it could not chain may come from the round itself: by a verdict, or with a seat.
            let linked = simulation.linked(draft).filter(|_| round.whole.is_none());
            linked.for_each(|it| likely.add(first_turn(it.turn), &it.bundle.bundle));
            rounds
                .elsewhere(cx, round)
                .filter(|(_, it)| !line.carts.must_yield(&it.id))
                .for_each(|(turn, it)| likely.add(first_turn(turn), &it.bundle));
        }
        self.deferrals.grant(time, &short, |account| {
            likely.first_for(account).into_iter().chain(line.first_parked_lender(account)).min()
        });

        let is_doubtful = |(it, stop): &(&Drafted, Stop)| match stop {
            // A whole round comes just after the cut, which has run the singles from before its bundles.
            Stop::Fails(_) if round.whole.is_some() => false,
            Stop::Fails(lane) => {
                losers.has_had_its_cut(cx, &it.id, lane).is_none() && !self.deferrals.needs_lender(&it.id)
            }
            // Beside other groups, a busy wallet always has such a lender, and its losers would hear slots late.
            Stop::Depends(..) => round.whole.is_some() && cx.network.builders.len() == 1,
            Stop::Unready => false,
        };
        let mut doubtful = Lenders::to(&short);
        rest().filter(is_doubtful).for_each(|(it, _)| doubtful.add(first_turn(it.turn), &it.bundle.bundle));
        self.deferrals.grant_in_doubt(time, &short, &doubtful);
    }

    /// Judges, parks or keeps for the next round each bundle of the `round` that its `simulation` has not linked.
    pub(super) fn sort_the_rest(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        round: &Round,
        simulation: &mut Simulation,
    ) {
        self.defer_borrowers(world.cx, rounds, round, simulation);
        let repeats = rounds.repeats(world.cx, round, simulation);
        let (Round { draft, .. }, Rounds { line, losers, shares, contention, .. }) = (round, rounds);
        // A second group that is only announced has no links, and other rounds go on meanwhile.
        if round.whole.is_some() && world.cx.network.builders.len() > 1 {
            simulation.give_up_on_spent_credits(draft);
        }

        let mut failing = BTreeMap::<_, Vec<_>>::new();
        let (mut retried_weight, mut retried_of) = (0, HashMap::<_, usize>::new());
        let mut helped_weight = 0;
        if round.is_new {
            losers.blocked.clear();
        }
        for (Drafted { turn, id, bundle, parts, .. }, stop) in simulation.rest(draft) {
            for &(lane, _) in parts {
                let ledger = draft.lanes[usize::from(lane)].copy.ledger;
                if let Some(share) =
                    shares.get_mut(&ledger).filter(|_| draft.lanes[usize::from(lane)].is_used)
                {
                    share.weight = share.weight.saturating_sub(bundle.bundle.weight_on(ledger));
                }
            }
            match stop {
                _ if world.cx.core().turn(id).is_none() => {}
                Stop::Fails(_) if repeats.contains(id) => line.retry(world.cx, id),
                Stop::Fails(lane) => match self.deferrals.of(id) {
                    None => {
                        let (ledger, has_had_its_cut) =
                            (lane.copy.ledger, losers.has_had_its_cut(world.cx, id, lane));
                        // While it waits for the cut, other bundles may bring what it lacks, or take what the singles bring.
                        helped_weight += if has_had_its_cut == Some(false) { bundle.weight() } else { 0 };
                        if has_had_its_cut != Some(false) || helped_weight <= MAX_RETRIED_WEIGHT {
                            let moment =
                                if has_had_its_cut == Some(true) { Moment::AfterCut } else { Moment::Now };
                            failing.entry((ledger, moment)).or_default().push(*id);
                        }
                        line.park(world.cx, Until::Cut(ledger), *turn, bundle);
                    }
                    Some(Deferral::Doubts) => {
                        failing.entry((lane.copy.ledger, Moment::Probe)).or_default().push(*id);
                        line.retry(world.cx, id);
                    }
                    Some(Deferral::Waits) => line.retry(world.cx, id),
                    Some(Deferral::WaitsLong) => line.park(world.cx, Until::Slot, *turn, bundle),
                },
                Stop::Unready if line.carts.must_yield(id) => line.park(world.cx, Until::Slot, *turn, bundle),
                Stop::Unready => line.retry(world.cx, id),
                Stop::Depends(..) if round.whole.is_some() => line.retry(world.cx, id),
                Stop::Depends(lane, signer) => {
                    let count = retried_of.entry((lane.copy.ledger, signer)).or_default();
                    let most = if *count < FIRSTS_PER_SIGNER {
                        MAX_RETRIED_FIRSTS_WEIGHT
                    } else {
                        MAX_RETRIED_WEIGHT
                    };
                    if retried_weight < most {
                        (retried_weight, *count) = (retried_weight + bundle.weight(), *count + 1);
                        losers.blocked.entry(lane.copy.ledger).or_default().push(*id);
                        line.retry(world.cx, id);
                    } else {
                        line.park(world.cx, Until::Review, *turn, bundle);
                    }
                }
            }
        }
        contention.note_retried(retried_weight);
        // Only a ledger's leader has read the round's state, so none fails on that alone.
        for ((ledger, moment), ids) in failing {
            losers.judge(world, ledger, ids, moment);
        }
        losers
            .blocked
            .values_mut()
            .for_each(|ids| ids.retain(|id| !self.deferrals.has(id) && !repeats.contains(id)));

        if round.is_review {
            self.held.replace(&simulation.blocked(draft));
            for copy in draft.lanes.iter().filter(|it| !it.is_used && it.copy.is_live()).map(|it| &it.copy) {
                self.fail_if_held(world, copy.ledger, copy.base().expect("it is live"));
            }
        }
    }

    /// `ledger` has settled the round with this `number`. Unless the next is about to try them, the bundles that lost to
    /// this one hear of it now.
    pub(crate) fn round_settled(&mut self, world: &mut World, ledger: Name, number: u64) {
        let rounds = &mut self.rounds;
        rounds.contention.settled(number, ledger);
        // They may depend on a later round, which a look could miss.
        let is_last = rounds.logging.is_empty() && rounds.numbers().all(|it| it <= number);
        if is_last
            && !rounds.unlogged().any(|it| it.is_new)
            && let Some(ids) = rounds.losers.blocked.remove(&ledger)
        {
            rounds.losers.judge(world, ledger, ids, Moment::Settled);
        }
    }

    /// Takes what `ledger` has shown or said of some losers.
    pub(crate) fn losers_judged(
        &mut self,
        world: &mut World,
        ledger: Name,
        recheck: Recheck,
        response: Response,
    ) {
        let (are_parked, is_probe) = (recheck.moment.follows_simulation(), recheck.moment == Moment::Probe);
        let is_screening = recheck.moment == Moment::Screening;
        let Judged { mut failed, helped, others, height } = recheck.judge(world.cx, ledger, response);
        if is_screening {
            failed.retain(|part| !world.staging.excuse_if_repeat(world.cx.core(), &part.id));
        }
        if is_probe {
            failed.iter().for_each(|part| self.deferrals.note_needs_lender(&part.id));
        } else {
            self.failures.fail(world.cx, world.ledgers, failed);
        }
        let rounds = &mut self.rounds;
        for &id in &helped {
            let before = rounds.losers.helped.entry(id).or_insert((ledger, height));
            if before.0 != ledger {
                *before = (ledger, height);
            }
        }
        helped.iter().chain(&others).filter(|_| are_parked).for_each(|id| rounds.line.unpark(id));
    }
}
