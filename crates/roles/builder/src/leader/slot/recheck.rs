//! Judges bundles that a link has left out, by a look at their ledger's state as it is now.

use std::{iter, sync::Arc};

use sb_execution::{Footprint, PartKeys, Reading, Rules, Verdict};
use sb_group::{Request, Response, RoleState};
use sb_host::Point;
use sb_protocol::{Bundle, BundleId, Failure, Name, Reason, action};

use super::verdicts::believed;
use crate::{FailedPart, leader::Context};

/// When to look at a ledger, and so what to fail a bundle for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Moment {
    /// Once the link is settled, for those that then surely fail. So the losers of the last seats hear
    /// in the same slot as the winners.
    Settled,
    /// While the link is open, and also for those that depend on an open part. They fail as `held`.
    Open,
    /// At once, for those that surely fail on a base. This answer waits for a second replica to find the same.
    Now,
    /// At once, for those that came after the cut, and only if their seats are gone. For lack of anything else they wait
    /// for the next cut, since their senders may count on a single that it will run.
    Seats,
    /// The same once the link is settled, for those that came after the cut and found the last seats held.
    LastSeats,
}

/// Whether `failure` says that the seats which `bundle` wants are gone.
pub(crate) fn lacks_seats(bundle: &Bundle, failure: &Failure) -> bool {
    let step = failure.step.and_then(|step| bundle.steps.get(usize::from(step) - 1));
    matches!(failure.reason, Reason::SoldOut | Reason::SeatTaken)
        && step.is_some_and(|it| it.action == action::BUY_TICKET)
}

impl Moment {
    /// What `bundle` is to fail as, given this `verdict` on its part on `ledger`.
    fn failure(self, verdict: Verdict, bundle: &Bundle, ledger: Name) -> Option<Failure> {
        match verdict {
            // It had time for the part when it was first asked, and may have again.
            Verdict::No(Failure { reason: Reason::TooBusy, .. }) if self != Self::Now => None,
            Verdict::No(failure)
                if !matches!(self, Self::Seats | Self::LastSeats) || lacks_seats(bundle, &failure) =>
            {
                Some(failure)
            }
            Verdict::Depends(step) if self == Self::Open => Some(Failure::at(step, ledger, Reason::Held)),
            _ => None,
        }
    }
}

/// Bundles that did not get into a link because of one ledger, to be judged by a state that really was.
pub(crate) struct Recheck {
    moment: Moment,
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
        let patient = matches!(self.moment, Moment::Settled | Moment::LastSeats);
        if self.rules.gives_verdicts() {
            Request::Judge { ids: self.ids.clone(), patient }
        } else {
            Request::Look { keys: self.footprint.keys().to_vec(), patient }
        }
    }

    /// Those that are to fail on what `ledger` has shown or said.
    pub(crate) fn judge(self, cx: &mut Context, ledger: Name, response: Response) -> Vec<FailedPart> {
        let Self { moment, rules, ids, footprint, keys } = self;
        let parts: Vec<_> = match response {
            Response::Seen { views, checksums, .. } if !rules.gives_verdicts() => {
                let Some(state) = footprint.fill(views.clone()) else { return Vec::new() };
                let shown = Reading { views, checksums };
                let stopped = |(id, keys)| {
                    let bundle = &cx.core().pending(&id)?.bundle;
                    let failure = moment.failure(state.run(&*rules, bundle, ledger, keys), bundle, ledger)?;
                    Some(FailedPart { id, ledger, reading: state.share_of(&shown, keys), failure })
                };
                iter::zip(ids, keys).filter_map(stopped).collect()
            }
            Response::Judged(verdicts) if rules.gives_verdicts() => {
                let stopped = |(id, verdict)| {
                    let bundle = &cx.core().pending(&id)?.bundle;
                    let failure = moment.failure(believed(verdict, bundle, ledger)?, bundle, ledger)?;
                    Some(FailedPart::by_verdict(id, ledger, failure))
                };
                iter::zip(ids, verdicts).filter_map(stopped).collect()
            }
            _ => Vec::new(),
        };
        if !parts.is_empty() {
            cx.host.reach(Point::JudgedAfterLink);
        }
        parts
    }
}
