//! Runs a slot's bundles, batch by batch, on what their ledgers have reported, across all of them at once.
//!
//! Only a bundle of the first batch can fail here. A later one may have been sent after its values were read, or after
//! a single that brings what it lacks at the next cut. It waits for that cut.

use std::mem;

use sb_execution::{Chained, Effects, PartKeys, Verdict};
use sb_protocol::{BundleId, Failure, Reason, sabotage::Bug};
use smallvec::SmallVec;

use super::{
    deferrals::Short,
    draft::{Draft, Drafted, Lane},
};
use crate::{FailedPart, leader::overload::held::Blocked};

/// Trying bundles again may take this many times the runs of a batch's first pass.
const RETRY_FACTOR: usize = 2;
/// A batch tries again at least so many of those that earlier ones have left waiting, and otherwise as many as it has itself.
const MIN_RETRIED: usize = 1024;

/// What the leader knows of bundles beyond their steps.
pub(crate) trait Permits {
    /// If not, the bundle stays as it is until the next batch.
    fn may_link(&self, id: &BundleId) -> bool;
    fn may_chain(&self, id: &BundleId) -> bool;
    /// Whether the ledger of this lane is likely to make its bundles void, so that they must not hold what others want.
    fn doubts(&self, lane: &Lane) -> bool;
}

/// The turns of one batch's bundles.
#[derive(Default)]
pub(crate) struct Linked {
    /// Of those that surely succeed.
    pub(crate) plain: Vec<u64>,
    /// Of those that succeed if earlier ones land, in the order in which they do.
    pub(crate) chained: Vec<u64>,
}

/// Bundles are named by their places in [`Draft::bundles`].
#[derive(Default)]
pub(crate) struct Simulation {
    /// How many bundles have been in a batch, and how many in the first.
    tried: usize,
    in_first_batch: Option<usize>,
    /// Those that nothing stopped, but that were not staged or not read in time.
    unready: Vec<usize>,
    /// Those that rule 2 does not admit, in line.
    waiting: Vec<Waiting>,
}

struct Waiting {
    at: usize,
    /// The part that stopped it at its first try, and the one at its last.
    first_stop: (u16, PartKeys),
    last_stop: (u16, PartKeys),
    /// The step that depends on an open part, or how it fails on the base.
    first_try: Result<u8, Failure>,
    /// Whether only the silence of a ledger kept it from being chained.
    is_untried: bool,
}

impl Simulation {
    /// How many of the draft's bundles have been in a batch.
    pub(crate) fn tried(&self) -> usize {
        self.tried
    }

    /// Runs the draft's bundles up to `end`, in order. Each that is linked counts as open for those after it.
    ///
    /// Those that did not fit are then tried again at the batch's end, as if the link's credits land, for as long as
    /// that lets more of them in.
    pub(crate) fn run_batch(&mut self, draft: &mut Draft, end: usize, permits: &impl Permits) -> Linked {
        let Draft { bundles, lanes, .. } = draft;
        let is_first = self.in_first_batch.is_none();
        self.in_first_batch.get_or_insert(end);
        let mut batch = mem::take(&mut self.unready);
        batch.extend(mem::replace(&mut self.tried, end)..end);
        let doubted: Vec<_> = lanes.iter().map(|lane| permits.doubts(lane)).collect();
        if doubted.contains(&true) {
            batch.sort_by_key(|&at| bundles[at].parts.iter().any(|&(lane, _)| doubted[usize::from(lane)]));
        }

        let mut linked = Linked::default();
        let resting = self.waiting.split_off(self.waiting.len().min(batch.len().max(MIN_RETRIED)));
        let carried = self.waiting.len();
        for &at in &batch {
            let drafted = &bundles[at];
            // In the first batch, one ledger's answer is enough to fail a bundle.
            let tried =
                if is_first || drafted.is_known(lanes) { try_plain(drafted, at, lanes) } else { Ok(None) };
            match tried {
                Ok(Some(effects)) if permits.may_link(&drafted.id) => {
                    for (&(lane, part), effects) in drafted.parts.iter().zip(&effects) {
                        use_lane(lanes, lane).copy.hold(part, effects);
                    }
                    linked.plain.push(drafted.turn);
                }
                Ok(_) => self.unready.push(at),
                Err(waiting) => self.waiting.push(waiting),
            }
        }

        let mut runs_left = RETRY_FACTOR * (batch.len() + carried);
        while let Some(left) = runs_left.checked_sub(self.waiting.len()) {
            let before = self.waiting.len();
            self.waiting.retain_mut(|waiting| {
                let drafted = &bundles[waiting.at];
                let is_chained = chain(drafted, waiting, lanes, permits);
                linked.chained.extend(is_chained.then_some(drafted.turn));
                !is_chained
            });
            runs_left = left;
            if self.waiting.len() == before {
                break;
            }
        }
        if let Some(first) = resting.first() {
            let place = self.waiting.partition_point(|it| it.at < first.at);
            self.waiting.splice(place..place, resting);
        }
        linked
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

    /// Takes out those that surely fail on the base. Call it straight after the first batch.
    pub(crate) fn take_failed(&mut self, Draft { bundles, lanes, .. }: &Draft) -> Vec<FailedPart> {
        assert_eq!(self.in_first_batch, Some(self.tried), "only the first batch fails bundles");
        let mut failed = Vec::new();
        self.waiting.retain(|&Waiting { at, first_stop: (lane, part), first_try, .. }| {
            let Err(failure) = first_try else { return true };
            let copy = &lanes[usize::from(lane)].copy;
            failed.push(FailedPart {
                id: bundles[at].id,
                ledger: copy.ledger,
                reading: copy.evidence(part),
                failure,
            });
            false
        });
        failed
    }

    /// Those that depend on another and could not be chained, each where it last stopped.
    pub(crate) fn blocked(&self, Draft { bundles, lanes, .. }: &Draft) -> Vec<Blocked> {
        let blocked = |&Waiting { at, last_stop: (lane, _), first_try, .. }: &Waiting| {
            let (Drafted { id, bundle, .. }, step) = (&bundles[at], first_try.ok()?);
            Some(Blocked {
                id: *id,
                weight: bundle.weight(),
                ledger: lanes[usize::from(lane)].copy.ledger,
                signer: bundle.bundle.steps[usize::from(step) - 1].from,
            })
        };
        self.waiting.iter().filter_map(blocked).collect()
    }
}

/// The effects of the bundle at the place `at`, if rule 2 admits all its parts. `None` if it admits all that are known.
fn try_plain(
    drafted: &Drafted,
    at: usize,
    lanes: &[Lane],
) -> Result<Option<SmallVec<[Effects; 4]>>, Waiting> {
    let (mut admitted, mut waiting) = (SmallVec::new(), None);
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
    waiting.map_or(Ok((admitted.len() == drafted.parts.len()).then_some(admitted)), Err)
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
