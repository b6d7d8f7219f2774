//! Tries a single on the open parts' fates, one by one, where ranges cannot say whether it succeeds in all of them.
//!
//! In general that takes more time than a cut has. So it may end [`Trial::Undecided`], and the single is then not `held`:
//! it has not been shown to fail in any fate.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sb_protocol::{Bundle, Failure, Name, Reason};

use super::{Fates, MAX_STEPS};
use crate::{
    Authority, CellView, Effect, Effects, Key, Range, Rules, State, Verdict,
    kinds::Marketplace,
    run_single,
    size::{self, SizedState},
};

/// All fates are tried if no more parts than this bear on the single.
const MAX_PARTS: usize = 10;

/// Splits a single's own keys, and some others, into groups. The first has all its own. `None` if the steps run out.
type Split = fn(&Fates, BTreeSet<Key>, &BTreeSet<Key>) -> Option<Vec<BTreeSet<Key>>>;

/// What trying the fates has shown.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Trial<T> {
    /// The single comes to this in every one.
    Always(T),
    /// In some fate it does not.
    Depends,
    /// It has come to that in all that there was time for.
    Undecided,
}

/// The state once exactly the parts that have `landed` are settled as committed.
struct Fate<'a> {
    fates: &'a Fates,
    settled: &'a dyn State,
    held: &'a dyn State,
    landed: &'a BTreeSet<u32>,
}

impl State for Fate<'_> {
    fn counter(&self, key: &Key) -> Range {
        // With nothing landed, this must be quick: it is tried even when the steps are used up.
        let changes = self.fates.changes.get(key).filter(|_| !self.landed.is_empty()).into_iter().flatten();
        let changes = changes.inspect(|_| self.fates.spend(1)).filter(|it| self.landed.contains(&it.0));
        let value = changes.fold(self.settled.counter(key).low, |sum, it| sum.wrapping_add_signed(it.1));
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        let writers = self.fates.writers.get(key).filter(|_| !self.landed.is_empty()).into_iter().flatten();
        let is_written = writers.inspect(|_| self.fates.spend(1)).any(|it| self.landed.contains(it));
        let CellView { value, open_write, .. } = self.held.cell(key);
        let is_gone = Marketplace::counter_of(key).is_some_and(|it| self.counter(&it).low == 0);
        let value = if is_gone { Bytes::new() } else { open_write.filter(|_| is_written).unwrap_or(value) };
        CellView { value, ..CellView::default() }
    }
}

/// A state in which one counter is at the top of its range.
struct AtMost<'a>(&'a dyn State, Key);

impl State for AtMost<'_> {
    fn counter(&self, key: &Key) -> Range {
        let range = self.0.counter(key);
        if *key == self.1 { Range { low: range.high, ..range } } else { range }
    }

    fn cell(&self, key: &Key) -> CellView {
        self.0.cell(key)
    }
}

/// What a single comes to in a `fate`, but for the cap. What it only reads makes no difference.
fn run_in(rules: &dyn Rules, single: &Bundle, ledger: Name, fate: &dyn State) -> Verdict {
    let mut verdict = run_single(rules, single, ledger, fate);
    if let Verdict::Yes(effects) = &mut verdict {
        effects.retain(|(_, effect)| *effect != Effect::Read);
    }
    verdict
}

fn keys_of(rules: &dyn Rules, single: &Bundle, ledger: Name) -> Vec<Key> {
    single.part(ledger).flat_map(|(_, step)| rules.keys(step, single.payment_of(step))).collect()
}

impl Fates {
    /// For a `single` whose steps depend on the open parts, even on [narrowed](Self::narrow) ranges.
    pub fn try_steps(
        &self,
        rules: &dyn Rules,
        single: &Bundle,
        ledger: Name,
        state: &impl SizedState,
    ) -> Trial<Effects> {
        let keys = keys_of(rules, single, ledger);
        // Each end of an exact range is some fate's value.
        if self.are_exact(&keys) && keys.iter().all(|key| !key.is_cell() || state.view(key).is_certain()) {
            return Trial::Depends;
        }
        self.try_each(state, &keys, |fate| match run_in(rules, single, ledger, fate) {
            Verdict::Yes(effects) => Some(effects),
            _ => None,
        })
    }

    /// For a `single` that cannot land while these parts are open: whether it fails in the same way whichever way they go.
    pub fn try_failure(
        &self,
        rules: &dyn Rules,
        single: &Bundle,
        ledger: Name,
        state: &impl SizedState,
    ) -> Trial<Failure> {
        self.trial_steps.swap(&self.steps_for_reasons);
        let trial = self.find_failure(rules, single, ledger, state);
        self.trial_steps.swap(&self.steps_for_reasons);
        trial
    }

    fn find_failure(
        &self,
        rules: &dyn Rules,
        single: &Bundle,
        ledger: Name,
        state: &impl SizedState,
    ) -> Trial<Failure> {
        let run = |state: &dyn State| run_in(rules, single, ledger, state);
        let (keys, first) = (keys_of(rules, single, ledger), run(state.settled()));
        let is_alike = || self.try_each(state, &keys, |fate| (run(fate) == first).then_some(()));
        let (trial, failure) = match first {
            Verdict::No(failure) => {
                // Most such singles spend an open credit. One run shows that, however many parts share their keys.
                let narrowed = self.narrow(state.settled(), state);
                let gets_further = |key: &Key| match run(&AtMost(&narrowed, *key)) {
                    Verdict::Yes(_) => true,
                    Verdict::No(other) => other != failure,
                    Verdict::Depends(step) => Some(step) > failure.step,
                };
                let uncertain = keys.iter().find(|key| !key.is_cell() && !state.view(key).is_certain());
                if uncertain.is_some_and(gets_further) && self.are_exact(&keys) {
                    return Trial::Depends;
                }
                (is_alike(), failure)
            }
            Verdict::Yes(ref effects) if !size::fits(state.settled(), state.settled_bytes(), effects) => {
                let trial = match is_alike() {
                    Trial::Always(()) => self.try_size(effects, state, false, Self::independent_groups),
                    trial => trial,
                };
                (trial, Failure::at(1, ledger, Reason::StateFull))
            }
            _ => return Trial::Depends,
        };
        match trial {
            Trial::Always(()) => Trial::Always(failure),
            Trial::Depends => Trial::Depends,
            Trial::Undecided => Trial::Undecided,
        }
    }

    /// For a single with these `effects`, which the bounds on the state's size may have no room for.
    pub fn try_room(&self, effects: &Effects, state: &impl SizedState) -> Trial<()> {
        if !size::fits(state.settled(), state.settled_bytes(), effects) {
            return Trial::Depends;
        }
        self.try_size(effects, state, true, Self::independent_groups)
    }

    /// For `effects` that [`Fates::try_room`] has left undecided: whether they fit even if keys that share only some of
    /// their parts are all at their largest together. So one account that many parts pay does not tie their fates.
    pub fn has_room_at_worst(&self, effects: &Effects, state: &impl SizedState) -> bool {
        self.try_size(effects, state, true, Self::groups_with_same_parts) == Trial::Always(())
    }

    /// Whether there is room for `effects` in every fate or, unless it `is_to_fit`, in none.
    fn try_size(
        &self,
        effects: &Effects,
        state: &impl SizedState,
        is_to_fit: bool,
        split: Split,
    ) -> Trial<()> {
        if self.is_out_of_steps() {
            return Trial::Undecided;
        }
        self.spend(state.holds().keys_held());
        let uncertain = size::uncertain_keys(state);
        let own = effects.iter().map(|&(key, _)| key).chain([Authority::cap()]).collect();
        let Some(groups) = split(self, own, &uncertain) else { return Trial::Undecided };
        // The single is likeliest to fail beside the largest fate of each group that it does not touch, and to fit beside the smallest.
        let worse = if is_to_fit { u64::max } else { u64::min };
        let (mut others_add, mut is_worst) = (0, true);
        for group in &groups[1..] {
            let (fates, is_whole) = self.fates_to_try(&Vec::from_iter(group.iter().copied()));
            let mut worst = state.settled_bytes();
            for landed in &fates {
                if self.is_out_of_steps() {
                    return Trial::Undecided;
                }
                self.spend(group.len());
                let fate = Fate { fates: self, settled: state.settled(), held: state, landed };
                worst = worse(worst, size::bytes_in(state, &fate, group));
            }
            is_worst &= is_whole || is_to_fit && worst == size::bytes_in(state, state, group);
            others_add += worst as i64 - state.settled_bytes() as i64;
        }
        let measured = &groups[0] & &uncertain;
        let bytes =
            |fate: &dyn State| size::bytes_in(state, fate, &measured).saturating_add_signed(others_add);
        let agrees = |fate: &dyn State| (size::fits(fate, bytes(fate), effects) == is_to_fit).then_some(());
        match self.try_each(state, &Vec::from_iter(groups[0].iter().copied()), agrees) {
            Trial::Always(()) if !is_worst => Trial::Undecided,
            trial => trial,
        }
    }

    /// Splits the keys into groups, so that no part bears on two. The first has all the `own` keys.
    fn independent_groups(&self, own: BTreeSet<Key>, others: &BTreeSet<Key>) -> Option<Vec<BTreeSet<Key>>> {
        let (mut parts_of, mut keys_of) = (BTreeMap::new(), BTreeMap::<u32, Vec<Key>>::new());
        for &key in own.union(others) {
            let parts = self.parts_that_bear_on(key);
            parts.iter().for_each(|&part| keys_of.entry(part).or_default().push(key));
            parts_of.insert(key, parts);
            if self.is_out_of_steps() {
                return None;
            }
        }
        let (mut groups, mut next) = (Vec::new(), Vec::from_iter(own));
        while !next.is_empty() {
            let mut group = BTreeSet::new();
            while let Some(key) = next.pop() {
                group.insert(key);
                let parts = parts_of.remove(&key).into_iter().flatten();
                next.extend(parts.filter_map(|part| keys_of.remove(&part)).flatten());
            }
            groups.push(group);
            next.extend(parts_of.keys().next());
        }
        Some(groups)
    }

    /// Splits the keys into the `own` ones, and groups of others on which just the same parts bear.
    fn groups_with_same_parts(
        &self,
        own: BTreeSet<Key>,
        others: &BTreeSet<Key>,
    ) -> Option<Vec<BTreeSet<Key>>> {
        let mut by_parts = BTreeMap::<_, BTreeSet<Key>>::new();
        for &key in others.difference(&own) {
            by_parts.entry(self.parts_that_bear_on(key)).or_default().insert(key);
            if self.is_out_of_steps() {
                return None;
            }
        }
        Some([own].into_iter().chain(by_parts.into_values()).collect())
    }

    fn parts_that_bear_on(&self, key: Key) -> BTreeSet<u32> {
        &self.parts_that_move(&[key], -1) | &self.parts_that_move(&[key], 1)
    }

    /// The fates of the parts that change these `keys`, and whether those are all. If the parts are too many, they are
    /// the fates in which a failure is likeliest: all that takes lands, all that adds, or everything.
    fn fates_to_try(&self, keys: &[Key]) -> (Vec<BTreeSet<u32>>, bool) {
        let [takers, adders] = [-1, 1].map(|sign| self.parts_that_move(keys, sign));
        let all = &takers | &adders;
        if all.len() <= MAX_PARTS { (self.fates_of(&all), true) } else { (vec![takers, adders, all], false) }
    }

    /// Runs what touches only these `keys` on the fates of the parts that change them.
    fn try_each<T: PartialEq>(
        &self,
        state: &impl SizedState,
        keys: &[Key],
        run: impl Fn(&dyn State) -> Option<T>,
    ) -> Trial<T> {
        let run = |landed: &BTreeSet<u32>| {
            run(&Fate { fates: self, settled: state.settled(), held: state, landed })
        };
        let Some(first) = run(&BTreeSet::new()) else { return Trial::Depends };
        if self.is_out_of_steps() {
            return Trial::Undecided;
        }
        let (fates, is_whole) = self.fates_to_try(keys);
        for landed in &fates {
            if self.is_out_of_steps() {
                return Trial::Undecided;
            }
            self.spend(keys.len());
            if run(landed).as_ref() != Some(&first) {
                return Trial::Depends;
            }
        }
        if is_whole { Trial::Always(first) } else { Trial::Undecided }
    }

    /// The parts that move one of `keys` in the direction of `sign`, with all that they come after. A write adds.
    fn parts_that_move(&self, keys: &[Key], sign: i64) -> BTreeSet<u32> {
        let with_partner =
            |key: &Key| [Some(*key), Marketplace::counter_of(key), Marketplace::listing_of(key)];
        let (mut found, mut next) = (BTreeSet::new(), Vec::new());
        for key in BTreeSet::from_iter(keys.iter().flat_map(with_partner).flatten()) {
            let changes = self.changes.get(&key).into_iter().flatten().inspect(|_| self.spend(1));
            next.extend(changes.filter(|it| it.1.signum() == sign).map(|it| it.0));
            next.extend(self.writers.get(&key).into_iter().flatten().filter(|_| sign > 0));
        }
        while let Some(part) = next.pop() {
            self.spend(1);
            if found.insert(part) {
                next.extend(self.flows.lenders_of(part));
            }
        }
        found
    }

    /// Each set of `parts` that includes its lenders. A lender's number is the lower.
    fn fates_of(&self, parts: &BTreeSet<u32>) -> Vec<BTreeSet<u32>> {
        let mut fates = vec![BTreeSet::new()];
        for &part in parts {
            let covered =
                fates.iter().filter(|it| self.flows.lenders_of(part).iter().all(|at| it.contains(at)));
            fates.extend(Vec::from_iter(covered.map(|landed| landed | &[part].into())));
        }
        self.spend(fates.len());
        fates
    }

    fn spend(&self, steps: usize) {
        self.trial_steps.set(self.trial_steps.get() + steps);
    }

    fn is_out_of_steps(&self) -> bool {
        self.trial_steps.get() >= MAX_STEPS
    }
}
