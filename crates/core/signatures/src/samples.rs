//! Claims that a forger might choose, for the tests of the batch and of the vector code.

use k256::{
    Scalar, U256,
    elliptic_curve::{bigint::Encoding, ops::Reduce},
};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use secp256k1::{SECP256K1, SecretKey, constants::CURVE_ORDER};

use crate::{Claim, Hint};

/// `WIDE_ROUNDS` multiplies the work of the tests that draw their cases.
pub(crate) fn rounds() -> usize {
    std::env::var("WIDE_ROUNDS").map_or(1, |text| text.parse().expect("WIDE_ROUNDS is a number"))
}

pub(crate) fn by_library(claim: &Claim) -> Option<Hint> {
    claim.hint(claim.recover()?)
}

/// The claim whose key is `of_point R + of_generator G`, where `R` is `nonce G`.
pub(crate) fn crafted(nonce: Scalar, of_point: Scalar, of_generator: Scalar) -> Claim {
    let point = SecretKey::from_byte_array(nonce.to_bytes().into()).unwrap().public_key(SECP256K1);
    let [parity, x @ ..] = point.serialize();
    let times_r = |factor: Scalar| (factor * Scalar::reduce(U256::from_be_slice(&x))).to_bytes().into();
    claim(times_r(-of_generator), x, times_r(of_point), parity == 3)
}

pub(crate) fn any_scalar(random: &mut ChaCha8Rng) -> Scalar {
    Scalar::reduce(U256::from_be_bytes(random.random()))
}

/// Small, a power of two, or one digit over and over, where signed digits carry; of either sign.
pub(crate) fn awkward_scalar(random: &mut ChaCha8Rng) -> Scalar {
    let byte = *[0x77, 0x7f, 0x80, 0x81, 0x88, 0x99, 0xff].choose(random).unwrap();
    let size = Scalar::reduce(match random.random_range(0..4) {
        0 => U256::from(random.random_range(0..18u8)),
        1 => U256::ONE << random.random_range(0..256),
        2 => U256::from_be_bytes([byte; 32]) >> (4 * random.random_range(0..64)),
        _ => U256::from_be_slice(&CURVE_ORDER) >> random.random_range(1..130),
    });
    if random.random() { size } else { -size }
}

pub(crate) fn claim(digest: [u8; 32], r: [u8; 32], s: [u8; 32], is_odd: bool) -> Claim {
    Claim { digest, signature: *[r, s].as_flattened().first_chunk().unwrap(), is_odd }
}

/// Numbers just below, at and above each bound that the arithmetic has.
pub(crate) fn numbers_near_bounds() -> Vec<[u8; 32]> {
    let order = U256::from_be_slice(&CURVE_ORDER);
    let near =
        |middle: U256| (0..5u8).map(move |step| middle.wrapping_add(&step.into()).wrapping_sub(&2u8.into()));
    let prime = U256::ZERO.wrapping_sub(&((1u64 << 32) + 977).into());
    let middles = [
        U256::ZERO,
        order,
        prime,
        prime.wrapping_sub(&order),
        order >> 1,
        U256::ONE << 128,
        U256::ONE << 255,
    ];
    middles.into_iter().flat_map(near).map(|it| it.to_be_bytes()).collect()
}
