//! A ledger that has been away, or that answers late, is sent bundles only as fast as it answers for them.
//!
//! The rest wait here. On its link they would hold up the pings, the rounds and its log, and each of those that comes late
//! has a remedy that adds to the link. Journal: journal/lateness-is-not-loss.md.

use sb_group::{Window, WindowSize};

use crate::leader::Context;

/// With rounds, an answer waits for no disk. One that takes this long, and two round trips, has waited in a queue.
const LATE_MS: u64 = 500;
const QUEUE_MS: u64 = 100;
/// The least window, which a link of 5 Mbit/s carries in about `QUEUE_MS`...
const LEAST_WEIGHT: usize = 128;
/// ...and what is added for each millisecond of the distance.
const LEAST_WEIGHT_PER_MS: usize = 16;

#[derive(Default)]
pub(super) struct CatchingUp {
    is_on: bool,
    /// It counts all calls, so that the ledger's rate is known when it is needed.
    window: Window,
    least_weight: usize,
    late_ms: Option<u64>,
    /// The window's clock, which stands still while the ledger has no leader.
    clock_ms: u64,
    /// The uptime of the last look, if it had one then.
    seen_up_ms: Option<u64>,
}

impl CatchingUp {
    pub(super) fn advance(&mut self, cx: &Context, is_up: bool) {
        let (now_ms, delay_ms) = (cx.host.uptime_ms(), cx.network.delay_ms);
        self.least_weight = LEAST_WEIGHT + LEAST_WEIGHT_PER_MS * delay_ms as usize;
        self.late_ms = (cx.round_ms() > 0).then_some(LATE_MS + 4 * delay_ms);
        if let Some(last_ms) = std::mem::replace(&mut self.seen_up_ms, is_up.then_some(now_ms)) {
            self.clock_ms += now_ms - last_ms;
            self.is_on |= !is_up;
        }
        self.window.advance(self.clock_ms);
    }

    /// How much weight may be sent now.
    pub(super) fn room(&self) -> usize {
        let limit = self.window.limit(WindowSize { queue_ms: QUEUE_MS, least: self.least_weight });
        if self.is_on { limit.saturating_sub(self.window.unanswered()) } else { usize::MAX }
    }

    /// Counts a call. Returns when that is, and whether it has no queue to wait in.
    pub(super) fn sent(&mut self, weight: usize) -> (u64, bool) {
        self.window.add(weight);
        (self.clock_ms, self.window.unanswered() <= self.least_weight)
    }

    /// Counts its answer. The ledger has caught up once that is in time, and little is left `queued`.
    pub(super) fn answered(&mut self, weight: usize, (sent_ms, had_no_queue): (u64, bool), queued: usize) {
        let took_ms = self.clock_ms - sent_ms;
        self.window.remove(weight, weight);
        self.window.time(took_ms, had_no_queue);
        self.is_on = self.is_on && queued >= self.least_weight || self.late_ms.is_some_and(|it| took_ms > it);
    }
}
