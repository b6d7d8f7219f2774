//! Runs a draft's bundles on what their ledgers have reported, across all of them at once.
//!
//! A *pass* is all that one read was for, and a round has one. In a link of batches it is one batch, unless it is large. The first pass is the link's *bulk*.
//!
//! Only a bundle of the bulk can fail here. A later one may have been sent after its values were read, or after
//! a single that brings what it lacks at the next cut.

use std::mem;

use sb_execution::{Chained, Effects, Verdict};
use sb_protocol::{Address, BundleId, CheckedBundle, Failure, Name, Reason, sabotage::Bug};
use smallvec::SmallVec;

use super::{
    copy::Part,
    deferrals::Short,
    draft::{Draft, Drafted, Lane},
};
use crate::leader::overload::held::Blocked;

/// Trying bundles again may take this many times the runs of a pass's first tries.
const RETRY_FACTOR: usize = 2;
/// A pass tries again at least so many of those that earlier ones have left waiting, and otherwise as many as it has itself.
const MIN_RETRIED: usize = 1024;
/// A large pass is cut into so many batches, of at least so many bundles. The ledgers then run one while the builder
/// simulates the next, and a pass that is too large for its slot loses only its end.
const BATCHES_IN_A_PASS: usize = 4;
const MIN_BATCH: usize = 6144;

/// What the leader knows of bundles beyond their steps.
pub(crate) trait Permits {
    /// Makes the next questions about these bundles quicker.
    fn warm<'a>(&self, ids: impl Iterator<Item = &'a BundleId>);
    /// If not, the bundle stays as it is until the next pass.
    fn may_link(&self, id: &BundleId) -> bool;
    fn may_chain(&self, id: &BundleId) -> bool;
    /// How many parts the ledger of this lane is likely to take. Its other bundles must not hold what others want.
    fn likely_parts(&self, lane: &Lane) -> usize;
}

/// The turns of one batch's bundles.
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
    /// How many bundles have been in a pass.
    tried: usize,
    has_begun: bool,
    pass: Pass,
    /// Those that nothing stopped, but that were not staged or not read in time.
    unready: Vec<usize>,
    /// Those that rule 2 does not admit, in line.
    waiting: Vec<Waiting>,
}

#[derive(Default)]
struct Pass {
    is_bulk: bool,
    /// Its bundles in the order in which they are run, and how many of those have been.
    order: Vec<usize>,
    done: usize,
    /// How many of earlier passes it tries again, and those that it does not.
    carried: usize,
    resting: Vec<Waiting>,
}

/// How much of a pass to run as one batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Portion {
    All,
    /// Its next share.
    Next,
    /// The same, and there is no time for more. The rest stay in line.
    Last,
}

struct Waiting {
    at: usize,
    /// The part that stopped it at its first try, and the one at its last.
    first_stop: (u16, Part),
    last_stop: (u16, Part),
    /// The step that depends on an open part, or how it fails on the base.
    first_try: Result<u8, Failure>,
    /// Whether only the silence of a ledger kept it from being chained.
    is_untried: bool,
}

impl Simulation {
    /// Begins a pass, of the draft's bundles up to `end` that have been in none, and of those that were not ready.
    pub(crate) fn begin_pass(&mut self, draft: &Draft, end: usize, permits: &impl Permits) {
        assert!(!self.is_in_pass(), "a pass ends before the next begins");
        let is_bulk = !mem::replace(&mut self.has_begun, true);
        let (Draft { bundles, lanes, .. }, mut order) = (draft, mem::take(&mut self.unready));
        if draft.has_checks() {
            let is_freed = |&mut Waiting { last_stop: (lane, part), .. }: &mut Waiting| matches!(part, Part::Checked(part) if lanes[usize::from(lane)].copy.verdicts.is_accepted(part));
            order.extend(self.waiting.extract_if(.., is_freed).map(|it| it.at));
            order.sort_unstable();
        }
        order.extend(mem::replace(&mut self.tried, end)..end);
        run_likely_ones_first(
            &mut order,
            bundles,
            lanes.iter().map(|lane| permits.likely_parts(lane)).collect(),
        );
        let resting = self.waiting.split_off(self.waiting.len().min(order.len().max(MIN_RETRIED)));
        self.pass = Pass { is_bulk, order, done: 0, carried: self.waiting.len(), resting };
    }

    /// Has the ledgers that give verdicts be asked again about the bundles that wait for them.
    pub(crate) fn ask_again(&self, draft: &mut Draft) {
        for &Waiting { last_stop: (lane, part), .. } in
            if draft.has_checks() { &self.waiting[..] } else { &[] }
        {
            if let Part::Checked(part) = part {
                draft.lanes[usize::from(lane)].copy.verdicts.ask_again(part);
            }
        }
    }

    /// How many of the draft's bundles have been in a pass.
    pub(crate) fn tried(&self) -> usize {
        self.tried
    }

    /// Whether some of the pass has yet to be run.
    pub(crate) fn is_in_pass(&self) -> bool {
        self.pass.done < self.pass.order.len()
    }

    /// Whether the last pass to begin is the first.
    pub(crate) fn is_bulk(&self) -> bool {
        self.pass.is_bulk
    }

    /// How many bundles were not staged, or not read, in time for the last pass.
    pub(crate) fn unready(&self) -> usize {
        self.unready.len()
    }

    /// Whether all of the draft has been in a pass.
    pub(crate) fn has_tried_all(&self, draft: &Draft) -> bool {
        self.tried == draft.bundles.len()
    }

    /// Runs a `portion` of the pass, in order. Each bundle that is linked counts as open for those after it.
    pub(crate) fn run_batch(
        &mut self,
        draft: &mut Draft,
        portion: Portion,
        permits: &impl Permits,
    ) -> Linked {
        let (Draft { bundles, lanes, weight, .. }, Pass { is_bulk, order, done, .. }) =
            (draft, &mut self.pass);
        let batches =
            if portion == Portion::All { 1 } else { (order.len() / MIN_BATCH).clamp(1, BATCHES_IN_A_PASS) };
        let end = order.len().min(*done + order.len().div_ceil(batches));
        if portion == Portion::Last {
            *weight = weight.saturating_sub(order.drain(end..).map(|at| bundles[at].bundle.weight()).sum());
        }
        let (mut linked, mut effects) = (Linked::default(), Vec::new());
        let order = &order[mem::replace(done, end)..end];
        for (count, &at) in order.iter().enumerate() {
            if count % CheckedBundle::WARM_BATCH == 0 {
                let next = order[count..].iter().take(CheckedBundle::WARM_BATCH).map(|&at| &bundles[at]);
                CheckedBundle::warm(next.clone().map(|it| &*it.bundle));
                permits.warm(next.map(|it| &it.id));
            }
            let drafted = &bundles[at];
            // In the bulk, one ledger's answer is enough to fail a bundle.
            let tried = if *is_bulk || drafted.is_known(lanes) {
                try_plain(drafted, at, lanes, &mut effects)
            } else {
                Ok(false)
            };
            match tried {
                Ok(true) if permits.may_link(&drafted.id) => {
                    for (&(lane, part), effects) in drafted.parts.iter().zip(&effects) {
                        use_lane(lanes, lane).copy.hold(part, effects);
                    }
                    linked.plain.push(drafted.turn);
                }
                Ok(_) => self.unready.push(at),
                Err(waiting) => self.waiting.push(waiting),
            }
        }
        if !self.is_in_pass() {
            linked.chained = self.end_pass(bundles, lanes, permits);
        }
        linked
    }

    /// Tries again those that did not fit, as if the link's credits land, for as long as that lets more of them in.
    /// Returns their turns.
    fn end_pass(&mut self, bundles: &[Drafted], lanes: &mut [Lane], permits: &impl Permits) -> Vec<u64> {
        let (mut turns, mut runs_left) = (Vec::new(), RETRY_FACTOR * (self.pass.done + self.pass.carried));
        while let Some(left) = runs_left.checked_sub(self.waiting.len()) {
            let before = self.waiting.len();
            self.waiting.retain_mut(|waiting| {
                let drafted = &bundles[waiting.at];
                let is_chained = chain(drafted, waiting, lanes, permits);
                turns.extend(is_chained.then_some(drafted.turn));
                !is_chained
            });
            runs_left = left;
            if self.waiting.len() == before {
                break;
            }
        }
        if let Some(first) = self.pass.resting.first() {
            let place = self.waiting.partition_point(|it| it.at < first.at);
            self.waiting.splice(place..place, mem::take(&mut self.pass.resting));
        }
        turns
    }

    /// Has those count as failing that only credits which have gone to others could have saved. Call it straight after the bulk.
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

    /// Those that are waiting, and that a credit could help.
    pub(crate) fn short<'a>(&self, Draft { bundles, lanes, .. }: &'a Draft) -> Vec<Short<'a>> {
        let lacks = |it: &Failure| matches!(it.reason, Reason::InsufficientFunds | Reason::NotOwned);
        let short = |&Waiting { at, first_try, is_untried, .. }: &Waiting| {
            let step = first_try.map_or_else(|failure| failure.step.filter(|_| lacks(&failure)), Some)?;
            let drafted = &bundles[at];
            let (id, bundle, is_stranded) = (drafted.id, &drafted.bundle.bundle, !drafted.is_known(lanes));
            let step = &bundle.steps[usize::from(step) - 1];
            Some(Short { id, bundle, account: (step.ledger, step.from), is_untried, is_stranded })
        };
        self.waiting.iter().filter_map(short).collect()
    }

    /// Takes out those that surely fail on the copy of a base. Call it straight after the bulk. One that `is_deferred` stays, to be
    /// chained in a later batch if the bundle that pays it is linked then.
    pub(crate) fn take_failed(
        &mut self,
        Draft { bundles, lanes, .. }: &Draft,
        is_deferred: impl Fn(&BundleId) -> bool,
    ) -> Vec<(Name, BundleId)> {
        assert!(self.is_bulk() && !self.is_in_pass(), "only the bulk fails bundles");
        let mut failed = Vec::new();
        self.waiting.retain(|&Waiting { at, first_stop: (lane, part), first_try, .. }| {
            let (Err(_), Part::Run(_)) = (first_try, part) else { return true };
            if is_deferred(&bundles[at].id) {
                return true;
            }
            failed.push((lanes[usize::from(lane)].copy.ledger, bundles[at].id));
            false
        });
        failed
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
/// are then in `admitted`, which is passed in because they are large.
fn try_plain(
    drafted: &Drafted,
    at: usize,
    lanes: &[Lane],
    admitted: &mut Vec<Effects>,
) -> Result<bool, Waiting> {
    let mut waiting = None;
    admitted.clear();
    for &(lane, part) in &drafted.parts {
        let copy = &lanes[usize::from(lane)].copy;
        if !copy.knows(part) {
            continue;
        }
        let stop = |first_try| Waiting {
            at,
            first_stop: (lane, part),
            last_stop: (lane, part),
            first_try,
            is_untried: false,
        };
        match copy.run(&drafted.bundle.bundle, part) {
            _ if Bug::InclusionOnly.is_planted() => admitted.push(Effects::new()),
            Verdict::Yes(effects) => admitted.push(effects),
            Verdict::Depends(step) => waiting = waiting.or(Some(stop(Ok(step)))),
            Verdict::No(failure) => return Err(stop(Err(failure))),
        }
    }
    waiting.map_or(Ok(admitted.len() == drafted.parts.len()), Err)
}

/// Links the bundle after the others, if it succeeds once they have landed.
fn chain(drafted: &Drafted, waiting: &mut Waiting, lanes: &mut [Lane], permits: &impl Permits) -> bool {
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
    waiting.is_untried = admitted.len() < drafted.parts.len();
    if waiting.is_untried || !permits.may_link(&drafted.id) || !permits.may_chain(&drafted.id) {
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
