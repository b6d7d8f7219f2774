//! How far outcomes may have been told, and what is not yet finalized. Every reader derives its answer from these.
//!
//! An outcome comes before its block's seal. A single is told as it runs, and a bundle at any moment from this ledger's vote on.
//! Its receipt comes only when the block is finalized.

use sb_execution::{Key, View, kinds::Seat};
use sb_protocol::{AsOf, BundleId, Decision, GrowingRoot, format::since, sabotage::Bug};

use super::LedgerState;

impl LedgerState {
    /// The newest point of the chain whose outcomes may have been told. [`LedgerState::views`] shows it.
    ///
    /// A place counts from the vote on, since the client may hear the decision first. It still counts once it is void, so
    /// that the point never goes back.
    pub fn as_of(&self) -> AsOf {
        let sealed = self.head.unsealed.is_none() && !self.has_open_own_landed();
        AsOf {
            with_parts: self.rounds.links.contains_key(&(self.height() + 1)),
            with_singles: self.early_height().is_some(),
            ..AsOf::new(self.height() + u64::from(!sealed), sealed)
        }
    }

    /// That point as replicas compare it in a cross-check. In format 11 a follower may count only the places that have landed.
    pub(crate) fn compared_as_of(&self) -> AsOf {
        let as_of = self.as_of();
        let counts = self.format >= since::ONE_FRONTIER || self.has_parts_in_open_block();
        AsOf { with_parts: as_of.with_parts && counts, ..as_of }
    }

    /// The last block that is not sealed and holds something up to that point.
    pub(crate) fn told_open_height(&self) -> Option<u64> {
        let AsOf { height, sealed, with_parts, with_singles } = self.as_of();
        let is_own_empty =
            self.head.unsealed.as_ref().is_some_and(|it| it.own == GrowingRoot::default().root());
        let holds_any = with_parts || !sealed && !is_own_empty;
        with_singles.then_some(height + 1).or(holds_any.then_some(height))
    }

    /// Whether a cut is under way, and the views of these `keys` are not yet those of that point.
    ///
    /// Once a single of the cut has landed, the point is after the whole own section, which the deferred ones may yet enter.
    /// Until then it is the block before, in which a cart that this cut has ended may be in force.
    pub fn awaits_cut(&self, keys: &[Key]) -> bool {
        let Some(own) = &self.rounds.open_own else { return false };
        if self.has_open_own_landed() {
            return keys.iter().any(|key| own.keys.contains(key))
                && !Bug::ReadBeforeDeferredSingles.is_planted();
        }
        let has_lapsed = |(key, view)| matches!(view, View::Cell(cell) if Seat::has_lapsed(key, &cell.value));
        keys.iter().zip(self.views(keys)).any(has_lapsed)
    }

    /// The height of the oldest block that has parts and is not finalized.
    pub(super) fn oldest_unfinalized(&self) -> Option<u64> {
        self.head.unsettled.keys().next().copied()
    }

    /// The parts of such blocks that have landed or may yet land. None of them can have had a receipt.
    pub(super) fn unfinalized_parts(&self) -> impl Iterator<Item = BundleId> {
        let rounds = self.rounds.links.values().flat_map(|link| &link.settled);
        let sections = self.head.unsettled.values().flatten().flat_map(|section| &section.parts);
        let places = rounds
            .flat_map(|round| round.iter().copied())
            .chain(sections.map(|part| (part.bundle.id, part.decision)));
        places.filter(|&(_, decision)| decision != Decision::Void).map(|(id, _)| id)
    }
}
