//! Group commit: one batch is on its way to the disk while the next one gathers.

use std::{collections::VecDeque, io, mem, sync::Arc};

use sb_host::{Disk, Host, Lane};

use super::{Record, Runway, Segment, Summary, marker::Owner, record};
use crate::{
    ReplicaConfig,
    consensus::Durable,
    job,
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
    durable: Durable,
}

/// Appends to the log's segments, and removes those that are no longer needed.
pub(crate) struct Writer {
    disk: Arc<dyn Disk>,
    owner: Owner,
    segment_bytes: u64,
    runway: Runway,
    /// Oldest first. Once a batch is durable, the last is the one being filled.
    segments: VecDeque<Segment>,
    /// Segments that are no longer needed, oldest first, kept to be written over. An fsync then has no file to lengthen.
    spares: VecDeque<Segment>,
    /// Enough for the log between two checkpoints, since that is given up at once.
    max_spares: usize,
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
            spares: VecDeque::new(),
            max_spares: config.checkpoint_after_bytes.div_ceil(config.segment_bytes) as usize,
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
        let spare = self.spares.pop_front_if(|_| segment.bytes == 0);
        let (entries, runway) = (mem::take(&mut self.gathered), self.runway);
        let replaced = if mem::take(&mut self.is_starting_over) {
            self.spares.drain(..).chain(self.segments.drain(..)).collect()
        } else {
            VecDeque::new()
        };
        let batch = Batch { segment, owner, spare, replaced, runway, entries, summary };
        self.is_gathering = false;
        self.writing_since_ms = Some(host.uptime_ms());
        let disk = self.disk.clone();
        job::spawn(host, Lane::Log, move || Ok(LogNews::Written(batch.write(&*disk)?)));
    }

    /// Notes that the batch on its way has arrived. Returns how far the disk has come.
    pub(crate) fn written(&mut self, host: &mut dyn Host, written: Written) -> Durable {
        let took_ms = host.uptime_ms() - self.writing_since_ms.take().expect("a batch was on its way");
        host.observe("fsync_ms", took_ms);
        self.fsyncs_ms.push(took_ms);
        (self.durable, self.runway) = (self.durable + 1, written.runway);
        self.segments.pop_back_if(|open| open.number == written.segment.number);
        self.segments.push_back(written.segment);
        written.durable
    }

    /// Removes the oldest segments if they hold no entry after `index`.
    pub(crate) fn remove_up_to(&mut self, host: &mut dyn Host, index: u64) {
        // The newest summary is in the last segment only after this incarnation's first batch.
        while self.durable > 0
            && self.segments.len() > 1
            && let Some(segment) = self.segments.pop_front_if(|oldest| oldest.highest_index <= index)
        {
            let unwanted = if segment.has_unreadable_sector {
                Some(segment)
            } else {
                self.spares.push_back(segment);
                (self.spares.len() > self.max_spares).then(|| self.spares.pop_front()).flatten()
            };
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
        Ok(Written { segment, runway, durable: Durable { term: summary.term, last: summary.last } })
    }
}

#[cfg(test)]
mod tests {
    use sb_host::{MemoryDisk, MemoryHost};
    use sb_protocol::{Name, NodeId};

    use super::*;
    use crate::{Payload, wal::recover};

    struct Log {
        disk: Arc<MemoryDisk>,
        config: ReplicaConfig,
        host: MemoryHost,
        writer: Writer,
    }

    impl Log {
        /// With one entry in each of six segments, of which it has given up five. It may keep three of those.
        fn with_spares() -> Self {
            let (name, disk) = (Name::new("cash"), Arc::new(MemoryDisk::new()));
            let tiny = ReplicaConfig::tiny(NodeId { group: name, number: 0 }, vec![0], name);
            let config = ReplicaConfig { checkpoint_after_bytes: 3 * tiny.segment_bytes, ..tiny };
            let writer = Writer::new(disk.clone(), &config);
            let mut log = Self { disk, config, host: MemoryHost::new(0), writer };
            (1..=6).for_each(|index| log.write(index));
            log.writer.remove_up_to(&mut log.host, 5);
            log.host.jobs.drain(..).for_each(|(_, job)| drop(job()));
            log
        }

        fn write(&mut self, index: u64) {
            let (position, bytes) = (Position { term: 1, index }, self.config.segment_bytes as usize);
            self.writer.append(Entry {
                position,
                previous_term: 1,
                payload: Payload::Command(vec![1; bytes].into()),
            });
            self.writer.write(&mut self.host, Summary { last: position, ..Summary::default() });
            let (_, job) = self.host.jobs.pop_back().unwrap();
            let news = job::take(&mut Some(job())).unwrap();
            let Some(LogNews::Written(written)) = news else { panic!("it was a batch") };
            self.writer.written(&mut self.host, written);
        }

        /// The last index that a start would find in each file.
        fn files(&self) -> Vec<u64> {
            recover(&*self.disk, &self.config).unwrap().segments.iter().map(|it| it.highest_index).collect()
        }
    }

    #[test]
    fn the_segments_of_one_checkpoint_are_written_over_before_another_file_is_made() {
        let mut log = Log::with_spares();
        assert_eq!(log.files(), [3, 4, 5, 6]);
        (7..=10).for_each(|index| log.write(index));
        assert_eq!(log.files(), [6, 7, 8, 9, 10]);
    }

    #[test]
    fn no_spare_keeps_entries_of_a_history_that_is_given_up() {
        let mut log = Log::with_spares();
        log.writer.start_over();
        log.write(1);
        assert_eq!(log.files(), [1]);
    }
}
