//! Giving each backup's number to one network.
//!
//! Networks that a restore has parted may back up to one place at once. An object's name has its backup's number, so a
//! number that belongs to one network also says whose an unfinished backup's objects are.
//!
//! A backup writes a claim, and then looks for others. Of two that claim one number, at least one sees the other and
//! gives way. So this needs no conditional write, which not every store has.

use anyhow::{Result, bail};
use chrono::TimeDelta;
use sb_protocol::Hash;

use crate::format::{ClaimId, ManifestId};
use crate::repository::Repository;

/// A try fails only because another backup has begun or ended in that moment.
const MAX_TRIES: u32 = 16;
/// After this, another network clears away what a killed backup has left. One that still runs then begins again.
const LIFETIME: TimeDelta = TimeDelta::days(1);

/// A number that no other network uses. Dropping it gives up the objects that no manifest names.
pub(crate) struct Claim<'a> {
    repository: &'a Repository,
    pub(crate) id: ClaimId,
}

impl<'a> Claim<'a> {
    /// Claims a number for the network of `authority`. Also returns the backups there are, which all have lower ones.
    pub(crate) fn take(repository: &'a Repository, authority: Hash) -> Result<(Self, Vec<ManifestId>)> {
        let foreign_claims = || {
            let claims = repository.claims()?.into_keys();
            anyhow::Ok(Vec::from_iter(claims.filter(|it| it.authority != authority)))
        };
        let (mut foreign, mut manifests, mut rank) = (foreign_claims()?, repository.manifests()?, 0);
        for _ in 0..MAX_TRIES {
            let used = foreign.iter().map(|it| it.number).chain(manifests.iter().map(|it| it.number));
            let number = used.max().unwrap_or(0) + 1 + rank;
            let claim = Self { repository, id: ClaimId { number, authority, nonce: rand::random() } };
            repository.note(claim.id.path())?;
            // In this order, since a backup writes its manifest before it gives up its claim.
            (foreign, manifests) = (foreign_claims()?, repository.manifests()?);
            let rivals = Vec::from_iter(foreign.iter().filter(|it| it.number == number));
            if rivals.is_empty() && manifests.iter().all(|it| it.number < number) {
                return Ok((claim, manifests));
            }
            // If both give way, they must not meet again at the next number.
            rank = rivals.iter().filter(|it| it.authority < authority).count() as u64;
        }
        bail!("other backups to {} keep taking this one's number", repository.location)
    }

    /// Whether no other backup has cleared it away.
    pub(crate) fn stands(&self) -> Result<bool> {
        Ok(self.repository.claims()?.contains_key(&self.id))
    }

    /// Once its backup is complete, removes the claims that no longer count. Returns the numbers under which other
    /// networks are still writing.
    pub(crate) fn sweep(&self) -> Result<Vec<u64>> {
        let (claims, mut foreign) = (self.repository.claims()?, Vec::new());
        for (id, &written) in &claims {
            let is_own = id.authority == self.id.authority;
            // Both times are by the store's clock.
            let is_expired = claims.get(&self.id).is_some_and(|&own| own - written > LIFETIME);
            if is_expired || is_own && id.number < self.id.number {
                self.repository.remove(id.path())?;
            } else if !is_own {
                foreign.push(id.number);
            }
        }
        Ok(foreign)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let _is_swept_later = self.repository.remove(self.id.path());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workers::Workers;
    use crate::{Credentials, Location};

    #[test]
    fn networks_that_begin_at_once_never_share_a_number() {
        let (folder, workers) = (tempfile::tempdir().unwrap(), Workers::start().unwrap());
        let location = Location::Folder(folder.path().into());
        let repository =
            &Repository::open(&location, Credentials::Environment, workers.runtime.handle()).unwrap();
        for _ in 0..20 {
            let claims = std::thread::scope(|scope| {
                let take = |network| scope.spawn(move || Claim::take(repository, Hash([network; 32])));
                [1, 2, 3].map(take).map(|taking| taking.join().unwrap().unwrap().0)
            });
            assert_eq!(BTreeSet::from_iter(claims.iter().map(|it| it.id.number)).len(), 3);
        }
        assert!(repository.claims().unwrap().is_empty());
    }
}
