//! The two costly steps of checking a signature: Keccak-256, and finding or confirming the key. No I/O.
//!
//! A key is found by `libsecp256k1` ([`Claim::recover`]). Whoever is then given that key as a [`Hint`] can confirm
//! many signatures together, at about a third of the cost ([`all_hold`]).
//!
//! The vector code hashes and finds keys eight at a time. It is our own and unaudited, so it runs only for a caller
//! whose [`SignatureCode`] asks for it, and only where the processor has AVX-512 with 52-bit multiplication. Each of
//! a vector's eight *places* then holds one hash or one signature. The answers are the same either way.
//!
//! Nothing here sees a secret, so nothing needs to take constant time. The batch and the vector code handle only
//! the ordinary case, and can only say yes. The audit recovers with `libsecp256k1` alone, so every run compares them.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod batch;
#[cfg(test)]
mod samples;
mod scalar;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[cfg(target_arch = "x86_64")]
use avx512::Vectors;
pub use batch::{Batched, MIN_BATCH, all_hold};
use keccak_asm::Keccak256;
use secp256k1::{
    Message, PublicKey, SECP256K1,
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

/// What recovery finds out about a claim. It need not be trusted: [`all_hold`] checks it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hint {
    /// The key that made the signature.
    pub key: Key,
    /// The `y` of the point whose `x` is `r`, big-endian.
    pub y: [u8; 32],
}

impl Claim {
    /// The key that made the signature, if any could have, as `libsecp256k1` finds it.
    pub fn recover(&self) -> Option<Key> {
        let recovery = if self.is_odd { RecoveryId::One } else { RecoveryId::Zero };
        let signature = RecoverableSignature::from_compact(&self.signature, recovery).ok()?;
        let key = SECP256K1.recover_ecdsa(Message::from_digest(self.digest), &signature).ok()?;
        key.serialize_uncompressed().last_chunk().copied()
    }

    /// The hint for this claim, if `key` made it. It takes a square root, which is a tenth of a recovery.
    pub fn hint(&self, key: Key) -> Option<Hint> {
        let mut compressed = [2 + u8::from(self.is_odd); 33];
        compressed[1..].copy_from_slice(&self.signature[..32]);
        let point = PublicKey::from_byte_array_compressed(compressed).ok()?.serialize_uncompressed();
        Some(Hint { key, y: *point.last_chunk()? })
    }
}

/// The Keccak-256 of `bytes`, as `keccak-asm` finds it.
pub fn keccak(bytes: impl AsRef<[u8]>) -> [u8; 32] {
    Keccak256::digest(bytes).into()
}

/// Which code checks users' signatures. The default is the libraries alone.
///
/// It governs hashing too. A wrong hash of a bundle or of a key would let money move, just as a wrong key would.
#[derive(Debug, Clone, Copy, Default)]
pub struct SignatureCode {
    #[cfg(target_arch = "x86_64")]
    vectors: Option<Vectors>,
}

impl SignatureCode {
    /// The vector code if it is wanted and this processor can run it, and else the default.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn new(wants_vectors: bool) -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            vectors: Vectors::detect().filter(|_| wants_vectors),
        }
    }

    /// Whether it is the vector code.
    pub fn is_vector(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.vectors.is_some() {
            return true;
        }
        false
    }

    /// [`Claim::recover`] and [`Claim::hint`] for those that the vector code can do. `None` says nothing about a claim.
    pub fn recover_ordinary(self, claims: &[Claim]) -> Vec<Option<Hint>> {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = self.vectors {
            let mut keys = vectors.recover_ordinary(claims);
            keys.resize(claims.len(), None);
            return keys;
        }
        vec![None; claims.len()]
    }

    /// [`keccak`] for each.
    pub fn keccak_all<T: AsRef<[u8]>>(self, inputs: &[T]) -> Vec<[u8; 32]> {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = self.vectors.filter(|_| inputs.len() > 1) {
            return vectors.keccak_all(&inputs.iter().map(T::as_ref).collect::<Vec<_>>());
        }
        inputs.iter().map(keccak).collect()
    }
}

static VECTOR_CALLS: AtomicU64 = AtomicU64::new(0);

/// How often this process has entered the vector code, for whatever purpose.
pub fn vector_calls() -> u64 {
    VECTOR_CALLS.load(Relaxed)
}

/// The standard harness cannot skip a test at run time, which is when the processor is known.
#[cfg(test)]
fn main() {
    let trials = batch::tests::all();
    #[cfg(target_arch = "x86_64")]
    let trials = trials.into_iter().chain(avx512::tests::all()).collect();
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit();
}
