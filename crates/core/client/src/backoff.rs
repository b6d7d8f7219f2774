//! How long to pause between the attempts of one call.

use std::time::Duration;

/// The pause after an attempt that failed for another reason than overload.
const FIRST_PAUSE_MS: u64 = 50;
/// A pause doubles with each of its kind, up to so many times.
const MAX_DOUBLINGS: u32 = 4;
/// Nor does it grow beyond two slots, or a ledger could be idle for most of the patience that is left.
const LONGEST_GROWN_PAUSE_MS: u64 = 2_000;

/// Pauses grow, or a crowd that was refused would keep a network as busy as one that is served.
/// Each is up to half longer at random, so that the crowd does not come back all at once.
pub(crate) struct Backoff {
    /// How many gateways have yet to be asked.
    untried: usize,
    failures: u32,
    refusals: u32,
}

impl Backoff {
    pub(crate) fn among(gateways: usize) -> Self {
        Self { untried: gateways - 1, failures: 0, refusals: 0 }
    }

    /// The fault may be that gateway's alone, so there is no pause until each has had its turn.
    pub(crate) fn after_failure(&mut self) -> Duration {
        if self.untried > 0 {
            self.untried -= 1;
            return Duration::ZERO;
        }
        pause(FIRST_PAUSE_MS, &mut self.failures)
    }

    pub(crate) fn after_overload(&mut self, retry_after_ms: u64) -> Duration {
        pause(retry_after_ms, &mut self.refusals)
    }
}

fn pause(first_ms: u64, earlier: &mut u32) -> Duration {
    let grown_ms = first_ms.saturating_mul(1 << MAX_DOUBLINGS.min(*earlier));
    let least_ms = grown_ms.min(LONGEST_GROWN_PAUSE_MS).max(first_ms);
    *earlier += 1;
    Duration::from_millis(least_ms.saturating_add(rand::random_range(0..=least_ms / 2)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_send_is_never_left_for_long_nor_repeated_sooner_than_asked() {
        let mut backoff = Backoff::among(1);
        for (asked_ms, least_ms) in [(1000, 1000), (1000, 2000), (1000, 2000), (1000, 2000), (4000, 4000)] {
            let pause_ms = backoff.after_overload(asked_ms).as_millis();
            assert!((least_ms..=least_ms * 3 / 2).contains(&pause_ms), "{pause_ms} ms for {asked_ms}");
        }
    }
}
