//! Users' keys: secp256k1, with Ethereum's addresses and signatures.

use sb_signatures::{Claim, Key, keccak};
use secp256k1::{Message, SECP256K1, SecretKey};

use crate::{Bundle, BundleId, Cancellation, Hash, Name, SignedBundle, byte_string, eip712};

byte_string!(
    /// An account: the last 20 bytes of the Keccak-256 of a public key.
    Address,
    20,
    crate::text::address
);

byte_string!(
    /// A user's signature: `r`, `s`, and `v` as 27 or 28 (or 0 or 1).
    Signature,
    65
);

byte_string!(
    /// What makes a signature cheaper to check: the `x` and `y` of the signer's key, and then the `y` of the point
    /// whose `x` is the signature's `r`. Nobody trusts it.
    Hint,
    96
);

impl Hint {
    pub(crate) fn parts(&self) -> sb_signatures::Hint {
        let (key, y) = (self.0.first_chunk(), self.0.last_chunk());
        sb_signatures::Hint { key: *key.expect("it is longer"), y: *y.expect("it is longer") }
    }
}

impl From<sb_signatures::Hint> for Hint {
    fn from(sb_signatures::Hint { key, y }: sb_signatures::Hint) -> Self {
        let mut bytes = [0; 96];
        bytes[..64].copy_from_slice(&key);
        bytes[64..].copy_from_slice(&y);
        Self(bytes)
    }
}

impl Address {
    pub(crate) fn from_hash_of_key(hash: &[u8; 32]) -> Self {
        Self(*hash.last_chunk().expect("a hash is longer than an address"))
    }
}

impl Signature {
    /// Who made it, if it is a signature of `digest` at all.
    pub fn signer(&self, digest: &Hash) -> Option<Address> {
        Some(Address::from_hash_of_key(&keccak(self.claim(digest)?.recover()?)))
    }

    /// Its hint, if it is a signature of `digest` at all.
    pub fn hint(&self, digest: &Hash) -> Option<Hint> {
        let claim = self.claim(digest)?;
        claim.hint(claim.recover()?).map(Hint::from)
    }

    pub(crate) fn claim(&self, digest: &Hash) -> Option<Claim> {
        let [signature @ .., parity] = self.0;
        let is_odd = match parity {
            0 | 27 => false,
            1 | 28 => true,
            _ => return None,
        };
        Some(Claim { digest: digest.0, signature, is_odd })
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
        Address::from_hash_of_key(&keccak(self.key()))
    }

    fn key(&self) -> Key {
        let [_, key @ ..] = self.0.public_key(SECP256K1).serialize_uncompressed();
        key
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
        SignedBundle::new(bundle, signatures)
    }

    /// [`Signature::hint`] for a signature of its own, which takes no recovery.
    pub fn hint(&self, signature: &Signature, digest: &Hash) -> Option<Hint> {
        signature.claim(digest)?.hint(self.key()).map(Hint::from)
    }

    /// Signs a wish to cancel the bundle `id`.
    pub fn cancel(&self, network: Name, id: BundleId) -> Cancellation {
        Cancellation { id, signature: self.sign_digest(&eip712::cancel_digest(network, &id)) }
    }
}
