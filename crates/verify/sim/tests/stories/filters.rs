//! An EVM ledger keeps the cursors of installed filters.

use alloy_primitives::{B256, U256};
use sb_client::eth::{EthMethod, EthReply};
use sb_eth::CursorMove;
use sb_protocol::{Network, action::kind::EVM};
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

const FILTER: B256 = B256::repeat_byte(1);

fn network() -> Network {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.ledgers.iter_mut().for_each(|it| it.kind = EVM);
    network
}

fn poll(from: u64, to: u64, token: u64) -> EthMethod {
    let wanted = CursorMove { from: U256::from(from), to: U256::from(to), token };
    EthMethod::MoveCursor { filter: FILTER, wanted }
}

fn number(reply: EthReply) -> u64 {
    let EthReply::Quantity(number) = reply else { panic!("{reply:?} is no number") };
    number.to()
}

fn ask(story: &mut Story, method: EthMethod) -> u64 {
    number(story.ask_eth(CASH, method).unwrap().unwrap())
}

fn cursor(story: &mut Story) -> u64 {
    ask(story, EthMethod::RaiseCursor { filter: FILTER, at_least: U256::ZERO })
}

#[test]
fn a_cursor_outlasts_the_restart_of_every_replica_from_its_log_or_its_checkpoint() {
    for quiet_ms in [0, 30_000] {
        let mut story = Story::found_with_tiny_files(0, network(), genesis(2, 100));
        story.wait_ms(3000);
        assert_eq!(ask(&mut story, poll(0, 7, 1)), 1);
        story.wait_ms(quiet_ms);
        let replicas = story.members(CASH);
        replicas.iter().for_each(|&id| story.kill(id));
        replicas.iter().for_each(|&id| story.boot(id));
        story.wait_ms(5000);
        assert_eq!(cursor(&mut story), 7);
    }
}

#[test]
fn of_polls_that_overlap_at_two_gateways_one_tells_however_often_each_asks() {
    let mut story = Story::start(0, network(), genesis(2, 100));
    let polls = [poll(0, 7, 1), poll(0, 7, 2)];
    let calls = [0, 1].map(|it| story.begin_eth_on(it, 0, CASH, polls[usize::from(it)].clone()));
    let may_tell = calls.map(|call| number(story.eth_answer(call).unwrap().unwrap()));
    assert_eq!(may_tell.iter().sum::<u64>(), 1);
    assert_eq!(polls.map(|it| ask(&mut story, it)), may_tell);
    assert_eq!((ask(&mut story, poll(0, 9, 3)), cursor(&mut story)), (0, 7));
}

#[test]
fn a_poll_that_two_others_have_overtaken_tells_nothing() {
    let mut story = Story::start(0, network(), genesis(2, 100));
    assert_eq!([poll(0, 7, 1), poll(7, 8, 2)].map(|it| ask(&mut story, it)), [1, 1]);
    assert_eq!(ask(&mut story, poll(0, 7, 3)), 0, "it repeats what another poll has told");
    assert_eq!(ask(&mut story, poll(0, 7, 1)), 1, "the one that came first may ask again");
}

#[test]
fn a_cursor_that_restarted_followers_lack_does_not_blame_the_leaders_memory() {
    let mut story = Story::start_unswitched(0, network(), genesis(2, 100));
    assert_eq!(ask(&mut story, EthMethod::RaiseCursor { filter: FILTER, at_least: U256::from(7) }), 7);
    let leader = story.leader(CASH);
    for follower in story.members(CASH).into_iter().filter(|&id| id != leader) {
        story.kill(follower);
        story.boot(follower);
        story.wait_ms(5000);
    }
    assert_eq!((cursor(&mut story), story.leader(CASH)), (7, leader));
}
