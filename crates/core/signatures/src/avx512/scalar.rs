//! What the two points of a signature are to be multiplied by, worked out one signature at a time.

use k256::{
    Scalar, U256,
    elliptic_curve::{
        PrimeField,
        ops::{Invert, Reduce},
        scalar::IsHigh,
    },
};

use crate::Claim;

/// The width of a digit by which the signature's own point is multiplied, and how many a half has.
pub(super) const POINT_BITS: usize = 4;
pub(super) const POINT_DIGITS: usize = 128 / POINT_BITS + 1;
/// The same for the generator, whose multiples are worked out beforehand.
pub(super) const GENERATOR_BITS: usize = 8;
pub(super) const GENERATOR_DIGITS: usize = 256 / GENERATOR_BITS + 1;

/// Multiplying a point by `LAMBDA` only multiplies its `x` by `BETA`. The other constants find the
/// two halves, as in `libsecp256k1`'s `scalar_split_lambda`, where their bound is proved.
pub(super) const LAMBDA: U256 =
    U256::from_be_hex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
pub(super) const BETA: U256 =
    U256::from_be_hex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee");
const MINUS_B1: U256 = U256::from_be_hex("00000000000000000000000000000000e4437ed6010e88286f547fa90abfe4c3");
const MINUS_B2: U256 = U256::from_be_hex("fffffffffffffffffffffffffffffffe8a280ac50774346dd765cda83db1562c");
const G1: U256 = U256::from_be_hex("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031");
const G2: U256 = U256::from_be_hex("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71");

/// The key is `(s / r) R - (digest / r) G`. Digits are signed, and the lowest comes first.
pub(super) struct Factors {
    /// Of `R`, and of `LAMBDA R`.
    pub(super) halves: [[i16; POINT_DIGITS]; 2],
    pub(super) generator: [i16; GENERATOR_DIGITS],
}

/// `None` for a claim whose `r` or `s` is out of range.
pub(super) fn factors(claims: &[Claim]) -> Vec<Option<Factors>> {
    let parse = |claim: &Claim| {
        let in_range = |at: usize| {
            let scalar = Scalar::from_repr(claim.signature.as_chunks::<32>().0[at].into());
            scalar.into_option().filter(|scalar| *scalar != Scalar::ZERO)
        };
        in_range(0).zip(in_range(1))
    };
    let signatures: Vec<_> = claims.iter().map(parse).collect();
    let mut inverses = invert_all(signatures.iter().flatten().map(|(r, _)| *r)).into_iter();
    let factors = signatures.into_iter().zip(claims).map(|(signature, claim)| {
        let ((_, s), inverse) = (signature?, inverses.next()?);
        let digest = Scalar::reduce(U256::from_be_slice(&claim.digest));
        Some(Factors {
            halves: split(s * inverse).map(digits::<POINT_BITS, _>),
            generator: digits::<GENERATOR_BITS, _>(-digest * inverse),
        })
    });
    factors.collect()
}

/// With one inversion in all, of the product.
fn invert_all(scalars: impl DoubleEndedIterator<Item = Scalar> + Clone) -> Vec<Scalar> {
    let mut product = Scalar::ONE;
    let multiply = |scalar: Scalar| {
        let before = product;
        product *= scalar;
        before
    };
    let mut inverses: Vec<_> = scalars.clone().map(multiply).collect();
    let mut inverse = product.invert_vartime().expect("none of them is zero");
    for (before, scalar) in inverses.iter_mut().rev().zip(scalars.rev()) {
        *before *= inverse;
        inverse *= scalar;
    }
    inverses
}

/// Two numbers within `2^128` of zero, such that `scalar = first + LAMBDA second`.
fn split(scalar: Scalar) -> [Scalar; 2] {
    let rounded = |factor: &U256| {
        let [_, half, low, high] = U256::from(scalar).mul_wide(factor).1.to_words();
        Scalar::from(u128::from(high) << 64 | u128::from(low)) + Scalar::from(half >> 63)
    };
    let second = rounded(&G1) * Scalar::reduce(MINUS_B1) + rounded(&G2) * Scalar::reduce(MINUS_B2);
    [scalar - second * Scalar::reduce(LAMBDA), second]
}

/// Digits within `2^(BITS - 1)` of zero.
fn digits<const BITS: usize, const COUNT: usize>(scalar: Scalar) -> [i16; COUNT] {
    let (sign, size) = if scalar.is_high().into() { (-1, -scalar) } else { (1, scalar) };
    let size = U256::from(size);
    assert!(size.bits_vartime() < BITS * COUNT, "the digits leave room for the last carry");
    let (words, mut carry) = (size.to_words(), 0);
    std::array::from_fn(|at| {
        let word = words.get(at * BITS / 64).map_or(0, |word| word >> (at * BITS % 64));
        let digit = (word % (1 << BITS)) as i16 + carry;
        carry = i16::from(digit > 1 << (BITS - 1));
        sign * (digit - (carry << BITS))
    })
}
