//! Records of bundles in the order in which they came, which can also be found by id.
//!
//! Nearly all bundles leave in that order too, and each step of a round goes through them in it. So the records lie side
//! by side, and a search by id first tries the one after the last that was found. Journal: journal/the-builders-rows.md.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
    hint::black_box,
};

use hashbrown::{DefaultHashBuilder, HashTable};
use sb_protocol::{BundleId, CheckedBundle};

/// Beyond as many gaps as records, and so many more, the oldest records are moved out of the way.
const SPARE_GAPS: usize = 1024;
/// So many are moved for each new one, so that no call takes long.
const MOVED_AT_ONCE: usize = 4;

/// Room for more records than this is given back once a backlog has gone.
const ROOM_KEPT: usize = 1 << 17;

/// Each record has a *turn*, which is never given twice.
#[derive(Clone)]
pub struct Turns<T> {
    /// Those that most of their neighbours have left. All are before `first_recent`.
    stragglers: BTreeMap<u64, (BundleId, T)>,
    first_recent: u64,
    recent: VecDeque<Option<(BundleId, T)>>,
    /// The hash of each id, and its turn.
    index: HashTable<(u64, u64)>,
    /// Those of its entries whose records have gone. Many are taken out at once, in the time that a few would take.
    stale: Vec<(u64, u64)>,
    hasher: DefaultHashBuilder,
    last_found: Cell<u64>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        let (stragglers, recent, index, stale, hasher, last_found) = Default::default();
        Self { stragglers, first_recent: 0, recent, index, stale, hasher, last_found }
    }
}

impl<T> Turns<T> {
    /// How many records it has.
    pub fn len(&self) -> usize {
        self.index.len() - self.stale.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The turn that the next record gets.
    pub fn next_turn(&self) -> u64 {
        self.first_recent + self.recent.len() as u64
    }

    /// Gives no record a turn before this one, which is not before the next.
    pub fn skip_to(&mut self, turn: u64) {
        assert!(turn >= self.next_turn(), "no turn is given twice");
        if turn > self.next_turn() {
            (0..self.recent.len()).for_each(|_| self.move_oldest());
            self.first_recent = turn;
        }
    }

    /// Adds the record of an `id` that has none, and returns its turn.
    pub fn push(&mut self, id: BundleId, record: T) -> u64 {
        for _ in 0..MOVED_AT_ONCE {
            if self.recent.len() > 2 * (self.len() - self.stragglers.len()) + SPARE_GAPS {
                self.move_oldest();
            }
        }
        let (hash, turn) = (self.hasher.hash_one(id), self.next_turn());
        self.index.insert_unique(hash, (hash, turn), |it| it.0);
        self.recent.push_back(Some((id, record)));
        turn
    }

    fn move_oldest(&mut self) {
        self.stragglers.extend(self.recent.pop_front().flatten().map(|it| (self.first_recent, it)));
        self.first_recent += 1;
    }

    /// Takes out the record with this `turn`.
    pub fn remove(&mut self, turn: u64) -> Option<T> {
        let (id, record) = match turn.checked_sub(self.first_recent) {
            Some(place) => self.recent.get_mut(place as usize)?.take(),
            None => self.stragglers.remove(&turn),
        }?;
        self.stale.push((self.hasher.hash_one(id), turn));
        if self.stale.len() == CheckedBundle::WARM_BATCH {
            self.warm_hashes(self.stale.iter().map(|it| it.0));
            for (hash, turn) in self.stale.drain(..) {
                self.index.find_entry(hash, |it| it.1 == turn).expect("each record is in the index").remove();
            }
            if self.index.capacity() > ROOM_KEPT.max(16 * self.index.len()) {
                self.index.shrink_to(2 * self.index.len(), |it| it.0);
                self.recent.shrink_to(2 * self.recent.len());
            }
        }
        while self.recent.pop_front_if(|it| it.is_none()).is_some() {
            self.first_recent += 1;
        }
        Some(record)
    }

    /// Takes out the record of `id`.
    pub fn take(&mut self, id: &BundleId) -> Option<T> {
        self.remove(self.turn(id)?)
    }

    /// Makes it quicker to add or to find these few `ids`, as [`CheckedBundle::warm`] does.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a BundleId>) {
        self.warm_hashes(ids.map(|id| self.hasher.hash_one(id)));
    }

    fn warm_hashes(&self, hashes: impl Iterator<Item = u64>) {
        black_box(hashes.filter_map(|hash| self.index.iter_hash(hash).next()).fold(0, |sum, it| sum ^ it.1));
    }

    /// The record with this `turn`, and its id.
    #[inline]
    pub fn at(&self, turn: u64) -> Option<&(BundleId, T)> {
        match turn.checked_sub(self.first_recent) {
            Some(place) => self.recent.get(place as usize)?.as_ref(),
            None => self.stragglers.get(&turn),
        }
    }

    /// The same record, to change.
    #[inline]
    pub fn at_mut(&mut self, turn: u64) -> Option<&mut T> {
        let record = match turn.checked_sub(self.first_recent) {
            Some(place) => self.recent.get_mut(place as usize)?.as_mut(),
            None => self.stragglers.get_mut(&turn),
        };
        Some(&mut record?.1)
    }

    /// The turn of `id`.
    pub fn turn(&self, id: &BundleId) -> Option<u64> {
        let has_it = |&turn: &u64| self.at(turn).is_some_and(|it| it.0 == *id);
        let last = self.last_found.get();
        let turn = [last, last + 1].into_iter().filter(|&it| it >= self.first_recent).find(has_it).or_else(
            || {
                let hash = self.hasher.hash_one(id);
                Some(self.index.find(hash, |it| it.0 == hash && has_it(&it.1))?.1)
            },
        )?;
        self.last_found.set(turn);
        Some(turn)
    }

    /// The record of `id`.
    pub fn get(&self, id: &BundleId) -> Option<&T> {
        Some(&self.at(self.turn(id)?)?.1)
    }

    /// The same, to change.
    pub fn get_mut(&mut self, id: &BundleId) -> Option<&mut T> {
        self.at_mut(self.turn(id)?)
    }

    /// The records from this `turn` on, each with its turn and its id.
    pub fn from(&self, turn: u64) -> impl Iterator<Item = (u64, &BundleId, &T)> + Clone {
        let first = turn.clamp(self.first_recent, self.next_turn());
        let recent = (first..).zip(self.recent.range((first - self.first_recent) as usize..));
        let recent = recent.filter_map(|(turn, it)| Some((turn, it.as_ref()?)));
        let stragglers = self.stragglers.range(turn..).map(|(&turn, it)| (turn, it));
        stragglers.chain(recent).map(|(turn, (id, record))| (turn, id, record))
    }

    /// All the records, to change.
    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.stragglers.values_mut().chain(self.recent.iter_mut().flatten()).map(|it| &mut it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u64) -> BundleId {
        let mut id = BundleId::default();
        id.0[..8].copy_from_slice(&number.to_be_bytes());
        id
    }

    #[test]
    fn it_holds_what_an_ordered_map_would_and_stragglers_keep_no_gaps_open() {
        let (mut turns, mut model) = (Turns::default(), BTreeMap::new());
        for step in 0..40_000 {
            let chance = sb_protocol::Hasher::new("turns").number(step).finish().0;
            if step % 9000 == 8999 {
                turns.skip_to(turns.next_turn() + u64::from(chance[0]));
            }
            let turn = turns.next_turn();
            assert_eq!(turns.push(id(turn), step), turn);
            model.insert(turn, step);
            // Most leave a little later, some much later, and some never.
            let early = turn.saturating_sub(u64::from(chance[1]) * 40);
            for gone in [(chance[2] > 20, turn.saturating_sub(50)), (chance[3] > 200, early)] {
                if gone.0 {
                    assert_eq!(turns.remove(gone.1), model.remove(&gone.1));
                }
            }
            for asked in [early, early + 1, turn, turn + 1] {
                assert_eq!(turns.get(&id(asked)), model.get(&asked));
            }
            if step % 500 == 0 {
                let from = turns.from(early).map(|(turn, _, &record)| (turn, record));
                assert!(from.eq(model.range(early..).map(|(&turn, &record)| (turn, record))));
                assert_eq!(turns.len(), model.len());
                assert!(turns.recent.len() <= 3 * SPARE_GAPS);
            }
        }
        assert!(turns.stragglers.len() > 1000);
    }
}
