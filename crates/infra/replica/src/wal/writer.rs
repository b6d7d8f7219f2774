//! Group commit: one batch is on its way to the disk while the next one gathers.

use std::{collections::VecDeque, io, mem, sync::Arc};

use sb_host::{Disk, Host, Lane};

use super::{Record, Runway, Segment, Summary, marker::Owner, record};
use crate::{
    ReplicaConfig, job,
    log::{Entry, Position},
    samples::Samples,
};

/// What one of the writer's jobs has done.
pub(crate) enum LogNews {
    /// A batch is durable.
    Written(Written),
    /// A segment has been removed.
    Tidied,
}

/// Batches are numbered from 1 in each incarnation.
pub(crate) type BatchNumber = u64;

/// A batch is durable.
#[derive(Debug)]
pub(crate) struct Written {
    /// The segment as the batch left it.
    segment: Segment,
    runway: Runway,
    last: Position,
}

/// Appends to the log's segments, and removes those that are no longer needed.
pub(crate) struct Writer {
    disk: Arc<dyn Disk>,
    owner: Owner,
    segment_bytes: u64,
    runway: Runway,
    /// Oldest first. Once a batch is durable, the last is the one being filled.
    segments: VecDeque<Segment>,
    /// A segment that is no longer needed, kept to be written over.
    spare: Option<Segment>,
    gathered: Vec<Entry>,
    /// Whether the next batch is to replace all the segments.
    is_starting_over: bool,
    is_gathering: bool,
    writing_since_ms: Option<u64>,
    durable: BatchNumber,
    fsyncs_ms: Samples<3>,
}

impl Writer {
    pub(crate) fn new(disk: Arc<dyn Disk>, config: &ReplicaConfig) -> Self {
        Self {
            disk,
            owner: Owner::of(config),
            segment_bytes: config.segment_bytes,
            runway: Runway::new(config.runway_bytes as u64),
            segments: VecDeque::new(),
            spare: None,
            gathered: Vec::new(),
            is_starting_over: false,
            is_gathering: false,
            writing_since_ms: None,
            durable: 0,
            fsyncs_ms: Samples::default(),
        }
    }

    /// Takes over the segments of earlier incarnations. They may end torn, so none is written to.
    pub(crate) fn inherit(&mut self, segments: Vec<Segment>) {
        self.segments = segments.into();
    }

    pub(crate) fn append(&mut self, entry: Entry) {
        self.gathered.push(entry);
        self.is_gathering = true;
    }

    /// Asks for a batch even if no entry comes, for the sake of its summary.
    pub(crate) fn summarize(&mut self) {
        self.is_gathering = true;
    }

    /// Gives up all entries so far. They are of another history, whose positions later entries may use again.
    pub(crate) fn start_over(&mut self) {
        self.gathered.clear();
        (self.is_starting_over, self.is_gathering) = (true, true);
    }

    /// The batch with which all that has been asked for so far will be durable.
    pub(crate) fn latest(&self) -> BatchNumber {
        self.durable + u64::from(self.writing_since_ms.is_some()) + u64::from(self.is_gathering)
    }

    pub(crate) fn durable(&self) -> BatchNumber {
        self.durable
    }

    /// How long a batch takes of late, or has taken so far if that is longer.
    pub(crate) fn fsync_ms(&self, now_ms: u64) -> u64 {
        self.fsyncs_ms
            .least()
            .max(self.writing_since_ms.map_or(0, |since_ms| now_ms.saturating_sub(since_ms)))
    }

    /// Sends the gathered batch to the disk, unless one is on its way.
    pub(crate) fn write(&mut self, host: &mut dyn Host, summary: Summary) {
        if !self.is_gathering || self.writing_since_ms.is_some() {
            return;
        }
        let segment = match self.segments.back() {
            Some(open) if self.durable > 0 && open.bytes < self.segment_bytes && !self.is_starting_over => {
                *open
            }
            last => {
                let number = last.map_or(0, |last| last.number + 1);
                Segment { number, salt: host.random() as u32, ..Segment::default() }
            }
        };
        let owner = (segment.bytes == 0).then(|| self.owner.clone());
        let spare = self.spare.take_if(|_| segment.bytes == 0);
        let (entries, runway) = (mem::take(&mut self.gathered), self.runway);
        let replaced = if mem::take(&mut self.is_starting_over) {
            mem::take(&mut self.segments)
        } else {
            VecDeque::new()
        };
        let batch = Batch { segment, owner, spare, replaced, runway, entries, summary };
        self.is_gathering = false;
        self.writing_since_ms = Some(host.uptime_ms());
        let disk = self.disk.clone();
        job::spawn(host, Lane::Log, move || Ok(LogNews::Written(batch.write(&*disk)?)));
    }

    /// Notes that the batch on its way has arrived. Returns where the durable log ends.
    pub(crate) fn written(&mut self, host: &mut dyn Host, written: Written) -> Position {
        let took_ms = host.uptime_ms() - self.writing_since_ms.take().expect("a batch was on its way");
        host.observe("fsync_ms", took_ms);
        self.fsyncs_ms.push(took_ms);
        (self.durable, self.runway) = (self.durable + 1, written.runway);
        self.segments.pop_back_if(|open| open.number == written.segment.number);
        self.segments.push_back(written.segment);
        written.last
    }

    /// Removes the oldest segments if they hold no entry after `index`.
    pub(crate) fn remove_up_to(&mut self, host: &mut dyn Host, index: u64) {
        // The newest summary is in the last segment only after this incarnation's first batch.
        while self.durable > 0
            && self.segments.len() > 1
            && let Some(segment) = self.segments.pop_front_if(|oldest| oldest.highest_index <= index)
        {
            let unwanted =
                if segment.has_unreadable_sector { Some(segment) } else { self.spare.replace(segment) };
            let Some(segment) = unwanted else { continue };
            let disk = self.disk.clone();
            job::spawn(host, Lane::Store, move || {
                disk.remove(&segment.file())?;
                Ok(LogNews::Tidied)
            });
        }
    }
}

/// Gives a disk that has no log one of these committed `entries`. Blocks.
pub(crate) fn write_committed(
    disk: &dyn Disk,
    config: &ReplicaConfig,
    entries: Vec<Entry>,
    salt: u32,
) -> io::Result<()> {
    let last = entries.last().map_or(Position::EMPTY, |entry| entry.position);
    let summary = Summary { term: last.term, commit: last.index, last, ..Summary::default() };
    let (segment, owner) = (Segment { salt, ..Segment::default() }, Some(Owner::of(config)));
    Batch {
        segment,
        owner,
        spare: None,
        replaced: VecDeque::new(),
        runway: Runway::default(),
        entries,
        summary,
    }
    .write(disk)?;
    disk.sync(&segment.file())
}

struct Batch {
    segment: Segment,
    /// Present if the batch begins its segment.
    owner: Option<Owner>,
    /// The file to begin it in. The new salt makes what that holds unreadable.
    spare: Option<Segment>,
    /// To be removed once the batch is durable.
    replaced: VecDeque<Segment>,
    runway: Runway,
    entries: Vec<Entry>,
    summary: Summary,
}

impl Batch {
    fn write(self, disk: &dyn Disk) -> io::Result<Written> {
        let Self { mut segment, owner, spare, replaced, mut runway, entries, summary } = self;
        let (file, is_new) = (segment.file(), owner.is_some());
        let highest_index = entries.iter().map(|entry| entry.position.index).max();
        segment.highest_index = segment.highest_index.max(highest_index.unwrap_or(0));

        let mut bytes = Vec::with_capacity(entries.iter().map(Entry::bytes).sum::<u64>() as usize + 256);
        let records = owner.map(Record::Owner).into_iter().chain(entries.into_iter().map(Record::Entry));
        for record in records.chain([Record::Summary(summary)]) {
            record::append(&mut bytes, segment.salt, &record);
        }
        let receipt_at = bytes.len();
        record::append(&mut bytes, segment.salt, &Record::Receipt(summary));

        if let Some(spare) = spare {
            disk.rename(&spare.file(), &file)?;
            disk.sync_directory()?;
            segment.file_bytes = spare.file_bytes;
        }
        let end = segment.bytes + bytes.len() as u64;
        if let Some(zeros) = runway.ahead_of(bytes.len() as u64, segment.file_bytes - segment.bytes) {
            disk.write(&file, segment.bytes, &vec![0; zeros as usize])?;
            segment.file_bytes = segment.bytes + zeros;
        }
        disk.write(&file, segment.bytes, &bytes[..receipt_at])?;
        disk.sync(&file)?;
        if is_new && spare.is_none() {
            disk.sync_directory()?;
        }
        disk.write(&file, segment.bytes + receipt_at as u64, &bytes[receipt_at..])?;
        (segment.bytes, segment.file_bytes) = (end, segment.file_bytes.max(end));
        if !replaced.is_empty() {
            replaced.iter().try_for_each(|old| disk.remove(&old.file()))?;
            disk.sync_directory()?;
        }
        Ok(Written { segment, runway, last: summary.last })
    }
}
