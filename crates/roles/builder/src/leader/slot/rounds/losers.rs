//! What becomes of the bundles that a round has not linked.
//!
//! One that surely fails is judged at once, so that it hears as soon as the winners. It waits for the ledger's next cut
//! only if a saved single may help it, and for one cut at most. One that depends on this round's bundles is judged once
//! they are settled, and is otherwise tried in the next round.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use sb_group::Response;
use sb_protocol::{BundleId, Name};

use super::{
    super::{
        Slot, World,
        deferrals::credited,
        draft::Drafted,
        errands::Errands,
        recheck::{Judged, Moment, Recheck},
        simulation::{Simulation, Stop},
    },
    Round, Rounds, Stage,
    line::Until,
};
use crate::leader::Asked;

/// Each round tries so much weight again of the bundles that depend on others...
const MAX_RETRIED_WEIGHT: usize = 2048;
/// ...and beyond that the first few of each signer, up to this weight. The rest wait for the review.
const MAX_RETRIED_FIRSTS_WEIGHT: usize = 4 * MAX_RETRIED_WEIGHT;
const FIRSTS_PER_SIGNER: usize = 4;
/// A round counts as contended if one part in this many has to be tried again.
const CONTENDED_PART: usize = 100;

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

    /// If singles of `ledger` may help the bundle `id`: whether it has run them, by its block at this `height`.
    fn has_had_its_cut(&self, id: &BundleId, ledger: Name, height: u64) -> Option<bool> {
        self.helped.get(id).filter(|(helper, _)| *helper == ledger).map(|&(_, last_cut)| last_cut < height)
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

impl Slot {
    /// Judges, parks or keeps for the next round each bundle of the `round` that its `simulation` has not linked.
    pub(super) fn sort_the_rest(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        round: &Round,
        simulation: &mut Simulation,
    ) {
        let (Round { draft, .. }, Rounds { line, losers, shares, is_contended, .. }) = (round, rounds);
        // No bundle fails for lack of what another brings, if that one only needs another round.
        let short = simulation.short(draft);
        // After a whole round the next is a slot away, so only those count that a silent ledger has kept out.
        let is_delayed = |(it, stop): &(&Drafted, Stop)| match round.whole {
            Some(_) => !it.is_known(&draft.lanes),
            None => !matches!(stop, Stop::Fails(_)),
        };
        let delayed = simulation.rest(draft).filter(is_delayed).map(|(it, _)| &it.bundle);
        let delayed = delayed.chain(line.unstaged(world.cx)).take_while(|_| !short.is_empty());
        let credits: HashSet<_> = delayed.flat_map(|it| credited(&it.bundle)).collect();
        self.deferrals.grant(round.slot, &short, |it| credits.contains(it) || line.awaits_credit(it));
        // A second group that is only announced has no links, and other rounds go on meanwhile.
        if round.whole.is_some() && world.cx.network.builders.len() > 1 {
            simulation.give_up_on_spent_credits(draft);
        }

        let mut failing = BTreeMap::<_, Vec<_>>::new();
        let (mut retried_weight, mut retried_of) = (0, HashMap::<_, usize>::new());
        let mut helped_weight = 0;
        losers.blocked.clear();
        for (Drafted { turn, id, bundle, parts }, stop) in simulation.rest(draft) {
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
                Stop::Fails(lane) if !self.deferrals.has(id) => {
                    let (ledger, base) = (lane.copy.ledger, lane.copy.base().expect("it has answered"));
                    let has_had_its_cut = losers.has_had_its_cut(id, ledger, base.height);
                    // While it waits for the cut, other bundles may bring what it lacks, or take what the singles bring.
                    helped_weight += if has_had_its_cut == Some(false) { bundle.weight() } else { 0 };
                    if has_had_its_cut != Some(false) || helped_weight <= MAX_RETRIED_WEIGHT {
                        failing.entry((ledger, has_had_its_cut == Some(true))).or_default().push(*id);
                    }
                    line.park(Until::Cut(ledger), *turn, bundle);
                }
                Stop::Unready | Stop::Fails(_) => line.retry(world.cx, id),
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
                        line.park(Until::Review, *turn, bundle);
                    }
                }
            }
        }
        *is_contended = retried_weight * CONTENDED_PART > draft.weight;
        // Only a ledger's leader has read the round's state, so none fails on that alone.
        for ((ledger, has_had_its_cut), ids) in failing {
            losers.judge(world, ledger, ids, if has_had_its_cut { Moment::AfterCut } else { Moment::Now });
        }
        losers.blocked.values_mut().for_each(|ids| ids.retain(|id| !self.deferrals.has(id)));

        if round.is_review {
            self.held.replace(&simulation.blocked(draft));
            for copy in draft.lanes.iter().filter(|it| !it.is_used && it.copy.is_live()).map(|it| &it.copy) {
                self.fail_if_held(world, copy.ledger, copy.base().expect("it is live"));
            }
        }
    }

    /// `ledger` has settled a round. Unless the next is under way, the bundles that lost to this one hear of it now.
    pub(crate) fn round_settled(&mut self, world: &mut World, ledger: Name) {
        let rounds = &mut self.rounds;
        if matches!(rounds.stage, Stage::Between)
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
        let are_parked = recheck.moment.follows_simulation();
        let Judged { failed, helped, others, height } = recheck.judge(world.cx, ledger, response);
        self.failures.fail(world.cx, world.ledgers, failed);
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
