//! Since when, and why, one connection to a peer keeps failing.

use std::io;
use std::time::{Duration, Instant};

/// A peer counts as out of reach after this long. A restart takes less.
const LASTING: Duration = Duration::from_secs(3);
/// A failure that has not come again for this long is over, or the connection is no longer wanted.
const FRESH: Duration = Duration::from_millis(1100);
/// The same for a connection that opens and then stalls, which takes longer to show.
const FRESH_STALL: Duration = Duration::from_secs(3);

struct Run {
    since: Instant,
    last: Instant,
    cause: String,
    is_stall: bool,
    is_logged: bool,
}

#[derive(Default)]
pub(super) struct Failures(Option<Run>);

impl Failures {
    /// Notes the end of a connection that `was_open`, or of an attempt. Returns the cause when it has first lasted.
    pub(super) fn note(&mut self, why: &io::Error, was_open: bool, now: Instant) -> Option<&str> {
        let is_stall = was_open && why.kind() == io::ErrorKind::TimedOut;
        let cause = if is_stall {
            "connections open and then stall, as they do if large packets are dropped".into()
        } else {
            why.to_string()
        };
        // An attempt may take a handshake's patience, so only an open connection can have outlasted the run.
        let earlier = self.0.take().filter(|run| !was_open || now < run.last + FRESH_STALL);
        let (since, is_logged) = earlier.map_or((now, false), |run| (run.since, run.is_logged));
        let has_lasted = now >= since + LASTING;
        let run = self.0.insert(Run { since, last: now, cause, is_stall, is_logged: has_lasted });
        (has_lasted && !is_logged).then_some(&run.cause)
    }

    /// Why the peer is out of reach, if it still is.
    pub(super) fn lasting(&self, state: Reach, now: Instant) -> Option<&str> {
        let run = self.0.as_ref().filter(|run| run.is_logged)?;
        let is_current = match state {
            _ if run.is_stall => now < run.last + FRESH_STALL,
            Reach::Open => false,
            Reach::Dialing => now < run.last + FRESH + LASTING,
            Reach::Closed => now < run.last + FRESH,
        };
        is_current.then_some(&run.cause)
    }
}

/// How a connection stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Closed,
    Dialing,
    Open,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failure_that_lasts_and_goes_on_is_told() {
        for (was_open, told) in [(false, "timed out"), (true, "connections open and then stall")] {
            let (mut failures, start) = (Failures::default(), Instant::now());
            let at = |seconds| start + Duration::from_secs(seconds);
            let mut fail =
                |seconds| failures.note(&io::ErrorKind::TimedOut.into(), was_open, at(seconds)).is_some();
            assert_eq!([0, 1, 2, 3, 4].map(&mut fail), [false, false, false, true, false]);
            assert!(failures.lasting(Reach::Closed, at(5)).unwrap().starts_with(told));
            assert_eq!(failures.lasting(Reach::Open, at(5)).is_some(), was_open);
            assert_eq!(failures.lasting(Reach::Closed, at(8)), None);
        }
    }
}
