//! The objects and manifests of one [`Location`]. Everything here blocks, and may be called from many threads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures_util::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rayon::prelude::*;
use sb_history::{briefly, patiently};
use sb_protocol::Hash;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::claim::Claim;
use crate::folder::remove_drafts;
use crate::format::{
    CLAIMS, ClaimId, GIVEN_UP, GivenUp, MANIFESTS, Manifest, ManifestId, OBJECTS, Object, ObjectId, Place,
    checksum,
};
use crate::{Credentials, Location};

const FOLLOWS: &str = "follows";
const LACKING: &str = "lacking";
/// Most of a log is signatures and hashes, so a higher level gains little.
const ZSTD_LEVEL: i32 = 1;
/// For each page of a listing, with which every command begins. So a store that hangs is soon given up.
const LIST_PATIENCE: Duration = Duration::from_secs(90);

/// A part of a backup is not as it was written. Any other error says nothing about the backup.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Damage {
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged: it does not match its checksum")]
    Altered(String),
}

pub(crate) struct Repository {
    pub(crate) location: Location,
    store: Box<dyn ObjectStore>,
    runtime: Handle,
}

impl Repository {
    pub(crate) fn open(location: &Location, credentials: Credentials, runtime: &Handle) -> Result<Self> {
        let store = location.open(credentials).with_context(|| format!("cannot open {location}"))?;
        Ok(Self { location: location.clone(), store, runtime: runtime.clone() })
    }

    /// Oldest first.
    pub(crate) fn manifests(&self) -> Result<Vec<ManifestId>> {
        Ok(self.list(MANIFESTS, ManifestId::parse)?.into_keys().collect())
    }

    /// With their lengths.
    pub(crate) fn objects(&self) -> Result<BTreeMap<ObjectId, u64>> {
        Ok(self.list(OBJECTS, ObjectId::parse)?.into_iter().map(|(id, it)| (id, it.size)).collect())
    }

    /// With the times at which they were written.
    pub(crate) fn claims(&self) -> Result<BTreeMap<ClaimId, DateTime<Utc>>> {
        Ok(self.list(CLAIMS, ClaimId::parse)?.into_iter().map(|(id, it)| (id, it.last_modified)).collect())
    }

    pub(crate) fn given_up(&self) -> Result<Vec<GivenUp>> {
        Ok(self.list(GIVEN_UP, GivenUp::parse)?.into_keys().collect())
    }

    /// Writes a file whose name says all.
    pub(crate) fn note(&self, path: String) -> Result<()> {
        self.put(path, b"").map(drop)
    }

    /// The hashes of the objects of old history that a backup has found bad, and could not mend.
    pub(crate) fn noted_as_lacking(&self) -> Result<BTreeSet<[u8; 32]>> {
        Ok(self.list(LACKING, |name| const_hex::decode_to_array(name).ok())?.into_keys().collect())
    }

    /// Each series, with each earlier backup that its logs were found to extend as it began.
    pub(crate) fn followed(&self) -> Result<BTreeSet<(u64, Place)>> {
        let parse = |name: &str| {
            let numbers = name.split('-').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?;
            let [later, number, series] = numbers.try_into().ok()?;
            Some((later, Place { number, series }))
        };
        Ok(self.list(FOLLOWS, parse)?.into_keys().collect())
    }

    pub(crate) fn note_followed(&self, later: u64, Place { number, series }: Place) -> Result<()> {
        self.note(format!("{FOLLOWS}/{later}-{number}-{series}"))
    }

    /// The hashes of all its objects of old history.
    pub(crate) fn old_history(&self) -> Result<BTreeSet<Hash>> {
        let parse = |name: &str| const_hex::decode_to_array(name.rsplit('/').next()?).ok().map(Hash);
        Ok(self.list(sb_history::FOLDER, parse)?.into_keys().collect())
    }

    pub(crate) fn note_as_lacking(&self, hash: &[u8; 32], is_lacking: bool) -> Result<()> {
        let path = format!("{LACKING}/{}", const_hex::encode(hash));
        if is_lacking { self.note(path) } else { self.remove(path) }
    }

    pub(crate) fn read(&self, object: Object) -> Result<Bytes> {
        self.get(object.id.path(), object.id.checksum)
    }

    pub(crate) fn is_intact(&self, object: Object) -> Result<bool> {
        self.read(object).map(|_| true).or_else(|error| error.downcast::<Damage>().map(|_| false))
    }

    pub(crate) fn write(&self, id: ObjectId, contents: &[u8]) -> Result<Object> {
        Ok(Object { id, bytes: self.put(id.path(), contents)? })
    }

    pub(crate) fn read_manifest(&self, id: ManifestId) -> Result<Manifest> {
        Manifest::decode(&self.get(id.path(), id.checksum)?)
    }

    /// Makes a backup count. All its objects must have been written.
    pub(crate) fn write_manifest(&self, number: u64, series: u64, manifest: &Manifest) -> Result<ManifestId> {
        let contents = manifest.encode();
        let id = ManifestId { number, series, checksum: checksum(&contents) };
        self.put(id.path(), &contents).map(|_| id)
    }

    /// Once the backup of `claim` is complete, removes the `outdated` ones, and then the objects that no backup needs.
    ///
    /// It takes no lock. What a backup that is under way has written stays: another network's has a claim, and this
    /// network's has this number or a later one, or else is overtaken. One whose base is removed begins again.
    pub(crate) fn prune(&self, claim: &Claim, outdated: &[ManifestId]) -> Result<()> {
        outdated.iter().try_for_each(|id| self.remove(id.path()))?;
        // A backup writes its claim, its objects and its manifest, and removes the claim. So the order of these counts.
        let (objects, claimed, manifests) = (self.objects()?, claim.sweep()?, self.manifests()?);
        let is_settled = |number| number < claim.id.number && !claimed.contains(&number);
        let mut unneeded = BTreeSet::from_iter(objects.into_keys().filter(|id| is_settled(id.number)));
        for id in manifests {
            match self.read_manifest(id) {
                Ok(manifest) => manifest.objects().for_each(|object| _ = unneeded.remove(&object.id)),
                Err(error) => match error.downcast() {
                    // A later backup has pruned since the listing, and may need objects that no manifest here names.
                    Ok(Damage::Missing(_)) => return Ok(()),
                    // The next read may well succeed, so all stays that it could name.
                    Ok(Damage::Altered(_)) | Err(_) => unneeded.retain(|object| object.number > id.number),
                },
            }
        }
        unneeded.par_iter().try_for_each(|id| self.remove(id.path()))?;
        let number = |name: &str| {
            ObjectId::parse(name).map(|id| id.number).or(ManifestId::parse(name).map(|id| id.number))
        };
        remove_drafts(&self.location, |name| number(name).is_some_and(is_settled));
        Ok(())
    }

    pub(crate) fn remove(&self, path: String) -> Result<()> {
        match self.runtime.block_on(patiently(async || self.store.delete(&path.as_str().into()).await)) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            removed => removed
                .map_err(briefly)
                .with_context(|| format!("cannot remove {path} from {}", self.location)),
        }
    }

    /// Whatever has another kind of name is not ours, and is left alone.
    fn list<T: Ord>(&self, folder: &str, parse: fn(&str) -> Option<T>) -> Result<BTreeMap<T, ObjectMeta>> {
        let listed = self.runtime.block_on(async {
            let (mut listing, mut listed) = (self.store.list(Some(&folder.into())), Vec::new());
            while let Some(object) = timeout(LIST_PATIENCE, listing.try_next()).await?.map_err(briefly)? {
                listed.push(object);
            }
            anyhow::Ok(listed)
        });
        let listed = listed.with_context(|| format!("cannot list {}", self.location))?;
        let id = |object: &ObjectMeta| parse(object.location.as_ref().split_once('/')?.1);
        Ok(listed.into_iter().filter_map(|object| Some((id(&object)?, object))).collect())
    }

    fn get(&self, path: String, expected: Hash) -> Result<Bytes> {
        let stored = match self
            .runtime
            .block_on(patiently(async || self.store.get(&path.as_str().into()).await?.bytes().await))
        {
            Err(object_store::Error::NotFound { .. }) => return Err(Damage::Missing(path).into()),
            stored => stored
                .map_err(briefly)
                .with_context(|| format!("cannot read {path} from {}", self.location))?,
        };
        let contents = zstd::decode_all(&stored[..]).ok().filter(|contents| checksum(contents) == expected);
        Ok(contents.ok_or(Damage::Altered(path))?.into())
    }

    /// In one step, and durably. Returns the stored length.
    fn put(&self, path: String, contents: &[u8]) -> Result<u64> {
        let stored = Bytes::from(zstd::bulk::compress(contents, ZSTD_LEVEL)?);
        let bytes = stored.len() as u64;
        let written = self
            .runtime
            .block_on(patiently(async || self.store.put(&path.as_str().into(), stored.clone().into()).await));
        written
            .map(|_| bytes)
            .map_err(briefly)
            .with_context(|| format!("cannot write {path} to {}", self.location))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::series::outdated;
    use crate::workers::Workers;

    #[test]
    fn pruning_keeps_what_the_newest_backups_other_series_and_any_backup_under_way_need() {
        let (folder, workers) = (tempfile::tempdir().unwrap(), Workers::start().unwrap());
        let location = Location::Folder(folder.path().into());
        let repository =
            Repository::open(&location, Credentials::Environment, workers.runtime.handle()).unwrap();
        let write = |number| repository.write(ObjectId { number, checksum: checksum(b"") }, b"").unwrap();
        let objects = Vec::from_iter((0..=7).map(write));
        let claim = |network| Claim::take(&repository, Hash([network; 32])).unwrap().0;
        let mut claims = Vec::new();
        // Each row is a backup's number, its series, and the object that it needs.
        for [number, series, needed] in [[1, 1, 0], [2, 1, 1], [3, 3, 3], [4, 3, 4], [5, 3, 3], [6, 3, 3]] {
            claims.extend((number == 6).then(|| claim(1)));
            let (first_builder, groups) = Default::default();
            let manifest = Manifest { first_builder, setup: objects[needed as usize], groups };
            repository.write_manifest(number, series, &manifest).unwrap();
        }
        let others = [objects[5].id.path() + "#1", objects[7].id.path() + "#1", "objects/notes.txt".into()];
        let others = others.map(|name| folder.path().join(name));
        others.iter().for_each(|path| std::fs::write(path, "").unwrap());

        let prune =
            || repository.prune(&claims[0], &outdated(&repository.manifests().unwrap(), 3, 2)).unwrap();
        prune();

        assert_eq!(Vec::from_iter(repository.manifests().unwrap().iter().map(|id| id.number)), [1, 2, 5, 6]);
        assert_eq!(Vec::from_iter(repository.objects().unwrap().keys().map(|id| id.number)), [0, 1, 3, 6, 7]);
        assert_eq!(others.map(|path| path.exists()), [false, true, true]);

        std::fs::write(folder.path().join(repository.manifests().unwrap()[1].path()), "misread").unwrap();
        prune();
        assert!(repository.read(objects[1]).is_ok(), "a manifest that cannot be read keeps its objects");
    }
}
