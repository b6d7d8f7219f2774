//! Paces a leader's questions to its followers, which share a line with its log and its heartbeats.
//!
//! Strangers decide how long and how many those are. So only a window of them is under way, repeats included.
//! Journal: journal/bugs/cross-checks-flooded-the-line.md.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use sb_host::Host;
use sb_protocol::{NodeId, wire};

use super::CrossCheck;
use crate::Message;

/// A lane sends nothing while so much is under way. That takes 21 ms at 100 Mbit/s.
const WINDOW_BYTES: usize = 256 << 10;
/// A copy that has had no answer for this long and a round trip is taken for lost.
const LOST_AFTER_MS: u64 = 500;

/// Each has its own lanes, so that no question waits behind far longer ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    /// All of a builder group's questions count as short.
    Short,
    Middling,
    Long,
}

/// A question, for as long as its cross-check lasts.
#[derive(Clone)]
pub(super) struct Parcel {
    question: Weak<CrossCheck>,
    bytes: usize,
    size: Size,
    window_bytes: usize,
    lost_after_ms: u64,
    /// To any follower.
    was_sent: Arc<AtomicBool>,
}

impl Parcel {
    pub(super) fn new(question: &Arc<CrossCheck>, followers: usize, delay_ms: u64) -> Self {
        let bytes = wire::encode(question).len();
        let size = match bytes {
            _ if question.caller != NodeId::GATEWAYS => Size::Short,
            ..=1024 => Size::Short,
            1025..=16_384 => Size::Middling,
            _ => Size::Long,
        };
        Self {
            question: Arc::downgrade(question),
            bytes,
            size,
            // Longer ones can keep every follower's lane full, and those all share the leader's line.
            window_bytes: if size == Size::Short { WINDOW_BYTES } else { WINDOW_BYTES / followers.max(1) },
            lost_after_ms: LOST_AFTER_MS + 2 * delay_ms,
            was_sent: Arc::default(),
        }
    }

    /// Whether it is not short, and has found room in no lane yet.
    pub(super) fn is_crowded_out(&self) -> bool {
        self.size > Size::Short && !self.was_sent.load(Relaxed)
    }
}

struct Sent {
    number: u64,
    bytes: usize,
    lost_ms: u64,
}

#[derive(Default)]
struct Lane {
    waiting: VecDeque<Parcel>,
    under_way: VecDeque<Sent>,
    /// Of those under way.
    bytes: usize,
}

impl Lane {
    /// Takes the oldest so many off the line.
    fn release(&mut self, count: usize) {
        self.bytes -= self.under_way.drain(..count).map(|it| it.bytes).sum::<usize>();
    }

    /// Sends what there is room for.
    fn flush(&mut self, host: &mut dyn Host, follower: NodeId) {
        let now_ms = host.uptime_ms();
        self.release(self.under_way.iter().take_while(|it| it.lost_ms <= now_ms).count());
        while let Some(Parcel { question, bytes, lost_after_ms, was_sent, .. }) =
            self.waiting.pop_front_if(|it| self.bytes < it.window_bytes || it.question.strong_count() == 0)
        {
            let Some(question) = question.upgrade() else { continue };
            was_sent.store(true, Relaxed);
            self.bytes += bytes;
            self.under_way.push_back(Sent {
                number: question.number,
                bytes,
                lost_ms: now_ms + lost_after_ms,
            });
            Message::CrossCheck(question).send(host, follower);
        }
    }
}

/// By follower.
#[derive(Default)]
pub(super) struct Lanes(BTreeMap<(NodeId, Size), Lane>);

impl Lanes {
    /// Sends `parcel` in its turn. A repeat goes at once or not at all.
    pub(super) fn send(&mut self, host: &mut dyn Host, follower: NodeId, parcel: &Parcel, is_repeat: bool) {
        let lane = self.0.entry((follower, parcel.size)).or_default();
        lane.flush(host, follower);
        if !is_repeat || lane.bytes < parcel.window_bytes {
            lane.waiting.push_back(parcel.clone());
            lane.flush(host, follower);
        }
    }

    /// A line keeps its order, so all that was sent before an answered question has left it too.
    pub(super) fn hear(&mut self, host: &mut dyn Host, follower: NodeId, number: u64) {
        for (_, lane) in self.0.range_mut((follower, Size::Short)..=(follower, Size::Long)) {
            if let Some(place) = lane.under_way.iter().position(|it| it.number == number) {
                lane.release(place + 1);
                lane.flush(host, follower);
            }
        }
    }
}
