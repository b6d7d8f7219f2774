//! Puts many small reads to a leader in one message, which costs it little more than one of them would.
//!
//! Each is still answered from the leader's state at a moment after it was asked for, so they stay linearizable.

use sb_execution::View;
use sb_group::{Request, Response};

use crate::reads::Read;

/// A read of no more keys than this is small. Each method that reads a particular thing stays within it.
pub(crate) const FEW_KEYS: usize = 2;
/// Small reads are gathered for this long at least...
const MIN_GATHER_MS: u64 = 4;
/// ...and for this long at most.
const MAX_GATHER_MS: u64 = 16;

/// How often small reads are sent to one leader.
///
/// The leader confirms each message with its followers and archives, which takes over a dozen more. So reads that take
/// long anyway are gathered for longer. Journal: journal/where-saving-waits.md.
#[derive(Default)]
pub(crate) struct Pace {
    /// How long its answers have lately taken.
    usual_ms: u64,
}

impl Pace {
    pub(crate) fn note_answer(&mut self, merged: &Merged, now_ms: u64) {
        self.usual_ms = (3 * self.usual_ms + (now_ms - merged.sent_ms).min(4 * MAX_GATHER_MS)) / 4;
    }

    /// For how long to gather, from this time of the wall clock on.
    pub(crate) fn gap_ms(&self, time_ms: u64) -> u64 {
        match (self.usual_ms * 2 / 3).min(MAX_GATHER_MS).checked_ilog2().map(|log| 1 << log) {
            // All gateways then send at the same moments, and their reads share one confirmation.
            Some(period_ms) if period_ms > MIN_GATHER_MS => period_ms - time_ms % period_ms,
            _ => MIN_GATHER_MS,
        }
    }
}

/// Reads of one kind that go in one message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Keys,
    Statuses,
}

impl Kind {
    /// `None` if `request` must go alone. The status of an expired id may take the leader's disk.
    pub(crate) fn of(request: &Request, time_ms: u64) -> Option<Self> {
        match request {
            Request::Look { keys, .. } if keys.len() <= FEW_KEYS => Some(Self::Keys),
            Request::Status { ids, watch: false } if matches!(ids[..], [id] if !id.is_expired_at(time_ms)) => {
                Some(Self::Statuses)
            }
            _ => None,
        }
    }
}

/// Reads that a leader has been asked in one message.
pub(crate) struct Merged {
    /// Each with the request that it would have been alone.
    reads: Vec<(Request, Read)>,
    sent_ms: u64,
}

/// What comes of one of them.
pub(crate) enum Share {
    Answer(Option<Response>),
    /// The common answer does not settle it.
    AskAlone(Request),
}

impl Merged {
    /// `reads` must all be of this `kind`.
    pub(crate) fn new(kind: Kind, reads: Vec<(Request, Read)>, sent_ms: u64) -> (Request, Self) {
        let (mut keys, mut ids) = (Vec::new(), Vec::new());
        for (request, _) in &reads {
            match request {
                Request::Look { keys: more, .. } => keys.extend(more),
                Request::Status { ids: more, .. } => ids.extend(more),
                _ => unreachable!("only small reads are merged"),
            }
        }
        let request = match kind {
            // One key that is in doubt must not hold up the others.
            Kind::Keys => Request::Look { keys, patient: false },
            Kind::Statuses => Request::Status { ids, watch: false },
        };
        (request, Self { reads, sent_ms })
    }

    pub(crate) fn split(self, response: Option<Response>) -> Vec<(Read, Share)> {
        let length =
            |request: &Request| if let Request::Look { keys, .. } = request { keys.len() } else { 1 };
        let (total, mut start) = (self.reads.iter().map(|(request, _)| length(request)).sum::<usize>(), 0);
        let share = |(request, read)| {
            let own = start..start + length(&request);
            start = own.end;
            let share = match (&response, &request) {
                (None, _) => Share::Answer(None),
                (Some(Response::Seen { as_of, views, checksums }), Request::Look { .. })
                    if views.len() == total && views[own.clone()].iter().all(View::is_certain) =>
                {
                    let (as_of, views, checksums) = (*as_of, views[own].to_vec(), checksums.clone());
                    Share::Answer(Some(Response::Seen { as_of, views, checksums }))
                }
                (Some(Response::Statuses(statuses)), Request::Status { .. }) if statuses.len() == total => {
                    Share::Answer(Some(Response::Statuses(statuses[own].to_vec())))
                }
                // Alone, it waits for its doubt to end, and another read's trouble is not its own.
                _ => Share::AskAlone(request),
            };
            (read, share)
        };
        self.reads.into_iter().map(share).collect()
    }
}
