//! How far one archive has the log, and what is on its way there.

use std::collections::VecDeque;

/// How an archive's log compares with this replica's committed one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    /// It has none.
    Empty,
    /// It is the beginning of this one, and ends before the entries that this replica still has.
    Behind,
    /// It is the beginning of this one, and ends at this index.
    Within(u64),
    /// It is longer.
    Ahead,
    /// It has other entries.
    Parted,
}

/// Runs that an archive has passed over are sent again after this long, doubled for each earlier try...
const REPEAT_AFTER_MS: u64 = 15;

/// ...up to this many times.
const MAX_DOUBLINGS: u32 = 6;

/// The entries on their way to one archive.
#[derive(Default)]
pub(super) struct Stream {
    /// The last index that has been sent. `None` if the next run is to begin at the archive's end.
    pub(super) sent: Option<u64>,
    /// The round of each unanswered run, and the index before it.
    pub(super) in_flight: VecDeque<(u64, u64)>,
    /// Where the archive's log ended at its last report, if within this one.
    pub(super) matched: u64,
    /// When that last rose, or a run was first sent or last answered.
    pub(super) moved_at_ms: u64,
    repeats: u32,
}

impl Stream {
    /// Whether the archive has yet to show that it has all that was sent.
    pub(super) fn is_busy(&self) -> bool {
        self.sent.is_some()
    }

    /// Takes the report of `round`, in which the archive had `taken` entries up to that index.
    pub(super) fn hear(&mut self, round: u64, taken: u64, relation: Relation, now_ms: u64) {
        while self.in_flight.pop_front_if(|(sent_in, _)| *sent_in <= round).is_some() {
            self.moved_at_ms = if relation == Relation::Parted { now_ms } else { self.moved_at_ms };
        }
        let matched = if let Relation::Within(index) = relation { index } else { 0 };
        if std::mem::replace(&mut self.matched, matched) < matched {
            (self.moved_at_ms, self.repeats) = (now_ms, 0);
        }
        let Some(sent) = self.sent else { return };
        let answered = self.in_flight.front().map_or(sent, |&(_, after)| after);
        let is_overdue = now_ms >= self.moved_at_ms + (REPEAT_AFTER_MS << self.repeats.min(MAX_DOUBLINGS));
        if matched >= sent || (matched == 0 || taken < answered) && is_overdue {
            self.repeats = self.repeats.saturating_add((matched < sent).into());
            (self.sent, self.in_flight) = (None, VecDeque::new());
        }
    }
}
