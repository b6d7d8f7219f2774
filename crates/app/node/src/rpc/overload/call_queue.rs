//! The calls that wait for the gateway's thread, in a [`FairQueue`]. While that thread keeps up, nothing queues.

use std::net::IpAddr;

use sb_client::api::{MAX_ITEMS, Request};
use sb_gateway::Origin;
use sb_group::FairQueue;
use sb_protocol::KEYS_PER_WEIGHT;

/// The bundles, ids and keys that one turn of the gateway's thread takes in, which is some milliseconds' work.
const ITEMS_PER_TURN: usize = 2 * MAX_ITEMS;
/// Those that may queue for later turns. Beyond that, whoever has queued most is refused.
const MAX_QUEUED_ITEMS: usize = 1 << 17;
/// What a call costs besides its items.
const CALL_ITEMS: usize = 2;

/// What a call costs the gateway's thread.
pub(crate) fn cost_of(request: &Request) -> usize {
    let items = match request {
        Request::Simulate(it) => it.bundle.weight() * KEYS_PER_WEIGHT,
        _ => request.items(),
    };
    CALL_ITEMS + items.min(MAX_ITEMS)
}

pub(crate) struct CallQueue<T> {
    /// Each with its cost.
    waiting: FairQueue<IpAddr, (usize, T)>,
    taken_this_turn: usize,
}

impl<T> CallQueue<T> {
    pub(crate) fn new() -> Self {
        Self { waiting: FairQueue::default(), taken_this_turn: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Gives the call back if it is to be taken at once.
    pub(crate) fn offer(&mut self, origin: Origin, cost: usize, call: T) -> Option<T> {
        if self.is_empty() && self.taken_this_turn < ITEMS_PER_TURN {
            self.taken_this_turn += cost;
            return Some(call);
        }
        self.waiting.push(origin.address, origin.connection, cost, (cost, call));
        None
    }

    /// A call that there is no room for.
    pub(crate) fn pop_excess(&mut self) -> Option<T> {
        (self.waiting.cost() > MAX_QUEUED_ITEMS).then(|| self.waiting.pop_furthest())?.map(|(_, call)| call)
    }

    /// The next call to take in this turn. `None` ends the turn.
    pub(crate) fn pop(&mut self) -> Option<T> {
        let next = (self.taken_this_turn < ITEMS_PER_TURN).then(|| self.waiting.pop()).flatten();
        self.taken_this_turn = next.as_ref().map_or(0, |(cost, _)| self.taken_this_turn + cost);
        next.map(|(_, call)| call)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    /// Offers calls, each named by its connection, while the gateway's thread takes no turn. Returns those taken at once.
    fn offer(queue: &mut CallQueue<u64>, connection: u64, calls: usize, cost: usize) -> usize {
        let origin = Origin::new(connection, [10, 0, 0, 1].into());
        (0..calls).filter_map(|_| queue.offer(origin, cost, connection)).count()
    }

    fn turn(queue: &mut CallQueue<u64>) -> Vec<u64> {
        from_fn(|| queue.pop()).collect()
    }

    #[test]
    fn a_pause_under_a_light_load_refuses_nothing() {
        let mut queue = CallQueue::new();
        let at_once = offer(&mut queue, 1, 1_000, 10);
        assert_eq!(queue.pop_excess(), None);
        assert_eq!(at_once + (0..3).map(|_| turn(&mut queue).len()).sum::<usize>(), 1_000);
    }

    #[test]
    fn a_gateway_that_is_behind_refuses_only_the_flood_and_only_until_it_catches_up() {
        let mut queue = CallQueue::new();
        assert_eq!(offer(&mut queue, 1, 100, MAX_ITEMS), 2);
        assert_eq!(offer(&mut queue, 2, 1, 3), 0);
        assert_eq!(Vec::from_iter(from_fn(|| queue.pop_excess())), [1; 33]);
        assert_eq!(turn(&mut queue), [0; 0], "this turn has had its fill");
        assert_eq!(turn(&mut queue), [2, 1, 1]);
        offer(&mut queue, 1, 1, MAX_ITEMS);
        assert_eq!(queue.pop_excess(), None);
    }
}
