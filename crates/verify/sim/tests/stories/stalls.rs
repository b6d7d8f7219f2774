//! Time passes in the middle of a turn, as it does on a busy machine.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use sb_group::Message;
use sb_host::Point;
use sb_protocol::{Network, Status};
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

#[test]
fn a_replicas_status_can_be_read_after_a_turn_that_stalled_as_it_adjusted_its_clock() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    story.stall_one_in(4);
    for _ in 0..20_000 {
        story.wait_ms(1);
        for id in story.members(CASH) {
            let status = story.replica(id).expect("it runs");
            assert!(status.group_ahead_of_wall_ms.abs() < 100, "{status:?}");
        }
    }
}

#[test]
fn a_deposed_leader_never_says_that_it_leads_its_successors_term() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let deposed = story.leader(CASH);
    let term = story.replica(deposed).expect("it runs").term;
    story.stall_for(deposed, 1, 2000);
    story.wait_ms(1999);
    assert_ne!(story.leader(CASH), deposed);

    // It now takes a while over the messages that have piled up, and only then acts on them.
    story.stall_one_in(10);
    story.wait_for("it to step down", |story| {
        let status = story.replica(deposed).expect("it runs");
        assert!(!status.leading || status.term == term, "it says that it leads term {}", status.term);
        !status.leading
    });
}

#[test]
fn a_leader_keeps_its_lead_while_the_only_follower_that_is_left_stalls() {
    for stall_ms in [350, 600, 1200] {
        let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
        let (leader, mut followers) = (story.leader(CASH), story.members(CASH));
        followers.retain(|&id| id != leader);
        story.kill(followers[0]);
        story.wait_ms(2000);
        let elections = story.times_reached(Point::Elected);

        story.pause(followers[1], stall_ms);
        story.wait_ms(stall_ms + 100);
        let single = story.sign_payment(&Story::user(1), 60, &[CASH]);
        let id = story.send(&single).unwrap();
        story.wait_ms(1100);

        assert!(matches!(story.status(id), Status::Applied { .. }));
        assert_eq!((story.leader(CASH), story.times_reached(Point::Elected)), (leader, elections));
    }
}

#[test]
fn a_leaders_time_never_falls_while_all_clocks_are_right() {
    let ledgers = [0, 1, 2, 3].map(|number| (CASH_AND_TICKETS[0].0, number));
    let network = Network { gateways: (0..8).collect(), ..Story::network(&ledgers) };
    let mut story = Story::start(0, network, Story::genesis(2, 100));
    story.stall_one_in(20);
    let latest_ms = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = latest_ms.clone();
    story.lose(move |_, from, _, message| {
        if let Some(Message::Pong { term, pulse, .. }) = message
            && let Some(before_ms) = seen.borrow_mut().insert((from, *term), pulse.time_ms)
        {
            assert!(before_ms <= pulse.time_ms, "{from} went from {before_ms} to {}", pulse.time_ms);
        }
        false
    });
    story.wait_ms(120_000);
    assert!(latest_ms.borrow().len() >= ledgers.len());
}

#[test]
fn a_replica_that_stalls_as_it_starts_has_the_right_time() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let replicas = story.members(CASH);
    // Enough starts for a stall to fall between each two of the first calls.
    for _ in 0..50 {
        for &id in &replicas {
            story.kill(id);
            story.stall_for(id, 5, 1500);
            story.boot(id);
        }
        story.wait_ms(2500);
        for status in replicas.iter().filter_map(|&id| story.replica(id)) {
            let ahead_ms = status.clock_ahead_of_group_ms + status.group_ahead_of_wall_ms;
            assert!(
                ahead_ms.abs() < 100,
                "the time of {} is {ahead_ms} ms ahead of its wall clock",
                status.id
            );
        }
    }
}
