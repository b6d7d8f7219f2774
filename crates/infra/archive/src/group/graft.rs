//! Finding out how a run that does not simply extend the log lies to it. That takes reading the log's hashes back.

use std::task::{Poll, ready};

use sb_replica::archive::{End, Run};

use super::Group;
use crate::context::Context;
use crate::job::Ticket;

/// A run that is being compared with the log.
pub(super) struct Graft {
    pub(super) run: Run,
    /// Where the log ended when the comparison began.
    own: End,
    at_start: Ticket,
    /// `None` if the run goes at least as far as the log.
    at_end: Option<Ticket>,
}

/// The result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fit {
    /// The log has all of the run.
    Held,
    /// The run begins in the log, and then parts from it.
    Branches,
    /// It begins outside the log, or before the point to which the log can be cut back.
    Apart,
    /// The log has changed meanwhile.
    Outdated,
}

impl Group {
    /// Begins to compare `run` with a log that ends at `own`, and is all on the disk.
    pub(super) fn begin_graft(&mut self, context: &Context, own: End, run: Run) -> Graft {
        let (number, last) = (context.shared.id.number, run.end.end.index());
        let at_start = self.queries.ask_end(number, run.after.index().max(self.kept.floor()));
        let at_end = (last < own.index()).then(|| self.queries.ask_end(number, last));
        Graft { run, own, at_start, at_end }
    }

    /// If the run branches, this drops its entries before the newest checkpoint, which the log shares.
    pub(super) fn poll_graft(&self, graft: &mut Graft) -> Poll<Fit> {
        let at_start = ready!(self.queries.end(graft.at_start));
        let at_end = match graft.at_end {
            Some(ticket) => Some(ready!(self.queries.end(ticket))),
            None => None,
        };
        let is_above_floor = |start: &End| start.index() >= self.kept.floor();
        Poll::Ready(match (at_start.filter(is_above_floor), at_end) {
            _ if self.end() != Some(graft.own) => Fit::Outdated,
            (_, Some(Some(end))) if end == graft.run.end.end => Fit::Held,
            (Some(start), None | Some(Some(_))) if skip_to(&mut graft.run, start) => Fit::Branches,
            _ => Fit::Apart,
        })
    }
}

/// Drops the entries of `run` up to `end`. Returns `false`, and does nothing, unless it is sound and passes there.
pub(super) fn skip_to(run: &mut Run, end: End) -> bool {
    let Some(count) = run.ends().and_then(|ends| ends.iter().position(|it| *it == end)) else { return false };
    run.entries.drain(..count);
    run.after = end;
    true
}
