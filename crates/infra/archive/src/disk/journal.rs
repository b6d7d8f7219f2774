//! Writing the journal: one batch is on its way to the disk while the next gathers, so all groups share an fsync.

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    ops::Range,
    sync::Arc,
};

use sb_host::{Disk, Host, Lane};
use sb_protocol::Name;
use sb_replica::{Runway, record};

use super::{
    Span,
    format::{Change, Owner, Record},
};
use crate::{
    Sizes,
    job::{self, Finished},
};

/// One file of the journal.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Segment {
    pub(crate) number: u64,
    /// It keeps a command that imitates a record from being taken for one. No damage reaches it in the file's name.
    pub(crate) salt: u32,
}

impl Segment {
    pub(super) fn file(self) -> String {
        format!("journal-{:010}-{:08x}", self.number, self.salt)
    }

    pub(super) fn from_file(file: &str) -> Option<Self> {
        let (number, salt) = file.strip_prefix("journal-")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, salt: u32::from_str_radix(salt, 16).ok()? })
    }
}

/// A change, and where its record lies.
#[derive(Debug)]
pub(crate) struct Placed {
    pub(crate) group: Name,
    pub(crate) change: Change,
    pub(super) segment: Segment,
    pub(super) bytes: Range<u64>,
}

/// A batch that is durable.
pub(crate) struct Written {
    segment: Segment,
    end: u64,
    file_bytes: u64,
    runway: Runway,
    changes: Vec<Placed>,
}

/// The journal of a running archive.
pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    owner: Owner,
    sizes: Sizes,
    runway: Runway,
    /// The length of each file.
    segments: BTreeMap<Segment, u64>,
    /// Where the records of the last one end. `None` at first: a process writes only to segments that it has begun.
    end: Option<u64>,
    /// Those that are no longer needed, oldest first, and are kept to be written over. An fsync then has no file to lengthen.
    spares: VecDeque<Segment>,
    /// No segment below this number becomes one. It may have a sector that cannot be read, and so not be written in part.
    first_sound: u64,
    gathered: Vec<(Name, Change)>,
    gathered_bytes: u64,
    writing_since_ms: Option<u64>,
    /// Batches are numbered from 1.
    durable: u64,
    last_fsync_ms: u64,
}

impl Journal {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        owner: Owner,
        sizes: Sizes,
        segments: BTreeMap<Segment, u64>,
    ) -> Self {
        Self {
            disk,
            owner,
            sizes,
            runway: Runway::new(sizes.runway_bytes),
            first_sound: segments.last_key_value().map_or(0, |(last, _)| last.number + 1),
            segments,
            end: None,
            spares: VecDeque::new(),
            gathered: Vec::new(),
            gathered_bytes: 0,
            writing_since_ms: None,
            durable: 0,
            last_fsync_ms: 0,
        }
    }

    /// Returns the batch with which the change will be durable.
    pub(crate) fn push(&mut self, group: Name, change: Change) -> u64 {
        if let Change::Append { run, .. } | Change::Patch { run, .. } = &change {
            self.gathered_bytes += run.bytes();
        }
        self.gathered.push((group, change));
        self.durable + u64::from(self.writing_since_ms.is_some()) + 1
    }

    pub(crate) fn is_durable(&self, batch: u64) -> bool {
        batch <= self.durable
    }

    /// Whether so much waits for the disk that no more entries may be taken.
    pub(crate) fn is_full(&self) -> bool {
        self.gathered_bytes >= self.sizes.unwritten_bytes
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.segments.values().sum()
    }

    /// How long the last batch took, or the present one has taken if that is longer.
    pub(crate) fn fsync_ms(&self, now_ms: u64) -> u64 {
        self.last_fsync_ms.max(self.writing_since_ms.map_or(0, |since_ms| now_ms.saturating_sub(since_ms)))
    }

    /// Sends what has gathered to the disk, unless a batch is on its way.
    ///
    /// A new segment begins with what `restate` gives: each group's fence and end. So an older segment is needed
    /// only for its entries.
    pub(crate) fn write(&mut self, host: &mut dyn Host, restate: impl FnOnce() -> Vec<(Name, Change)>) {
        if self.gathered.is_empty() || self.writing_since_ms.is_some() {
            return;
        }
        let (changes, runway) = (mem::take(&mut self.gathered), self.runway);
        let batch = match (self.segments.last_key_value(), self.end) {
            (Some((&segment, &file_bytes)), Some(at)) if at < self.sizes.segment_bytes => {
                Batch { segment, owner: None, spare: None, at, file_bytes, runway, changes }
            }
            (last, _) => {
                let number = last.map_or(0, |(last, _)| last.number + 1);
                let segment = Segment { number, salt: host.random() as u32 };
                let changes = restate().into_iter().chain(changes).collect();
                let spare = self.spares.pop_front();
                let file_bytes = spare.and_then(|spare| self.segments.remove(&spare)).unwrap_or(0);
                Batch { spare, file_bytes, runway, ..Batch::first(segment, self.owner.clone(), changes) }
            }
        };
        (self.gathered_bytes, self.writing_since_ms) = (0, Some(host.uptime_ms()));
        let disk = self.disk.clone();
        job::spawn(host, Lane::Log, move || Ok(Finished::Written(batch.write(&*disk)?)));
    }

    /// Notes that the batch on its way has arrived, and returns its changes.
    pub(crate) fn written(&mut self, host: &mut dyn Host, written: Written) -> Vec<Placed> {
        self.last_fsync_ms = host.uptime_ms() - self.writing_since_ms.take().expect("a batch was on its way");
        host.observe("fsync_ms", self.last_fsync_ms);
        self.segments.insert(written.segment, written.file_bytes);
        (self.end, self.durable, self.runway) = (Some(written.end), self.durable + 1, written.runway);
        written.changes
    }

    /// Learns that these `spans` could not be read.
    pub(crate) fn distrust(&mut self, spans: &[Span]) {
        self.first_sound = spans.iter().map(|span| span.segment.number + 1).fold(self.first_sound, u64::max);
        self.spares.retain(|spare| spare.number >= self.first_sound);
    }

    /// Gives up the segments that hold no entry which is still kept. The last stays for its fences and ends.
    ///
    /// They come free in bursts of up to half of those in use, so that many are kept as spares.
    pub(crate) fn remove_unused(&mut self, host: &mut dyn Host, is_used: impl Fn(&Segment) -> bool) {
        let Some((&last, _)) = self.segments.last_key_value() else { return };
        let (used, unused): (Vec<Segment>, Vec<Segment>) =
            self.segments.keys().partition(|&&it| it == last || is_used(&it));
        let spares = unused.iter().rev().take_while(|it| it.number >= self.first_sound).take(used.len() / 2);
        let (unwanted, spares) = unused.split_at(unused.len() - spares.count());
        self.spares = spares.iter().copied().collect();
        for &segment in unwanted {
            self.segments.remove(&segment);
            let disk = self.disk.clone();
            job::spawn(host, Lane::Store, move || disk.remove(&segment.file()).map(|()| Finished::Tidied));
        }
    }
}

/// Changes that are written and synced together.
pub(crate) struct Batch {
    segment: Segment,
    /// Present if the batch begins its segment.
    owner: Option<Owner>,
    /// The file to begin it in. The new salt makes what that holds unreadable.
    spare: Option<Segment>,
    at: u64,
    file_bytes: u64,
    runway: Runway,
    changes: Vec<(Name, Change)>,
}

impl Batch {
    pub(crate) fn first(segment: Segment, owner: Owner, changes: Vec<(Name, Change)>) -> Self {
        Self {
            segment,
            owner: Some(owner),
            spare: None,
            at: 0,
            file_bytes: 0,
            runway: Runway::default(),
            changes,
        }
    }

    /// Blocks.
    pub(crate) fn write(self, disk: &dyn Disk) -> io::Result<Written> {
        let Self { segment, owner, spare, at, file_bytes, mut runway, changes } = self;
        let (file, mut buffer) = (segment.file(), Vec::new());
        if let Some(owner) = owner {
            record::append(&mut buffer, segment.salt, &Record::<Change>::Owner(owner));
        }
        let count = changes.len();
        let place = |((group, change), number)| {
            let (start, ends_batch) = (at + buffer.len() as u64, number == count);
            record::append(
                &mut buffer,
                segment.salt,
                &Record::Change { batch_at: at, ends_batch, group, change: &change },
            );
            Placed { group, change, segment, bytes: start..at + buffer.len() as u64 }
        };
        let changes = changes.into_iter().zip(1..).map(place).collect();
        let end = at + buffer.len() as u64;
        if let Some(zeros) = runway.ahead_of(end - at, file_bytes - at) {
            buffer.resize(zeros as usize, 0);
        }
        if let Some(spare) = spare {
            disk.rename(&spare.file(), &file)?;
            disk.sync_directory()?;
        }
        disk.write(&file, at, &buffer)?;
        disk.sync(&file)?;
        if at == 0 && spare.is_none() {
            disk.sync_directory()?;
        }
        Ok(Written { segment, end, file_bytes: file_bytes.max(at + buffer.len() as u64), runway, changes })
    }
}
