//! One ledger's state in plain maps, and tables of cases to run on it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use sb_execution::{
    CellView, Effect, Effects, Footprint, Governed, Holds, Key, Range, Rules, State, Verdict,
    kinds::{Marketplace, Seat},
    run,
};
use sb_protocol::{Failure, Genesis, Name, Reason, Step, action::ANYONE, wire};
use serde::Serialize;

use crate::steps::{ALICE, BOB, ISSUER, SHOP, bundle};

/// What each user starts with on a payments or loyalty ledger.
pub(crate) const BALANCE: u64 = 100;

#[derive(Clone)]
pub(crate) struct Books {
    pub(crate) ledger: Name,
    pub(crate) rules: Arc<dyn Rules>,
    pub(crate) counters: BTreeMap<Key, u64>,
    pub(crate) cells: BTreeMap<Key, Bytes>,
    pub(crate) holds: Holds,
    pub(crate) time_s: u32,
}

/// What a row of a table comes to.
#[derive(Debug, PartialEq)]
pub(crate) enum Outcome {
    /// It succeeds, with these changes and no other.
    Does(Vec<(Key, Effect)>),
    /// Its last step fails.
    Fails(Reason),
    /// Its last step depends on an open part.
    Depends,
}

pub(crate) fn add(key: Key, amount: i64) -> (Key, Effect) {
    (key, Effect::Add(amount))
}

pub(crate) fn set(key: Key, record: &impl Serialize) -> (Key, Effect) {
    (key, Effect::Write(wire::encode(record).into()))
}

impl Books {
    /// The opening state, with Alice and Bob as users and the shop as the one merchant. Anyone may create.
    pub(crate) fn open(ledger: Name, rules: impl Rules + 'static) -> Self {
        let (users, merchants) = (vec![ALICE, BOB], vec![SHOP]);
        let genesis = Genesis {
            issuer: ISSUER,
            users,
            merchants,
            balance: BALANCE,
            creators: vec![ANYONE],
            ..Genesis::default()
        };
        let rules = Governed(rules);
        let opening = rules.opening(&genesis, ledger);
        let counters = opening.counters.filter(|&(_, value)| value > 0).collect();
        let cells = opening.cells.into_iter().collect();
        Self { ledger, rules: Arc::new(rules), counters, cells, holds: Holds::default(), time_s: 0 }
    }

    pub(crate) fn keys(&self, steps: &[Step]) -> Vec<Key> {
        let mut footprint = Footprint::default();
        footprint.add(&*self.rules, &bundle(steps), self.ledger);
        footprint.keys().to_vec()
    }

    pub(crate) fn run(&self, steps: &[Step]) -> Verdict {
        run(&*self.rules, &bundle(steps), self.ledger, self)
    }

    pub(crate) fn effects(&self, steps: &[Step]) -> Effects {
        match self.run(steps) {
            Verdict::Yes(effects) => effects,
            verdict => panic!("{verdict:?} for {steps:#?}"),
        }
    }

    pub(crate) fn apply(&mut self, effects: &Effects) {
        for (key, effect) in effects {
            match effect {
                Effect::Read => {}
                Effect::Write(value) if value.is_empty() => drop(self.cells.remove(key)),
                Effect::Write(value) => drop(self.cells.insert(*key, value.clone())),
                Effect::Add(delta) => {
                    let value = self.counters.remove(key).unwrap_or(0).strict_add_signed(*delta);
                    self.counters.extend((value > 0).then_some((*key, value)));
                }
            }
        }
        let counters = &self.counters;
        self.cells.retain(|key, _| Marketplace::counter_of(key).is_none_or(|it| counters.contains_key(&it)));
    }

    /// The books once `steps` have landed.
    pub(crate) fn after(mut self, steps: &[Step]) -> Self {
        self.apply(&self.effects(steps));
        self
    }

    /// The books while `steps` are an open part.
    pub(crate) fn holding(mut self, steps: &[Step]) -> Self {
        self.holds.hold(&self.effects(steps));
        self
    }

    /// Runs each row by itself on these books.
    #[track_caller]
    pub(crate) fn table<const ROWS: usize>(&self, rows: [(&str, &[Step], Outcome); ROWS]) {
        for (case, steps, expected) in rows {
            let last = steps.len() as u8;
            let outcome = match self.run(steps) {
                Verdict::Yes(effects) => {
                    let declared = self.keys(steps);
                    assert!(effects.iter().all(|(key, _)| declared.contains(key)), "{case}: undeclared key");
                    let changes =
                        |(_, effect): &(Key, Effect)| !matches!(effect, Effect::Read | Effect::Add(0));
                    Outcome::Does(effects.into_iter().filter(changes).collect())
                }
                Verdict::No(failure) => {
                    assert_eq!(failure, Failure::at(last, self.ledger, failure.reason), "{case}");
                    Outcome::Fails(failure.reason)
                }
                Verdict::Depends(step) => {
                    assert_eq!(step, last, "{case}");
                    Outcome::Depends
                }
            };
            assert_eq!(outcome, expected, "{case}");
        }
    }
}

impl State for Books {
    fn counter(&self, key: &Key) -> Range {
        let value = self.counters.get(key).copied().unwrap_or(0);
        self.holds.over_counter(key, Range { low: value, high: value })
    }

    fn cell(&self, key: &Key) -> CellView {
        let value = Seat::shown_at(key, self.cells.get(key).cloned().unwrap_or_default(), self.time_s);
        self.holds.over_cell(key, CellView { value, ..CellView::default() })
    }
}
