//! A leader in doubt may count archives that its log does not trust, once its role has found what it can tell all the same.
//!
//! That holds for its own lead alone. Its followers hear only of what trusted archives have, and so tell nothing more.

use sb_protocol::NodeId;

use crate::{
    archive::{Incarnations, Report},
    consensus::Consensus,
};

#[derive(Default)]
pub(super) struct Provisional {
    /// That of the lead.
    term: u64,
    incarnations: Incarnations,
    /// Together with the trusted archives, they have had the log up to here.
    index: u64,
}

impl Consensus {
    /// Returns whether that is news.
    pub(crate) fn count_provisionally(&mut self, incarnations: Incarnations) -> bool {
        let (term, index) = (self.raft.term, self.provisional_index());
        let is_news =
            self.provisional().map_or(!incarnations.0.is_empty(), |it| it.incarnations != incarnations);
        if is_news {
            self.archiving.provisional = Provisional { term, incarnations, index };
            self.count_archived();
        }
        is_news
    }

    fn provisional(&self) -> Option<&Provisional> {
        Some(&self.archiving.provisional).filter(|it| self.lead.is_some() && it.term == self.raft.term)
    }

    pub(super) fn provisional_index(&self) -> u64 {
        self.provisional().map_or(0, |it| it.index)
    }

    pub(super) fn counts_provisionally(&self, id: NodeId, report: &Report) -> bool {
        let counted = self.provisional().and_then(|it| it.incarnations.0.get(&id.number));
        counted.is_some_and(|it| report.archives.0.get(&id.number) == Some(it))
    }

    pub(super) fn raise_provisional_index(&mut self) {
        if self.provisional().is_some_and(|it| !it.incarnations.0.is_empty()) {
            self.archiving.provisional.index = self.provisional_index().max(self.reported_index());
        }
    }
}
