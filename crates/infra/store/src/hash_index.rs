//! A number for each hash, such as the place of a transaction.
//!
//! Hashes are spread over many *shards* in memory. Each time that a frame's worth of them has been added, the next shard
//! in turn moves to a *page* on disk. So no step is long, and nothing is ever merged or rewritten. A *round* of all the
//! shards takes 2.8 million hashes in the standard layout, and a search reads one page for each round, newest first.
//!
//! It uses four streams: a journal of the last round's hashes, and a record log of the pages.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::map::Map;
use crate::value::take_array;
use crate::{Found, RecordLog, RecordLogReader, Store, StoreError, StreamId};

const SHORT_BYTES: usize = 16;
const ENTRY_BYTES: u64 = SHORT_BYTES as u64 + 8;

/// A hash's two halves, combined. Nobody can find a second input whose hash has the short form of a given one.
type Short = [u8; SHORT_BYTES];

/// Finds the number that a hash was added with.
pub struct HashIndex {
    journal: StreamId,
    /// By the count of the turns before theirs.
    pages: RecordLog,
    shards: Vec<Map<SHORT_BYTES, u64>>,
    hashes_per_turn: u64,
    /// How many hashes were ever added.
    count: u64,
    rounds: Rounds,
}

/// The whole rounds that are kept.
#[derive(Default, Serialize, Deserialize)]
struct Rounds {
    pruned: u64,
    /// The last number of each, oldest first.
    last_numbers: VecDeque<u64>,
}

impl HashIndex {
    /// The index at `stream`, which is empty if the stream is. Blocks.
    pub fn open(store: &mut Store, stream: StreamId) -> Result<Self, StoreError> {
        let layout = store.layout();
        let mut index = Self {
            journal: stream,
            // A search for a hash that is new reads a page of every round.
            pages: RecordLog::open_unmovable(store, stream.next())?,
            shards: (0..layout.segment_payload_bytes() / layout.payload_bytes())
                .map(|_| Map::new())
                .collect(),
            hashes_per_turn: layout.payload_bytes().div_ceil(ENTRY_BYTES),
            count: store.stream(stream).start() / ENTRY_BYTES,
            rounds: store.recall(stream)?,
        };
        store.reader(stream).scan("index of hashes", |_, bytes| {
            let (short, number) = decode(bytes)?;
            index.insert(short, number);
            Some(())
        })?;
        Ok(index)
    }

    /// Adds a hash. Its `number` must be no lower than any before.
    pub fn add(&mut self, store: &mut Store, hash: &[u8; 32], number: u64) {
        let short = short_form(hash);
        store.stream(self.journal).append_with(|buffer| encode(&short, number, buffer));
        let Some(shard) = self.insert(short, number) else { return };

        let mut page = Vec::with_capacity(shard.entries().len() * ENTRY_BYTES as usize);
        shard.entries().iter().for_each(|(short, number)| encode(short, *number, &mut page));
        self.pages.put(store, self.count / self.hashes_per_turn - 1, page.into());
        let hashes_per_round = self.hashes_per_turn * self.shards.len() as u64;
        store.stream(self.journal).drop_below(self.count.saturating_sub(hashes_per_round) * ENTRY_BYTES);
        if self.count.is_multiple_of(hashes_per_round) {
            self.rounds.last_numbers.push_back(number);
            store.remember(self.journal, &self.rounds);
        }
    }

    /// Gives up the rounds that have only lower numbers.
    pub fn prune_below(&mut self, store: &mut Store, number: u64) {
        let count = self.rounds.last_numbers.partition_point(|&last| last < number);
        if count > 0 {
            self.rounds.last_numbers.drain(..count);
            self.rounds.pruned += count as u64;
            self.pages.prune_below(store, self.rounds.pruned * self.shards.len() as u64);
            store.remember(self.journal, &self.rounds);
        }
    }

    /// Begins a search for `hash`, which any thread may finish.
    pub fn search(&self, store: &Store, hash: &[u8; 32]) -> HashSearch {
        let short = short_form(hash);
        if let Some(&number) = self.shards[self.shard_of(&short)].get(&short) {
            return HashSearch(Progress::Found(number));
        }
        let (turns, shards) = (self.count / self.hashes_per_turn, self.shards.len());
        let (pages, shard) = (self.pages.reader(store), self.shard_of(&short));
        HashSearch(Progress::OnDisk(Box::new(OnDisk { short, pages, shard, shards, turns })))
    }

    /// If that ends a turn, it empties the shard whose turn it was, and returns what that had.
    fn insert(&mut self, short: Short, number: u64) -> Option<Map<SHORT_BYTES, u64>> {
        let own = self.shard_of(&short);
        let in_turn = (self.count / self.hashes_per_turn % self.shards.len() as u64) as usize;
        self.shards[own].set(short, number);
        self.count += 1;
        let is_due = self.count.is_multiple_of(self.hashes_per_turn);
        is_due.then(|| std::mem::replace(&mut self.shards[in_turn], Map::new()))
    }

    fn shard_of(&self, short: &Short) -> usize {
        u128::from_le_bytes(*short) as u32 as usize % self.shards.len()
    }
}

/// A search in a [`HashIndex`] as it was at one moment.
#[derive(Clone)]
pub struct HashSearch(Progress);

#[derive(Clone)]
enum Progress {
    Found(u64),
    OnDisk(Box<OnDisk>),
}

#[derive(Clone)]
struct OnDisk {
    short: Short,
    pages: RecordLogReader,
    shard: usize,
    shards: usize,
    turns: u64,
}

impl HashSearch {
    /// The hash's number, if it was added and is kept. Blocks.
    pub fn finish(self) -> Result<Option<u64>, StoreError> {
        let OnDisk { short, pages, shard, shards, turns } = match self.0 {
            Progress::Found(number) => return Ok(Some(number)),
            Progress::OnDisk(on_disk) => *on_disk,
        };
        let rounds = turns.saturating_sub(shard as u64).div_ceil(shards as u64);
        for turn in (0..rounds).rev().map(|round| round * shards as u64 + shard as u64) {
            let page = match pages.get(turn)? {
                Found::Present(page) => page,
                Found::Pruned => break,
                Found::Absent => return Err(StoreError::Malformed("index of hashes")),
            };
            let mut entries = &page[..];
            if let Some((_, number)) = std::iter::from_fn(|| decode(&mut entries)).find(|it| it.0 == short) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }
}

fn short_form(hash: &[u8; 32]) -> Short {
    std::array::from_fn(|place| hash[place] ^ hash[SHORT_BYTES + place])
}

fn encode(short: &Short, number: u64, buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(short);
    buffer.extend_from_slice(&number.to_le_bytes());
}

fn decode(bytes: &mut &[u8]) -> Option<(Short, u64)> {
    Some((take_array(bytes)?, u64::from_le_bytes(take_array(bytes)?)))
}
