//! A simulation reads each of its ledgers at a moment of its own.

use sb_client::api::Simulate;
use sb_protocol::{Name, NodeId, Status, Step, Wallet};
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
fn succeeds(moves_back: bool) -> bool {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(8, 100));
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
    assert!(!succeeds(false));
}

// Known issue: a change that is undone between a ledger's two answers goes unseen.
#[test]
#[should_panic(expected = "it has succeeded on a state that never was")]
fn a_simulation_does_not_spend_money_twice_that_moves_there_and_back() {
    assert!(!succeeds(true), "it has succeeded on a state that never was");
}
