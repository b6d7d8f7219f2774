//! When to repeat a request whose answer may be long.
//!
//! Each repeat puts another copy of the answer on the link. So a request waits twice as long as the last answer took,
//! and longer with each try. Otherwise the copies would fill a slow link, and delay the next answer still more.
//! No timer runs while the link from the node that was asked is behind but moving.

use std::collections::BTreeMap;

use sb_host::{Channel, Host};
use sb_protocol::NodeId;

/// On a fast link a request is repeated after this long, doubled for each earlier try up to `MAX_DOUBLINGS` times.
const TIMEOUT_MS: u64 = 200;
const MAX_DOUBLINGS: usize = 3;
/// An answer that took longer than it would at this speed was held up by an outage, which says nothing of the link.
const SLOWEST_BYTES_PER_MS: u64 = 64;
/// A link can be behind with other messages, while the request or its answer is lost. So it counts for only this long.
pub const MAX_BEHIND_MS: u64 = 20_000;
/// A relay is taken to pass an answer on at this speed.
const RELAYED_BYTES_PER_MS: u64 = 500;

/// The tries of one request.
#[derive(Debug, Default)]
pub struct Tries {
    count: usize,
    /// `None` if the next is due at once.
    last_ms: Option<u64>,
    /// The node that was asked last, and when.
    asked: Option<(NodeId, u64)>,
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
        (self.count, self.last_ms, self.asked) = (self.count + 1, Some(now_ms), Some((node, now_ms)));
        self.first_ms.entry(node).or_insert(now_ms);
    }

    /// Begins the wait for the last one anew, if its answer may be arriving. Says whether it has.
    pub fn wait_for_link(&mut self, host: &dyn Host, channel: Channel) -> bool {
        let now_ms = host.uptime_ms();
        let may_be_arriving =
            |(node, at_ms)| now_ms < at_ms + MAX_BEHIND_MS && host.is_bringing(node, channel);
        let waits = self.last_ms.is_some() && self.asked.is_some_and(may_be_arriving);
        if waits {
            self.last_ms = Some(now_ms);
        }
        waits
    }

    /// When the wait for the last began, unless the next is due at once.
    pub fn last_ms(&self) -> Option<u64> {
        self.last_ms
    }

    /// Makes the next one due at once.
    pub fn hurry(&mut self) {
        self.last_ms = None;
    }
}

/// The last answer that went by each connection: the question `Q`, when, and for how long it is under way in any case.
#[derive(Debug)]
pub struct Answers<Q>(BTreeMap<(NodeId, Channel), (Q, u64, u64)>);

impl<Q> Default for Answers<Q> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Q: PartialEq> Answers<Q> {
    /// Whether an answer to `question` is still on its way, by any connection.
    pub fn is_under_way(&self, host: &mut dyn Host, question: &Q) -> bool {
        let mut answers = self.0.iter().filter(|(_, (answered, ..))| answered == question);
        answers.any(|(&(to, channel), &(_, sent_ms, unseen_ms))| {
            host.uptime_ms() < sent_ms + unseen_ms || host.is_carrying(to, channel, sent_ms)
        })
    }

    /// Notes that `question`, which must say who asks, is being answered by this connection. If the answer goes on
    /// from there with `relayed_bytes`, this node cannot see it, and allows for a slow link.
    pub fn add(&mut self, host: &dyn Host, connection: (NodeId, Channel), question: Q, relayed_bytes: u64) {
        self.0.insert(connection, (question, host.uptime_ms(), relayed_bytes / RELAYED_BYTES_PER_MS));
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
