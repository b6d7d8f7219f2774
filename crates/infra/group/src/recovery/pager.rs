//! Reads a gateway's pages in turn, and tells a gateway that is slow from one that is down.
//!
//! The first question is for an empty page, which comes quickly on any link. A gateway that has answered it is running,
//! and may have what nobody else has. So the recovery waits far longer for it than for one that has said nothing.

use sb_protocol::{Network, NodeId};
use sb_replica::{Pace, Tries};

/// A page that no gateway has anything on.
pub(crate) const EMPTY_PAGE: u64 = u64::MAX;
/// The most [pieces](sb_protocol::wire::decode_within) in one page.
pub(super) const MAX_PAGE_PIECES: usize = 64 << 20;
/// A gateway that has more pages than this is making them up.
const MAX_PAGES: usize = 1 << 24;
/// A gateway that has answered counts as down once it has been asked in vain for this long.
const MAX_SILENCE_MS: u64 = 20_000;

pub(super) struct Pager {
    /// `None` after the last.
    wanted: Option<u64>,
    pages: usize,
    tries: Tries,
    pace: Pace,
    /// The sum of the timeouts since it was last heard, which leaves out any time for which this process stood still.
    silence_ms: u64,
}

impl Default for Pager {
    fn default() -> Self {
        Self {
            wanted: Some(EMPTY_PAGE),
            pages: 0,
            tries: Tries::default(),
            pace: Pace::default(),
            silence_ms: 0,
        }
    }
}

impl Pager {
    /// For a gateway that has answered other questions.
    pub(super) fn of_running() -> Self {
        Self { wanted: Some(0), ..Self::default() }
    }

    pub(super) fn is_over(&self) -> bool {
        self.wanted.is_none()
    }

    /// Whether the gateway is running, and has more to give.
    pub(super) fn is_awaited(&self) -> bool {
        self.wanted.is_some_and(|page| page != EMPTY_PAGE) && self.silence_ms < MAX_SILENCE_MS
    }

    /// The page that the caller must ask `gateway` for now, if any.
    pub(super) fn due(&mut self, network: &Network, gateway: NodeId, now_ms: u64) -> Option<u64> {
        let page = self.wanted.filter(|_| now_ms >= self.pace.due_ms(&self.tries, 2 * network.delay_ms))?;
        if page == EMPTY_PAGE {
            // Its copies cost nothing, so it is repeated as often as at first.
            self.tries = Tries::default();
        } else if self.tries.count() > 0 {
            self.silence_ms += self.pace.timeout_ms(&self.tries);
        }
        self.tries.add(gateway, now_ms);
        Some(page)
    }

    /// Hears the page `number`, which has so many `bytes` and names the `next`. Says whether it is to be read.
    pub(super) fn hear(
        &mut self,
        gateway: NodeId,
        (number, next): (u64, Option<u64>),
        bytes: usize,
        now_ms: u64,
    ) -> bool {
        self.silence_ms = 0;
        if self.wanted != Some(number) {
            return false;
        }
        self.pace.learn(&std::mem::take(&mut self.tries), gateway, bytes as u64, now_ms);
        self.pages += 1;
        self.wanted = if number == EMPTY_PAGE { Some(0) } else { next.filter(|_| self.pages < MAX_PAGES) };
        number != EMPTY_PAGE
    }
}
