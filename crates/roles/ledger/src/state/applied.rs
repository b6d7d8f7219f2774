//! Which bundles a ledger has applied since some time, for an owner whose network is being restored to that time.

use std::{collections::BTreeMap, sync::Arc};

use sb_group::{Request, Trouble};
use sb_protocol::{CheckedBundle, Decision, Name};
use sb_store::{Store, StoreError};

use super::{HistoryReader, LedgerState, Miss, packed};

/// A bundle, and the time at which its link was settled, if it is.
type Part = (Arc<CheckedBundle>, Option<u64>);

/// The parts that a ledger had applied at one moment.
pub struct AppliedParts {
    /// By height, those of the blocks that are not finalized.
    unfinished: BTreeMap<u64, Vec<Part>>,
    height: u64,
    history: HistoryReader,
}

impl LedgerState {
    /// The parts that it has applied so far.
    pub fn applied_parts(&self, store: &Store) -> AppliedParts {
        let mut unfinished = BTreeMap::<_, Vec<_>>::new();
        for (&height, link) in &self.rounds.links {
            let sections = packed::unpack_linked(&link.record.clone().into_linked(link.link.group, &[], 0));
            let bundles = sections.into_iter().flat_map(|section| section.committed);
            unfinished.entry(height).or_default().extend(bundles.map(|bundle| (bundle, None)));
        }
        for (&height, sections) in &self.head.unsettled {
            let parts = sections.iter().flat_map(|section| {
                let committed = section.parts.iter().filter(|part| part.decision == Decision::Committed);
                committed.map(|part| (part.bundle.clone(), section.settled_at_ms))
            });
            unfinished.entry(height).or_default().extend(parts);
        }
        AppliedParts { unfinished, height: self.height(), history: self.history(store) }
    }
}

impl AppliedParts {
    /// Gives `take` the bundles of the links that were settled at `time_ms` or later, from the last block back, until it
    /// returns false. Returns whether the history reached back far enough. This reads the disk.
    ///
    /// A link can stay open for long. But a ledger votes for no part while so many earlier links of that group are open,
    /// so the search ends once it has passed as many older ones of each of the `builders`.
    pub fn since(
        mut self,
        time_ms: u64,
        builders: &[Name],
        mut take: impl FnMut(Arc<CheckedBundle>) -> bool,
    ) -> Result<bool, StoreError> {
        let mut to_pass = BTreeMap::from_iter(builders.iter().map(|&it| (it, Request::MAX_UNSETTLED_LINKS)));
        let (last, first_unfinished) = (self.height + 1, self.unfinished.keys().next().copied());
        for height in (1..=last).rev() {
            let is_passed = |group| to_pass.get(&group) == Some(&0);
            if builders.iter().copied().all(is_passed) && first_unfinished.is_none_or(|it| height < it) {
                break;
            }
            let parts = match self.unfinished.remove(&height) {
                Some(parts) => parts,
                None if height == last => continue,
                None => match self.history.header(height).and_then(|seal| self.history.linked(&seal)) {
                    Ok(sections) => Vec::from_iter(sections.into_iter().flat_map(|section| {
                        if section.settled_at_ms < time_ms && !section.committed.is_empty() {
                            to_pass.entry(section.group).and_modify(|it| *it = it.saturating_sub(1));
                        }
                        section.committed.into_iter().map(move |it| (it, Some(section.settled_at_ms)))
                    })),
                    Err(Miss::Trouble(Trouble::Pruned)) => {
                        let oldest = self.history.header(height + 1).ok();
                        return Ok(oldest.is_some_and(|it| it.header.sealed_at_ms < time_ms));
                    }
                    Err(Miss::Trouble(_)) => return Ok(false),
                    Err(Miss::Store(error)) => return Err(error),
                },
            };
            let mut later = parts.into_iter().rev().filter(|(_, at_ms)| at_ms.is_none_or(|it| it >= time_ms));
            if !later.all(|(bundle, _)| take(bundle)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
