//! Under rounds, every promise holds in every state, and every ending that should be possible is reached.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use sb_model::rounds::{Story, check};

/// An ending has a letter for each transaction, as `Explored::endings` says.
fn holds(story: Story, endings: &[&str]) {
    let explored = check(&story).unwrap_or_else(|violation| panic!("{violation}"));
    println!("{} states, {} steps", explored.states, explored.steps);
    assert_eq!(explored.endings, endings.iter().map(|&ending| ending.to_owned()).collect());
}

#[test]
fn a_seat_goes_to_one_buyer_and_the_other_is_told() {
    holds(Story::one_seat(), &["+x", "x+"]);
}

#[test]
fn a_seat_goes_once_in_three_rounds_of_one_block() {
    holds(Story::one_seat().within(1, 3), &["+x", "x+"]);
}

#[test]
fn money_goes_to_a_single_or_to_a_bundle() {
    holds(Story::one_wallet().within(2, 3), &["+.", "+x", "+h", "x+"]);
}

#[test]
fn a_single_overwrites_a_cell_that_an_open_part_has_read() {
    holds(Story::closing_sale().within(2, 3), &["+.", "++", "x+"]);
}

#[test]
fn a_single_spends_a_credit_only_once_that_has_landed() {
    holds(Story::refund_by_single().within(2, 3), &["+.", "++", "+h", "+x"]);
}

#[test]
fn a_round_waits_for_the_singles_that_met_a_hold_at_the_cut() {
    holds(Story::refund_between_buyers(), &["+x.", "+x+", "+xh", "+xx", "x+.", "x++", "x+h", "x+x"]);
}

#[test]
fn a_bundle_spends_a_credit_of_an_earlier_round() {
    holds(Story::refund_by_bundle(), &["++", "+x"]);
}

#[test]
fn a_bundle_waits_for_a_saved_top_up_and_for_no_other_single() {
    holds(Story::top_up(), &["++.", "+++", "x..", "x.+", "x+.", "x++"]);
}

#[test]
fn a_bundle_that_is_void_and_tried_again_lands_once() {
    holds(Story::vetoes().within(2, 3), &["+", "x"]);
}

#[test]
fn a_finalized_block_fixes_those_of_its_peers() {
    holds(Story::three_ledgers().within(1, 2), &["++"]);
}

#[test]
fn a_link_keeps_to_one_block_though_a_slot_comes_again() {
    holds(Story::vetoes().within(2, 3).as_time_goes_back(), &["+", "x"]);
}
