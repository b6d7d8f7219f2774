//! Making a replica's disk from a checkpoint and entries that archives have kept.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sb_host::{Disk, Fatal};
use sb_store::{FrameRange, fetch};

use crate::{
    Checkpoint, Entry, Fingerprint, Generation, Mark, Membership, Position, ReplicaConfig,
    archive::End,
    fingerprint::{FINGERPRINTS, Tails},
    log::SnapshotMeta,
    wal,
};

/// A restore begins in one of the first so many terms of its generation, which leaves three times as many.
const DRAWN_TERMS: u32 = 1 << 30;

/// What a committed log says about itself.
#[derive(Debug, Clone)]
pub struct History {
    meta: SnapshotMeta,
    /// The checkpoint's.
    tails: Tails,
    /// Those of all later entries.
    fingerprints: Vec<Fingerprint>,
    /// By index, earlier ones that have been read from its frames.
    recalled: BTreeMap<u64, Fingerprint>,
}

impl History {
    /// That of `checkpoint` and the `entries` that follow it.
    pub fn of<'a>(checkpoint: &Checkpoint, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut meta = checkpoint.snapshot_meta.clone();
        let (tails, mut fingerprints) = (meta.archival.tails.clone(), Vec::new());
        for entry in entries {
            meta.position = entry.position;
            meta.lineage.extend(entry);
            meta.archival.extend(entry, meta.archival.end.then(entry));
            fingerprints.push(Fingerprint::of(&meta.archival.end));
            entry.payload.members().into_iter().for_each(|members| meta.members.clone_from(members));
        }
        Self { meta, tails, fingerprints, recalled: BTreeMap::new() }
    }

    /// Reads from the `frames` of its `checkpoint` what it takes to judge `mark`. If they cannot be had, a mark that
    /// is too old for its memory is presumed to be of its past.
    pub fn look_up(
        &mut self,
        checkpoint: &Checkpoint,
        mark: &Mark,
        mut frames: impl FnMut(FrameRange) -> Option<Bytes>,
    ) {
        let index = mark.progress.position.index;
        if !self.fingerprint_at(mark).is_known()
            && let Ok(value) = FINGERPRINTS.get(&checkpoint.manifest, index, |range| frames(range).ok_or(()))
        {
            self.recalled.insert(index, Fingerprint::stored(value));
        }
    }

    /// Where the log ends.
    pub fn end(&self) -> End {
        self.meta.archival.end
    }

    /// The mark of the last entry that a leader wrote.
    pub fn mark(&self) -> Option<Mark> {
        let mark = self.meta.lineage.mark(self.meta.members.epoch)?;
        Some(Mark { fingerprint: self.fingerprint_at(&mark), ..mark })
    }

    fn fingerprint_at(&self, mark: &Mark) -> Fingerprint {
        let age = self.end().index().checked_sub(mark.progress.position.index);
        let own = age.and_then(|age| self.fingerprints.iter().nth_back(usize::try_from(age).ok()?));
        own.or(self.recalled.get(&mark.progress.position.index))
            .copied()
            .unwrap_or_else(|| self.tails.at(mark))
    }

    fn accounts_for(&self, mark: &Mark) -> bool {
        self.meta.lineage.accounts_for(mark, 0) && !self.fingerprint_at(mark).contradicts(mark.fingerprint)
    }

    /// Whether `mark` is surely of this log's past.
    pub fn contains(&self, mark: &Mark) -> bool {
        self.accounts_for(mark) && !self.meta.lineage.is_too_old(mark)
    }

    /// The entry of its last restore, or the default if it has had none.
    pub fn restored_at(&self) -> Position {
        self.meta.archival.restored_at
    }

    /// The term that its last restore has drawn for all groups. Those of earlier releases drew none.
    fn drawn_term(&self) -> Option<u64> {
        Some(self.restored_at().term % Generation::first_term(1)).filter(|&term| term > 0)
    }

    /// How far this log must be kept for the `hearer` of `mark`. `None` if it lacks what is marked.
    ///
    /// What a restore has given up is of no account only to the groups that went back with it.
    pub fn needed_for(&self, mark: &Mark, hearer: &Self) -> Option<u64> {
        let SnapshotMeta { members, archival, .. } = &self.meta;
        let went_back_together = self.drawn_term().is_some() && self.drawn_term() == hearer.drawn_term();
        let is_disowned =
            archival.forged.contains(&mark.lead) || went_back_together && archival.disowns(mark);
        if mark.progress.epoch < members.epoch || is_disowned && !self.contains(mark) {
            return Some(0);
        }
        self.accounts_for(mark).then_some(mark.progress.position.index)
    }

    /// The entry with which these `voters`, and no earlier member, go on in the generation `number`.
    /// Two restores of one backup get the same number, so the `random` one picks a term that tells them apart.
    pub fn next_generation(
        &self,
        number: u64,
        random: u32,
        voters: BTreeSet<u16>,
        commands: Vec<Bytes>,
    ) -> Entry {
        let old = &self.meta.members;
        let retired =
            old.all().chain(old.retired.iter().copied()).filter(|it| !voters.contains(it)).collect();
        let members = Membership { voters, learners: BTreeSet::new(), retired, ..old.clone() };
        Generation { number, members, forged: Vec::new(), commands, is_restore: true }.into_entry(
            self.meta.position,
            Generation::first_term(number) + 1 + u64::from(random % DRAWN_TERMS),
        )
    }
}

/// Makes `disk`, which holds only the frames of `checkpoint`, that of a replica which has committed `entries` after
/// it. Blocks.
pub fn lay_out(
    disk: &dyn Disk,
    config: &ReplicaConfig,
    checkpoint: &Checkpoint,
    entries: Vec<Entry>,
) -> Result<(), Fatal> {
    // No command can have foreseen the hash of a log that holds it, so none can imitate a record.
    let salt = crc32fast::hash(&History::of(checkpoint, &entries).end().hash.0);
    wal::write_committed(disk, config, entries, salt)?;
    wal::claim_disk(disk, config)?;
    Ok(fetch::install(disk, &checkpoint.manifest)?)
}
