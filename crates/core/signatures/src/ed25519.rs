//! Ed25519 checks by a key that signs again and again, as a group's does.
//!
//! The strict check passes exactly if `s` is in range, and `s B - k A` is of large order and is encoded as `R`. The library
//! finds that point with 253 doublings. With tables of the multiples of `B` and of the key `A` it takes none, and the
//! check takes under half the time. All arithmetic is the library's. Journal: journal/cheaper-signatures.md.

use std::sync::LazyLock;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, traits::Identity};
use ed25519_dalek::VerifyingKey;
use sha2::{Digest, Sha512};

/// The width of a signed digit, and how many a scalar has with its last carry.
const DIGIT_BITS: usize = 6;
const DIGITS: usize = 253 / DIGIT_BITS + 1;
const LARGEST_DIGIT: usize = 1 << (DIGIT_BITS - 1);

static OF_BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));

/// A public key with a table of 220 KB, which takes as long to make as five checks.
pub struct PreparedKey {
    bytes: [u8; 32],
    of_opposite: Multiples,
}

impl PreparedKey {
    /// `None` for a weak key, by which the strict check passes nothing.
    pub fn new(key: &VerifyingKey) -> Option<Self> {
        (!key.is_weak())
            .then(|| Self { bytes: key.to_bytes(), of_opposite: Multiples::of(-key.to_edwards()) })
    }

    /// Whether [`VerifyingKey::verify_strict`] would pass it.
    pub fn signed(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let [r, s] = [0, 1].map(|half| signature.as_chunks::<32>().0[half]);
        let Some(s) = Scalar::from_canonical_bytes(s).into_option() else { return false };
        let hash = Sha512::new().chain_update(r).chain_update(self.bytes).chain_update(message).finalize();
        let k = Scalar::from_bytes_mod_order_wide(&hash.into());
        // The tables are seldom in the cache. In this short loop the processor waits for many entries at once.
        let mut terms = Vec::with_capacity(2 * DIGITS);
        terms.extend(OF_BASE.terms(&s).chain(self.of_opposite.terms(&k)));
        let add = |sum, (term, is_negative): &(EdwardsPoint, bool)| {
            if *is_negative { sum - term } else { sum + term }
        };
        let point: EdwardsPoint = terms.iter().fold(EdwardsPoint::identity(), add);
        point.compress().to_bytes() == r && !point.is_small_order()
    }
}

/// For each position of a digit, what 1, 2, 3 and so on stand for.
struct Multiples(Vec<[EdwardsPoint; LARGEST_DIGIT]>);

impl Multiples {
    fn of(mut unit: EdwardsPoint) -> Self {
        let row = |_| {
            let mut multiple = EdwardsPoint::identity();
            let row = std::array::from_fn(|_| {
                multiple += unit;
                multiple
            });
            unit = multiple + multiple;
            row
        };
        Self((0..DIGITS).map(row).collect())
    }

    /// Points that add up to the multiple by `factor`, each with whether it is to be subtracted.
    fn terms(&self, factor: &Scalar) -> impl Iterator<Item = (EdwardsPoint, bool)> {
        let rows = self.0.iter().zip(digits(factor)).filter(|&(_, digit)| digit != 0);
        rows.map(|(row, digit)| (row[digit.unsigned_abs() - 1], digit < 0))
    }
}

/// Signed, with the lowest first.
fn digits(scalar: &Scalar) -> [isize; DIGITS] {
    let (byte, mut carry) = (|at: usize| scalar.as_bytes().get(at).copied().unwrap_or(0), 0);
    std::array::from_fn(|at| {
        let first_bit = at * DIGIT_BITS;
        let bits = u16::from_le_bytes([byte(first_bit / 8), byte(first_bit / 8 + 1)]) >> (first_bit % 8);
        let digit = usize::from(bits) % (1 << DIGIT_BITS) + carry;
        carry = usize::from(digit > LARGEST_DIGIT);
        digit as isize - (carry << DIGIT_BITS) as isize
    })
}

#[cfg(test)]
#[path = "ed25519_tests.rs"]
pub(crate) mod tests;
