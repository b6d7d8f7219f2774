//! The vector code, and the only way into it.

mod curve;
mod field;
mod multiply;
mod recover;
mod scalar;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::atomic::Ordering::Relaxed;

use crate::{
    Claim, Hint, Key, VECTOR_CALLS,
    two_yeses::{Arithmetic, Term},
};

/// How many 64-bit numbers a vector holds.
const PLACES: usize = 8;

/// One bit for each place.
type Mask = u8;

/// Proof that this processor has the instructions.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Vectors(());

impl Vectors {
    pub(crate) fn detect() -> Option<Self> {
        let is_there = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        is_there.then_some(Self(()))
    }
}

#[allow(unsafe_code, reason = "the compiler cannot know which processor will run the program")]
impl Arithmetic for Vectors {
    fn propose(&self, claims: &[Claim]) -> Vec<Option<Hint>> {
        VECTOR_CALLS.fetch_add(1, Relaxed);
        // SAFETY: `detect` has found the instructions, which is all that the function needs.
        let mut hints = unsafe { recover::ordinary(claims) };
        hints.resize(claims.len(), None);
        hints
    }

    fn sum(&self, terms: &[Term]) -> Vec<Key> {
        VECTOR_CALLS.fetch_add(1, Relaxed);
        // SAFETY: as above.
        unsafe { multiply::sum(terms) }
    }
}

fn mask_where(holds: impl Fn(usize) -> bool) -> Mask {
    (0..PLACES).fold(0, |mask, place| mask | Mask::from(holds(place)) << place)
}
