//! A number for each of the newest hashes.
//!
//! Entries are never changed, and leave in the order that they came. So each is written once, and a whole *generation*
//! of them is dropped at a time. A table would write each four times as it came and went, and more as it was tidied.

use std::collections::VecDeque;

use crate::map::Map;
use crate::value::take_array;
use crate::{Store, StoreError, StreamId};

/// A hash is kept as its [`short_form`], which has this length.
const SHORT_BYTES: usize = 16;
const ENTRY_BYTES: u64 = SHORT_BYTES as u64 + 8;
/// How many full generations are kept.
const GENERATIONS: u64 = 8;

/// Finds the number that a hash was added with. It uses one stream.
pub struct RecentIndex {
    stream: StreamId,
    generation_bytes: u64,
    /// Oldest first.
    generations: VecDeque<Map<SHORT_BYTES, u64>>,
}

impl RecentIndex {
    /// The index in `stream`. It keeps at least the newest `kept` hashes, and at most an eighth more. Blocks.
    pub fn open(store: &mut Store, stream: StreamId, kept: u64) -> Result<Self, StoreError> {
        let generation_bytes = kept.div_ceil(GENERATIONS) * ENTRY_BYTES;
        let mut index = Self { stream, generation_bytes, generations: VecDeque::new() };
        store.reader(stream).scan("index of hashes", |offset, bytes| {
            let (short, number) = (take_array(bytes)?, take_array(bytes)?);
            index.insert(offset, short, u64::from_le_bytes(number));
            Some(())
        })?;
        Ok(index)
    }

    /// The number that `hash` was last added with, if it is kept.
    pub fn get(&self, hash: &[u8; 32]) -> Option<u64> {
        self.generations.iter().rev().find_map(|generation| generation.get(&short_form(hash))).copied()
    }

    /// Adds a hash.
    pub fn add(&mut self, store: &mut Store, hash: &[u8; 32], number: u64) {
        let stream = store.stream(self.stream);
        let offset = stream.end();
        stream.append_with(|buffer| {
            buffer.extend_from_slice(&short_form(hash));
            buffer.extend_from_slice(&number.to_le_bytes());
        });
        if offset.is_multiple_of(self.generation_bytes) {
            stream.drop_below(offset.saturating_sub(GENERATIONS * self.generation_bytes));
        }
        self.insert(offset, short_form(hash), number);
    }

    fn insert(&mut self, offset: u64, short: [u8; SHORT_BYTES], number: u64) {
        if offset.is_multiple_of(self.generation_bytes) || self.generations.is_empty() {
            if self.generations.len() as u64 > GENERATIONS {
                self.generations.pop_front();
            }
            self.generations.push_back(Map::new());
        }
        self.generations.back_mut().expect("one was added").set(short, number);
    }
}

/// Its two halves, combined. Nobody can find a second input whose hash has the form of a given one.
fn short_form(hash: &[u8; 32]) -> [u8; SHORT_BYTES] {
    std::array::from_fn(|place| hash[place] ^ hash[SHORT_BYTES + place])
}
