//! All that is durable of one group.

use sb_replica::{
    Entry, Mark, Position,
    archive::{Holding, Run},
};
use sb_store::{FrameRange, Manifest};

use super::{Change, CheckpointFile, Grant, Hole, Span, Stored, heard::HeardLog, journal::Placed, log::Log};

/// It changes only as records become durable, or are read back after a start.
#[derive(Debug, Default)]
pub(crate) struct Kept {
    pub(crate) grant: Grant,
    pub(crate) series: u64,
    pub(crate) log: Log,
    /// Oldest first. The log begins at the first.
    pub(crate) checkpoints: Vec<Stored>,
    /// No restore needs anything before the checkpoint at this index. What is older stays only while it is being read,
    /// and is not repaired, or two archives that lack the same would keep asking each other for it.
    pub(crate) needed_from: u64,
    /// The checkpoint of a series whose first record is on its way to the disk.
    pub(crate) next_first: Option<Stored>,
    pub(crate) heard: HeardLog,
    /// How much of the journal the log has taken since the last checkpoint came.
    pub(crate) grown_bytes: u64,
    /// The entry of the last restore in the log. The checkpoints know of earlier ones.
    restored_at: Position,
    /// Likewise, the leads that an override has called forged.
    forged: Vec<u64>,
}

impl Kept {
    pub(crate) fn apply(&mut self, placed: Placed, span_bytes: u64) {
        let Placed { change, segment, bytes, .. } = placed;
        match change {
            Change::Fence(grant) => self.grant = grant,
            Change::Append { series, run } => {
                if series != self.series {
                    let first = self.next_first.take();
                    *self = Self { grant: self.grant, series, ..Self::default() };
                    first.into_iter().for_each(|first| self.add_checkpoint(first));
                }
                self.heard.cut_back(run.after.index());
                run.entries.iter().for_each(|entry| self.note(entry));
                self.grown_bytes += bytes.end - bytes.start;
                self.log.append(Span::of(&run, segment, bytes), run.end, span_bytes);
            }
            Change::Patch { series, run } if series == self.series => {
                run.entries.iter().for_each(|entry| self.note(entry));
                self.log.patch(Span::of(&run, segment, bytes), &run);
            }
            Change::Patch { .. } => {}
        }
    }

    fn note(&mut self, entry: &Entry) {
        entry.payload.heard().iter().for_each(|heard| self.heard.push(entry.position.index, heard));
        if let Some(generation) = entry.payload.generation() {
            self.forged.extend(&generation.forged);
            if generation.is_restore {
                self.restored_at = self.restored_at.max(entry.position);
            }
        }
    }

    /// Whether `mark` shows no loss even if the log lacks it: the operator has called it forged, or a restore has given
    /// it up.
    pub(crate) fn disowns(&self, mark: &Mark) -> bool {
        self.forged.contains(&mark.lead)
            || mark.progress.position < self.restored_at
            || self.newest().and_then(|it| it.checkpoint.as_ref()).is_some_and(|it| it.disowns(mark))
    }

    /// The changes that bring an empty journal to the same fence and end.
    pub(crate) fn restate(&self) -> impl Iterator<Item = Change> + use<> {
        let run = self.log.end.map(|end| Run { after: end.end, entries: Vec::new(), end });
        let series = self.series;
        [Change::Fence(self.grant)].into_iter().chain(run.map(|run| Change::Append { series, run }))
    }

    /// Adds the newest checkpoint. It replaces a damaged one at the same index.
    pub(crate) fn add_checkpoint(&mut self, stored: Stored) {
        let index = stored.file.index;
        stored.checkpoint.iter().flat_map(|it| it.heard()).for_each(|heard| self.heard.push(index, heard));
        self.checkpoints.pop_if(|last| last.file.index == index);
        self.checkpoints.push(stored);
        self.grown_bytes = 0;
    }

    /// Drops so many of the oldest checkpoints, and the log before those that are left.
    pub(crate) fn drop_checkpoints(&mut self, count: usize) {
        self.checkpoints.drain(..count);
        self.log.drop_up_to(self.holding().first);
    }

    /// Drops the log and its checkpoints. The series stays, so that the next one is told from it.
    pub(crate) fn drop_log(&mut self) {
        *self = Self { grant: self.grant, series: self.series, ..Self::default() };
    }

    /// The newest checkpoint whose manifest is intact.
    pub(crate) fn newest(&self) -> Option<&Stored> {
        self.checkpoints.iter().rfind(|stored| stored.checkpoint.is_some())
    }

    pub(crate) fn holding(&self) -> Holding {
        let index = |stored: Option<&Stored>| stored.map_or(0, |it| it.file.index);
        let (first, checkpoint) = (index(self.checkpoints.first()), index(self.newest()));
        Holding {
            fence: self.grant.fence,
            end: self.log.end,
            first,
            checkpoint,
            is_unsure: self.grant.is_unsure,
            awaits_first_log: self.grant.awaits_first_log,
        }
    }

    /// What another archive can copy. A checkpoint that a hole follows is left out if a later one makes it needless,
    /// since the other might wait for ever for entries that damage has taken from every log.
    pub(crate) fn holding_for_peers(&self) -> Holding {
        let (holding, unbroken_from) = (self.holding(), self.holes().last().map_or(0, |it| it.up_to.index()));
        let first = self.checkpoints.iter().map(|it| it.file.index).find(|&index| index >= unbroken_from);
        Holding { first: first.unwrap_or(holding.first), ..holding }
    }

    /// The log may not be cut back beyond this index, since frames on the disk follow from the entries up to it.
    pub(crate) fn floor(&self) -> u64 {
        self.checkpoints.last().map_or(0, |stored| stored.file.index)
    }

    /// Notes that someone reads the log from `index` on. Returns the last checkpoint before that.
    pub(crate) fn use_at(&mut self, index: u64, now_ms: u64) -> Option<CheckpointFile> {
        let stored = self.checkpoints.iter_mut().rfind(|stored| stored.file.index <= index)?;
        stored.used_at_ms = now_ms;
        Some(stored.file)
    }

    /// The place of the newest checkpoint that needs some of `range`, and that part.
    pub(crate) fn needs(&self, range: FrameRange) -> Option<(usize, FrameRange)> {
        self.parts_of(range).next()
    }

    /// The intact manifests that are needed, and whose frames are in `store`, from the newest back.
    pub(crate) fn manifests_in(&self, store: u64) -> impl Iterator<Item = &Manifest> {
        let needed = self.checkpoints.iter().rev().filter(|it| it.file.index >= self.needed_from);
        let stored = self.next_first.iter().chain(needed);
        stored
            .filter(move |it| it.file.store == store)
            .filter_map(|it| Some(&it.checkpoint.as_ref()?.manifest))
    }

    /// Notes that someone reads `range`. Returns its store, and as much from its start as a checkpoint vouches for.
    pub(crate) fn use_frames(&mut self, range: FrameRange, now_ms: u64) -> Option<(u64, FrameRange)> {
        let (place, part) = self.parts_of(range).find(|(_, part)| range.begins_with(*part))?;
        self.checkpoints[place].used_at_ms = now_ms;
        Some((self.checkpoints[place].file.store, part))
    }

    fn parts_of(&self, range: FrameRange) -> impl Iterator<Item = (usize, FrameRange)> {
        let checkpoints = self.checkpoints.iter().enumerate().rev();
        checkpoints
            .filter_map(move |(place, it)| Some((place, it.checkpoint.as_ref()?.manifest.needs(range)?)))
    }

    pub(crate) fn holes(&self) -> impl Iterator<Item = Hole> {
        self.log.holes(self.holding().first)
    }
}
