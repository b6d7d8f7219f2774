//! A line with a rate, between some nodes and all others. It drops nothing, and its busy connections share it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sb_host::{Channel, WeakInterest};
use sb_protocol::NodeId;

use super::Event;

/// What TLS, TCP and IP add to a short message.
const HEADER_BYTES: u64 = 80;
/// A message arrives slowly once it has been doing so for this long...
const SLOW_MS: u64 = 20;
/// ...and its receiver remembers that for this long.
const STAYS_SLOW_MS: u64 = 250;

/// The sender, the receiver and the channel.
type Connection = (NodeId, NodeId, Channel);

/// The default has no node behind it.
#[derive(Default)]
pub(crate) struct Line {
    pub(crate) nodes: BTreeSet<NodeId>,
    /// Each way.
    pub(crate) bytes_per_ms: u64,
    /// All that has been put on it, towards the nodes and away from them.
    pub(crate) bytes: [u64; 2],
    queues: BTreeMap<Connection, VecDeque<Parcel>>,
    /// When each connection last carried some of a slow message.
    slow_ms: BTreeMap<Connection, u64>,
}

/// A message that is on the line.
struct Parcel {
    sent_ms: u64,
    /// When its first byte passed.
    begun_ms: Option<u64>,
    /// Only one that has had to wait can be abandoned.
    interest: Option<WeakInterest>,
    bytes_left: u64,
    event: Event,
    /// How long the rest of its way takes.
    way_ms: u64,
}

impl Parcel {
    fn is_abandoned(&self) -> bool {
        self.begun_ms.is_none() && self.interest.as_ref().is_some_and(WeakInterest::has_lapsed)
    }
}

impl Line {
    /// Takes a message of this `length`, or gives it back if it does not go that way.
    pub(super) fn take(
        &mut self,
        connection: Connection,
        (length, interest): (usize, Option<WeakInterest>),
        now_ms: u64,
        (event, way_ms): (Event, u64),
    ) -> Option<(Event, u64)> {
        let is_outward = self.nodes.contains(&connection.0);
        if is_outward == self.nodes.contains(&connection.1) {
            return Some((event, way_ms));
        }
        let bytes_left = length as u64 + HEADER_BYTES;
        self.bytes[usize::from(is_outward)] += bytes_left;
        let queue = self.queues.entry(connection).or_default();
        queue.push_back(Parcel {
            sent_ms: now_ms,
            begun_ms: None,
            interest: interest.filter(|_| queue.front().is_some_and(|it| it.sent_ms < now_ms)),
            bytes_left,
            event,
            way_ms,
        });
        None
    }

    /// Works for one millisecond. Returns the messages that have passed, each with the rest of its way.
    pub(super) fn tick(&mut self, now_ms: u64) -> Vec<(Event, u64)> {
        let mut passed = Vec::new();
        for is_outward in [false, true] {
            let is_this_way = |connection: &Connection| self.nodes.contains(&connection.0) == is_outward;
            let mut bytes = self.bytes_per_ms;
            while bytes > 0
                && let busy @ 1.. = self.queues.keys().filter(|it| is_this_way(it)).count()
            {
                let share = bytes.div_ceil(busy as u64);
                for (&connection, queue) in self.queues.iter_mut().filter(|it| is_this_way(it.0)) {
                    if queue.pop_front_if(|it| it.is_abandoned()).is_some() {
                        continue;
                    }
                    let first = queue.front_mut().expect("no queue is empty");
                    if now_ms >= *first.begun_ms.get_or_insert(now_ms) + SLOW_MS {
                        self.slow_ms.insert(connection, now_ms);
                    }
                    let carried = share.min(bytes).min(first.bytes_left);
                    (first.bytes_left, bytes) = (first.bytes_left - carried, bytes - carried);
                    passed
                        .extend(queue.pop_front_if(|it| it.bytes_left == 0).map(|it| (it.event, it.way_ms)));
                }
                self.queues.retain(|_, queue| !queue.is_empty());
            }
        }
        passed
    }

    /// Drops all that is on its way to or from `node`, whose process has ended.
    pub(super) fn hang_up(&mut self, node: NodeId) {
        self.queues.retain(|&(from, to, _), _| from != node && to != node);
    }

    /// See [`sb_host::Host::is_bringing`].
    pub(super) fn is_bringing(&self, connection: Connection, now_ms: u64) -> bool {
        self.slow_ms.get(&connection).is_some_and(|at_ms| now_ms < at_ms + STAYS_SLOW_MS)
    }

    /// See [`sb_host::Host::is_carrying`].
    pub(super) fn is_carrying(&self, connection: Connection, sent_ms: u64) -> bool {
        self.queues.get(&connection).and_then(VecDeque::front).is_some_and(|it| it.sent_ms <= sent_ms)
    }
}
