//! Bundles that are put behind others for a reason that no longer holds, or that is not their ledger's.

use sb_ledger::{BlockSize, Order, StandardPolicy};
use sb_protocol::{
    Name, Network, Step,
    action::{RUN_PROGRAMME, kind::PAYMENTS},
};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, buy_seats, genesis, messages::is_vote,
};

const TIPS: Name = Name::new("payments-2");

/// The votes of `FEES` are lost for three slots, in which its only bundle expires. Then all is well for a minute.
fn a_minute_after_lost_votes() -> Story {
    let network = Story::network(&[&THREE_LEDGERS[..], &[(PAYMENTS, 2)]].concat());
    let (mut story, alice) = (Story::start(0, network, genesis(3, 1000)), Story::user(1));
    story.lose(|_, from, _, message| from.group == FEES && is_vote(message));
    let purchase = story.sign(&alice, 4, buy_seats(alice.address(), FEES, 9, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(6000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
    story.heal();
    story.wait_ms(60_000);
    story.wait_until_slot_age(300);
    story
}

/// Each bundle rewrites one cell, so one lands in a slot. A new one comes in each.
#[test]
fn a_ledger_that_once_missed_two_links_does_not_stay_last_in_line_for_good() {
    let (mut story, merchant) = (a_minute_after_lost_votes(), Story::user(0));
    let rewrite = |story: &mut Story, amount, money| {
        let programme = Step::new(CASH, RUN_PROGRAMME, merchant.address());
        let programme = Step { amount, price: 1, accepts: vec![CASH], ..programme };
        let bundle =
            story.sign(&merchant, 30, vec![programme, Step::transfer(money, merchant.address(), SHOP, 1)]);
        story.send(&bundle).unwrap()
    };
    let first = rewrite(&mut story, 1000, FEES);
    for amount in 1..=33 {
        rewrite(&mut story, amount, TIPS);
        story.wait_ms(500);
        story.wait_until_slot_age(300);
    }
    assert_eq!(story.tally(&[first]), [("applied", 1)].into());
}

#[test]
fn a_buyer_does_not_lose_her_place_because_her_ledger_missed_two_links_long_ago() {
    let mut story = a_minute_after_lost_votes();
    let [first, _] = [(1, FEES), (2, CASH)].map(|(user, money)| {
        let buyer = Story::user(user);
        let purchase = story.sign(&buyer, 30, buy_seats(buyer.address(), money, 1, 1));
        story.send(&purchase).unwrap()
    });
    story.wait_ms(2000);
    assert_eq!(story.tally(&[first]), [("applied", 1)].into());
}

/// `by_id` "puts those that expire soonest first", which matters most when a block has no room for all.
#[test]
fn a_ledgers_order_says_which_parts_get_the_room_in_its_block() {
    let block_size = BlockSize { parts: 5, ..BlockSize::default() };
    let policy = StandardPolicy { order: Order::ById, block_size, ..StandardPolicy::default() };
    let mut story =
        Story::start_with_policy(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1000), (CASH, policy));
    let alice = Story::user(1);
    let mut purchase =
        |lifetime_s, seat| story.sign(&alice, lifetime_s, buy_seats(alice.address(), CASH, seat, 1));
    let (patient, urgent): (Vec<_>, _) =
        ((1..=100).map(|seat| purchase(300, seat)).collect(), purchase(10, 101));
    story.wait_until_slot_age(100);
    story.close_slot();
    story.send_all(&patient);
    let id = story.send(&urgent).unwrap();
    story.wait_ms(12_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// Every wire takes `delayMs`, so the slot has little time to spare.
#[test]
fn a_builder_whose_clocks_are_a_little_behind_goes_by_the_ledgers_time() {
    for behind_ms in [0, 30, 2000] {
        let network = Network { slot_ms: 100, delay_ms: 10, ..Story::network(&CASH_AND_TICKETS) };
        let (mut story, alice) = (Story::start(0, network, genesis(2, 100)), Story::user(1));
        story.members(BUILDER).into_iter().for_each(|id| story.move_clock(id, -behind_ms));
        story.wait_ms(30_000);
        let purchase = story.sign(&alice, 10, buy_seats(alice.address(), CASH, 1, 1));
        let id = story.send(&purchase).unwrap();
        story.wait_ms(15_000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "{behind_ms} ms behind");
    }
}
