//! Entries that are not, or not yet, joined to the log.

use std::collections::BTreeMap;

use super::{Entry, Log, Position};

/// Loose entries: those read from the disk at a start, and those that peers have sent to fill a gap.
#[derive(Debug, Default)]
pub(crate) struct Salvage {
    /// Each with how many insertions came before its last one.
    entries: BTreeMap<Position, (u64, Entry)>,
    insertions: u64,
}

/// The result of following entries back from a position.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Chain {
    /// These entries, oldest first, lead from the log to the position.
    Whole(Vec<Entry>),
    /// The entry at this position is missing.
    Gap(Position),
    /// The position is on a branch that lost to what is committed.
    Superseded,
}

impl Salvage {
    pub(crate) fn insert(&mut self, entry: Entry) {
        self.entries.insert(entry.position, (self.insertions, entry));
        self.insertions += 1;
    }

    pub(crate) fn insertions(&self) -> u64 {
        self.insertions
    }

    /// The entries that were inserted after so many `insertions`, each once, in the order of their last.
    pub(crate) fn inserted_after(&self, insertions: u64) -> impl Iterator<Item = &Entry> {
        let later = self.entries.values().filter(|(order, _)| *order >= insertions);
        later.map(|(order, entry)| (order, entry)).collect::<BTreeMap<_, _>>().into_values()
    }

    pub(crate) fn get(&self, position: Position) -> Option<&Entry> {
        self.entries.get(&position).map(|(_, entry)| entry)
    }

    /// The newest entry that could come before the missing one at `gap`.
    pub(crate) fn newest_before(&self, gap: Position) -> Option<Position> {
        self.entries.range(..gap).rev().map(|(position, _)| *position).find(|found| found.index < gap.index)
    }

    /// Follows entries back from `end` until they meet `log`, which is fixed up to `commit`.
    pub(crate) fn chain(&self, end: Position, log: &Log, commit: u64) -> Chain {
        let mut entries = Vec::new();
        let mut at = end;
        while !log.passes_through(at) {
            if at.index <= commit {
                return Chain::Superseded;
            }
            let Some(entry) = self.get(at) else { return Chain::Gap(at) };
            entries.push(entry.clone());
            at = entry.previous();
        }
        entries.reverse();
        Chain::Whole(entries)
    }

    /// The entries that lead from `log` towards the missing one at `gap`.
    ///
    /// Writing an entry replaces all from its index on, so the last one written below the gap comes before
    /// it. If that one is damaged too, this is a log that the replica had earlier, and its end may have
    /// been replaced. So none of it may be taken for committed.
    pub(crate) fn chain_before(&self, mut gap: Position, log: &Log, commit: u64) -> Vec<Entry> {
        while let Some(before) = self.last_inserted_before(gap) {
            match self.chain(before, log, commit) {
                Chain::Whole(chain) => return chain,
                Chain::Gap(earlier) => gap = earlier,
                Chain::Superseded => break,
            }
        }
        Vec::new()
    }

    fn last_inserted_before(&self, gap: Position) -> Option<Position> {
        let earlier = self.entries.range(..gap).filter(|(position, _)| position.index < gap.index);
        earlier.max_by_key(|(_, (order, _))| order).map(|(position, _)| *position)
    }

    /// The longest log that these entries give which ends at `end`.
    pub(crate) fn log_up_to(&self, end: Position) -> Log {
        let before = |entry: &&Entry| self.get(entry.previous()).filter(|_| entry.position.index > 0);
        let entries: Vec<_> = std::iter::successors(self.get(end), before).collect();
        let mut log = Log::starting_after(entries.last().map_or(end, |entry| entry.previous()));
        entries.into_iter().rev().for_each(|entry| log.put(entry.clone()));
        log
    }
}
