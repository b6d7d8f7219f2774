//! The one place that judges a group's signatures, and the id by which a group is known for good.
//!
//! Every group has had one key so far, and that is its id. Code that asks *who is this?* takes the [`GroupId`], and
//! code that asks *did it sign this?* takes the [`Keyring`], so that a later key changes only the second.

use crate::{GroupSignature, Hash, Name, Network, PublicKey, byte_string};

byte_string!(
    /// A group's first key. It tells the group from another of its name, as in a rehearsal, and checks no signature.
    GroupId,
    32
);

impl From<PublicKey> for GroupId {
    fn from(first: PublicKey) -> Self {
        Self(first.0)
    }
}

/// What a node can tell of a signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Authenticity {
    /// The group has made it.
    Valid,
    /// The group has not.
    Forged,
    /// Only a later revision of the network file can tell. **Wait for that:** neither act on what is signed, nor
    /// discard it as a forgery. A group that has been put back lacks the very key that marks what it has lost.
    UnknownKey,
}

impl Authenticity {
    /// Whether what is signed may be acted on.
    pub fn is_valid(self) -> bool {
        self == Self::Valid
    }

    /// Whether it may be discarded.
    pub fn is_forged(self) -> bool {
        self == Self::Forged
    }
}

/// The keys of one group, as far as one revision of the network file has them.
#[derive(Debug, Clone, Copy)]
pub struct Keyring {
    first: PublicKey,
    revision: u64,
}

impl Keyring {
    /// A key is named by the revision that has brought it. This names a group's first key, whenever the group was added.
    pub const FIRST_KEY: u64 = 0;

    /// That of a node which knows only a group's `first` key, and no network file.
    pub fn of_first_key(first: PublicKey) -> Self {
        Self { first, revision: Self::FIRST_KEY }
    }

    /// Its group's.
    pub fn id(&self) -> GroupId {
        self.first.into()
    }

    /// Judges a `signature` that claims to be by the key from `key_revision`.
    pub fn verify(&self, key_revision: u64, digest: &Hash, signature: &GroupSignature) -> Authenticity {
        if key_revision > self.revision {
            Authenticity::UnknownKey
        } else if key_revision == Self::FIRST_KEY && self.first.signed(digest, signature) {
            Authenticity::Valid
        } else {
            Authenticity::Forged
        }
    }

    /// Whether a `signature` that names no key is valid. Those are all by the first.
    pub fn has_signed(&self, digest: &Hash, signature: &GroupSignature) -> bool {
        self.verify(Self::FIRST_KEY, digest, signature).is_valid()
    }
}

impl Network {
    /// That of a ledger or builder group.
    pub fn keyring(&self, group: Name) -> Option<Keyring> {
        let first = self.builder(group).map(|it| it.key).or_else(|| self.ledger(group).map(|it| it.key))?;
        Some(Keyring { first, revision: self.revision })
    }

    /// That of a ledger or builder group.
    pub fn group_id(&self, group: Name) -> Option<GroupId> {
        self.keyring(group).map(|it| it.id())
    }

    /// [`Keyring::verify`] for `group`. The keys of a group that this revision lacks are all unknown.
    pub fn verify(
        &self,
        group: Name,
        key_revision: u64,
        digest: &Hash,
        signature: &GroupSignature,
    ) -> Authenticity {
        self.keyring(group).map_or(Authenticity::UnknownKey, |it| it.verify(key_revision, digest, signature))
    }

    /// [`Keyring::has_signed`] for `group`.
    pub fn has_signed(&self, group: Name, digest: &Hash, signature: &GroupSignature) -> bool {
        self.verify(group, Keyring::FIRST_KEY, digest, signature).is_valid()
    }
}

#[cfg(test)]
mod tests {
    use super::{Authenticity::*, *};
    use crate::GroupKey;

    #[test]
    fn only_a_key_from_a_later_revision_is_unknown() {
        let [first, other] = [1, 2].map(|byte| GroupKey::from_secret([byte; 32]));
        let (keyring, digest) = (Keyring { first: first.public(), revision: 5 }, Hash([7; 32]));
        let cases = [
            (&first, Keyring::FIRST_KEY, Valid),
            (&other, Keyring::FIRST_KEY, Forged),
            (&first, 5, Forged),
            (&other, 5, Forged),
            (&first, 6, UnknownKey),
            (&other, 6, UnknownKey),
        ];
        for (key, key_revision, expected) in cases {
            assert_eq!(keyring.verify(key_revision, &digest, &key.sign(&digest)), expected, "{key_revision}");
        }
    }
}
