//! Groups that have lost machines, and are being mended.

use sb_client::api::{GetStatus, SendBundle};
use sb_protocol::{NodeId, Status};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, TICKETS, buy_seats, genesis};

const HOUR_MS: i64 = 3_600_000;
const REPLICAS: [NodeId; 3] =
    [NodeId { group: CASH, number: 0 }, NodeId { group: CASH, number: 1 }, NodeId { group: CASH, number: 2 }];

fn start() -> Story {
    Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100))
}

#[track_caller]
fn assert_a_single_lands(story: &mut Story) {
    let alice = Story::user(1);
    let single = story.sign_payment(&alice, 60, &[CASH]);
    let id = story.send(&single).unwrap();
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

/// The third replica is removed, and its successor has yet to be started.
fn leave_two_voters(story: &mut Story) {
    story.kill(REPLICAS[2]);
    story.revise(|network| network.ledgers[0].members = vec![0, 1]);
    let leader = story.leader(CASH);
    assert!(story.operate(leader, Operation::RemoveMember(2)));
    story.wait_ms(1000);
}

#[test]
fn one_wrong_clock_of_two_does_not_stop_a_ledger_whoever_restarts_or_leads() {
    for (wrong, error_ms) in [(0, -HOUR_MS), (1, -HOUR_MS), (0, HOUR_MS), (1, HOUR_MS)] {
        for goes_wrong_first in [true, false] {
            let mut story = start();
            story.move_clock(REPLICAS[wrong], if goes_wrong_first { error_ms } else { 0 });
            story.wait_ms(25_000);
            leave_two_voters(&mut story);
            story.move_clock(REPLICAS[wrong], if goes_wrong_first { 0 } else { error_ms });
            story.wait_ms(25_000);
            assert_a_single_lands(&mut story);

            for &id in &REPLICAS[..2] {
                story.kill(id);
                story.boot(id);
                story.wait_ms(3000);
                story.make_leader(id);
                assert_a_single_lands(&mut story);
            }
        }
    }
}

#[test]
fn the_replica_to_override_is_not_a_deposed_leader_with_a_long_tail() {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.ledgers[0].members = (0..5).collect();
    let (mut story, [deposed, kept, _]) = (Story::start(0, network, genesis(2, 100)), REPLICAS);
    // Cut off from its followers, the leader logs singles that it can never commit. They reach nobody else.
    assert_eq!(story.leader(CASH), deposed);
    story.wait_until_slot_age(850);
    story.lose(move |_, from, to, message| match message {
        None => [from, to].contains(&deposed),
        Some(_) => to.group == CASH && to != deposed,
    });
    let alice = Story::user(1);
    for _ in 0..150 {
        let single = story.sign_payment(&alice, 60, &[CASH]);
        story.begin(0, SendBundle { bundle: single.into() });
        story.wait_ms(1);
    }
    story.wait_for("a commit without it", |story| {
        story.replica(kept).unwrap().commit_index > story.replica(deposed).unwrap().commit_index + 1
    });

    let members = story.members(CASH);
    members.iter().for_each(|&id| story.kill(id));
    members[2..].iter().for_each(|&id| story.wipe(id));
    story.heal();
    members.iter().for_each(|&id| story.boot(id));
    story.wait_ms(2000);

    let [deposed, kept] = [deposed, kept].map(|id| story.replica(id).unwrap());
    assert!(deposed.last_index > kept.last_index, "the story needs the longer log to be the worse");
    assert_eq!(deposed.stoppage.unwrap().survivor, Some(kept.id));
    assert!(deposed.sound_end < kept.sound_end, "`admin override` goes by this");
}

#[test]
fn one_slow_clock_of_two_does_not_stop_a_ledger_whose_replicas_restart_together() {
    let mut story = start();
    story.move_clock(REPLICAS[1], -HOUR_MS);
    story.wait_ms(25_000);
    leave_two_voters(&mut story);
    assert_a_single_lands(&mut story);

    REPLICAS[..2].iter().for_each(|&id| story.kill(id));
    REPLICAS[..2].iter().for_each(|&id| story.boot(id));
    story.wait_ms(35_000);
    assert_a_single_lands(&mut story);
}

#[test]
fn a_ledger_of_two_comes_back_from_the_future_once_both_clocks_are_right() {
    let mut story = start();
    leave_two_voters(&mut story);
    REPLICAS[..2].iter().for_each(|&id| story.move_clock(id, HOUR_MS));
    story.wait_ms(25_000);
    let alice = Story::user(1);
    let single = story.sign_payment(&alice, 60, &[CASH]);
    assert_eq!(story.send(&single), Err(sb_group::CLOCKS_DISAGREE.into()), "it must be in the future");

    story.move_clock(REPLICAS[0], -HOUR_MS);
    story.wait_ms(35_000);
    story.move_clock(REPLICAS[1], -HOUR_MS);
    story.wait_ms(30_000);
    assert_a_single_lands(&mut story);
}

/// With no ledger to vouch for them, the new replicas drop all that the leader sends until it has admitted them.
#[test]
fn a_survivor_that_is_cut_off_from_the_ledgers_grows_while_a_client_keeps_asking() {
    let mut story = start();
    let [survivor, lost @ ..] = [0, 1, 2].map(|number| NodeId { group: BUILDER, number });
    lost.into_iter().for_each(|id| story.kill(id));
    story.lose(|_, from, to, _| {
        from.group != to.group && [from, to].iter().all(|it| [BUILDER, CASH, TICKETS].contains(&it.group))
    });
    story.wait_ms(1000);
    story.begin_recovery(survivor);
    story.await_recovery(survivor);
    story.wait_ms(1000);
    let alice = Story::user(1);
    let sale = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 1));
    let id = story.send(&sale).unwrap();
    let keep_asking = |story: &mut Story, duration_ms: u64| {
        for _ in 0..duration_ms / 20 {
            story.begin(0, GetStatus { id });
            story.wait_ms(20);
        }
    };

    story.revise(|network| network.builders[0].members = vec![0, 3, 4]);
    keep_asking(&mut story, 100);
    for number in [3, 4] {
        assert!(story.operate(survivor, Operation::AddMember(number)));
        keep_asking(&mut story, 20);
    }
    keep_asking(&mut story, 1000);

    let members = story.replica(survivor).unwrap().members;
    assert_eq!(members.iter().filter(|member| member.voter).count(), 3, "{members:?}");
}
