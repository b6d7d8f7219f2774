//! Keeping apart the backups of networks that have one past.
//!
//! Each restore makes a network with an authority of its own, and nothing says which of them is the live one: a
//! rehearsal and a forgotten timer look like a recovery. So each network has its own series of backups, and neither
//! builds on another nor prunes it.
//!
//! A restore takes the newest backup unasked only if no other network's holds something that it lacks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use sb_archive::restore::Cut;
use sb_node::deploy::Setup;
use sb_protocol::{Hash, wire};

use crate::format::{Manifest, ManifestId, Place};
use crate::repository::{Damage, Repository};

/// A backup whose manifest is intact.
#[derive(Clone)]
pub(crate) struct Listed {
    pub(crate) id: ManifestId,
    pub(crate) manifest: Manifest,
    /// `None` if its copy of the operator's folder is damaged.
    pub(crate) authority: Option<Hash>,
}

impl Listed {
    /// Those of `ids` that are intact, in the same order.
    pub(crate) fn read_all(repository: &Repository, ids: &[ManifestId]) -> Result<Vec<Self>> {
        Self::read_each(repository, ids).filter_map(|(_, read)| read.transpose()).collect()
    }

    /// The same, and the ids of those that cannot be read now. Those may be intact all the same.
    pub(crate) fn read_readable(repository: &Repository, ids: &[ManifestId]) -> (Vec<Self>, Vec<ManifestId>) {
        let (mut listed, mut unreadable) = (Vec::new(), Vec::new());
        for (id, read) in Self::read_each(repository, ids) {
            match read {
                Ok(intact) => listed.extend(intact),
                Err(error) => {
                    tracing::warn!(
                        "{error:#}, so backup {} is passed over. It stays until you remove {}",
                        id.number,
                        id.path()
                    );
                    unreadable.push(id);
                }
            }
        }
        (listed, unreadable)
    }

    fn read_each(
        repository: &Repository,
        ids: &[ManifestId],
    ) -> impl Iterator<Item = (ManifestId, Result<Option<Self>>)> {
        let mut authorities = BTreeMap::new();
        let mut read = move |id| {
            let Some(manifest) = unless_damaged(repository.read_manifest(id))? else { return Ok(None) };
            let authority = match authorities.get(&manifest.setup.id) {
                Some(&known) => known,
                None => read_setup(repository, &manifest)?.map(|it| it.authority()).transpose()?,
            };
            authorities.insert(manifest.setup.id, authority);
            Ok(Some(Self { id, manifest, authority }))
        };
        ids.iter().map(move |&id| (id, read(id)))
    }

    /// Whether it is known to be of a network with another `authority`.
    pub(crate) fn is_foreign(&self, authority: Hash) -> bool {
        self.authority.is_some_and(|own| own != authority)
    }
}

/// The operator's folder in the newest intact backup of the network with this `authority`.
pub(crate) fn last_setup(repository: &Repository, authority: Hash) -> Result<Option<Setup>> {
    let last = Listed::read_readable(repository, &repository.manifests()?)
        .0
        .into_iter()
        .rfind(|it| it.authority == Some(authority));
    last.map_or(Ok(None), |it| read_setup(repository, &it.manifest))
}

/// Those of `ids` that are not known, by the `listed`, to be of a network with another `authority`.
pub(crate) fn own(ids: &[ManifestId], listed: &[Listed], authority: Hash) -> Vec<ManifestId> {
    let is_foreign = |id| listed.iter().any(|it| it.id == id && it.is_foreign(authority));
    ids.iter().copied().filter(|&id| !is_foreign(id)).collect()
}

/// `None` if it is damaged.
pub(crate) fn read_setup(repository: &Repository, manifest: &Manifest) -> Result<Option<Setup>> {
    Ok(unless_damaged(repository.read(manifest.setup))?.map(|bytes| wire::decode(&bytes)).transpose()?)
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    read.map(Some).or_else(|error| {
        tracing::warn!("{}, so it is passed over", error.downcast::<Damage>()?);
        Ok(None)
    })
}

/// The series that a backup by `authority` goes on with, if it extends `base`.
pub(crate) fn continued(listed: &[Listed], base: &Listed, authority: Hash) -> Option<u64> {
    // Earlier releases let a restored network go on with the series of the one before.
    let mut since = listed.iter().filter(|it| it.id.series == base.id.series && it.id >= base.id);
    (!since.any(|it| it.is_foreign(authority))).then_some(base.id.series)
}

/// The backups of other networks that hold something which the backup `id`, with this `cut`, does not.
pub(crate) fn rivals(
    repository: &Repository,
    id: ManifestId,
    authority: Hash,
    cut: &Cut,
) -> Result<Vec<ManifestId>> {
    let mut others = repository.manifests()?;
    others.retain(|&other| other != id);
    // An earlier one of its own series is no rival, and so need not be readable.
    others.retain(|other| {
        other.series != id.series || other.number >= id.number || repository.read_manifest(*other).is_ok()
    });
    let others = Listed::read_all(repository, &others)?;
    let extended = others.iter().filter(|it| it.manifest.is_extended_by(cut)).map(|it| it.id.place());
    let past = with_their_past(extended.chain([id.place()]).collect(), &repository.followed()?);
    let is_rival = |it: &&Listed| {
        let is_own = it.authority == Some(authority);
        let is_before = it.id.series == id.series && it.id.number < id.number;
        !(is_own || is_before || past.contains(&it.id.place()))
    };
    Ok(others.iter().filter(is_rival).map(|it| it.id).collect())
}

/// Adds all that the series of these `backups` have `followed`. A log forgets its oldest leaders, and then no longer
/// shows that by itself.
fn with_their_past(mut backups: BTreeSet<Place>, followed: &BTreeSet<(u64, Place)>) -> BTreeSet<Place> {
    // A series follows only older ones.
    for &(series, earlier) in followed.iter().rev() {
        if backups.iter().any(|it| it.series == series) {
            backups.insert(earlier);
        }
    }
    backups
}

/// Those of `manifests`, which are in order, that are of this `series` and not among its newest `keep`.
pub(crate) fn outdated(manifests: &[ManifestId], series: u64, keep: u64) -> Vec<ManifestId> {
    let own = manifests.iter().copied().filter(|id| id.series == series);
    let numbers = BTreeSet::from_iter(own.clone().map(|id| id.number));
    own.filter(|id| numbers.range(id.number..).count() as u64 > keep).collect()
}

/// Their numbers, for the operator.
pub(crate) fn numbers(ids: &[ManifestId]) -> String {
    Vec::from_iter(ids.iter().map(|id| id.number.to_string())).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backups_past_reaches_through_every_restore_and_into_no_abandoned_network() {
        let place = |number, series| Place { number, series };
        // Series 3 and 5 were both restored from backup 2, and series 7 from backup 6.
        let followed = [(3, place(2, 1)), (5, place(2, 1)), (7, place(6, 5))];
        let past = with_their_past([place(9, 7)].into(), &followed.into());
        assert_eq!(past, [place(2, 1), place(6, 5), place(9, 7)].into());
    }
}
