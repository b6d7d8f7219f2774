//! A hash tree over each stream's frames, by which a manifest vouches for every frame that it names.
//!
//! A frame's checksum shows an accident, and anyone can make one up. So the hash of each frame of stream `n` is appended
//! to stream `n + 64`, the hashes of that one's frames to stream `n + 128`, and the hashes of its frames are in the
//! manifest. These are streams like any other: the same on all replicas, and fetched, pruned and mended with the rest.
//!
//! Frames from before [`Store::begin_hashing`](crate::Store::begin_hashing) have no hash until they are [given one](crate::old_hashes).

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use sb_host::Disk;

use crate::old_hashes::{Coverage, OLD_HASHES};
use crate::{FrameRange, Layout, Manifest, StoreError, StreamId, manifest::StreamSummary, stream::Stream};

/// Structures use the streams below this.
pub(crate) const STREAMS_PER_LEVEL: u8 = 64;
const TOP_LEVEL: u8 = 2;
/// Making two frames with one hash takes 2⁸⁰ tries.
pub(crate) const HASH_BYTES: usize = 20;

impl StreamId {
    /// 0 for a structure's stream, 1 for that of its hashes, and so on.
    pub(crate) fn level(self) -> u8 {
        self.0 / STREAMS_PER_LEVEL
    }

    /// The stream that has the hashes of its frames, unless the manifest has them.
    fn above(self) -> Option<Self> {
        (self.level() < TOP_LEVEL).then(|| Self(self.0 + STREAMS_PER_LEVEL))
    }
}

pub(crate) fn hash(payload: &[u8]) -> [u8; HASH_BYTES] {
    *blake3::hash(payload).as_bytes().first_chunk().expect("a hash is longer")
}

/// Where the hash of a frame is, if it comes so many `frames` after the first that has one.
fn offset_of(frames: u64) -> u64 {
    frames.saturating_mul(HASH_BYTES as u64)
}

/// The streams of hashes. The store's jobs keep them, so hashing costs the replica's own thread nothing.
pub(crate) struct Hashes {
    layout: Layout,
    pub(crate) streams: BTreeMap<StreamId, Stream>,
    /// By stream id, the first frame that has a hash. It is 0 for any later stream. `None` until hashing begins.
    pub(crate) first_frames: Option<Arc<[u64]>>,
}

impl Hashes {
    pub(crate) fn new(layout: Layout) -> Self {
        Self { layout, streams: BTreeMap::new(), first_frames: None }
    }

    pub(crate) fn open(manifest: &Manifest) -> Self {
        let summaries = manifest.stream_ids().zip(&manifest.streams);
        let used = summaries.filter(|(id, summary)| id.level() > 0 && summary.end > 0);
        let firsts = (0..STREAMS_PER_LEVEL).map_while(|id| manifest.first_hashed(StreamId(id)));
        Self {
            layout: manifest.layout,
            streams: used.map(|(id, summary)| (id, Stream::open(id, manifest.layout, summary))).collect(),
            first_frames: Some(Arc::from_iter(firsts)).filter(|it| !it.is_empty()),
        }
    }

    fn first_frame(&self, stream: StreamId) -> Option<u64> {
        self.first_frames.as_ref().map(|it| it.get(stream.index()).copied().unwrap_or(0))
    }

    /// Takes the `payloads` of the next frames of a stream.
    pub(crate) fn add(&mut self, range: FrameRange, payloads: &[u8]) {
        let Some(first) = self.first_frame(range.stream) else { return };
        let payloads = payloads.chunks_exact(self.layout.payload_bytes() as usize);
        let mut hashes = payloads.skip(first.saturating_sub(range.first) as usize).map(hash).peekable();
        let id = range.stream.above().unwrap_or(range.stream);
        if hashes.peek().is_some() {
            let stream = self.streams.entry(id).or_insert_with(|| Stream::new(id, self.layout));
            if id == range.stream {
                stream.note = stream.note.iter().copied().chain(hashes.flatten()).collect();
            } else {
                stream.append_with(|buffer| buffer.extend(hashes.flatten()));
            }
        }
    }

    /// Adds its streams to `manifest`, less the hashes of frames that have been pruned.
    pub(crate) fn summarize(&mut self, manifest: &mut Manifest, disk: &Arc<dyn Disk>) {
        let owned = manifest.stream_ids();
        let once_more = self.streams.keys().copied().filter(|id| id.level() == 1);
        for below in Vec::from_iter(owned.chain(once_more)) {
            let (Some(first), Some(id)) = (self.first_frame(below), below.above()) else { continue };
            let mut summary = self.streams.get_mut(&id).map_or_else(StreamSummary::default, |stream| {
                stream.drop_below(offset_of(manifest.frames(below).start.saturating_sub(first)));
                stream.summary(disk)
            });
            summary.is_history = manifest.streams.get(below.index()).is_some_and(|it| it.is_history);
            if id.level() == 1 {
                summary.note = first.to_le_bytes().to_vec().into();
            }
            manifest.streams.resize(manifest.streams.len().max(id.index() + 1), StreamSummary::default());
            manifest.streams[id.index()] = summary;
        }
    }
}

/// What a manifest says of some frames.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// These, from their start, are the group's own.
    Genuine(FrameRange),
    /// The first is not.
    False,
    /// These, from their start, are older than the hashes, and have been given none since.
    Unhashed(FrameRange),
    /// Only these frames of hashes can tell, and the disk lacks them.
    Needs(FrameRange),
    /// It does not name the first.
    Unknown,
}

impl Manifest {
    fn first_hashed(&self, stream: StreamId) -> Option<u64> {
        let Some(above) = stream.above().filter(|it| it.level() == 1) else { return Some(0) };
        Some(u64::from_le_bytes(*self.streams.get(above.index())?.note.first_chunk()?))
    }

    /// Whether each frame of `range` was hashed as it was written.
    pub fn has_hashes(&self, range: FrameRange) -> bool {
        self.first_hashed(range.stream).is_some_and(|first| first <= range.first)
    }

    /// Judges what someone has given as the `frames` of `range`. Those of hashes on the `disk` are trusted. Blocks.
    pub fn judge(&self, disk: &dyn Disk, range: FrameRange, frames: &[u8]) -> io::Result<Verdict> {
        let Some(range) = self.needs(range).filter(|&named| range.begins_with(named)) else {
            return Ok(Verdict::Unknown);
        };
        let intact_end = range.damage_in(frames).first().map_or(range.end, |damage| damage.first);
        let first = self.first_hashed(range.stream).unwrap_or(u64::MAX);
        if intact_end == range.first {
            return Ok(Verdict::False);
        }
        let hashes = if range.first >= first {
            self.hashes(disk, range.stream, range.first - first..intact_end - first)
        } else {
            match self.old_coverage(range.stream, range.first..intact_end.min(first)) {
                Coverage::UnhashedUpTo(end) => return Ok(Verdict::Unhashed(FrameRange { end, ..range })),
                Coverage::Hashed(places) => {
                    let offsets = offset_of(places.start)..offset_of(places.end);
                    self.read_stream(OLD_HASHES, offsets, |range| range.read_intact(disk))
                }
            }
        };
        let hashes = match hashes {
            Ok(hashes) => hashes.unwrap_or_default(),
            Err(StoreError::Damaged { range }) => return Ok(Verdict::Needs(range)),
            Err(StoreError::Disk(error)) => return Err(error),
            Err(_) => unreachable!("frames are only read"),
        };
        let pairs = range.payloads(frames).zip(hashes.as_chunks().0);
        Ok(match pairs.take_while(|&(payload, expected)| hash(payload) == *expected).count() as u64 {
            0 => Verdict::False,
            count => Verdict::Genuine(FrameRange { end: range.first + count, ..range }),
        })
    }

    fn hashes(
        &self,
        disk: &dyn Disk,
        stream: StreamId,
        places: Range<u64>,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let offsets = offset_of(places.start)..offset_of(places.end);
        let Some(above) = stream.above() else {
            let note = &self.streams[stream.index()].note;
            return Ok(note.get(offsets.start as usize..offsets.end as usize).map(<[u8]>::to_vec));
        };
        self.read_stream(above, offsets, |range| range.read_intact(disk))
    }

    /// Whether the `disk` has every frame that it names, and each that has a hash is genuine. Blocks.
    pub fn is_borne_out_by(&self, disk: &dyn Disk) -> io::Result<bool> {
        for mut range in crate::fetch::ranges(self) {
            while range.first < range.end {
                let verdict = self.judge(disk, range, &range.read(disk)?)?;
                let (Verdict::Genuine(part) | Verdict::Unhashed(part)) = verdict else { return Ok(false) };
                range.first = part.end;
            }
        }
        Ok(true)
    }
}
