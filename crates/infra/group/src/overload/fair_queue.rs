//! The rule of the fair queue: serve by weight, and on overflow drop from the flow with the most queued.

use std::collections::{BTreeMap, BTreeSet};

/// An item's place in a [`FairQueue`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// How much each party will have been served when this item has.
    finish: u64,
    serial: u64,
}

/// A queue in which each party `P` is served as much as any other, by cost, and so is each of a
/// party's flows. Whoever asks for little goes ahead of those who have asked for much.
///
/// This is self-clocked fair queueing (Golestani, 1994). A party's flows divide its share, because
/// each of their items counts as many times as the party has flows waiting.
pub struct FairQueue<P, T> {
    items: BTreeMap<Turn, Item<P, T>>,
    /// The same items, by how much each party will have been served when their service starts.
    starts: BTreeSet<(u64, Turn)>,
    /// Only those with something waiting.
    flows: BTreeMap<P, BTreeMap<u64, Flow>>,
    /// That of the last item served.
    finish: u64,
    pushed: u64,
    /// Of all the items.
    cost: usize,
}

struct Item<P, T> {
    party: P,
    flow: u64,
    start: u64,
    cost: usize,
    value: T,
}

#[derive(Default)]
struct Flow {
    waiting: usize,
    /// That of its last item.
    finish: u64,
}

impl<P, T> Default for FairQueue<P, T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            starts: BTreeSet::new(),
            flows: BTreeMap::new(),
            finish: 0,
            pushed: 0,
            cost: 0,
        }
    }
}

impl<P: Ord + Copy, T> FairQueue<P, T> {
    /// Adds `value` behind the others of its flow.
    pub fn push(&mut self, party: P, flow: u64, cost: usize, value: T) -> Turn {
        let flows = self.flows.entry(party).or_default();
        let flow_count = flows.len() + usize::from(!flows.contains_key(&flow));
        let own = flows.entry(flow).or_default();
        let start = own.finish.max(self.finish);
        *own = Flow { waiting: own.waiting + 1, finish: start + (cost * flow_count) as u64 };
        self.pushed += 1;
        self.cost += cost;
        let turn = Turn { finish: own.finish, serial: self.pushed };
        self.items.insert(turn, Item { party, flow, start, cost, value });
        self.starts.insert((start, turn));
        turn
    }

    /// Whether nothing is waiting.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// How many wait.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether anything of this flow is waiting.
    pub fn has_flow(&self, party: P, flow: u64) -> bool {
        self.flows.get(&party).is_some_and(|flows| flows.contains_key(&flow))
    }

    /// How many parties have something waiting.
    pub fn parties(&self) -> usize {
        self.flows.len()
    }

    /// Whether fewer than `bound` items of `party` are waiting.
    pub fn has_fewer(&self, party: P, bound: usize) -> bool {
        let flows = self.flows.get(&party).into_iter().flat_map(BTreeMap::values);
        flows.take(bound).map(|flow| flow.waiting).sum::<usize>() < bound
    }

    /// The cost of all that is waiting.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// Takes the item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let (&turn, _) = self.items.first_key_value()?;
        self.finish = turn.finish;
        self.remove(turn)
    }

    /// Takes the item with the most of its own flow's cost ahead of it. Its own cost does not count, or a
    /// flood of cheap items would push out a flow's only one.
    pub fn pop_furthest(&mut self) -> Option<T> {
        let &(_, turn) = self.starts.last()?;
        self.remove(turn)
    }

    /// The same, if more than `most` are waiting.
    pub fn pop_excess(&mut self, most: usize) -> Option<T> {
        (self.items.len() > most).then(|| self.pop_furthest())?
    }

    /// Takes out the items that `is_unwanted`.
    pub fn remove_where(&mut self, is_unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let unwanted = self.items.iter().filter(|(_, item)| is_unwanted(&item.value));
        let turns: Vec<Turn> = unwanted.map(|(&turn, _)| turn).collect();
        turns.into_iter().filter_map(|turn| self.remove(turn)).collect()
    }

    /// Takes out one item, unless it has left already.
    pub fn remove(&mut self, turn: Turn) -> Option<T> {
        let Item { party, flow, start, cost, value } = self.items.remove(&turn)?;
        self.cost -= cost;
        self.starts.remove(&(start, turn));
        let flows = self.flows.get_mut(&party).expect("a waiting item's party");
        let own = flows.get_mut(&flow).expect("a waiting item's flow");
        own.waiting -= 1;
        if own.finish == turn.finish {
            own.finish = start;
        }
        if own.waiting == 0 {
            flows.remove(&flow);
        }
        if flows.is_empty() {
            self.flows.remove(&party);
        }
        Some(value)
    }
}
