//! The batch against `libsecp256k1`'s recovery, and its sum against `k256`'s own multiplication.

use k256::{
    FieldElement, ProjectivePoint, Scalar, U256,
    elliptic_curve::{bigint::Encoding, ops::Reduce, sec1::ToEncodedPoint},
};
use libtest_mimic::Trial;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use secp256k1::{Message, SECP256K1, SecretKey, constants::CURVE_ORDER};

use super::{
    all_hold, factors,
    sum::{Point, Term, sum},
    terms,
};
use crate::{
    Claim, Hint,
    samples::{any_scalar, awkward_scalar, by_library, claim, crafted, numbers_near_bounds, rounds},
    scalar::{LAMBDA, Numbers},
};

type Hinted = (Claim, Hint);

pub(crate) fn all() -> Vec<Trial> {
    macro_rules! trials {
        ($($test:ident,)*) => {
            vec![$(Trial::test(concat!("batch::", stringify!($test)), || {
                $test(&mut ChaCha8Rng::seed_from_u64(rounds() as u64));
                Ok(())
            }),)*]
        };
    }
    trials![
        true_batches_hold_whatever_their_size_and_however_busy_their_wallets,
        no_batch_holds_with_one_bit_changed,
        no_batch_holds_with_a_claim_that_recovery_gives_another_key_or_none,
        a_signature_whose_point_is_negated_holds_only_with_the_other_parity,
        a_key_and_its_opposite_are_not_taken_for_one,
        forgeries_that_would_cancel_under_known_factors_do_not,
        every_byte_of_a_batch_changes_every_factor,
        numbers_out_of_range_and_points_off_the_curve_give_no_terms,
        a_yes_is_right_on_numbers_that_a_forger_would_choose,
        the_sum_is_the_librarys_or_none,
    ]
}

fn signed(secret: [u8; 32], random: &mut ChaCha8Rng) -> Hinted {
    let (secret, digest) = (SecretKey::from_byte_array(secret).unwrap(), random.random());
    let (parity, signature) =
        SECP256K1.sign_ecdsa_recoverable(Message::from_digest(digest), &secret).serialize_compact();
    let claim = Claim { digest, signature, is_odd: i32::from(parity) == 1 };
    (claim, by_library(&claim).unwrap())
}

fn honest(count: usize, random: &mut ChaCha8Rng) -> Vec<Hinted> {
    (0..count).map(|_| signed(random.random(), random)).collect()
}

fn is_true((claim, hint): &Hinted) -> bool {
    by_library(claim) == Some(*hint)
}

fn negated(y: &[u8; 32]) -> [u8; 32] {
    FieldElement::from_bytes(y.into()).unwrap().negate(1).to_bytes().into()
}

/// Changes one of the bits of all its fields in a row. The parity comes last.
fn flip((claim, hint): &mut Hinted, bit: usize) {
    let mut bytes =
        claim.digest.iter_mut().chain(&mut claim.signature).chain(&mut hint.key).chain(&mut hint.y);
    match bytes.nth(bit / 8) {
        Some(byte) => *byte ^= 1 << (bit % 8),
        None => claim.is_odd ^= true,
    }
}

const BITS: usize = 8 * (32 + 64 + 64 + 32) + 1;

fn true_batches_hold_whatever_their_size_and_however_busy_their_wallets(random: &mut ChaCha8Rng) {
    for count in (0..40).chain([64, 255, 256, 700, 2100]) {
        assert!(all_hold(&honest(count, random)), "{count} wallets");
        // The key of the secret 1 is the generator.
        let wallets = [U256::ONE.to_be_bytes(), random.random(), random.random()];
        let busy: Vec<_> = (0..count.min(300)).map(|at| signed(wallets[at % 3], random)).collect();
        assert!(all_hold(&busy), "{count} signatures of three wallets");
    }
}

fn no_batch_holds_with_one_bit_changed(random: &mut ChaCha8Rng) {
    let all = honest(200, random);
    for bit in (0..BITS).cycle().take(BITS * rounds()) {
        let mut batch = all[..if bit % 64 == 0 { 200 } else { random.random_range(1..8) }].to_vec();
        let at = random.random_range(0..batch.len());
        flip(&mut batch[at], bit);
        assert!(!all_hold(&batch), "bit {bit} of {at} in {batch:x?}");
    }
}

/// Each of these is well formed, so only the sum can refuse it. Every place is tried, since one could be left out.
fn no_batch_holds_with_a_claim_that_recovery_gives_another_key_or_none(random: &mut ChaCha8Rng) {
    let all = honest(40, random);
    for at in (0..all.len()).cycle().take(5 * all.len() * rounds()) {
        let (mut batch, neighbour) = (all.clone(), all[(at + 1) % all.len()]);
        let (claim, hint) = &mut batch[at];
        match random.random_range(0..5) {
            0 => hint.key = neighbour.1.key,
            1 => *hint.key.last_chunk_mut().unwrap() = negated(hint.key.last_chunk().unwrap()),
            2 => (claim.is_odd, hint.y) = (!claim.is_odd, negated(&hint.y)),
            3 => claim.digest = neighbour.0.digest,
            _ => (*claim, hint.y) = (neighbour.0, neighbour.1.y),
        }
        assert!(!is_true(&batch[at]) && !all_hold(&batch), "{at} in {batch:x?}");
    }
}

/// `(r, -s)` is as good a signature, with the opposite point. Recovery takes it only with that point's parity.
fn a_signature_whose_point_is_negated_holds_only_with_the_other_parity(random: &mut ChaCha8Rng) {
    for _ in 0..20 {
        let mut batch = honest(5, random);
        let (claim, hint) = &mut batch[2];
        let s = -Numbers::of(claim).unwrap().s;
        claim.signature[32..].copy_from_slice(&s.to_bytes());
        hint.y = negated(&hint.y);
        assert!(!is_true(&batch[2]) && !all_hold(&batch));
        batch[2].0.is_odd ^= true;
        assert!(is_true(&batch[2]) && all_hold(&batch));
    }
}

fn a_key_and_its_opposite_are_not_taken_for_one(random: &mut ChaCha8Rng) {
    for _ in 0..20 {
        let secret = random.random();
        let mut batch = [(); 2].map(|()| signed(secret, random));
        *batch[1].1.key.last_chunk_mut().unwrap() = negated(batch[1].1.key.last_chunk().unwrap());
        assert!(!all_hold(&batch));
    }
}

fn forgeries_that_would_cancel_under_known_factors_do_not(random: &mut ChaCha8Rng) {
    let all = honest(20, random);
    for known in [vec![1; all.len()], factors(&all)] {
        let mut batch = all.clone();
        for (at, miss) in [(3, Scalar::from(known[11])), (11, -Scalar::from(known[3]))] {
            let Numbers { digest, s, .. } = Numbers::of(&batch[at].0).unwrap();
            batch[at].0.digest = (digest + miss * s).to_bytes().into();
            assert!(!is_true(&batch[at]));
        }
        let total = sum(&terms(&batch, &known).unwrap());
        assert_eq!(total, Some(ProjectivePoint::IDENTITY), "the forgery would work");
        assert!(!all_hold(&batch));
    }
}

fn every_byte_of_a_batch_changes_every_factor(random: &mut ChaCha8Rng) {
    let all = honest(3, random);
    let before = factors(&all);
    assert!(before.iter().all(|factor| factor >> 100 != 0) && before[0] != before[1]);
    for (at, bit) in (0..all.len()).flat_map(|at| (0..BITS).step_by(8).map(move |bit| (at, bit))) {
        let mut batch = all.clone();
        flip(&mut batch[at], bit);
        assert!(factors(&batch).iter().zip(&before).all(|(now, before)| now != before), "bit {bit} of {at}");
    }
}

fn numbers_out_of_range_and_points_off_the_curve_give_no_terms(random: &mut ChaCha8Rng) {
    let gives_terms = |hinted: Hinted| terms(&[hinted], &[7]).is_some();
    let prime = U256::ZERO.wrapping_sub(&((1u64 << 32) + 977).into());
    let order = U256::from_be_slice(&CURVE_ORDER);
    let plus = |number: U256, small: u8| number.wrapping_add(&small.into()).to_be_bytes();
    // Points lie above 1 and above the order plus 2. Each number below is a true one plus its modulus.
    let good = claim(random.random(), plus(U256::ZERO, 1), plus(U256::ZERO, 9), false);
    let hint = by_library(&good).unwrap();
    assert!(gives_terms((good, hint)));
    for s in [[0; 32], CURVE_ORDER, plus(order, 9)] {
        assert!(!gives_terms((claim(good.digest, plus(U256::ZERO, 1), s, false), hint)));
    }
    let large = claim(good.digest, plus(order, 2), plus(U256::ZERO, 9), false);
    assert!(!gives_terms((large, large.hint(hint.key).unwrap())));
    let with_x = |x: [u8; 32]| Hint { key: *[x, hint.y].as_flattened().first_chunk().unwrap(), ..hint };
    assert!(gives_terms((good, with_x(plus(U256::ZERO, 1)))));
    assert!(!gives_terms((good, with_x(plus(prime, 1)))));

    assert!(!gives_terms((good, Hint { key: [0; 64], ..hint })));
    // In the key's `x` and `y`, and in the point's `y`, whose parity stays.
    for bit in [8 * 100, 8 * 140, 8 * 170] {
        let mut hinted = (good, hint);
        flip(&mut hinted, bit);
        assert!(!gives_terms(hinted), "bit {bit}");
    }
}

/// Small and related points often meet themselves or their opposites, and then the batch may say no.
fn a_yes_is_right_on_numbers_that_a_forger_would_choose(random: &mut ChaCha8Rng) {
    let (numbers, lambda) = (numbers_near_bounds(), Scalar::reduce(LAMBDA));
    let mut answers = [0; 2];
    for count in (1..7).cycle().take(1500 * rounds()) {
        let mut batch: Vec<Hinted> = Vec::new();
        while batch.len() < count {
            let [nonce, first, second] = [(); 3].map(|()| awkward_scalar(random));
            let nonce = *[nonce, nonce * lambda]
                .choose(random)
                .filter(|it| **it != Scalar::ZERO)
                .unwrap_or(&Scalar::ONE);
            let [z, r, s] = [(); 3].map(|()| *numbers.choose(random).unwrap());
            let others = [Scalar::ZERO, second, nonce * first, -nonce * first, any_scalar(random)];
            let claim = match random.random_range(0..8) {
                0 => claim(z, r, s, random.random()),
                1 if !batch.is_empty() => batch[0].0,
                _ => crafted(nonce, first, *others.choose(random).unwrap()),
            };
            let key = claim.recover().filter(|_| random.random_ratio(9, 10));
            let key = key.or_else(|| batch.first().map(|it| it.1.key));
            batch.extend(key.and_then(|key| claim.hint(key)).map(|hint| (claim, hint)));
        }
        let holds = all_hold(&batch);
        assert!(!holds || batch.iter().all(is_true), "{batch:x?}");
        answers[usize::from(holds)] += 1;
    }
    assert!(answers.iter().all(|&count| count > 200), "{answers:?}");
}

fn the_sum_is_the_librarys_or_none(random: &mut ChaCha8Rng) {
    let edges =
        [0, 1, 2, u128::MAX, u128::MAX - 1, 1 << 127, (1 << 127) - 1, u128::MAX / 3, u128::MAX / 15 * 8];
    // These sizes choose every width of digit up to 9 bits.
    for count in [0, 1, 2, 3, 5, 9, 20, 50, 130, 400, 1000, 2500, 7000].repeat(rounds()) {
        for has_twins in [false, true].into_iter().filter(|&has_twins| count < 500 || !has_twins) {
            let (mut expected, mut secret) = (Scalar::ZERO, any_scalar(random));
            let mut draw = || {
                secret = if has_twins && random.random() { -secret } else { any_scalar(random) };
                let factor = if random.random() { *edges.choose(random).unwrap() } else { random.random() };
                expected += secret * Scalar::from(factor);
                let key = SecretKey::from_byte_array(secret.to_bytes().into()).unwrap().public_key(SECP256K1);
                let [_, key @ ..] = key.serialize_uncompressed();
                Term {
                    point: Point::on_curve(key.first_chunk().unwrap(), key.last_chunk().unwrap()).unwrap(),
                    factor,
                }
            };
            let total = sum(&(0..count).map(|_| draw()).collect::<Vec<_>>());
            let spelt = |point: ProjectivePoint| point.to_encoded_point(false);
            let expected = spelt(ProjectivePoint::GENERATOR * expected);
            assert!(total.map(spelt) == Some(expected) || (has_twins && total.is_none()), "{count} terms");
        }
    }
}
