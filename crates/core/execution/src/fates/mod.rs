//! The exact range of a counter while chains are open.
//!
//! [`Holds`](crate::Holds) sum the open parts as if each could land by itself, less what it has borrowed. But a
//! chained part lands only with all that it comes after, on any key, so the true range can be narrower. Its ends are
//! the heaviest sets of parts that include their lenders, which a maximum flow finds. That is too slow for the seal,
//! so it is done only for a single that would otherwise depend on the open parts.

mod trial;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
};

use hashbrown::{HashMap, HashSet, hash_map::Entry};
use smallvec::SmallVec;
pub use trial::Trial;

use crate::{CellView, Effect, Effects, Key, Range, State};

/// The most steps of all searches together, and of all trials. A search that is cut short gives a range that is too wide, which is safe.
const MAX_STEPS: usize = 1 << 18;

/// The search from each part has so many steps of its own first, which reach its nearest lenders. So others' searches
/// cannot fail a payment that plainly is covered. They cost about as much as listing that part does.
const OWN_STEPS: usize = 8;

/// The ways in which some open parts can go.
#[derive(Debug, Default)]
pub struct Fates {
    /// For each part, the open ones that it comes after.
    lenders: Vec<SmallVec<[u32; 2]>>,
    /// For each counter, the parts that change it and by how much.
    changes: HashMap<Key, SmallVec<[(u32, i64); 1]>>,
    /// For each cell, the parts that write it.
    writers: HashMap<Key, SmallVec<[u32; 1]>>,
    /// How far each counter that was asked about can fall, and rise.
    swings: RefCell<HashMap<Key, (u64, u64)>>,
    steps: Cell<usize>,
    trial_steps: Cell<usize>,
    /// Format 8 had no [`OWN_STEPS`].
    is_of_format_8: bool,
}

impl Fates {
    /// With no parts yet. A cut that `is_of_format_8` must come out as it did then.
    pub fn new(is_of_format_8: bool) -> Self {
        Self { is_of_format_8, ..Self::default() }
    }

    /// Adds an open part that lands only if its `lenders` do, and returns its number.
    pub fn add(&mut self, effects: &Effects, lenders: impl IntoIterator<Item = u32>) -> u32 {
        let part = self.lenders.len() as u32;
        self.lenders.push(lenders.into_iter().collect());
        for (key, effect) in effects {
            match *effect {
                Effect::Add(delta) => self.changes.entry(*key).or_default().push((part, delta)),
                Effect::Write(_) => self.writers.entry(*key).or_default().push(part),
                Effect::Read => {}
            }
        }
        part
    }

    /// Narrows the counters of `held`, which is `settled` under the holds of these same parts.
    pub fn narrow<'a>(&'a self, settled: &'a dyn State, held: &'a dyn State) -> impl State + 'a {
        Narrowed { fates: self, settled, held }
    }

    fn swing(&self, key: &Key) -> (u64, u64) {
        let changes = self.changes.get(key).map_or(&[][..], SmallVec::as_slice);
        let find = || (self.most_gained(changes, -1), self.most_gained(changes, 1));
        *self.swings.borrow_mut().entry(*key).or_insert_with(find)
    }

    /// The most that `changes`, each times `sign`, add up to in any fate: the gains, less as much of them as can
    /// be matched with the losses of parts that must land too. Each unit of a loss is matched once.
    fn most_gained(&self, changes: &[(u32, i64)], sign: i64) -> u64 {
        let with_sign = |sign: i64| {
            changes
                .iter()
                .filter(move |(_, delta)| delta.signum() == sign)
                .map(|&(part, delta)| (part, delta.unsigned_abs()))
        };
        let mut flow = Flow { losses: with_sign(-sign).collect(), ..Flow::default() };
        let unmatched = |(part, mut gain): (u32, u64)| {
            flow.own_steps = if self.is_of_format_8 { 0 } else { OWN_STEPS };
            while gain > 0
                && let Some(path) = self.path_to_a_loss(&mut flow, part)
            {
                gain -= flow.push(&path, gain);
            }
            gain
        };
        with_sign(sign).map(unmatched).fold(0, u64::saturating_add)
    }

    /// The shortest way from `start` to a loss that is not wholly matched. It goes from a part to its lender, or
    /// back against what already flows, which matches that elsewhere.
    fn path_to_a_loss(&self, flow: &mut Flow, start: u32) -> Option<Vec<u32>> {
        if self.lenders[start as usize].is_empty() {
            return None;
        }
        let (mut came_from, mut queue) = (HashMap::<u32, u32>::new(), VecDeque::from([start]));
        came_from.insert(start, start);
        while let Some(part) = queue.pop_front() {
            let borrowers =
                flow.amounts.range((part, 0)..=(part, u32::MAX)).map(|(&(_, borrower), _)| borrower);
            for next in self.lenders[part as usize].iter().copied().chain(borrowers) {
                match flow.own_steps.checked_sub(1) {
                    Some(left) => flow.own_steps = left,
                    None => self.steps.set(Some(self.steps.get() + 1).filter(|&steps| steps <= MAX_STEPS)?),
                }
                if !flow.exhausted.contains(&next)
                    && let Entry::Vacant(entry) = came_from.entry(next)
                {
                    entry.insert(part);
                    if flow.losses.get(&next).is_some_and(|&left| left > 0) {
                        let back = |&part: &u32| (part != start).then(|| came_from[&part]);
                        return Some(std::iter::successors(Some(next), back).collect());
                    }
                    queue.push_back(next);
                }
            }
        }
        flow.exhausted.extend(came_from.into_keys());
        None
    }
}

/// Gains that have been matched with losses.
#[derive(Default)]
struct Flow {
    /// What is left of each part's loss.
    losses: HashMap<u32, u64>,
    /// What flows to a lender from a borrower, in that order. A lender's number is the lower.
    amounts: BTreeMap<(u32, u32), u64>,
    /// The parts from which no loss can be reached any more.
    exhausted: HashSet<u32>,
    /// What is left of the [`OWN_STEPS`] of the part whose gain is being matched.
    own_steps: usize,
}

impl Flow {
    /// Matches up to `gain` along `path`, which begins at the loss. Returns how much.
    fn push(&mut self, path: &[u32], gain: u64) -> u64 {
        let hops = || path.windows(2).map(|pair| (pair[1], pair[0]));
        let loss = self.losses.get_mut(&path[0]).expect("a path ends at a loss");
        let taken_back = hops().filter(|(from, to)| from < to).map(|hop| self.amounts[&hop]);
        let amount = taken_back.fold(gain.min(*loss), u64::min);
        *loss -= amount;
        for (from, to) in hops() {
            let flowing = self.amounts.entry((from.min(to), from.max(to))).or_default();
            *flowing = if from < to { *flowing - amount } else { *flowing + amount };
            if *flowing == 0 {
                self.amounts.remove(&(from, to));
            }
        }
        amount
    }
}

struct Narrowed<'a> {
    fates: &'a Fates,
    settled: &'a dyn State,
    held: &'a dyn State,
}

impl State for Narrowed<'_> {
    fn counter(&self, key: &Key) -> Range {
        let (value, held) = (self.settled.counter(key).low, self.held.counter(key));
        let (fall, rise) = self.fates.swing(key);
        Range {
            low: held.low.max(value.saturating_sub(fall)),
            high: held.high.min(value.saturating_add(rise)),
        }
    }

    fn cell(&self, key: &Key) -> CellView {
        self.held.cell(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key([0; 24]);

    fn adds(delta: i64) -> Effects {
        [(KEY, Effect::Add(delta))].into_iter().collect()
    }

    /// Every way for five parts to come after each other, with each of some changes.
    #[test]
    fn a_swing_is_that_of_the_worst_and_the_best_fate() {
        let pairs: Vec<(u32, u32)> =
            (0..5).flat_map(|part| (0..part).map(move |lender| (part, lender))).collect();
        let changes =
            [[3, 2, -2, -3, -1], [2, -1, 3, 0, -4], [-2, -3, 2, 3, 1], [1, 1, 1, -2, -2], [4, 1, -1, -4, 2]];
        for (graph, deltas) in (0..1 << pairs.len()).flat_map(|graph| changes.map(|it| (graph, it))) {
            let after = || pairs.iter().enumerate().filter(|(at, _)| graph >> at & 1 == 1).map(|it| *it.1);
            let mut fates = Fates::default();
            for (part, delta) in (0..).zip(deltas) {
                fates.add(&adds(delta), after().filter(|it| it.0 == part).map(|it| it.1));
            }
            let possible =
                (0..32).filter(|set| after().all(|(part, lender)| set >> part & 1 <= set >> lender & 1));
            let sums: Vec<i64> =
                possible.map(|set| (0..5).map(|part| deltas[part] * (set >> part & 1)).sum()).collect();
            let [least, most] = [sums.iter().min(), sums.iter().max()].map(|it| it.unwrap().unsigned_abs());
            assert_eq!(fates.swing(&KEY), (least, most), "{deltas:?} in graph {graph}");
        }
    }

    #[test]
    fn a_search_that_is_cut_short_errs_on_the_wide_side() {
        let mut fates = Fates::default();
        for part in 0..4000u32 {
            fates.add(&adds(if part < 2000 { 1 } else { -1 }), part.checked_sub(1));
        }
        let (fall, rise) = fates.swing(&KEY);
        assert_eq!((fall > 0, rise, fates.steps.get()), (true, 2000, MAX_STEPS));
    }
}
