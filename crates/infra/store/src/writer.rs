//! The store's work on the disk, away from the replica's own thread.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use sb_host::Disk;

use crate::frame::Segment;
use crate::hashes::Hashes;
use crate::steps::Steps;
use crate::stream::{Stream, StreamReader};
use crate::{FrameRange, Manifest, StoreConfig, StreamId};

/// A write or a checkpoint. Run jobs on `Lane::Store` in the order that they were made, and pass
/// each result to [`crate::Store::finish`].
#[must_use]
pub struct StoreJob {
    pub(crate) writer: Arc<Writer>,
    /// By stream id.
    pub(crate) streams: Vec<StreamReader>,
    /// See [`Hashes::first_frames`].
    pub(crate) first_hashed: Option<Arc<[u64]>>,
    pub(crate) manifest: Option<Manifest>,
    /// Whether it leaves most of the disk's time to others.
    pub(crate) is_spread: bool,
}

/// What a [`StoreJob`] did.
#[must_use]
pub struct Written {
    writer: Arc<Writer>,
    /// By stream id, how many frames are now on disk.
    pub(crate) frames: Vec<u64>,
    manifest: Option<Manifest>,
}

impl StoreJob {
    /// Gives a checkpoint its head, for one that takes too long to encode on the replica's own thread.
    pub fn with_head(mut self, head: impl Into<Bytes>) -> Self {
        self.manifest.as_mut().expect("the job is a checkpoint").head = head.into();
        self
    }

    /// Says whether to spread it over about a second, so that it holds up no log's fsync. Its lane is busy meanwhile.
    pub fn spread(self, is_spread: bool) -> Self {
        Self { is_spread, ..self }
    }

    /// Blocks. Once a job has failed, all later jobs of the store fail too: a second fsync may
    /// succeed though the bytes that the first one lost are gone.
    pub fn run(mut self) -> io::Result<Written> {
        let writer = Arc::clone(&self.writer);
        let mut progress = writer.progress.lock().expect("no earlier job panicked");
        if let Some((kind, message)) = &progress.failure {
            return Err(io::Error::new(*kind, message.clone()));
        }
        if let Err(error) = self.write(&mut progress) {
            progress.failure = Some((error.kind(), error.to_string()));
            return Err(error);
        }
        let frames = self.streams.iter().map(|it| writer.config.layout.frame_at(it.end())).collect();
        Ok(Written { writer: self.writer, frames, manifest: self.manifest })
    }

    fn write(&mut self, progress: &mut Progress) -> io::Result<()> {
        let writer = &self.writer;
        progress.hashes.first_frames = self.first_hashed.take();
        let steps = self.steps(progress);
        for (id, stream) in StreamId::all().zip(&self.streams) {
            writer.write_frames(id, stream, steps, progress)?;
        }
        for id in StreamId::all() {
            let Some(stream) = progress.hashes.streams.get(&id).filter(|it| it.unwritten_bytes() > 0) else {
                continue;
            };
            let frames = writer.write_frames(id, &stream.reader(&writer.disk), steps, progress)?;
            progress.hashes.streams.entry(id).and_modify(|stream| stream.release(frames));
        }
        let Some(manifest) = &mut self.manifest else { return Ok(()) };
        progress
            .streams
            .iter_mut()
            .try_for_each(|(&id, progress)| writer.sync_frames(id, steps, progress))?;
        progress.hashes.summarize(manifest, &writer.disk);
        manifest.write(&*writer.disk)?;
        writer.remove_dropped_segments(manifest, &self.streams, progress)
    }

    fn steps(&self, progress: &Progress) -> Steps {
        if !self.is_spread {
            return Steps::HURRIED;
        }
        let layout = self.writer.config.layout;
        let written = |id| progress.streams.get(&id).map_or(0, |it| it.written_frames);
        let streams = StreamId::all().zip(&self.streams);
        let frames = streams.map(|(id, stream)| layout.frame_at(stream.end()).saturating_sub(written(id)));
        let last_syncs = if self.manifest.is_some() { progress.streams.len() as u64 } else { 0 };
        Steps::spread(frames.sum::<u64>() * layout.payload_bytes(), last_syncs)
    }
}

impl Written {
    /// The checkpoint that is now durable, if the job was one.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    pub(crate) fn is_by(&self, writer: &Arc<Writer>) -> bool {
        Arc::ptr_eq(&self.writer, writer)
    }
}

/// What the jobs of one store share.
pub(crate) struct Writer {
    disk: Arc<dyn Disk>,
    config: StoreConfig,
    progress: Mutex<Progress>,
}

struct Progress {
    streams: BTreeMap<StreamId, StreamProgress>,
    hashes: Hashes,
    /// For each checkpoint that lingers, oldest first, the first segment of each stream.
    lingering: VecDeque<Vec<u64>>,
    /// By stream id, the segment below which all are known to be gone, but for those in the range.
    removed_below: Vec<(u64, Range<u64>)>,
    failure: Option<(io::ErrorKind, String)>,
}

#[derive(Default, Clone)]
struct StreamProgress {
    written_frames: u64,
    synced_frames: u64,
}

impl Writer {
    pub(crate) fn new(disk: Arc<dyn Disk>, config: StoreConfig, streams: &[Stream], hashes: Hashes) -> Self {
        let all = StreamId::all().zip(streams).chain(hashes.streams.iter().map(|(&id, stream)| (id, stream)));
        let durable = all.map(|(id, stream)| {
            let frames = stream.frames_on_disk().end;
            (id, StreamProgress { written_frames: frames, synced_frames: frames })
        });
        let (streams, lingering, removed_below) = (durable.collect(), VecDeque::new(), Vec::new());
        let progress = Progress { streams, hashes, lingering, removed_below, failure: None };
        Self { disk, config, progress: Mutex::new(progress) }
    }

    /// Returns how many frames of the stream are now on disk.
    fn write_frames(
        &self,
        id: StreamId,
        stream: &StreamReader,
        steps: Steps,
        progress: &mut Progress,
    ) -> io::Result<u64> {
        let (layout, hashes) = (self.config.layout, &mut progress.hashes);
        let progress = progress.streams.entry(id).or_default();
        let mut payloads = Vec::new();
        let (step_frames, end) =
            (steps.bytes.div_ceil(layout.payload_bytes()), layout.frame_at(stream.end()));
        while let Some(piece) = layout.pieces(id, progress.written_frames..end).next() {
            // An earlier job may have had longer steps, and left more unsynced.
            let step_end = (progress.synced_frames + step_frames).max(piece.first + 1);
            let range = FrameRange { end: piece.end.min(step_end), ..piece };
            payloads.clear();
            payloads.reserve(range.bytes());
            let offsets = range.first * layout.payload_bytes()..range.end * layout.payload_bytes();
            stream.read_memory(offsets, &mut payloads);
            let frames = range.encode(&payloads);
            assert_eq!(frames.len(), range.bytes(), "what is not on disk is in memory");
            range.write(&*self.disk, &frames)?;
            hashes.add(range, &payloads);
            progress.written_frames = range.end;
            if range.end == step_end {
                self.sync_frames(id, steps, progress)?;
            }
        }
        Ok(progress.written_frames)
    }

    fn sync_frames(&self, id: StreamId, steps: Steps, progress: &mut StreamProgress) -> io::Result<()> {
        let unsynced = progress.synced_frames..progress.written_frames;
        if let Some(pause_ms) = steps.pause_ms.filter(|_| !unsynced.is_empty()) {
            self.disk.give_way(pause_ms);
        }
        self.config.layout.files(id, unsynced).try_for_each(|file| self.disk.sync(&file))?;
        progress.synced_frames = progress.written_frames;
        Ok(())
    }

    /// Removes the segments that neither `manifest` nor a checkpoint that lingers has a use for, unless they are retained.
    fn remove_dropped_segments(
        &self,
        manifest: &Manifest,
        streams: &[StreamReader],
        progress: &mut Progress,
    ) -> io::Result<()> {
        let first_segment = |id| manifest.layout.segment_of(manifest.frames(id).start);
        progress.lingering.push_back(manifest.stream_ids().map(first_segment).collect());
        if progress.lingering.len() <= self.config.linger_checkpoints {
            return Ok(());
        }
        let oldest = progress.lingering.pop_front().expect("one was just added");
        let retained = |index: usize| streams.get(index).map_or(0..0, StreamReader::retained_segments);
        let oldest = Vec::from_iter(oldest.into_iter().zip((0..).map(retained)));
        if oldest != progress.removed_below {
            for segment in Segment::list(&*self.disk)? {
                if oldest.get(segment.stream.index()).is_some_and(|(first, retained)| {
                    segment.number < *first && !retained.contains(&segment.number)
                }) {
                    self.disk.remove(&segment.file)?;
                }
            }
            progress.removed_below = oldest;
        }
        Ok(())
    }
}
