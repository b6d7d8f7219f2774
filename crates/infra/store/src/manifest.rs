//! The small file that makes a checkpoint.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use sb_host::Disk;
use serde::{Deserialize, Serialize};

use crate::frame::MAX_STREAM_BYTES;
use crate::stream::{overlap, read_frames};
use crate::{FrameRange, Layout, StoreError, StreamId};

/// Covers the manifest, the frames, and what each structure puts in its streams.
const FORMAT_VERSION: u32 = 2;

/// Replaced one after the other, so the first that is intact is the newest.
const COPIES: [&str; 2] = ["store-manifest-a", "store-manifest-b"];
const DRAFT: &str = "store-manifest-draft";

/// A checkpoint: with the frames that it names, all of a replica's state at one point in its log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The replica's own account of that point, such as the Raft index, term and members.
    pub metadata: Bytes,
    /// The machine's state outside the store's structures.
    pub head: Bytes,
    pub(crate) layout: Layout,
    /// By stream id.
    pub(crate) streams: Vec<StreamSummary>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamSummary {
    pub(crate) start: u64,
    pub(crate) end: u64,
    /// The bytes after the last whole frame.
    pub(crate) tail: Bytes,
    /// Whether its structure can be opened without reading it.
    pub(crate) is_history: bool,
    /// A CRC-32 of all that was ever appended.
    pub(crate) checksum: u32,
    /// The bookkeeping of the structure that owns the stream.
    pub(crate) note: Bytes,
}

impl Manifest {
    /// The disk's checkpoint, if it has one. Mends a copy that is damaged or old. Blocks.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, StoreError> {
        let mut copies = Vec::new();
        for (file, length) in disk.list()?.into_iter().filter(|(file, _)| COPIES.contains(&file.as_str())) {
            let mut bytes = vec![0; length as usize];
            disk.salvage(&file, 0, &mut bytes)?;
            copies.push(bytes);
        }
        if copies.is_empty() {
            return Ok(None);
        }
        let newest = copies.iter().find(|copy| checked(copy).is_some()).ok_or(StoreError::DamagedManifest)?;
        let manifest = Self::decode(newest)?;
        if copies.iter().filter(|copy| *copy == newest).count() < COPIES.len() {
            manifest.write(disk)?;
        } else {
            // The last process may have died between renaming a copy and syncing the directory.
            disk.sync_directory()?;
        }
        Ok(Some(manifest))
    }

    /// The form kept on disk and sent to peers. The version comes first and the checksum last, in
    /// every version, so that a mismatch can be told from damage.
    pub fn encode(&self) -> Vec<u8> {
        let version = FORMAT_VERSION.to_le_bytes().to_vec();
        let mut bytes = postcard::to_extend(self, version).expect("a manifest can be encoded");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Undoes [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let (found, body) = checked(bytes).ok_or(StoreError::DamagedManifest)?;
        if found != FORMAT_VERSION {
            return Err(StoreError::Version { found, supported: FORMAT_VERSION });
        }
        postcard::from_bytes(body).ok().filter(Self::is_sound).ok_or(StoreError::Malformed("manifest"))
    }

    /// The checkpoint less its history: what must be on the disk before the store can be opened.
    pub fn live_state(&self) -> Self {
        let mut live = self.clone();
        live.streams
            .iter_mut()
            .filter(|stream| stream.is_history)
            .for_each(|stream| stream.start = stream.end);
        live
    }

    /// The part of `range` that the checkpoint needs.
    pub fn needs(&self, range: FrameRange) -> Option<FrameRange> {
        range.within(self.layout, self.frames(range.stream))
    }

    /// The whole frames that the checkpoint needs from one stream.
    pub fn frames(&self, stream: StreamId) -> Range<u64> {
        let summary = self.streams.get(stream.index());
        summary.map_or(0..0, |summary| self.layout.frame_at(summary.start)..self.layout.frame_at(summary.end))
    }

    /// Divides some `frames` of one stream into ranges that can be fetched.
    pub fn ranges(&self, stream: StreamId, frames: Range<u64>) -> impl Iterator<Item = FrameRange> + use<> {
        self.layout.pieces(stream, frames)
    }

    /// Its streams.
    pub fn stream_ids(&self) -> impl DoubleEndedIterator<Item = StreamId> + use<> {
        (0..self.streams.len()).map(|id| StreamId(id as u8))
    }

    /// The bytes at `offsets` of a stream, if it has them all. `frames` gives all those of a range.
    pub(crate) fn read_stream<F: AsRef<[u8]>, E>(
        &self,
        stream: StreamId,
        offsets: Range<u64>,
        frames: impl FnMut(FrameRange) -> Result<F, E>,
    ) -> Result<Option<Vec<u8>>, E> {
        let summary = self.streams.get(stream.index());
        let Some(summary) = summary.filter(|it| it.start <= offsets.start && offsets.end <= it.end) else {
            return Ok(None);
        };
        let (tail_start, mut bytes) = (summary.end - summary.tail.len() as u64, Vec::new());
        read_frames(self.layout, stream, offsets.start..offsets.end.min(tail_start), &mut bytes, frames)?;
        bytes.extend_from_slice(overlap(tail_start, &summary.tail, &offsets));
        Ok(Some(bytes))
    }

    /// Makes this the disk's checkpoint. Its frames must have been synced.
    pub(crate) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        // The names of new segments must be durable before anything refers to them.
        disk.sync_directory()?;
        let bytes = self.encode();
        for copy in COPIES {
            disk.remove(DRAFT)?;
            disk.write_in_steps(DRAFT, 0, &bytes)?;
            disk.sync(DRAFT)?;
            disk.rename(DRAFT, copy)?;
            disk.sync_directory()?;
        }
        Ok(())
    }

    pub(crate) fn remove(disk: &dyn Disk) -> io::Result<()> {
        COPIES.iter().try_for_each(|copy| disk.remove(copy))?;
        disk.sync_directory()
    }

    fn is_sound(&self) -> bool {
        let is_sound = |summary: &StreamSummary| {
            summary.start <= summary.end
                && summary.end <= MAX_STREAM_BYTES
                && summary.tail.len() as u64 == summary.end % self.layout.payload_bytes()
        };
        self.streams.len() <= StreamId::all().count() && self.streams.iter().all(is_sound)
    }
}

/// The version and the body, if the checksum holds.
fn checked(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, checksum) = bytes.split_last_chunk()?;
    let (version, body) = covered.split_first_chunk()?;
    (crc32fast::hash(covered).to_le_bytes() == *checksum).then_some((u32::from_le_bytes(*version), body))
}
