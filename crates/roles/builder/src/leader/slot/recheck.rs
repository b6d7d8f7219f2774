//! Judges bundles that a link has left out, by a look at their ledger's state as it is now.

use std::sync::Arc;

use sb_execution::{Footprint, PartKeys, Reading, Rules, Verdict};
use sb_group::{Request, Response, RoleState};
use sb_host::Point;
use sb_protocol::{Bundle, BundleId, Failure, Name, Reason, action};

use crate::{FailedPart, leader::Context};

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
    /// At once, for those that came after the cut, and only if their seats are gone. For lack of anything else they wait
    /// for the next cut, since their senders may count on a single that it will run.
    Seats,
}

/// Whether `failure` says that the seats which `bundle` wants are gone.
pub(crate) fn lacks_seats(bundle: &Bundle, failure: &Failure) -> bool {
    let step = failure.step.and_then(|step| bundle.steps.get(usize::from(step) - 1));
    matches!(failure.reason, Reason::SoldOut | Reason::SeatTaken)
        && step.is_some_and(|it| it.action == action::BUY_TICKET)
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
        let (rules, mut footprint) =
            (cx.settings.rulebook.of(cx.network, ledger)?.clone(), Footprint::default());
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
            let bundle = &cx.core().pending(&id)?.bundle;
            let failure = match state.run(&*self.rules, bundle, ledger, keys) {
                Verdict::No(failure) if self.moment != Moment::Seats || lacks_seats(bundle, &failure) => {
                    failure
                }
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
