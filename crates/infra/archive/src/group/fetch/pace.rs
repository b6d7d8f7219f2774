//! Spreads the fetch of a group's next checkpoint over time.
//!
//! It brings half a minute of history, and all groups' are due together. At full speed that fills the disk for seconds, and
//! every slot waits for the journal's fsyncs behind it. Nothing waits for the checkpoint. Journal: journal/the-on-sale.md.
//!
//! A thin link would be filled by far less. So a fetch begins with little, and once that comes slowly, goes on evenly.

/// So a small checkpoint does not pause at all.
const AT_ONCE_BYTES: u64 = 4 << 20;
const LEAST_BYTES_PER_MS: u64 = 4 << 10;
/// The first window, which grows by all that has come.
const FIRST_WINDOW_BYTES: u64 = 32 << 10;
/// On a thin link the window holds what is due in this time, and there is another least speed.
const THIN_WINDOW_MS: u64 = 250;
const THIN_LEAST_BYTES_PER_MS: u64 = 32;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    since_ms: u64,
    bytes: u64,
    bytes_per_ms: u64,
    is_link_thin: bool,
}

impl Pace {
    /// For so many `bytes`, which have gathered over `gathered_ms` or more. They come twice as fast, so the archive keeps up.
    pub(super) fn new(now_ms: u64, bytes: u64, gathered_ms: u64) -> Self {
        Self { since_ms: now_ms, bytes, bytes_per_ms: 2 * bytes / gathered_ms.max(1), is_link_thin: false }
    }

    pub(super) fn note_link(&mut self, is_behind: bool) {
        self.is_link_thin |= is_behind;
    }

    fn is_ahead(&self, now_ms: u64, bytes_left: u64) -> bool {
        let (at_once, least) = match self.is_link_thin {
            true => (0, THIN_LEAST_BYTES_PER_MS),
            false => (AT_ONCE_BYTES, LEAST_BYTES_PER_MS),
        };
        self.bytes.saturating_sub(bytes_left)
            > at_once + (now_ms - self.since_ms) * self.bytes_per_ms.max(least)
    }

    /// How much may be under way now, unless the fetch is to pause.
    pub(super) fn window_bytes(&self, now_ms: u64, bytes_left: u64) -> Option<usize> {
        let bytes = match self.is_link_thin {
            true => FIRST_WINDOW_BYTES.max(THIN_WINDOW_MS * self.bytes_per_ms),
            false => FIRST_WINDOW_BYTES + self.bytes.saturating_sub(bytes_left),
        };
        (!self.is_ahead(now_ms, bytes_left)).then_some(bytes as usize)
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

    #[test]
    fn on_a_thin_link_a_small_fetch_takes_as_long_and_asks_for_little_at_a_time() {
        let mut pace = Pace::new(0, 1_500_000, 30_000);
        assert_eq!(pace.window_bytes(0, 1_000_000), Some(500_000 + (32 << 10)));
        pace.note_link(true);
        pace.note_link(false);
        assert_eq!([4999, 5000].map(|now_ms| pace.window_bytes(now_ms, 1_000_000)), [None, Some(32 << 10)]);
    }
}
