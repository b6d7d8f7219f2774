//! The one place that judges a group's signatures, and the id by which a group is known for good.
//!
//! Code that asks *who is this?* takes the [`GroupId`], which is the group's first key. Code that asks *did it sign this?*
//! takes the [`Keyring`], which also has every [`KeyChange`].

use crate::{
    BundleId, GroupSignature, Hash, KeyChange, Name, Network, PublicKey, Reach, SignedAt, byte_string,
};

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
#[derive(Debug, Clone)]
pub struct Keyring {
    first: PublicKey,
    changes: Vec<KeyChange>,
    revision: u64,
    /// That of the bundle whose receipt is being checked, or 0.
    expiry_s: u32,
}

impl Keyring {
    /// A key is named by the revision that has brought it. This names a group's first key, whenever the group was added.
    pub const FIRST_KEY: u64 = 0;

    /// That of a node which knows only a group's `first` key, and no network file.
    pub fn of_first_key(first: PublicKey) -> Self {
        Self { first, changes: Vec::new(), revision: Self::FIRST_KEY, expiry_s: 0 }
    }

    /// Its group's.
    pub fn id(&self) -> GroupId {
        self.first.into()
    }

    /// Every key that the group has had or has announced, oldest first.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = PublicKey> {
        [self.first].into_iter().chain(self.changes.iter().map(|it| it.key))
    }

    /// The key with which the group is to sign.
    pub fn key_in_use(&self) -> PublicKey {
        self.changes.iter().rfind(|it| it.is_used).map_or(self.first, |it| it.key)
    }

    /// The revision that has brought its newest key. A node that has come so far knows every key in it.
    pub fn last_key_revision(&self) -> u64 {
        self.changes.last().map_or(Self::FIRST_KEY, |it| it.revision)
    }

    /// The same for the receipt of the bundle `id`. No key that was retired before that could be sent has signed for it.
    #[must_use]
    pub fn for_receipt_of(self, id: &BundleId) -> Self {
        Self { expiry_s: id.expiry_s(), ..self }
    }

    /// Judges a `signature` that claims to be by a key which the revision `key_revision` has.
    pub fn verify(
        &self,
        key_revision: u64,
        place: SignedAt,
        digest: &Hash,
        signature: &GroupSignature,
    ) -> Authenticity {
        if self.has_signed(place, digest, signature) {
            Authenticity::Valid
        } else if key_revision > self.revision {
            Authenticity::UnknownKey
        } else {
            Authenticity::Forged
        }
    }

    /// Whether `signature` is by one of its keys, and that one was not retired before `place`.
    pub fn has_signed(&self, place: SignedAt, digest: &Hash, signature: &GroupSignature) -> bool {
        let is_within = |reach: &Reach| reach.covers(place) && self.expiry_s <= reach.expiry_s;
        let ends = [None].into_iter().chain(self.changes.iter().rev().map(|it| it.old_key_up_to.as_ref()));
        self.keys()
            .rev()
            .zip(ends)
            .any(|(key, end)| end.is_none_or(is_within) && key.signed(digest, signature))
    }
}

impl Network {
    /// That of a ledger or builder group.
    pub fn keyring(&self, group: Name) -> Option<Keyring> {
        let first = self.builder(group).map(|it| it.key).or_else(|| self.ledger(group).map(|it| it.key))?;
        Some(Keyring {
            first,
            changes: self.key_changes.of(group).into(),
            revision: self.revision,
            expiry_s: 0,
        })
    }

    /// That of a ledger or builder group.
    pub fn group_id(&self, group: Name) -> Option<GroupId> {
        self.keyring(group).map(|it| it.id())
    }

    /// [`Keyring::has_signed`] for `group`.
    pub fn has_signed(
        &self,
        group: Name,
        place: SignedAt,
        digest: &Hash,
        signature: &GroupSignature,
    ) -> bool {
        self.keyring(group).is_some_and(|it| it.has_signed(place, digest, signature))
    }
}

#[cfg(test)]
mod tests {
    use super::{Authenticity::*, *};
    use crate::{GroupKey, KeyChanges};

    const GROUP: Name = Name::new("payments-0");
    const BUILDER: Name = Name::new("builder-0");
    const DIGEST: Hash = Hash([7; 32]);

    fn key(number: u8) -> GroupKey {
        GroupKey::from_secret([number; 32])
    }

    fn keyring(changes: &KeyChanges) -> Keyring {
        Keyring { first: key(1).public(), changes: changes.of(GROUP).into(), revision: 5, expiry_s: 0 }
    }

    #[test]
    fn only_a_key_from_a_later_revision_is_unknown() {
        let cases = [
            (1, Keyring::FIRST_KEY, Valid),
            (2, Keyring::FIRST_KEY, Forged),
            (1, 5, Valid),
            (2, 5, Forged),
            (1, 6, Valid),
            (2, 6, UnknownKey),
        ];
        for (signer, key_revision, expected) in cases {
            let signature = key(signer).sign(&DIGEST);
            let found =
                keyring(&KeyChanges::default()).verify(key_revision, SignedAt::Block(1), &DIGEST, &signature);
            assert_eq!(found, expected, "key {signer}, revision {key_revision}");
        }
    }

    #[test]
    fn a_retired_key_is_good_only_as_far_as_it_had_come() {
        let mut changes = KeyChanges::default();
        let signers = |changes: &KeyChanges, place| {
            Vec::from_iter(
                (1..=4).filter(|&it| keyring(changes).has_signed(place, &DIGEST, &key(it).sign(&DIGEST))),
            )
        };
        let reach = |far| Reach {
            height: far,
            links: [(BUILDER, far)].into(),
            expiry_s: 9,
            generation: 1,
            index: far,
        };

        changes.announce(GROUP, key(2).public(), 2);
        assert_eq!(
            (signers(&changes, SignedAt::Block(99)), keyring(&changes).key_in_use()),
            (vec![1, 2], key(1).public())
        );
        changes.use_announced(GROUP);
        assert_eq!(
            (signers(&changes, SignedAt::Block(99)), keyring(&changes).key_in_use()),
            (vec![1, 2], key(2).public())
        );
        changes.retire_old(GROUP, reach(10));
        let once = changes.clone();
        changes.announce(GROUP, key(3).public(), 5);
        changes.use_announced(GROUP);
        changes.retire_old(GROUP, reach(20));

        for (at, expected) in [(10, &[1, 2, 3][..]), (11, &[2, 3]), (20, &[2, 3]), (21, &[3])] {
            for place in
                [SignedAt::Block(at), SignedAt::Link(BUILDER, at), SignedAt::Log { generation: 1, index: at }]
            {
                assert_eq!(signers(&changes, place), expected, "{place:?}");
            }
        }
        assert_eq!(signers(&changes, SignedAt::Log { generation: 0, index: 99 }), [1, 2, 3]);
        assert_eq!(signers(&changes, SignedAt::fence(2)), [3]);
        assert_eq!(signers(&changes, SignedAt::Link(Name::new("builder-1"), 1)), [3]);
        let backdated = |expiry_s| {
            Keyring { expiry_s, ..keyring(&changes) }.has_signed(
                SignedAt::Block(1),
                &DIGEST,
                &key(1).sign(&DIGEST),
            )
        };
        assert!(backdated(9) && !backdated(10));
        assert!(changes.extends(&once) && !once.extends(&changes));
    }
}
