//! The sum of many multiples of points, by Pippenger's buckets, on `k256`'s arithmetic.
//!
//! Each factor is cut into signed digits. For each digit's position (a *window*), points with the same digit go into
//! one bucket, and nearly all the work is adding up the buckets. That is done by the chord rule, for thousands of
//! pairs at once, which share one inversion: six multiplications for each, where `k256`'s own addition takes eleven.
//! The chord rule does not cover two points with the same `x`, and then there is no answer.

use std::{cell::RefCell, mem, ops::Range, sync::LazyLock};

use k256::{
    AffinePoint, EncodedPoint, FieldElement, ProjectivePoint, Scalar,
    elliptic_curve::{bigint::Encoding, scalar::IsHigh, sec1::FromEncodedPoint},
};

use crate::scalar::BETA;

/// Windows are taken together while they have at most this many points: enough to share an inversion, and few enough for
/// the processor's cache.
const POINTS_AT_ONCE: usize = 6000;
/// Weighing a bucket by its digit costs about as much as adding this many points to it.
const BUCKET_COST: usize = 4;
const MAX_DIGIT_BITS: usize = 12;

/// A point of the curve. Both coordinates have magnitude 1, in `k256`'s terms.
#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    x: FieldElement,
    y: FieldElement,
}

impl Point {
    /// The point with these big-endian coordinates, if they are in range and on the curve.
    pub(super) fn on_curve(x: &[u8; 32], y: &[u8; 32]) -> Option<Self> {
        let [x, y] = [x, y].map(|bytes| FieldElement::from_bytes(bytes.into()).into_option());
        let (x, y) = (x?, y?);
        let miss = x.square() * x + FieldElement::from_u64(7) + y.square().negate(1);
        bool::from(miss.normalizes_to_zero()).then_some(Self { x, y })
    }

    pub(super) fn negated(self) -> Self {
        Self { x: self.x, y: self.y.negate(1).normalize_weak() }
    }

    pub(super) fn times_lambda(self) -> Self {
        static FACTOR: LazyLock<FieldElement> =
            LazyLock::new(|| FieldElement::from_bytes(&BETA.to_be_bytes().into()).expect("it is in range"));
        Self { x: self.x * *FACTOR, y: self.y }
    }

    /// The difference of the two `x`.
    fn run_to(&self, other: &Self) -> FieldElement {
        other.x + self.x.negate(1)
    }

    /// The sum, given the inverse of [`Point::run_to`].
    fn plus(&self, other: &Self, inverse: &FieldElement) -> Self {
        let minus_y = self.y.negate(1);
        let slope = (other.y + minus_y) * inverse;
        let x = (slope.square() + (self.x + other.x).negate(2)).normalize_weak();
        Self { x, y: (slope * (self.x + x.negate(1)) + minus_y).normalize_weak() }
    }

    /// `k256` checks again that it is on the curve.
    fn to_library(self) -> Option<AffinePoint> {
        let encoded = EncodedPoint::from_affine_coordinates(&self.x.to_bytes(), &self.y.to_bytes(), false);
        AffinePoint::from_encoded_point(&encoded).into_option()
    }
}

/// A multiple of a point.
pub(super) struct Term {
    pub(super) point: Point,
    pub(super) factor: u128,
}

impl Term {
    /// `None` unless `factor` is within `2^128` of zero.
    pub(super) fn new(point: Point, factor: Scalar) -> Option<Self> {
        let (point, size) =
            if factor.is_high().into() { (point.negated(), -factor) } else { (point, factor) };
        let bytes: [u8; 32] = size.to_bytes().into();
        let (high, low) = bytes.split_last_chunk()?;
        (high == [0; 16]).then(|| Self { point, factor: u128::from_be_bytes(*low) })
    }

    /// Booth's recoding: a window's top bit counts against it, and is carried into the next. So digits are within
    /// `2^(bits - 1)` of zero, and a point's negative does for half of the buckets.
    fn digit(&self, window: usize, bits: usize) -> isize {
        let from = |bit: usize| self.factor.checked_shr(bit as u32).unwrap_or(0) as usize;
        let own = from(window * bits) % (1 << bits);
        let carried = (window * bits).checked_sub(1).map_or(0, |below| from(below) & 1);
        (own + carried) as isize - ((own >> (bits - 1)) << bits) as isize
    }
}

/// The sum of `terms`, unless two points with the same `x` meet on the way.
pub(super) fn sum(terms: &[Term]) -> Option<ProjectivePoint> {
    thread_local! {
        /// They take about a megabyte. Asked for anew, in changing sizes, they made each thread touch many fresh pages.
        static BUCKETS: RefCell<Buckets> = RefCell::default();
    }
    BUCKETS.with_borrow_mut(|buckets| sum_in(buckets, terms))
}

fn sum_in(buckets: &mut Buckets, terms: &[Term]) -> Option<ProjectivePoint> {
    // The last window takes the carry out of the top bit.
    let windows_of = |bits: usize| u128::BITS as usize / bits + 1;
    let cost = |&bits: &usize| windows_of(bits) * (terms.len() + (BUCKET_COST << (bits - 1)));
    let bits = (1..=MAX_DIGIT_BITS).min_by_key(cost)?;
    let at_once = (POINTS_AT_ONCE / terms.len().max(1)).max(1);
    let (mut total, mut end) = (ProjectivePoint::IDENTITY, windows_of(bits));
    while end > 0 {
        let windows = end.saturating_sub(at_once)..end;
        end = windows.start;
        buckets.fill(terms, windows, bits);
        buckets.add_up()?;
        for window in buckets.spans.rchunks(1 << (bits - 1)) {
            total = (0..bits).fold(total, |total, _| total.double());
            // Each bucket is in `running` for as many turns as its digit says.
            let mut running = ProjectivePoint::IDENTITY;
            for span in window.iter().rev().skip_while(|span| span.is_empty()) {
                if !span.is_empty() {
                    running += buckets.points[span.start].to_library()?;
                }
                total += running;
            }
        }
    }
    Some(total)
}

struct Buckets {
    points: Vec<Point>,
    /// Where each bucket's points are: by window, and then by the size of the digit, from 1.
    spans: Vec<Range<usize>>,
    /// The places of two points that are being added, with the product of the runs of all pairs before them.
    pairs: Vec<(usize, usize, FieldElement)>,
}

impl Default for Buckets {
    fn default() -> Self {
        let (points, pairs) =
            (vec![Point::default(); POINTS_AT_ONCE], Vec::with_capacity(POINTS_AT_ONCE / 2));
        Self { points, spans: Vec::new(), pairs }
    }
}

impl Buckets {
    fn fill(&mut self, terms: &[Term], windows: Range<usize>, bits: usize) {
        let each_entry = |visit: &mut dyn FnMut(usize, &Term, bool)| {
            for (place, window) in windows.clone().enumerate() {
                for term in terms {
                    let digit = term.digit(window, bits);
                    if digit != 0 {
                        visit((place << (bits - 1)) + digit.unsigned_abs() - 1, term, digit < 0);
                    }
                }
            }
        };
        self.spans.clear();
        self.spans.resize(windows.len() << (bits - 1), 0..0);
        each_entry(&mut |bucket, _, _| self.spans[bucket].end += 1);
        let mut start = 0;
        for span in &mut self.spans {
            start += mem::replace(span, start..start).end;
        }
        self.points.resize(self.points.len().max(start), Point::default());
        each_entry(&mut |bucket, term, is_negative| {
            self.points[self.spans[bucket].end] = if is_negative { term.point.negated() } else { term.point };
            self.spans[bucket].end += 1;
        });
    }

    /// Halves every bucket, by adding its points in pairs, until none has more than one.
    fn add_up(&mut self) -> Option<()> {
        let pairs = &mut self.pairs;
        // A sum that was given up has left its own.
        pairs.clear();
        loop {
            let mut product = FieldElement::ONE;
            for span in &mut self.spans {
                for kept in span.start..span.start + span.len() / 2 {
                    span.end -= 1;
                    pairs.push((kept, span.end, product));
                    product *= self.points[kept].run_to(&self.points[span.end]);
                }
            }
            if pairs.is_empty() {
                return Some(());
            }
            // One run of zero makes the whole product zero, which has no inverse.
            let mut inverse = product.invert().into_option()?;
            for (kept, added, before) in pairs.drain(..).rev() {
                let (left, right) = (&self.points[kept], &self.points[added]);
                let sum = left.plus(right, &(inverse * before));
                inverse *= left.run_to(right);
                self.points[kept] = sum;
            }
        }
    }
}
