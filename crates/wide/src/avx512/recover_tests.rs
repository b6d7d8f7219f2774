//! The vector code against `libsecp256k1`, with no falling back on it.

use k256::{Scalar, U256, elliptic_curve::ops::Reduce};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use secp256k1::{SECP256K1, SecretKey, constants::CURVE_ORDER};

use super::Vectors;
use crate::{Claim, recover_all};

fn claim(digest: [u8; 32], r: [u8; 32], s: [u8; 32], is_odd: bool) -> Claim {
    Claim { digest, signature: bytemuck::cast([r, s]), is_odd }
}

/// Half of these have no key, because no point lies above their `r`.
#[test]
fn finds_every_key_of_random_signatures_by_itself() {
    let Some(vectors) = Vectors::detect() else { return };
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for count in [3, 7, 8, 11, 64].repeat(400) {
        let draw = |_| claim(random.random(), random.random(), random.random(), random.random());
        let claims: Vec<_> = (0..count).map(draw).collect();
        assert_eq!(vectors.recover_ordinary(&claims), claims.iter().map(Claim::recover).collect::<Vec<_>>());
    }
}

#[test]
fn agrees_on_numbers_at_and_beyond_their_bounds() {
    let order = U256::from_be_slice(&CURVE_ORDER);
    let near =
        |middle: U256| (0..5u8).map(move |step| middle.wrapping_add(&step.into()).wrapping_sub(&2u8.into()));
    let middles = [U256::ZERO, order, order >> 1, U256::ONE << 128, U256::ONE << 255];
    let numbers: Vec<_> = middles
        .into_iter()
        .flat_map(near)
        .map(|it| k256::elliptic_curve::bigint::Encoding::to_be_bytes(&it))
        .collect();
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for count in (0..20).cycle().take(2_000) {
        let mut number = || *numbers.choose(&mut random).unwrap();
        let claims: Vec<_> = (0..count).map(|at| claim(number(), number(), number(), at % 2 == 0)).collect();
        assert_eq!(recover_all(&claims), claims.iter().map(Claim::recover).collect::<Vec<_>>());
    }
}

/// With `R` and both factors small multiples, the total often meets itself or its opposite.
#[test]
fn agrees_where_a_point_is_added_to_itself_or_its_opposite() {
    let small = |number: i64| {
        if number < 0 { -Scalar::from(number.unsigned_abs()) } else { Scalar::from(number as u64) }
    };
    let mut claims = Vec::new();
    for nonce in [1, 2, 3, 16, 256, -1, -2] {
        let point = SecretKey::from_byte_array(small(nonce).to_bytes().into()).unwrap().public_key(SECP256K1);
        let [parity, x @ ..] = point.serialize();
        let times_r = |number| (small(number) * Scalar::reduce(U256::from_be_slice(&x))).to_bytes().into();
        for of_point in -17..=17 {
            for of_generator in [0, 1, of_point * nonce, -of_point * nonce, 256 + of_point * nonce] {
                claims.push(claim(times_r(-of_generator), x, times_r(of_point), parity == 3));
            }
        }
    }
    let expected: Vec<_> = claims.iter().map(Claim::recover).collect();
    assert_eq!(recover_all(&claims), expected);
    if let Some(vectors) = Vectors::detect() {
        let mut pairs = vectors.recover_ordinary(&claims).into_iter().zip(expected);
        assert!(pairs.any(|(found, key)| found.is_none() && key.is_some()), "some of these are not ordinary");
    }
}
