//! When to write zeros ahead of a log. An fsync that does not lengthen its file takes half the time.

/// Zeros double what is written, which pays only while batches are on average this small.
const SMALL_BATCH_BYTES: u64 = 6 << 10;
/// They are written ahead of a batch only if this many like it fit in them.
const MIN_BATCHES: u64 = 4;
/// The mean follows about so many batches.
const MEMORY: u64 = 16;

/// The zeros ahead of one log. A busy log gets none, since its disk's bandwidth is then what counts.
#[derive(Debug, Clone, Copy, Default)]
pub struct Runway {
    bytes: u64,
    mean_batch_bytes: u64,
}

impl Runway {
    /// One that lengthens its file by `bytes` at a time.
    pub fn new(bytes: u64) -> Self {
        Self { bytes, mean_batch_bytes: 0 }
    }

    /// Notes a batch, for which the file has `room_bytes` left. Returns how far from the batch's start to write zeros.
    pub fn ahead_of(&mut self, batch_bytes: u64, room_bytes: u64) -> Option<u64> {
        self.mean_batch_bytes = (self.mean_batch_bytes * (MEMORY - 1) + batch_bytes) / MEMORY;
        let pays = self.mean_batch_bytes <= SMALL_BATCH_BYTES && batch_bytes * MIN_BATCHES <= self.bytes;
        (batch_bytes > room_bytes && pays).then_some(self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_batches_get_zeros_unless_large_ones_come_between_them() {
        let mut runway = Runway::new(128 << 10);
        assert_eq!((runway.ahead_of(1000, 0), runway.ahead_of(1000, 1000)), (Some(128 << 10), None));
        let mixed: Vec<_> = [200_000, 1000].repeat(10).into_iter().map(|it| runway.ahead_of(it, 0)).collect();
        assert_eq!(mixed, [None; 20]);
        assert_eq!((0..60).map(|_| runway.ahead_of(1000, 0)).last(), Some(Some(128 << 10)));
    }
}
