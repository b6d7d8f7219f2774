//! Spreads the fetch of a group's next checkpoint over time.
//!
//! It brings half a minute of history, and all groups' are due together. At full speed that fills the disk for seconds, and
//! every slot waits for the journal's fsyncs behind it. Nothing waits for the checkpoint. Journal: journal/the-on-sale.md.

/// So a small checkpoint does not pause at all.
const AT_ONCE_BYTES: u64 = 4 << 20;
const LEAST_BYTES_PER_MS: u64 = 4 << 10;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    since_ms: u64,
    bytes: u64,
    bytes_per_ms: u64,
}

impl Pace {
    /// For so many `bytes`, which have gathered over `gathered_ms` or more. They come twice as fast, so the archive keeps up.
    pub(super) fn new(now_ms: u64, bytes: u64, gathered_ms: u64) -> Self {
        Self {
            since_ms: now_ms,
            bytes,
            bytes_per_ms: (2 * bytes / gathered_ms.max(1)).max(LEAST_BYTES_PER_MS),
        }
    }

    pub(super) fn is_ahead(&self, now_ms: u64, bytes_left: u64) -> bool {
        self.bytes.saturating_sub(bytes_left) > AT_ONCE_BYTES + (now_ms - self.since_ms) * self.bytes_per_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_fetch_takes_half_the_time_in_which_it_gathered_and_a_small_one_none() {
        let ends_ms = |bytes| (0..).find(|&now_ms| !Pace::new(0, bytes, 30_000).is_ahead(now_ms, 0));
        assert_eq!([1 << 20, 300 << 20].map(|bytes| ends_ms(bytes).unwrap().div_ceil(1000)), [0, 15]);
    }
}
