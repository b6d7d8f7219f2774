//! A generation can tell singles before any archive has it, so the next recovery may find it only in a gateway's tail.
//!
//! The archives, or another tail, may hold more of the earlier log than that generation went on from. Those entries
//! were never archived, and it has given them up. So the newest generation counts here too, however long the others are.

use crate::{
    Entry, Position,
    archive::{Run, SignedEnd},
    consensus::Consensus,
};

/// The generations that a recovery has had to begin again for.
#[derive(Default)]
pub(super) struct LaterGenerations {
    /// The position before each one's first entry, and that of the entry.
    openings: Vec<(Position, Position)>,
    /// The last index that the log of each shares with the archives'.
    pub(super) shared_index: Option<u64>,
}

fn supersedes((previous, opening): (Position, Position), other: Position) -> bool {
    other.term < opening.term && (other.index > previous.index || other.term > previous.term)
}

impl LaterGenerations {
    pub(super) fn have_given_up(&self, position: Position) -> bool {
        self.openings.iter().any(|&it| supersedes(it, position))
    }
}

impl Consensus {
    /// Begins again if `entries` lead to this `end` of a later generation, which has given up some of the committed
    /// log. Returns whether it does.
    pub(super) fn yield_to_later_generation(&mut self, entries: &[Entry], end: SignedEnd) -> bool {
        let is_later = |it: &&Entry| it.payload.generation().is_some_and(|it| it.number > self.generation());
        let Some(opening) = entries.iter().find(is_later).map(|it| (it.previous(), it.position)) else {
            return false;
        };
        let joint = |(place, entry): (usize, &Entry)| {
            Some((place, self.end_at(entry.previous().index).filter(|it| it.position == entry.previous())?))
        };
        let Some((place, after)) = entries.iter().enumerate().rev().find_map(joint) else { return false };
        if after.index() == self.commit()
            || self.attempt().later.openings.contains(&opening)
            || (Run { after, entries: entries[place..].to_vec(), end }).ends().is_none()
            || !entries[place..].iter().any(|it| (it.previous(), it.position) == opening)
        {
            return false;
        }
        let LaterGenerations { openings, shared_index } = &mut self.attempt().later;
        openings.retain(|&(_, earlier)| !supersedes(opening, earlier));
        openings.push(opening);
        *shared_index = Some(shared_index.unwrap_or(u64::MAX).min(after.index()));
        self.fetch_again();
        true
    }
}
