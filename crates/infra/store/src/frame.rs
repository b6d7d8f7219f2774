//! How streams lie on disk: checksummed frames in segment files.

use std::ops::Range;
use std::{fmt, io};

use sb_host::Disk;
use serde::{Deserialize, Serialize};

use crate::{StoreError, StreamId};

const CHECKSUM_BYTES: usize = 4;

const NOTE_PREFIX: &str = "store-unsynced-";

/// The most that is read or written in one call, and so held in memory for it.
const MAX_PIECE_BYTES: u32 = 1 << 20;

/// No stream is longer, which keeps arithmetic on offsets from overflowing.
pub(crate) const MAX_STREAM_BYTES: u64 = 1 << 60;

/// The sizes of frames and segments, which must be the same on all replicas of a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32)")]
pub struct Layout {
    frame_bytes: u32,
    segment_frames: u32,
}

impl Layout {
    /// A frame is one page, so a torn page damages no other frame. A segment is 64 MiB.
    pub const STANDARD: Self = Self { frame_bytes: 4096, segment_frames: 16_384 };

    /// Makes a little data span many frames and segments, for tests and the simulator.
    pub const TINY: Self = Self { frame_bytes: 128, segment_frames: 8 };

    /// How many of a stream's bytes one frame holds.
    pub(crate) fn payload_bytes(self) -> u64 {
        u64::from(self.frame_bytes) - CHECKSUM_BYTES as u64
    }

    /// How many of a stream's bytes one segment holds.
    pub(crate) fn segment_payload_bytes(self) -> u64 {
        self.payload_bytes() * u64::from(self.segment_frames)
    }

    /// The frame that holds this offset, which is also the number of whole frames before it.
    pub(crate) fn frame_at(self, offset: u64) -> u64 {
        offset / self.payload_bytes()
    }

    pub(crate) fn segment_of(self, frame: u64) -> u64 {
        frame / u64::from(self.segment_frames)
    }

    /// Where a frame starts in its segment file.
    pub(crate) fn file_offset(self, frame: u64) -> u64 {
        frame % u64::from(self.segment_frames) * u64::from(self.frame_bytes)
    }

    /// Divides `frames` into ranges that can each be read or written at once.
    pub(crate) fn pieces(self, stream: StreamId, mut frames: Range<u64>) -> impl Iterator<Item = FrameRange> {
        std::iter::from_fn(move || {
            let first = frames.start;
            frames.start = self.piece_limit(first).min(frames.end);
            (first < frames.end).then_some(FrameRange { layout: self, stream, first, end: frames.start })
        })
    }

    /// The names of the files that hold `frames`.
    pub(crate) fn files(self, stream: StreamId, frames: Range<u64>) -> impl Iterator<Item = String> {
        let segments = match frames.is_empty() {
            true => 0..0,
            false => self.segment_of(frames.start)..self.segment_of(frames.end - 1) + 1,
        };
        segments.map(move |segment| segment_name(stream, segment))
    }

    /// The most frames in one of [`Self::pieces`].
    pub(crate) fn piece_frames(self) -> u64 {
        self.segment_frames.min(MAX_PIECE_BYTES / self.frame_bytes).into()
    }

    fn piece_limit(self, first: u64) -> u64 {
        let segment_end = (self.segment_of(first) + 1) * u64::from(self.segment_frames);
        segment_end.min(first + self.piece_frames())
    }
}

/// From the bytes in a frame and the frames in a segment.
impl TryFrom<(u32, u32)> for Layout {
    type Error = &'static str;

    fn try_from((frame_bytes, segment_frames): (u32, u32)) -> Result<Self, Self::Error> {
        match (32..=MAX_PIECE_BYTES).contains(&frame_bytes) && segment_frames > 0 {
            true => Ok(Self { frame_bytes, segment_frames }),
            false => Err("a frame has from 32 bytes to 1 MiB, and a segment at least one frame"),
        }
    }
}

/// Consecutive frames of one segment, 1 MiB at most: the unit of damage and of fetching.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Layout, StreamId, u64, u64)")]
pub struct FrameRange {
    pub(crate) layout: Layout,
    pub(crate) stream: StreamId,
    pub(crate) first: u64,
    pub(crate) end: u64,
}

impl TryFrom<(Layout, StreamId, u64, u64)> for FrameRange {
    type Error = &'static str;

    fn try_from((layout, stream, first, end): (Layout, StreamId, u64, u64)) -> Result<Self, Self::Error> {
        match first < end && end <= layout.frame_at(MAX_STREAM_BYTES) && end <= layout.piece_limit(first) {
            true => Ok(Self { layout, stream, first, end }),
            false => Err("a range of frames is empty, too long, or in two segments"),
        }
    }
}

impl fmt::Display for FrameRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "frames {}..{} in {}", self.first, self.end, self.file())
    }
}

impl FrameRange {
    /// Its size on disk, and in a message.
    pub fn bytes(self) -> usize {
        (self.end - self.first) as usize * self.frame_bytes()
    }

    /// Whether `part` has the same first frame.
    pub fn begins_with(self, part: Self) -> bool {
        part == Self { end: part.end, ..self }
    }

    /// All of it from where `part` begins.
    #[must_use]
    pub fn skip_to(self, part: Self) -> Self {
        Self { first: part.first.clamp(self.first, self.end - 1), ..self }
    }

    /// Its first frames, which have `bytes` or just over, and the rest if there are more.
    pub fn split(self, bytes: usize) -> (Self, Option<Self>) {
        let end = self.end.min(self.first.saturating_add(bytes.div_ceil(self.frame_bytes()).max(1) as u64));
        (Self { end, ..self }, (end < self.end).then_some(Self { first: end, ..self }))
    }

    /// Whether these are exactly its `frames`, with right checksums.
    pub fn is_whole(self, frames: &[u8]) -> bool {
        frames.len() == self.bytes() && self.damage_in(frames).is_empty()
    }

    /// 0 for frames of a structure, 1 for those of their hashes, and so on. Each level is judged by the next.
    pub fn level(self) -> u8 {
        self.stream.level()
    }

    /// The bytes of the first frames that `one` and `other` have alike.
    pub fn common_bytes(self, one: &[u8], other: &[u8]) -> usize {
        let pairs = one.chunks_exact(self.frame_bytes()).zip(other.chunks_exact(self.frame_bytes()));
        pairs.take_while(|(one, other)| one == other).count() * self.frame_bytes()
    }

    /// Whether it shares a frame with `other`.
    pub fn overlaps(self, other: Self) -> bool {
        self.stream == other.stream && self.first < other.end && other.first < self.end
    }

    /// Those of all its `frames` that are also in `other`.
    pub fn pick(self, frames: &[u8], other: Self) -> &[u8] {
        let offset =
            |frame: u64| (frame.clamp(self.first, self.end) - self.first) as usize * self.frame_bytes();
        if self.overlaps(other) { &frames[offset(other.first)..offset(other.end)] } else { &[] }
    }

    /// Its `frames`, less their checksums.
    pub(crate) fn payloads(self, frames: &[u8]) -> impl Iterator<Item = &[u8]> {
        frames.chunks_exact(self.frame_bytes()).map(|frame| &frame[..frame.len() - CHECKSUM_BYTES])
    }

    /// The part of it that is among `frames` of a store with this `layout`.
    pub(crate) fn within(self, layout: Layout, frames: Range<u64>) -> Option<Self> {
        let (first, end) = (self.first.max(frames.start), self.end.min(frames.end));
        (self.layout == layout && first < end).then_some(Self { first, end, ..self })
    }

    pub(crate) fn frame_bytes(self) -> usize {
        self.layout.frame_bytes as usize
    }

    pub(crate) fn file(self) -> String {
        segment_name(self.stream, self.layout.segment_of(self.first))
    }

    /// The name of the empty file which says that it is being fetched.
    pub(crate) fn note(self) -> String {
        let Self { layout: Layout { frame_bytes, segment_frames }, stream, first, end } = self;
        format!("{NOTE_PREFIX}{frame_bytes}-{segment_frames}-{}-{first}-{end}", stream.0)
    }

    pub(crate) fn from_note(file: &str) -> Option<Self> {
        let numbers = file.strip_prefix(NOTE_PREFIX)?.split('-').map(|number| number.parse().ok());
        let [frame_bytes, segment_frames, stream, first, end]: [u64; 5] =
            numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let layout = (frame_bytes.try_into().ok()?, segment_frames.try_into().ok()?).try_into().ok()?;
        (layout, StreamId(stream.try_into().ok()?), first, end).try_into().ok()
    }

    /// Reads as many of the frames as the file has, unchecked.
    pub(crate) fn read(self, disk: &dyn Disk) -> io::Result<Vec<u8>> {
        let (file, offset) = (self.file(), self.layout.file_offset(self.first));
        let mut frames = vec![0; self.bytes()];
        if !read_if_there(disk, &file, offset, &mut frames)? {
            let mut length = 0;
            for frame in frames.chunks_exact_mut(self.frame_bytes()) {
                if !read_if_there(disk, &file, offset + length as u64, frame)? {
                    break;
                }
                length += frame.len();
            }
            frames.truncate(length);
        }
        Ok(frames)
    }

    /// Reads all the frames, and checks them.
    pub(crate) fn read_intact(self, disk: &dyn Disk) -> Result<Vec<u8>, StoreError> {
        let frames = self.read(disk)?;
        match self.damage_in(&frames).first() {
            Some(&range) => Err(StoreError::Damaged { range }),
            None => Ok(frames),
        }
    }

    pub(crate) fn write(self, disk: &dyn Disk, frames: &[u8]) -> io::Result<()> {
        disk.write(&self.file(), self.layout.file_offset(self.first), frames)
    }

    /// Makes these frames from their payloads.
    pub(crate) fn encode(self, payloads: &[u8]) -> Vec<u8> {
        let mut frames = Vec::with_capacity(self.bytes());
        for (number, payload) in
            (self.first..).zip(payloads.chunks_exact(self.layout.payload_bytes() as usize))
        {
            frames.extend_from_slice(payload);
            frames.extend_from_slice(&self.checksum(number, payload));
        }
        frames
    }

    /// The parts of this range that `frames` lacks or has wrong, in order.
    pub(crate) fn damage_in(self, frames: &[u8]) -> Vec<Self> {
        let mut frames = frames.chunks_exact(self.frame_bytes());
        let mut damage: Vec<Self> = Vec::new();
        for number in self.first..self.end {
            let frame = frames.next().and_then(<[u8]>::split_last_chunk);
            if frame.is_some_and(|(payload, checksum)| *checksum == self.checksum(number, payload)) {
                continue;
            }
            match damage.last_mut() {
                Some(last) if last.end == number => last.end += 1,
                _ => damage.push(Self { first: number, end: number + 1, ..self }),
            }
        }
        damage
    }

    /// Covers the frame's place too, so that a good frame in the wrong place is damage.
    fn checksum(self, number: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&[self.stream.0]);
        hasher.update(&number.to_le_bytes());
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }
}

/// A segment file that is on the disk.
pub(crate) struct Segment {
    pub(crate) file: String,
    pub(crate) stream: StreamId,
    pub(crate) number: u64,
    pub(crate) bytes: u64,
}

impl Segment {
    pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let parse = |(file, bytes): (String, u64)| {
            let (stream, number) = file.strip_prefix("store-")?.split_once('-')?;
            Some(Self { stream: StreamId(stream.parse().ok()?), number: number.parse().ok()?, file, bytes })
        };
        Ok(disk.list()?.into_iter().filter_map(parse).collect())
    }
}

fn segment_name(stream: StreamId, segment: u64) -> String {
    format!("store-{:03}-{segment:08}", stream.0)
}

/// A missing or short file, or an unreadable sector, is damage, which a peer can mend. Any other error
/// is the disk's.
fn read_if_there(disk: &dyn Disk, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
    match disk.salvage(file, offset, buffer) {
        Ok(_) => Ok(true),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}
