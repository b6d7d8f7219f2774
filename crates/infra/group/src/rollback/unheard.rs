//! A doubt stops only what it bears on: a builder group goes on without the ledgers that it cannot hear.
//!
//! Once every ledger and gateway within reach has borne its log out, only an *unheard* ledger can know of a past that the
//! group has forgotten. The group then decides bundles again, but nothing that such a ledger may know otherwise:
//!
//! - It goes on only if every link with an unheard ledger had ended in the part of the log that is known to be archived.
//! - It takes nothing but marks from that ledger, and so opens no link with it.
//! - It calls nothing unknown, and tells a failure only of a bundle that it has taken since, and that has no part there.
//!
//! The log goes on naming the old archives, so the doubt stays, and each new leader asks again. Journal:
//! journal/a-doubt-stops-only-what-it-bears-on.md.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{BundleId, CheckedBundle, Name, Status};

/// The most bundles whose failures it remembers that it may tell. Those that expire first are forgotten first.
const MAX_TELLABLE: usize = 1 << 20;

/// The ledgers without which a leader goes on.
pub(crate) struct Unheard {
    /// That of the inquiry which they have not answered.
    pub(crate) nonce: u64,
    pub(crate) ledgers: BTreeSet<Name>,
}

/// Up to which entry each ledger has been in an open link. It is no part of a group's state.
#[derive(Default)]
pub(crate) struct LinkHistory {
    /// The first and the last entry after which it has looked. Of earlier ones nothing is known.
    seen: Option<(u64, u64)>,
    open: Vec<Name>,
    last_index: BTreeMap<Name, u64>,
}

impl LinkHistory {
    /// Call it after each command, with the ledgers that are then in an `open` link.
    pub(crate) fn note(&mut self, index: u64, open: impl FnOnce() -> Vec<Name>) {
        if self.seen.is_none_or(|(_, last)| last != index) {
            self.seen = Some((self.seen.map_or(index, |(first, _)| first), index));
            let before = std::mem::replace(&mut self.open, open());
            self.last_index.extend(before.into_iter().map(|ledger| (ledger, index)));
        }
    }

    /// Whether every link with `ledger` is known to have ended by the entry `index`.
    pub(crate) fn has_ended_by(&self, ledger: Name, index: u64) -> bool {
        self.seen.is_some_and(|(first, _)| first <= index)
            && !self.open.contains(&ledger)
            && self.last_index.get(&ledger).is_none_or(|&last| last <= index)
    }
}

/// The bundles whose failures a leader may tell while it goes on without some ledgers. A status does not show which
/// ledgers its bundle had.
#[derive(Default)]
pub(crate) struct TellableFailures {
    nonce: Option<u64>,
    ids: BTreeSet<BundleId>,
}

impl TellableFailures {
    /// Returns whether the leader has just begun to go on without these. What it had made ready to tell must then be withheld.
    pub(crate) fn follow(&mut self, unheard: Option<&Unheard>) -> bool {
        let nonce = unheard.map(|it| it.nonce);
        let is_news = nonce != self.nonce;
        if is_news {
            *self = Self { nonce, ids: BTreeSet::new() };
        }
        is_news && nonce.is_some()
    }

    pub(crate) fn admit(&mut self, unheard: Option<&Unheard>, bundle: &CheckedBundle) {
        if unheard.is_some_and(|it| bundle.ledgers().iter().all(|ledger| !it.ledgers.contains(ledger))) {
            self.ids.insert(bundle.id);
            if self.ids.len() > MAX_TELLABLE {
                self.ids.pop_first();
            }
        }
    }

    pub(crate) fn forget_applied(&mut self, outcomes: &[(BundleId, Status)]) {
        if !self.ids.is_empty() {
            outcomes.iter().filter(|it| !is_failure(&it.1)).for_each(|(id, _)| _ = self.ids.remove(id));
        }
    }

    /// Whether a failure of `id` must not be told.
    pub(crate) fn withholds(&self, unheard: Option<&Unheard>, id: &BundleId) -> bool {
        unheard.is_some_and(|it| self.nonce != Some(it.nonce) || !self.ids.contains(id))
    }
}

pub(crate) fn is_failure(status: &Status) -> bool {
    matches!(status, Status::Failed(_))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_has_ended_only_from_the_entry_that_ends_it_and_not_by_a_checkpoint() {
        let (linked, other, mut history) = (Name::new("a"), Name::new("b"), LinkHistory::default());
        history.note(10, Vec::new);
        history.note(11, || vec![linked]);
        assert!(!history.has_ended_by(linked, 11));
        history.note(14, Vec::new);
        history.note(15, Vec::new);
        assert_eq!([13, 14].map(|index| history.has_ended_by(linked, index)), [false, true]);
        assert_eq!([9, 10].map(|index| history.has_ended_by(other, index)), [false, true]);
    }
}
