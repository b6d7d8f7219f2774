//! From signatures to keys, with one signature in each place.

use std::sync::LazyLock;

use secp256k1::{PublicKey, SECP256K1, SecretKey, constants::ONE};

use super::{
    PLACES,
    curve::{Affine, Total},
    field::{Field, Limbs, limbs_from},
    mask_where,
    multiply::{Digits, multiply},
    scalar::{GENERATOR_BITS, GENERATOR_DIGITS, factors},
};
use crate::{Claim, Hint};

/// Fewer signatures than this are recovered faster one by one.
const MIN_CLAIMS: usize = 3;
const GENERATOR_MULTIPLES: usize = 1 << (GENERATOR_BITS - 1);

/// For each of the generator's digits, the `x` and `y` of what 1, 2, 3 and so on stand for.
static GENERATOR: LazyLock<Vec<[[Limbs; 2]; GENERATOR_MULTIPLES]>> = LazyLock::new(|| {
    let add = |left: PublicKey, right| left.combine(&right).expect("no small multiple is infinite");
    let mut unit = SecretKey::from_byte_array(ONE).expect("1 is in range").public_key(SECP256K1);
    let row = |_| {
        let mut multiple = unit;
        let row = std::array::from_fn(|at| {
            multiple = if at == 0 { unit } else { add(multiple, unit) };
            let bytes = multiple.serialize_uncompressed();
            [0, 1].map(|coordinate| limbs_from(&bytes[1..].as_chunks().0[coordinate]))
        });
        unit = add(multiple, multiple);
        row
    };
    (0..GENERATOR_DIGITS).map(row).collect()
});

#[target_feature(enable = "avx512ifma")]
pub(super) fn ordinary(claims: &[Claim]) -> Vec<Option<Hint>> {
    let remainder = claims.len() % PLACES;
    let claims = &claims[..claims.len() - if remainder < MIN_CLAIMS { remainder } else { 0 }];
    let mut keys = Vec::with_capacity(claims.len());
    if claims.is_empty() {
        return keys;
    }
    let (of_points, of_generator) = factors(claims);
    let factors = of_points.chunks(PLACES).zip(of_generator.chunks(PLACES));
    let points: Vec<_> = claims.chunks(PLACES).map(|claims| point_of(claims)).collect();
    let mut totals = Vec::with_capacity(points.len());
    for (&point, (of_point, of_generator)) in points.iter().zip(factors) {
        add_generator(totals.push_mut(multiply(&[point], of_point)), of_generator);
    }
    for ((claims, point), key) in claims.chunks(PLACES).zip(points).zip(Total::to_affine(&totals)) {
        // A key is right if both it and its point are on the curve. Factors of zero add up to `(0, 0)`.
        let found = point.places_on_curve() & key.places_on_curve();
        let (key, y) = (key.to_bytes(), point.y.to_bytes());
        let hint_at = |place: usize| Hint { key: key[place], y: y[place] };
        keys.extend((0..claims.len()).map(|place| (found >> place & 1 == 1).then(|| hint_at(place))));
    }
    keys
}

/// The signatures' own points. They may not be on the curve.
#[target_feature(enable = "avx512ifma")]
fn point_of(claims: &[Claim]) -> Affine {
    let r = |claim: &Claim| limbs_from(&claim.signature.as_chunks().0[0]);
    let x = Field::from_places(|place| claims.get(place).map(r).unwrap_or_default());
    Affine::above(x, mask_where(|place| claims.get(place).is_some_and(|claim| claim.is_odd)))
}

#[target_feature(enable = "avx512ifma")]
fn add_generator(total: &mut Total, factors: &[[i16; GENERATOR_DIGITS]]) {
    let digits = Digits::of(factors.iter());
    // The table is seldom in the cache. In this short loop the processor waits for many entries at once.
    let entries = |(row, digits): (&[[Limbs; 2]; GENERATOR_MULTIPLES], &Digits)| -> [[Limbs; 2]; PLACES] {
        std::array::from_fn(|place| row[digits.size(place).max(1) - 1])
    };
    let entries: Vec<_> = GENERATOR.iter().zip(&digits).map(entries).collect();
    for (entries, digits) in entries.iter().zip(digits) {
        let [x, y] = [0, 1].map(|half| Field::from_places(|place| entries[place][half]));
        digits.add_to(total, Affine { x, y });
    }
}
