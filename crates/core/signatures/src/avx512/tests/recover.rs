//! The vector code against `libsecp256k1`, with no falling back on it.

use k256::{
    Scalar, U256,
    elliptic_curve::{bigint::Encoding, ops::Reduce},
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use secp256k1::constants::CURVE_ORDER;

use crate::{
    Claim,
    avx512::Vectors,
    samples::{any_scalar, awkward_scalar, by_library, claim, crafted, numbers_near_bounds, rounds},
    scalar::LAMBDA,
    two_yeses::Arithmetic,
};

/// Every key that is given must be right. Returns how many claims have a key that was not given.
fn compare(vectors: Vectors, claims: &[Claim]) -> usize {
    let keys = vectors.propose(claims);
    assert_eq!(keys.len(), claims.len());
    let is_left_out = |(key, claim): &(Option<_>, &Claim)| {
        let expected = by_library(claim);
        assert!(key.is_none() || *key == expected, "{claim:x?} among {claims:x?}");
        *key != expected
    };
    keys.into_iter().zip(claims).filter(is_left_out).count()
}

/// Half of these have no key, because no point lies above their `r`.
pub(super) fn finds_every_key_of_random_signatures_by_itself(vectors: Vectors) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for count in [3, 7, 8, 11, 64].repeat(400 * rounds()) {
        let draw = |_| claim(random.random(), random.random(), random.random(), random.random());
        let claims: Vec<_> = (0..count).map(draw).collect();
        assert_eq!(vectors.propose(&claims), claims.iter().map(by_library).collect::<Vec<_>>());
    }
}

pub(super) fn agrees_on_numbers_at_and_beyond_their_bounds(vectors: Vectors) {
    let numbers = numbers_near_bounds();
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for count in (0..20).cycle().take(2_000 * rounds()) {
        let mut number = || *numbers.choose(&mut random).unwrap();
        let claims: Vec<_> = (0..count).map(|at| claim(number(), number(), number(), at % 2 == 0)).collect();
        compare(vectors, &claims);
    }
}

/// With `R` and both factors small multiples, the total often meets itself or its opposite.
pub(super) fn agrees_where_a_point_is_added_to_itself_or_its_opposite(vectors: Vectors) {
    let small = |number: i64| {
        if number < 0 { -Scalar::from(number.unsigned_abs()) } else { Scalar::from(number as u64) }
    };
    let mut claims = Vec::new();
    for nonce in [1, 2, 3, 16, 256, -1, -2] {
        for of_point in -17..=17 {
            for of_generator in [0, 1, of_point * nonce, -of_point * nonce, 256 + of_point * nonce] {
                claims.push(crafted(small(nonce), small(of_point), small(of_generator)));
            }
        }
    }
    assert!(compare(vectors, &claims) > 0, "some of these are not ordinary");
}

/// A forger picks `R` and one factor at will, and so each half of that factor. Some keys are infinite.
pub(super) fn agrees_on_factors_and_halves_that_a_forger_would_choose(vectors: Vectors) {
    let (mut random, lambda) = (ChaCha8Rng::seed_from_u64(3), Scalar::reduce(LAMBDA));
    for count in [3, 8, 13, 64].repeat(200 * rounds()) {
        let draw = |_| {
            let [nonce, first, second, other] = [(); 4].map(|()| awkward_scalar(&mut random));
            let nonces = [nonce, nonce * lambda, any_scalar(&mut random)];
            let nonce = *nonces.choose(&mut random).filter(|it| **it != Scalar::ZERO).unwrap_or(&Scalar::ONE);
            let of_point = *[first, second * lambda, first + second * lambda].choose(&mut random).unwrap();
            let product = nonce * of_point;
            let others = [Scalar::ZERO, other, product, -product, other - product, any_scalar(&mut random)];
            crafted(nonce, of_point, *others.choose(&mut random).unwrap())
        };
        compare(vectors, &(0..count).map(draw).collect::<Vec<_>>());
    }
}

/// A forger also picks its neighbours. It must neither get their keys nor cost them theirs.
pub(super) fn a_claim_without_a_key_leaves_the_other_places_alone(vectors: Vectors) {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let (one, mut above_no_point) = (U256::ONE.to_be_bytes(), [0; 32]);
    above_no_point[31] = 5;
    let mut keyless =
        vec![crafted(Scalar::ONE, Scalar::ONE, -Scalar::ONE), claim(one, above_no_point, one, true)];
    for number in [[0; 32], CURVE_ORDER, [0xff; 32]] {
        keyless.extend([claim(one, number, one, false), claim(one, one, number, false)]);
    }
    for places in (0..=u8::MAX).cycle().take(1024 * rounds()) {
        let has_key = |at: usize| places >> (at % 8) & 1 == 0;
        let draw = |at| {
            let [nonce, of_point, of_generator] = [(); 3].map(|()| any_scalar(&mut random));
            if has_key(at) {
                crafted(nonce, of_point, of_generator)
            } else {
                *keyless.choose(&mut random).unwrap()
            }
        };
        let claims: Vec<_> = (0..13).map(draw).collect();
        let keys = vectors.propose(&claims);
        assert_eq!(keys, claims.iter().map(by_library).collect::<Vec<_>>());
        assert!(keys.iter().enumerate().all(|(at, key)| key.is_some() == has_key(at)));
    }
}
