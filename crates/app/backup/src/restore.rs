//! Restoring a whole network, from a backup or from surviving archives.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use sb_archive::restore::{Catalogues, Cut, Disks, Source, Survivors};
use sb_history::{Copies, Depth, History, Lacking};
use sb_host::HistoryObject;
use sb_node::deploy::{Renewed, Setup};
use sb_node::{NetworkFile, OperatorFolder};
use sb_protocol::{Departure, Name};
use sb_store::{FrameRange, fetch};

use crate::format::GivenUp;
use crate::repository::Repository;
use crate::stopped::ArchiveFolder;
use crate::stored::{FrameSink, Stored};
use crate::workers::Workers;
use crate::{
    Choice, Credentials, Location, OutFolder, OwnersShare, Splits, Summary, given_up, leavers, needed, series,
};

/// So many ranges of an archive's frames are written with one fsync.
const RANGES_PER_WRITE: usize = 8;
const ADVICE: &str =
    "An earlier backup may have it. To restore without what is lost, add --accept-lost-history";
const IN_THE_STORES: &str = "The history store or its mirror has it, and a restore takes it from there: to go on, give --accept-data-loss";

/// A network that has been read as far as is needed to say what a restore would give up.
pub struct Restorable {
    setup: Setup,
    cut: Cut,
    origin: Origin,
    /// The ledgers that have left since the cut, and come back closed.
    returning: BTreeSet<Name>,
    /// Where the history is that had left the nodes.
    history: Copies,
    credentials: Credentials,
    workers: Workers,
}

enum Origin {
    Backup(Stored),
    /// By group.
    Archives(BTreeMap<Name, Holder>),
}

/// What has the frames of one group.
enum Holder {
    Archive(ArchiveFolder),
    Share(Box<OwnersShare>),
}

impl Holder {
    fn frames(&self, group: Name, range: FrameRange) -> Result<Bytes> {
        match self {
            Self::Archive(archive) => Ok(archive.frames(group, range)?),
            Self::Share(share) => share.frames(range),
        }
    }
}

impl Restorable {
    /// A backup at `location`.
    pub fn from_backup(location: &Location, choice: &Choice, credentials: Credentials) -> Result<Self> {
        let workers = Workers::start()?;
        let repository = Repository::open(location, credentials, workers.runtime.handle())?;
        let (stored, setup, cut) = workers.pool.install(|| choice.open(repository))?;
        let history = Copies(vec![History::new(location.clone(), credentials)]);
        Ok(Self {
            setup,
            cut,
            origin: Origin::Backup(stored),
            returning: BTreeSet::new(),
            history,
            credentials,
            workers,
        })
    }

    /// The network of `operator`, from the data directory of at least one archive of each set. Those are only read.
    pub fn from_archives(
        folders: &[&Path],
        credentials: Credentials,
        operator: impl FnOnce() -> Result<OperatorFolder>,
    ) -> Result<Self> {
        let archives: Vec<_> = folders.iter().map(|path| ArchiveFolder::open(path)).collect::<Result<_>>()?;
        let operator = operator()?;
        let setup = Setup::read(&operator)?;
        let history =
            setup.history_stores(operator.path().parent().unwrap_or(operator.path()), credentials)?;
        let (mut file, mut returning) = (setup.file()?, BTreeSet::new());
        let (shares, catalogues) = (OwnersShare::kept_by(&operator, &file), Catalogues::of(&archives));
        // A ledger that comes back can take the cut further back, and to before another one has left.
        let Survivors { cut, sources, damage } = loop {
            let spare = shares.iter().map(|(&ledger, share)| (ledger, share.log(&file))).collect();
            let survivors = Survivors::read_with(&archives, &file.known(), spare).with_context(|| {
                let sets = Vec::from_iter(file.archives.0.iter().map(|set| set.name.as_str())).join(", ");
                format!(
                    "a restore of the network {} needs an intact archive of each set ({sets})",
                    file.network.name
                )
            })?;
            let has_log = |ledger| {
                shares.contains_key(&ledger)
                    || file
                        .network
                        .keyring(ledger)
                        .is_some_and(|it| !catalogues.holders(ledger, &it).is_empty())
            };
            let mut late = leavers::late(&file, &survivors.cut);
            late.retain(|it| it.can_return && (!it.is_closed || has_log(it.ledger)));
            if late.is_empty() {
                break survivors;
            }
            returning.extend(late.iter().map(|it| it.ledger));
            file.network.departures.0.extend(late.iter().map(|it| (it.ledger, Departure::Closed)));
        };
        damage.iter().for_each(|damage| tracing::warn!("{damage}. The cut is before that"));
        returning.retain(|ledger| cut.groups.contains_key(ledger));
        let mut holders =
            BTreeMap::from_iter(shares.into_iter().map(|(group, it)| (group, Holder::Share(it.into()))));
        holders.extend(sources.into_iter().map(|(group, it)| (group, Holder::Archive(it.clone()))));
        holders.retain(|group, _| cut.groups.contains_key(group));
        let origin = Origin::Archives(holders);
        Ok(Self { setup, cut, origin, returning, history, credentials, workers: Workers::start()? })
    }

    /// The ledgers that have left since the cut. They go back with the others, and are closed.
    pub fn returning(&self) -> &BTreeSet<Name> {
        &self.returning
    }

    /// Which bundles it would split. A backup knows nothing of what came after it, but the `newest` network file does.
    /// It refuses a cut from before a ledger was closed that has left, and cannot come back.
    pub fn splits(&self, newest: Option<NetworkFile>) -> Result<Splits> {
        let mut file = self.file()?;
        file.network
            .departures
            .0
            .retain(|it, _| !self.returning.contains(it) && !self.cut.lost_groups.contains(it));
        let gone = leavers::check(&file, &self.cut)?;
        let Origin::Backup(stored) = &self.origin else {
            return Ok(Splits::of((&file, &self.cut), &[], gone, false));
        };
        let mut later =
            Vec::from_iter(newest.filter(|it| it.network.builders[0].id() == file.network.builders[0].id()));
        let is_blind = later.iter().all(|it| it.network.revision < file.network.revision);
        let last = series::last_setup(&stored.repository, self.setup.authority()?)?;
        later.extend(last.map(|it| it.file()).transpose()?);
        // A ledger leaves only once the archives have the end of its bundles, and a backup reads them after the file.
        Ok(Splits::of((&file, &self.cut), &later, BTreeSet::new(), is_blind))
    }

    /// The backup's number, if it is one.
    pub fn number(&self) -> Option<u64> {
        if let Origin::Backup(stored) = &self.origin { Some(stored.id.number) } else { None }
    }

    /// The cut.
    pub fn summary(&self) -> Summary {
        Summary::of(&self.cut)
    }

    /// The network file from before the restore.
    pub fn file(&self) -> Result<NetworkFile> {
        self.setup.file()
    }

    /// Reads and checks all that has not been yet, and writes nothing.
    pub fn check(&self, out: &OutFolder, addresses: &BTreeMap<Name, String>) -> Result<()> {
        self.setup.check_addresses(addresses)?;
        self.setup.check()?;
        if let Origin::Backup(_) = self.origin {
            self.read_frames(&|_, _| Ok(()))?;
        }
        let lost_in = |places: &Copies, needed: Vec<_>| places.frozen_last(&needed).lost(needed).0;
        let lost = lost_in(&self.history, self.needed_history()?);
        let checked = self.check_complete(lost.clone());
        if checked.is_err() && self.number().is_some() {
            let stores = self.setup.history_stores(&out.draft(), self.credentials)?;
            ensure!(
                self.check_complete(lost_in(&stores, lost.0.clone())).is_err(),
                "the source is incomplete: {lost}. {IN_THE_STORES}"
            );
        }
        checked
    }

    /// Lays the network out, with new `addresses` for some hosts. Returns false if that has been done already.
    /// If any part turns out to be damaged, nothing is left in `out`. That goes for old history too, unless it
    /// `may_lack_history`.
    pub fn lay_out(
        &self,
        out: &OutFolder,
        addresses: &BTreeMap<Name, String>,
        may_lack_history: bool,
    ) -> Result<bool> {
        self.setup.check_addresses(addresses)?;
        self.setup.check()?;
        let network = self.file()?.network;
        let moves: String =
            addresses.iter().map(|(host, address)| format!("{host} moved to {address}.\n")).collect();
        let note = format!("The network {} was restored here.\n{moves}{}\n", network.name, self.summary());
        let is_new = out.fill(&note, |draft| {
            self.write(draft, addresses)?;
            self.restore_history(draft, may_lack_history)?;
            self.note_given_up(&draft.join("operator"))
        })?;
        ensure!(
            is_new || Setup::is_laid_out(&out.path),
            "{} has been used since this restore, and no longer has its data: restore into a new folder",
            out.path.display()
        );
        Ok(is_new)
    }

    /// The network that it is restored from counts too, since its timer may go on taking backups.
    fn note_given_up(&self, operator: &Path) -> Result<()> {
        let (restored, own) = (self.number().unwrap_or(GivenUp::FROM_ARCHIVES), self.setup.authority()?);
        let Origin::Backup(Stored { repository, .. }) = &self.origin else {
            return given_up::note_in_folder(operator, &[GivenUp { restored, authority: own }]);
        };
        let networks =
            BTreeSet::from_iter(given_up::later_networks(repository, restored)?.into_iter().chain([own]));
        let notes = Vec::from_iter(networks.into_iter().map(|authority| GivenUp { restored, authority }));
        // A place that can only be read must not hold up the restore.
        if let Err(error) = given_up::note_in_place(repository, &notes) {
            tracing::warn!(
                "{error:#}. So nothing there shows this restore: until the restored network has a backup there, \
                 give any other restore the new operator's folder, or --number {restored}"
            );
        }
        given_up::note_in_folder(operator, &notes)
    }

    fn write(&self, directory: &Path, addresses: &BTreeMap<Name, String>) -> Result<()> {
        let Renewed { file, keys, disks } =
            self.setup.renew(directory, addresses, &self.cut.lost_groups, &self.returning)?;
        let disks = Disks {
            network: &file.network,
            archives: &file.archives,
            keys: &keys,
            disks: &disks,
            cut: &self.cut,
            random: rand::random(),
        };
        let mut shares = BTreeMap::new();
        for (&ledger, kept) in self.cut.groups.iter().filter(|&(&it, _)| file.is_owned(it)) {
            let places = [directory, &directory.join("operator")].map(|it| OwnersShare::path_in(it, ledger));
            let copies = places.iter().map(|path| OwnersShare::write(path, &file, kept, disks.random));
            shares.insert(ledger, copies.collect::<Result<Vec<_>>>()?);
        }
        self.read_frames(&|group, frames| match shares.get(&group) {
            Some(copies) => {
                Ok(copies.iter().try_for_each(|it| fetch::accept(it, frames.iter().cloned()).map(drop))?)
            }
            None if file.role(group).is_none() => Ok(()),
            None => Ok(disks.write_frames(group, frames)?),
        })?;
        self.workers.pool.install(|| file.members().into_par_iter().try_for_each(|id| Ok(disks.finish(id)?)))
    }

    fn restore_history(&self, directory: &Path, may_lack_history: bool) -> Result<()> {
        let (needed, stores) =
            (self.needed_history()?, self.setup.history_stores(directory, self.credentials)?);
        let all = Copies([&self.history.0[..], &stores.0].concat()).frozen_last(&needed);
        let (lost, is_certain) = all.lost(needed.clone());
        if !may_lack_history {
            self.check_complete(lost.clone())?;
        }
        // What is only out of reach is not given up.
        let earlier = self.setup.lost_history()?;
        let given_up = lost.0.iter().map(|it| it.hash).filter(|hash| is_certain || earlier.contains(hash));
        Setup::note_lost_history(&directory.join("operator"), given_up.collect())?;
        if !lost.0.is_empty() {
            tracing::warn!("{lost}. Questions about it will get `unavailable`");
        }
        let fill = |store: &History| {
            if !store.is_within(directory)
                && store.lacks_folder()?
                && let Err(error) = store.check_folder()
            {
                // A folder in place of a mount would tell every later backup that the rest is lost for good.
                ensure!(lost.0.is_empty(), error);
                tracing::warn!("{error}. It is made now: if it should be a mount, move its contents there");
            }
            ensure!(
                needed.is_empty() || !store.is_frozen(),
                "the history store or its mirror does not answer"
            );
            // To one who may not list a bucket, S3 calls a missing object forbidden. Writing it again is always safe.
            let lacking = store.lacking(&needed, Depth::Whole).unwrap_or_else(|_| Lacking(needed.clone()));
            let left = all.fill(store, lacking)?.lacking;
            ensure!(left.0.len() <= lost.0.len(), "in the history store, {left}");
            Ok(())
        };
        // The network can run without it, so a store that is down must not hold up the restore.
        for error in stores.0.iter().filter_map(|store| fill(store).err()) {
            tracing::warn!(
                "{error:#}. Copy the backup's `history` folder yourself, or old blocks may not be served"
            );
        }
        Ok(())
    }

    fn needed_history(&self) -> Result<Vec<HistoryObject>> {
        let catalog = match &self.origin {
            Origin::Backup(stored) => stored.catalog(&self.cut),
            Origin::Archives(archives) => {
                needed::old_history(&self.cut, |group, range| archives[&group].frames(group, range))
            }
        };
        Ok(catalog?.needed)
    }

    /// Refuses if any of the `lost` objects was not given up by an earlier restore.
    fn check_complete(&self, mut lost: Lacking) -> Result<()> {
        let given_up = self.setup.lost_history()?;
        let count = lost.0.len();
        lost.0.retain(|object| !given_up.contains(&object.hash));
        let mount = self.history.check_folders().err().filter(|_| matches!(self.origin, Origin::Archives(_)));
        let mount = mount.map(|error| format!("{error}. ")).unwrap_or_default();
        ensure!(lost.0.is_empty(), "the source is incomplete: {lost}. {mount}{ADVICE}");
        if count > 0 {
            tracing::warn!(
                "the source does without {count} objects of old history that a restore has given up"
            );
        }
        Ok(())
    }

    fn read_frames(&self, sink: &FrameSink) -> Result<()> {
        self.workers.pool.install(|| match &self.origin {
            Origin::Backup(stored) => stored.read_frames(&self.cut, sink),
            Origin::Archives(archives) => archives.par_iter().try_for_each(|(&group, archive)| {
                let ranges =
                    Vec::from_iter(fetch::ranges(&self.cut.groups[&group].log.checkpoint().manifest));
                ranges.par_chunks(RANGES_PER_WRITE).try_for_each(|ranges| {
                    let frames = ranges.iter().map(|&range| Ok((range, archive.frames(group, range)?)));
                    sink(group, &frames.collect::<Result<_>>()?)
                })
            }),
        })
    }
}
