//! The two costly steps of checking a signature: Keccak-256, and finding or confirming the key. No I/O.
//!
//! Every hash is `keccak-asm`'s, and every no is `libsecp256k1`'s ([`Claim::recover`]). Where the processor has
//! AVX-512 IFMA, our own *vector code* spares that library the work of saying yes, with one signature in each of a
//! vector's eight *places*. Elsewhere, whoever is given keys as [`Hint`]s can confirm many together ([`all_hold`]).
//! Groups sign with Ed25519, which is checked faster by a [`PreparedKey`].
//!
//! # Two yeses
//!
//! The vector code is unaudited, so [`SignatureCode::check_twice`] does not trust it. A signature `(r, s)` of the digest
//! `z` is by the key `Q` exactly if `s R - r Q = z G`, where `R` has `x = r` and the signature's parity.
//!
//! 1. The vector code **proposes** `Q`, and the `y` of `R`. The first yes is that `Q` hashes to the signer.
//! 2. `k256` checks that `r` and `s` are in range, that `Q` and `(r, y)` are on the curve, and the parity.
//! 3. Each claim gets a secret factor `a` of 256 bits, new for each job. Each place in a job has two secret *masks*,
//!    `m G` and `n G`, which last as long as the process. `k256` adds them to the points, and multiplies the numbers.
//! 4. The vector code **sums** `(a s) (R + m G)` over the job. In another call, it sums `(-a r) (Q + n G)`.
//! 5. `libsecp256k1` adds up the answers, and multiplies `G` by the sum of `a z + a s m - a r n`. The second yes is
//!    that the two are equal.
//!
//! Call `E = s R - r Q - z G` a claim's error, and `D` the error of the two sums together. The second yes is given
//! exactly if `D` and all the `a E` add up to nothing.
//!
//! **If the proposals are wrong in any way**, and the sums are right, that has a chance of about `2^-256`: the group's
//! order is prime, and the code that proposes sees no secret.
//!
//! **If the sums are wrong too**, what counts is what that code sees. It keeps nothing between calls. In each call it
//! gets points and factors that are uniformly random and independent, whatever the claims are: no key, digest,
//! signature, mask or `a`. It learns only how many there are. So:
//!
//! - No sender can steer it into a rare case. It errs on a forger's job exactly as often as on an honest one of that
//!   size, or on a test's random terms. **Whatever the code is, a wrong yes is no likelier than that**, plus `2^-256`.
//! - An error is not enough, either. A term that is dropped, repeated, negated, swapped or wrongly multiplied leaves a
//!   multiple of a mask in `D`, which no sender can cancel. A wrong carry leaves the curve, or depends on masks likewise.
//! - `D` must be exactly the forger's `-a E`, though neither call is told anything of `E`. Code that was written around
//!   one forgery could do that, by adding its factor times that fixed point. Such a back door is not ruled out, and it
//!   would fail honest jobs as often as it passed the forger's.
//!
//! The first job that fails ends the use of vectors in the process ([`have_vectors_erred`]).
//! The vector code's time depends a little on its factors, which are used once, and not on the masks.
//! Journal: journal/two-yeses.md.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod batch;
mod ed25519;
#[cfg(test)]
mod samples;
mod scalar;
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
mod two_yeses;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

#[cfg(target_arch = "x86_64")]
use avx512::Vectors;
pub use batch::{Batched, MIN_BATCH, all_hold};
pub use ed25519::PreparedKey;
use keccak_asm::Keccak256;
use secp256k1::{
    Message, PublicKey, SECP256K1,
    ecdsa::{RecoverableSignature, RecoveryId},
};
pub use two_yeses::{Finding, Secret};

/// Fewer signatures than this are recovered faster one by one than they get two yeses.
const MIN_TWICE: usize = 6;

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

    /// Whether it is the vector code, and that has not [erred](have_vectors_erred).
    pub fn is_vector(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.vectors.is_some() {
            return !have_vectors_erred();
        }
        false
    }

    /// Gives [two yeses](crate#two-yeses) to those claims that it can. `is_signer` takes a claim's place, and a key.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn check_twice(
        self,
        claims: &[Claim],
        is_signer: impl Fn(usize, &Key) -> bool,
        secret: &Secret,
    ) -> Vec<Finding> {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = self.vectors.filter(|_| self.is_vector() && claims.len() >= MIN_TWICE) {
            return two_yeses::check(&vectors, claims, is_signer, secret);
        }
        vec![Finding::Unknown; claims.len()]
    }

    /// Gives the first yes alone, at half the cost. That does trust the vector code, so it is only for checking
    /// again what another replica has checked in full.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn check_once(self, claims: &[Claim], is_signer: impl Fn(usize, &Key) -> bool) -> Vec<Finding> {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = self.vectors.filter(|_| self.is_vector()) {
            return two_yeses::propose(&vectors, claims, is_signer);
        }
        vec![Finding::Unknown; claims.len()]
    }
}

static HAVE_VECTORS_ERRED: AtomicBool = AtomicBool::new(false);

/// Whether the vector code has disagreed with itself or with the library. This process then no longer uses it.
pub fn have_vectors_erred() -> bool {
    HAVE_VECTORS_ERRED.load(Relaxed)
}

/// For a caller who finds that a [doubted](Finding::Doubted) signature is good.
pub fn note_vectors_erred() {
    HAVE_VECTORS_ERRED.store(true, Relaxed);
}

static VECTOR_CALLS: AtomicU64 = AtomicU64::new(0);

/// How often this process has entered the vector code, for whatever purpose.
pub fn vector_calls() -> u64 {
    VECTOR_CALLS.load(Relaxed)
}

/// The standard harness cannot skip a test at run time, which is when the processor is known.
#[cfg(test)]
fn main() {
    let trials: Vec<_> =
        [batch::tests::all(), ed25519::tests::all(), two_yeses::tests::all()].into_iter().flatten().collect();
    #[cfg(target_arch = "x86_64")]
    let trials = trials.into_iter().chain(avx512::tests::all()).collect();
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit();
}
