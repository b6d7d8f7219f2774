//! The Ed25519 key with which a ledger or builder group signs. All its replicas hold the same one.

use std::{cell::RefCell, collections::BTreeMap};

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};

use crate::{Hash, byte_string};

byte_string!(
    /// A group's public key.
    PublicKey,
    32
);

byte_string!(
    /// A group's signature.
    GroupSignature,
    64
);

thread_local! {
    /// `None` unless [`GroupKey::remember_signatures`] has been called.
    static MADE: RefCell<Option<BTreeMap<(Hash, PublicKey), GroupSignature>>> = const { RefCell::new(None) };
}

/// A group's secret key.
#[derive(Clone)]
pub struct GroupKey(SigningKey);

impl GroupKey {
    /// The key with this secret.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&secret))
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Its signature of `digest`, which is the same whichever replica makes it.
    pub fn sign(&self, digest: &Hash) -> GroupSignature {
        let sign = || GroupSignature(self.0.sign(&digest.0).to_bytes());
        MADE.with_borrow_mut(|made| match made {
            Some(made) => *made.entry((*digest, self.public())).or_insert_with(sign),
            None => sign(),
        })
    }

    /// Has this thread keep each signature that it makes from now on, and neither make nor check that one again. No
    /// result changes. It is for the simulator, whose nodes share a thread. A real node would only fill its memory.
    pub fn remember_signatures() {
        MADE.set(Some(BTreeMap::new()));
    }
}

impl PublicKey {
    /// Whether it made `signature` for `digest`. For a group's signature, ask its [`Keyring`](crate::Keyring) instead.
    pub fn signed(&self, digest: &Hash, signature: &GroupSignature) -> bool {
        MADE.with_borrow(|made| made.as_ref().is_some_and(|it| it.get(&(*digest, *self)) == Some(signature)))
            || VerifyingKey::from_bytes(&self.0)
                .is_ok_and(|key| key.verify_strict(&digest.0, &(&signature.0).into()).is_ok())
    }
}
