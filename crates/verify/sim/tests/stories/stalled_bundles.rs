//! Bundles that could land, and wait until they expire.

use std::collections::BTreeMap;

use sb_execution::size::COUNTER_BYTES;
use sb_group::{Message, Request};
use sb_ledger::{BlockSize, Order, StandardPolicy};
use sb_protocol::{
    Address, BundleId, Name, Network, NodeId, SignedBundle, Step,
    action::{EARN, RUN_PROGRAMME, SET_CAP, kind::PAYMENTS},
};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, chance::Dice, genesis,
    is_certificate,
};

fn purchase(story: &mut Story, money: Name, seat: u32, lifetime_s: u32) -> SignedBundle {
    let alice = Story::user(1);
    story.sign(&alice, lifetime_s, buy_seats(alice.address(), money, seat, 1))
}

fn all_nodes(story: &Story, network: &Network) -> Vec<NodeId> {
    network.groups().chain([NodeId::GATEWAYS]).flat_map(|group| story.members(group)).collect()
}

/// The nodes are told that the longest delay is `delay_ms`, as they would be if some ledger were that far
/// away. These are all near each other: the wires go by a revision that no node is given.
fn near_each_other(slot_ms: u64, delay_ms: u64) -> Story {
    let network = Network { slot_ms, delay_ms, ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::found(0, network.clone(), genesis(2, 100));
    let nodes = all_nodes(&story, &network);
    story.wait_ms(100);
    nodes.iter().for_each(|&id| story.kill(id));
    story.revise(|it| it.delay_ms = 1);
    nodes.iter().for_each(|&id| story.boot(id));
    story.wait_ms(20_000);
    story
}

#[track_caller]
fn near_bundles_land(slot_ms: u64, delay_ms: u64) {
    let mut story = near_each_other(slot_ms, delay_ms);
    let sale = purchase(&mut story, CASH, 1, 20);
    let id = story.send(&sale).unwrap();
    story.wait_ms(22_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn bundles_among_near_ledgers_land_in_short_slots_though_another_is_far() {
    near_bundles_land(250, 20);
    near_bundles_land(250, 150);
}

#[test]
fn bundles_among_near_ledgers_land_in_slots_of_a_second_whatever_delay_is_allowed_for() {
    near_bundles_land(1000, 150);
    near_bundles_land(1000, 500);
}

/// Every node is `delay_ms` from every other.
fn a_bundle_lands_in_slots_of_100_ms(delay_ms: u64) {
    let network = Network { slot_ms: 100, delay_ms, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.wait_ms(3000);
    let sale = purchase(&mut story, CASH, 1, 10);
    let id = story.send(&sale).unwrap();
    story.wait_ms(12_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "it has not landed");
}

#[test]
fn a_bundle_lands_in_slots_of_100_ms_at_10_ms_each_way() {
    a_bundle_lands_in_slots_of_100_ms(10);
}

/// Logging a link takes until the ledgers' usual grace is over.
#[test]
fn a_bundle_lands_in_slots_of_100_ms_on_slow_disks() {
    let network = Network { slot_ms: 100, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.members(BUILDER).into_iter().for_each(|id| story.slow_disk(id, 85));
    story.wait_ms(2000);
    let sale = purchase(&mut story, CASH, 1, 60);
    let id = story.send(&sale).unwrap();
    story.wait_ms(1000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// The block stays open for it a little beyond its slot.
#[test]
fn a_bundle_lands_in_slots_of_100_ms_at_11_ms_each_way() {
    a_bundle_lands_in_slots_of_100_ms(11);
}

#[test]
fn a_bundle_lands_in_slots_of_100_ms_at_12_ms_each_way() {
    a_bundle_lands_in_slots_of_100_ms(12);
}

/// Both ledgers take 50 parts in a block, and each runs them in an order that its config may name.
#[test]
fn bundles_land_on_two_ledgers_that_limit_their_blocks_and_differ_in_their_order() {
    let policy = |order| StandardPolicy {
        order,
        block_size: BlockSize { parts: 50, ..BlockSize::default() },
        ..StandardPolicy::default()
    };
    for order in [Order::Offered, Order::Reversed] {
        let policies = [(CASH, policy(Order::Offered)), (TICKETS, policy(order))];
        let mut story =
            Story::start_with_policies(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100), policies);
        let sales: Vec<_> = (1..=100).map(|seat| purchase(&mut story, CASH, seat, 60)).collect();
        story.wait_until_slot_age(100);
        story.close_slot();
        let ids = story.send_all(&sales);
        story.wait_ms(62_000);
        assert_eq!(story.tally(&ids), [("applied", 100)].into(), "{order:?}");
    }
}

/// Each ledger has room for two more accounts, and each of six bundles opens one on both.
#[test]
fn bundles_take_the_last_room_of_two_ledgers_that_differ_in_their_order() {
    let policies = [(FEES, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() })];
    let mut story = Story::start_with_policies(0, Story::network(&THREE_LEDGERS), genesis(2, 100), policies);
    let [issuer, alice] = [0, 1].map(Story::user);
    let run = |story: &mut Story, wallet, steps: [Step; 2]| {
        let bundle = story.sign(wallet, 20, steps.into());
        story.send(&bundle).unwrap()
    };
    let caps = |amount| [CASH, FEES].map(|it| Step { amount, ..Step::new(it, SET_CAP, issuer.address()) });
    let gifts = |to| [CASH, FEES].map(|it| Step::transfer(it, alice.address(), Address([to; 20]), 1));
    run(&mut story, &issuer, caps(1000));
    for stranger in 100.. {
        story.wait_ms(1000);
        let id = run(&mut story, &alice, gifts(stranger));
        story.wait_ms(2000);
        if story.tally(&[id]) == [("state_full", 1)].into() {
            break;
        }
    }
    run(&mut story, &issuer, caps(1000 + 2 * COUNTER_BYTES));
    story.wait_ms(2000);

    story.wait_until_slot_age(300);
    let ids = [1, 2, 3, 4, 5, 6].map(|stranger| run(&mut story, &alice, gifts(stranger)));
    story.wait_ms(4000);
    assert_eq!(story.tally(&ids), [("applied", 2), ("state_full", 4)].into());
}

/// `CASH` takes 20 parts in a block and `TICKETS` one, and 100 purchases wait for both. Either may be the first to vote.
fn assert_others_pass_a_backlog_for_a_narrow_ledger(order: Order, within_rounds: u64) {
    for (groups, late_voter) in [(1, CASH), (1, TICKETS), (2, CASH), (2, TICKETS)] {
        let policies = [(CASH, StandardPolicy { order, ..taking_parts(20) }), (TICKETS, taking_parts(1))];
        let mut network = Story::network(&THREE_LEDGERS);
        network.builders.extend((1..groups).map(|number| Story::builder(number, 0)));
        let mut story = Story::start_with_policies(0, network, genesis(3, 1000), policies);
        story.members(late_voter).into_iter().for_each(|id| story.delay(id, 10));
        let backlog: Vec<_> = (1..=100).map(|seat| purchase(&mut story, CASH, seat, 300)).collect();
        let (backlog, bob) = (story.send_all(&backlog), Story::user(2));
        for _ in 0..10 {
            story.wait_until_slot_age(700);
            let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
            let payments = story.sign(&bob, 60, steps.into());
            let id = story.send(&payments).unwrap();
            story.wait_ms(800 + 1000 * groups as u64 * within_rounds);
            assert_eq!(
                story.tally(&[id]),
                [("applied", 1)].into(),
                "it waits behind the backlog: {groups} groups, and {late_voter} is late"
            );
        }
        assert!(story.tally(&backlog)["applied"] as u64 >= 20 / within_rounds);
    }
}

#[test]
fn a_backlog_for_a_narrow_ledger_does_not_keep_the_room_of_another_from_the_rest() {
    assert_others_pass_a_backlog_for_a_narrow_ledger(Order::Offered, 1);
}

/// The offered order says who gets its room only in every other round of slots.
#[test]
fn a_backlog_for_a_narrow_ledger_does_not_keep_the_room_of_one_that_reverses_its_parts() {
    assert_others_pass_a_backlog_for_a_narrow_ledger(Order::Reversed, 2);
}

fn taking_parts(parts: u32) -> StandardPolicy {
    StandardPolicy { block_size: BlockSize { parts, ..BlockSize::default() }, ..StandardPolicy::default() }
}

/// `CASH` takes one part in a block, and the bundle that `TICKETS` never takes was there first.
#[test]
fn a_bundle_that_one_ledger_keeps_putting_off_does_not_keep_the_only_room_of_another() {
    let policies = [
        (CASH, taking_parts(1)),
        (TICKETS, StandardPolicy { not_now_percent: 100, ..StandardPolicy::default() }),
    ];
    let mut story = Story::start_with_policies(0, Story::network(&THREE_LEDGERS), genesis(3, 100), policies);
    let (stuck, bob) = (purchase(&mut story, CASH, 1, 120), Story::user(2));
    let stuck = story.send(&stuck).unwrap();
    for _ in 0..4 {
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
        let payments = story.sign(&bob, 20, steps.into());
        let id = story.send(&payments).unwrap();
        story.wait_ms(22_000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    }
    assert_eq!(story.tally(&[stuck]), [("pending", 1)].into());
}

/// `FEES` takes five parts in a block. Each stranger passes on what an earlier bundle brings, which touches that ledger.
#[test]
fn a_chain_outlasts_blocks_that_are_too_small_for_its_lenders() {
    let network = Story::network(&THREE_LEDGERS);
    let mut story = Story::start_with_policies(0, network, genesis(2, 100), [(FEES, taking_parts(5))]);
    let (alice, strangers) = (Story::user(1), Vec::from_iter((10..35).map(Story::user)));
    let (mut gifts, mut purchases) = (Vec::new(), Vec::new());
    for (seat, stranger) in (1..).zip(&strangers) {
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), stranger.address(), 1));
        gifts.push(story.sign(&alice, 60, steps.into()));
        purchases.push(story.sign(stranger, 60, buy_seats(stranger.address(), CASH, seat, 1)));
    }
    story.wait_until_slot_age(200);
    story.close_slot();
    let (gifts, purchases) = (story.send_all(&gifts), story.send_all(&purchases));
    story.wait_ms(30_000);
    assert_eq!(story.tally(&gifts), [("applied", 25)].into());
    assert!(story.tally(&purchases).contains_key("applied"), "the story needs gifts that pay for a seat");
    assert_eq!(story.tally(&purchases), [("applied", 25)].into(), "the chain has broken");
}

/// The first bundle that `sign` makes whose home is the first builder group, or else the second.
pub(crate) fn at_home(network: &Network, is_first: bool, sign: impl FnMut() -> SignedBundle) -> SignedBundle {
    let is_wanted =
        |it: &SignedBundle| (network.home(&it.bundle.id(network).unwrap()) == Some(BUILDER)) == is_first;
    std::iter::repeat_with(sign).find(is_wanted).unwrap()
}

/// The groups take turns to come first in a block, and each has more than a block takes.
#[test]
fn both_builder_groups_land_bundles_on_ledgers_that_limit_their_blocks_and_differ_in_their_order() {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.builders.push(Story::builder(1, 0));
    let block_size = BlockSize { parts: 5, ..BlockSize::default() };
    let policy = |order| StandardPolicy { order, block_size, ..StandardPolicy::default() };
    let policies = [(CASH, policy(Order::Offered)), (TICKETS, policy(Order::Reversed))];
    let mut story = Story::start_with_policies(0, network.clone(), genesis(2, 1000), policies);
    let ids = [(true, 1), (false, 61)].map(|(is_first, first_seat)| {
        let sale = |seat| at_home(&network, is_first, || purchase(&mut story, CASH, seat, 60));
        let sales: Vec<_> = (first_seat..first_seat + 60).map(sale).collect();
        story.send_all(&sales)
    });
    story.wait_ms(12_000);
    let applied = ids.map(|ids| story.tally(&ids).get("applied").copied().unwrap_or(0));
    assert!(applied.iter().all(|&count| count >= 10), "{applied:?} of each group have landed");
}

/// In every slot, each group has a customer who reads the merchant's programme. The merchant changes it in a bundle,
/// which gets in only in a slot in which it is first in its link, and its group is first in the block.
#[test]
fn a_bundle_that_writes_what_all_builder_groups_keep_reading_lands() {
    for groups in [2, 3] {
        let mut network = Story::network(&THREE_LEDGERS);
        network.builders.extend((1..groups).map(|number| Story::builder(number, 0)));
        let mut story = Story::start(0, network.clone(), genesis(2, 10_000));
        let [merchant, alice] = [0, 1].map(Story::user);
        let programme = |amount| {
            let step = Step::new(FEES, RUN_PROGRAMME, merchant.address());
            Step { amount, price: 1, accepts: vec![CASH], ..step }
        };
        let first = story.sign(&merchant, 60, vec![programme(1)]);
        story.send(&first).unwrap();
        story.wait_ms(2000);

        let earn = Step { payment: 1, ..Step::new(FEES, EARN, alice.address()) };
        let visit = vec![Step::transfer(CASH, alice.address(), merchant.address(), 1), earn];
        let (mut changes, mut visits) = (Vec::new(), Vec::new());
        for slot in 0..40 {
            story.wait_until_slot_age(700);
            for group in &network.builders {
                let is_its_own =
                    |it: &SignedBundle| network.home(&it.bundle.id(&network).unwrap()) == Some(group.name);
                let sign = || story.sign(&alice, 60, visit.clone());
                let visit = std::iter::repeat_with(sign).find(is_its_own).unwrap();
                visits.push(story.send(&visit).unwrap());
            }
            // Seven slots apart, so that they meet each order of the groups.
            if slot % 7 == 0 && slot < 21 {
                let steps = vec![programme(2 + slot), Step::transfer(CASH, merchant.address(), SHOP, 1)];
                let change = at_home(&network, true, || story.sign(&merchant, 8, steps.clone()));
                changes.push(story.send(&change).unwrap());
            }
        }
        story.wait_ms(2000);
        assert_eq!(story.tally(&changes), [("applied", 3)].into(), "with {groups} groups");
        assert_eq!(story.tally(&visits), [("applied", visits.len())].into());
    }
}

/// Two builder groups, of which the first has 3,000 bundles that wait for each other. All that `SLOW` sends takes
/// `delay_ms`, so it answers a read three times that into the slot. Each second, each group gets a bundle
/// for it, and a purchase that does not touch it. Returns what came of each group's purchases.
fn purchases_beside_a_slow_ledger(delay_ms: u64) -> [BTreeMap<&'static str, usize>; 2] {
    const SLOW: Name = Name::new("payments-2");
    let mut network = Story::network(&[&THREE_LEDGERS[..], &[(PAYMENTS, 2)]].concat());
    network.builders.push(Story::builder(1, 0));
    let (mut story, merchant) = (Story::start(0, network.clone(), genesis(2, 1000)), Story::user(0));
    let rival = |amount| {
        let programme = |ledger| Step::new(ledger, RUN_PROGRAMME, merchant.address());
        let steps = [CASH, FEES].map(|it| Step { amount, price: 1, accepts: vec![CASH; 6], ..programme(it) });
        at_home(&network, true, || story.sign(&merchant, 300, steps.to_vec()))
    };
    let rivals: Vec<_> = (1..=3000).map(rival).collect();
    assert_eq!(story.send_all(&rivals).len(), 3000);
    story.members(SLOW).into_iter().for_each(|id| story.delay(id, delay_ms));

    let mut ids: [Vec<BundleId>; 2] = Default::default();
    for second in 0..45 {
        story.wait_until_slot_age(700);
        for (group, ids) in (0..).zip(&mut ids) {
            let seat = 1 + 4 * second + 2 * group;
            let [slow, sound] = [(SLOW, seat), (CASH, seat + 1)]
                .map(|(money, seat)| at_home(&network, group == 0, || purchase(&mut story, money, seat, 15)));
            story.send(&slow).unwrap();
            ids.push(story.send(&sound).unwrap());
        }
    }
    ids.map(|ids| story.tally(&ids[5..25]))
}

#[test]
fn a_ledger_that_answers_its_reads_late_does_not_stop_one_of_two_builder_groups() {
    for delay_ms in [0, 160] {
        let all = BTreeMap::from([("applied", 20)]);
        assert_eq!(purchases_beside_a_slow_ledger(delay_ms), [all.clone(), all], "with {delay_ms} ms");
    }
}

/// `FEES` answers each read about 340 ms into the slot, and the builder then needs 150 ms to log its link.
/// Either alone stops no bundle of the other ledgers.
#[test]
fn a_ledger_that_answers_its_reads_late_does_not_stop_a_builder_whose_disk_is_slow() {
    for (delay_ms, disk_ms) in [(110, 0), (0, 150), (110, 150)] {
        let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
        story.members(FEES).into_iter().for_each(|id| story.delay(id, delay_ms));
        story.members(BUILDER).into_iter().for_each(|id| story.slow_disk(id, disk_ms));
        let slow = purchase(&mut story, FEES, 1, 300);
        story.send(&slow).unwrap();
        story.wait_ms(3000);
        let sale = purchase(&mut story, CASH, 2, 20);
        let id = story.send(&sale).unwrap();
        story.wait_ms(22_000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "{delay_ms} ms away, {disk_ms} ms to write");
    }
}

/// `FEES` is down while 44,000 bundles for it are saved. Then it answers everything but calls to stage.
#[test]
fn a_ledger_that_stages_nothing_does_not_stop_the_bundles_of_the_others() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(3, 100));
    story.members(FEES).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(1000);
    let bob = Story::user(2);
    let steps = [CASH, CASH, CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
    for _ in 0..11 {
        let backlog: Vec<_> = (0..4000).map(|_| story.sign(&bob, 600, steps.to_vec())).collect();
        assert_eq!(story.send_all(&backlog).len(), 4000);
    }
    let sale = purchase(&mut story, CASH, 1, 20);
    let control = story.send(&sale).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[control]), [("applied", 1)].into(), "while it is only down");

    story.lose(|_, _, to, message| {
        let is_stage = |request: &Request| matches!(request, Request::Stage { .. });
        to.group == FEES && matches!(message, Some(Message::Call { request, .. }) if is_stage(request))
    });
    story.members(FEES).into_iter().for_each(|id| story.boot(id));
    story.wait_ms(5000);
    let sale = purchase(&mut story, CASH, 2, 20);
    let id = story.send(&sale).unwrap();
    story.wait_ms(22_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// All that `FEES` sends takes 110 ms, so it answers each read in time and votes too late. Twenty of its users
/// are ahead in line for the seat. If it were down, they would keep nobody waiting.
#[test]
fn a_ledger_that_votes_late_does_not_keep_a_seat_from_those_who_pay_elsewhere() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    story.members(FEES).into_iter().for_each(|id| story.delay(id, 110));
    let slow: Vec<_> = (0..20).map(|_| purchase(&mut story, FEES, 1, 300)).collect();
    assert_eq!(story.send_all(&slow).len(), 20);
    let sale = purchase(&mut story, CASH, 1, 30);
    let id = story.send(&sale).unwrap();
    story.wait_ms(32_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// `slotMs` may be up to ten minutes.
#[test]
fn a_bundle_that_is_sent_early_in_a_long_slot_lands() {
    for slot_ms in [20_000, 30_000] {
        let network = Network { slot_ms, ..Story::network(&CASH_AND_TICKETS) };
        let mut story = Story::start(0, network, genesis(2, 100));
        story.wait_until_slot_age(4000);
        let sale = purchase(&mut story, CASH, 1, 150);
        let id = story.send(&sale).unwrap();
        story.wait_ms(152_000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "in slots of {slot_ms} ms");
    }
}

fn two_builder_groups() -> (Network, Story) {
    let mut network = Story::network(&THREE_LEDGERS);
    network.builders.push(Story::builder(1, 0));
    (network.clone(), Story::start(0, network, genesis(3, 100)))
}

// Known issue: builder groups are not isolated from each other.
#[test]
#[should_panic(expected = "the other group's bundle still waits")]
fn a_builder_group_that_withholds_its_decision_holds_up_no_bundle_of_another() {
    let ((network, mut story), bob) = (two_builder_groups(), Story::user(2));
    story.lose(|_, from, _, message| from.group == BUILDER && is_certificate(message));
    let first = at_home(&network, true, || purchase(&mut story, CASH, 1, 60));
    story.send(&first).unwrap();
    story.wait_ms(2000);
    let rival = at_home(&network, false, || story.sign(&bob, 60, buy_seats(bob.address(), CASH, 1, 1)));
    let id = story.send(&rival).unwrap();
    story.wait_ms(10_000);
    assert!(story.status(id).is_final(), "the other group's bundle still waits");
}

/// Alice pays Bob, who spends it in a bundle that is sent next, in the same slot.
// Known issue: builder groups do not chain on each other's bundles.
#[test]
#[should_panic(expected = "with one home: false")]
fn a_bundle_spends_in_one_slot_what_another_groups_bundle_brings() {
    for has_one_home in [true, false] {
        let ((network, mut story), [alice, bob]) = (two_builder_groups(), [1, 2].map(Story::user));
        let payments = [(&alice, bob.address(), 100, true), (&bob, SHOP, 200, has_one_home)];
        story.wait_until_slot_age(100);
        let ids = payments.map(|(wallet, to, amount, is_first)| {
            let from = wallet.address();
            let steps = [Step::transfer(CASH, from, to, amount), Step::transfer(FEES, from, SHOP, 1)];
            let bundle = at_home(&network, is_first, || story.sign(wallet, 60, steps.to_vec()));
            story.send(&bundle).unwrap()
        });
        story.wait_until_slot_age(0);
        story.wait_until_slot_age(900);
        assert_eq!(story.tally(&ids), [("applied", 2)].into(), "with one home: {has_one_home}");
    }
}

// Known issue: a ledger that falls silent delays the other bundles of that slot.
#[test]
#[should_panic(expected = "beside a silent ledger: true")]
fn without_rounds_a_ledger_that_falls_silent_delays_no_bundle_that_does_not_touch_it() {
    beside_a_silent_ledger(0);
}

#[test]
fn a_ledger_that_falls_silent_delays_no_bundle_that_does_not_touch_it() {
    beside_a_silent_ledger(Story::ROUND_MS);
}

fn beside_a_silent_ledger(round_ms: u64) {
    for is_silent in [false, true] {
        let (mut story, bob) = (
            Story::start_with_rounds(0, Story::network(&THREE_LEDGERS), genesis(3, 100), round_ms),
            Story::user(2),
        );
        story.wait_until_slot_age(100);
        story.close_slot();
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
        let bundles = [purchase(&mut story, CASH, 1, 60), story.sign(&bob, 60, steps.into())];
        let [_, id] = bundles.map(|bundle| story.send(&bundle).unwrap());
        story.wait_until_slot_age(990);
        story.lose(move |_, from, _, _| is_silent && from.group == TICKETS);
        story.wait_until_slot_age(250);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "beside a silent ledger: {is_silent}");
    }
}

/// Three builder groups, and three ledgers whose limits and orders differ. Some limits are too small to be shared.
#[test]
fn all_builder_groups_land_all_their_bundles_whatever_the_limits_of_the_blocks() {
    crate::tell_all(0..3, |seed| {
        let (mut network, mut dice) = (Story::network(&THREE_LEDGERS), Dice(seed));
        network.builders.extend([1, 2].map(|number| Story::builder(number, 0)));
        let policies = [CASH, FEES, TICKETS].map(|ledger| {
            let block_size = BlockSize { parts: 1 + dice.below(7) as u32, ..BlockSize::default() };
            let order = if dice.below(2) == 0 { Order::Offered } else { Order::Reversed };
            (ledger, StandardPolicy { order, block_size, ..StandardPolicy::default() })
        });
        let mut story = Story::start_with_policies(seed, network, genesis(2, 1000), policies);
        let sale = |seat| purchase(&mut story, [CASH, FEES][dice.below(2) as usize], seat, 300);
        let sales: Vec<_> = (1..=30).map(sale).collect();
        let ids = story.send_all(&sales);
        for _ in 0..25 {
            story.wait_ms(5000);
            if story.tally(&ids) == [("applied", 30)].into() {
                return;
            }
        }
        panic!("{:?}", story.tally(&ids));
    });
}
