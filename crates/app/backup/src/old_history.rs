//! The old history at a backup's destination: bringing in what a backup needs, and removing what none needs any more.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use sb_history::{Copies, Depth, Filled, History, Lacking};
use sb_host::HistoryObject;
use sb_node::OperatorFolder;
use sb_node::deploy::Setup;
use sb_protocol::Hash;
use sb_store::Catalog;

use crate::BackupOptions;
use crate::claim::Claim;
use crate::format::ManifestId;
use crate::repository::Repository;
use crate::stored::Stored;

pub(crate) struct OldHistory<'a> {
    operator: &'a OperatorFolder,
    repository: &'a Arc<Repository>,
    options: BackupOptions,
    own: Arc<History>,
}

/// What a complete backup has of old history.
#[derive(Default)]
pub(crate) struct Brought {
    pub(crate) written_bytes: u64,
    /// What a restore has given up, and every place has just answered that it lacks.
    pub(crate) lost: BTreeSet<Hash>,
    /// The backups that may have the last copy of that, and so must stay.
    pub(crate) spared: Vec<ManifestId>,
}

impl<'a> OldHistory<'a> {
    pub(crate) fn new(
        operator: &'a OperatorFolder,
        repository: &'a Arc<Repository>,
        options: BackupOptions,
    ) -> Self {
        Self {
            operator,
            repository,
            options,
            own: History::new(repository.location.clone(), options.credentials),
        }
    }

    /// Fails unless the destination then has all that is `needed` and not lost. The `outdated` backups are about to go,
    /// unless they are spared.
    pub(crate) fn bring(&self, needed: &[HistoryObject], outdated: &[ManifestId]) -> Result<Brought> {
        let listed = Setup::read(self.operator)?.lost_history()?;
        let (given_up, others): (Vec<_>, Vec<_>) = needed.iter().partition(|it| listed.contains(&it.hash));
        let sought = self.seek(&given_up);
        let oldest = outdated.iter().find(|id| sought.as_ref().is_ok_and(|it| !it.spared.contains(id)));
        let copied = self.copy(&others, oldest.copied())?;
        sought.map(|it| Brought { written_bytes: it.written_bytes + copied, ..it })
    }

    /// Looks for the objects that were `given_up`. One that is found is demanded again from then on.
    fn seek(&self, given_up: &[HistoryObject]) -> Result<Brought> {
        if given_up.is_empty() {
            return Ok(Brought::default());
        }
        let setup = Setup::read(self.operator)?;
        let stores = self.stores(&setup)?;
        let are_in_use = stores.check_in_use();
        let Filled { bytes, lacking } = stores.fill(&self.own, self.own.lacking(given_up, Depth::Whole)?)?;
        let lost = hashes(&lacking.0);
        let found = &hashes(given_up) - &lost;
        if !found.is_empty() {
            Setup::note_lost_history(self.operator.path(), &setup.lost_history()? - &found)?;
        }
        if !lost.is_empty() {
            are_in_use?;
        }
        Ok(Brought { written_bytes: bytes, spared: self.holders(&lost)?, lost })
    }

    /// The backups from before any of these `objects` moved, which may have its frames. So may one that cannot be read.
    fn holders(&self, objects: &BTreeSet<Hash>) -> Result<Vec<ManifestId>> {
        let mut backups = if objects.is_empty() { Vec::new() } else { self.repository.manifests()? };
        backups.retain(|&id| !self.catalog_of(id).is_ok_and(|it| hashes(&it.needed).is_superset(objects)));
        Ok(backups)
    }

    /// Fails unless the destination then has all that is `needed` by a backup which outdates the `oldest`. Returns how
    /// much it has written.
    fn copy(&self, needed: &[HistoryObject], oldest: Option<ManifestId>) -> Result<u64> {
        let Self { own, repository, .. } = self;
        // What a `--verify` could not mend must not pass the next, shallower check.
        let noted = repository.noted_as_lacking()?;
        // A backup that is about to go still has the frames of what has moved since. If it cannot be read, it is no loss.
        let moved_before = oldest.filter(|_| !needed.is_empty()).and_then(|id| self.catalog_of(id).ok());
        let moved_before: Option<HashSet<_>> = moved_before.map(|it| it.needed.into_iter().collect());
        let (doubted, others): (Vec<_>, Vec<_>) = needed.iter().partition(|it| {
            self.options.verify
                || noted.contains(&it.hash.0)
                || moved_before.as_ref().is_some_and(|before| !before.contains(*it))
        });
        let rotten = own.lacking_or_unreadable(&doubted, Depth::Whole)?.0;
        let copied =
            self.fill(Lacking([&rotten[..], &own.lacking_or_unreadable(&others, Depth::Table)?.0].concat()));
        match copied {
            Ok(_) => noted.iter().try_for_each(|hash| repository.note_as_lacking(hash, false))?,
            Err(_) => rotten.iter().try_for_each(|it| repository.note_as_lacking(&it.hash.0, true))?,
        }
        copied
    }

    /// Removes the objects that a retention has pruned, once no backup here needs them. The `newest` has `needed` some.
    /// It leaves a place alone that is or was a history store, which other networks may share.
    pub(crate) fn prune(&self, claim: &Claim, newest: ManifestId, needed: &[HistoryObject]) -> Result<()> {
        if self.stores(&Setup::read(self.operator)?)?.include(&self.own, &newest.path()) {
            return Ok(());
        }
        let mut spare = self.repository.old_history()?;
        needed.iter().for_each(|it| _ = spare.remove(&it.hash));
        if spare.is_empty() || spare.contains(&sb_history::mark_of_a_store()?) {
            return Ok(());
        }
        // Another network's backup that is under way may need any.
        if !claim.sweep()?.is_empty() {
            return Ok(());
        }
        let mut pruned = BTreeSet::new();
        for id in self.repository.manifests()? {
            // One that cannot be read may need any.
            let Ok(catalog) = self.catalog_of(id) else { return Ok(()) };
            catalog.needed.iter().for_each(|it| _ = spare.remove(&it.hash));
            pruned.extend(catalog.pruned.iter().map(|it| it.hash));
        }
        spare
            .intersection(&pruned)
            .try_for_each(|&hash| self.repository.remove(sb_history::path(hash).into()))
    }

    fn catalog_of(&self, id: ManifestId) -> Result<Catalog> {
        let (stored, _, cut) =
            Stored::read(self.repository, id, format!("backup {} cannot be read", id.number))?;
        stored.catalog(&cut)
    }

    fn fill(&self, lacking: Lacking) -> Result<u64> {
        if lacking.0.is_empty() {
            return Ok(0);
        }
        // The store may have been changed since this backup began.
        let stores = self.stores(&Setup::read(self.operator)?)?.frozen_last(&lacking.0);
        let Filled { bytes, lacking } = stores.fill(&self.own, lacking)?;
        if !lacking.0.is_empty() {
            ensure!(!stores.0.is_empty(), "the network file has no `[history]`, and {lacking}");
            bail!("in the history store, {lacking}");
        }
        Ok(bytes)
    }

    fn stores(&self, setup: &Setup) -> Result<Copies> {
        let folder = self.operator.path();
        setup.history_stores(folder.parent().unwrap_or(folder), self.options.credentials)
    }
}

fn hashes(objects: &[HistoryObject]) -> BTreeSet<Hash> {
    objects.iter().map(|it| it.hash).collect()
}
