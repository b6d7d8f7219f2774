//! When to repeat a request whose answer may be long.
//!
//! Each repeat puts another copy of the answer on the link. So a request waits twice as long as the last answer took,
//! and longer with each try. Otherwise the copies would fill a slow link, and delay the next answer still more.

use std::collections::BTreeMap;

use sb_protocol::NodeId;

/// On a fast link a request is repeated after this long, doubled for each earlier try up to `MAX_DOUBLINGS` times.
const TIMEOUT_MS: u64 = 200;
const MAX_DOUBLINGS: usize = 3;
/// An answer that took longer than it would at this speed was held up by an outage, which says nothing of the link.
const SLOWEST_BYTES_PER_MS: u64 = 64;

/// The tries of one request.
#[derive(Debug, Default)]
pub struct Tries {
    count: usize,
    /// `None` if the next is due at once.
    last_ms: Option<u64>,
    /// When each node was first asked.
    first_ms: BTreeMap<NodeId, u64>,
}

impl Tries {
    /// How many there have been.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Notes that the request is sent to `node`.
    pub fn add(&mut self, node: NodeId, now_ms: u64) {
        (self.count, self.last_ms) = (self.count + 1, Some(now_ms));
        self.first_ms.entry(node).or_insert(now_ms);
    }

    /// Makes the next one due at once.
    pub fn hurry(&mut self) {
        self.last_ms = None;
    }
}

/// How long the answers of one download take.
#[derive(Debug, Default, Clone, Copy)]
pub struct Pace {
    took_ms: u64,
}

impl Pace {
    /// Learns from an answer to `tries`. The link had to carry `bytes` for it, with what was asked for beside it.
    pub fn learn(&mut self, tries: &Tries, from: NodeId, bytes: u64, now_ms: u64) {
        if let Some(first_ms) = tries.first_ms.get(&from) {
            self.took_ms = (now_ms - first_ms).min(bytes / SLOWEST_BYTES_PER_MS);
        }
    }

    /// How long the link alone may keep an answer.
    pub fn allowance_ms(self) -> u64 {
        2 * self.took_ms
    }

    /// How long to wait after the last of `tries`.
    pub fn timeout_ms(self, tries: &Tries) -> u64 {
        self.allowance_ms().max(TIMEOUT_MS << tries.count.saturating_sub(1).min(MAX_DOUBLINGS))
    }

    /// The uptime at which to try again, if the answer needs a `round_trip_ms` besides.
    pub fn due_ms(self, tries: &Tries, round_trip_ms: u64) -> u64 {
        tries.last_ms.map_or(0, |last_ms| last_ms + self.timeout_ms(tries) + round_trip_ms)
    }
}
