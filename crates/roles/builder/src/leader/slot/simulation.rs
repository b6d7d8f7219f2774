//! Runs bundles on what their ledgers have reported, across all of them at once.

use std::{collections::BTreeMap, sync::Arc};

use sb_execution::{Chained, Effects, Footprint, PartKeys, Reading, Rules, Scratch, Verdict};
use sb_group::{Request, Response, RoleState};
use sb_host::Point;
use sb_protocol::{Base, BundleId, Failure, Name, Reason, sabotage::Bug};
use smallvec::SmallVec;

use super::{deferrals::Short, draft::Drafted};
use crate::{
    FailedPart,
    leader::{Context, overload::held::Blocked},
};

/// One ledger's base, as far as the slot's bundles touch it.
pub(crate) struct LedgerCopy {
    pub(crate) ledger: Name,
    pub(crate) rules: Arc<dyn Rules>,
    pub(crate) base: Base,
    pub(crate) state: Scratch,
    /// The same, without the holds of this slot's bundles.
    pub(crate) shown: Reading,
}

/// What became of one slot's bundles.
#[derive(Default)]
pub(crate) struct Simulated<'a> {
    /// The turns of those that surely succeed.
    pub(crate) linked: Vec<u64>,
    /// The turns of those that succeed if earlier ones land, in the order in which they do.
    pub(crate) chained: Vec<u64>,
    /// The bases of the ledgers that those touch.
    pub(crate) bases: BTreeMap<Name, Base>,
    /// Those that surely fail.
    pub(crate) failed: Vec<FailedPart>,
    /// Those that depend on another, and could not be chained.
    pub(crate) blocked: Vec<Blocked>,
    /// Those of the last two kinds that a credit could help.
    pub(crate) short: Vec<Short<'a>>,
}

/// Trying bundles again may take this many times the runs of the first pass.
const RETRY_FACTOR: usize = 2;

/// Runs `bundles` in order, on a copy for each read set of their draft whose ledger answered. Each that
/// is linked counts as open for those after it. One that `may_link` denies stays as it is.
///
/// Those that did not fit are then tried again at the link's end, as if its credits land, for as long as
/// that lets more of them in. What is left fails if its first try did, and is otherwise blocked where it last stopped.
pub(crate) fn simulate<'a>(
    bundles: &'a [Drafted],
    copies: &mut [Option<LedgerCopy>],
    may_link: impl Fn(&BundleId) -> bool,
    may_chain: impl Fn(&BundleId) -> bool,
) -> Simulated<'a> {
    let mut simulation =
        Simulation { is_used: vec![false; copies.len()], copies, result: Simulated::default() };
    let mut waiting: Vec<_> = bundles.iter().filter_map(|it| simulation.run(it, &may_link)).collect();
    let mut runs_left = RETRY_FACTOR * bundles.len();
    while let Some(left) = runs_left.checked_sub(waiting.len()) {
        let before = waiting.len();
        waiting.retain_mut(|it| !simulation.chain(it, |id| may_link(id) && may_chain(id)));
        runs_left = left;
        if waiting.len() == before {
            break;
        }
    }
    let Simulation { copies, is_used, result } = simulation;
    let mut result: Simulated<'a> = result;
    for Waiting {
        drafted: Drafted { id, bundle, parts, .. },
        stopped_at: (place, _),
        first_try,
        is_untried,
    } in waiting
    {
        let lacks =
            |failure: &Failure| matches!(failure.reason, Reason::InsufficientFunds | Reason::NotOwned);
        let step = match &first_try {
            Ok(step) => Some(*step),
            Err(FailedPart { failure, .. }) => failure.step.filter(|_| lacks(failure)),
        };
        if let Some(step) = step {
            let (bundle, step) = (&bundle.bundle, &bundle.bundle.steps[usize::from(step) - 1]);
            let is_stranded = parts.iter().any(|&(place, _)| copies[usize::from(place)].is_none());
            result.short.push(Short {
                id: *id,
                bundle,
                account: (step.ledger, step.from),
                is_untried,
                is_stranded,
            });
        }
        match first_try {
            Err(part) => result.failed.push(part),
            Ok(step) => result.blocked.push(Blocked {
                id: *id,
                weight: bundle.bundle.weight(),
                ledger: copies[usize::from(place)].as_ref().expect("it answered").ledger,
                signer: bundle.bundle.steps[usize::from(step) - 1].from,
            }),
        }
    }
    let used = copies.iter().zip(is_used).filter_map(|(copy, is_used)| copy.as_ref().filter(|_| is_used));
    Simulated { bases: used.map(|copy| (copy.ledger, copy.base)).collect(), ..result }
}

struct Simulation<'a> {
    copies: &'a mut [Option<LedgerCopy>],
    /// Whether the link has a part on each of those.
    is_used: Vec<bool>,
    result: Simulated<'static>,
}

/// A bundle that rule 2 does not admit.
struct Waiting<'a> {
    drafted: &'a Drafted,
    /// The part that stopped it at its last try.
    stopped_at: (u16, PartKeys),
    /// The step that depends on an open part, or how it fails on the base.
    first_try: Result<u8, FailedPart>,
    /// Whether only the silence of a ledger kept it from being chained.
    is_untried: bool,
}

impl Simulation<'_> {
    /// Links the bundle, if rule 2 allows.
    fn run<'a>(&mut self, drafted: &'a Drafted, may_link: impl Fn(&BundleId) -> bool) -> Option<Waiting<'a>> {
        let Drafted { turn, id, bundle, parts } = drafted;
        let (mut admitted, mut waiting) = (SmallVec::<[Effects; 4]>::new(), None);
        for &(place, keys) in parts {
            let Some(copy) = &self.copies[usize::from(place)] else { continue };
            let stop =
                |first_try| Waiting { drafted, stopped_at: (place, keys), first_try, is_untried: false };
            match copy.state.run(&*copy.rules, &bundle.bundle, copy.ledger, keys) {
                _ if Bug::InclusionOnly.is_planted() => admitted.push(Effects::new()),
                Verdict::Yes(effects) => admitted.push(effects),
                Verdict::Depends(step) => waiting = waiting.or(Some(stop(Ok(step)))),
                Verdict::No(failure) => {
                    let (ledger, reading) = (copy.ledger, copy.state.share_of(&copy.shown, keys));
                    return Some(stop(Err(FailedPart { id: *id, ledger, reading, failure })));
                }
            }
        }
        if admitted.len() == parts.len() && may_link(id) {
            for (&(place, keys), effects) in parts.iter().zip(&admitted) {
                self.use_copy(place).hold(keys, effects);
            }
            self.result.linked.push(*turn);
        }
        waiting
    }

    /// Links the bundle after the others, if it succeeds once they have landed.
    fn chain(&mut self, waiting: &mut Waiting, may_link: impl Fn(&BundleId) -> bool) -> bool {
        let Drafted { turn, id, bundle, parts } = waiting.drafted;
        // The losers of a sale may be most of the slot, and this is much quicker than running them.
        let (place, keys) = waiting.stopped_at;
        if !self.copies[usize::from(place)].as_ref().is_some_and(|copy| copy.state.has_credit(keys)) {
            return false;
        }
        let mut admitted = SmallVec::<[Chained; 4]>::new();
        for &(place, keys) in parts {
            let Some(copy) = &self.copies[usize::from(place)] else { continue };
            let Some(chained) = copy.state.run_chained(&*copy.rules, &bundle.bundle, copy.ledger, keys)
            else {
                waiting.stopped_at = (place, keys);
                return false;
            };
            admitted.push(chained);
        }
        waiting.is_untried = admitted.len() < parts.len();
        if waiting.is_untried || !may_link(id) {
            return false;
        }
        for (&(place, keys), chained) in parts.iter().zip(&admitted) {
            self.use_copy(place).hold_chained(keys, chained);
        }
        self.result.chained.push(*turn);
        true
    }

    fn use_copy(&mut self, place: u16) -> &mut Scratch {
        self.is_used[usize::from(place)] = true;
        &mut self.copies[usize::from(place)].as_mut().expect("it answered").state
    }
}

/// When to look at a ledger, and so what to fail a bundle for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Moment {
    /// Once the link is settled, for those that then surely fail. So the losers of the last seats hear
    /// in the same slot as the winners.
    Settled,
    /// While the link is open, and also for those that depend on an open part. They fail as `held`.
    Open,
    /// At once, for those that surely fail on a base which no majority has confirmed. This answer waits for one.
    Now,
}

/// Bundles that did not get into a link because of one ledger, to be judged by a state that really was.
pub(crate) struct Recheck {
    moment: Moment,
    rules: Arc<dyn Rules>,
    footprint: Footprint,
    parts: Vec<(BundleId, PartKeys)>,
}

impl Recheck {
    /// Those of `ids` that are still pending, if any are.
    pub(crate) fn new(cx: &Context, ledger: Name, ids: Vec<BundleId>, moment: Moment) -> Option<Self> {
        let (rules, mut footprint) = (cx.settings.of(cx.network, ledger)?.clone(), Footprint::default());
        let add = |id| Some((id, footprint.add(&*rules, &cx.core().pending(&id)?.bundle, ledger)));
        let parts: Vec<_> = ids.into_iter().filter_map(add).collect();
        (!parts.is_empty()).then_some(Self { moment, rules, footprint, parts })
    }

    pub(crate) fn request(&self) -> Request {
        Request::Look { keys: self.footprint.keys().to_vec(), patient: self.moment == Moment::Settled }
    }

    /// Those that are to fail on what `ledger` has shown.
    pub(crate) fn judge(self, cx: &mut Context, ledger: Name, response: Response) -> Vec<FailedPart> {
        let Response::Seen { views, checksums, .. } = response else { return Vec::new() };
        let Some(state) = self.footprint.fill(views.clone()) else { return Vec::new() };
        let shown = Reading { views, checksums };
        let stopped = |(id, keys)| {
            let failure = match state.run(&*self.rules, &cx.core().pending(&id)?.bundle, ledger, keys) {
                Verdict::No(failure) => failure,
                Verdict::Depends(step) if self.moment == Moment::Open => {
                    Failure::at(step, ledger, Reason::Held)
                }
                _ => return None,
            };
            Some(FailedPart { id, ledger, reading: state.share_of(&shown, keys), failure })
        };
        let parts: Vec<_> = self.parts.into_iter().filter_map(stopped).collect();
        if !parts.is_empty() {
            cx.host.reach(Point::JudgedAfterLink);
        }
        parts
    }
}
