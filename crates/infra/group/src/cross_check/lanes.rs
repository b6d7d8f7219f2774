//! Paces a leader's questions to its followers, which share a line with its log and its heartbeats.
//!
//! Strangers decide how long and how many those are. So only a window of them is under way, repeats included.
//! Journal: journal/bugs/cross-checks-flooded-the-line.md.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use sb_host::Host;
use sb_protocol::{NodeId, wire};

use super::CrossCheck;
use crate::Message;

/// A lane sends nothing while so much is under way. That takes 21 ms at 100 Mbit/s.
const WINDOW_BYTES: usize = 256 << 10;
/// A gateway's longer questions have a lane of their own, so that no others wait behind them.
const SHORT_QUESTION_BYTES: usize = 1 << 10;
/// A copy that has had no answer for this long and a round trip is taken for lost.
const LOST_AFTER_MS: u64 = 500;

/// A question, for as long as its cross-check lasts.
#[derive(Clone)]
pub(super) struct Parcel {
    question: Weak<CrossCheck>,
    bytes: usize,
    is_bulky: bool,
    lost_after_ms: u64,
}

impl Parcel {
    pub(super) fn new(question: &Arc<CrossCheck>, delay_ms: u64) -> Self {
        let bytes = wire::encode(question).len();
        Self {
            question: Arc::downgrade(question),
            bytes,
            is_bulky: bytes > SHORT_QUESTION_BYTES && question.caller == NodeId::GATEWAYS,
            lost_after_ms: LOST_AFTER_MS + 2 * delay_ms,
        }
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

    /// Sends what there is room for, and says whether any room is left.
    fn flush(&mut self, host: &mut dyn Host, follower: NodeId) -> bool {
        let now_ms = host.uptime_ms();
        self.release(self.under_way.iter().take_while(|it| it.lost_ms <= now_ms).count());
        while let Some(Parcel { question, bytes, lost_after_ms, .. }) =
            self.waiting.pop_front_if(|it| self.bytes < WINDOW_BYTES || it.question.strong_count() == 0)
        {
            let Some(question) = question.upgrade() else { continue };
            self.bytes += bytes;
            self.under_way.push_back(Sent {
                number: question.number,
                bytes,
                lost_ms: now_ms + lost_after_ms,
            });
            Message::CrossCheck(question).send(host, follower);
        }
        self.bytes < WINDOW_BYTES
    }
}

/// By follower, and by whether their parcels are bulky.
#[derive(Default)]
pub(super) struct Lanes(BTreeMap<(NodeId, bool), Lane>);

impl Lanes {
    /// Sends `parcel` in its turn. A repeat goes at once or not at all.
    pub(super) fn send(&mut self, host: &mut dyn Host, follower: NodeId, parcel: &Parcel, is_repeat: bool) {
        let lane = self.0.entry((follower, parcel.is_bulky)).or_default();
        if !is_repeat || lane.flush(host, follower) {
            lane.waiting.push_back(parcel.clone());
            lane.flush(host, follower);
        }
    }

    /// A line keeps its order, so all that was sent before an answered question has left it too.
    pub(super) fn hear(&mut self, host: &mut dyn Host, follower: NodeId, number: u64) {
        for (_, lane) in self.0.range_mut((follower, false)..=(follower, true)) {
            if let Some(place) = lane.under_way.iter().position(|it| it.number == number) {
                lane.release(place + 1);
                lane.flush(host, follower);
            }
        }
    }
}
