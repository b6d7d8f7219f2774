//! The leader's end: the answers that are on their way to one gateway.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sb_host::Host;

use super::{PIECE_BYTES, Piece, PieceId};
use crate::{FairQueue, Message, Route};

/// The window shrinks while pieces take this much longer than a round trip. A pong has 100 ms to spare.
const TARGET_QUEUE_MS: u64 = 25;
/// So much may always be under way. A busy node is slow to acknowledge too, and that must not starve the reads.
const LEAST_WINDOW_BYTES: usize = 3 * PIECE_BYTES;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A piece counts as lost once its acknowledgement is this late.
const LOST_AFTER_MS: u64 = 250;
/// A gateway that has acknowledged nothing for this long, beyond a round trip, has given up its calls.
const GONE_AFTER_MS: u64 = 5_000;

/// An attempt's serial, and the index of a piece of its answer.
type Key = (u64, u32);

struct Answer {
    bytes: Bytes,
    unacknowledged: BTreeSet<u32>,
}

impl Answer {
    fn count(&self) -> u32 {
        self.bytes.len().div_ceil(PIECE_BYTES) as u32
    }

    fn piece(&self, index: u32) -> Bytes {
        let start = index as usize * PIECE_BYTES;
        self.bytes.slice(start..self.bytes.len().min(start + PIECE_BYTES))
    }
}

struct UnderWay {
    sent_ms: u64,
    bytes: usize,
}

/// It needs no timer, since a gateway keeps pinging while it has a call open.
#[derive(Default)]
pub(crate) struct Delivery {
    answers: BTreeMap<u64, Answer>,
    /// The answers take turns, so a short one does not wait for a long one.
    unsent: FairQueue<u64, Key>,
    under_way: BTreeMap<Key, UnderWay>,
    under_way_bytes: usize,
    /// What may be under way, beyond the least.
    window_bytes: usize,
    least_trip_ms: Option<u64>,
    /// When a piece was last acknowledged, or the first of the present answers was added.
    moved_ms: u64,
}

impl Delivery {
    pub(crate) fn add(&mut self, serial: u64, bytes: Bytes, now_ms: u64) {
        if self.answers.is_empty() {
            self.moved_ms = now_ms;
        }
        let answer = self.answers.entry(serial).or_insert(Answer { bytes, unacknowledged: BTreeSet::new() });
        for index in 0..answer.count() {
            answer.unacknowledged.insert(index);
            self.unsent.push(serial, 0, answer.piece(index).len(), (serial, index));
        }
    }

    /// The length of the answers that it holds.
    pub(crate) fn bytes(&self) -> usize {
        self.answers.values().map(|answer| answer.bytes.len()).sum()
    }

    /// Sends the pieces that the window has room for.
    pub(crate) fn send(&mut self, host: &mut dyn Host, route: &Route, session: u64) {
        while let Some(piece) = self.next(session, host.uptime_ms()) {
            route.hand_over(host, Message::Piece(piece));
        }
    }

    pub(super) fn next(&mut self, session: u64, now_ms: u64) -> Option<Piece> {
        while self.has_room() {
            let (serial, index) = self.unsent.pop()?;
            if let Some(answer) = self.answers.get(&serial).filter(|it| it.unacknowledged.contains(&index))
                && !self.under_way.contains_key(&(serial, index))
            {
                let bytes = answer.piece(index);
                self.under_way_bytes += bytes.len();
                self.under_way.insert((serial, index), UnderWay { sent_ms: now_ms, bytes: bytes.len() });
                return Some(Piece { id: PieceId { session, serial, index }, count: answer.count(), bytes });
            }
        }
        None
    }

    /// Takes an acknowledgement, by a way whose deadlines allow for a round trip of `trip_ms`. Returns whether that
    /// ends the answer, because all of it has come or no more `is_wanted`.
    pub(crate) fn acknowledge(&mut self, id: PieceId, is_wanted: bool, now_ms: u64, trip_ms: u64) -> bool {
        self.moved_ms = now_ms;
        if let Some(UnderWay { sent_ms, bytes }) = self.under_way.remove(&(id.serial, id.index)) {
            let took_ms = now_ms - sent_ms;
            self.least_trip_ms = Some(self.least_trip_ms.map_or(took_ms, |it| it.min(took_ms)));
            if took_ms > self.round_trip_ms(trip_ms) + TARGET_QUEUE_MS {
                self.window_bytes = self.window_bytes.saturating_sub(bytes / 2);
            } else if !self.has_room() {
                self.window_bytes = MAX_WINDOW_BYTES.min(self.window_bytes + bytes / 2);
            }
            self.under_way_bytes -= bytes;
        }
        let Some(answer) = self.answers.get_mut(&id.serial) else { return false };
        answer.unacknowledged.remove(&id.index);
        (answer.unacknowledged.is_empty() || !is_wanted) && self.answers.remove(&id.serial).is_some()
    }

    /// Queues again the pieces that seem to be lost, and says whether there are any.
    pub(crate) fn take_back_lost(&mut self, now_ms: u64, trip_ms: u64) -> bool {
        let before = self.under_way.len();
        let patience_ms = self.round_trip_ms(trip_ms) + LOST_AFTER_MS;
        for (key, lost) in self.under_way.extract_if(.., |_, it| now_ms > it.sent_ms + patience_ms) {
            self.under_way_bytes -= lost.bytes;
            self.window_bytes = self.window_bytes.saturating_sub(lost.bytes);
            self.unsent.push(key.0, 0, lost.bytes, key);
        }
        self.under_way.len() < before
    }

    /// Forgets everything if the gateway has gone. Returns the serials of the answers that are so dropped.
    pub(crate) fn end_if_gone(&mut self, now_ms: u64, trip_ms: u64) -> Vec<u64> {
        if self.answers.is_empty() || now_ms <= self.moved_ms + trip_ms + GONE_AFTER_MS {
            return Vec::new();
        }
        std::mem::take(self).answers.into_keys().collect()
    }

    fn has_room(&self) -> bool {
        self.under_way_bytes <= LEAST_WINDOW_BYTES + self.window_bytes
    }

    fn round_trip_ms(&self, allowed_ms: u64) -> u64 {
        allowed_ms.max(self.least_trip_ms.unwrap_or(0))
    }
}
