//! One append-only stream: older bytes on disk, the newest in memory.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sb_host::Disk;
use serde::{Deserialize, Serialize};

use crate::manifest::StreamSummary;
use crate::moved::MovedSpans;
use crate::{FrameRange, Layout, StoreError};

/// Small appends are gathered into chunks of this many frames. A new reader copies at most one.
const CHUNK_FRAMES: u64 = 4;

/// How much a scan reads at a time.
const SCAN_BYTES: u64 = 256 << 10;

/// Names a stream. A structure may use up to four consecutive ids, from the one that it is given, all below 62.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u8);

impl StreamId {
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map(Self)
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone)]
struct Chunk {
    offset: u64,
    bytes: Bytes,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

pub(crate) struct Stream {
    id: StreamId,
    layout: Layout,
    start: u64,
    /// Frames below this one are on disk.
    written_frames: u64,
    /// With `newest`, holds at least all that is not on disk. Shared with readers until it changes.
    chunks: Arc<VecDeque<Chunk>>,
    newest: Vec<u8>,
    newest_offset: u64,
    /// A CRC-32 of all that was ever appended, but for what `newest` holds from `unchecked_from` on.
    checksum: u32,
    unchecked_from: usize,
    /// The bookkeeping of the structure that owns the stream.
    pub(crate) note: Bytes,
    /// Whether that structure can be opened without reading it.
    pub(crate) is_history: bool,
    /// `None` unless its start may move to the history store.
    pub(crate) moved: Option<MovedSpans>,
}

impl Stream {
    pub(crate) fn new(id: StreamId, layout: Layout) -> Self {
        Self::open(id, layout, &StreamSummary::default())
    }

    pub(crate) fn open(id: StreamId, layout: Layout, summary: &StreamSummary) -> Self {
        Self {
            id,
            layout,
            start: summary.start,
            written_frames: layout.frame_at(summary.end),
            chunks: Arc::default(),
            newest: summary.tail.to_vec(),
            newest_offset: summary.end - summary.tail.len() as u64,
            checksum: summary.checksum,
            unchecked_from: summary.tail.len(),
            note: summary.note.clone(),
            is_history: summary.is_history,
            moved: None,
        }
    }

    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.newest_offset + self.newest.len() as u64
    }

    /// A CRC-32 of all that was ever appended. Each byte is read for it once.
    pub(crate) fn checksum(&mut self) -> u32 {
        self.checksum = extend_checksum(self.checksum, &self.newest[self.unchecked_from..]);
        self.unchecked_from = self.newest.len();
        self.checksum
    }

    /// The frames that are on disk and still wanted.
    pub(crate) fn frames_on_disk(&self) -> Range<u64> {
        self.layout.frame_at(self.start)..self.written_frames
    }

    /// The size of the whole frames that wait to be written.
    pub(crate) fn unwritten_bytes(&self) -> u64 {
        let frame_bytes = self.layout.payload_bytes();
        let bytes = self.end() - self.written_frames * frame_bytes;
        // Each turn asks this of every stream, and few have a whole frame, so most are spared the division.
        if bytes < frame_bytes { 0 } else { bytes - bytes % frame_bytes }
    }

    /// Appends whatever `encode` adds to the buffer.
    #[inline]
    pub(crate) fn append_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.newest);
        if self.newest.len() >= self.chunk_bytes() {
            self.close_newest();
        }
    }

    /// Appends, without copying anything large.
    pub(crate) fn append(&mut self, bytes: Bytes) {
        if bytes.len() < self.chunk_bytes() {
            return self.append_with(|buffer| buffer.extend_from_slice(&bytes));
        }
        self.close_newest();
        self.checksum = extend_checksum(self.checksum, &bytes);
        self.push_chunk(bytes);
    }

    /// Gives up the bytes below `offset`. Their segments go some checkpoints later.
    pub(crate) fn drop_below(&mut self, offset: u64) {
        self.start = self.start.max(offset.min(self.end()));
    }

    /// Frees the memory of the frames below `frames`, which are now on disk.
    pub(crate) fn release(&mut self, frames: u64) {
        if frames <= self.written_frames {
            return;
        }
        self.written_frames = frames;
        let written = frames * self.layout.payload_bytes();
        let chunks = Arc::make_mut(&mut self.chunks);
        while chunks.pop_front_if(|chunk| chunk.end() <= written).is_some() {}
        if let Some(chunk) = chunks.front_mut().filter(|chunk| chunk.offset < written) {
            // A slice would keep the whole of a large record in memory.
            let bytes = Bytes::copy_from_slice(&chunk.bytes[(written - chunk.offset) as usize..]);
            *chunk = Chunk { offset: written, bytes };
        }
    }

    pub(crate) fn reader(&self, disk: &Arc<dyn Disk>) -> StreamReader {
        StreamReader {
            disk: Arc::clone(disk),
            id: self.id,
            layout: self.layout,
            start: self.start,
            moved: self.moved.clone(),
            chunks: Arc::clone(&self.chunks),
            newest: Chunk { offset: self.newest_offset, bytes: Bytes::copy_from_slice(&self.newest) },
        }
    }

    pub(crate) fn summary(&mut self, disk: &Arc<dyn Disk>) -> StreamSummary {
        let end = self.end();
        let mut tail = Vec::new();
        self.reader(disk).read_memory(end - end % self.layout.payload_bytes()..end, &mut tail);
        StreamSummary {
            start: self.start,
            end,
            tail: tail.into(),
            is_history: self.is_history,
            checksum: self.checksum(),
            note: self.note.clone(),
        }
    }

    fn chunk_bytes(&self) -> usize {
        (CHUNK_FRAMES * self.layout.payload_bytes()) as usize
    }

    fn close_newest(&mut self) {
        (self.checksum, self.unchecked_from) = (self.checksum(), 0);
        // The slack lets the append that fills a chunk do so without moving it.
        let empty = Vec::with_capacity(self.chunk_bytes() + self.chunk_bytes() / 16);
        let full = mem::replace(&mut self.newest, empty);
        self.push_chunk(full.into());
    }

    fn push_chunk(&mut self, bytes: Bytes) {
        let chunk = Chunk { offset: self.newest_offset, bytes };
        self.newest_offset = chunk.end();
        Arc::make_mut(&mut self.chunks).push_back(chunk);
    }
}

fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    if bytes.is_empty() {
        return checksum;
    }
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

/// A stream as it was at one moment.
#[derive(Clone)]
pub(crate) struct StreamReader {
    disk: Arc<dyn Disk>,
    id: StreamId,
    layout: Layout,
    start: u64,
    moved: Option<MovedSpans>,
    chunks: Arc<VecDeque<Chunk>>,
    newest: Chunk,
}

impl StreamReader {
    pub(crate) fn id(&self) -> StreamId {
        self.id
    }

    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.newest.end()
    }

    /// The segments that hold history which has moved, and is not yet released.
    pub(crate) fn retained_segments(&self) -> Range<u64> {
        let offsets = self.moved.as_ref().and_then(MovedSpans::retained_offsets).unwrap_or_default();
        let segment_bytes = self.layout.segment_payload_bytes();
        offsets.start / segment_bytes..offsets.end.div_ceil(segment_bytes)
    }

    /// Reads and checks the bytes at `offsets`. Blocks.
    pub(crate) fn read(&self, offsets: Range<u64>) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::new();
        self.read_onto(offsets, &mut bytes)?;
        Ok(bytes)
    }

    /// Passes the whole stream to `decode`, a little at a time. Blocks.
    ///
    /// `decode` is given an offset and the bytes from there on, and takes one record off them. If
    /// they do not hold a whole record it must do nothing but return `None`.
    pub(crate) fn scan(
        &self,
        what: &'static str,
        mut decode: impl FnMut(u64, &mut &[u8]) -> Option<()>,
    ) -> Result<(), StoreError> {
        let mut buffer = Vec::new();
        let mut offset = self.start;
        while offset < self.end() {
            let end = self.end().min(offset + SCAN_BYTES);
            self.read_onto(offset..end, &mut buffer)?;
            offset = end;
            let mut rest = buffer.as_slice();
            let mut undecoded = rest.len();
            while decode(end - undecoded as u64, &mut rest).is_some() {
                undecoded = rest.len();
            }
            buffer.drain(..buffer.len() - undecoded);
        }
        if buffer.is_empty() { Ok(()) } else { Err(StoreError::Malformed(what)) }
    }

    /// Adds the bytes at `offsets`, as far as they are in memory, to `bytes`.
    pub(crate) fn read_memory(&self, offsets: Range<u64>, bytes: &mut Vec<u8>) {
        let first = self.chunks.partition_point(|chunk| chunk.end() <= offsets.start);
        let chunks = self.chunks.range(first..).chain([&self.newest]);
        for chunk in chunks.take_while(|chunk| chunk.offset < offsets.end) {
            bytes.extend_from_slice(overlap(chunk.offset, &chunk.bytes, &offsets));
        }
    }

    fn read_onto(&self, mut offsets: Range<u64>, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        if let Some(moved) = self.moved.as_ref().filter(|_| offsets.start < self.start) {
            self.read_moved(moved, offsets.start..offsets.end.min(self.start), bytes)?;
            if offsets.end <= self.start {
                return Ok(());
            }
            offsets.start = self.start;
        }
        if offsets.start < self.start || offsets.start > offsets.end || offsets.end > self.end() {
            return Err(StoreError::Malformed("index"));
        }
        self.read_own(offsets, bytes)
    }

    /// From the history store, but for what this disk [serves](crate::Store::serve_retained) and has.
    fn read_moved(
        &self,
        moved: &MovedSpans,
        offsets: Range<u64>,
        bytes: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let own_from = moved.served_from().unwrap_or(u64::MAX).min(offsets.end).max(offsets.start);
        moved.read(offsets.start..own_from, bytes)?;
        let length = bytes.len();
        if own_from < offsets.end && self.read_own(own_from..offsets.end, bytes).is_err() {
            bytes.truncate(length);
            moved.read(own_from..offsets.end, bytes)?;
        }
        Ok(())
    }

    /// Adds the bytes at `offsets` to `bytes`, from the disk and from memory, even if they are before the start. Blocks.
    pub(crate) fn read_own(&self, offsets: Range<u64>, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        let memory_start = self.chunks.front().unwrap_or(&self.newest).offset;
        let on_disk = offsets.start..offsets.end.min(memory_start);
        read_frames(self.layout, self.id, on_disk, bytes, |range| range.read_intact(&*self.disk))?;
        self.read_memory(offsets, bytes);
        Ok(())
    }
}

/// Adds the bytes at `offsets` of the stream `id` to `bytes`. `read` gives all the frames of a range.
pub(crate) fn read_frames<F: AsRef<[u8]>, E>(
    layout: Layout,
    id: StreamId,
    offsets: Range<u64>,
    bytes: &mut Vec<u8>,
    mut read: impl FnMut(FrameRange) -> Result<F, E>,
) -> Result<(), E> {
    if offsets.is_empty() {
        return Ok(());
    }
    for range in layout.pieces(id, layout.frame_at(offsets.start)..layout.frame_at(offsets.end - 1) + 1) {
        let frames = read(range)?;
        bytes.reserve(frames.as_ref().len());
        for (number, payload) in (range.first..).zip(range.payloads(frames.as_ref())) {
            bytes.extend_from_slice(overlap(number * layout.payload_bytes(), payload, &offsets));
        }
    }
    Ok(())
}

/// The part of `bytes`, which start at `offset`, that lies within `wanted`.
pub(crate) fn overlap<'a>(offset: u64, bytes: &'a [u8], wanted: &Range<u64>) -> &'a [u8] {
    let place = |wanted: u64| wanted.saturating_sub(offset).min(bytes.len() as u64) as usize;
    &bytes[place(wanted.start)..place(wanted.end)]
}
