//! What the two points of a signature are to be multiplied by, worked out one signature at a time.

use k256::{Scalar, U256, elliptic_curve::scalar::IsHigh};

use crate::{
    Claim,
    scalar::{Numbers, invert_all, split},
};

/// The width of a digit by which the signature's own point is multiplied, and how many a half has.
pub(super) const POINT_BITS: usize = 4;
pub(super) const POINT_DIGITS: usize = 128 / POINT_BITS + 1;
/// The same for the generator, whose multiples are worked out beforehand.
pub(super) const GENERATOR_BITS: usize = 8;
pub(super) const GENERATOR_DIGITS: usize = 256 / GENERATOR_BITS + 1;

/// The factors of a point, and of `LAMBDA` times it. Digits are signed, and the lowest comes first.
pub(super) type Halves = [[i16; POINT_DIGITS]; 2];

pub(super) fn halves(factor: Scalar) -> Halves {
    split(factor).map(digits::<POINT_BITS, _>)
}

/// The key is `(s / r) R - (digest / r) G`. Both factors are zero for a claim whose `r` or `s` is out of range.
pub(super) fn factors(claims: &[Claim]) -> (Vec<Halves>, Vec<[i16; GENERATOR_DIGITS]>) {
    let numbers: Vec<_> = claims.iter().map(Numbers::of).collect();
    let mut inverses = invert_all(numbers.iter().flatten().map(|it| it.r)).into_iter();
    let factors = numbers.into_iter().map(|numbers| {
        let (Numbers { digest, s, .. }, inverse) = (numbers?, inverses.next()?);
        Some((s * inverse, -digest * inverse))
    });
    let in_digits = |(of_point, of_generator)| (halves(of_point), digits::<GENERATOR_BITS, _>(of_generator));
    factors.map(Option::unwrap_or_default).map(in_digits).unzip()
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
