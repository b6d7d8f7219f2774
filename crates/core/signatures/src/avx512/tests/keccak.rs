//! Hashing many at once against hashing each.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{SignatureCode, avx512::Vectors, keccak};

pub(super) fn inputs_of_any_lengths_hash_together_as_they_do_alone(vectors: Vectors) {
    let code = SignatureCode { vectors: Some(vectors) };
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for count in (0..20).cycle().take(2_000) {
        let draw = |_| (0..random.random_range(0..420)).map(|_| random.random()).collect();
        let inputs: Vec<Vec<u8>> = (0..count).map(draw).collect();
        assert_eq!(code.keccak_all(&inputs), inputs.iter().map(keccak).collect::<Vec<_>>());
    }
}
