//! Runs bundles on what their ledgers have reported, across all of them at once.

use std::{collections::BTreeMap, sync::Arc};

use sb_execution::{Effects, Footprint, PartKeys, Rules, Scratch, Verdict};
use sb_host::Point;
use sb_protocol::{Base, BundleId, Failure, Name, Reason, sabotage::Bug};
use sb_service::{Core, Request, Response};

use super::{Context, draft::Drafted, held::Blocked};
use crate::QueueCommand;

/// One ledger's base, as far as the slot's bundles touch it.
pub(super) struct LedgerCopy {
    pub(super) ledger: Name,
    pub(super) rules: Arc<dyn Rules>,
    pub(super) base: Base,
    pub(super) state: Scratch,
}

/// What became of one slot's bundles.
#[derive(Default)]
pub(super) struct Simulated {
    /// The turns of those that surely succeed.
    pub(super) linked: Vec<u64>,
    /// The bases of the ledgers that those touch.
    pub(super) bases: BTreeMap<Name, Base>,
    /// Those that surely fail.
    pub(super) failed: Vec<(BundleId, Failure)>,
    /// Those that depend on another.
    pub(super) blocked: Vec<Blocked>,
}

/// Runs `bundles` in order, on a copy for each sheet of their draft whose ledger answered. Each that
/// is linked counts as open for those after it. One that `may_link` denies stays as it is.
pub(super) fn simulate(
    bundles: &[Drafted],
    copies: &mut [Option<LedgerCopy>],
    may_link: impl Fn(&BundleId) -> bool,
) -> Simulated {
    let mut result = Simulated::default();
    let mut used = vec![false; copies.len()];
    let mut admitted = Vec::new();
    'bundles: for Drafted { turn, id, bundle, parts } in bundles {
        admitted.clear();
        let mut held_on = None;
        for &(place, keys) in parts {
            let Some(copy) = &copies[usize::from(place)] else { continue };
            match copy.state.run(&*copy.rules, &bundle.bundle, copy.ledger, keys) {
                _ if Bug::InclusionOnly.is_planted() => admitted.push(Effects::new()),
                Verdict::Yes(effects) => admitted.push(effects),
                Verdict::Depends(step) => held_on = held_on.or(Some((step, copy.ledger))),
                Verdict::No(failure) => {
                    result.failed.push((*id, failure));
                    continue 'bundles;
                }
            }
        }
        if let Some((step, ledger)) = held_on {
            let (weight, signer) = (bundle.bundle.weight(), bundle.bundle.steps[usize::from(step) - 1].from);
            result.blocked.push(Blocked { id: *id, weight, signer, ledger });
        } else if admitted.len() == parts.len() && may_link(id) {
            for (&(place, keys), effects) in parts.iter().zip(&admitted) {
                copies[usize::from(place)].as_mut().expect("it answered").state.hold(keys, effects);
                used[usize::from(place)] = true;
            }
            result.linked.push(*turn);
        }
    }
    let used = copies.iter().zip(used).filter_map(|(copy, used)| copy.as_ref().filter(|_| used));
    result.bases = used.map(|copy| (copy.ledger, copy.base)).collect();
    result
}

/// When to look at a ledger, and so what to fail a bundle for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Moment {
    /// Once the link is settled, for those that then surely fail. So the losers of the last seats hear
    /// in the same slot as the winners.
    Settled,
    /// While the link is open, and also for those that depend on an open part. They fail as `held`.
    Open,
}

/// Bundles that did not get into a link because of one ledger, to be judged by a state that really was.
pub(super) struct Doubtful {
    moment: Moment,
    rules: Arc<dyn Rules>,
    footprint: Footprint,
    parts: Vec<(BundleId, PartKeys)>,
}

impl Doubtful {
    /// Those of `ids` that are still pending, if any are.
    pub(super) fn new(cx: &Context, ledger: Name, ids: Vec<BundleId>, moment: Moment) -> Option<Self> {
        let (rules, mut footprint) = (cx.settings.of(cx.network, ledger)?.clone(), Footprint::default());
        let add = |id| Some((id, footprint.add(&*rules, &cx.core().pending(&id)?.bundle, ledger)));
        let parts: Vec<_> = ids.into_iter().filter_map(add).collect();
        (!parts.is_empty()).then_some(Self { moment, rules, footprint, parts })
    }

    pub(super) fn request(&self) -> Request {
        Request::Look { keys: self.footprint.keys().to_vec(), patient: self.moment == Moment::Settled }
    }

    /// Fails those that are to fail on what `ledger` has shown.
    pub(super) fn judge(self, cx: &mut Context, ledger: Name, response: Response) {
        let Response::Seen { views, .. } = response else { return };
        let Some(state) = self.footprint.fill(views) else { return };
        let failure =
            |(id, keys)| match state.run(&*self.rules, &cx.core().pending(&id)?.bundle, ledger, keys) {
                Verdict::No(failure) => Some((id, failure)),
                Verdict::Depends(step) if self.moment == Moment::Open => {
                    Some((id, Failure::at(step, ledger, Reason::Held)))
                }
                _ => None,
            };
        let failures: Vec<_> = self.parts.into_iter().filter_map(failure).collect();
        if !failures.is_empty() {
            cx.propose(QueueCommand::Fail(failures));
            cx.host.reach(Point::JudgedAfterLink);
        }
    }
}
