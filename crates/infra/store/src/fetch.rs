//! Getting frames from peers. Everything here blocks, and none of it needs an open store.
//!
//! To reach a checkpoint, a peer's or its own damaged one, a replica:
//!
//! 1. lists what it lacks with [`missing`];
//! 2. asks any peer for each range, which the peer gets with [`serve`];
//! 3. passes each answer to [`accept`];
//! 4. calls [`install`], and opens the store.
//!
//! An intact frame is right whoever wrote it and whenever, so a fetch can turn to another peer or to
//! a newer manifest and keep what it has. Until step 4 the old checkpoint stands.
//!
//! History may be long, and peers do not keep old live state for as long as it takes. So a replica lists
//! only what it lacks of [`Manifest::live_state`], opens a [`Gap`](crate::Gap) before step 4, and mends
//! that afterwards.
//!
//! To mend a range while the store is open: steps 2 and 3.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use sb_host::Disk;

use crate::{FrameRange, Manifest, StoreError, frame::Segment};

/// 16 TiB in the standard layout. A list of more ranges might not fit in memory.
const MAX_RANGES: u64 = 1 << 24;

/// The ranges of `manifest` that the disk lacks or has wrong.
///
/// It reads every frame, except those of `trusted`: a checkpoint that this disk is believed to
/// hold whole. Damage among those is found later, when they are read.
pub fn missing(
    disk: &dyn Disk,
    manifest: &Manifest,
    trusted: Option<&Manifest>,
) -> io::Result<Vec<FrameRange>> {
    damage(disk, beyond(manifest, trusted)?)
}

/// The ranges of `manifest` that `trusted` does not have. It does not block.
pub fn beyond(manifest: &Manifest, trusted: Option<&Manifest>) -> io::Result<Vec<FrameRange>> {
    let frames = manifest.stream_ids().map(|stream| manifest.frames(stream));
    let pieces = frames.map(|frames| (frames.end - frames.start) / manifest.layout.piece_frames());
    if pieces.fold(0, u64::saturating_add) > MAX_RANGES {
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, "the checkpoint is too large to fetch"));
    }
    let trusted = trusted.filter(|trusted| trusted.layout == manifest.layout);
    let mut ranges = Vec::new();
    for stream in manifest.stream_ids() {
        let wanted = manifest.frames(stream);
        let held = trusted.map_or(0..0, |trusted| trusted.frames(stream));
        let before = wanted.start..held.start.min(wanted.end);
        let after = held.end.max(wanted.start)..wanted.end;
        ranges.extend([before, after].into_iter().flat_map(|frames| manifest.layout.pieces(stream, frames)));
    }
    Ok(ranges)
}

/// All the ranges of `manifest`. It does not block.
pub fn ranges(manifest: &Manifest) -> impl Iterator<Item = FrameRange> + use<> {
    let pieces = |stream| manifest.layout.pieces(stream, manifest.frames(stream));
    manifest.stream_ids().map(pieces).collect::<Vec<_>>().into_iter().flatten()
}

/// The parts of `ranges` that the disk lacks or has wrong.
pub fn damage(disk: &dyn Disk, ranges: impl IntoIterator<Item = FrameRange>) -> io::Result<Vec<FrameRange>> {
    let mut damage = Vec::new();
    for range in ranges {
        damage.extend(range.damage_in(&range.read(disk)?));
    }
    Ok(damage)
}

/// The frames of `range`, up to the first that this disk lacks or has wrong.
///
/// If that is the very first, the error is [`StoreError::Damaged`], and [`crate::Store::needs`]
/// tells whether it is this replica's own loss.
pub fn serve(disk: &dyn Disk, range: FrameRange) -> Result<Bytes, StoreError> {
    let mut frames = range.read(disk)?;
    if let Some(&damage) = range.damage_in(&frames).first() {
        if damage.first == range.first {
            return Err(StoreError::Damaged { range: damage });
        }
        frames.truncate(FrameRange { end: damage.first, ..range }.bytes());
    }
    Ok(frames.into())
}

/// Makes durable what peers have served for these ranges. Returns the parts that are still missing.
///
/// Frames whose fsync failed can still be read, and would pass for fetched. So each range is noted, in the
/// name of an empty file, until its fsync has returned. A note need not outlast a power loss, which
/// leaves no such frames.
pub fn accept(
    disk: &dyn Disk,
    answers: impl IntoIterator<Item = (FrameRange, Bytes)>,
) -> io::Result<Vec<FrameRange>> {
    let (mut written, mut missing) = (Vec::new(), Vec::new());
    for (range, frames) in answers {
        let end = range.damage_in(&frames).first().map_or(range.end, |damage| damage.first);
        if end > range.first {
            let intact = FrameRange { end, ..range };
            disk.write(&intact.note(), 0, &[])?;
            disk.write_in_steps(
                &intact.file(),
                intact.layout.file_offset(intact.first),
                &frames[..intact.bytes()],
            )?;
            written.push(intact);
        }
        missing.extend((end < range.end).then_some(FrameRange { first: end, ..range }));
    }
    sync_noted(disk, &written)?;
    Ok(missing)
}

/// Writes again whatever an earlier process accepted and did not live to see synced. Call it at each start.
pub fn recover(disk: &dyn Disk) -> io::Result<()> {
    let noted: Vec<_> = disk.list()?.iter().filter_map(|(file, _)| FrameRange::from_note(file)).collect();
    for range in &noted {
        range.write(disk, &range.read(disk)?)?;
    }
    sync_noted(disk, &noted)
}

fn sync_noted(disk: &dyn Disk, ranges: &[FrameRange]) -> io::Result<()> {
    sync(disk, ranges.iter().copied())?;
    ranges.iter().try_for_each(|range| disk.remove(&range.note()))?;
    disk.sync_directory()
}

/// Syncs the files that hold `ranges`, but not their names.
pub(crate) fn sync(disk: &dyn Disk, ranges: impl IntoIterator<Item = FrameRange>) -> io::Result<()> {
    let files: BTreeSet<_> = ranges.into_iter().map(|range| range.file()).collect();
    files.iter().try_for_each(|file| sync_if_there(disk, file))
}

/// Makes `manifest`, none of which is missing any more, the disk's checkpoint.
///
/// It must come after any job of the store that it replaces, so run it on `Lane::Store`.
pub fn install(disk: &dyn Disk, manifest: &Manifest) -> io::Result<()> {
    // Frames that did not have to be fetched may be unsynced too, left by a process that died.
    for stream in manifest.stream_ids() {
        manifest
            .layout
            .files(stream, manifest.frames(stream))
            .try_for_each(|file| sync_if_there(disk, &file))?;
    }
    manifest.write(disk)
}

/// Removes the segments that none of `manifests` needs, from a disk on which no store is open.
pub fn retain(disk: &dyn Disk, manifests: &[&Manifest]) -> io::Result<()> {
    let mut needed = BTreeSet::new();
    for manifest in manifests {
        needed.extend(
            manifest.stream_ids().flat_map(|stream| manifest.layout.files(stream, manifest.frames(stream))),
        );
    }
    let mut unneeded = Segment::list(disk)?.into_iter().filter(|segment| !needed.contains(&segment.file));
    unneeded.try_for_each(|segment| disk.remove(&segment.file))
}

/// A missing segment is damage, to be found by whoever reads it, and no reason to stop the node.
fn sync_if_there(disk: &dyn Disk, file: &str) -> io::Result<()> {
    match disk.sync(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
