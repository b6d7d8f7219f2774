//! Ledgers may list builder groups in different orders, as long as no group's parts need another's.

use sb_audit::Promise;
use sb_protocol::{Name, Step, action};

use crate::{
    honest::assert_clean,
    story::{Who::*, *},
};

/// The first group's bundle and the second's land in one slot. The loyalty ledger lists the second first.
fn in_opposite_orders(mut story: Story, bundles: [Vec<Step>; 2]) -> Story {
    story.reverses_groups = Some(POINTS);
    for (home, steps) in [BUILDER, RIVAL].into_iter().zip(bundles) {
        story.home = home;
        story.applies(2, steps);
    }
    story
}

fn pay_on_both(from: Who, to: Who, [cash, points]: [u64; 2]) -> Vec<Step> {
    vec![pay(from, to, cash), Step::transfer(POINTS, from.address(), to.address(), points)]
}

#[track_caller]
fn assert_rests_on_the_order(story: &Story, ledger: Name) {
    let verdict = story.verdict();
    let [violation] = &verdict.violations[..] else { panic!("{verdict}") };
    assert_eq!(violation.promise, Promise::NoReverts);
    assert!(violation.detail.contains(ledger.as_str()) && violation.detail.contains("without"), "{verdict}");
}

#[test]
fn two_groups_may_share_an_account_in_opposite_orders_but_not_spend_each_others_credits() {
    let story = |amounts| {
        let bundles = [pay_on_both(Ann, Bob, [50, 50]), pay_on_both(Bob, Cat, amounts)];
        in_opposite_orders(Story::with_a_rival(), bundles)
    };
    assert_clean(&story([100, 100]));
    assert_rests_on_the_order(&story([101, 100]), PAY);
}

#[test]
fn a_part_that_succeeds_in_either_order_must_also_do_the_same() {
    let programme = |points| Step {
        amount: points,
        price: 10,
        accepts: vec![PAY],
        ..Step::new(POINTS, action::RUN_PROGRAMME, Bob.address())
    };
    let earn = Step { payment: 1, ..Step::new(POINTS, action::EARN, Ann.address()) };
    let story = |points| {
        let mut story = Story::with_a_rival();
        story.applies(1, vec![programme(1)]);
        in_opposite_orders(
            story,
            [vec![pay(Ann, Bob, 10), earn.clone()], vec![pay(Bob, Cat, 1), programme(points)]],
        )
    };
    assert_clean(&story(1));
    assert_rests_on_the_order(&story(2), POINTS);
}
