//! One task's piece of the record.

use std::{io, mem, ops::Range, path::PathBuf};

use sb_audit::{Call, Record, Seen};
use tokio::task::JoinSet;

use super::supply::Ready;

/// A record that may go to disk does so in pieces of about this many entries.
const PIECE_ENTRIES: usize = 200_000;

pub(super) struct Recorder {
    record: Record,
    entries: usize,
    spill_to: Option<PathBuf>,
    spilled: JoinSet<io::Result<Record>>,
}

impl Recorder {
    pub(super) fn new(spill_to: Option<PathBuf>) -> Self {
        Self { record: Record::default(), entries: 0, spill_to, spilled: JoinSet::new() }
    }

    pub(super) fn sent(&mut self, ready: &Ready, now_us: u64) {
        self.record.sent_encoded(ready.id, now_us / 1000, ready.flaw, ready.signed);
        self.count_entry();
    }

    /// Writes down a call that lasted for `span_us`, rounded outwards.
    pub(super) fn call(&mut self, gateway: usize, span_us: Range<u64>, seen: Seen) {
        let (asked_ms, answered_ms) = (span_us.start / 1000, span_us.end.div_ceil(1000));
        self.record.call(&Call { gateway: gateway as u16, asked_ms, answered_ms, seen });
        self.count_entry();
    }

    pub(super) async fn finish(mut self) -> io::Result<Record> {
        while let Some(piece) = self.spilled.join_next().await {
            self.record.merge(piece??);
        }
        Ok(self.record)
    }

    fn count_entry(&mut self) {
        self.entries += 1;
        if self.entries.is_multiple_of(PIECE_ENTRIES)
            && let Some(directory) = self.spill_to.clone()
        {
            let mut piece = mem::take(&mut self.record);
            self.spilled.spawn_blocking(move || piece.save(&directory).map(|()| piece));
        }
    }
}
