//! Users' keys: secp256k1, with Ethereum's addresses and signatures.

use secp256k1::{
    Message, PublicKey, SECP256K1, SecretKey,
    ecdsa::{RecoverableSignature, RecoveryId},
};

use crate::{Bundle, BundleId, Cancellation, Hash, Name, SignedBundle, byte_string, eip712};

byte_string!(
    /// An account: the last 20 bytes of the Keccak-256 of a public key.
    Address,
    20
);

byte_string!(
    /// A user's signature: `r`, `s`, and `v` as 27 or 28 (or 0 or 1).
    Signature,
    65
);

impl Address {
    fn of(key: &PublicKey) -> Self {
        let hash = eip712::keccak(&key.serialize_uncompressed()[1..]);
        Self(*hash.last_chunk().expect("a hash is longer than an address"))
    }
}

impl Signature {
    /// Who made it, if it is a signature of `digest` at all.
    pub fn signer(&self, digest: &Hash) -> Option<Address> {
        let recovery = match self.0[64] {
            0 | 27 => RecoveryId::Zero,
            1 | 28 => RecoveryId::One,
            _ => return None,
        };
        let signature = RecoverableSignature::from_compact(&self.0[..64], recovery).ok()?;
        SECP256K1.recover_ecdsa(Message::from_digest(digest.0), &signature).ok().as_ref().map(Address::of)
    }
}

/// A user's secret key.
#[derive(Clone)]
pub struct Wallet(SecretKey);

impl Wallet {
    /// The wallet with this secret, unless the secret is outside the curve's range.
    pub fn from_secret(secret: [u8; 32]) -> Option<Self> {
        SecretKey::from_byte_array(secret).ok().map(Self)
    }

    /// Wallet `number` of the family that `seed` and `purpose` name. For test networks: whoever
    /// knows the seed has the keys.
    pub fn derive(seed: u64, purpose: &str, number: u64) -> Self {
        let secret =
            crate::Hasher::new("wallet").number(seed).text(purpose.as_bytes()).number(number).finish();
        Self::from_secret(secret.0).expect("a hash is a valid secret, but for a chance of 2^-128")
    }

    /// Its secret.
    pub fn secret(&self) -> [u8; 32] {
        self.0.secret_bytes()
    }

    /// Its address. This takes about 20 µs, so keep the answer.
    pub fn address(&self) -> Address {
        Address::of(&self.0.public_key(SECP256K1))
    }

    /// Its signature of `digest`.
    pub fn sign_digest(&self, digest: &Hash) -> Signature {
        let signature = SECP256K1.sign_ecdsa_recoverable(Message::from_digest(digest.0), &self.0);
        let (recovery, compact) = signature.serialize_compact();
        let mut bytes = [27 + i32::from(recovery) as u8; 65];
        bytes[..64].copy_from_slice(&compact);
        Signature(bytes)
    }

    /// Signs a bundle whose only signer it is.
    pub fn sign(&self, bundle: Bundle) -> SignedBundle {
        let signatures = [self.sign_digest(&eip712::bundle_digest(&bundle))].into();
        SignedBundle { bundle, signatures }
    }

    /// Signs a wish to cancel the bundle `id`.
    pub fn cancel(&self, network: Name, id: BundleId) -> Cancellation {
        Cancellation { id, signature: self.sign_digest(&eip712::cancel_digest(network, &id)) }
    }
}
