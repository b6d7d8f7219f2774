//! Arithmetic on the numbers by which points are multiplied. The batch and the vector code share it.

use k256::{
    Scalar, U256,
    elliptic_curve::{
        PrimeField,
        ops::{Invert, Reduce},
    },
};

use crate::Claim;

/// Multiplying a point by `LAMBDA` only multiplies its `x` by `BETA`. The other constants find the
/// two halves, as in `libsecp256k1`'s `scalar_split_lambda`, where their bound is proved.
pub(crate) const LAMBDA: U256 =
    U256::from_be_hex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
pub(crate) const BETA: U256 =
    U256::from_be_hex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee");
const MINUS_B1: U256 = U256::from_be_hex("00000000000000000000000000000000e4437ed6010e88286f547fa90abfe4c3");
const MINUS_B2: U256 = U256::from_be_hex("fffffffffffffffffffffffffffffffe8a280ac50774346dd765cda83db1562c");
const G1: U256 = U256::from_be_hex("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031");
const G2: U256 = U256::from_be_hex("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71");

/// The three numbers of a claim.
#[derive(Clone, Copy)]
pub(crate) struct Numbers {
    pub(crate) digest: Scalar,
    pub(crate) r: Scalar,
    pub(crate) s: Scalar,
}

impl Numbers {
    /// `None` if `r` or `s` is zero, or not below the order of the curve.
    pub(crate) fn of(claim: &Claim) -> Option<Self> {
        let in_range = |at: usize| {
            let scalar = Scalar::from_repr(claim.signature.as_chunks::<32>().0[at].into());
            scalar.into_option().filter(|scalar| *scalar != Scalar::ZERO)
        };
        Some(Self {
            digest: Scalar::reduce(U256::from_be_slice(&claim.digest)),
            r: in_range(0)?,
            s: in_range(1)?,
        })
    }
}

/// With one inversion in all, of the product.
pub(crate) fn invert_all(scalars: impl DoubleEndedIterator<Item = Scalar> + Clone) -> Vec<Scalar> {
    let mut product = Scalar::ONE;
    let multiply = |scalar: Scalar| {
        let before = product;
        product *= scalar;
        before
    };
    let mut inverses: Vec<_> = scalars.clone().map(multiply).collect();
    let mut inverse = product.invert_vartime().expect("none of them is zero");
    for (before, scalar) in inverses.iter_mut().rev().zip(scalars.rev()) {
        *before *= inverse;
        inverse *= scalar;
    }
    inverses
}

/// Two numbers within `2^128` of zero, such that `scalar = first + LAMBDA second`.
pub(crate) fn split(scalar: Scalar) -> [Scalar; 2] {
    let rounded = |factor: &U256| {
        let [_, half, low, high] = U256::from(scalar).mul_wide(factor).1.to_words();
        Scalar::from(u128::from(high) << 64 | u128::from(low)) + Scalar::from(half >> 63)
    };
    let second = rounded(&G1) * Scalar::reduce(MINUS_B1) + rounded(&G2) * Scalar::reduce(MINUS_B2);
    [scalar - second * Scalar::reduce(LAMBDA), second]
}
