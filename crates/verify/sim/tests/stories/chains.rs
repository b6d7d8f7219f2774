//! Traders spend what they have just received, within one link.

use std::collections::BTreeMap;

use sb_host::Point;
use sb_protocol::{BundleId, Name, SignedBundle, Step};
use sb_sim::Story;

use crate::{CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, chance::tell_each, genesis, is_offer};

const TRADERS: u64 = 30;
const BALANCE: u64 = 100;

fn start() -> Story {
    Story::start(0, Story::network(&THREE_LEDGERS), genesis(TRADERS + 1, BALANCE))
}

/// Trader `number` passes `amount` to the next, and pays a fee.
fn pass_on(number: u64, amount: u64) -> Vec<Step> {
    let [from, to] = [number, number + 1].map(|number| Story::user(number).address());
    vec![Step::transfer(CASH, from, to, amount), Step::transfer(FEES, from, SHOP, 1)]
}

/// Each trader passes on all that he has and has been given. The one at `buyer` also buys a seat.
fn relay(story: &mut Story, buyer: Option<u64>) -> Vec<SignedBundle> {
    let bundle = |number| {
        let (wallet, mut steps) = (Story::user(number), Vec::new());
        if buyer == Some(number) {
            steps = buy_seats(wallet.address(), FEES, 1, 1);
        }
        steps.extend(pass_on(number, BALANCE * (number + 1)));
        story.sign(&wallet, 60, steps)
    };
    (0..TRADERS).map(bundle).collect()
}

/// Sends `bundles` one after another, all in time for the next link.
fn send_in_order(story: &mut Story, bundles: &[SignedBundle]) -> Vec<BundleId> {
    story.wait_until_slot_age(50);
    story.close_slot();
    let slot = story.now_ms() / 1000;
    let ids = bundles.iter().map(|bundle| story.send(bundle).unwrap()).collect();
    assert_eq!(story.now_ms() / 1000, slot, "they missed the link");
    ids
}

fn cash_of(story: &mut Story, number: u64) -> u64 {
    story.balance(CASH, Story::user(number).address()).unwrap()
}

fn lose_offers_to(story: &mut Story, ledger: Name) {
    story.lose(move |_, _, to, message| to.group == ledger && is_offer(message));
}

#[test]
fn a_chain_of_thirty_lands_in_one_slot() {
    let mut story = start();
    let bundles = relay(&mut story, None);
    let ids = send_in_order(&mut story, &bundles);
    story.wait_until_slot_age(0);
    story.wait_until_slot_age(300);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 30)]));
    assert_eq!(story.times_reached(Point::Chained), TRADERS - 1);
    assert_eq!(cash_of(&mut story, TRADERS), BALANCE * (TRADERS + 1));
}

#[test]
fn a_late_ledger_cuts_a_chain_at_its_own_bundle_and_the_rest_goes_round_again() {
    let mut story = start();
    let bundles = relay(&mut story, Some(10));
    let ids = send_in_order(&mut story, &bundles);
    lose_offers_to(&mut story, TICKETS);
    story.wait_until_slot_age(0);
    story.wait_until_slot_age(900);
    assert_eq!(story.tally(&ids[..10]), BTreeMap::from([("applied", 10)]));
    assert_eq!(story.tally(&ids[10..]), BTreeMap::from([("pending", 20)]));
    assert_eq!(cash_of(&mut story, 10), BALANCE * 11);

    story.heal();
    story.wait_ms(1000);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 30)]));
}

#[test]
fn what_fits_nowhere_in_the_chain_fails_in_the_same_slot() {
    let mut story = start();
    let rivals = [150, 150].map(|amount| story.sign(&Story::user(1), 60, pass_on(1, amount)));
    let credit = story.sign(&Story::user(0), 60, pass_on(0, 100));
    let ids = send_in_order(&mut story, &[&[credit], &rivals[..]].concat());
    story.wait_until_slot_age(0);
    story.wait_until_slot_age(300);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 2), ("insufficient_funds", 1)]));
}

#[test]
fn a_new_builder_leader_finishes_the_chain_that_it_finds_in_the_log() {
    let mut story = start();
    let bundles = relay(&mut story, Some(10));
    let ids = send_in_order(&mut story, &bundles);
    story.kill_at(Point::MidOffer);
    story.wait_ms(4000);
    assert_eq!(story.times_reached(Point::OfferedAgain), 1);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 30)]));
    assert_eq!(cash_of(&mut story, TRADERS), BALANCE * (TRADERS + 1));
}

/// The lender is linked in every slot until it expires, and the other bundle has no part on the late ledger.
#[test]
fn a_bundle_without_the_money_does_not_wait_for_good_on_a_lender_that_never_lands() {
    let mut story = start();
    let lender = [buy_seats(Story::user(0).address(), FEES, 1, 1), pass_on(0, 100)].concat();
    let bundles = [story.sign(&Story::user(0), 25, lender), story.sign(&Story::user(1), 60, pass_on(1, 150))];
    let ids = send_in_order(&mut story, &bundles);
    lose_offers_to(&mut story, TICKETS);
    story.wait_ms(20_000);
    assert_eq!(story.tally(&ids), BTreeMap::from([("pending", 2)]));
    story.wait_ms(10_000);
    assert_eq!(story.tally(&ids[1..]), BTreeMap::from([("insufficient_funds", 1)]));
}

/// Only the buyer's bundle has a part on the late ledger, and it lands once that has missed so many `slots`.
fn assert_a_chain_outlasts_a_late_ledger(slots: usize) {
    let mut story = start();
    let bundles = relay(&mut story, Some(10));
    let ids = send_in_order(&mut story, &bundles);
    lose_offers_to(&mut story, TICKETS);
    for _ in 0..slots {
        story.wait_until_slot_age(0);
        story.wait_until_slot_age(900);
    }
    story.heal();
    story.wait_ms(10_000);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 30)]), "the chain has broken");
}

#[test]
fn a_chain_outlasts_a_ledger_that_is_late_for_up_to_twelve_slots() {
    tell_each(2..=12, assert_a_chain_outlasts_a_late_ledger);
}
