//! History that a checkpoint names, and that its disk may not have yet.

use std::io;

use sb_host::Disk;

use crate::{FrameRange, Manifest, StreamId, fetch};

pub(crate) const FILE: &str = "store-gap";
const DRAFT: &str = "store-gap-draft";

/// Where the history begins that is still to be fetched. It is kept on disk, since only reading all
/// the history could tell it otherwise.
#[derive(Debug, Clone, Default)]
pub struct Gap {
    /// By stream id, the frame below which nothing was left out. It is 0 for any other stream.
    first_frames: Vec<u64>,
}

impl Gap {
    /// The disk's gap, if it has one. If its record is damaged, it is all the history. Blocks.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let Some((_, length)) = disk.list()?.into_iter().find(|(file, _)| file == FILE) else {
            return Ok(None);
        };
        let mut bytes = vec![0; length as usize];
        disk.salvage(FILE, 0, &mut bytes)?;
        let intact =
            bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
        let first_frames = intact.and_then(|(body, _)| postcard::from_bytes(body).ok());
        Ok(Some(Self { first_frames: first_frames.unwrap_or_default() }))
    }

    /// Notes, before `target` is installed, that the disk has no history beyond that of `own`. A gap
    /// that is open already begins no later, and stays. Blocks.
    pub fn open(disk: &dyn Disk, own: Option<&Manifest>, target: &Manifest) -> io::Result<()> {
        let ends = own.into_iter().flat_map(|own| own.stream_ids().map(|stream| own.frames(stream).end));
        let gap = Self { first_frames: ends.collect() };
        if gap.ranges(target).next().is_none() || Self::read(disk)?.is_some() {
            return Ok(());
        }
        let mut bytes = postcard::to_stdvec(&gap.first_frames).expect("numbers can be encoded");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        disk.remove(DRAFT)?;
        disk.write(DRAFT, 0, &bytes)?;
        disk.sync(DRAFT)?;
        disk.rename(DRAFT, FILE)?;
        disk.sync_directory()
    }

    /// Notes that the history of `manifest` has been fetched. Blocks.
    pub fn close(&self, disk: &dyn Disk, manifest: &Manifest) -> io::Result<()> {
        // Frames that were found to be there may have been left unsynced by a process that died.
        fetch::sync(disk, self.ranges(manifest))?;
        disk.sync_directory()?;
        disk.remove(FILE)?;
        disk.sync_directory()
    }

    /// The ranges of the history of `manifest` that are in the gap. Hashes come before the frames that they judge.
    pub fn ranges(&self, manifest: &Manifest) -> impl Iterator<Item = FrameRange> + use<> {
        let pieces = |stream| {
            let frames = manifest.frames(stream);
            manifest.layout.pieces(stream, frames.start.max(self.first_frame(stream))..frames.end)
        };
        let history =
            manifest.stream_ids().rev().filter(|stream| manifest.streams[stream.index()].is_history);
        history.map(pieces).collect::<Vec<_>>().into_iter().flatten()
    }

    /// Whether `range` may be lacking because it has not been fetched, and not through damage.
    pub fn may_include(&self, range: FrameRange) -> bool {
        range.end > self.first_frame(range.stream)
    }

    fn first_frame(&self, stream: StreamId) -> u64 {
        self.first_frames.get(stream.index()).copied().unwrap_or(0)
    }
}
