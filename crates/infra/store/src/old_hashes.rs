//! Hashes for the frames from before [`Store::begin_hashing`], which a group adds later through its log.
//!
//! Replicas cannot make them as they apply an entry, since a disk may lack such a frame. They go into one stream of
//! history, which the [hash tree](crate::hashes) covers like any other. Its note lists the frames that they are of.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hashes::{HASH_BYTES, hash};
use crate::{FrameRange, Manifest, Store, StoreError, StreamId};

pub(crate) const OLD_HASHES: StreamId = StreamId(62);

/// The hash of each frame of a range.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldHashes {
    /// The frames.
    pub range: FrameRange,
    hashes: Bytes,
}

/// The frames whose hashes the stream has, in its order.
#[derive(Default, Serialize, Deserialize)]
struct Runs(Vec<(StreamId, Range<u64>)>);

/// What the stream has of some frames, from their start.
pub(crate) enum Coverage {
    /// Their hashes are at these places in it.
    Hashed(Range<u64>),
    /// None before this frame has a hash.
    UnhashedUpTo(u64),
}

impl Runs {
    fn coverage(&self, stream: StreamId, frames: Range<u64>) -> Coverage {
        let (mut place, mut unhashed_end) = (0u64, frames.end);
        for (id, run) in &self.0 {
            let place_of = |frame: u64| place.saturating_add(frame.saturating_sub(run.start));
            if *id == stream && run.contains(&frames.start) {
                return Coverage::Hashed(place_of(frames.start)..place_of(frames.end.min(run.end)));
            } else if *id == stream && run.start > frames.start {
                unhashed_end = unhashed_end.min(run.start);
            }
            place = place_of(run.end);
        }
        Coverage::UnhashedUpTo(unhashed_end)
    }

    /// The first of these `frames` that are consecutive and have no hashes.
    fn first_unhashed(&self, stream: StreamId, mut frames: Range<u64>) -> Option<Range<u64>> {
        while !frames.is_empty() {
            match self.coverage(stream, frames.clone()) {
                Coverage::Hashed(places) => frames.start += places.end - places.start,
                Coverage::UnhashedUpTo(end) => return Some(frames.start..end),
            }
        }
        None
    }
}

impl Manifest {
    pub(crate) fn old_coverage(&self, stream: StreamId, frames: Range<u64>) -> Coverage {
        let note = self.streams.get(OLD_HASHES.index()).map_or(&[][..], |it| &it.note);
        postcard::from_bytes::<Runs>(note).unwrap_or_default().coverage(stream, frames)
    }
}

impl Store {
    /// The first range of frames that are kept and lack hashes, and that come `after` a given one.
    pub fn next_unhashed(&self, after: Option<FrameRange>) -> Option<FrameRange> {
        let (runs, layout) = (self.old_runs(), self.layout());
        self.streams().filter(|&(id, _)| after.is_none_or(|it| id >= it.stream)).find_map(|(id, stream)| {
            let resumed = after.filter(|it| it.stream == id).map_or(0, |it| it.end);
            let frames = layout.frame_at(stream.start()).max(resumed)..self.first_hashed_frame(id);
            layout.pieces(id, runs.first_unhashed(id, frames)?).next()
        })
    }

    /// Whether all of `range` is from before hashing began, and has been given no hashes since.
    pub fn lacks_hashes(&self, range: FrameRange) -> bool {
        let frames = range.first..range.end;
        range.layout == self.layout()
            && range.end <= self.first_hashed_frame(range.stream)
            && self.old_runs().first_unhashed(range.stream, frames.clone()) == Some(frames)
    }

    /// A job that hashes this replica's own frames of `range`, up to the first that is damaged. If that is the very
    /// first, the error is [`StoreError::Damaged`]. Blocks.
    pub fn old_hasher(&self, range: FrameRange) -> impl FnOnce() -> Result<OldHashes, StoreError> + use<> {
        let (reader, frame_bytes) = (self.reader(range.stream), self.layout().payload_bytes());
        let hashes_of = move |range: FrameRange| {
            let mut payloads = Vec::new();
            reader.read_own(range.first * frame_bytes..range.end * frame_bytes, &mut payloads)?;
            let hashes = Vec::from_iter(payloads.chunks_exact(frame_bytes as usize).flat_map(hash));
            Ok(OldHashes { range, hashes: hashes.into() })
        };
        move || match hashes_of(range) {
            Err(StoreError::Damaged { range: damage }) if damage.first > range.first => {
                hashes_of(FrameRange { end: damage.first, ..range })
            }
            hashed => hashed,
        }
    }

    /// Keeps these hashes, if their frames [lack them](Self::lacks_hashes).
    pub fn note_old_hashes(&mut self, OldHashes { range, hashes }: OldHashes) {
        if !self.lacks_hashes(range) || hashes.len() != (range.end - range.first) as usize * HASH_BYTES {
            return;
        }
        let mut runs = self.old_runs();
        match runs.0.last_mut() {
            Some((id, last)) if (*id, last.end) == (range.stream, range.first) => last.end = range.end,
            _ => runs.0.push((range.stream, range.first..range.end)),
        }
        self.remember(OLD_HASHES, &runs);
        let stream = self.stream(OLD_HASHES);
        stream.is_history = true;
        stream.append(hashes);
    }

    fn old_runs(&self) -> Runs {
        self.recall(OLD_HASHES).expect("only this file writes that note")
    }
}
