//! Time passes in the middle of a turn, as it does on a busy machine.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use sb_protocol::Network;
use sb_replica::Operation;
use sb_service::Message;
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

fn stalling(network: Network, one_in: u64) -> Story {
    let mut story = Story::start(0, network, genesis(2, 100));
    story.stall_one_in(one_in);
    story
}

#[test]
fn a_replicas_status_can_be_read_after_a_turn_that_stalled_as_it_adjusted_its_clock() {
    let mut story = stalling(Story::network(&CASH_AND_TICKETS), 4);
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
    let mut story = stalling(Story::network(&CASH_AND_TICKETS), 10);
    let mut leaders = BTreeMap::new();
    while leaders.len() < 50 {
        if story.now_ms().is_multiple_of(300) {
            let leader = story.leader(CASH);
            story.operate(leader, Operation::HandOver(None));
        }
        story.wait_ms(1);
        let statuses = story.members(CASH).into_iter().filter_map(|id| story.replica(id));
        for status in statuses.filter(|status| status.leading) {
            assert_eq!(*leaders.entry(status.term).or_insert(status.id), status.id, "term {}", status.term);
        }
        assert!(story.now_ms() < 300_000, "the lead is handed over");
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
