//! The log in memory, from a little before the last checkpoint to its end.

mod entry;
mod salvage;

use std::collections::VecDeque;

pub(crate) use entry::SnapshotMeta;
pub use entry::{Entry, Payload, Position};
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
pub(crate) use salvage::{Chain, Salvage};

/// Consecutive entries. Some at the end may not be on disk yet.
#[derive(Debug, Default)]
pub(crate) struct Log {
    /// The position before the first entry.
    base: Position,
    slots: VecDeque<Slot>,
}

#[derive(Debug)]
struct Slot {
    entry: Entry,
    /// A running total of the entries before this one, so that measuring a range walks nothing. It wraps.
    bytes_before: u64,
}

impl Log {
    pub(crate) fn starting_after(base: Position) -> Self {
        Self { base, slots: VecDeque::new() }
    }

    pub(crate) fn base(&self) -> Position {
        self.base
    }

    pub(crate) fn last(&self) -> Position {
        self.slots.back().map_or(self.base, |slot| slot.entry.position)
    }

    pub(crate) fn get(&self, index: u64) -> Option<&Entry> {
        let at = index.checked_sub(self.base.index + 1)?;
        self.slots.get(usize::try_from(at).ok()?).map(|slot| &slot.entry)
    }

    /// The position of the entry, or of the base, at `index`.
    pub(crate) fn position(&self, index: u64) -> Option<Position> {
        if index == self.base.index { Some(self.base) } else { self.get(index).map(|entry| entry.position) }
    }

    pub(crate) fn passes_through(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    pub(crate) fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.slots.range(self.count_up_to(index)..).map(|slot| &slot.entry)
    }

    pub(crate) fn bytes_after(&self, index: u64) -> u64 {
        self.slots
            .get(self.count_up_to(index))
            .map_or(0, |slot| self.end_bytes().wrapping_sub(slot.bytes_before))
    }

    /// Appends `entry`, in place of any entries at or after its index.
    pub(crate) fn put(&mut self, entry: Entry) {
        assert!(self.passes_through(entry.previous()), "an entry follows the one that it names");
        self.slots.truncate(self.count_up_to(entry.previous().index));
        self.slots.push_back(Slot { bytes_before: self.end_bytes(), entry });
    }

    /// Adds the `entry` at the base.
    pub(crate) fn put_first(&mut self, entry: Entry) {
        assert_eq!(entry.position, self.base, "the log has no gaps");
        let bytes_before = self.slots.front().map_or(0, |slot| slot.bytes_before).wrapping_sub(entry.bytes());
        self.base = entry.previous();
        self.slots.push_front(Slot { bytes_before, entry });
    }

    /// Forgets the entries up to `needed`, and as many more, up to `limit`, as leave at most
    /// `retained_bytes` before `limit`.
    pub(crate) fn compact(&mut self, needed: u64, limit: u64, retained_bytes: u64) {
        let kept_bytes = self.bytes_after(limit) + retained_bytes;
        while self.base.index < limit
            && (self.base.index < needed || self.bytes_after(0) > kept_bytes)
            && let Some(slot) = self.slots.pop_front()
        {
            self.base = slot.entry.position;
        }
    }

    fn count_up_to(&self, index: u64) -> usize {
        index.saturating_sub(self.base.index).min(self.slots.len() as u64) as usize
    }

    fn end_bytes(&self) -> u64 {
        self.slots.back().map_or(0, |slot| slot.bytes_before.wrapping_add(slot.entry.bytes()))
    }
}

impl raft::Storage for Log {
    /// The term, the vote and the members are set on the running `Raft`.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let wanted = self.after(low - 1).take_while(|entry| {
            bytes += entry.bytes();
            entry.position.index < high && (entry.position.index == low || bytes <= max_bytes)
        });
        Ok(wanted.map(|entry| entry.payload.to_raft(entry.position)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.position(index) {
            Some(position) => Ok(position.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// A leader sends no snapshots. A follower that is told it is stranded fetches a checkpoint.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
