//! A [`Host`] for tests that drive a process by hand.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sb_protocol::{HistorySettings, NodeId, SignatureCode};

use crate::{Bytes, Channel, HistoryStore, HistoryUse, Host, Job, Lane, Point};

/// Only writes down what a process asks of it. The test moves its clock, runs the jobs and delivers the messages.
pub struct MemoryHost<R = u64> {
    /// The time since the test began.
    pub now_ms: u64,
    /// When the machine started, on that clock.
    pub started_ms: u64,
    /// How far its wall clock is ahead.
    pub skew_ms: i64,
    /// What it draws from.
    pub random: R,
    /// Oldest first.
    pub sent: Vec<Sent>,
    /// Oldest first.
    pub jobs: VecDeque<(Lane, Job)>,
    /// How often each point has been reached.
    pub reached: BTreeMap<Point, u64>,
    /// What it checks signatures with.
    pub signature_code: SignatureCode,
    /// The number of its network's format.
    pub format: u16,
    /// What it says of its stalls.
    pub stalled_ms_per_s: u64,
    /// Whether its disk is nearly full.
    pub is_short_of_room: bool,
    /// What it says of the room on its disk.
    pub room: crate::Room,
    /// What it gives as the history store.
    pub history: Option<Arc<dyn HistoryStore>>,
    epoch_ms: u64,
    draw: fn(&mut R) -> u64,
}

/// A message that a [`MemoryHost`] has been given.
#[derive(Debug, Clone)]
pub struct Sent {
    /// Its receiver.
    pub to: NodeId,
    /// Its channel.
    pub channel: Channel,
    /// The message.
    pub bytes: Bytes,
}

impl MemoryHost {
    /// For a test that begins `epoch_ms` after 1970. Every such host draws the same numbers.
    pub fn new(epoch_ms: u64) -> Self {
        Self::drawing(epoch_ms, 0, |draws| {
            *draws += 1;
            draws.wrapping_mul(0x9e37_79b9_7f4a_7c15)
        })
    }
}

impl<R> MemoryHost<R> {
    /// The same, with the numbers that `draw` takes from `random`.
    pub fn drawing(epoch_ms: u64, random: R, draw: fn(&mut R) -> u64) -> Self {
        let (now_ms, started_ms, skew_ms, sent, jobs, reached, signature_code) = Default::default();
        let (format, is_short_of_room) = (sb_protocol::format::Format::OLDEST_RUN, false);
        Self {
            now_ms,
            started_ms,
            skew_ms,
            random,
            sent,
            jobs,
            reached,
            signature_code,
            format,
            stalled_ms_per_s: 0,
            is_short_of_room,
            room: crate::Room::ENDLESS,
            history: None,
            epoch_ms,
            draw,
        }
    }
}

impl<R> Host for MemoryHost<R> {
    fn uptime_ms(&self) -> u64 {
        self.now_ms - self.started_ms
    }

    fn wall_ms(&self) -> u64 {
        (self.epoch_ms + self.now_ms).saturating_add_signed(self.skew_ms)
    }

    fn random(&mut self) -> u64 {
        (self.draw)(&mut self.random)
    }

    fn send(&mut self, to: NodeId, channel: Channel, bytes: Bytes) {
        self.sent.push(Sent { to, channel, bytes });
    }

    fn spawn(&mut self, lane: Lane, job: Job) {
        self.jobs.push_back((lane, job));
    }

    fn reach(&mut self, point: Point) {
        *self.reached.entry(point).or_default() += 1;
    }

    fn observe(&mut self, _: &'static str, _: u64) {}

    fn stalled_ms_per_s(&self) -> u64 {
        self.stalled_ms_per_s
    }

    fn format(&self) -> u16 {
        self.format
    }

    fn history_store(&mut self, _: &HistorySettings, _: HistoryUse) -> Option<Arc<dyn HistoryStore>> {
        self.history.clone()
    }

    fn room(&self) -> crate::Room {
        self.room
    }

    fn is_short_of_room(&mut self) -> bool {
        self.is_short_of_room
    }

    fn signature_code(&self) -> SignatureCode {
        self.signature_code
    }
}
