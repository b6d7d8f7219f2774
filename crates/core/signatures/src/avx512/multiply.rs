//! Sums of multiples of points, with a running total in each place.

use k256::elliptic_curve::bigint::Encoding;

use super::{
    PLACES,
    curve::{Affine, Multiples, Total},
    field::{Field, limbs_from},
    mask_where,
    scalar::{Halves, POINT_BITS, POINT_DIGITS, halves},
};
use crate::{Key, scalar::BETA, two_yeses::Term};

const POINT_MULTIPLES: usize = 1 << (POINT_BITS - 1);

/// One signed digit in each place.
pub(super) struct Digits([i16; PLACES]);

impl Digits {
    /// Zero where there are no factors.
    pub(super) fn of<T>(factors: &[T], digit: impl Fn(&T) -> i16) -> Self {
        Self(std::array::from_fn(|place| factors.get(place).map_or(0, &digit)))
    }

    pub(super) fn size(&self, place: usize) -> usize {
        self.0[place].unsigned_abs().into()
    }

    /// Adds `point`, which is the multiple for each digit's size, with the digit's sign.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add_to(&self, total: &mut Total, mut point: Affine) {
        point.y = point.y.negated_where(mask_where(|place| self.0[place] < 0));
        total.add_where(mask_where(|place| self.0[place] != 0), &point);
    }
}

/// The total of each place that has a term. The formulas' special cases give a point that is not on the curve, and
/// random terms never meet them.
#[target_feature(enable = "avx512ifma")]
pub(super) fn sum(terms: &[Term]) -> Vec<Key> {
    let point_of = |terms: &[Term]| {
        // A spare place repeats the last point, with a factor of zero.
        let limbs = |place: usize, half: usize| {
            limbs_from(&terms[place.min(terms.len() - 1)].point.as_chunks().0[half])
        };
        Affine {
            x: Field::from_places(|place| limbs(place, 0)),
            y: Field::from_places(|place| limbs(place, 1)),
        }
    };
    let points: Vec<_> = terms.chunks(PLACES).map(point_of).collect();
    let factors: Vec<_> = terms.iter().map(|term| halves(term.factor)).collect();
    multiply(&points, &factors).to_affine().to_bytes()[..terms.len().min(PLACES)].to_vec()
}

/// Each of `points` has the next [`PLACES`] of `factors`. All share one run of doublings.
#[target_feature(enable = "avx512ifma")]
pub(super) fn multiply(points: &[Affine], factors: &[Halves]) -> Total {
    let mut tables: Vec<_> = points.iter().map(|it| it.multiples::<POINT_MULTIPLES>()).collect();
    let z = Multiples::share_z(&mut tables);
    let beta = Field::from_places(|_| limbs_from(&BETA.to_be_bytes()));
    let mut total = Total::new();
    for at in (0..POINT_DIGITS).rev() {
        for _ in 0..POINT_BITS {
            total.double();
        }
        for (table, factors) in tables.iter().zip(factors.chunks(PLACES)) {
            for half in 0..2 {
                let digits = Digits::of(factors, |halves| halves[half][at]);
                let mut chosen = table.points[0];
                for (size, Affine { x, y }) in (1..).zip(&table.points).skip(1) {
                    let mask = mask_where(|place| digits.size(place) == size);
                    chosen = Affine { x: chosen.x.or_where(mask, x), y: chosen.y.or_where(mask, y) };
                }
                if half == 1 {
                    chosen.x = chosen.x.times(&beta);
                }
                digits.add_to(&mut total, chosen);
            }
        }
    }
    total.scale(&z);
    total
}
