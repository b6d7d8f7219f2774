//! No bundle fails by one replica's rules. The group runs a failing part again if its ledger is of a built-in kind.
//! Otherwise that ledger does, on the same state, before the failure is logged. A ledger that gives verdicts has
//! run the part in the first place, and its word is taken, as for a veto.

use std::{collections::BTreeMap, iter};

use sb_group::{LogLimit, Request, Response, RoleState};
use sb_protocol::Name;

use super::errands::Errands;
use crate::{
    BuilderCommand, FailedPart,
    leader::{Asked, Context, Ledgers},
    state::is_replayed,
};

/// An entry that fails bundles ends once it has the state of so many keys, which is 4 MB at most.
const MAX_VIEWS_PER_ENTRY: usize = 8192;

#[derive(Default)]
pub(crate) struct Failures {
    calls: Errands,
    disagreements: LogLimit,
}

impl Failures {
    /// Has these `parts` run again, and their bundles failed.
    pub(crate) fn fail(&mut self, cx: &mut Context, ledgers: &mut Ledgers, mut parts: Vec<FailedPart>) {
        let mut by_ledger = BTreeMap::<_, Vec<_>>::new();
        let is_rerun = |it: &mut FailedPart| {
            !is_replayed(cx.network, it.ledger) && !cx.settings.rulebook.gives_verdicts(cx.network, it.ledger)
        };
        for part in parts.extract_if(.., is_rerun) {
            let bundle = cx.core().pending(&part.id).map(|it| it.bundle.clone());
            by_ledger.entry(part.ledger).or_default().extend(bundle.map(|bundle| (bundle, part)));
        }
        log(cx, parts);
        for (ledger, parts) in by_ledger {
            let mut parts = parts.into_iter().peekable();
            while parts.peek().is_some() {
                let mut weight = 0;
                let next = || {
                    weight += parts.peek()?.0.weight();
                    let (bundle, part) = parts.next_if(|_| weight <= Request::MAX_BATCH_WEIGHT)?;
                    Some(((bundle, part.reading.clone()), part))
                };
                let (sent, asked) = iter::from_fn(next).unzip();
                let call = ledgers.call(cx.host, ledger, Request::Rerun(sent), Asked::Rerun(asked));
                self.calls.add(cx, ledgers, call);
            }
        }
    }

    /// Fails those of `parts` that `ledger` has seen fail in the same way. The others stay pending.
    pub(crate) fn reran(
        &mut self,
        cx: &mut Context,
        ledger: Name,
        parts: Vec<FailedPart>,
        response: Response,
    ) {
        let Response::Reran(failures) = response else { return };
        let mut agreed = Vec::new();
        for (part, theirs) in iter::zip(parts, failures) {
            if theirs == Some(part.failure) {
                agreed.push(part);
            } else if self.disagreements.allows(cx.host.uptime_ms()) {
                let (id, ours) = (part.id, part.failure);
                tracing::error!(%id, %ledger, ?ours, ?theirs, "that ledger's leader has other rules than this node");
            }
        }
        log(cx, agreed);
    }
}

fn log(cx: &mut Context, parts: Vec<FailedPart>) {
    let mut parts = parts.into_iter().peekable();
    while parts.peek().is_some() {
        let mut views = 0;
        let next =
            || parts.next_if(|_| views < MAX_VIEWS_PER_ENTRY).inspect(|it| views += it.reading.views.len());
        cx.propose(BuilderCommand::Fail(iter::from_fn(next).collect()));
    }
}
