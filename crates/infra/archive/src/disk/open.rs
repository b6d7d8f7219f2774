//! Reading a whole directory back.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use sb_host::{Disk, Fatal};
use sb_protocol::Name;
use sb_replica::record;
use sb_store::fetch;

use super::{CheckpointFile, Kept, Owner, Segment, StoreDisk, format::Record, journal::Placed};

const DRAFT_FILE: &str = "draft";
/// A replica's directory has this file.
const MARKER_FILE: &str = "marker";

/// What a directory holds.
#[derive(Default)]
pub(crate) struct Opened {
    pub(crate) groups: BTreeMap<Name, Kept>,
    /// The length of each.
    pub(crate) segments: BTreeMap<Segment, u64>,
}

/// Reads the directory of `owner`, and makes all that it found durable. Blocks.
pub(crate) fn open(disk: &dyn Disk, owner: &Owner, span_bytes: u64) -> Result<Opened, Fatal> {
    let opened = read(disk, Some(owner), span_bytes)?;
    // If the last fsync failed, its bytes can be read but are never synced. So they are written again, without any
    // torn end. That goes to a new file, since a power loss during a write in place could tear what was durable.
    if let Some((last, &length)) = opened.segments.last_key_value() {
        replace_file(disk, &last.file(), &read_file(disk, &last.file(), length)?)?;
    }
    let mut stores = BTreeSet::new();
    for (file, _) in disk.list()? {
        stores.extend(StoreDisk::parse(&file).map(|(group, store, _)| (group, store)));
        if Segment::from_file(&file).is_some_and(|segment| !opened.segments.contains_key(&segment)) {
            disk.remove(&file)?;
        }
    }
    stores.into_iter().try_for_each(|(group, store)| fetch::recover(&StoreDisk::new(disk, group, store)))?;
    disk.sync_directory()?;
    Ok(opened)
}

/// Reads any archive's directory, and writes nothing. Blocks.
pub(crate) fn read_only(disk: &dyn Disk, span_bytes: u64) -> Result<Opened, Fatal> {
    read(disk, None, span_bytes)
}

fn read(disk: &dyn Disk, owner: Option<&Owner>, span_bytes: u64) -> Result<Opened, Fatal> {
    let (files, mut opened) = (disk.list()?, Opened::default());
    if files.iter().any(|(file, _)| file == MARKER_FILE) {
        return Err(Fatal::Mismatch("the data directory belongs to a replica, not to an archive".into()));
    }
    let segments = files.iter().filter_map(|(file, length)| Some((Segment::from_file(file)?, *length)));
    let mut segments = segments.peekable();
    while let Some((segment, length)) = segments.next() {
        let mut scan = Scan::of(segment, &read_file(disk, &segment.file(), length)?, owner)?;
        if segments.peek().is_some() {
            opened.segments.insert(segment, length);
        } else if let Some(length) = scan.drop_torn_end() {
            opened.segments.insert(segment, length);
        }
        for placed in scan.changes {
            opened.groups.entry(placed.group).or_default().apply(placed, span_bytes);
        }
    }
    for file in BTreeSet::from_iter(files.iter().filter_map(|(file, _)| CheckpointFile::parse(file))) {
        if let Some(kept) = opened.groups.get_mut(&file.group).filter(|kept| kept.series == file.series)
            && kept.log.end.is_some_and(|signed| signed.end.index() >= file.index)
        {
            kept.add_checkpoint(file.load(disk)?);
        }
    }
    for kept in opened.groups.values_mut() {
        if kept.checkpoints.is_empty() { kept.drop_log() } else { kept.drop_checkpoints(0) }
    }
    Ok(opened)
}

/// The sound records of one segment.
struct Scan {
    changes: Vec<Placed>,
    /// Where the last batch begins of which a record is sound. All before it was synced.
    last_batch_at: u64,
    /// Whether nothing of that batch is missing.
    is_last_whole: bool,
    /// Where the last sound record ends.
    end: u64,
}

impl Scan {
    fn of(segment: Segment, bytes: &[u8], owner: Option<&Owner>) -> Result<Self, Fatal> {
        let mut scan = Self { changes: Vec::new(), last_batch_at: 0, is_last_whole: false, end: 0 };
        let mut sound_from = 0;
        for (place, record) in record::scan_placed::<Record>(bytes, segment.salt) {
            let bytes = place.start as u64..place.end as u64;
            match record {
                None => sound_from = bytes.end,
                Some(Record::Owner(found)) => found.check(owner)?,
                Some(Record::Change { batch_at, ends_batch, group, change }) => {
                    (scan.last_batch_at, scan.end) = (batch_at, bytes.end);
                    scan.is_last_whole = ends_batch && sound_from <= batch_at;
                    scan.changes.push(Placed { group, change, segment, bytes });
                }
            }
        }
        Ok(scan)
    }

    /// Drops the last batch unless it is whole, since it may never have been synced. If it was, and damage has struck
    /// it since, the other archives supply it. Returns the length of what is left, if anything is.
    fn drop_torn_end(&mut self) -> Option<u64> {
        let end = if self.is_last_whole { self.end } else { self.last_batch_at };
        self.changes.retain(|placed| placed.bytes.end <= end);
        (end > 0).then_some(end)
    }
}

/// The first `length` bytes of `file`, with zeros for unreadable sectors. Nothing if the file is gone.
pub(super) fn read_file(disk: &dyn Disk, file: &str, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    match disk.salvage(file, 0, &mut bytes) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map(|_| bytes),
    }
}

/// Gives `file` these contents, durably and in one step.
pub(super) fn replace_file(disk: &dyn Disk, file: &str, bytes: &[u8]) -> io::Result<()> {
    disk.remove(DRAFT_FILE)?;
    disk.write_in_steps(DRAFT_FILE, 0, bytes)?;
    disk.sync(DRAFT_FILE)?;
    disk.rename(DRAFT_FILE, file)?;
    disk.sync_directory()
}
