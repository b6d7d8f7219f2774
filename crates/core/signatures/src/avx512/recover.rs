//! From signatures to keys, with one signature in each place.

use std::sync::LazyLock;

use k256::elliptic_curve::bigint::Encoding;
use secp256k1::{PublicKey, SECP256K1, SecretKey, constants::ONE};

use super::{
    PLACES,
    curve::{Affine, Total},
    field::{Field, Limbs, limbs_from},
    mask_where,
    scalar::{Factors, GENERATOR_BITS, GENERATOR_DIGITS, POINT_BITS, POINT_DIGITS, factors},
};
use crate::{Claim, Hint, scalar::BETA};

/// Fewer signatures than this are recovered faster one by one.
const MIN_CLAIMS: usize = 3;
const POINT_MULTIPLES: usize = 1 << (POINT_BITS - 1);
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

/// One signed digit in each place.
struct Digits([i16; PLACES]);

impl Digits {
    /// Zero where there are no factors.
    fn of(factors: &[Option<Factors>], digit: impl Fn(&Factors) -> i16) -> Self {
        Self(std::array::from_fn(|place| factors.get(place).and_then(Option::as_ref).map_or(0, &digit)))
    }

    fn size(&self, place: usize) -> usize {
        self.0[place].unsigned_abs().into()
    }

    /// Adds `point`, which is the multiple for each digit's size, with the digit's sign.
    #[target_feature(enable = "avx512ifma")]
    fn add_to(&self, total: &mut Total, mut point: Affine) {
        point.y = point.y.negated_where(mask_where(|place| self.0[place] < 0));
        total.add_where(mask_where(|place| self.0[place] != 0), &point);
    }
}

#[target_feature(enable = "avx512ifma")]
pub(super) fn ordinary(claims: &[Claim]) -> Vec<Option<Hint>> {
    let remainder = claims.len() % PLACES;
    let claims = &claims[..claims.len() - if remainder < MIN_CLAIMS { remainder } else { 0 }];
    let mut keys = Vec::with_capacity(claims.len());
    if claims.is_empty() {
        return keys;
    }
    for (claims, factors) in claims.chunks(PLACES).zip(factors(claims).chunks(PLACES)) {
        let point = point_of(claims);
        let key = key_of(&point, factors);
        let found = point.places_on_curve() & key.places_on_curve();
        let (key_x, key_y, y) = (key.x.to_bytes(), key.y.to_bytes(), point.y.to_bytes());
        let hint_at = |place: usize| Hint { key: bytemuck::cast([key_x[place], key_y[place]]), y: y[place] };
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

/// The keys, which are right where both they and `point` are on the curve. One with no factors adds up to `(0, 0)`.
#[target_feature(enable = "avx512ifma")]
fn key_of(point: &Affine, factors: &[Option<Factors>]) -> Affine {
    let mut total = multiply(point, factors);
    add_generator(&mut total, factors);
    total.to_affine()
}

#[target_feature(enable = "avx512ifma")]
fn multiply(point: &Affine, factors: &[Option<Factors>]) -> Total {
    let multiples = point.multiples::<POINT_MULTIPLES>();
    let beta = Field::from_places(|_| limbs_from(&BETA.to_be_bytes()));
    let mut tables = [multiples.points; 2];
    for multiple in &mut tables[1] {
        multiple.x = multiple.x.times(&beta);
    }
    let mut total = Total::new();
    for at in (0..POINT_DIGITS).rev() {
        for _ in 0..POINT_BITS {
            total.double();
        }
        for (half, table) in tables.iter().enumerate() {
            let digits = Digits::of(factors, |factors| factors.halves[half][at]);
            let mut chosen = table[0];
            for (size, Affine { x, y }) in (1..).zip(table).skip(1) {
                let mask = mask_where(|place| digits.size(place) == size);
                chosen = Affine { x: chosen.x.or_where(mask, x), y: chosen.y.or_where(mask, y) };
            }
            digits.add_to(&mut total, chosen);
        }
    }
    total.scale(&multiples.z);
    total
}

#[target_feature(enable = "avx512ifma")]
fn add_generator(total: &mut Total, factors: &[Option<Factors>]) {
    for (at, row) in GENERATOR.iter().enumerate() {
        let digits = Digits::of(factors, |factors| factors.generator[at]);
        let chosen = |half: usize| Field::from_places(|place| row[digits.size(place).max(1) - 1][half]);
        digits.add_to(total, Affine { x: chosen(0), y: chosen(1) });
    }
}
