//! One group's checkpoint and the log after it, as its signatures bear them out.

use sb_protocol::{Keyring, Name};
use sb_replica::archive::{End, Holding, Run, Wanted};
use sb_replica::restore::History;
use sb_replica::{Checkpoint, Entry};

use super::source::damaged;
use super::{Source, Unrestorable};

/// A checkpoint, and the entries that follow it.
#[derive(Debug, Clone)]
pub struct GroupLog {
    group: Name,
    keyring: Keyring,
    pub(super) checkpoint: Checkpoint,
    /// The first may begin before the checkpoint.
    runs: Vec<Run>,
    /// The highest generation that is known to have been begun.
    pub fence: u64,
    /// The last entry that a cut may keep. An earlier restore may have given up some that the group has signed.
    pub last_kept: u64,
    /// Whether the group has not run since that restore. It has then told nobody anything, however old its log is.
    pub is_dormant: bool,
}

impl GroupLog {
    /// The log of the `group` with this `key`, with no entry yet.
    pub fn new(group: Name, keyring: Keyring, checkpoint: Checkpoint) -> Self {
        let fence = checkpoint.end().generation;
        Self { group, keyring, fence, checkpoint, runs: Vec::new(), last_kept: u64::MAX, is_dormant: false }
    }

    /// The group's.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Where it begins.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Those that reach beyond the checkpoint.
    pub fn runs(&self) -> &[Run] {
        &self.runs[self.runs.partition_point(|run| run.end.end.index() <= self.checkpoint.index())..]
    }

    /// Where it ends.
    pub fn end(&self) -> End {
        self.runs.last().map_or(self.checkpoint.end(), |run| run.end.end)
    }

    /// Appends `run`, or says why not. The first may begin before the checkpoint.
    pub fn push(&mut self, run: Run) -> Result<(), &'static str> {
        let mut ends =
            run.entries.iter().scan(run.after, |end, entry| Some(std::mem::replace(end, end.then(entry))));
        let follows =
            if self.runs.is_empty() { ends.any(|it| it == self.end()) } else { run.after == self.end() };
        if !follows || run.entries.is_empty() {
            return Err("they do not follow the entries before them");
        } else if !run.is_signed(&self.keyring) {
            return Err("they are not those that the group has signed");
        }
        self.fence = self.fence.max(run.end.end.generation);
        self.runs.push(run);
        Ok(())
    }

    /// Reads on from `source` until it has the entry at `index`. After an error, it keeps what was intact.
    pub fn read_to(&mut self, source: &impl Source, index: u64) -> Result<(), Unrestorable> {
        while let after = self.end().index()
            && after < index
        {
            let pushed = self.push(source.run(self.group, Wanted { after, up_to: index })?);
            pushed
                .map_err(|problem| damaged(source, self.group, format!("entries after {after}"), problem))?;
        }
        Ok(())
    }

    /// The same, to the end of what `source` has said that it is `holding`.
    pub fn read_all(&mut self, source: &impl Source, holding: &Holding) -> Result<(), Unrestorable> {
        self.fence = self.fence.max(holding.fence.generation);
        self.read_to(source, holding.end().unwrap_or_default().index())
    }

    /// The entries after the checkpoint, up to `index`.
    pub(super) fn entries_to(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let indexes = self.checkpoint.index() + 1..=index;
        self.runs
            .iter()
            .flat_map(|run| &run.entries)
            .filter(move |entry| indexes.contains(&entry.position.index))
    }

    /// What the log up to `index` says about itself.
    pub fn history_to(&self, index: u64) -> History {
        History::of(&self.checkpoint, self.entries_to(index))
    }
}
