//! Keeps the tails, the notes and the fences on disk. One write is under way at a time, and takes all that has gathered.
//!
//! A write that finds the disk full is taken back. A later one writes the same bytes to the same place, with any more after them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, mem,
    sync::Arc,
};

use sb_group::{KeptTail, SignedMark};
use sb_host::{Disk, Fatal, Host, Lane};
use sb_protocol::{Name, NodeId};

use super::format::{Extent, Inventory, Record, Summary, is_lack_of_room};
use crate::{GatewayConfig, gateway::Finished};

/// A segment is closed at this size. It is dropped whole, and is one page for a recovery.
const SEGMENT_BYTES: u64 = 1 << 20;
/// It is also closed when it has the marks of so many leads, which are kept in memory.
const SEGMENT_LEADS: usize = 1024;
/// See [`Journal::is_behind`].
const MAX_GATHERED_BYTES: u64 = 8 << 20;
/// So many are looked at, and perhaps removed, at a time. A long tail must hold up neither the thread nor the next write.
const SWEPT_SEGMENTS: usize = 1024;

/// Counts the writes since the start.
pub(super) type WriteNumber = u64;

struct Segment {
    /// With what is still being written.
    extent: Extent,
    durable_bytes: u64,
    /// The latest of each ledger's each lead.
    marks: BTreeMap<(Name, u64), SignedMark>,
    /// Whether it was found so at the start.
    is_damaged: bool,
}

impl Segment {
    fn new(extent: Extent) -> Self {
        Self { extent, durable_bytes: extent.bytes, marks: BTreeMap::new(), is_damaged: false }
    }

    fn marks_of(&self, ledger: Name) -> impl Iterator<Item = &SignedMark> {
        self.marks.range((ledger, 0)..=(ledger, u64::MAX)).map(|(_, mark)| mark)
    }

    fn add(&mut self, &Record { ledger, mark, .. }: &Record) {
        self.marks.entry((ledger, mark.lead())).and_modify(|it| *it = it.later(mark)).or_insert(mark);
    }
}

/// What the write under way has taken.
struct Write {
    records: Vec<Record>,
    dropped: Vec<Extent>,
    /// The number of the segment that was open when it began.
    open_number: u64,
}

pub(super) struct Journal {
    pub(super) disk: Arc<dyn Disk>,
    summary: Summary,
    has_new_summary: bool,
    segments: VecDeque<Segment>,
    /// The number of the segment to write to. Those of earlier runs may have torn ends, and are left as they are.
    open_number: u64,
    /// What that was at the start.
    first_own_number: u64,
    /// The next sweep begins at the segment of this number.
    sweep_from: u64,
    /// The size of all segments, with what is still being written.
    bytes: u64,
    gathered: Vec<Record>,
    dropped: Vec<Extent>,
    writing: Option<Write>,
    begun: WriteNumber,
    durable: WriteNumber,
    /// The last write that had been begun at the last sweep.
    swept: WriteNumber,
    /// Whether the last write has found the disk full...
    is_out_of_room: bool,
    /// ...and the next is not due yet.
    is_resting: bool,
}

impl Journal {
    /// Blocks. Also returns how far it has each ledger's tail.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        config: &GatewayConfig,
    ) -> Result<(Self, BTreeMap<Name, KeptTail>), Fatal> {
        let (network, gateway) = (config.network.name, config.number);
        let blank = || Summary {
            network,
            gateway,
            fences: BTreeMap::new(),
            complete_after: BTreeMap::new(),
            inventory: Some(Inventory::default()),
        };
        let mut summary = Summary::read(&*disk)?.unwrap_or_else(blank);
        if (summary.network, summary.gateway) != (network, gateway) {
            let (owner, me) = (NodeId::gateway(summary.gateway), NodeId::gateway(gateway));
            return Err(Fatal::Mismatch(format!(
                "the data directory belongs to {owner} of the network {}, not to {me} of {network}",
                summary.network
            )));
        }
        // A rehearsal may have had the same name, but not the same keys.
        let is_unknown = |group| config.network.group_id(group).is_none();
        summary.fences.retain(|&group, it| is_unknown(group) || it.is_signed_by(&config.network, group));
        summary.complete_after.retain(|&ledger, it| it.is_signed_by(&config.network, ledger));
        let (mut segments, mut last_stretches, mut is_damaged) = (VecDeque::new(), BTreeMap::new(), false);
        // The ledgers whose last stretch has damage after it.
        let mut broken = BTreeSet::new();
        for extent in Extent::list(&*disk, summary.inventory.as_ref())? {
            let mut segment = Segment::new(extent);
            for record in extent.read(&*disk)? {
                let Some(record) = record else {
                    (is_damaged, segment.is_damaged) = (true, true);
                    broken.extend(last_stretches.keys().copied());
                    continue;
                };
                segment.add(&record);
                let is_followed =
                    |last: &Record| !broken.contains(&last.ledger) || last.is_joined_by(&record);
                if record.is_stretch() && last_stretches.get(&record.ledger).map_or(!is_damaged, is_followed)
                {
                    broken.remove(&record.ledger);
                    last_stretches.insert(record.ledger, record);
                }
            }
            segments.push_back(segment);
        }
        // The last run may have died before its last write was durable, and this one will answer by it.
        match segments.back().iter().try_for_each(|it| it.extent.sync(&*disk)) {
            // The tails are then fetched anew.
            Err(error) if is_lack_of_room(&error) => last_stretches.clear(),
            synced => synced?,
        }
        if is_damaged {
            summary.complete_after.clear();
        }
        let kept = |it: &Record| Some((it.ledger, it.kept()?));
        let is_own = |it: &&Record| it.mark.may_be_signed_by(&config.network, it.ledger);
        let open_number = segments.back().map_or(0, |it| it.extent.number + 1);
        let journal = Self {
            disk,
            summary,
            // The last run may have died before it had made the summary durable.
            has_new_summary: true,
            open_number,
            first_own_number: open_number,
            sweep_from: 0,
            bytes: segments.iter().map(|it| it.extent.bytes).sum(),
            segments,
            gathered: Vec::new(),
            dropped: Vec::new(),
            writing: None,
            begun: 0,
            durable: 0,
            swept: 0,
            is_out_of_room: false,
            is_resting: false,
        };
        Ok((journal, last_stretches.values().filter(is_own).filter_map(kept).collect()))
    }

    pub(super) fn summary(&self) -> &Summary {
        &self.summary
    }

    pub(super) fn change_summary(&mut self) -> &mut Summary {
        self.has_new_summary = true;
        &mut self.summary
    }

    pub(super) fn append(&mut self, record: Record) {
        self.gathered.push(record);
    }

    pub(super) fn gathered_bytes(&self) -> u64 {
        self.gathered.iter().map(|it| it.body.len() as u64).sum()
    }

    /// Whether so much waits for the disk that no more is to be fetched.
    pub(super) fn is_behind(&self) -> bool {
        self.gathered_bytes() > MAX_GATHERED_BYTES
    }

    pub(super) fn is_out_of_room(&self) -> bool {
        self.is_out_of_room
    }

    /// Lets a write that has found the disk full be repeated.
    pub(super) fn try_again(&mut self) {
        self.is_resting = false;
    }

    /// The write after which all that it has been given so far is durable.
    pub(super) fn covering_write(&self) -> WriteNumber {
        self.begun + u64::from(self.has_new_summary || !self.gathered.is_empty())
    }

    pub(super) fn is_durable(&self, write: WriteNumber) -> bool {
        write <= self.durable
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn durable_bytes(&self) -> u64 {
        self.bytes - self.segments.back().map_or(0, |it| it.extent.bytes - it.durable_bytes)
    }

    fn place_of(&self, number: u64) -> usize {
        self.segments.partition_point(|it| it.extent.number < number)
    }

    /// The latest marks in each segment, oldest first.
    pub(super) fn marks(&self) -> impl Iterator<Item = (Name, SignedMark)> {
        self.segments.iter().flat_map(|it| &it.marks).map(|(&(ledger, _), &mark)| (ledger, mark))
    }

    /// What is durable of the segments that may have records of `ledger`, from the number `from` on.
    pub(super) fn extents_of(&self, ledger: Name, from: u64) -> impl Iterator<Item = Extent> {
        let has_notes = move |it: &&Segment| it.is_damaged || it.marks_of(ledger).next().is_some();
        let segments = self.segments.range(self.place_of(from)..).filter(has_notes);
        segments.map(|it| Extent { bytes: it.durable_bytes, ..it.extent })
    }

    /// The number of the last segment up to which another gateway, which has `kept` so much, lacks nothing of `ledger`.
    pub(super) fn last_segment_within(&self, ledger: Name, kept: KeptTail) -> Option<u64> {
        let is_within = |it: &&Segment| {
            it.marks.get(&(ledger, kept.mark.lead())).is_some_and(|mark| mark.position().index <= kept.index)
        };
        // A late answer's note may have an earlier mark than the stretches before it.
        let is_beyond = |it: &&Segment| it.marks_of(ledger).any(|mark| mark.position().index > kept.index);
        self.segments
            .iter()
            .take_while(|it| !is_beyond(it))
            .filter(is_within)
            .last()
            .map(|it| it.extent.number)
    }

    /// Forgets the archived marks of the next segments in turn, and drops each that has no other. The open one stays while
    /// it is in use, since a write that begins another takes four fsyncs in place of one.
    pub(super) fn drop_archived(&mut self, is_archived: impl Fn(Name, &SignedMark) -> bool) {
        let first = self.place_of(self.sweep_from);
        self.sweep_from = self.segments.get(first + SWEPT_SEGMENTS).map_or(0, |it| it.extent.number);
        for segment in self.segments.range_mut(first..).take(SWEPT_SEGMENTS) {
            segment.marks.retain(|&(ledger, _), mark| !is_archived(ledger, mark));
        }
        // Damage stays as long as any later segment that was found with it, which would otherwise seem to follow no gap.
        let found = self.segments.iter().filter(|it| it.extent.number < self.first_own_number);
        let last_found = found.rev().find(|it| !it.marks.is_empty()).map(|it| it.extent.number);
        let has_written = mem::replace(&mut self.swept, self.begun) < self.begun && !self.is_out_of_room;
        // So does any that a write is appending to, which may have to be taken back.
        let appended = self.writing.as_ref().filter(|it| !it.records.is_empty()).map(|it| it.open_number);
        let in_use = appended.or(has_written.then_some(self.open_number));
        self.segments.retain(|segment| {
            let is_needed = !segment.marks.is_empty()
                || Some(segment.extent.number) == in_use
                || segment.is_damaged && Some(segment.extent.number) < last_found;
            if !is_needed {
                self.bytes -= segment.extent.bytes;
                self.dropped.push(segment.extent);
                self.open_number = self.open_number.max(segment.extent.number + 1);
            }
            is_needed
        });
    }

    /// Begins a write, if there is anything to write and the last one is over.
    pub(super) fn advance(&mut self, host: &mut dyn Host) {
        let has_work = self.covering_write() > self.begun || !self.dropped.is_empty();
        if self.writing.is_some() || self.is_resting || !has_work {
            return;
        }
        self.begun += 1;
        let changes_files = !self.dropped.is_empty() || !self.gathered.is_empty() && !self.has_open_segment();
        self.has_new_summary |= self.summary.inventory.is_none() || changes_files;
        if self.has_new_summary {
            let sizes = self.segments.iter().map(|it| (it.extent.number, it.durable_bytes));
            self.summary.inventory = Some(Inventory { sizes: sizes.collect(), next: self.open_number });
        }
        let (records, open_number) = (mem::take(&mut self.gathered), self.open_number);
        let appended = (!records.is_empty()).then(|| self.place(&records));
        let summary = mem::take(&mut self.has_new_summary).then(|| self.summary.clone());
        let (disk, dropped) = (self.disk.clone(), mem::take(&mut self.dropped));
        self.writing = Some(Write { records, dropped: dropped.clone(), open_number });
        // The summary goes first, since it may admit that a segment is missing. But if it finds no room, only dropping
        // them may make any. A start before the next write then takes them for lost, and vouches for less than it could.
        let write = move || -> io::Result<()> {
            let summarized = summary.iter().try_for_each(|it| it.write(&*disk));
            if summarized.as_ref().err().is_none_or(is_lack_of_room) {
                dropped.iter().try_for_each(|it| it.remove(&*disk))?;
            }
            summarized?;
            appended.iter().try_for_each(|(after, bytes)| after.append(&*disk, bytes))
        };
        host.spawn(Lane::Log, Box::new(move || Box::new(Finished::Written(write()))));
    }

    fn has_open_segment(&self) -> bool {
        self.segments.back().is_some_and(|it| it.extent.number == self.open_number)
    }

    /// Gives `records` a place. Returns what they are to follow, and their bytes.
    fn place(&mut self, records: &[Record]) -> (Extent, Vec<u8>) {
        if !self.has_open_segment() {
            self.segments.push_back(Segment::new(Extent { number: self.open_number, bytes: 0 }));
        }
        let segment = self.segments.back_mut().expect("there is an open one");
        let (after, bytes) = (segment.extent, segment.extent.encode(records));
        records.iter().for_each(|it| segment.add(it));
        segment.extent.bytes += bytes.len() as u64;
        self.bytes += bytes.len() as u64;
        self.open_number +=
            u64::from(segment.extent.bytes >= SEGMENT_BYTES || segment.marks.len() >= SEGMENT_LEADS);
        (after, bytes)
    }

    /// Takes the `result` of the write that was under way. Any failure but a lack of room is returned.
    pub(super) fn written(&mut self, result: io::Result<()>) -> io::Result<()> {
        let write = self.writing.take().expect("one was under way");
        match result {
            Ok(()) => {
                (self.durable, self.is_out_of_room) = (self.begun, false);
                self.segments.back_mut().into_iter().for_each(|last| last.durable_bytes = last.extent.bytes);
            }
            Err(error) if is_lack_of_room(&error) => {
                if !self.is_out_of_room {
                    tracing::warn!(%error, "until it has room, the gateway tells only what the archives have");
                }
                (self.is_out_of_room, self.is_resting) = (true, true);
                self.take_back(write);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn take_back(&mut self, Write { records, dropped, open_number }: Write) {
        if !records.is_empty() {
            self.bytes = self.durable_bytes();
            let segment = self.segments.back_mut().expect("no sweep drops it during the write");
            (segment.extent.bytes, self.open_number) = (segment.durable_bytes, open_number);
            self.segments.pop_back_if(|it| it.durable_bytes == 0);
        }
        self.gathered.splice(..0, records);
        self.dropped.extend(dropped);
        self.has_new_summary = true;
    }
}
