//! Runs a draft's bundles on what their ledgers have reported, across all of them at once.

use sb_execution::{Chained, Effects, Verdict};
use sb_protocol::{
    Address, Bundle, BundleId, CheckedBundle, Failure, Name, Reason, action::TRANSFER, sabotage::Bug,
};
use smallvec::SmallVec;

use super::{
    copy::Part,
    deferrals::{Short, debited},
    draft::{Draft, Drafted, Lane},
    places::{Places, set_aside, wanted_by},
};
use crate::leader::overload::held::Blocked;

/// Trying bundles again may take this many times the runs of the first tries.
const RETRY_FACTOR: usize = 2;

/// What the leader knows of bundles beyond their steps.
pub(crate) trait Permits {
    /// If not, the bundle stays as it is until the next round.
    fn may_link(&self, id: &BundleId) -> bool;
    /// Whether later bundles must leave what the one with this `turn` wants, while one of its ledgers has not answered.
    fn keeps_place(&self, turn: u64) -> bool;
    /// Whether it may come after lenders that are likely to be void.
    fn may_chain(&self, id: &BundleId) -> bool;
    /// How many parts the ledger of this lane is likely to take. Its other bundles must not hold what others want.
    fn likely_parts(&self, lane: &Lane) -> usize;
}

/// The turns of one round's bundles.
#[derive(Default)]
pub(crate) struct Linked {
    /// Of those that surely succeed.
    pub(crate) plain: Vec<u64>,
    /// Of those that succeed if earlier ones land, in the order in which they do.
    pub(crate) chained: Vec<u64>,
}

/// Why a bundle was not linked.
#[derive(Clone, Copy)]
pub(crate) enum Stop<'a> {
    /// It was not staged, or not read, in time.
    Unready,
    /// A step of this signer depends on an open part, and it last stopped on the ledger of this lane.
    Depends(&'a Lane, Address),
    /// It surely fails on the ledger of this lane.
    Fails(&'a Lane),
}

/// Bundles are named by their places in [`Draft::bundles`].
#[derive(Default)]
pub(crate) struct Simulation {
    /// Those that nothing stopped, but that were not staged or not read in time.
    unready: Vec<usize>,
    /// Those that rule 2 does not admit, in line.
    waiting: Vec<Waiting>,
}

struct Waiting {
    at: usize,
    /// The part that stopped it at its first try, and the one at its last.
    first_stop: (u16, Part),
    last_stop: (u16, Part),
    /// The step that depends on an open part, or how it fails on the base.
    first_try: Result<u8, Failure>,
    /// As [`Short::is_covered`].
    is_covered: bool,
}

impl Simulation {
    /// Runs the bundles of `draft` in order. Each that is linked counts as open for those after it, as do those that keep
    /// their `places`.
    pub(crate) fn run(
        Draft { bundles, lanes, .. }: &mut Draft,
        mut places: Places,
        permits: &impl Permits,
    ) -> (Self, Linked) {
        let mut order = Vec::from_iter(0..bundles.len());
        run_likely_ones_first(&mut order, bundles, lanes.iter().map(|it| permits.likely_parts(it)).collect());
        let (mut simulation, mut plain, mut effects) = (Self::default(), Vec::new(), Vec::new());
        for batch in order.chunks(CheckedBundle::WARM_BATCH) {
            let is_planned = |&(_, part): &(u16, Part)| matches!(part, Part::Run(keys) if keys.has_needs());
            let unplanned =
                batch.iter().map(|&at| &bundles[at]).filter(|it| !it.parts.iter().all(is_planned));
            CheckedBundle::warm(Vec::from_iter(unplanned.map(|it| &*it.bundle)).into_iter());
            for &at in batch {
                let drafted = &bundles[at];
                while let Some((earlier, its_lanes)) = places.next_before(drafted.turn) {
                    if permits.keeps_place(earlier.turn) {
                        set_aside(&wanted_by(earlier, its_lanes), lanes);
                    }
                }
                match try_plain(drafted, at, lanes, &mut effects) {
                    Ok(true) if permits.may_link(&drafted.id) => {
                        for (&(lane, part), effects) in drafted.parts.iter().zip(&effects) {
                            use_lane(lanes, lane).copy.hold(part, effects.as_ref());
                        }
                        plain.push(drafted.turn);
                    }
                    Ok(is_known) => {
                        if !is_known && permits.keeps_place(drafted.turn) {
                            set_aside(&wanted_by(drafted, lanes), lanes);
                        }
                        simulation.unready.push(at);
                    }
                    Err(waiting) => simulation.waiting.push(waiting),
                }
            }
        }
        let chained = simulation.chain_waiting(bundles, lanes, permits);
        (simulation, Linked { plain, chained })
    }

    /// Tries again those that did not fit, as if the round's credits land, for as long as that lets more of them in.
    /// Returns their turns.
    fn chain_waiting(&mut self, bundles: &[Drafted], lanes: &mut [Lane], permits: &impl Permits) -> Vec<u64> {
        let (mut turns, mut runs_left) = (Vec::new(), RETRY_FACTOR * bundles.len());
        let are_lenders_likely = lanes.iter().all(|it| !it.is_used || permits.likely_parts(it) == usize::MAX);
        let may_chain = |id: &BundleId| permits.may_link(id) && (are_lenders_likely || permits.may_chain(id));
        while let Some(left) = runs_left.checked_sub(self.waiting.len()) {
            let before = self.waiting.len();
            self.waiting.retain_mut(|waiting| {
                let drafted = &bundles[waiting.at];
                let is_chained = chain(drafted, waiting, lanes, may_chain);
                turns.extend(is_chained.then_some(drafted.turn));
                !is_chained
            });
            runs_left = left;
            if self.waiting.len() == before {
                break;
            }
        }
        turns
    }

    /// Has those count as failing that only credits which have gone to others could have saved.
    ///
    /// With one group they fail once the link is settled. With several, what the other links have left in the wallet by then
    /// would pay for any one of them, so all would wait on, slot after slot.
    pub(crate) fn give_up_on_spent_credits(&mut self, Draft { bundles, lanes, .. }: &Draft) {
        for waiting in
            self.waiting.iter_mut().filter(|it| it.first_try.is_ok() && bundles[it.at].is_known(lanes))
        {
            let Drafted { bundle, parts, .. } = &bundles[waiting.at];
            let fails = |&stop: &(u16, Part)| {
                Some((stop, lanes[usize::from(stop.0)].copy.failure_alone(&bundle.bundle, stop.1)?))
            };
            if let Some((stop, failure)) = parts.iter().find_map(fails) {
                (waiting.first_stop, waiting.first_try) = (stop, Err(failure));
            }
        }
    }

    /// Those that have been run and not linked.
    pub(crate) fn rest<'a>(
        &self,
        Draft { bundles, lanes, .. }: &'a Draft,
    ) -> impl Iterator<Item = (&'a Drafted, Stop<'a>)> {
        let waiting = self.waiting.iter().map(|&Waiting { at, first_stop, last_stop, first_try, .. }| {
            let stop = match first_try {
                Ok(step) => {
                    let signer = bundles[at].bundle.bundle.steps[usize::from(step) - 1].from;
                    Stop::Depends(&lanes[usize::from(last_stop.0)], signer)
                }
                Err(_) => Stop::Fails(&lanes[usize::from(first_stop.0)]),
            };
            (&bundles[at], stop)
        });
        self.unready.iter().map(|&at| (&bundles[at], Stop::Unready)).chain(waiting)
    }

    /// Those that it has linked.
    pub(crate) fn linked<'a>(&self, draft: &'a Draft) -> impl Iterator<Item = &'a Drafted> {
        let mut is_linked = vec![true; draft.bundles.len()];
        self.unready
            .iter()
            .copied()
            .chain(self.waiting.iter().map(|it| it.at))
            .for_each(|at| is_linked[at] = false);
        draft.bundles.iter().zip(is_linked).filter_map(|(it, is_linked)| is_linked.then_some(it))
    }

    /// Those that are waiting, and that a credit could help.
    pub(crate) fn short<'a>(
        &self,
        Draft { bundles, lanes, .. }: &'a Draft,
        first_turn: impl Fn(u64) -> u64,
    ) -> Vec<Short<'a>> {
        let short = |&Waiting { at, first_try, is_covered, .. }: &Waiting| {
            let drafted = &bundles[at];
            let step =
                first_try.map_or_else(|failure| step_that_lacks(&drafted.bundle.bundle, failure), Some)?;
            let (id, bundle, is_stranded) = (drafted.id, &drafted.bundle.bundle, !drafted.is_known(lanes));
            let step = &bundle.steps[usize::from(step) - 1];
            let (account, fails) = (debited(bundle, step), first_try.is_err());
            Some(Short {
                id,
                turn: first_turn(drafted.turn),
                bundle,
                account,
                fails,
                is_covered,
                is_stranded,
            })
        };
        self.waiting.iter().filter_map(short).collect()
    }

    /// The ledgers on which the [blocked](Self::blocked) bundles did not last stop, but for those that give verdicts.
    pub(crate) fn other_parts_of_blocked(
        &self,
        Draft { bundles, lanes, .. }: &Draft,
    ) -> impl Iterator<Item = (Name, BundleId)> {
        self.waiting.iter().filter(|it| it.first_try.is_ok()).flat_map(move |waiting| {
            let Drafted { id, parts, .. } = &bundles[waiting.at];
            let others = parts
                .iter()
                .filter(|(lane, part)| *lane != waiting.last_stop.0 && matches!(part, Part::Run(_)));
            others.map(move |&(lane, _)| (lanes[usize::from(lane)].copy.ledger, *id))
        })
    }

    /// Those that depend on another and could not be chained, each where it last stopped.
    pub(crate) fn blocked(&self, draft: &Draft) -> Vec<Blocked> {
        let blocked = |(Drafted { id, bundle, .. }, stop): (&Drafted, Stop)| {
            let Stop::Depends(lane, signer) = stop else { return None };
            Some(Blocked { id: *id, weight: bundle.weight(), ledger: lane.copy.ledger, signer })
        };
        self.rest(draft).filter_map(blocked).collect()
    }
}

/// The step of a `failure` that a credit to its signer could prevent. An EVM ledger's token reverts for a lack of funds.
fn step_that_lacks(bundle: &Bundle, failure: Failure) -> Option<u8> {
    failure.step.filter(|&step| match failure.reason {
        Reason::InsufficientFunds | Reason::NotOwned => true,
        Reason::Reverted => bundle.steps[usize::from(step) - 1].action == TRANSFER,
        _ => false,
    })
}

/// Moves those to the end of `order` for which one of their lanes has no `room` left.
fn run_likely_ones_first(order: &mut Vec<usize>, bundles: &[Drafted], mut room: Vec<usize>) {
    if room.iter().all(|&parts| parts >= order.len()) {
        return;
    }
    let is_unlikely = |&mut at: &mut usize| {
        let lanes = || bundles[at].parts.iter().map(|&(lane, _)| usize::from(lane));
        let has_room = lanes().all(|lane| room[lane] > 0);
        lanes().for_each(|lane| room[lane] -= usize::from(has_room));
        !has_room
    };
    let unlikely = Vec::from_iter(order.extract_if(.., is_unlikely));
    order.extend(unlikely);
}

/// Whether rule 2 admits all the parts of the bundle at the place `at`, and not only all that are known. Their effects
/// are then in `admitted`, which is passed in because they are large. A part that goes as planned has none there.
fn try_plain(
    drafted: &Drafted,
    at: usize,
    lanes: &[Lane],
    admitted: &mut Vec<Option<Effects>>,
) -> Result<bool, Waiting> {
    let mut waiting = None;
    admitted.clear();
    for &(lane, part) in &drafted.parts {
        let copy = &lanes[usize::from(lane)].copy;
        if !copy.knows(part) {
            continue;
        }
        if copy.goes_as_planned(part) {
            admitted.push(None);
            continue;
        }
        let stop = |first_try| Waiting {
            at,
            first_stop: (lane, part),
            last_stop: (lane, part),
            first_try,
            is_covered: false,
        };
        match copy.run(&drafted.bundle.bundle, part) {
            _ if Bug::InclusionOnly.is_planted() => admitted.push(Some(Effects::new())),
            Verdict::Yes(effects) => admitted.push(Some(effects)),
            Verdict::Depends(step) => waiting = waiting.or(Some(stop(Ok(step)))),
            // The repeat of an order may fail on what the order itself has taken. Its sender must hear that it is a
            // repeat, so the word of its keeper, which has the first part, is awaited.
            Verdict::No(_) if is_reference_unsure(drafted, lanes, waiting.as_ref()) => break,
            Verdict::No(failure) => return Err(stop(Err(failure))),
        }
    }
    waiting.map_or(Ok(admitted.len() == drafted.parts.len()), Err)
}

/// Whether the bundle has a reference whose keeper has not answered, or for which it is `waiting` on an open part.
fn is_reference_unsure(
    Drafted { bundle, parts, .. }: &Drafted,
    lanes: &[Lane],
    waiting: Option<&Waiting>,
) -> bool {
    let (keeper, part) = parts[0];
    bundle.bundle.steps[0].is_reference()
        && (!lanes[usize::from(keeper)].copy.knows(part) || waiting.is_some_and(|it| it.first_try == Ok(1)))
}

/// Links the bundle after the others, if it succeeds once they have landed.
fn chain(
    drafted: &Drafted,
    waiting: &mut Waiting,
    lanes: &mut [Lane],
    may_chain: impl Fn(&BundleId) -> bool,
) -> bool {
    // The losers of a sale may be most of the slot.
    let (lane, part) = waiting.last_stop;
    if !lanes[usize::from(lane)].copy.may_lend_to(part) {
        return false;
    }
    let mut admitted = SmallVec::<[Chained; 4]>::new();
    for &(lane, part) in &drafted.parts {
        let copy = &lanes[usize::from(lane)].copy;
        if copy.knows(part) {
            let Some(chained) = copy.run_chained(&drafted.bundle.bundle, part) else {
                waiting.last_stop = (lane, part);
                return false;
            };
            admitted.push(chained);
        }
    }
    waiting.is_covered = true;
    if admitted.len() < drafted.parts.len() || !may_chain(&drafted.id) {
        return false;
    }
    for (&(lane, part), chained) in drafted.parts.iter().zip(&admitted) {
        use_lane(lanes, lane).copy.hold_chained(part, chained);
    }
    true
}

fn use_lane(lanes: &mut [Lane], lane: u16) -> &mut Lane {
    let lane = &mut lanes[usize::from(lane)];
    lane.is_used = true;
    lane
}
