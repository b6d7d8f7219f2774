//! Hashes ids and keys for tables in memory.

use std::hash::{Hash, Hasher};

/// Bytes that are hashed as a few numbers. An array is hashed as a slice of any length, which takes a loop and a call.
pub struct Words<'a, const BYTES: usize>(pub &'a [u8; BYTES]);

impl<const BYTES: usize> Hash for Words<'_, BYTES> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let (words, rest) = self.0.as_chunks();
        words.iter().for_each(|word| hasher.write_u64(u64::from_le_bytes(*word)));
        rest.iter().for_each(|&byte| hasher.write_u8(byte));
    }
}
