//! The exact range of a counter while chains are open.
//!
//! [`Holds`](crate::Holds) sum the open parts as if each could land by itself, less what it has borrowed. But a
//! chained part lands only with all that it comes after, on any key, so the true range can be narrower. Its ends are
//! the heaviest sets of parts that include their lenders, which a maximum flow finds. That is too slow for the seal,
//! so it is done only for a single that would otherwise depend on the open parts.

mod flow;
mod trial;

use std::cell::{Cell, RefCell};

use hashbrown::HashMap;
use smallvec::SmallVec;
pub use trial::Trial;

use self::flow::{Direction, Flows};
use crate::{CellView, Effect, Effects, Key, Range, State};

/// The most steps of a cut's trials, and of its searches for how far counters can rise.
const MAX_STEPS: usize = 1 << 18;

/// The ways in which some open parts can go.
#[derive(Debug, Default)]
pub struct Fates {
    flows: Flows,
    /// For each counter, the parts that change it and by how much.
    changes: HashMap<Key, SmallVec<[(u32, i64); 1]>>,
    /// For each cell, the parts that write it.
    writers: HashMap<Key, SmallVec<[u32; 1]>>,
    /// For each counter that was asked about.
    swings: RefCell<HashMap<Key, Swing>>,
    trial_steps: Cell<usize>,
    /// Trials for a failure's reason have steps of their own, so that they keep no single from landing.
    steps_for_reasons: Cell<usize>,
}

impl Fates {
    /// With no parts yet. A cut that `is_of_format_8` must come out as it did then.
    pub fn new(is_of_format_8: bool) -> Self {
        Self { flows: Flows::new(is_of_format_8), ..Self::default() }
    }

    /// Adds an open part that lands only if its `lenders` do, and returns its number.
    pub fn add(&mut self, effects: &Effects, lenders: impl IntoIterator<Item = u32>) -> u32 {
        let part = self.flows.add(lenders);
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

    fn swing(&self, key: &Key) -> Swing {
        let changes = self.changes.get(key).map_or(&[][..], SmallVec::as_slice);
        let find = || {
            let [fall, rise] = [Direction::Down, Direction::Up].map(|it| self.flows.furthest(changes, it));
            Swing { fall: fall.amount, rise: rise.amount, is_exact: fall.is_exact && rise.is_exact }
        };
        *self.swings.borrow_mut().entry(*key).or_insert_with(find)
    }

    /// Whether each end of the narrowed ranges of `keys` is some fate's value.
    fn are_exact(&self, keys: &[Key]) -> bool {
        self.flows.has_steps_left()
            || !self.flows.is_of_format_8 && keys.iter().all(|key| self.swing(key).is_exact)
    }
}

/// How far a counter can fall, and rise.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Swing {
    fall: u64,
    rise: u64,
    is_exact: bool,
}

struct Narrowed<'a> {
    fates: &'a Fates,
    settled: &'a dyn State,
    held: &'a dyn State,
}

impl State for Narrowed<'_> {
    fn counter(&self, key: &Key) -> Range {
        let (value, held) = (self.settled.counter(key).low, self.held.counter(key));
        let Swing { fall, rise, .. } = self.fates.swing(key);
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
    use std::collections::VecDeque;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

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
            assert_eq!(
                fates.swing(&KEY),
                Swing { fall: least, rise: most, is_exact: true },
                "{deltas:?} in graph {graph}"
            );
        }
    }

    #[test]
    fn a_search_that_is_cut_short_errs_on_the_wide_side() {
        let mut fates = Fates::default();
        for part in 0..4000u32 {
            fates.add(&adds(if part < 2000 { 1 } else { -1 }), part.checked_sub(1));
        }
        let Swing { fall, rise, is_exact } = fates.swing(&KEY);
        assert_eq!((fall > 0, rise, is_exact), (true, 2000, false));
        assert_eq!(fates.flows.steps(Direction::Down).0.get(), 1 << 22);

        let mirrored = Vec::from_iter(fates.changes[&KEY].iter().map(|&(part, delta)| (part, -delta)));
        assert!(fates.flows.furthest(&mirrored, Direction::Up).amount > 0);
        assert_eq!(fates.flows.steps(Direction::Up).0.get(), MAX_STEPS);
    }

    fn key_of(wallet: usize) -> Key {
        Key([wallet as u64; 3].map(u64::to_le_bytes).as_flattened().try_into().unwrap())
    }

    /// Wallets that have 1,000 each pay each other up to 600. Each spends its own money first, and then its credits in turn.
    fn trades(wallets: usize, parts: u32) -> Fates {
        let (mut fates, mut random) = (Fates::default(), ChaCha8Rng::seed_from_u64(0));
        let mut purses = vec![VecDeque::from([(None, 1000)]); wallets];
        loop {
            let [from, to] = [(); 2].map(|()| random.random_range(0..wallets));
            let amount = random.random_range(1..=600);
            if from == to || amount > purses[from].iter().map(|it| it.1).sum() {
                continue;
            }
            let (mut lenders, mut due) = (Vec::new(), amount);
            while due > 0 {
                let (lender, held) = purses[from].pop_front().unwrap();
                lenders.extend(lender);
                due -= held;
                if due < 0 {
                    purses[from].push_front((lender, -due));
                }
            }
            let effects = [(key_of(from), Effect::Add(-amount)), (key_of(to), Effect::Add(amount))];
            let part = fates.add(&effects.into_iter().collect(), lenders);
            if part + 1 == parts {
                return fates;
            }
            purses[to].push_back((Some(part), amount));
        }
    }

    /// So each payment that is covered whichever way the link goes can land, even if every wallet sends one.
    #[test]
    fn every_wallet_is_known_to_keep_all_that_a_large_link_of_trades_must_leave_it() {
        let (all, alone) = (trades(5000, 80_000), trades(5000, 80_000));
        let falls = Vec::from_iter((0..5000).map(|wallet| all.swing(&key_of(wallet)).fall));
        let last = Vec::from_iter((4950..5000).map(|wallet| alone.swing(&key_of(wallet))));
        assert!(last.iter().all(|swing| swing.is_exact));
        assert_eq!(falls[4950..], Vec::from_iter(last.iter().map(|swing| swing.fall)));
    }
}
