//! The Ed25519 key with which a ledger or builder group signs. All its replicas hold the same one.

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
        GroupSignature(self.0.sign(&digest.0).to_bytes())
    }
}

impl PublicKey {
    /// Whether its group made `signature` for `digest`.
    pub fn signed(&self, digest: &Hash, signature: &GroupSignature) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&digest.0, &(&signature.0).into()).is_ok())
    }
}
