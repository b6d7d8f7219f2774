//! The two costly steps of checking a signature, done for eight signatures at a time. No I/O.
//!
//! By default the work is left to `keccak-asm` and `libsecp256k1`. The vector code is our own and
//! unaudited, so it runs only for a caller whose [`SignatureCode`] asks for it, and only where the
//! processor has AVX-512 with 52-bit multiplication. Each of a vector's eight *places* then holds one
//! hash or one signature. The answers are the same either way.
//!
//! Nothing here sees a secret, so nothing needs to take constant time. The vector code handles only
//! the ordinary case, and gives no key in any other. The audit recovers with `libsecp256k1` alone, so
//! every run compares the two.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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

    /// [`Claim::recover`] for those that the vector code can do. `None` says nothing about a claim.
    pub fn recover_ordinary(self, claims: &[Claim]) -> Vec<Option<Key>> {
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
    #[cfg(target_arch = "x86_64")]
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), avx512::tests::all()).exit();
}
