//! Points of `y² = x³ + 7`, one in each place.
//!
//! The formulas do not cover adding a point to itself or to its opposite. Both give `z = 0`, and
//! every later step keeps it so. Such a place ends at `(0, 0)`, which is not on the curve.

use super::{Mask, PLACES, field::Field};
use crate::Key;

#[derive(Clone, Copy)]
pub(super) struct Affine {
    pub(super) x: Field,
    pub(super) y: Field,
}

/// The point `(x / z², y / z³)`.
#[derive(Clone, Copy)]
struct Jacobian {
    x: Field,
    y: Field,
    z: Field,
}

/// The first multiples of a point, which share one `z`.
///
/// The formulas never use the curve's 7. So these can be added up as if they were affine, if the
/// total is then [scaled](Total::scale) by that `z`.
pub(super) struct Multiples<const COUNT: usize> {
    pub(super) points: [Affine; COUNT],
    pub(super) z: Field,
}

/// A running total of points.
pub(super) struct Total {
    point: Jacobian,
    /// The places to which anything has been added. In the others `point` means nothing.
    begun: Mask,
}

impl Affine {
    /// The point with this `x`, and an odd `y` in the places of `odd`. It may not be on the curve.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn above(x: Field, odd: Mask) -> Self {
        let y = square_of_y(&x).square_root();
        Self { x, y: y.negated_where(y.odd_places() ^ odd) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn places_on_curve(&self) -> Mask {
        self.y.squared().places_equal_to(&square_of_y(&self.x))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_bytes(self) -> [Key; PLACES] {
        let (x, y) = (self.x.to_bytes(), self.y.to_bytes());
        std::array::from_fn(|place| bytemuck::cast([x[place], y[place]]))
    }

    /// `(x factor², y factor³)`.
    #[target_feature(enable = "avx512ifma")]
    fn scaled(&self, factor: &Field) -> Self {
        let square = factor.squared();
        Self { x: self.x.times(&square), y: self.y.times(factor).times(&square) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn multiples<const COUNT: usize>(&self) -> Multiples<COUNT> {
        // `ratios[at]` is what took the `z` of the multiple before to that of multiple `at`.
        let mut last = Jacobian::from(*self).doubled();
        let (mut points, mut ratios) = ([*self; COUNT], [last.z; COUNT]);
        points[1] = last.numerators();
        for at in 2..COUNT {
            (last, ratios[at]) = last.plus(self);
            points[at] = last.numerators();
        }
        let mut factor = Field::small(1);
        for at in (1..COUNT).rev() {
            factor = factor.times(&ratios[at]);
            points[at - 1] = points[at - 1].scaled(&factor);
        }
        Multiples { points, z: last.z }
    }
}

impl<const COUNT: usize> Multiples<COUNT> {
    /// Gives all of them one `z`, which is the product of theirs, and returns it.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn share_z(all: &mut [Self]) -> Field {
        if let [only] = all {
            return only.z;
        }
        let (mut product, mut after) = (Field::small(1), Field::small(1));
        let mut before = Vec::with_capacity(all.len());
        for multiples in &*all {
            before.push(product);
            product = product.times(&multiples.z);
        }
        for (multiples, before) in all.iter_mut().zip(before).rev() {
            let others = before.times(&after);
            after = after.times(&multiples.z);
            *multiples = Self { points: multiples.points.map(|it| it.scaled(&others)), z: product };
        }
        product
    }
}

#[target_feature(enable = "avx512ifma")]
fn square_of_y(x: &Field) -> Field {
    x.squared().times(x).sum().plus(Field::small(7).sum()).carry()
}

impl From<Affine> for Jacobian {
    fn from(Affine { x, y }: Affine) -> Self {
        Self { x, y, z: Field::small(1) }
    }
}

impl Jacobian {
    fn numerators(&self) -> Affine {
        Affine { x: self.x, y: self.y }
    }

    #[target_feature(enable = "avx512ifma")]
    fn doubled(&self) -> Self {
        let (xx, two_yy) = (self.x.square(), self.y.square().doubled().reduce());
        let slope = xx.doubled().and(xx).reduce();
        let z = self.y.product(&self.z).doubled().reduce();
        let four_xyy = self.x.product(&two_yy).doubled().reduce();
        let four_yyyy = two_yy.squared();
        let x = slope.square().plus(four_xyy.negated().doubled()).reduce();
        let y = slope.product(&four_xyy.minus(&x).carry()).plus(four_yyyy.negated().doubled()).reduce();
        Self { x, y, z }
    }

    /// The sum, and the ratio of its `z` to this one's.
    #[target_feature(enable = "avx512ifma")]
    fn plus(&self, other: &Affine) -> (Self, Field) {
        let (zz, other_yz, minus_y) = (self.z.squared(), other.y.times(&self.z), self.y.negated());
        let run = other.x.product(&zz).plus(self.x.negated()).reduce();
        let rise = other_yz.product(&zz).plus(minus_y).reduce();
        let (run_squared, z) = (run.squared(), self.z.times(&run));
        let (run_cubed, start) = (run_squared.times(&run), self.x.times(&run_squared));
        let x = rise.square().plus(run_cubed.negated().plus(start.negated().doubled())).reduce();
        let y = minus_y.carry().product(&run_cubed).and(rise.product(&start.minus(&x).carry())).reduce();
        (Self { x, y, z }, run)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let Self { x, y, z } = self;
        Self { x: x.or_where(mask, &other.x), y: y.or_where(mask, &other.y), z: z.or_where(mask, &other.z) }
    }
}

impl Total {
    pub(super) fn new() -> Self {
        let zero = Field::small(0);
        Self { point: Jacobian { x: zero, y: zero, z: zero }, begun: 0 }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn double(&mut self) {
        if self.begun != 0 {
            self.point = self.point.doubled();
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add_where(&mut self, mask: Mask, point: &Affine) {
        if mask & self.begun != 0 {
            self.point = self.point.or_where(mask & self.begun, &self.point.plus(point).0);
        }
        if mask & !self.begun != 0 {
            self.point = self.point.or_where(mask & !self.begun, &(*point).into());
        }
        self.begun |= mask;
    }

    /// Multiplies its `x` by a cube root of 1, which multiplies the point by one modulo the curve's order.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn turn(&mut self, root: &Field) {
        self.point.x = self.point.x.times(root);
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn scale(&mut self, z: &Field) {
        self.point.z = self.point.z.times(z);
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_affine(all: &[Self]) -> Vec<Affine> {
        let inverses = Field::inverses(&Vec::from_iter(all.iter().map(|it| it.point.z)));
        all.iter().zip(&inverses).map(|(it, inverse)| it.point.numerators().scaled(inverse)).collect()
    }
}
