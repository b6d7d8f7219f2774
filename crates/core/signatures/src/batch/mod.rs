//! Confirms many signatures against known keys in one equation.
//!
//! Recovery finds the one key `Q` for which `R = (z/s) G + (r/s) Q`, where `z` is the digest and `R` is the point
//! with `x = r` and the signature's parity. Given `Q` and `R`, this checks that the sum of
//! `a ((z/s) G + (r/s) Q - R)` over all the claims is the neutral point, with a factor `a` of 128 bits for each.
//!
//! The curve's order is prime. So if one claim is false, at most one value of its factor makes the sum neutral,
//! whatever the others are. The factors are a hash of all the input, so each try at a forgery has a chance of `2^-128`.

mod sum;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use k256::{Scalar, elliptic_curve::Group};
use secp256k1::constants::{GENERATOR_X, GENERATOR_Y};
use sum::{Point, Term};

use crate::{
    Claim, Hint, Key,
    scalar::{Numbers, invert_all, split},
};

/// Fewer signatures than this are recovered faster one by one.
pub const MIN_BATCH: usize = 14;

/// Whether [`Claim::recover`] would find the hinted key for every claim. A no says nothing about any of them: it
/// is also the answer to a wrong hint, and to rare true batches, such as one that has a signature twice.
pub fn all_hold(batch: &[(Claim, Hint)]) -> bool {
    let total = terms(batch, &factors(batch)).and_then(|terms| sum::sum(&terms));
    let holds = total.is_some_and(|total| total.is_identity().into());
    if holds { &CONFIRMED } else { &UNCONFIRMED }.fetch_add(batch.len() as u64, Relaxed);
    holds
}

static CONFIRMED: AtomicU64 = AtomicU64::new(0);
static UNCONFIRMED: AtomicU64 = AtomicU64::new(0);

/// How many signatures this process has had in batches.
#[derive(Debug, Clone, Copy)]
pub struct Batched {
    /// In those that held.
    pub confirmed: u64,
    /// In the others.
    pub unconfirmed: u64,
}

impl Batched {
    /// So far.
    pub fn count() -> Self {
        Self { confirmed: CONFIRMED.load(Relaxed), unconfirmed: UNCONFIRMED.load(Relaxed) }
    }
}

/// Every field has a fixed length, so two different batches never hash the same bytes.
fn factors(batch: &[(Claim, Hint)]) -> Vec<u128> {
    let mut input = Vec::with_capacity(size_of_val(batch));
    for (Claim { digest, signature, is_odd }, Hint { key, y }) in batch {
        for field in [&digest[..], signature, &[u8::from(*is_odd)], key, y] {
            input.extend_from_slice(field);
        }
    }
    let mut output = vec![[0; 16]; batch.len()];
    let mut hasher = blake3::Hasher::new_derive_key("superbuilder: factors of a batch of signatures");
    hasher.update(&input).finalize_xof().fill(output.as_flattened_mut());
    output.into_iter().map(u128::from_le_bytes).collect()
}

/// The terms of the sum. `None` if a number is out of range, or a point is not the one that recovery would use.
fn terms(batch: &[(Claim, Hint)], factors: &[u128]) -> Option<Vec<Term>> {
    let numbers = batch.iter().map(|(claim, _)| Numbers::of(claim)).collect::<Option<Vec<_>>>()?;
    let inverses = invert_all(numbers.iter().map(|it| it.s));
    let mut terms = Vec::with_capacity(3 * batch.len() + 2);
    let mut keys = Vec::with_capacity(batch.len() + 1);
    let mut of_generator = Scalar::ZERO;
    for (at, (claim, hint)) in batch.iter().enumerate() {
        if (hint.y[31] & 1 == 1) != claim.is_odd {
            return None;
        }
        let point = Point::on_curve(claim.signature.first_chunk()?, &hint.y)?;
        terms.push(Term { point: point.negated(), factor: factors[at] });
        let share = Scalar::from(factors[at]) * inverses[at];
        of_generator += share * numbers[at].digest;
        keys.push((&hint.key, share * numbers[at].r));
    }
    let generator: Key = *[GENERATOR_X, GENERATOR_Y].as_flattened().first_chunk()?;
    keys.push((&generator, of_generator));
    // A busy wallet's key comes many times. It must be one term, since `sum` never adds a point to itself.
    keys.sort_unstable_by_key(|&(key, _)| key);
    for same in keys.chunk_by(|left, right| left.0 == right.0) {
        let point = Point::on_curve(same[0].0.first_chunk()?, same[0].0.last_chunk()?)?;
        let [first, second] = split(same.iter().map(|(_, factor)| factor).sum());
        terms.extend([Term::new(point, first)?, Term::new(point.times_lambda(), second)?]);
    }
    Some(terms)
}
