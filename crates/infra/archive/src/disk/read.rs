//! Reading a group's entries back from the journal.

use std::io;

use sb_host::Disk;
use sb_protocol::Name;
use sb_replica::{
    Entry,
    archive::{End, Run, SignedEnd, Wanted},
    record,
};

use super::{Change, Kept, Span, format::Record};

/// The most spans that are read for one answer. A quiet group has few entries in each.
const MAX_SPANS: usize = 32;

/// A read that can be done on another thread.
pub(crate) struct Read {
    group: Name,
    series: u64,
    wanted: Wanted,
    max_bytes: u64,
    end: Option<SignedEnd>,
    spans: Vec<Span>,
}

/// What a [`Read`] found.
#[derive(Debug, Default)]
pub(crate) struct Found {
    pub(crate) run: Option<Box<Run>>,
    /// They were damaged, or have been removed since the read was planned.
    pub(crate) unreadable: Vec<Span>,
}

/// The entries that have been read so far.
#[derive(Default)]
struct Gathered {
    after: Option<End>,
    entries: Vec<Entry>,
    bytes: u64,
    /// The last end among them that the group has signed.
    signed: Option<SignedEnd>,
}

impl Kept {
    /// Plans to read about `max_bytes` of the entries of `group` at most.
    pub(crate) fn read(&self, group: Name, wanted: Wanted, max_bytes: u64) -> Read {
        let spans = self.log.spans_from(wanted.after).take(MAX_SPANS).cloned().collect();
        Read { group, series: self.series, wanted, max_bytes, end: self.log.end, spans }
    }
}

impl Read {
    /// Blocks.
    pub(crate) fn run(self, disk: &dyn Disk) -> io::Result<Found> {
        if let Some(end) = self.end.filter(|it| it.end.index() == self.wanted.after) {
            let run = Run { after: end.end, entries: Vec::new(), end };
            return Ok(Found { run: Some(run.into()), unreadable: Vec::new() });
        }
        let (mut gathered, mut read, mut unreadable) = (Gathered::default(), Vec::new(), Vec::new());
        for span in &self.spans {
            if self.is_enough(&gathered) {
                break;
            } else if self.gather(disk, span, &mut gathered)? {
                read.push(span.clone());
            } else {
                unreadable.push(span.clone());
                break;
            }
        }
        let Gathered { after: Some(after), mut entries, signed: Some(end), .. } = gathered else {
            return Ok(Found { run: None, unreadable });
        };
        entries.truncate((end.end.index() - after.index()) as usize);
        let run = Run { after, entries, end };
        Ok(match run.ends() {
            Some(_) => Found { run: Some(run.into()), unreadable },
            None => Found { run: None, unreadable: read },
        })
    }

    fn is_enough(&self, gathered: &Gathered) -> bool {
        gathered
            .signed
            .is_some_and(|it| it.end.index() >= self.wanted.up_to || gathered.bytes >= self.max_bytes)
    }

    /// Adds the wanted entries of `span`. Returns whether it holds them.
    fn gather(&self, disk: &dyn Disk, span: &Span, gathered: &mut Gathered) -> io::Result<bool> {
        let mut bytes = vec![0; (span.bytes.end - span.bytes.start) as usize];
        match disk.salvage(&span.segment.file(), span.bytes.start, &mut bytes) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                return Ok(false);
            }
            result => result?,
        };
        let mut reached = span.after.index().max(self.wanted.after);
        for record in record::scan::<Record>(&bytes, span.segment.salt).flatten() {
            let Record::Change { group, change, .. } = record else { continue };
            let (Change::Append { series, run } | Change::Patch { series, run }) = change else { continue };
            let (first, last) = (run.after.index(), run.end.end.index().min(span.end.index()));
            if (group, series) != (self.group, self.series) || !(first..=last).contains(&reached) {
                continue;
            }
            let mut entries = run.entries.into_iter();
            let skipped = entries.by_ref().take((reached - first) as usize);
            let after = skipped.fold(run.after, |end, entry| end.then(&entry));
            gathered.after.get_or_insert(after);
            for entry in entries.take((last - reached) as usize) {
                gathered.bytes += entry.bytes();
                gathered.entries.push(entry);
            }
            reached = last;
            if last == run.end.end.index() {
                gathered.signed = Some(run.end);
            }
            if last == span.end.index() || self.is_enough(gathered) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
