//! Taking a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sb_archive::restore::{Source, Unrestorable};
use sb_host::HistoryObject;
use sb_node::OperatorFolder;
use sb_node::deploy::Setup;
use sb_protocol::{Hash, Name, NodeId, wire};
use tokio::runtime::Handle;

use crate::claim::Claim;
use crate::copy::{Copied, Copy};
use crate::format::{ClaimId, GroupBackup, Manifest, ManifestId};
use crate::live::LiveArchive;
use crate::old_history::{Brought, OldHistory};
use crate::repository::Repository;
use crate::series::{self, Listed};
use crate::workers::Workers;
use crate::writer::Writer;
use crate::{Credentials, Location, OwnersShare, Summary, folder};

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
    /// Those of the backups of other series, which stay until the operator removes them.
    pub other_series: Vec<u64>,
}

/// A later backup must never push out one of the same network that holds more.
#[derive(Debug, thiserror::Error)]
#[error(
    "the archives hold less of {group} than backup {number} does, so that backup stays the newest. If they were put \
     back in time, restore from it"
)]
struct Behind {
    group: Name,
    number: u64,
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
    let setup = Setup::read(operator)?;
    let (file, authority) = (setup.file()?, setup.authority()?);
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
            let (claim, manifests) = Claim::take(&repository, authority)?;
            let (number, (listed, unreadable)) =
                (claim.id.number, Listed::read_readable(&repository, &manifests));
            let base = listed.iter().rfind(|it| !it.is_foreign(authority)).cloned();
            let last = base.as_ref().or(listed.last());
            let is_ours = last.is_none_or(|it| it.manifest.first_builder == file.network.builders[0].id());
            ensure!(is_ours, "{location} holds the backups of another network");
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
                claim,
                base,
                listed,
                unreadable,
                earlier: manifests,
            };
            if let Some(taken) = backup.take(|id| connect(id, runtime.handle()))? {
                return Ok(taken);
            }
        }
        bail!("other backups to {location} keep overtaking this one")
    })
}

struct Backup<'a> {
    operator: &'a OperatorFolder,
    repository: &'a Repository,
    writer: Writer<'a>,
    claim: Claim<'a>,
    /// The backup that it builds on: its own network's newest.
    base: Option<Listed>,
    history: &'a OldHistory<'a>,
    keep: u64,
    /// The backups that there were when it began.
    earlier: Vec<ManifestId>,
    /// Those of them that are intact.
    listed: Vec<Listed>,
    /// Those that could not be read. They may hold more than this one, so they stay, and do not count towards `keep`.
    unreadable: Vec<ManifestId>,
}

/// A backup whose groups' objects are written.
struct Written {
    setup: Setup,
    groups: BTreeMap<Name, GroupBackup>,
    summary: Summary,
    old_history: Vec<HistoryObject>,
    /// The series that it goes on with, or else the earlier backups that it extends.
    series: Result<u64, Vec<ManifestId>>,
}

impl Backup<'_> {
    /// Takes it and removes what it outdates, or returns `None` if another backup has overtaken it. One that lacks old
    /// history is kept for its state, but is an error.
    fn take<S: Source>(mut self, connect: impl Fn(NodeId) -> S) -> Result<Option<Taken>> {
        let (mut tries, built_on) = (0, self.base.as_ref().map(|it| it.id));
        let Written { setup, groups, summary, old_history, series } = loop {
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
        let (repository, ClaimId { number, authority, .. }) = (self.repository, self.claim.id);
        let (series, followed) = series.map_or_else(|followed| (number, followed), |it| (it, Vec::new()));
        let own = series::own(&self.earlier, &self.listed, authority);
        let mut with_this = [&own[..], &[ManifestId { number, series, checksum: Hash::default() }]].concat();
        with_this.retain(|id| !self.unreadable.contains(id));
        let mut outdated = series::outdated(&with_this, series, self.keep);
        let brought = self.history.bring(&old_history, &outdated);
        // A restore excuses only what this very backup has found to be lost.
        let setup =
            setup.with_lost_history(brought.as_ref().map(|it| it.lost.clone()).unwrap_or_default())?;
        let first_builder = setup.file()?.network.builders[0].id();
        let manifest = Manifest { first_builder, setup: self.writer.write(&wire::encode(&setup))?, groups };
        let id = repository.write_manifest(number, series, &manifest)?;
        followed.iter().try_for_each(|earlier| repository.note_followed(series, earlier.place()))?;
        self.writer.settle_damage()?;
        let is_overtaken = self.is_overtaken(id, &manifest, built_on)?;
        let Brought { written_bytes, lost, spared } =
            brought.with_context(|| format!("backup {number} is incomplete, so all older ones stay"))?;
        if is_overtaken {
            return Ok(None);
        }
        outdated.retain(|id| !spared.contains(id));
        let pruned = repository.prune(&self.claim, &outdated);
        let pruned = pruned.and_then(|()| self.history.prune(&self.claim, id, &old_history));
        pruned.with_context(|| format!("backup {number} is complete, but older ones stay"))?;
        let bytes =
            BTreeMap::from_iter(manifest.objects().map(|object| (object.id, object.bytes))).values().sum();
        let others = self.earlier.iter().filter(|id| id.series != series || !own.contains(id));
        Ok(Some(Taken {
            number,
            summary,
            bytes,
            written_bytes: self.writer.written_bytes() + written_bytes,
            old_objects: old_history.len(),
            lost_objects: lost.len(),
            spared: spared.iter().map(|id| id.number).collect(),
            other_series: others.map(|id| id.number).collect(),
        }))
    }

    /// Whether its objects may have been pruned, in which case its manifest is removed. Or whether its network now has
    /// a backup with a lower number that holds more, which this one would hide.
    fn is_overtaken(
        &self,
        id: ManifestId,
        manifest: &Manifest,
        built_on: Option<ManifestId>,
    ) -> Result<bool> {
        let (repository, manifests) = (self.repository, self.repository.manifests()?);
        let mut late = manifests.clone();
        late.retain(|other| other.number != id.number && !self.earlier.contains(other));
        let listed = Listed::read_all(repository, &late)?;
        let own = series::own(&late, &listed, self.claim.id.authority);
        // Release 0.4.0 prunes without regard to claims.
        let lacks_objects = || {
            let objects = repository.objects()?;
            anyhow::Ok(manifest.objects().any(|object| !objects.contains_key(&object.id)))
        };
        if own.iter().any(|other| other.number > id.number)
            || built_on.is_some_and(|base| !manifests.contains(&base))
            || !self.claim.stands()?
            || !late.is_empty() && lacks_objects()?
        {
            return repository.remove(id.path()).map(|()| true);
        }
        let is_hidden = |&other| {
            listed.iter().find(|it| it.id == other).is_none_or(|it| manifest.is_behind(&it.manifest))
        };
        Ok(own.iter().any(is_hidden))
    }

    /// `None` if the logs turn out not to extend those of the base, which is then given up.
    fn write_objects<S: Source>(&mut self, connect: impl Fn(NodeId) -> S) -> Result<Option<Written>> {
        let setup = Setup::read(self.operator)?;
        setup.check()?;
        let (file, base) = (&setup.file()?, self.base.as_ref().map(|base| &base.manifest));
        setup.check_opening_files(|| base.map_or(Ok(None), |it| series::read_setup(self.repository, it)))?;
        let sources = &Vec::from_iter(file.archives.nodes().map(connect));
        let shares = &OwnersShare::kept_by(self.operator, file);
        let Copied { cut, groups, old_history } =
            Copy { file, sources, shares, base, writer: &self.writer }.run()?;
        if let Some(base) = &self.base
            && let Some(group) = base.manifest.group_beyond(&cut)
        {
            bail!(Behind { group, number: base.id.number });
        }
        if let Some(base) = self.base.as_ref().filter(|it| !it.manifest.is_extended_by(&cut)) {
            let number = base.id.number;
            tracing::warn!("the logs do not go on from those of backup {number}, so this is a full backup");
            self.base = None;
            self.writer.forget_pieces();
            return Ok(None);
        }
        let series = self
            .base
            .as_ref()
            .and_then(|base| series::continued(&self.listed, base, self.claim.id.authority));
        let extended = self.listed.iter().filter(|it| it.manifest.is_extended_by(&cut));
        let series = series.ok_or_else(|| extended.map(|it| it.id).collect());
        Ok(Some(Written { setup, groups, summary: Summary::of(&cut), old_history, series }))
    }
}
