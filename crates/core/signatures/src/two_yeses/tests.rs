//! Two yeses against the library, on honest arithmetic and on arithmetic with bugs planted in both halves.

use std::cell::RefCell;

use libtest_mimic::Trial;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::samples::{any_scalar, awkward_scalar, by_library, claim, crafted, numbers_near_bounds, rounds};

pub(crate) fn all() -> Vec<Trial> {
    let tests: [(&str, fn()); _] = [
        ("an_error_ends_the_use_of_vectors", an_error_ends_the_use_of_vectors),
        ("no_false_proposal_is_confirmed", no_false_proposal_is_confirmed),
        ("a_forgery_made_for_a_bug_in_the_sum_is_refused", a_forgery_made_for_a_bug_in_the_sum_is_refused),
        ("errors_that_cancel_under_one_secret_fail_under_another", errors_that_cancel_under_one_secret),
        ("the_sum_sees_no_point_of_a_claim_and_no_factor_twice", the_sum_sees_nothing_of_a_claim),
        ("every_bit_of_a_secret_counts", every_bit_of_a_secret_counts),
        ("no_mask_is_another_secrets_mask_or_a_factor", no_mask_is_another_secrets_mask_or_a_factor),
    ];
    let trial = |(name, test): (&str, fn())| {
        Trial::test(format!("two_yeses::{name}"), move || {
            test();
            Ok(())
        })
    };
    tests.map(trial).into()
}

/// Changes the terms of the call with this number.
type Bug<'a> = &'a dyn Fn(usize, &mut Vec<Term>);

/// Proposes what it is told to, and sums by the library after `bug` has been at the terms.
struct Planted<'a> {
    proposals: Vec<Hint>,
    bug: Bug<'a>,
    seen: RefCell<Vec<Vec<Term>>>,
}

impl Arithmetic for Planted<'_> {
    fn propose(&self, _: &[Claim]) -> Vec<Option<Hint>> {
        self.proposals.iter().copied().map(Some).collect()
    }

    fn sum(&self, terms: &[Term]) -> Vec<Key> {
        let (call, mut terms) = (self.seen.borrow().len(), terms.to_vec());
        self.seen.borrow_mut().push(terms.clone());
        (self.bug)(call, &mut terms);
        terms.iter().map(|it| bytes_of(point_of(&it.point) * it.factor)).collect()
    }
}

fn point_of(key: &Key) -> ProjectivePoint {
    on_curve(key.first_chunk().unwrap(), key.last_chunk().unwrap()).unwrap().into()
}

fn bytes_of(point: ProjectivePoint) -> Key {
    *point.to_encoded_point(false).as_bytes().last_chunk().unwrap()
}

fn opposite(key: &Key) -> Key {
    bytes_of(-point_of(key))
}

/// A claim by the key `secret G`, with what recovery finds.
fn signed(secret: Scalar, random: &mut ChaCha8Rng) -> (Claim, Hint) {
    let [nonce, of_point] = [(); 2].map(|()| any_scalar(random));
    let claim = crafted(nonce, of_point, secret - nonce * of_point);
    (claim, by_library(&claim).unwrap())
}

fn honest(count: usize, random: &mut ChaCha8Rng) -> Vec<(Claim, Hint)> {
    (0..count).map(|_| signed(any_scalar(random), random)).collect()
}

/// Whether `job` gets both yeses if each hint is proposed and taken for the signer's, and what the sum saw.
fn run(job: &[(Claim, Hint)], bug: Bug, secret: &Secret) -> (bool, Vec<Vec<Term>>) {
    let (claims, proposals): (Vec<_>, _) = job.iter().copied().unzip();
    let ours = Planted { proposals, bug, seen: RefCell::default() };
    let findings = propose(&ours, &claims, |_, _| true);
    (confirm(&ours, &claims, &findings, secret).is_ok(), ours.seen.take())
}

fn holds(job: &[(Claim, Hint)], random: &mut ChaCha8Rng) -> bool {
    run(job, &|_, _| {}, &Secret::draw(|| random.random())).0
}

fn an_error_ends_the_use_of_vectors() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut claims, proposals): (Vec<_>, _) = honest(8, &mut random).into_iter().unzip();
    let ours = Planted { proposals, bug: &|_, _| {}, seen: RefCell::default() };
    let (secret, code) = (Secret::draw(|| random.random()), crate::SignatureCode::new(true));
    assert!(!check(&ours, &claims, |_, _| true, &secret).contains(&Finding::Unknown));
    assert!(!crate::have_vectors_erred());
    claims[3].digest[0] ^= 1;
    assert_eq!(check(&ours, &claims, |_, _| true, &secret), [Finding::Unknown; 8]);
    assert!(crate::have_vectors_erred());
    assert_eq!(code.check_twice(&claims, |_, _| true, &secret), [Finding::Unknown; 8]);
    assert_eq!(code.check_once(&claims, |_, _| true), [Finding::Unknown; 8]);
}

fn no_false_proposal_is_confirmed() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let flaws: [fn(&mut Claim, &mut Hint, usize); _] = [
        |claim, _, bit| claim.digest[bit / 8 % 32] ^= 1 << (bit % 8),
        |claim, _, bit| claim.signature[bit / 8] ^= 1 << (bit % 8),
        |_, hint, bit| hint.key[bit / 8] ^= 1 << (bit % 8),
        |_, hint, bit| hint.y[bit / 8 % 32] ^= 1 << (bit % 8),
        |_, hint, _| hint.key = opposite(&hint.key),
        |_, hint, _| hint.key = [0; 64],
        // The equation holds, but for the point of the other parity.
        |claim, _, _| claim.is_odd ^= true,
        |claim, hint, _| {
            claim.is_odd ^= true;
            *hint = claim.hint(hint.key).unwrap();
        },
    ];
    for flaw in flaws {
        for count in [1, 2, 9].repeat(10 * rounds()).into_iter().chain([MAX_CLAIMS, MAX_CLAIMS + 1]) {
            let mut job = honest(count, &mut random);
            assert!(holds(&job, &mut random));
            let at = if count < MAX_CLAIMS { random.random_range(0..count) } else { count - 1 };
            let (claim, hint) = &mut job[at];
            flaw(claim, hint, random.random_range(0..512));
            assert!(!holds(&job, &mut random), "{:x?}", job[at]);
        }
    }
    // These would hold if `r` and `s` were reduced, or might be zero.
    let (one, order) = (U256::ONE, U256::from_be_slice(&secp256k1::constants::CURVE_ORDER));
    let bytes = |number: U256| k256::elliptic_curve::bigint::Encoding::to_be_bytes(&number);
    let in_range = claim([0; 32], bytes(one), bytes(one), false);
    let hint = by_library(&in_range).unwrap();
    assert!(holds(&[(in_range, hint)], &mut random));
    assert!(!holds(
        &[(claim([0; 32], bytes(one), bytes(order.wrapping_add(&one)), false), hint)],
        &mut random
    ));
    let r_of_order = claim([0; 32], bytes(order), [0; 32], false);
    assert!(!holds(&[(r_of_order, r_of_order.hint(hint.key).unwrap())], &mut random));
}

/// Each forgery would satisfy the equation with that bug, if the points had no masks.
fn a_forgery_made_for_a_bug_in_the_sum_is_refused() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..20 * rounds() {
        let [victim, forger, nonce, of_point] = [(); 4].map(|()| any_scalar(&mut random));
        let key = bytes_of(ProjectivePoint::GENERATOR * victim);
        let [by_forger, neighbour, by_opposite] = [forger, forger, -victim].map(|it| signed(it, &mut random));
        // Its key is the neutral point.
        let by_nobody = crafted(nonce, of_point, -(nonce * of_point));
        let bugs: [(&str, Claim, Bug); _] = [
            ("a dropped key", by_nobody, &|call, terms| terms.truncate(terms.len() - call)),
            ("the neighbour's key", by_forger.0, &|call, terms| terms[1].point = terms[1 - call].point),
            ("the opposite key", by_opposite.0, &|call, terms| {
                terms[1].factor = if call == 1 { -terms[1].factor } else { terms[1].factor };
            }),
            ("a dropped claim", Claim { digest: [0; 32], ..by_forger.0 }, &|_, terms| terms.truncate(1)),
            ("no answer", by_forger.0, &|_, terms| terms.clear()),
        ];
        for (name, forgery, bug) in bugs {
            let job = [neighbour, (forgery, forgery.hint(key).unwrap())];
            assert!(!run(&job, bug, &Secret::draw(|| random.random())).0, "{name}");
        }
    }
}

fn errors_that_cancel_under_one_secret() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let known = Secret::draw(|| random.random());
    let factors: Vec<_> = known.factors().take(2).collect();
    let mut job = honest(2, &mut random);
    for ((claim, _), error) in job.iter_mut().zip([factors[1], -factors[0]]) {
        claim.digest = (Numbers::of(claim).unwrap().digest + error).to_bytes().into();
    }
    assert!(run(&job, &|_, _| {}, &known).0, "whoever knows the secret can spoil the second yes");
    assert!(!holds(&job, &mut random));
}

fn the_sum_sees_nothing_of_a_claim() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let job = [honest(1, &mut random)[0]; 20];
    let [first, second] = [(); 2].map(|()| run(&job, &|_, _| {}, &Secret::draw(|| random.random())).1);
    assert_eq!(Vec::from_iter(first.iter().map(Vec::len)), [20, 20]);
    let mut xs: Vec<_> = first.iter().flatten().map(|it| &it.point[..32]).collect();
    xs.extend([&job[0].0.signature[..32], &job[0].1.key[..32]]);
    assert_eq!(std::collections::BTreeSet::from_iter(xs).len(), 42);
    let factors = first.iter().chain(&second).flatten().map(|it| it.factor);
    assert_eq!(std::collections::BTreeSet::from_iter(factors).len(), 80);
}

fn every_bit_of_a_secret_counts() {
    let first_factor = |bit: usize| {
        let mut words = (0..4).map(|word| u64::from(word == bit / 64) << (bit % 64));
        Secret::draw(|| words.next().unwrap()).factors().next()
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..=256).map(first_factor)).len(), 257);
}

fn no_mask_is_another_secrets_mask_or_a_factor() {
    let mut numbers = std::collections::BTreeSet::new();
    for secret in [1, 2].map(|word| Secret::draw(|| word)) {
        numbers.extend(make_masks(&secret).iter().flatten().map(|it| it.multiple));
        numbers.extend(secret.factors().take(MAX_CLAIMS));
    }
    assert_eq!(numbers.len(), 6 * MAX_CLAIMS);
}

/// The number of terms is all that a sender can choose of what the sum sees.
pub(crate) fn sums_every_number_of_terms(ours: impl Arithmetic) {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    let (mut terms, mut expected) = (Vec::new(), ProjectivePoint::IDENTITY);
    for count in 1..=MAX_CLAIMS {
        let (point, factor) = (ProjectivePoint::GENERATOR * any_scalar(&mut random), any_scalar(&mut random));
        terms.push(Term { point: bytes_of(point), factor });
        expected += point * factor;
        assert_eq!(ours.sum(&terms).iter().map(point_of).sum::<ProjectivePoint>(), expected, "{count} terms");
    }
}

/// No job that a sender can make up gets a wrong yes from `ours`, or has it taken for faulty.
pub(crate) fn agrees_with_the_library(ours: impl Arithmetic) {
    let (mut random, numbers) = (ChaCha8Rng::seed_from_u64(5), numbers_near_bounds());
    let (mut confirmed, mut good) = (0, 0);
    for count in (0..40).chain([255, 256, 257, 600]).cycle().take(440 * rounds()) {
        let wallet = any_scalar(&mut random);
        let mut claims: Vec<Claim> = Vec::new();
        for _ in 0..count {
            let [nonce, other] = [(); 2].map(|()| any_scalar(&mut random));
            let [first, second] = [(); 2].map(|()| awkward_scalar(&mut random));
            let [digest, r, s] = [(); 3].map(|()| *numbers.choose(&mut random).unwrap());
            let earlier = claims.choose(&mut random).copied();
            claims.push(match (random.random_range(0..10), earlier) {
                (0, Some(earlier)) => earlier,
                (1, Some(earlier)) => Claim { is_odd: !earlier.is_odd, ..earlier },
                (2, _) => claim(digest, r, s, random.random()),
                (3, _) => crafted(nonce, first, second),
                (4, _) => crafted(nonce, other, Scalar::ZERO),
                (5, _) => crafted(nonce, other, -(nonce * other)),
                (6, _) => crafted(wallet, Scalar::ONE, Scalar::ZERO),
                (7, _) => signed(-wallet, &mut random).0,
                _ => signed(wallet, &mut random).0,
            });
        }
        let expected: Vec<_> =
            claims.iter().map(|it| by_library(it).filter(|_| random.random_ratio(9, 10))).collect();
        let findings = propose(&ours, &claims, |at, key| expected[at].is_some_and(|it| it.key == *key));
        assert_eq!(
            confirm(&ours, &claims, &findings, &Secret::draw(|| random.random())),
            Ok(()),
            "{claims:x?}"
        );
        for (finding, expected) in findings.into_iter().zip(expected) {
            match finding {
                Finding::Signed(hint) => assert_eq!(Some(hint), expected),
                Finding::Doubted => assert_eq!(None, expected),
                Finding::Unknown => {}
            }
            confirmed += usize::from(matches!(finding, Finding::Signed(_)));
            good += usize::from(expected.is_some());
        }
    }
    assert!(confirmed * 10 > good * 9, "only {confirmed} of {good} were confirmed");
}
