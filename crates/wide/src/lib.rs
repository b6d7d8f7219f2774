//! The two costly steps of checking a signature, done for eight signatures at a time. No I/O.
//!
//! Where the processor has AVX-512 with 52-bit multiplication, each of a vector's eight *places*
//! holds one hash or one signature. Elsewhere, for a remainder too small to repay a whole vector, and
//! if the environment has `SUPERBUILDER_PORTABLE_SIGNATURES=1`, the work is left to `keccak-asm` and
//! `libsecp256k1`. The answers are the same either way.
//!
//! Nothing here sees a secret, so nothing needs to take constant time. The vector code handles only
//! the ordinary case, and gives no key in any other. The audit recovers with `libsecp256k1` alone, so
//! every run compares the two.

#[cfg(target_arch = "x86_64")]
mod avx512;

#[cfg(target_arch = "x86_64")]
use avx512::Vectors;
use keccak_asm::Keccak256;
use secp256k1::{
    Message, SECP256K1,
    ecdsa::{RecoverableSignature, RecoveryId},
};

/// A point of the curve: `x` and then `y`, big-endian.
pub type Key = [u8; 64];

/// An ECDSA signature, and what it is said to sign.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    /// What is signed.
    pub digest: [u8; 32],
    /// `r` and then `s`, big-endian.
    pub signature: [u8; 64],
    /// Whether the point whose `x` is `r` has an odd `y`.
    pub is_odd: bool,
}

impl Claim {
    /// The key that made the signature, if any could have, as `libsecp256k1` finds it.
    pub fn recover(&self) -> Option<Key> {
        let recovery = if self.is_odd { RecoveryId::One } else { RecoveryId::Zero };
        let signature = RecoverableSignature::from_compact(&self.signature, recovery).ok()?;
        let key = SECP256K1.recover_ecdsa(Message::from_digest(self.digest), &signature).ok()?;
        key.serialize_uncompressed().last_chunk().copied()
    }
}

/// [`Claim::recover`] for those that the vector code can do. `None` says nothing about a claim.
pub fn recover_ordinary(claims: &[Claim]) -> Vec<Option<Key>> {
    #[cfg(target_arch = "x86_64")]
    if let Some(vectors) = Vectors::detect() {
        let mut keys = vectors.recover_ordinary(claims);
        keys.resize(claims.len(), None);
        return keys;
    }
    vec![None; claims.len()]
}

/// The Keccak-256 of `bytes`.
pub fn keccak(bytes: impl AsRef<[u8]>) -> [u8; 32] {
    Keccak256::digest(bytes).into()
}

/// [`keccak`] for each.
pub fn keccak_all<T: AsRef<[u8]>>(inputs: &[T]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some(vectors) = Vectors::detect().filter(|_| inputs.len() > 1) {
        return vectors.keccak_all(&inputs.iter().map(T::as_ref).collect::<Vec<_>>());
    }
    inputs.iter().map(keccak).collect()
}
