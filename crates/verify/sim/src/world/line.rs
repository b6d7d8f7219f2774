//! A line with a rate, between some nodes and all others. It drops nothing, and its busy connections share it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sb_host::Channel;
use sb_protocol::NodeId;

use super::Event;

/// What TLS, TCP and IP add to a short message.
const HEADER_BYTES: u64 = 80;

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
}

/// A message that is on the line.
struct Parcel {
    sent_ms: u64,
    bytes_left: u64,
    event: Event,
    /// How long the rest of its way takes.
    way_ms: u64,
}

impl Line {
    /// Takes a message of this `length`, or gives it back if it does not go that way.
    pub(super) fn take(
        &mut self,
        connection: Connection,
        length: usize,
        now_ms: u64,
        (event, way_ms): (Event, u64),
    ) -> Option<(Event, u64)> {
        let is_outward = self.nodes.contains(&connection.0);
        if is_outward == self.nodes.contains(&connection.1) {
            return Some((event, way_ms));
        }
        let bytes_left = length as u64 + HEADER_BYTES;
        self.bytes[usize::from(is_outward)] += bytes_left;
        self.queues.entry(connection).or_default().push_back(Parcel {
            sent_ms: now_ms,
            bytes_left,
            event,
            way_ms,
        });
        None
    }

    /// Works for one millisecond. Returns the messages that have passed, each with the rest of its way.
    pub(super) fn tick(&mut self) -> Vec<(Event, u64)> {
        let mut passed = Vec::new();
        for is_outward in [false, true] {
            let is_this_way = |connection: &Connection| self.nodes.contains(&connection.0) == is_outward;
            let mut bytes = self.bytes_per_ms;
            while bytes > 0
                && let busy @ 1.. = self.queues.keys().filter(|it| is_this_way(it)).count()
            {
                let share = bytes.div_ceil(busy as u64);
                for (_, queue) in self.queues.iter_mut().filter(|it| is_this_way(it.0)) {
                    let first = queue.front_mut().expect("no queue is empty");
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

    /// See [`sb_host::Host::is_carrying`].
    pub(super) fn is_carrying(&self, connection: Connection, sent_ms: u64) -> bool {
        self.queues.get(&connection).and_then(VecDeque::front).is_some_and(|it| it.sent_ms <= sent_ms)
    }
}
