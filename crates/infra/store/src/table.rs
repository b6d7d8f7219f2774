//! Live state: a map in memory, with a journal.
//!
//! The journal names entries by their positions. A record is a *whole entry* (position, key, value),
//! an *update* (position, value) or a *removal* (the number of entries left, key). The last entry
//! takes the position of one that is removed, and is journaled whole there.
//!
//! Tidying goes round the positions and journals each entry whole again. When a round ends, what
//! was journaled before it began is of no more use. So the journal holds at most two rounds, and no
//! step ever walks the whole table. A store may [rest](Store::rest_between_rounds) between rounds.

use serde::{Deserialize, Serialize};

use crate::map::{Entries, Map};
use crate::stream::Stream;
use crate::value::take_array;
use crate::{Store, StoreError, StreamId, Value};

const USUAL_KEY_BYTES: usize = 24;

/// What a table is looked up by, unless it names another length.
pub type Key = [u8; USUAL_KEY_BYTES];

/// The most that one call to `tidy` copies.
const MAX_TIDY_BYTES: u64 = 8 << 20;

/// A table that rests begins a round only once its journal has so many times the bytes of its keys. For small values that is
/// about three times what a round copies. Tidying then writes half as much, and the journal grows by up to a quarter more.
const REST_UNTIL_KEYS_TIMES: u64 = 4;

/// How many entries `load` adds between writes.
const LOAD_BATCH_ENTRIES: usize = 1 << 14;

/// The kinds of record, in the low bits of the number that starts each.
const UPDATE: u64 = 0;
const WHOLE: u64 = 1;
const REMOVAL: u64 = 2;
const KIND_BITS: u32 = 2;

/// A map. It uses one stream.
pub struct Table<V, const KEY_BYTES: usize = USUAL_KEY_BYTES> {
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

impl<V: Value, const KEY_BYTES: usize> Table<V, KEY_BYTES> {
    /// The table in `stream`, which is empty if the stream is. Blocks.
    pub fn open(store: &mut Store, stream: StreamId) -> Result<Self, StoreError> {
        let journal = store.reader(stream);
        // Each position that the journal names has a record with a key: it was copied, or removed first.
        let max_entries = (journal.end() - journal.start()) / KEY_BYTES as u64;
        let mut entries = Entries::new();
        journal.scan("table", |_, bytes| replay(bytes, max_entries, &mut entries))?;
        Ok(Self { journal: stream, map: Map::from_entries(entries), round: store.recall(stream)? })
    }

    /// The key's value, if it has one.
    pub fn get(&self, key: &[u8; KEY_BYTES]) -> Option<&V> {
        self.map.get(key)
    }

    /// Makes the next use of these keys quicker. It pays for some dozens to hundreds at a time.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8; KEY_BYTES]>) {
        self.map.warm(keys);
    }

    /// Sets the key's value, and returns the one that it had.
    pub fn set(&mut self, store: &mut Store, key: [u8; KEY_BYTES], value: V) -> Option<V> {
        let (position, old) = self.map.set(key, value.detached());
        self.record(store.stream(self.journal), position, if old.is_some() { UPDATE } else { WHOLE });
        old
    }

    /// Deletes the key, and returns the value that it had.
    pub fn remove(&mut self, store: &mut Store, key: &[u8; KEY_BYTES]) -> Option<V> {
        let (position, old) = self.map.remove(key)?;
        let journal = store.stream(self.journal);
        journal.append_with(|buffer| {
            ((self.len() as u64) << KIND_BITS | REMOVAL).encode(buffer);
            buffer.extend_from_slice(key);
        });
        if position < self.len() {
            self.record(journal, position, WHOLE);
        }
        Some(old)
    }

    /// Sets millions of new keys at genesis, in one call or in many. It blocks, writing as it goes, so as to hold them only once.
    pub fn load(&mut self, store: &mut Store, entries: impl Iterator<Item = ([u8; KEY_BYTES], V)>) {
        for (key, value) in entries {
            self.set(store, key, value);
            if self.len().is_multiple_of(LOAD_BATCH_ENTRIES) {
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

    /// Every key and value, in an order that is the same on all replicas.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8; KEY_BYTES], &V)> {
        self.map.entries().iter().map(|(key, value)| (key, value))
    }

    /// The entry at this place of that order, which must be below [`Table::len`].
    pub fn entry_at(&self, position: usize) -> (&[u8; KEY_BYTES], &V) {
        let (key, value) = &self.map.entries()[position];
        (key, value)
    }

    /// Copies as many bytes forward as were journaled since the last call. Call it once a slot.
    pub fn tidy(&mut self, store: &mut Store) {
        let may_rest = store.tables_rest && self.round.position == 0;
        let journal = store.stream(self.journal);
        let budget_bytes = journal.end().saturating_sub(self.round.tidied_offset).min(MAX_TIDY_BYTES);
        if budget_bytes == 0 {
            return;
        }
        if may_rest
            && journal.end() - journal.start() < REST_UNTIL_KEYS_TIMES * (self.len() * KEY_BYTES) as u64
        {
            return self.mark_tidied(store);
        }
        if self.round.position == 0 {
            self.round.start_offset = journal.end();
        }
        let limit = journal.end() + budget_bytes;
        while self.round.position < self.len() && journal.end() < limit {
            self.record(journal, self.round.position, WHOLE);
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

    fn record(&self, journal: &mut Stream, position: usize, kind: u64) {
        let (key, value) = &self.map.entries()[position];
        journal.append_with(|buffer| {
            ((position as u64) << KIND_BITS | kind).encode(buffer);
            if kind == WHOLE {
                buffer.extend_from_slice(key);
            }
            value.encode(buffer);
        });
    }
}

/// Applies one record. The round that starts the journal fills any gap left here, and copies any
/// entry whose update is skipped here.
fn replay<V: Value, const KEY_BYTES: usize>(
    bytes: &mut &[u8],
    max_entries: u64,
    entries: &mut Entries<([u8; KEY_BYTES], V)>,
) -> Option<()> {
    let tag = u64::decode(bytes).filter(|tag| tag >> KIND_BITS < max_entries)?;
    let position = (tag >> KIND_BITS) as usize;
    match tag % (1 << KIND_BITS) {
        UPDATE => {
            let value = V::decode(bytes)?;
            if position < entries.len() {
                entries[position].1 = value;
            }
        }
        WHOLE => {
            let entry = (take_array(bytes)?, V::decode(bytes)?);
            while entries.len() <= position {
                entries.push(([0; KEY_BYTES], V::default()));
            }
            entries[position] = entry;
        }
        REMOVAL => {
            take_array::<KEY_BYTES>(bytes)?;
            while entries.len() > position {
                entries.pop();
            }
        }
        _ => return None,
    }
    Some(())
}
