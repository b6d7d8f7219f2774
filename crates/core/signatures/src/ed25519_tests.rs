//! A prepared key against the library's strict check.

use curve25519_dalek::constants::EIGHT_TORSION;
use libtest_mimic::Trial;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

pub(crate) fn all() -> Vec<Trial> {
    let trial = |name: &str, test: fn()| {
        Trial::test(format!("ed25519::{name}"), move || {
            test();
            Ok(())
        })
    };
    vec![
        trial("terms_add_up_to_the_multiple", terms_add_up_to_the_multiple),
        trial(
            "agrees_on_whatever_the_owner_of_a_key_can_make",
            agrees_on_whatever_the_owner_of_a_key_can_make,
        ),
    ]
}

fn any_scalar(random: &mut ChaCha8Rng) -> Scalar {
    Scalar::from_bytes_mod_order(random.random())
}

fn terms_add_up_to_the_multiple() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let same_digits =
        |digit: u8| (0..42).fold(Scalar::ZERO, |sum, _| sum * Scalar::from(64u8) + Scalar::from(digit));
    let awkward = (0..64).map(same_digits).flat_map(|it| [it, -it, it + Scalar::ONE, -Scalar::ONE - it]);
    for factor in awkward.chain((0..500).map(|_| any_scalar(&mut random))) {
        let terms = OF_BASE.terms(&factor).map(|(term, is_negative)| if is_negative { -term } else { term });
        assert_eq!(terms.sum::<EdwardsPoint>(), EdwardsPoint::mul_base(&factor));
    }
}

/// Checks differ on keys and points that have a part of small order, or are nothing else, and on an `s` that is not reduced.
fn agrees_on_whatever_the_owner_of_a_key_can_make() {
    let (mut random, mut passed) = (ChaCha8Rng::seed_from_u64(2), 0);
    for of_key in EIGHT_TORSION {
        assert!(PreparedKey::new(&VerifyingKey::from(of_key)).is_none());
        let secret = any_scalar(&mut random);
        let key = VerifyingKey::from(EdwardsPoint::mul_base(&secret) + of_key);
        let prepared = PreparedKey::new(&key).unwrap();
        for (turn, of_point) in EIGHT_TORSION.repeat(24).into_iter().enumerate() {
            let nonce = if turn % 3 == 0 { Scalar::ZERO } else { any_scalar(&mut random) };
            let (r, message) =
                ((EdwardsPoint::mul_base(&nonce) + of_point).compress().0, random.random::<[u8; 32]>());
            let hash = Sha512::digest([r, key.to_bytes(), message].as_flattened());
            let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature = *[r, s.to_bytes()].as_flattened().first_chunk().unwrap();
            let mut flipped: [u8; 64] = signature;
            flipped[random.random_range(0..64)] ^= 1 << random.random_range(0..8);
            for signature in [signature, flipped, with_order_added(signature)] {
                let expected = key.verify_strict(&message, &(&signature).into()).is_ok();
                assert_eq!(
                    prepared.signed(&message, &signature),
                    expected,
                    "{key:?} {message:?} {signature:?}"
                );
                passed += usize::from(expected);
            }
        }
    }
    assert!(passed > 100);
}

fn with_order_added(mut signature: [u8; 64]) -> [u8; 64] {
    let mut carry = 1;
    for (byte, added) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
    }
    signature
}
