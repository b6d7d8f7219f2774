//! A dry run stands for the rules themselves, whatever those do and whatever the state turns out to be.

use std::cell::Cell;

use bytes::Bytes;
use proptest::{collection::vec, option, prelude::*, sample::select, test_runner::TestRunner};
use sb_execution::{
    Access, BadStep, CellView, Effect, Halt, Key, Keys, Plans, Range, Rules, Scratch, Verdict, View,
};
use sb_protocol::{MAX_AMOUNT, Name, Payment, Reason, Step, wire};

use crate::steps::{ALICE, BOB, bundle, pay};

/// The tags of two counters and two cells.
const TAGS: [u8; 4] = [64, 65, 192, 193];

fn key(place: usize) -> Key {
    Key::of_asset(TAGS[place], Name::default())
}

#[derive(Debug, Clone)]
enum Move {
    Debit(usize, u64),
    Credit(usize, u64, u64),
    /// Credits the first counter with what the cell holds.
    Read(usize),
    Write(usize, u8),
}

/// Each move with whether the rules go on if it fails.
struct Script(Vec<(Move, bool)>);

impl Rules for Script {
    fn check(&self, _: &Step) -> Result<(), BadStep> {
        Ok(())
    }

    fn keys(&self, _: &Step, _: Option<Payment>) -> Keys {
        (0..TAGS.len()).map(key).collect()
    }

    fn execute(&self, _: &Step, _: Option<Payment>, keys: &[Key], state: &mut Access) -> Result<(), Halt> {
        for (next, goes_on) in &self.0 {
            let result = match *next {
                Move::Debit(at, amount) => state.debit(keys[at], amount, Reason::InsufficientFunds),
                Move::Credit(at, amount, most) => {
                    state.credit_up_to(keys[at], amount, most, Reason::OverLimit)
                }
                Move::Read(at) => {
                    state.read::<u8>(keys[at]).and_then(|it| state.credit(keys[0], it.unwrap_or(0).into()))
                }
                Move::Write(at, value) => state.write(keys[at], &value),
            };
            result.or_else(|halt| if *goes_on { Ok(()) } else { Err(halt) })?;
        }
        Ok(())
    }
}

fn value() -> impl Strategy<Value = Bytes> {
    select(vec![Bytes::new(), wire::encode(&1u8).into(), wire::encode(&2u8).into()])
}

fn views() -> impl Strategy<Value = Vec<View>> {
    let counter = (prop_oneof![8 => 0..8u64, 1 => Just(MAX_AMOUNT - 3)], 0..3u64)
        .prop_map(|(low, more)| View::Counter(Range { low, high: low + more }));
    let cell = (value(), option::weighted(0.2, value()), any::<bool>()).prop_map(
        |(value, open_write, open_read)| View::Cell(CellView { value, open_write, open_read }.into()),
    );
    (vec(counter, 2), vec(cell, 2)).prop_map(|(counters, cells)| [counters, cells].concat())
}

#[test]
fn a_part_that_goes_as_planned_does_just_what_its_rules_would() {
    let amount = || prop_oneof![20 => 0..4u64, 1 => select(&[MAX_AMOUNT, u64::MAX][..])];
    let next = prop_oneof![
        6 => (0..2usize, amount()).prop_map(|(at, amount)| Move::Debit(at, amount)),
        6 => (0..2usize, amount(), select(&[2, 6, u64::MAX][..])).prop_map(|it| Move::Credit(it.0, it.1, it.2)),
        3 => (2..4usize).prop_map(Move::Read),
        1 => (2..4usize, 1..3u8).prop_map(|(at, value)| Move::Write(at, value)),
    ];
    let cases = (vec((next, prop::bool::weighted(0.2)), 1..5), 1..=2usize, views(), value());
    let (planned, unplanned) = (Cell::new(0), Cell::new(0));
    let outcome =
        TestRunner::new(ProptestConfig::with_cases(20_000)).run(&cases, |(moves, steps, views, guess)| {
            let (rules, bundle) = (Script(moves), bundle(&vec![pay(ALICE, BOB, 1); steps]));
            let (ledger, mut plans) = (bundle.steps[0].ledger, Plans::default());
            let plan = plans.add(&rules, &bundle, ledger, &|_| guess.clone());
            let (mut by_plan, mut by_rules) = (Scratch::default(), Scratch::default());
            let (part, same) = (by_plan.add_planned(&plans, plan), by_rules.add(&rules, &bundle, ledger));
            assert_eq!(by_plan.unread(), by_rules.unread());
            assert!(by_plan.take_in(views.clone()) && by_rules.take_in(views));
            // The second time, it meets its own holds.
            for _ in 0..2 {
                let verdict = by_rules.run(&rules, &bundle, ledger, same);
                assert_eq!(by_plan.run(&rules, &bundle, ledger, part), verdict);
                let (true, Verdict::Yes(effects)) = (by_plan.goes_as_planned(part), &verdict) else {
                    assert!(!by_plan.goes_as_planned(part), "{verdict:?}");
                    unplanned.set(unplanned.get() + usize::from(matches!(verdict, Verdict::Yes(_))));
                    break;
                };
                planned.set(planned.get() + usize::from(effects.iter().any(|it| it.1 == Effect::Read)));
                by_plan.hold_planned(part);
                by_rules.hold(same, effects);
                assert!(by_plan.views().eq(by_rules.views()));
                assert_eq!(by_plan.has_credit(part), by_rules.has_credit(same));
            }
            Ok(())
        });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
    assert!(planned.get() > 300 && unplanned.get() > 300, "too tame: {planned:?}, {unplanned:?}");
}
