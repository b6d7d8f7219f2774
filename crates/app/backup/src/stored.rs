//! Reading a backup back, and checking it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use sb_archive::restore::{Cut, GroupLog};
use sb_node::deploy::Setup;
use sb_protocol::{Name, Network, wire};
use sb_replica::Checkpoint;
use sb_store::{Catalog, FrameRange, Manifest as Checkpointed};

use crate::format::{GroupBackup, Manifest, ManifestId, Piece};
use crate::needed;
use crate::repository::{Damage, Repository};

pub(crate) type Frames = Vec<(FrameRange, Bytes)>;

/// Takes checked frames of a group.
pub(crate) type FrameSink<'a> = dyn Fn(Name, &Frames) -> Result<()> + Sync + 'a;

pub(crate) struct Stored {
    pub(crate) repository: Arc<Repository>,
    manifest: Manifest,
    pub(crate) id: ManifestId,
    /// What is said if it turns out to be damaged.
    refusal: String,
}

impl Stored {
    /// Reads all of one backup but for its frames.
    pub(crate) fn read(
        repository: &Arc<Repository>,
        id: ManifestId,
        refusal: String,
    ) -> Result<(Self, Setup, Cut)> {
        let manifest = repository.read_manifest(id)?;
        let stored = Self { repository: repository.clone(), manifest, id, refusal };
        stored.read_logs().map(|(setup, cut)| (stored, setup, cut))
    }

    pub(crate) fn catalog(&self, cut: &Cut) -> Result<Catalog> {
        needed::old_history(cut, |group, range| {
            self.read_range(group, range, &cut.groups[&group].log.checkpoint().manifest)
        })
    }

    fn read_logs(&self) -> Result<(Setup, Cut)> {
        let listed = self.repository.objects()?;
        if let Some(missing) = self.manifest.objects().find(|object| !listed.contains_key(&object.id)) {
            return Err(Damage::Missing(missing.id.path()).into());
        }
        let setup: Setup = wire::decode(&self.repository.read(self.manifest.setup)?)?;
        let file = setup.file()?;
        let logs = self.manifest.groups.par_iter().map(|(&group, backup)| {
            let mut log =
                self.read_log(group, backup, &file.network).with_context(|| format!("the log of {group}"))?;
            if file.is_owned(group) {
                (log.last_kept, log.is_dormant) = (backup.end.index(), file.awaits_consent(group));
            }
            Ok((group, log))
        });
        let logs = logs.collect::<Result<BTreeMap<_, _>>>()?;
        let manifests =
            BTreeMap::from_iter(logs.iter().map(|(&group, log)| (group, log.checkpoint().manifest.clone())));
        // Damage is reported later, when all the frames are read.
        let frames = |group, range| self.read_range(group, range, &manifests[&group]).ok();
        Ok((setup, Cut::of(logs, &file.known(), frames)?))
    }

    fn read_range(&self, group: Name, range: FrameRange, manifest: &Checkpointed) -> Result<Bytes> {
        let has_some =
            |piece: &&Piece| manifest.ranges(piece.stream, piece.frames.clone()).any(|it| it.overlaps(range));
        let mut frames = Vec::new();
        for piece in self.manifest.groups[&group].pieces.iter().filter(has_some) {
            for (part, bytes) in self.read_piece(piece, manifest).context(self.refusal.clone())? {
                frames.extend_from_slice(part.pick(&bytes, range));
            }
        }
        ensure!(range.is_whole(&frames), "{}: it lacks {range} of {group}", self.refusal);
        Ok(frames.into())
    }

    fn read_log(&self, group: Name, backup: &GroupBackup, network: &Network) -> Result<GroupLog> {
        let checkpoint = Checkpoint::new(Checkpointed::decode(&self.repository.read(backup.checkpoint)?)?)?;
        let mut log =
            GroupLog::new(group, network.keyring(group).context("there is no such group")?, checkpoint);
        log.fence = backup.fence;
        for run in &backup.runs {
            let pushed = log.push(wire::decode(&self.repository.read(run.object)?)?);
            pushed.map_err(|problem| anyhow!("the entries up to {}: {problem}", run.last))?;
        }
        Ok(log)
    }

    pub(crate) fn read_frames(&self, cut: &Cut, sink: &FrameSink) -> Result<()> {
        let pieces =
            self.manifest.groups.iter().flat_map(|(&group, it)| it.pieces.iter().map(move |it| (group, it)));
        Vec::from_iter(pieces).into_par_iter().with_max_len(1).try_for_each(|(group, piece)| {
            let frames = self.read_piece(piece, &cut.groups[&group].log.checkpoint().manifest);
            sink(group, &frames.with_context(|| format!("{}: the state of {group}", self.refusal))?)
        })
    }

    /// Those frames of `piece` that the checkpoint needs. An earlier backup may have needed earlier ones.
    fn read_piece(
        &self,
        Piece { stream, frames, object }: &Piece,
        manifest: &Checkpointed,
    ) -> Result<Frames> {
        let first = frames.start.max(manifest.frames(*stream).start);
        let ranges = Vec::from_iter(manifest.ranges(*stream, first..frames.end));
        let mut bytes = self.repository.read(*object)?;
        let mut bytes =
            bytes.split_off(bytes.len().saturating_sub(ranges.iter().map(|range| range.bytes()).sum()));
        let frames = ranges.into_iter().map(|range| {
            let frames = bytes.split_to(range.bytes().min(bytes.len()));
            ensure!(range.is_whole(&frames), "{} does not hold {range}", object.id.path());
            Ok((range, frames))
        });
        frames.collect()
    }
}
