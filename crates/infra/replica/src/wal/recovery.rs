//! Reading the log back after a start.

use sb_host::{Disk, Fatal};

use super::{Record, Segment, Summary, marker::Owner, record};
use crate::{ReplicaConfig, log::Salvage};

/// What the segments hold.
#[derive(Debug, Default)]
pub(crate) struct Recovered {
    /// The newest summary that is not part of a torn batch.
    pub(crate) summary: Summary,
    /// Every sound entry, also those that were later replaced.
    pub(crate) entries: Salvage,
    /// How many of them came before the last receipt. The rest may not be durable: if their fsync failed
    /// they can still be read, and no later fsync writes them.
    pub(crate) receipted: u64,
    pub(crate) segments: Vec<Segment>,
    /// Whether bytes that had been synced were found altered, or any could not be read.
    pub(crate) is_damaged: bool,
}

/// Reads every segment. Blocks, so it runs in a job.
pub(crate) fn recover(disk: &dyn Disk, config: &ReplicaConfig) -> Result<Recovered, Fatal> {
    let owner = Owner::of(config);
    let (mut recovered, mut is_end_unreadable) = (Recovered::default(), false);
    for (file, bytes) in disk.list()? {
        let Some(mut segment) = Segment::from_file(&file, bytes) else { continue };
        // A killed process may have left writes that can be read but are not durable.
        disk.sync(&file)?;
        let mut contents = vec![0; bytes as usize];
        let unreadable_at = disk.salvage(&file, 0, &mut contents)?;
        segment.has_unreadable_sector = unreadable_at.is_some();
        is_end_unreadable = (is_end_unreadable || segment.has_unreadable_sector)
            && !has_receipt(&contents[unreadable_at.unwrap_or(0) as usize..], segment.salt);
        recovered.is_damaged |= segment.has_unreadable_sector;
        recovered.read_segment(segment, &contents, &owner)?;
    }
    disk.sync_directory()?;
    // What looks like a torn batch may then be one that was acknowledged.
    recovered.summary.evidence.has_forgotten |= is_end_unreadable;
    Ok(recovered)
}

fn has_receipt(bytes: &[u8], salt: u32) -> bool {
    record::scan(bytes, salt).flatten().any(|record| matches!(record, Record::Receipt(_)))
}

impl Recovered {
    fn read_segment(&mut self, mut segment: Segment, contents: &[u8], owner: &Owner) -> Result<(), Fatal> {
        let mut is_batch_whole = true;
        for record in record::scan(contents, segment.salt) {
            match record {
                None => is_batch_whole = false,
                Some(Record::Owner(found)) => owner.check(&found)?,
                Some(Record::Entry(entry)) => {
                    segment.highest_index = segment.highest_index.max(entry.position.index);
                    self.entries.insert(entry);
                }
                Some(Record::Summary(summary)) if is_batch_whole => self.summary = summary,
                Some(Record::Summary(_)) => {}
                Some(Record::Receipt(summary)) => {
                    self.summary = summary;
                    self.receipted = self.entries.insertions();
                    self.is_damaged |= !is_batch_whole;
                    is_batch_whole = true;
                }
            }
        }
        self.segments.push(segment);
        Ok(())
    }
}
