//! The field against `k256`'s, on limbs at and near their bounds, where carries go wrong.

use k256::FieldElement;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::avx512::{
    PLACES, Vectors,
    field::{Field, Limbs, P},
};

fn awkward_limbs(random: &mut ChaCha8Rng) -> Limbs {
    std::array::from_fn(|at| {
        let most = if at == 4 { (1 << 48) + (1 << 12) - 1 } else { (1 << 52) - 1 };
        let choices =
            [0, 1, most, most, P[at], P[at], P[at] - 1, most.min(P[at] + 1), random.random_range(0..most)];
        *choices.choose(random).unwrap()
    })
}

fn reference(limbs: Limbs) -> FieldElement {
    let shift = FieldElement::from_u64(1 << 52);
    limbs
        .iter()
        .rev()
        .fold(FieldElement::ZERO, |high, &limb| (high * shift + FieldElement::from_u64(limb)).normalize())
}

#[target_feature(enable = "avx512ifma")]
fn compare(lefts: [Limbs; PLACES], rights: [Limbs; PLACES]) {
    let expect = |name: &str, found: Field, rule: fn(FieldElement, FieldElement) -> FieldElement| {
        for ((found, left), right) in found.to_bytes().into_iter().zip(lefts).zip(rights) {
            let expected: [u8; 32] = rule(reference(left), reference(right)).normalize().to_bytes().into();
            assert_eq!(found, expected, "{name} of {left:x?} and {right:x?}");
        }
    };
    let (left, right) = (Field::from_places(|at| lefts[at]), Field::from_places(|at| rights[at]));
    expect("itself", left, |left, _| left);
    expect("product", left.times(&right), |left, right| left * right);
    expect("square", left.squared(), |left, _| left.square());
    expect("difference", left.minus(&right).carry(), |left, right| left - right);
    let products = left.product(&right).doubled().doubled().and(left.square().doubled().doubled());
    let long_sum = right.negated().doubled().doubled().doubled();
    expect("eight products and a sum", products.plus(long_sum).reduce(), |left, right| {
        (left * right + left.square()) * FieldElement::from_u64(4) - (right * FieldElement::from_u64(8))
    });
    let eightfold = left.minus(&right).doubled().doubled().doubled().carry();
    expect("square of a long sum", eightfold.squared(), |left, right| {
        ((left - right) * FieldElement::from_u64(8)).square()
    });
}

#[allow(unsafe_code, reason = "the compiler cannot know which processor will run the test")]
pub(super) fn arithmetic_agrees_with_another_library(_: Vectors) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..50_000 {
        let [lefts, rights] = [(); 2].map(|()| std::array::from_fn(|_| awkward_limbs(&mut random)));
        // SAFETY: there are no `Vectors` without the instructions.
        unsafe { compare(lefts, rights) };
    }
}
