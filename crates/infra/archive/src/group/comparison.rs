//! Finding out whether a log that has come as far as a mark holds what that marks.

use std::task::{Poll, ready};

use sb_replica::{Fingerprint, Mark};

use super::Group;
use crate::job::Ticket;

/// How far that has come for one mark.
#[derive(Default)]
pub(crate) struct Comparison {
    /// The series and generation of the log. Only with those can its entries change.
    log: (u64, u64),
    read: Option<Ticket>,
    differs: Option<bool>,
}

impl Group {
    /// Whether the log has other entries than `mark` marks. `own` is this archive's number.
    ///
    /// A mark of an older generation is compared like any other, since an override gives up nothing that was archived.
    pub(crate) fn contradicts(&mut self, own: u16, mark: &Mark, comparison: &mut Comparison) -> Poll<bool> {
        let index = mark.progress.position.index;
        let Some(end) = self.kept.holding().end().filter(|end| end.index() >= index) else {
            return Poll::Pending;
        };
        let log = (self.kept.series, end.generation);
        if comparison.log != log {
            *comparison = Comparison { log, ..Comparison::default() };
        }
        if comparison.differs.is_none() && index < self.kept.holding().first {
            comparison.differs =
                self.kept.newest().and_then(|it| Some(it.checkpoint.as_ref()?.rules_out(mark)));
        } else if comparison.differs.is_none() {
            let read = *comparison.read.get_or_insert_with(|| self.queries.ask_end_together(own, index));
            let found = ready!(self.queries.end(read)).map(|end| Fingerprint::of(&end));
            (comparison.read, comparison.differs) = (None, found.map(|it| it.contradicts(mark.fingerprint)));
        }
        comparison.differs.map_or(Poll::Pending, Poll::Ready)
    }
}
