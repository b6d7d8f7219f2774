//! A number for each of the newest hashes.
//!
//! Entries are never changed, and leave in the order that they came. So each is written once, and a whole *generation*
//! of them is dropped at a time. A table would write each four times as it came and went, and more as it was tidied.

use std::collections::VecDeque;

use crate::map::Map;
use crate::value::take_array;
use crate::{Store, StoreError, StreamId};

/// So much of a hash is kept. Nobody can find a second one that begins as a given one does.
const PREFIX_BYTES: usize = 16;
const ENTRY_BYTES: u64 = PREFIX_BYTES as u64 + 8;
/// How many full generations are kept.
const GENERATIONS: u64 = 8;

/// Finds the number that a hash was added with. It uses one stream.
pub struct RecentIndex {
    stream: StreamId,
    generation_bytes: u64,
    /// Oldest first.
    generations: VecDeque<Map<PREFIX_BYTES, u64>>,
}

impl RecentIndex {
    /// The index in `stream`. It keeps at least the newest `kept` hashes, and at most an eighth more. Blocks.
    pub fn open(store: &mut Store, stream: StreamId, kept: u64) -> Result<Self, StoreError> {
        let generation_bytes = kept.div_ceil(GENERATIONS) * ENTRY_BYTES;
        let mut index = Self { stream, generation_bytes, generations: VecDeque::new() };
        store.reader(stream).scan("index of hashes", |offset, bytes| {
            let (prefix, number) = (take_array(bytes)?, take_array(bytes)?);
            index.insert(offset, prefix, u64::from_le_bytes(number));
            Some(())
        })?;
        Ok(index)
    }

    /// The number that `hash` was last added with, if it is kept.
    pub fn get(&self, hash: &[u8; 32]) -> Option<u64> {
        self.generations.iter().rev().find_map(|generation| generation.get(prefix_of(hash))).copied()
    }

    /// Adds a hash.
    pub fn add(&mut self, store: &mut Store, hash: &[u8; 32], number: u64) {
        let stream = store.stream(self.stream);
        let offset = stream.end();
        stream.append_with(|buffer| {
            buffer.extend_from_slice(prefix_of(hash));
            buffer.extend_from_slice(&number.to_le_bytes());
        });
        if offset.is_multiple_of(self.generation_bytes) {
            stream.drop_below(offset.saturating_sub(GENERATIONS * self.generation_bytes));
        }
        self.insert(offset, *prefix_of(hash), number);
    }

    fn insert(&mut self, offset: u64, prefix: [u8; PREFIX_BYTES], number: u64) {
        if offset.is_multiple_of(self.generation_bytes) || self.generations.is_empty() {
            if self.generations.len() as u64 > GENERATIONS {
                self.generations.pop_front();
            }
            self.generations.push_back(Map::new());
        }
        self.generations.back_mut().expect("one was added").set(prefix, number);
    }
}

fn prefix_of(hash: &[u8; 32]) -> &[u8; PREFIX_BYTES] {
    hash.first_chunk().expect("a hash is longer")
}
