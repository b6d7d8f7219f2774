//! Keccak-256 with one input in each place.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::PLACES;

const BLOCK_BYTES: usize = 136;
const BLOCK_WORDS: usize = BLOCK_BYTES / 8;

/// The truth tables of `a ^ b ^ c` and of `a ^ (!b & c)`.
const XOR: i32 = 0x96;
const CHI: i32 = 0xd2;

/// For the word at `x + 5 * y`.
const ROTATIONS: [i64; 25] =
    [0, 1, 62, 28, 27, 36, 44, 6, 55, 20, 3, 10, 43, 25, 39, 41, 45, 15, 21, 8, 18, 2, 61, 56, 14];

const ROUND_CONSTANTS: [u64; 24] = {
    let (mut constants, mut register, mut step) = ([0; 24], 1u8, 0);
    while step < 24 * 7 {
        constants[step / 7] |= (register as u64 & 1) << ((1 << (step % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        step += 1;
    }
    constants
};

#[target_feature(enable = "avx512f")]
pub(super) fn hash_all(inputs: &[&[u8]]) -> Vec<[u8; 32]> {
    let mut hashes = vec![[0; 32]; inputs.len()];
    for (inputs, hashes) in inputs.chunks(PLACES).zip(hashes.chunks_mut(PLACES)) {
        let last_block = |input: &&[u8]| input.len() / BLOCK_BYTES;
        let mut state = [_mm512_setzero_si512(); 25];
        for block in 0..=inputs.iter().map(last_block).max().unwrap_or(0) {
            for (word, absorbed) in state.iter_mut().zip(words_of(inputs, block)) {
                *word = _mm512_xor_si512(*word, cast(absorbed));
            }
            permute(&mut state);
            for (place, _) in inputs.iter().enumerate().filter(|(_, input)| last_block(input) == block) {
                for (bytes, word) in hashes[place].as_chunks_mut().0.iter_mut().zip(&state) {
                    *bytes = cast::<_, [u64; PLACES]>(*word)[place].to_le_bytes();
                }
            }
        }
    }
    hashes
}

/// One block of each padded input. An input that has ended gives zeros.
fn words_of(inputs: &[&[u8]], block: usize) -> [[u64; PLACES]; BLOCK_WORDS] {
    let mut words = [[0; PLACES]; BLOCK_WORDS];
    for (place, input) in inputs.iter().enumerate() {
        let Some(rest) = input.get(block * BLOCK_BYTES..) else { continue };
        let bytes = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; BLOCK_BYTES];
            padded[..rest.len()].copy_from_slice(rest);
            padded[rest.len()] = 0x01;
            padded[BLOCK_BYTES - 1] |= 0x80;
            padded
        });
        for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
            word[place] = u64::from_le_bytes(*bytes);
        }
    }
    words
}

#[target_feature(enable = "avx512f")]
fn permute(state: &mut [__m512i; 25]) {
    let mut words = *state;
    for constant in ROUND_CONSTANTS {
        let mut parities = [_mm512_setzero_si512(); 5];
        for x in 0..5 {
            let first_three = _mm512_ternarylogic_epi64::<XOR>(words[x], words[x + 5], words[x + 10]);
            parities[x] = _mm512_ternarylogic_epi64::<XOR>(first_three, words[x + 15], words[x + 20]);
        }
        let mut moved = words;
        for x in 0..5 {
            let (left, right) = (parities[(x + 4) % 5], _mm512_rol_epi64::<1>(parities[(x + 1) % 5]));
            for y in 0..5 {
                let mixed = _mm512_ternarylogic_epi64::<XOR>(words[x + 5 * y], left, right);
                let rotation = _mm512_set1_epi64(ROTATIONS[x + 5 * y]);
                moved[y + 5 * ((2 * x + 3 * y) % 5)] = _mm512_rolv_epi64(mixed, rotation);
            }
        }
        for y in 0..5 {
            for x in 0..5 {
                let (next, after) = (moved[(x + 1) % 5 + 5 * y], moved[(x + 2) % 5 + 5 * y]);
                words[x + 5 * y] = _mm512_ternarylogic_epi64::<CHI>(moved[x + 5 * y], next, after);
            }
        }
        words[0] = _mm512_xor_si512(words[0], _mm512_set1_epi64(constant.cast_signed()));
    }
    *state = words;
}
