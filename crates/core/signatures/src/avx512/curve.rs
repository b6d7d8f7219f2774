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
        let (xx, yy) = (self.x.squared(), self.y.squared());
        let z = self.y.times(&self.z).sum().doubled().carry();
        let slope = xx.sum().doubled().plus(xx.sum()).carry();
        let (xyy, yyyy) = (self.x.times(&yy), yy.squared());
        let x = slope.squared().sum().plus(xyy.negated().doubled().doubled().doubled()).carry();
        let run = xyy.sum().doubled().doubled().plus(x.negated()).carry();
        let y = slope.times(&run).sum().plus(yyyy.negated().doubled().doubled().doubled()).carry();
        Self { x, y, z }
    }

    /// The sum, and the ratio of its `z` to this one's.
    #[target_feature(enable = "avx512ifma")]
    fn plus(&self, other: &Affine) -> (Self, Field) {
        let other = other.scaled(&self.z);
        let (run, rise) = (other.x.minus(&self.x).carry(), other.y.minus(&self.y).carry());
        let (run_squared, z) = (run.squared(), self.z.times(&run));
        let (run_cubed, start) = (run_squared.times(&run), self.x.times(&run_squared));
        let x = rise.squared().minus(&run_cubed).plus(start.negated().doubled()).carry();
        let y = rise.times(&start.minus(&x).carry()).minus(&self.y.times(&run_cubed)).carry();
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

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn scale(&mut self, z: &Field) {
        self.point.z = self.point.z.times(z);
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_affine(&self) -> Affine {
        self.point.numerators().scaled(&self.point.z.inverse())
    }
}
