//! Writing one backup's objects, without those that are there already.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use rayon::prelude::*;
use sb_protocol::{Hash, Name};
use sb_store::StreamId;

use crate::format::{Manifest, Object, ObjectId, Piece, checksum};
use crate::repository::Repository;

/// Orders pieces by where they end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PieceKey {
    group: Name,
    stream: StreamId,
    end: u64,
}

pub(crate) struct Writer<'a> {
    repository: &'a Repository,
    number: u64,
    /// The objects that it may refer to, by their contents.
    objects: Mutex<BTreeMap<Hash, Object>>,
    pieces: Mutex<BTreeMap<PieceKey, Piece>>,
    /// Those of earlier backups that are missing, damaged or unreadable.
    damaged: Vec<Object>,
    written_bytes: AtomicU64,
}

impl<'a> Writer<'a> {
    /// For the backup with this `number`. It may refer to the objects of `base`, and to those that a killed try
    /// has left. With `verify` it first reads them all, and else it goes by their lengths.
    pub(crate) fn new(
        repository: &'a Repository,
        number: u64,
        base: Option<&Manifest>,
        verify: bool,
    ) -> Result<Self> {
        let listed = repository.objects()?;
        let left =
            listed.iter().filter(|(id, _)| id.number == number).map(|(&id, &bytes)| Object { id, bytes });
        let is_intact = |object: Object| match listed.get(&object.id) == Some(&object.bytes) {
            true if verify => {
                repository.is_intact(object).inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or(false)
            }
            is_listed => is_listed,
        };
        let candidates = Vec::from_iter(base.into_iter().flat_map(Manifest::objects).chain(left));
        let verdicts: Vec<bool> = candidates.par_iter().map(|&object| is_intact(object)).collect();
        let (mut objects, mut damaged) = (BTreeMap::new(), Vec::new());
        for (object, is_intact) in candidates.into_iter().zip(verdicts) {
            match is_intact {
                true => _ = objects.entry(object.id.checksum).or_insert(object),
                false => {
                    tracing::warn!(
                        "{} is missing or damaged, so this backup does without it",
                        object.id.path()
                    );
                    damaged.push(object);
                }
            }
        }
        let mut pieces = BTreeMap::new();
        for (&group, backup) in base.iter().flat_map(|base| &base.groups) {
            for piece in &backup.pieces {
                let object = objects.get(&piece.object.id.checksum);
                let key = PieceKey { group, stream: piece.stream, end: piece.frames.end };
                pieces.extend(object.map(|&object| (key, Piece { object, ..piece.clone() })));
            }
        }
        Ok(Self {
            repository,
            number,
            objects: objects.into(),
            pieces: pieces.into(),
            damaged,
            written_bytes: 0.into(),
        })
    }

    pub(crate) fn write(&self, contents: &[u8]) -> Result<Object> {
        let id = ObjectId { number: self.number, checksum: checksum(contents) };
        if let Some(&object) = lock(&self.objects).get(&id.checksum) {
            return Ok(object);
        }
        let object = self.repository.write(id, contents)?;
        // Another thread may have written the same meanwhile.
        if lock(&self.objects).insert(id.checksum, object).is_none() {
            self.written_bytes.fetch_add(object.bytes, Relaxed);
        }
        Ok(object)
    }

    /// A piece that ends with `frames`. They are fetched only if no such piece is known.
    pub(crate) fn write_piece(
        &self,
        group: Name,
        stream: StreamId,
        frames: Range<u64>,
        fetch: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Piece> {
        let key = PieceKey { group, stream, end: frames.end };
        if let Some(known) = lock(&self.pieces).get(&key).filter(|known| known.frames.start <= frames.start) {
            return Ok(known.clone());
        }
        let piece = Piece { stream, frames, object: self.write(&fetch()?)? };
        lock(&self.pieces).insert(key, piece.clone());
        Ok(piece)
    }

    /// Mends each damaged object whose contents it has, and removes the others. A backup that overlaps this one may
    /// name them still, and those that build on it would go on trusting them.
    pub(crate) fn settle_damage(&self) -> Result<()> {
        self.damaged.par_iter().try_for_each(|&damaged| {
            let sound = lock(&self.objects).get(&damaged.id.checksum).copied();
            match sound.and_then(|sound| self.repository.read(sound).ok()) {
                Some(contents) => self.repository.write(damaged.id, &contents).map(drop),
                // One bad read is no reason to remove it, and nor is any number of failed ones.
                None if self.repository.is_intact(damaged).unwrap_or(true) => Ok(()),
                None => self.repository.remove(damaged.id.path()),
            }
        })
    }

    /// For a backup of another history, in which the same places hold other frames.
    pub(crate) fn forget_pieces(&self) {
        lock(&self.pieces).clear();
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the command")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workers::Workers;
    use crate::{Credentials, Location};

    #[test]
    fn an_object_that_cannot_be_read_is_written_again_or_else_left_alone() {
        let (folder, workers) = (tempfile::tempdir().unwrap(), Workers::start().unwrap());
        let location = Location::Folder(folder.path().into());
        let repository =
            Repository::open(&location, Credentials::Environment, workers.runtime.handle()).unwrap();
        let begin = || Writer::new(&repository, 1, None, true).unwrap();
        let objects = [b"again", b"other"].map(|contents| begin().write(contents).unwrap());
        let files = objects.map(|it| folder.path().join(it.id.path()));
        for file in &files {
            // Reading it fails even for root, since it is shorter than it says.
            std::fs::remove_file(file).unwrap();
            std::os::unix::fs::symlink("/sys/devices/system/cpu/online", file).unwrap();
        }

        let writer = begin();
        let written = writer.write(b"again").unwrap();
        writer.settle_damage().unwrap();

        assert_eq!(repository.read(written).unwrap(), &b"again"[..]);
        assert!(files[1].exists());
    }
}
