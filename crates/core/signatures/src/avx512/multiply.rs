//! Sums of multiples of points, with a running total in each place.

use std::arch::x86_64::*;

use k256::elliptic_curve::bigint::Encoding;

use super::{
    PLACES,
    curve::{Affine, Multiples, Total},
    field::{Field, limbs_from},
    scalar::{Halves, POINT_BITS, POINT_DIGITS, halves},
};
use crate::{Key, scalar::BETA, two_yeses::Term};

const POINT_MULTIPLES: usize = 1 << (POINT_BITS - 1);

/// One signed digit in each place.
#[derive(Clone, Copy)]
pub(super) struct Digits([i16; PLACES]);

impl Digits {
    /// For each position, the digits of all the `factors`. They are zero in a place that has none.
    pub(super) fn of<'a, const COUNT: usize>(
        factors: impl Iterator<Item = &'a [i16; COUNT]>,
    ) -> [Self; COUNT] {
        let mut all = [Self([0; PLACES]); COUNT];
        for (place, factor) in factors.enumerate() {
            all.iter_mut().zip(factor).for_each(|(digits, &digit)| digits.0[place] = digit);
        }
        all
    }

    pub(super) fn size(&self, place: usize) -> usize {
        self.0[place].unsigned_abs().into()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn vector(self) -> __m512i {
        _mm512_cvtepi16_epi64(bytemuck::cast(self.0))
    }

    /// The multiple for each digit's size, and the first for zero.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn choose(self, multiples: &[Affine; POINT_MULTIPLES]) -> Affine {
        let (sizes, mut chosen) = (_mm512_abs_epi64(self.vector()), multiples[0]);
        for (size, Affine { x, y }) in (2..).zip(&multiples[1..]) {
            let mask = _mm512_cmpeq_epi64_mask(sizes, _mm512_set1_epi64(size));
            chosen = Affine { x: chosen.x.or_where(mask, x), y: chosen.y.or_where(mask, y) };
        }
        chosen
    }

    /// Adds `point`, which is the multiple for each digit's size, with the digit's sign.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add_to(self, total: &mut Total, mut point: Affine) {
        let (digits, zero) = (self.vector(), _mm512_setzero_si512());
        point.y = point.y.negated_where(_mm512_cmplt_epi64_mask(digits, zero));
        total.add_where(_mm512_cmpneq_epi64_mask(digits, zero), &point);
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
    Total::to_affine(&[multiply(&points, &factors)])[0].to_bytes()[..terms.len().min(PLACES)].to_vec()
}

/// Each of `points` has the next [`PLACES`] of `factors`. All share one run of doublings.
#[target_feature(enable = "avx512ifma")]
pub(super) fn multiply(points: &[Affine], factors: &[Halves]) -> Total {
    let mut tables: Vec<_> = points.iter().map(|it| it.multiples::<POINT_MULTIPLES>()).collect();
    let z = Multiples::share_z(&mut tables);
    let beta = Field::from_places(|_| limbs_from(&BETA.to_be_bytes()));
    let digits_of = |factors: &[Halves]| [0, 1].map(|half| Digits::of(factors.iter().map(|it| &it[half])));
    let digits: Vec<_> = factors.chunks(PLACES).map(digits_of).collect();
    // A second half's points have `beta` times the `x`. It is cheaper to divide the total's by that while they are added.
    let (mut total, mut half, roots) = (Total::new(), 1, [beta.squared(), beta]);
    for at in (0..POINT_DIGITS).rev() {
        for _ in 0..POINT_BITS {
            total.double();
        }
        for is_last in [false, true] {
            for (table, digits) in tables.iter().zip(&digits) {
                let digits = digits[half][at];
                digits.add_to(&mut total, digits.choose(&table.points));
            }
            if !is_last {
                total.turn(&roots[half]);
                half = 1 - half;
            }
        }
    }
    const { assert!(POINT_DIGITS % 2 == 1, "the total must end as it is for first halves") };
    total.scale(&z);
    total
}
