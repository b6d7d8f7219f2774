//! How long the room on a node's disk will last.

use std::collections::VecDeque;

const SAMPLE_GAP_MS: u64 = 600_000;
/// A day of samples, which evens out the day's traffic and the pruning of old files.
const MAX_SAMPLES: usize = 144;
/// A shorter time says nothing about a rate.
const MIN_SPAN_MS: u64 = 5_000;
/// The gauge `disk_days_left` of a volume that is not filling. JSON has no infinity.
pub const MAX_DAYS_LEFT: f64 = 36_500.0;
const DAY_MS: f64 = 86_400_000.0;

/// The free room of a volume at one time.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Room {
    pub(crate) uptime_ms: u64,
    pub(crate) free_bytes: u64,
}

/// Follows the free room of the whole volume, since other nodes may share it.
#[derive(Debug, Default)]
pub(crate) struct DiskTrend(VecDeque<Room>);

impl DiskTrend {
    pub(crate) fn is_due(&self, uptime_ms: u64) -> bool {
        self.0.back().is_none_or(|last| uptime_ms >= last.uptime_ms + SAMPLE_GAP_MS)
    }

    pub(crate) fn note(&mut self, room: Room) {
        // Room that has been made since a sample would hide the growth after it.
        self.0.retain(|earlier| earlier.free_bytes >= room.free_bytes);
        if self.0.len() == MAX_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(room);
    }

    /// `None` unless the room has been seen to shrink.
    pub(crate) fn days_left(&self, now: Room) -> Option<f64> {
        let first = self.0.front()?;
        let (span_ms, used_bytes) =
            (now.uptime_ms - first.uptime_ms, first.free_bytes.saturating_sub(now.free_bytes));
        (span_ms >= MIN_SPAN_MS && used_bytes > 0)
            .then(|| now.free_bytes as f64 / used_bytes as f64 * span_ms as f64 / DAY_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(hours: u64, free_bytes: u64) -> Room {
        Room { uptime_ms: hours * 3_600_000, free_bytes }
    }

    #[test]
    fn the_days_left_follow_the_growth_since_room_was_last_made() {
        let mut trend = DiskTrend::default();
        trend.note(after(0, 1100));
        assert_eq!(trend.days_left(after(12, 1100)), None);
        assert_eq!(trend.days_left(after(12, 1000)), Some(5.0));

        trend.note(after(13, 9100));

        assert_eq!(trend.days_left(after(25, 9000)), Some(45.0));
    }
}
