//! History: records on disk, by key.
//!
//! A record log uses three streams:
//!
//! - **records**, back to back, in the order that they were put;
//! - the **index**, a fixed-size line for each record whose key was the highest so far;
//! - the **directory**, which is also kept in memory: a *signpost* to every frame's worth of index,
//!   and the line of each *late* record, whose key was not the highest.
//!
//! So a lookup is two reads, and pruning needs none.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::stream::StreamReader;
use crate::value::take_array;
use crate::{Layout, Needed, Store, StoreError, StreamId};

/// The answer to a lookup in history.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Found<T> {
    /// It is there.
    Present(T),
    /// It never was there.
    Absent,
    /// Whether it was there is no longer known.
    Pruned,
}

/// Records by a sparse key that nearly always increases.
pub struct RecordLog {
    records: StreamId,
    index: StreamId,
    directory_stream: StreamId,
    directory: Arc<Directory>,
    bounds: Bounds,
}

#[derive(Default, Clone, Copy, Serialize, Deserialize)]
struct Bounds {
    pruned_below: u64,
    highest: Option<u64>,
}

#[derive(Default, Clone)]
struct Directory {
    signposts: VecDeque<Signpost>,
    /// Where the late records of each key are, oldest first.
    late: BTreeMap<u64, Vec<Range<u64>>>,
}

/// Where each stream ended just before `key` was put. All that came earlier has a lower key.
#[derive(Clone, Copy)]
struct Signpost {
    key: u64,
    records_offset: u64,
    index_offset: u64,
    directory_offset: u64,
}

/// A key and two offsets: a record's start and end, or a signpost's in the records and the index.
type Line = [u64; 3];

const LINE_BYTES: u64 = size_of::<Line>() as u64;
const SIGNPOST: u8 = 0;
const LATE: u8 = 1;

impl RecordLog {
    /// The record log at `stream`, which is empty if the stream is. Blocks.
    pub fn open(store: &mut Store, stream: StreamId) -> Result<Self, StoreError> {
        [stream, stream.next()].into_iter().for_each(|it| _ = store.stream(it).moved.get_or_insert_default());
        Self::open_unmovable(store, stream)
    }

    /// The same, for one that never moves to the history store.
    pub(crate) fn open_unmovable(store: &mut Store, stream: StreamId) -> Result<Self, StoreError> {
        let (index, directory_stream) = (stream.next(), stream.next().next());
        [stream, index].into_iter().for_each(|history| store.stream(history).is_history = true);
        let bounds: Bounds = store.recall(stream)?;
        let mut directory = Directory::default();
        store.reader(directory_stream).scan("shelf", |offset, bytes| {
            let kind = *bytes.split_off_first().filter(|kind| [SIGNPOST, LATE].contains(kind))?;
            directory.add(offset, kind, decode_line(bytes)?);
            Some(())
        })?;
        directory.prune_below(bounds.pruned_below);
        Ok(Self { records: stream, index, directory_stream, directory: Arc::new(directory), bounds })
    }

    /// Shelves a record. One whose key is not the highest so far costs some memory until it is
    /// pruned, and hides any earlier record of that key. One whose key is pruned is dropped.
    pub fn put(&mut self, store: &mut Store, key: u64, record: Bytes) {
        if key < self.bounds.pruned_below {
            return;
        }
        let records = store.stream(self.records);
        let line = [key, records.end(), records.end() + record.len() as u64];
        records.append(record);
        if self.bounds.highest.is_some_and(|highest| key <= highest) {
            return self.add_to_directory(store, LATE, line);
        }
        self.post_if_due(store, key, line[1]);
        store.stream(self.index).append_with(|buffer| encode_line(line, buffer));
        self.bounds.highest = Some(key);
        store.remember(self.records, &self.bounds);
    }

    /// Gives up the records of all lower keys.
    pub fn prune_below(&mut self, store: &mut Store, key: u64) {
        if key <= self.bounds.pruned_below {
            return;
        }
        self.bounds.pruned_below = key;
        store.remember(self.records, &self.bounds);
        if self.directory.has_any_to_prune_below(key) {
            Arc::make_mut(&mut self.directory).prune_below(key);
        }
        if let Some(first) = self.directory.signposts.front() {
            store.stream(self.records).drop_below(first.records_offset);
            store.stream(self.index).drop_below(first.index_offset);
            store.stream(self.directory_stream).drop_below(first.directory_offset);
        }
    }

    /// The record log as it is now, for use on any thread.
    pub fn reader(&self, store: &Store) -> RecordLogReader {
        RecordLogReader {
            records: store.reader(self.records),
            index: store.reader(self.index),
            directory: Arc::clone(&self.directory),
            pruned_below: self.bounds.pruned_below,
        }
    }

    /// Large records get signposts sooner, or pruning would free their segments late.
    fn post_if_due(&mut self, store: &mut Store, key: u64, records_offset: u64) {
        let (layout, index_offset) = (store.layout(), store.stream(self.index).end());
        let is_near = |last: &Signpost| {
            index_offset.saturating_sub(last.index_offset) < layout.payload_bytes()
                && records_offset.saturating_sub(last.records_offset) < layout.segment_payload_bytes()
        };
        if !self.directory.signposts.back().is_some_and(is_near) {
            self.add_to_directory(store, SIGNPOST, [key, records_offset, index_offset]);
        }
    }

    fn add_to_directory(&mut self, store: &mut Store, kind: u8, line: Line) {
        let stream = store.stream(self.directory_stream);
        Arc::make_mut(&mut self.directory).add(stream.end(), kind, line);
        stream.append_with(|buffer| {
            buffer.push(kind);
            encode_line(line, buffer);
        });
    }
}

impl Directory {
    fn add(&mut self, directory_offset: u64, kind: u8, line: Line) {
        if kind == LATE {
            let [key, start, end] = line;
            self.late.entry(key).or_default().push(start..end);
        } else {
            let [key, records_offset, index_offset] = line;
            self.signposts.push_back(Signpost { key, records_offset, index_offset, directory_offset });
        }
    }

    /// Spares copying a directory that readers share.
    fn has_any_to_prune_below(&self, key: u64) -> bool {
        self.is_first_signpost_below(key) || self.late.range(..key).next().is_some()
    }

    fn prune_below(&mut self, key: u64) {
        while self.is_first_signpost_below(key) {
            self.signposts.pop_front();
        }
        self.late = self.late.split_off(&key);
    }

    /// Whether all the keys that the first signpost leads to are below `key`.
    fn is_first_signpost_below(&self, key: u64) -> bool {
        self.signposts.get(1).is_some_and(|second| second.key <= key)
    }
}

/// A record log as it was at one moment.
#[derive(Clone)]
pub struct RecordLogReader {
    pub(crate) records: StreamReader,
    index: StreamReader,
    directory: Arc<Directory>,
    pruned_below: u64,
}

impl RecordLogReader {
    /// The key's record. Blocks.
    pub fn get(&self, key: u64) -> Result<Found<Bytes>, StoreError> {
        if self.is_pruned(key) {
            return Ok(Found::Pruned);
        }
        match self.locate(key)?.pop() {
            Some(offsets) => Ok(Found::Present(self.records.read(offsets)?.into())),
            None => Ok(Found::Absent),
        }
    }

    /// Whether `key` is below those that are kept.
    pub fn is_pruned(&self, key: u64) -> bool {
        key < self.pruned_below
    }

    /// The highest key below `key` that is kept. Blocks. If the index cannot be read there, it is the last one that is
    /// known without it. The records that this passes over cannot be found either.
    pub fn key_before(&self, key: u64) -> Option<u64> {
        let late = self.directory.late.range(..key).next_back().map(|(&key, _)| key);
        let below = key.checked_sub(1)?;
        let indexed = self.lines_about(below).map(|(signpost, lines)| {
            let lines = lines.unwrap_or_default();
            decode_lines(&lines).map(|[key, ..]| key).filter(|&it| it <= below).fold(signpost.key, u64::max)
        });
        late.max(indexed).filter(|&key| !self.is_pruned(key))
    }

    /// All that it takes to look up `key` and every higher one, now or later. Blocks.
    pub fn needed_from(&self, key: u64) -> Result<Needed, StoreError> {
        let (mut records_offset, mut index_offset) = (0, 0);
        if let Some((signpost, lines)) = self.lines_about(key) {
            records_offset = end_of_keys_below(key, &lines?).unwrap_or(signpost.records_offset);
            index_offset = signpost.index_offset;
        }
        Ok(Needed(vec![(self.records.id(), records_offset), (self.index.id(), index_offset)]))
    }

    /// Where all the records of a key that is not pruned are, oldest first.
    pub(crate) fn locate(&self, key: u64) -> Result<Vec<Range<u64>>, StoreError> {
        let late = self.directory.late.get(&key).into_iter().flatten().cloned();
        Ok(self.look_in_index(key)?.into_iter().chain(late).collect())
    }

    /// The part of the index in which `key` would be, and its signpost.
    fn lines_about(&self, key: u64) -> Option<(Signpost, Result<Vec<u8>, StoreError>)> {
        let signposts = &self.directory.signposts;
        let next = signposts.partition_point(|signpost| signpost.key <= key);
        let signpost = signposts[next.checked_sub(1)?];
        let end = signposts.get(next).map_or(self.index.end(), |next| next.index_offset);
        Some((signpost, self.index.read(signpost.index_offset..end)))
    }

    fn look_in_index(&self, key: u64) -> Result<Option<Range<u64>>, StoreError> {
        let Some(lines) = self.lines_about(key).map(|(_, lines)| lines).transpose()? else { return Ok(None) };
        let line = decode_lines(&lines).find(|[found, ..]| *found == key);
        Ok(line.map(|[_, start, end]| start..end))
    }
}

/// Where the records and the index begin that are not pruned, for the record log at `records` that has this `note`.
/// `read` gives some bytes of a stream as far as it goes, and none if they have moved.
pub(crate) fn first_unpruned<E>(
    layout: Layout,
    (records, note): (StreamId, &[u8]),
    directory_start: u64,
    mut read: impl FnMut(StreamId, Range<u64>) -> Result<Vec<u8>, E>,
) -> Result<[(StreamId, u64); 2], E> {
    let (index, Bounds { pruned_below, .. }) =
        (records.next(), postcard::from_bytes(note).unwrap_or_default());
    if pruned_below == 0 {
        return Ok([(records, 0), (index, 0)]);
    }
    // A directory always begins with a signpost.
    let first = read(index.next(), directory_start..directory_start + 1 + LINE_BYTES)?;
    let [_, records_offset, index_offset] =
        first.get(1..).and_then(|mut line| decode_line(&mut line)).unwrap_or_default();
    let lines = read(index, index_offset..index_offset + layout.payload_bytes() + LINE_BYTES)?;
    Ok([(records, end_of_keys_below(pruned_below, &lines).unwrap_or(records_offset)), (index, index_offset)])
}

fn end_of_keys_below(key: u64, lines: &[u8]) -> Option<u64> {
    decode_lines(lines).take_while(|&[it, ..]| it < key).last().map(|[.., end]| end)
}

fn encode_line(line: Line, buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(line.map(u64::to_le_bytes).as_flattened());
}

fn decode_line(bytes: &mut &[u8]) -> Option<Line> {
    Some([take_array(bytes)?, take_array(bytes)?, take_array(bytes)?].map(u64::from_le_bytes))
}

fn decode_lines(mut bytes: &[u8]) -> impl Iterator<Item = Line> {
    std::iter::from_fn(move || decode_line(&mut bytes))
}
