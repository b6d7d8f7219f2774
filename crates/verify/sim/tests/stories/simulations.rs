//! A simulation reads each of its ledgers at a moment of its own.

use sb_client::{ApiError, api::Simulate};
use sb_protocol::{Genesis, Name, Network, NodeId, Status, Step, Wallet};
use sb_sim::Story;

use crate::{CASH, FEES, SHOP, THREE_LEDGERS, genesis};

const DETOUR_MS: u64 = 200;

fn give(story: &mut Story, ledger: Name, from: &Wallet, to: &Wallet) {
    let single = story.sign(from, 60, vec![Step::transfer(ledger, from.address(), to.address(), 50)]);
    let id = story.send(&single).unwrap();
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs early singles");
}

fn delay_questions_to(story: &mut Story, ledger: Name) {
    story.delay_by(
        move |from, to| if from == NodeId::gateway(1) && to.group == ledger { DETOUR_MS } else { 0 },
    );
}

/// Ann has 150 on one of two ledgers, and never on both. While a payment of that much on both is simulated, her money
/// moves to the other ledger, and perhaps back.
fn succeeds(start: fn(u64, Network, Genesis) -> Story, moves_back: bool) -> bool {
    let mut story = start(0, Story::network(&THREE_LEDGERS), genesis(8, 100));
    let (ann, bob) = (Story::user(1), Story::user(2));
    story.wait_ms(2000);
    story.wait_until_slot_age(100);
    give(&mut story, CASH, &bob, &ann);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, ann.address(), SHOP, 150));
    let bundle = story.sign(&ann, 60, steps.into()).bundle;

    delay_questions_to(&mut story, FEES);
    let (began_ms, call) = (story.now_ms(), story.begin(1, Simulate { bundle }));
    story.wait_ms(30);
    give(&mut story, CASH, &ann, &bob);
    give(&mut story, FEES, &bob, &ann);
    delay_questions_to(&mut story, CASH);
    if moves_back {
        story.wait_ms(began_ms + DETOUR_MS + 50 - story.now_ms());
        give(&mut story, FEES, &ann, &bob);
        give(&mut story, CASH, &bob, &ann);
    }
    story.answer::<Simulate>(call).unwrap().failure.is_none()
}

#[test]
fn a_simulation_does_not_spend_money_twice_that_moves_between_its_ledgers() {
    assert!(!succeeds(Story::start, false));
}

#[test]
fn a_simulation_does_not_spend_money_twice_that_moves_there_and_back() {
    assert!(!succeeds(Story::start, true), "it has succeeded on a state that never was");
}

/// Known issue 817. No ledger watches anything in format 11.
#[test]
#[should_panic(expected = "it has succeeded on a state that never was")]
fn before_the_switch_a_simulation_does_not_spend_money_twice_that_moves_there_and_back() {
    assert!(!succeeds(Story::start_unswitched, true), "it has succeeded on a state that never was");
}

#[test]
fn a_simulation_succeeds_while_its_balances_keep_changing_above_its_need() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(8, 100));
    let (ann, bob) = (Story::user(1), Story::user(2));
    story.wait_ms(2000);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, ann.address(), SHOP, 100));
    let bundle = story.sign(&ann, 60, steps.into()).bundle;
    delay_questions_to(&mut story, FEES);
    let call = story.begin(1, Simulate { bundle });
    for _ in 0..20 {
        give(&mut story, CASH, &bob, &ann);
        story.wait_ms(30);
        give(&mut story, CASH, &ann, &bob);
    }
    let simulation = story.answer::<Simulate>(call).unwrap();
    assert_eq!((simulation.failure, simulation.as_of.len()), (None, 2));
}

#[test]
fn a_crowd_of_simulations_puts_none_in_doubt_and_leaves_no_watches() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(8, 100));
    let ann = Story::user(1);
    story.wait_ms(2000);
    let mut pay = |payees: &[(Name, u8)]| {
        let payees = payees.iter().flat_map(|&(ledger, count)| (0..count).map(move |it| (ledger, it)));
        let step = |(ledger, it): (Name, u8)| {
            Step::transfer(ledger, ann.address(), Story::user((it + 2).into()).address(), 1)
        };
        story.sign(&ann, 60, payees.map(step).collect()).bundle
    };
    let (wide_on_cash, wide_on_fees) = (pay(&[(CASH, 10), (FEES, 6)]), pay(&[(CASH, 1), (FEES, 15)]));
    let errors = |story: &mut Story, bundle: &sb_protocol::Bundle, count| {
        let calls = Vec::from_iter((0..count).map(|_| story.begin(1, Simulate { bundle: bundle.clone() })));
        let answers = calls.into_iter().map(|call| story.answer::<Simulate>(call));
        Vec::from_iter(answers.filter_map(|it| it.map(|it| assert_eq!(it.failure, None)).err()))
    };
    story.delay_by(|from, to| if from == NodeId::gateway(1) && to.group == FEES { 20 } else { 0 });
    assert_eq!(errors(&mut story, &wide_on_cash, 200), []);

    // Only one of the two ledgers runs out of room.
    let refusals = errors(&mut story, &wide_on_cash, 500);
    assert!(!refusals.is_empty(), "the story needs a ledger that is full");
    assert!(refusals.iter().all(|it| *it == ApiError::Unavailable), "{refusals:?}");
    assert_eq!(errors(&mut story, &wide_on_fees, 220), [], "watches were left on the other");
}

/// Bundles move Ann's money there and back.
#[test]
fn a_simulation_does_not_spend_money_twice_that_moves_between_two_evm_ledgers_and_back() {
    let mut network = Story::network(&THREE_LEDGERS[..2]);
    network.ledgers.iter_mut().for_each(|it| it.kind = sb_protocol::action::kind::EVM);
    let mut story = Story::start_with_rounds(0, network, Story::genesis(8, 100), Story::ROUND_MS);
    let (ann, bob) = (Story::user(1), Story::user(2));
    // What Ann pays on one ledger, Bob pays her on the other.
    let swap = |story: &mut Story, from, to, amount| {
        let steps = vec![
            Step::transfer(from, ann.address(), bob.address(), amount),
            Step::transfer(to, bob.address(), ann.address(), amount),
        ];
        let mut swap = story.sign(&ann, 60, steps);
        swap.signatures.extend(bob.sign(swap.bundle.clone()).signatures);
        swap.hints = Default::default();
        let id = story.send(&swap).unwrap();
        while matches!(story.status(id), Status::Pending(_)) {
            story.wait_ms(2);
        }
        assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a swap");
    };
    story.wait_ms(2000);
    swap(&mut story, FEES, CASH, 50);
    story.wait_ms(2000);
    story.wait_until_slot_age(200);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, ann.address(), SHOP, 150));
    let bundle = story.sign(&ann, 60, steps.into()).bundle;

    delay_questions_to(&mut story, FEES);
    let (began_ms, call) = (story.now_ms(), story.begin(1, Simulate { bundle }));
    story.wait_ms(30);
    swap(&mut story, CASH, FEES, 100);
    delay_questions_to(&mut story, CASH);
    story.wait_ms(began_ms + DETOUR_MS + 50 - story.now_ms());
    swap(&mut story, FEES, CASH, 100);
    assert!(
        story.answer::<Simulate>(call).unwrap().failure.is_some(),
        "it has succeeded on a state that never was"
    );
}

#[test]
fn a_simulation_on_two_evm_ledgers_succeeds_while_every_round_pays_its_shop() {
    let mut network = Story::network(&THREE_LEDGERS[..2]);
    network.ledgers.iter_mut().for_each(|it| it.kind = sb_protocol::action::kind::EVM);
    let mut story = Story::start(0, network, Story::genesis(8, 1000));
    story.wait_ms(2000);
    story.members(FEES).into_iter().for_each(|id| story.slow_disk(id, 30));
    story.delay(NodeId::gateway(1), 30);
    let mut calls = Vec::new();
    for turn in 0..100 {
        let payment = story.sign_payment(&Story::user(1 + turn % 7), 60, &[CASH, FEES]);
        story.begin(0, sb_client::api::SendBundle { bundle: payment.into() });
        let bundle = story.sign_payment(&Story::user(0), 60, &[CASH, FEES]).bundle;
        calls.push(story.begin(1, Simulate { bundle }));
        story.wait_ms(20);
    }
    for call in calls {
        assert_eq!(story.answer::<Simulate>(call).map(|it| it.failure), Ok(None));
    }
    assert!(story.balance(CASH, Story::SHOP).unwrap() > 50, "the story needs the payments");
}
