//! Numbers modulo `p = 2^256 - 2^32 - 977`, one in each place, in five limbs of 52 bits.
//!
//! The multiplier reads only 52 bits of a limb. So only a [`Field`], whose carries are done, can be
//! multiplied, and adding gives a [`Sum`], whose carries are not. Carries take longer than the multiplying does,
//! so a formula adds what it can to a [`Product`] before it reduces that.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Mask, PLACES};

/// One number, lowest limb first.
pub(super) type Limbs = [u64; 5];

const LIMB: u64 = (1 << 52) - 1;
const TOP_LIMB: u64 = (1 << 48) - 1;
/// What `2^256` comes to.
const FOLD: u64 = (1 << 32) + 977;
pub(super) const P: Limbs = [LIMB + 1 - FOLD, LIMB, LIMB, LIMB, TOP_LIMB];

/// Four limbs below `2^52`, and a top one below `2^48 + 2^12`. The number may be a little over `p`.
#[derive(Clone, Copy)]
pub(super) struct Field([__m512i; 5]);

/// Limbs below `2^62`, which leaves room for hundreds of terms.
#[derive(Clone, Copy)]
pub(super) struct Sum([__m512i; 5]);

/// Ten columns below `2^62`, and the last below `2^48`. That leaves room for eight products, and for sums.
#[derive(Clone, Copy)]
pub(super) struct Product([__m512i; 10]);

pub(super) fn limbs_from(big_endian: &[u8; 32]) -> Limbs {
    let [d, c, b, a] = std::array::from_fn(|at| u64::from_be_bytes(big_endian.as_chunks().0[at]));
    [a & LIMB, (a >> 52 | b << 12) & LIMB, (b >> 40 | c << 24) & LIMB, (c >> 28 | d << 36) & LIMB, d >> 16]
}

fn bytes_from([a, b, c, d, e]: Limbs) -> [u8; 32] {
    cast([d >> 36 | e << 16, c >> 24 | d << 28, b >> 12 | c << 40, a | b << 52].map(u64::to_be_bytes))
}

fn everywhere(number: u64) -> __m512i {
    cast([number; PLACES])
}

impl Field {
    pub(super) fn from_places(limbs_at: impl Fn(usize) -> Limbs) -> Self {
        let mut vectors = [[0; PLACES]; 5];
        for place in 0..PLACES {
            for (vector, limb) in vectors.iter_mut().zip(limbs_at(place)) {
                vector[place] = limb;
            }
        }
        Self(cast(vectors))
    }

    pub(super) fn small(number: u32) -> Self {
        Self([number.into(), 0, 0, 0, 0].map(everywhere))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_bytes(self) -> [[u8; 32]; PLACES] {
        let vectors: [[u64; PLACES]; 5] = cast(self.below_p());
        std::array::from_fn(|place| bytes_from(vectors.map(|vector| vector[place])))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn odd_places(&self) -> Mask {
        _mm512_test_epi64_mask(self.below_p()[0], everywhere(1))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn places_equal_to(&self, other: &Self) -> Mask {
        let pairs = self.below_p().into_iter().zip(other.below_p());
        pairs.fold(Mask::MAX, |mask, (own, other)| mask & _mm512_cmpeq_epi64_mask(own, other))
    }

    /// The number is below `2p`, and is `p` or more exactly if adding [`FOLD`] takes it to `2^256`.
    #[target_feature(enable = "avx512ifma")]
    fn below_p(&self) -> [__m512i; 5] {
        let mut less_p = self.0;
        less_p[0] = _mm512_add_epi64(less_p[0], everywhere(FOLD));
        less_p = propagate(less_p);
        let was_over = _mm512_cmpgt_epu64_mask(less_p[4], everywhere(TOP_LIMB));
        less_p[4] = _mm512_and_si512(less_p[4], everywhere(TOP_LIMB));
        self.or_where(was_over, &Self(less_p)).0
    }

    /// `other` in the places of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn or_where(mut self, mask: Mask, other: &Self) -> Self {
        for at in 0..5 {
            self.0[at] = _mm512_mask_blend_epi64(mask, self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn negated_where(self, mask: Mask) -> Self {
        self.or_where(mask, &self.negated().carry())
    }

    pub(super) fn sum(self) -> Sum {
        Sum(self.0)
    }

    /// `2p - self`, which borrows in no limb.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn negated(mut self) -> Sum {
        for (limb, of_p) in self.0.iter_mut().zip(P) {
            *limb = _mm512_sub_epi64(everywhere(2 * of_p), *limb);
        }
        Sum(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(self, other: &Self) -> Sum {
        self.sum().plus(other.negated())
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        self.product(other).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn squared(&self) -> Self {
        self.square().reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn product(&self, other: &Self) -> Product {
        let mut columns = [everywhere(0); 10];
        for own in 0..5 {
            for others in 0..5 {
                add_product(&mut columns, own + others, self.0[own], other.0[others]);
            }
        }
        Product(columns)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn square(&self) -> Product {
        let mut columns = [everywhere(0); 10];
        for low in 0..5 {
            for high in 0..5 {
                if low < high {
                    add_product(&mut columns, low + high, self.0[low], self.0[high]);
                }
            }
        }
        for column in &mut columns {
            *column = _mm512_add_epi64(*column, *column);
        }
        for at in 0..5 {
            add_product(&mut columns, 2 * at, self.0[at], self.0[at]);
        }
        Product(columns)
    }

    /// `self^((p + 1) / 4)`: a square root, if there is one.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn square_root(&self) -> Self {
        let (start, two_ones) = self.start_of_exponent();
        start.followed_by(6, &two_ones).squared().squared()
    }

    /// The inverse of each, or zero for zero, for the price of one.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn inverses(all: &[Self]) -> Vec<Self> {
        let (zero, one) = (Self::small(0), Self::small(1));
        let (mut product, mut steps) = (one, Vec::with_capacity(all.len()));
        for number in all {
            // A zero would spoil the same place of all the others.
            let zeros = number.places_equal_to(&zero);
            let factor = number.or_where(zeros, &one);
            steps.push((product.or_where(zeros, &zero), factor));
            product = product.times(&factor);
        }
        let (mut inverse, mut inverses) = (product.inverse(), vec![zero; all.len()]);
        for (own, (before, factor)) in inverses.iter_mut().zip(steps).rev() {
            (*own, inverse) = (inverse.times(&before), inverse.times(&factor));
        }
        inverses
    }

    /// `self^(p - 2)`.
    #[target_feature(enable = "avx512ifma")]
    fn inverse(&self) -> Self {
        let (start, two_ones) = self.start_of_exponent();
        start.followed_by(5, self).followed_by(3, &two_ones).followed_by(2, self)
    }

    /// In binary, both exponents begin with 223 ones, a zero and 22 ones. Returns that power, and
    /// the one of two ones.
    #[target_feature(enable = "avx512ifma")]
    fn start_of_exponent(&self) -> (Self, Self) {
        let ones_2 = self.followed_by(1, self);
        let ones_3 = ones_2.followed_by(1, self);
        let ones_11 = ones_3.followed_by(3, &ones_3).followed_by(3, &ones_3).followed_by(2, &ones_2);
        let ones_22 = ones_11.followed_by(11, &ones_11);
        let ones_44 = ones_22.followed_by(22, &ones_22);
        let ones_88 = ones_44.followed_by(44, &ones_44);
        let ones_223 = ones_88.followed_by(88, &ones_88).followed_by(44, &ones_44).followed_by(3, &ones_3);
        (ones_223.followed_by(23, &ones_22), ones_2)
    }

    /// Of two powers of one number: the power whose exponent is `self`'s and then `bits` of `other`'s.
    #[target_feature(enable = "avx512ifma")]
    fn followed_by(mut self, bits: u32, other: &Self) -> Self {
        for _ in 0..bits {
            self = self.squared();
        }
        self.times(other)
    }
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(mut self, other: Self) -> Self {
        for at in 0..5 {
            self.0[at] = _mm512_add_epi64(self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn doubled(self) -> Self {
        self.plus(self)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn carry(mut self) -> Field {
        // The excess is below 2^14, so its product with `FOLD` fits in one limb.
        let excess = _mm512_srli_epi64::<48>(self.0[4]);
        self.0[4] = _mm512_and_si512(self.0[4], everywhere(TOP_LIMB));
        self.0[0] = _mm512_madd52lo_epu64(self.0[0], excess, everywhere(FOLD));
        Field(propagate(self.0))
    }
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(mut self, other: Sum) -> Self {
        for at in 0..5 {
            self.0[at] = _mm512_add_epi64(self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn and(mut self, other: Self) -> Self {
        for at in 0..10 {
            self.0[at] = _mm512_add_epi64(self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn doubled(self) -> Self {
        self.and(self)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn reduce(self) -> Field {
        let Self(mut columns) = self;
        for at in 5..9 {
            columns[at + 1] = _mm512_add_epi64(columns[at + 1], _mm512_srli_epi64::<52>(columns[at]));
        }
        // Five limbs up is 2^260. What spills into column 5 again is below 2^34.
        for at in 5..10 {
            let high = std::mem::replace(&mut columns[at], everywhere(0));
            add_product(&mut columns, at - 5, high, everywhere(FOLD << 4));
        }
        let excess =
            _mm512_add_epi64(_mm512_srli_epi64::<48>(columns[4]), _mm512_slli_epi64::<4>(columns[5]));
        columns[4] = _mm512_and_si512(columns[4], everywhere(TOP_LIMB));
        add_product(&mut columns, 0, excess, everywhere(FOLD));
        Field(propagate([columns[0], columns[1], columns[2], columns[3], columns[4]]))
    }
}

/// Adds the product of the low 52 bits of each factor to columns `at` and `at + 1`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_product(columns: &mut [__m512i; 10], at: usize, left: __m512i, right: __m512i) {
    columns[at] = _mm512_madd52lo_epu64(columns[at], left, right);
    columns[at + 1] = _mm512_madd52hi_epu64(columns[at + 1], left, right);
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate(mut limbs: [__m512i; 5]) -> [__m512i; 5] {
    for at in 0..4 {
        limbs[at + 1] = _mm512_add_epi64(limbs[at + 1], _mm512_srli_epi64::<52>(limbs[at]));
        limbs[at] = _mm512_and_si512(limbs[at], everywhere(LIMB));
    }
    limbs
}
