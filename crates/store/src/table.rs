//! Live state: a map in memory, with a journal.
//!
//! Entries keep the position at which they were added, and the journal names them by it. A record
//! is either a *whole entry* (position, key, value) or an *update* (position, value).
//!
//! Tidying goes round the positions and journals each entry whole again. When a round ends, what
//! was journaled before it began is of no more use. So the journal holds at most two rounds, and no
//! step ever walks the whole table.

use serde::{Deserialize, Serialize};

use crate::map::{Entries, Map};
use crate::stream::Stream;
use crate::value::take_array;
use crate::{Store, StoreError, StreamId, Value};

const KEY_BYTES: usize = 24;

/// What a table is looked up by.
pub type Key = [u8; KEY_BYTES];

/// The most that one call to `tidy` copies.
const MAX_TIDY_BYTES: u64 = 8 << 20;

/// How many entries `load` adds between writes.
const LOAD_BATCH_ENTRIES: usize = 1 << 14;

/// A map whose keys are never deleted. It uses one stream.
pub struct Table<V> {
    journal: StreamId,
    map: Map<KEY_BYTES, V>,
    round: Round,
}

/// How far tidying has come.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    /// The journal's end when the round began.
    start_offset: u64,
    /// The next entry to copy.
    position: usize,
    /// The journal's end after the last tidying.
    tidied_offset: u64,
}

impl<V: Value> Table<V> {
    /// The table in `stream`, which is empty if the stream is. Blocks.
    pub fn open(store: &mut Store, stream: StreamId) -> Result<Self, StoreError> {
        let journal = store.reader(stream);
        let max_entries = (journal.end() - journal.start()) / KEY_BYTES as u64;
        let mut entries = Entries::new();
        journal.scan("table", |_, bytes| replay(bytes, max_entries, &mut entries))?;
        Ok(Self { journal: stream, map: Map::from_entries(entries), round: store.recall(stream)? })
    }

    /// The key's value, if it was ever set.
    pub fn get(&self, key: &Key) -> Option<&V> {
        self.map.get(key)
    }

    /// Makes the next use of these keys quicker. It pays for some dozens to hundreds at a time.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.map.warm(keys);
    }

    /// Sets the key's value.
    pub fn set(&mut self, store: &mut Store, key: Key, value: V) {
        let len_before = self.len();
        let position = self.map.set(key, value.detached());
        self.record(store.stream(self.journal), position, position == len_before);
    }

    /// Sets millions of keys at genesis. It blocks, writing as it goes, so as to hold them only once.
    pub fn load(&mut self, store: &mut Store, entries: impl Iterator<Item = (Key, V)>) {
        for (count, (key, value)) in (1usize..).zip(entries) {
            self.set(store, key, value);
            if count.is_multiple_of(LOAD_BATCH_ENTRIES) {
                store.write_through();
            }
        }
        self.mark_tidied(store);
    }

    /// How many keys have a value.
    pub fn len(&self) -> usize {
        self.map.entries().len()
    }

    /// Whether no key has a value.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Every key and value, in the order that the keys were first set.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &V)> {
        self.map.entries().iter().map(|(key, value)| (key, value))
    }

    /// Copies as many bytes forward as were journaled since the last call. Call it once a slot.
    pub fn tidy(&mut self, store: &mut Store) {
        let journal = store.stream(self.journal);
        let budget_bytes = journal.end().saturating_sub(self.round.tidied_offset).min(MAX_TIDY_BYTES);
        if budget_bytes == 0 {
            return;
        }
        if self.round.position == 0 {
            self.round.start_offset = journal.end();
        }
        let limit = journal.end() + budget_bytes;
        while self.round.position < self.len() && journal.end() < limit {
            self.record(journal, self.round.position, true);
            self.round.position += 1;
        }
        if self.round.position >= self.len() {
            journal.drop_below(self.round.start_offset);
            self.round.position = 0;
        }
        self.mark_tidied(store);
    }

    fn mark_tidied(&mut self, store: &mut Store) {
        self.round.tidied_offset = store.stream(self.journal).end();
        store.remember(self.journal, &self.round);
    }

    fn record(&self, journal: &mut Stream, position: usize, is_whole: bool) {
        let (key, value) = &self.map.entries()[position];
        journal.append_with(|buffer| {
            ((position as u64) << 1 | u64::from(is_whole)).encode(buffer);
            if is_whole {
                buffer.extend_from_slice(key);
            }
            value.encode(buffer);
        });
    }
}

/// Applies one record. The round that starts the journal fills any gap left here, and copies any
/// entry whose update is skipped here.
fn replay<V: Value>(bytes: &mut &[u8], max_entries: u64, entries: &mut Entries<(Key, V)>) -> Option<()> {
    let tag = u64::decode(bytes).filter(|tag| tag >> 1 < max_entries)?;
    let (position, is_whole) = ((tag >> 1) as usize, tag & 1 == 1);
    if is_whole {
        let entry = (take_array(bytes)?, V::decode(bytes)?);
        while entries.len() <= position {
            entries.push(Default::default());
        }
        entries[position] = entry;
    } else {
        let value = V::decode(bytes)?;
        if position < entries.len() {
            entries[position].1 = value;
        }
    }
    Some(())
}
