//! Every promise holds in every state, and every ending that should be possible is reached.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use std::collections::BTreeSet;

use sb_model::{Scenario, check};

/// An ending has a 1 for each bundle that has landed, in the scenario's order.
fn holds(scenario: Scenario, endings: &[&str]) {
    let explored = check(scenario).unwrap_or_else(|violation| panic!("{violation}"));
    let (states, transitions, steps_run) = (explored.states, explored.transitions, explored.steps_run);
    println!("{states} states, {transitions} transitions, {steps_run} steps on the real machines");
    let parse = |ending: &&str| ending.chars().map(|digit| digit == '1').collect();
    assert_eq!(explored.endings, endings.iter().map(parse).collect::<BTreeSet<_>>());
}

#[test]
fn each_bundle_of_a_link_has_a_fate_of_its_own() {
    holds(Scenario::instalments(), &["00", "01", "10", "11"]);
}

#[test]
fn neither_a_seat_nor_the_money_for_it_goes_twice() {
    holds(Scenario::rivals(), &["000", "001", "010", "011", "100"]);
}

#[test]
fn money_is_refunded_once_and_only_after_it_was_paid() {
    holds(Scenario::refund(), &["000", "100", "101", "110"]);
}

#[test]
fn a_seat_goes_once_while_its_link_is_decided_in_instalments() {
    holds(Scenario::rivals_in_instalments(), &["000", "001", "010", "011", "100", "110"]);
}

#[test]
fn a_slot_may_come_again_and_links_may_be_offered_twice_on_one_block_or_out_of_order() {
    holds(Scenario::instalments().as_time_goes_back(), &["00", "01", "10", "11"]);
    holds(Scenario::refund().as_time_goes_back(), &["000", "100", "101", "110"]);
}

#[test]
fn a_refund_that_is_chained_to_its_sale_never_lands_without_it() {
    holds(Scenario::chained_refund(), &["000", "100", "101", "110"]);
}

#[test]
fn each_bundle_has_a_fate_of_its_own_whichever_batches_reach_its_ledgers() {
    holds(Scenario::instalments().with_batches_in(1), &["00", "01", "10", "11"]);
}

#[test]
fn a_credit_is_spent_once_across_batches() {
    holds(Scenario::two_refunds().with_batches_in(1).in_one_slot(), &["000", "100", "101", "110"]);
}

#[test]
fn a_credit_is_spent_once_though_an_earlier_link_is_settled_between_two_batches() {
    holds(Scenario::plain_refund().with_batches_in(2), &["000", "100", "101", "110"]);
}

#[test]
fn money_goes_once_however_the_batches_of_two_groups_are_mixed() {
    holds(
        Scenario::rival_payments().with_batches_in(1).in_one_slot(),
        &["000", "001", "010", "100", "101", "110"],
    );
}

#[test]
fn the_batches_of_two_links_on_one_block_are_never_mixed() {
    holds(Scenario::plain_refund().with_batches_in(1).as_time_goes_back(), &["000", "100", "101", "110"]);
}

/// There are only two slots, so all three land only as a chain.
#[test]
fn a_chain_lands_from_its_start_up_to_any_point() {
    holds(Scenario::chain_of_three(), &["000", "100", "110", "111"]);
}

#[test]
fn a_chained_part_lands_only_with_the_lender_that_its_ledgers_order_gives_it() {
    holds(Scenario::chain_after_reordering(), &["000", "010", "011", "100", "101", "110", "111"]);
}

/// In one slot the refund cannot land, since a chain never spans two groups.
#[test]
fn no_group_borrows_what_another_groups_part_brings() {
    let scenario = Scenario::chain_beside_a_rivals_sale;
    holds(scenario().with_batches_in(1).in_one_slot(), &["000", "010", "100", "110"]);
    holds(scenario(), &["000", "010", "100", "101", "110", "111"]);
}

#[test]
fn a_credit_is_spent_once_by_a_chain_and_another_group() {
    holds(Scenario::chain_and_a_rival_refund(), &["000", "100", "101", "110"]);
}
