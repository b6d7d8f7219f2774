//! What is late on a full line is not sent again, so the line drains and those behind it catch up.

use std::collections::BTreeMap;

use sb_client::api::SendBundles;
use sb_protocol::Name;
use sb_sim::Story;

use crate::{CASH, FEES, THREE_LEDGERS, genesis, narrow_links::fill_log, unprotected::start};

#[test]
fn a_restarted_replica_is_sent_little_more_than_it_lacks() {
    let mut story = start(0);
    let leader = story.leader(CASH);
    let follower = story.members(CASH).into_iter().find(|&it| it != leader).unwrap();
    story.kill(follower);
    let log_bytes = |story: &Story| story.replica(leader).unwrap().log_bytes;
    let before = log_bytes(&story);
    fill_log(&mut story);
    let (lacking_bytes, index) = (log_bytes(&story) - before, story.replica(leader).unwrap().commit_index);

    story.put_behind_line(&[follower], 500);
    story.boot(follower);
    story.wait_ms(3 * lacking_bytes / 500);

    let [sent_bytes, _] = story.line_bytes();
    assert!(sent_bytes < 3 * lacking_bytes, "it lacked {lacking_bytes} bytes, and was sent {sent_bytes}");
    assert!(story.replica(follower).unwrap().commit_index >= index);
}

/// Sends 400 bundles a second.
fn keep_busy(story: &mut Story, seconds: u64) {
    for turn in 0..20 * seconds {
        let bundles =
            (0..20).map(|_| story.sign_payment(&Story::user(1), 60, &[CASH, FEES]).into()).collect();
        story.begin(turn as u16 % 2, SendBundles { bundles, notify: None });
        story.wait_ms(50);
    }
}

#[track_caller]
fn assert_lands_in_time(story: &mut Story, ledgers: &[Name]) {
    let (signed, began_ms) = (story.sign_payment(&Story::user(2), 60, ledgers), story.now_ms());
    let ids = story.send_all(&[signed]);
    keep_busy(story, 1);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 1)]), "it has not landed in time");
    assert!(story.now_ms() < began_ms + 2000, "it has not landed in time");
}

/// Its line carries so many `times` what it needs between two checkpoints.
fn assert_recovers_from_a_pause(seed: u64, times: u64) {
    let mut story = Story::start(seed, Story::network(&THREE_LEDGERS), genesis(3, 1_000_000));
    let ledger = story.members(FEES);
    story.put_behind_line(&ledger, 1 << 20);
    keep_busy(&mut story, 2);
    let needed_bytes_per_ms = story.line_bytes().into_iter().max().unwrap() / 2000;
    story.put_behind_line(&ledger, times * needed_bytes_per_ms);
    assert_lands_in_time(&mut story, &[CASH, FEES]);

    ledger.iter().for_each(|&id| story.freeze(id, true));
    keep_busy(&mut story, 8);
    ledger.iter().for_each(|&id| story.freeze(id, false));
    keep_busy(&mut story, 12);

    assert_lands_in_time(&mut story, &[FEES]);
    assert_lands_in_time(&mut story, &[CASH, FEES]);
}

#[test]
fn a_ledger_whose_line_has_five_times_its_need_recovers_from_a_pause() {
    (0..2).for_each(|seed| assert_recovers_from_a_pause(seed, 5));
}

// Known issue 834: the gateways' tails and the archives' checkpoints take all that such a line has to spare.
#[test]
#[should_panic(expected = "it has not landed in time")]
fn a_ledger_whose_line_has_twice_its_need_recovers_from_a_pause() {
    assert_recovers_from_a_pause(0, 2);
}
