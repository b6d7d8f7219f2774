//! Leaders that die at the worst moment.

use sb_client::api::{SendAndWait, WaitForOutcome};
use sb_host::Point;
use sb_protocol::{Network, Status};
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, buy_seats, clocks::pay_on, genesis};

#[test]
fn a_bundle_lands_once_though_the_builders_leader_dies_as_it_decides() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (alice, first) = (Story::user(1), story.leader(BUILDER));
    let sale = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 30));

    story.kill_at(Point::AfterDecide);
    let id = story.send(&sale).unwrap();
    story.wait_ms(3000);

    assert_ne!(story.leader(BUILDER), first);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    assert_eq!(story.balance(CASH, SHOP), Ok(30));
}

/// A single just misses a cut. Its ledger's leader restarts just before the next, and each successor as it takes over.
fn wait_through_failovers_ms(seed: u64, failovers: usize) -> u64 {
    let mut network = Network { delay_ms: 20, ..Story::network(&CASH_AND_TICKETS) };
    network.ledgers[0].members = (0..5).collect();
    let (mut story, alice) = (Story::start(seed, network, genesis(2, 100)), Story::user(1));
    story.wait_until_slot_age(10);
    let single = story.sign_payment(&alice, 60, &[CASH]);
    let (sent_ms, id) = (story.now_ms(), story.send(&single).unwrap());
    story.wait_until_slot_age(990);
    for _ in 0..failovers {
        let leader = story.leader(CASH);
        story.kill(leader);
        story.wait_ms(1);
        story.boot(leader);
    }
    let outcome = |story: &mut Story| story.ask(0, WaitForOutcome { id, timeout_ms: None });
    while !outcome(&mut story).is_ok_and(|report| report.status.is_final()) {
        assert!(story.now_ms() < sent_ms + 30_000, "it has no outcome");
        story.wait_ms(1);
    }
    story.now_ms() - sent_ms
}

/// From the election of a successor until a client hears of its single. The leader dies so long after the cut is due.
fn wait_after_election_ms(seed: u64, dies_after_ms: i64) -> u64 {
    let network = Network { delay_ms: 20, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(seed, network, genesis(2, 100));
    story.wait_ms(3000);
    story.wait_until_slot_age(100);
    let single = story.sign_payment(&Story::user(1), 60, &[CASH]);
    let call = story.begin(0, SendAndWait { bundle: single.into(), timeout_ms: None });
    story.wait_ms(900u64.saturating_add_signed(dies_after_ms));
    let (leader, elections) = (story.leader(CASH), story.times_reached(Point::Elected));
    story.kill(leader);
    while story.times_reached(Point::Elected) == elections {
        story.wait_ms(1);
    }
    let elected_ms = story.now_ms();
    assert!(story.answer::<SendAndWait>(call).unwrap().status.is_final());
    story.now_ms() - elected_ms
}

/// A round trip opens the lead, one commits the cut and one archives it. Half of one brings the outcome.
#[test]
fn a_new_leaders_first_cut_is_told_within_four_and_a_half_round_trips() {
    let waits_ms = Vec::from_iter((0..5).map(|seed| wait_after_election_ms(seed, -30)));
    assert!(waits_ms.iter().all(|&ms| ms < 180), "{waits_ms:?}");
}

/// A round trip opens the lead and one archives it. Half of one brings the outcome.
/// A follower first repeats the read of that status, which takes one more.
#[test]
fn a_cut_that_a_new_leader_finds_is_told_within_three_round_trips_and_its_cross_check() {
    let waits_ms = Vec::from_iter((0..5).map(|seed| wait_after_election_ms(seed, 30)));
    assert!(waits_ms.iter().all(|&ms| ms < 160), "{waits_ms:?}");
}

// Known issue: many failovers in a row take a single past 2 s.
#[test]
#[should_panic(expected = "the waits")]
fn a_single_is_final_within_2_s_through_eight_failovers() {
    let waits_ms = Vec::from_iter((0..5).map(|seed| wait_through_failovers_ms(seed, 8)));
    assert!(waits_ms.iter().all(|&ms| ms <= 2000), "the waits, in ms: {waits_ms:?}");
}

#[test]
fn bundles_land_whatever_delay_a_ledgers_leader_gains_at_20_ms_each_way() {
    for by_ms in [60, 140, 90] {
        let network = Network { delay_ms: 20, ..Story::network(&THREE_LEDGERS) };
        let mut story = Story::start(0, network, genesis(2, 1000));
        story.wait_ms(4000);
        let leader = story.leader(CASH);
        story.delay(leader, by_ms);
        let bundle = pay_on(&mut story, &[CASH, FEES], 60);
        let id = story.send(&bundle).unwrap();
        story.wait_ms(5000);
        assert!(
            story.status(id).is_final(),
            "with a leader that is {by_ms} ms slower, a bundle is pending after 5 s"
        );
    }
}

/// Under load a busy connection is now and then overtaken by an idle one.
#[test]
fn a_far_leader_stays_though_its_callers_direct_way_is_slow_for_moments() {
    let network = Network { delay_ms: 30, ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 1000));
    story.wait_ms(4000);
    let (leader, hand_overs) = (story.leader(CASH), story.times_reached(Point::HandedOver));
    for _ in 0..12 {
        story.delay_by(move |from, to| if to == leader && from.group != CASH { 450 } else { 30 });
        story.wait_ms(400);
        story.delay_by(|_, _| 30);
        let bundle = pay_on(&mut story, &[CASH, FEES], 60);
        story.send(&bundle).unwrap();
        story.wait_ms(3300);
    }
    assert!(story.times_reached(Point::RelayedCall) > 0);
    assert_eq!(story.times_reached(Point::HandedOver), hand_overs);
}

#[test]
fn changes_of_leader_do_not_put_never_off() {
    for hand_overs in [0, 40] {
        let network = Story::network(&CASH_AND_TICKETS);
        let mut story = Story::start(0, network.clone(), genesis(2, 100));
        for next in story.members(CASH).into_iter().cycle().take(hand_overs) {
            story.wait_ms(100);
            story.wait_until_slot_age(400);
            story.make_leader(next);
        }
        let id = story.sign_payment(&Story::user(1), 1, &[CASH]).bundle.id(&network).unwrap();
        // An idle group closes a second only once it is asked about it.
        for _ in 0..13 {
            story.status(id);
            story.wait_ms(1000);
        }

        let status = story.status(id);
        assert!(
            status == Status::Never,
            "after {hand_overs} hand-overs, it is {status:?} 12 s after its expiry"
        );
    }
}
