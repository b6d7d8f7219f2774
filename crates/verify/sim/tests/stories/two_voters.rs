//! A group that is between the removal of a replica and the start of its successor.

use sb_group::Message;
use sb_protocol::{Name, NodeId, Status};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, genesis};

/// Returns the story, and the two voters that are left.
fn leave_two_voters() -> (Story, [NodeId; 2]) {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    story.kill(NodeId { group: CASH, number: 2 });
    story.revise(|network| network.ledgers[0].members = vec![0, 1]);
    let leader = story.leader(CASH);
    assert!(story.operate(leader, Operation::RemoveMember(2)));
    story.wait_ms(3000);
    (story, [0, 1].map(|number| NodeId { group: CASH, number }))
}

#[test]
fn one_clock_of_two_that_is_set_by_a_second_or_so_does_not_stop_a_ledgers_bundles() {
    // The two have never agreed to the millisecond.
    for apart_ms in [20, -20] {
        for (wrong, error_ms) in [(0, 700), (0, -700), (1, 700), (1, -700), (0, 1500), (0, -1500)] {
            let (mut story, replicas) = leave_two_voters();
            story.move_clock(replicas[1], apart_ms);
            story.wait_ms(3000);
            story.move_clock(replicas[wrong], error_ms);
            story.wait_ms(60_000);

            let alice = Story::user(1);
            let sale = story.sign(&alice, 30, crate::buy_seats(alice.address(), CASH, 1, 1));
            let id = story.send(&sale).unwrap();
            story.wait_ms(45_000);
            let end = story.status(id);
            assert!(matches!(end, Status::Applied { .. }), "clock {wrong} is {error_ms} ms off: {end:?}");
        }
    }
}

#[test]
fn one_slow_clock_of_two_does_not_stop_a_ledger_after_an_outage_of_over_half_its_error() {
    let (mut story, replicas) = leave_two_voters();

    // Both are off for 40 s. One boots with its clock a minute slow, which is before the time in its own log.
    replicas.iter().for_each(|&id| story.kill(id));
    story.wait_ms(40_000);
    story.move_clock(replicas[1], -60_000);
    replicas.iter().for_each(|&id| story.boot(id));
    story.wait_ms(60_000);

    let alice = Story::user(1);
    let sale = story.sign(&alice, 30, crate::buy_seats(alice.address(), CASH, 1, 1));
    let single = story.sign_payment(&alice, 600, &[CASH]);
    let sent = [sale, single].map(|bundle| story.send(&bundle));
    story.wait_ms(45_000);
    let ends = sent.map(|sent| sent.map(|id| story.status(id)));
    assert!(ends.iter().all(|end| matches!(end, Ok(Status::Applied { .. }))), "{ends:?}");
}

fn a_sale_lands(story: &mut Story) -> bool {
    let alice = Story::user(1);
    let sale = story.sign(&alice, 5, crate::buy_seats(alice.address(), CASH, 1, 1));
    let id = story.send(&sale).unwrap();
    story.wait_ms(3000);
    matches!(story.status(id), Status::Applied { .. })
}

#[test]
fn one_slow_clock_of_two_does_not_stop_a_ledger_after_an_outage_of_more_than_its_error() {
    let (mut story, replicas) = leave_two_voters();
    replicas.iter().for_each(|&id| story.kill(id));
    story.wait_ms(40_000);
    story.move_clock(replicas[1], -20_000);
    replicas.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    assert!(a_sale_lands(&mut story));
}

/// One clock drifts by a second, while the gateways' are `gateways_off_ms` off.
fn assert_a_sale_lands_after_a_drift(gateways_off_ms: i64) {
    for (wrong, step_ms) in [(0, 20), (0, -20), (1, 20), (1, -20)] {
        let (mut story, replicas) = leave_two_voters();
        story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, gateways_off_ms));
        for _ in 0..50 {
            story.move_clock(replicas[wrong], step_ms);
            story.wait_ms(500);
        }
        assert!(a_sale_lands(&mut story), "clock {wrong} drifts by {step_ms} ms at a time");
    }
}

#[test]
fn one_clock_of_two_that_drifts_away_does_not_stop_a_ledgers_bundles() {
    assert_a_sale_lands_after_a_drift(0);
}

/// The archives side with the builder group.
#[test]
fn one_clock_of_two_that_drifts_away_does_not_stop_a_ledger_whose_witnesses_disagree() {
    assert_a_sale_lands_after_a_drift(5000);
}

#[test]
fn two_voters_keep_their_time_when_one_clock_and_the_gateways_go_wrong() {
    let (mut story, replicas) = leave_two_voters();
    for id in story.members(NodeId::GATEWAYS).into_iter().chain([replicas[0]]) {
        story.move_clock(id, 5000);
    }
    story.wait_ms(30_000);
    assert!(a_sale_lands(&mut story));
}

#[test]
fn one_wrong_clock_of_two_does_not_stop_a_ledger_that_hears_the_builders_time_and_no_gateways() {
    for (wrong, error_ms) in [(0, -20_000), (1, -20_000), (0, 20_000), (1, 20_000)] {
        let (mut story, replicas) = leave_two_voters();
        story.lose(|_, from, to, message| {
            from.is_gateway() && to.group == CASH && matches!(message, Some(Message::Time { .. }))
        });
        replicas.iter().for_each(|&id| story.kill(id));
        story.wait_ms(40_000);
        story.move_clock(replicas[wrong], error_ms);
        replicas.iter().for_each(|&id| story.boot(id));
        story.wait_ms(5000);
        assert!(a_sale_lands(&mut story), "clock {wrong} is {error_ms} ms off");
    }
}

/// Moves the clocks of `builder` a minute ahead, and restarts the two voters with the clock of one as far ahead.
fn restart_beside_a_fast_builder(story: &mut Story, builder: Name, [fast, right]: [NodeId; 2]) {
    story.members(builder).into_iter().for_each(|id| story.move_clock(id, 60_000));
    story.wait_ms(25_000);
    [fast, right].into_iter().for_each(|id| story.kill(id));
    story.move_clock(fast, 60_000);
    [fast, right].into_iter().for_each(|id| story.boot(id));
    story.wait_ms(5000);
}

/// A builder group that lies about the time looks the same to the ledger.
#[test]
fn one_fast_clock_of_two_is_not_chosen_on_the_word_of_one_builder_group_of_two() {
    for fast in [0, 1] {
        let (mut story, replicas) = leave_two_voters();
        let added = Story::builder(1, u32::MAX);
        story.revise(|network| network.builders.push(added.clone()));
        story.leader(added.name);
        restart_beside_a_fast_builder(&mut story, added.name, [replicas[fast], replicas[1 - fast]]);
        assert!(a_sale_lands(&mut story), "it keeps to the fast clock {fast}");
    }
}

/// The archives side with the gateways.
#[test]
fn one_fast_clock_of_two_does_not_stop_a_ledger_whose_only_builder_group_is_as_fast() {
    let (mut story, replicas) = leave_two_voters();
    restart_beside_a_fast_builder(&mut story, BUILDER, replicas);
    let alice = Story::user(1);
    let single = story.sign_payment(&alice, 30, &[CASH]);
    let error = story.send(&single).err();
    assert!(error.is_none(), "it keeps to the fast clock: {error:?}");
}

/// It still hears its archives.
#[test]
fn one_slow_clock_of_two_does_not_stop_a_ledger_that_hears_no_witness() {
    let (mut story, replicas) = leave_two_voters();
    story.lose(|_, _, to, message| to.group == CASH && matches!(message, Some(Message::Time { .. })));
    replicas.iter().for_each(|&id| story.kill(id));
    story.wait_ms(40_000);
    story.move_clock(replicas[1], -20_000);
    replicas.iter().for_each(|&id| story.boot(id));
    story.wait_ms(30_000);
    assert!(a_sale_lands(&mut story), "it keeps to the slow clock");
}

#[test]
fn one_slow_clock_of_two_does_not_stop_a_ledger_that_hears_one_builder_group_of_two() {
    let (mut story, replicas) = leave_two_voters();
    let added = Story::builder(1, u32::MAX);
    story.revise(|network| network.builders.push(added.clone()));
    story.leader(added.name);
    story.members(added.name).into_iter().chain(replicas).for_each(|id| story.kill(id));
    story.wait_ms(40_000);
    story.move_clock(replicas[1], -20_000);
    replicas.iter().for_each(|&id| story.boot(id));
    story.wait_ms(8000);
    assert!(a_sale_lands(&mut story), "it keeps to the slow clock");
}

// Known issue: two voters take the clock that most others bear out, even if it is wrong.
// They see what they would see if the other clock and the gateways were a minute slow.
#[test]
#[should_panic(expected = "it keeps to the fast clock: Some(Refused(Overloaded")]
fn one_fast_clock_of_two_does_not_stop_a_ledger_whose_builder_group_and_archives_are_as_fast() {
    let (mut story, replicas) = leave_two_voters();
    story.members(Story::ARCHIVES).into_iter().for_each(|id| story.move_clock(id, 60_000));
    restart_beside_a_fast_builder(&mut story, BUILDER, replicas);
    let single = story.sign_payment(&Story::user(1), 30, &[CASH]);
    let error = story.send(&single).err();
    assert!(error.is_none(), "it keeps to the fast clock: {error:?}");
}
