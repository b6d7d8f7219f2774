//! The streams of one replica, as its own thread sees them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sb_host::{Disk, SET_ASIDE_PREFIX};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::Segment;
use crate::hashes::{Hashes, STREAMS_PER_LEVEL};
use crate::manifest::StreamSummary;
use crate::stream::{Stream, StreamReader};
use crate::writer::Writer;
use crate::{FrameRange, Layout, Manifest, StoreError, StoreJob, StreamId, Written, gap};

/// The store's sizes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreConfig {
    /// For a new store. One that is opened keeps the layout in its manifest.
    pub layout: Layout,
    /// How much gathers before it is worth a write.
    pub write_after_bytes: u64,
    /// For how many more checkpoints a checkpoint's segments stay, for the sake of readers and of
    /// peers that are still fetching it.
    pub linger_checkpoints: usize,
}

impl StoreConfig {
    /// For a real node.
    pub const STANDARD: Self =
        Self { layout: Layout::STANDARD, write_after_bytes: 256 << 10, linger_checkpoints: 4 };

    /// For tests and the simulator.
    pub const TINY: Self = Self { layout: Layout::TINY, write_after_bytes: 512, linger_checkpoints: 2 };
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self::STANDARD
    }
}

/// Holds the streams that tables, shelves and registries append to.
pub struct Store {
    disk: Arc<dyn Disk>,
    config: StoreConfig,
    /// By id, up to the highest ever used.
    streams: Vec<Stream>,
    /// See [`Hashes::first_frames`].
    first_hashed: Option<Arc<[u64]>>,
    /// The frames of hashes that the disk's checkpoint names.
    hash_frames: BTreeMap<StreamId, Range<u64>>,
    writer: Arc<Writer>,
    unfinished_jobs: usize,
    pub(crate) tables_rest: bool,
}

impl Store {
    /// An empty store, in place of any that the disk held. Blocks.
    pub fn create(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Self, StoreError> {
        Self::erase(&*disk)?;
        Ok(Self::new(disk, config, Vec::new(), Hashes::new(config.layout)))
    }

    /// The store as it was at `manifest`, which must be the disk's own. Blocks.
    ///
    /// It discards later frames. Damage is found as the structures are opened and read.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig, manifest: &Manifest) -> Result<Self, StoreError> {
        let segments = Segment::list(&*disk)?;
        cut_back(&*disk, manifest, &segments)?;
        let layout = manifest.layout;
        let owned = &manifest.streams[..manifest.streams.len().min(STREAMS_PER_LEVEL.into())];
        let used = owned.iter().rposition(|it| *it != StreamSummary::default()).map_or(0, |last| last + 1);
        let summaries = manifest.stream_ids().zip(&owned[..used]);
        let streams = summaries.map(|(id, summary)| Stream::open(id, layout, summary)).collect();
        let mut store = Self::new(disk, StoreConfig { layout, ..config }, streams, Hashes::open(manifest));
        store.read_catalog()?;
        store.release_before(&segments);
        Ok(Self { hash_frames: hash_frames(manifest), ..store })
    }

    /// Whether `disk` holds frames. Blocks.
    ///
    /// Fetching keeps every intact one, so a replica must know that they are of its own history.
    pub fn has_frames(disk: &dyn Disk) -> io::Result<bool> {
        Ok(!Segment::list(disk)?.is_empty())
    }

    /// Removes all the store's files. Blocks.
    pub fn erase(disk: &dyn Disk) -> io::Result<()> {
        Manifest::remove(disk)?;
        disk.remove(gap::FILE)?;
        Segment::list(disk)?.iter().try_for_each(|segment| disk.remove(&segment.file))?;
        disk.sync_directory()
    }

    /// Renames all the store's files to `stray-…`, under which they are never read. Blocks.
    pub fn set_aside(disk: &dyn Disk) -> io::Result<()> {
        let segments = Segment::list(disk)?;
        let files = disk.list()?.into_iter().map(|(file, _)| file).filter(|file| file.starts_with("store-"));
        let (frames, rest): (Vec<_>, Vec<_>) =
            files.partition(|file| segments.iter().any(|it| it.file == *file));
        // No manifest must outlast its frames.
        for files in [rest, frames] {
            files.iter().try_for_each(|file| disk.rename(file, &format!("{SET_ASIDE_PREFIX}{file}")))?;
            disk.sync_directory()?;
        }
        Ok(())
    }

    /// Gives a hash to each frame that is completed from now on. Every replica must call it at the same point of its log.
    pub fn begin_hashing(&mut self) {
        // A checkpoint says that hashing has begun only beside a stream.
        self.stream(StreamId(0));
        let frames = self.streams.iter().map(|stream| self.config.layout.frame_at(stream.end()));
        self.first_hashed.get_or_insert_with(|| frames.collect());
    }

    /// Lets tables copy nothing forward while their journals are short. It changes what they write, and no checkpoint
    /// keeps it. So every replica must call it before each tidying from the same point of its log on.
    pub fn rest_between_rounds(&mut self) {
        self.tables_rest = true;
    }

    /// A job that writes what was appended, if that is enough and no other job is unfinished.
    pub fn take_writes(&mut self) -> Option<StoreJob> {
        let is_due =
            self.unfinished_jobs == 0 && self.unwritten_bytes() >= self.config.write_after_bytes.max(1);
        is_due.then(|| self.job(None))
    }

    /// A job that makes the store, as it is now, the disk's checkpoint.
    pub fn checkpoint(&mut self, metadata: impl Into<Bytes>, head: impl Into<Bytes>) -> StoreJob {
        let manifest = Manifest {
            metadata: metadata.into(),
            head: head.into(),
            layout: self.config.layout,
            streams: self.streams.iter_mut().map(|stream| stream.summary(&self.disk)).collect(),
        };
        self.job(Some(manifest))
    }

    /// Takes a job's result, and frees the memory of what it wrote. Ignores another store's.
    pub fn finish(&mut self, written: &Written) {
        if written.is_by(&self.writer) {
            self.unfinished_jobs -= 1;
            written.manifest().into_iter().for_each(|manifest| self.hash_frames = hash_frames(manifest));
            self.streams.iter_mut().zip(&written.frames).for_each(|(stream, frames)| stream.release(*frames));
        }
    }

    /// Covers all that was ever appended, so it is the same on replicas that have applied the same log.
    /// It costs only a checksum of what is new. It would reveal a fault, but not a forgery.
    pub fn digest(&mut self) -> u64 {
        // An odd multiplier loses no difference. An empty stream adds nothing, as it may not exist yet.
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        self.streams.iter_mut().rfold(0, |digest: u64, stream| {
            (digest ^ stream.end() << 32 ^ u64::from(stream.checksum())).wrapping_mul(MULTIPLIER)
        })
    }

    /// How much waits in memory for the disk. The caller bounds it by refusing new work.
    pub fn unwritten_bytes(&self) -> u64 {
        self.streams.iter().map(Stream::unwritten_bytes).sum()
    }

    /// The part of `range` that should be on this disk, and so is worth repairing. The rest has
    /// been pruned, or is yet to be written.
    pub fn needs(&self, range: FrameRange) -> Option<FrameRange> {
        let owned = self.streams.get(range.stream.index()).map(Stream::frames_on_disk);
        range.within(self.config.layout, owned.or_else(|| self.hash_frames.get(&range.stream).cloned())?)
    }

    /// The first frame of `stream` that was hashed as it was written. It is 0 until hashing begins.
    pub(crate) fn first_hashed_frame(&self, stream: StreamId) -> u64 {
        self.first_hashed.as_ref().and_then(|it| it.get(stream.index())).copied().unwrap_or(0)
    }

    pub(crate) fn layout(&self) -> Layout {
        self.config.layout
    }

    pub(crate) fn streams(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        StreamId::all().zip(&self.streams)
    }

    #[inline]
    pub(crate) fn stream(&mut self, id: StreamId) -> &mut Stream {
        while self.streams.len() <= id.index() {
            assert_eq!(id.level(), 0, "the higher streams are for hashes");
            self.streams.push(Stream::new(StreamId(self.streams.len() as u8), self.config.layout));
        }
        &mut self.streams[id.index()]
    }

    pub(crate) fn reader(&self, id: StreamId) -> StreamReader {
        match self.streams.get(id.index()) {
            Some(stream) => stream.reader(&self.disk),
            None => Stream::new(id, self.config.layout).reader(&self.disk),
        }
    }

    /// Keeps a structure's bookkeeping, to go into every later checkpoint.
    pub(crate) fn remember(&mut self, id: StreamId, note: &impl Serialize) {
        self.stream(id).note = postcard::to_stdvec(note).expect("a note can be encoded").into();
    }

    pub(crate) fn recall<T: DeserializeOwned + Default>(&self, id: StreamId) -> Result<T, StoreError> {
        match self.note(id) {
            [] => Ok(T::default()),
            note => postcard::from_bytes(note).map_err(|_| StoreError::Malformed("bookkeeping")),
        }
    }

    pub(crate) fn note(&self, id: StreamId) -> &[u8] {
        self.streams.get(id.index()).map_or(&[], |stream| &stream.note)
    }

    /// Writes on the calling thread. A failure is reported by the next job, as the writer stays failed.
    pub(crate) fn write_through(&mut self) {
        match self.take_writes().map(StoreJob::run) {
            Some(Ok(written)) => self.finish(&written),
            Some(Err(_)) => self.unfinished_jobs -= 1,
            None => {}
        }
    }

    fn new(disk: Arc<dyn Disk>, config: StoreConfig, streams: Vec<Stream>, hashes: Hashes) -> Self {
        let (first_hashed, hash_frames) = (hashes.first_frames.clone(), BTreeMap::new());
        let writer = Arc::new(Writer::new(Arc::clone(&disk), config, &streams, hashes));
        Self {
            disk,
            config,
            streams,
            first_hashed,
            hash_frames,
            writer,
            unfinished_jobs: 0,
            tables_rest: false,
        }
    }

    fn job(&mut self, manifest: Option<Manifest>) -> StoreJob {
        self.unfinished_jobs += 1;
        let streams = self.streams.iter().map(|stream| stream.reader(&self.disk)).collect();
        StoreJob {
            writer: Arc::clone(&self.writer),
            streams,
            first_hashed: self.first_hashed.clone(),
            manifest,
            is_spread: false,
        }
    }
}

fn hash_frames(manifest: &Manifest) -> BTreeMap<StreamId, Range<u64>> {
    let frames = manifest.stream_ids().filter(|id| id.level() > 0).map(|id| (id, manifest.frames(id)));
    frames.filter(|(_, frames)| !frames.is_empty()).collect()
}

/// Discards the frames after the checkpoint, which may be torn.
fn cut_back(disk: &dyn Disk, manifest: &Manifest, segments: &[Segment]) -> io::Result<()> {
    for segment in segments {
        let end = manifest.frames(segment.stream).end;
        let (last, last_bytes) = (manifest.layout.segment_of(end), manifest.layout.file_offset(end));
        if segment.number > last {
            disk.remove(&segment.file)?;
        } else if segment.number == last && segment.bytes > last_bytes {
            disk.truncate(&segment.file, last_bytes)?;
        }
    }
    Ok(())
}
