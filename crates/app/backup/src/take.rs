//! Taking a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sb_archive::restore::{Cut, Source, Unrestorable};
use sb_host::HistoryObject;
use sb_node::OperatorFolder;
use sb_node::deploy::Setup;
use sb_protocol::{Hash, Name, NodeId, wire};
use tokio::runtime::Handle;

use crate::copy::{Copied, Copy};
use crate::format::{GroupBackup, Manifest, ManifestId};
use crate::live::LiveArchive;
use crate::old_history::{Brought, OldHistory};
use crate::repository::{Damage, Repository, outdated};
use crate::workers::Workers;
use crate::writer::Writer;
use crate::{Credentials, Location, Summary, folder};

/// Archives move on while they are read, so a try may fail. The next keeps what it has written.
const MAX_TRIES: u32 = 4;
const RETRY_GAP: Duration = Duration::from_millis(300);

/// How a backup is taken.
#[derive(Debug, Clone, Copy)]
pub struct BackupOptions {
    /// How many of the newest backups stay. At least 2.
    pub keep: u64,
    /// Whether all old history is read and checked, and not only what has moved of late.
    pub verify: bool,
    /// For an S3-compatible store.
    pub credentials: Credentials,
}

/// A backup that is complete and durable.
#[derive(Debug, Clone)]
pub struct Taken {
    /// Its number at its location.
    pub number: u64,
    /// The cut that it holds.
    pub summary: Summary,
    /// The size of all its objects.
    pub bytes: u64,
    /// How much had to be written for it.
    pub written_bytes: u64,
    /// How many objects of old history it needs.
    pub old_objects: usize,
    /// How many of those it does without, because a restore has given them up.
    pub lost_objects: usize,
    /// The numbers of the backups that stay because they may have the last copy of that history.
    pub spared: Vec<u64>,
}

/// A later backup must never push out one that holds more.
#[derive(Debug, thiserror::Error)]
#[error(
    "the archives hold less of {group} than backup {number} does, so that backup stays the newest. If they were put \
     back in time, restore from it. If this network was restored from something older, give it another destination"
)]
struct Behind {
    group: Name,
    number: u64,
}

/// The backup that a new one builds on.
struct Base {
    id: ManifestId,
    manifest: Manifest,
}

/// Backs up the running network of `operator`.
pub fn take(operator: &OperatorFolder, location: &Location, options: BackupOptions) -> Result<Taken> {
    let admin = operator.admin()?;
    take_from(operator, location, options, |id, runtime| LiveArchive::new(id, &admin, runtime))
}

/// The same, from the archives that `connect` gives for each try.
pub fn take_from<S: Source>(
    operator: &OperatorFolder,
    location: &Location,
    options: BackupOptions,
    connect: impl Fn(NodeId, &Handle) -> S + Sync,
) -> Result<Taken> {
    let file = Setup::read(operator)?.file()?;
    ensure!(
        !file.archives.is_empty(),
        "this network has no archives to back up: run `superbuilder admin add-archives`"
    );
    location.create(&folder::PARTS).with_context(|| format!("cannot create {location}"))?;
    let Workers { runtime, pool } = Workers::start()?;
    let location = &location.clone().in_format(file.format_number());
    let repository = Arc::new(Repository::open(location, options.credentials, runtime.handle())?);
    pool.install(|| {
        for round in 0..MAX_TRIES {
            let manifests = repository.manifests()?;
            let base = newest_intact(&repository, &manifests)?;
            let is_ours =
                base.as_ref().is_none_or(|it| it.manifest.network_key == file.network.builders[0].key);
            ensure!(is_ours, "{location} holds the backups of another network");
            let number = manifests.last().map_or(1, |last| last.number + 1);
            // The first round settles all damage. Reading everything again would only get it overtaken again.
            let options = BackupOptions { verify: options.verify && round == 0, ..options };
            let history = OldHistory::new(operator, &repository, options);
            let writer = Writer::new(&repository, number, base.as_ref().map(|it| &it.manifest), round == 0)?;
            let backup = Backup {
                operator,
                repository: &repository,
                history: &history,
                keep: options.keep,
                writer,
                number,
                base,
                earlier: manifests,
            };
            if let Some(taken) = backup.take(|id| connect(id, runtime.handle()))? {
                return Ok(taken);
            }
        }
        bail!("other backups to {location} keep overtaking this one")
    })
}

fn newest_intact(repository: &Repository, manifests: &[ManifestId]) -> Result<Option<Base>> {
    for &id in manifests.iter().rev() {
        match repository.read_manifest(id) {
            Ok(manifest) => return Ok(Some(Base { id, manifest })),
            Err(error) => {
                let damage = error.downcast::<Damage>()?;
                tracing::warn!("{damage}, so this backup does not build on it");
            }
        }
    }
    Ok(None)
}

struct Backup<'a> {
    operator: &'a OperatorFolder,
    repository: &'a Repository,
    writer: Writer<'a>,
    number: u64,
    base: Option<Base>,
    history: &'a OldHistory<'a>,
    keep: u64,
    /// The backups that there were when it began.
    earlier: Vec<ManifestId>,
}

/// A backup whose groups' objects are written.
struct Written {
    setup: Setup,
    groups: BTreeMap<Name, GroupBackup>,
    summary: Summary,
    old_history: Vec<HistoryObject>,
}

impl Backup<'_> {
    /// Takes it and removes what it outdates, or returns `None` if another backup has overtaken it. One that lacks old
    /// history is kept for its state, but is an error.
    fn take<S: Source>(mut self, connect: impl Fn(NodeId) -> S) -> Result<Option<Taken>> {
        let mut tries = 0;
        let Written { setup, groups, summary, old_history } = loop {
            tries += 1;
            match self.write_objects(&connect) {
                Ok(Some(written)) => break written,
                Ok(None) => {}
                Err(error) if tries < MAX_TRIES && (error.is::<Unrestorable>() || error.is::<Behind>()) => {
                    tracing::debug!("trying again: {error}");
                    std::thread::sleep(RETRY_GAP);
                }
                Err(error) => return Err(error),
            }
        };
        let Self { repository, number, .. } = self;
        let series = self.base.as_ref().map_or(number, |base| base.id.series);
        let with_this =
            [&self.earlier[..], &[ManifestId { number, series, checksum: Hash::default() }]].concat();
        let brought = self.history.bring(&old_history, &outdated(&with_this, self.keep));
        // A restore excuses only what this very backup has found to be lost.
        let setup =
            setup.with_lost_history(brought.as_ref().map(|it| it.lost.clone()).unwrap_or_default())?;
        let network_key = setup.file()?.network.builders[0].key;
        let manifest = Manifest { network_key, setup: self.writer.write(&wire::encode(&setup))?, groups };
        let id = repository.write_manifest(number, series, &manifest)?;
        self.writer.settle_damage()?;
        let is_overtaken = self.is_overtaken(id, &manifest)?;
        let Brought { written_bytes, lost, spared } =
            brought.with_context(|| format!("backup {number} is incomplete, so all older ones stay"))?;
        if is_overtaken {
            return Ok(None);
        }
        let pruned = repository.prune(self.keep, &spared).and_then(|()| self.history.prune(id, &old_history));
        pruned.with_context(|| format!("backup {number} is complete, but older ones stay"))?;
        let bytes =
            BTreeMap::from_iter(manifest.objects().map(|object| (object.id, object.bytes))).values().sum();
        Ok(Some(Taken {
            number,
            summary,
            bytes,
            written_bytes: self.writer.written_bytes() + written_bytes,
            old_objects: old_history.len(),
            lost_objects: lost.len(),
            spared: spared.iter().map(|id| id.number).collect(),
        }))
    }

    fn setup_of_base(&self) -> Result<Option<Setup>> {
        match self.base.as_ref().map(|base| self.repository.read(base.manifest.setup)) {
            Some(Ok(bytes)) => Ok(Some(wire::decode(&bytes)?)),
            Some(Err(error)) if !error.is::<Damage>() => Err(error),
            _ => Ok(None),
        }
    }

    /// Whether there is now a backup with a higher number, which may have removed the objects of this one, or one with
    /// a lower number that holds more, which this one would hide.
    fn is_overtaken(&self, id: ManifestId, manifest: &Manifest) -> Result<bool> {
        let (repository, manifests) = (self.repository, self.repository.manifests()?);
        if manifests.last().is_some_and(|newest| newest.number > id.number) {
            let listed = repository.objects()?;
            if manifest.objects().any(|object| !listed.contains_key(&object.id)) {
                repository.remove(id.path())?;
            }
            return Ok(true);
        }
        let mut late =
            manifests.iter().filter(|other| other.number < id.number && !self.earlier.contains(other));
        Ok(late
            .any(|&other| repository.read_manifest(other).map_or(true, |other| manifest.is_behind(&other))))
    }

    /// `None` if the logs turn out not to extend those of the base, which is then given up.
    fn write_objects<S: Source>(&mut self, connect: impl Fn(NodeId) -> S) -> Result<Option<Written>> {
        let setup = Setup::read(self.operator)?;
        setup.check()?;
        setup.check_opening_files(|| self.setup_of_base())?;
        let (file, base) = (&setup.file()?, self.base.as_ref().map(|base| &base.manifest));
        let sources = &Vec::from_iter(file.archives.nodes().map(connect));
        let Copied { cut, groups, old_history } = Copy { file, sources, base, writer: &self.writer }.run()?;
        if let Some(base) = &self.base
            && !base.is_extended_by(&cut)?
        {
            tracing::warn!(
                "the logs do not go on from those of backup {}, so this is a full backup. That one stays until you remove {}",
                base.id.number,
                base.id.path()
            );
            self.base = None;
            self.writer.forget_pieces();
            return Ok(None);
        }
        Ok(Some(Written { setup, groups, summary: Summary::of(&cut), old_history }))
    }
}

impl Base {
    fn is_extended_by(&self, cut: &Cut) -> Result<bool, Behind> {
        let mut is_extended = true;
        for (&group, earlier) in &self.manifest.groups {
            let Some(kept) = cut.groups.get(&group) else { continue };
            let history = kept.log.history_to(kept.index);
            // A group that was withdrawn may have left its name to another.
            if kept.log.key() == earlier.key && history.end().rank() < earlier.end.rank() {
                return Err(Behind { group, number: self.id.number });
            }
            is_extended &= earlier.mark.is_none_or(|mark| history.contains(&mark));
        }
        Ok(is_extended)
    }
}
