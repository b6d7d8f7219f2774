//! How a stream's frames are divided into objects.
//!
//! A stream grows at its end. If each backup added one object with the new frames, the list of objects would grow
//! with the number of backups. So pieces are aligned, and each is of the largest size that fits: a large one takes
//! the place of the small ones once it is full. A frame is so written at most once for each size.

use std::ops::Range;

/// With standard frames: 8 MiB, 512 KiB and 32 KiB.
const SIZES: [u64; 3] = [2048, 128, 8];

/// Divides `frames` into pieces.
pub(crate) fn divide(mut frames: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let first = frames.start;
        let mut boundaries = SIZES.iter().map(|size| (first / size + 1) * size);
        frames.start = boundaries.find(|&boundary| boundary <= frames.end).unwrap_or(frames.end);
        (first < frames.end).then_some(first..frames.start)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn few_pieces_cover_the_frames_exactly(first in 0..10_000_u64, count in 0..10_000_u64) {
            let pieces = Vec::from_iter(divide(first..first + count));
            prop_assert!(pieces.iter().cloned().flatten().eq(first..first + count));
            prop_assert!(pieces.len() as u64 <= count / SIZES[0] + 32);
        }

        #[test]
        fn a_frame_is_written_once_for_each_size_however_often_a_backup_is_taken(step in 1..500_usize) {
            let written: HashSet<_> = (0..=5000).step_by(step).flat_map(|end| divide(0..end)).collect();
            // The last few frames are written again by each backup, until they fill the smallest size.
            let whole = written.iter().map(|piece| piece.end - piece.start).filter(|count| SIZES.contains(count));
            prop_assert!(whole.sum::<u64>() <= 3 * 5000);
        }
    }
}
