//! Judges bundles that a link has left out, by a look at their ledger's state as it is now.

use std::{iter, sync::Arc};

use sb_execution::{Footprint, PartKeys, Reading, Rules, Scratch, Verdict, View};
use sb_group::{PartVerdict, Request, Response, RoleState};
use sb_host::Point;
use sb_protocol::{BundleId, CheckedBundle, Failure, Name, Reason};

use super::verdicts::believed;
use crate::{FailedPart, leader::Context};

/// When to look at a ledger, and so what to fail a bundle for.
///
/// Only a ledger knows whether its block has singles that a look leaves out. So a look either goes *ahead*, and spares the
/// bundles that a saved or early single may help, or has its own reason why none can.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Moment {
    /// At once, for those that surely fail on a base. This answer waits for a second replica to find the same.
    Now,
    /// The same for those that have waited for a cut. The singles from before them have run, so it need not look ahead.
    AfterCut,
    /// As [`Self::Now`], only to learn whether a single can help them. None fails, since they wait for a lender.
    Probe,
    /// Once a round is settled, for those that then surely fail. So the losers of the last seats hear with the winners.
    Settled,
    /// The same once a whole link is sealed, and the ledger waits for the settling. It cannot look ahead, so none fails if
    /// the ledger says that it has early singles.
    Sealed,
    /// While the link is open, and also for those that depend on an open part. They fail as `held`.
    Open,
    /// As [`Self::Settled`], for a backlog that no round has read for. The ledger may just be back, with a block from before
    /// a cart's end, so none fails as `seat_taken`.
    Screening,
}

impl Moment {
    fn looks_ahead(self) -> bool {
        !matches!(self, Self::AfterCut | Self::Sealed)
    }

    /// Whether its bundles have just failed in a round's simulation, and are parked until the answer.
    pub(crate) fn follows_simulation(self) -> bool {
        matches!(self, Self::Now | Self::AfterCut)
    }

    /// What a bundle is to fail as, given this `verdict` on its part on `ledger`.
    fn failure(self, verdict: Verdict, ledger: Name) -> Option<Failure> {
        match verdict {
            // It had time for the part when it was first asked, and may have again.
            Verdict::No(Failure { reason: Reason::TooBusy, .. }) if !self.follows_simulation() => None,
            Verdict::No(Failure { reason: Reason::SeatTaken, .. }) if self == Self::Screening => None,
            Verdict::No(failure) => Some(failure),
            Verdict::Depends(step) if self == Self::Open => Some(Failure::at(step, ledger, Reason::Held)),
            _ => None,
        }
    }
}

/// Bundles that did not get into a link because of one ledger, to be judged by a state that really was.
pub(crate) struct Recheck {
    pub(crate) moment: Moment,
    rules: Arc<dyn Rules>,
    ids: Vec<BundleId>,
    /// The keys of their parts, unless the ledger gives verdicts.
    footprint: Footprint,
    keys: Vec<PartKeys>,
}

impl Recheck {
    /// Those of `ids` that are still pending, if any are.
    pub(crate) fn new(cx: &Context, ledger: Name, mut ids: Vec<BundleId>, moment: Moment) -> Option<Self> {
        let rules = cx.settings.rulebook.of(cx.network, ledger)?.clone();
        let (mut footprint, mut keys, has_keys) = (Footprint::default(), Vec::new(), !rules.gives_verdicts());
        ids.retain(|id| {
            let pending = cx.core().pending(id);
            keys.extend(pending.filter(|_| has_keys).map(|it| footprint.add(&*rules, &it.bundle, ledger)));
            pending.is_some()
        });
        (!ids.is_empty()).then_some(Self { moment, rules, ids, footprint, keys })
    }

    pub(crate) fn request(&self) -> Request {
        let patient = self.moment == Moment::Sealed;
        match (self.rules.gives_verdicts(), self.moment.looks_ahead()) {
            (true, true) => Request::JudgeAhead { ids: self.ids.clone() },
            (true, false) => Request::Judge { ids: self.ids.clone(), patient },
            (false, true) => Request::LookAhead { keys: self.footprint.keys().to_vec() },
            (false, false) => Request::Look { keys: self.footprint.keys().to_vec(), patient },
        }
    }

    /// Sorts the bundles by what `ledger` has shown or said. If that is of no use, none is in any list.
    pub(crate) fn judge(self, cx: &mut Context, ledger: Name, response: Response) -> Judged {
        let judged = match (response, self.rules.gives_verdicts(), self.moment.looks_ahead()) {
            (Response::Seen { as_of, .. }, ..) if as_of.with_singles && self.moment == Moment::Sealed => None,
            (Response::Seen { views, checksums, .. }, false, false) => {
                self.by_views(cx, ledger, Reading { views, checksums }, Vec::new())
            }
            (Response::SeenAhead { as_of, views, checksums, ahead }, false, true) => {
                let judged = self.by_views(cx, ledger, Reading { views, checksums }, ahead);
                judged.map(|it| Judged { height: as_of.height, ..it })
            }
            (Response::Judged(verdicts), true, false) => Some(self.by_verdicts(cx, ledger, verdicts, &[])),
            (Response::JudgedAhead { as_of, verdicts, may_be_helped }, true, true) => Some(Judged {
                height: as_of.height,
                ..self.by_verdicts(cx, ledger, verdicts, &may_be_helped)
            }),
            _ => None,
        };
        let judged = judged.unwrap_or_default();
        if !judged.failed.is_empty() {
            cx.host.reach(Point::JudgedAfterLink);
        }
        judged
    }

    /// `ahead` has the views that differ from those `shown` once the saved singles count as holds.
    fn by_views(self, cx: &Context, ledger: Name, shown: Reading, ahead: Vec<(u32, View)>) -> Option<Judged> {
        let Self { moment, rules, ids, footprint, keys, .. } = self;
        let mut with_singles = None;
        if !ahead.is_empty() {
            let mut views = shown.views.clone();
            for (place, view) in ahead {
                *views.get_mut(place as usize)? = view;
            }
            with_singles = Some(footprint.clone().fill(views)?);
        }
        let (state, mut judged) = (footprint.fill(shown.views.clone())?, Judged::default());
        for (id, keys) in iter::zip(ids, keys) {
            let Some(CheckedBundle { bundle, .. }) = cx.core().pending(&id) else { continue };
            let failure_on =
                |state: &Scratch| moment.failure(state.run(&*rules, bundle, ledger, keys), ledger);
            let is_sure = |failure: Failure| failure.reason != Reason::Held;
            let may_be_helped =
                || with_singles.as_ref().is_some_and(|it| !failure_on(it).is_some_and(is_sure));
            match failure_on(&state) {
                None => judged.others.push(id),
                Some(failure) if is_sure(failure) && may_be_helped() => judged.helped.push(id),
                Some(failure) => judged.failed.push(FailedPart {
                    id,
                    ledger,
                    reading: state.share_of(&shown, keys),
                    failure,
                }),
            }
        }
        Some(judged)
    }

    fn by_verdicts(
        self,
        cx: &Context,
        ledger: Name,
        verdicts: Vec<PartVerdict>,
        may_be_helped: &[bool],
    ) -> Judged {
        let mut judged = Judged::default();
        for (place, (id, verdict)) in iter::zip(self.ids, verdicts).enumerate() {
            let Some(CheckedBundle { bundle, .. }) = cx.core().pending(&id) else { continue };
            match believed(verdict, bundle, ledger).and_then(|it| self.moment.failure(it, ledger)) {
                None => judged.others.push(id),
                Some(failure)
                    if failure.reason != Reason::Held && may_be_helped.get(place) == Some(&true) =>
                {
                    judged.helped.push(id)
                }
                Some(failure) => judged.failed.push(FailedPart::by_verdict(id, ledger, failure)),
            }
        }
        judged
    }
}

/// The pending bundles of a [`Recheck`], by what is to become of them.
#[derive(Default)]
pub(crate) struct Judged {
    pub(crate) failed: Vec<FailedPart>,
    /// Those that would fail, but for the singles that the ledger has saved since its cut at this `height`.
    pub(crate) helped: Vec<BundleId>,
    pub(crate) height: u64,
    pub(crate) others: Vec<BundleId>,
}
