//! The running time that passes between one leader's last housekeeping and the next leader's start.

/// A change of leader takes no longer than this. Any more was an outage, in which the group did not run.
const MAX_UNLOGGED_MS: u64 = 3000;

/// When a replica first saw its log's present running time. The leader had measured that time earlier still, so
/// adding the replica's own uptime since then never outruns the true time.
#[derive(Default)]
pub(crate) struct UnloggedTime(Option<Seen>);

struct Seen {
    running_ms: u64,
    uptime_ms: u64,
}

impl UnloggedTime {
    /// Notes that a housekeeping has been applied.
    pub(crate) fn note(&mut self, running_ms: u64, uptime_ms: u64) {
        self.0 = Some(Seen { running_ms, uptime_ms });
    }

    /// What a new leader may add to its log's `running_ms`. That is nothing if a checkpoint has brought a later one.
    pub(crate) fn since_ms(&self, running_ms: u64, uptime_ms: u64) -> u64 {
        let seen = self.0.as_ref().filter(|it| it.running_ms == running_ms);
        seen.map_or(0, |it| MAX_UNLOGGED_MS.min(uptime_ms - it.uptime_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_an_outage_nor_time_that_a_checkpoint_has_counted_is_added() {
        let mut unlogged = UnloggedTime::default();
        assert_eq!(unlogged.since_ms(0, 500), 0);
        unlogged.note(7000, 500);
        assert_eq!(unlogged.since_ms(7000, 1400), 900);
        assert_eq!(unlogged.since_ms(7000, 600_000), MAX_UNLOGGED_MS);
        assert_eq!(unlogged.since_ms(8000, 1400), 0);
    }
}
