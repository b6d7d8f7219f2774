//! What is late on a full line is not sent again, so the line drains and those behind it catch up.

use std::collections::BTreeMap;

use sb_client::api::SendBundles;
use sb_protocol::{Name, NodeId};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, THREE_LEDGERS, genesis, narrow_links::fill_log, unprotected::start};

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
    send_bundles(story, 20, seconds);
}

/// Sends a `batch` every 50 ms.
fn send_bundles(story: &mut Story, batch: usize, seconds: u64) {
    for turn in 0..20 * seconds {
        let bundles =
            (0..batch).map(|_| story.sign_payment(&Story::user(1), 60, &[CASH, FEES]).into()).collect();
        story.begin(turn as u16 % 2, SendBundles { bundles, notify: None });
        story.wait_ms(50);
    }
}

#[track_caller]
fn assert_lands_in_time(story: &mut Story, ledgers: &[Name]) {
    let (signed, began_ms) = (story.sign_payment(&Story::user(2), 60, ledgers), story.now_ms());
    let ids = story.send_all(&[signed]);
    // Without rounds, a bundle first waits for its slot.
    let seconds = if story.has_rounds() || ledgers.len() == 1 { 1 } else { 2 };
    keep_busy(story, seconds);
    assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 1)]), "it has not landed in time");
    assert!(story.now_ms() < began_ms + 1000 * (seconds + 1), "it has not landed in time");
}

/// Its line carries so many `times` what it needs between two checkpoints.
fn assert_recovers_from_a_pause(seed: u64, times: u64, has_rounds: bool) {
    let start = if has_rounds { Story::start } else { Story::start_without_rounds };
    let mut story = start(seed, Story::network(&THREE_LEDGERS), genesis(3, 1_000_000));
    let ledger = story.members(FEES);
    if !story.has_rounds() {
        // Bundles then reach a ledger's log a slot late, so the first second would count as idle.
        keep_busy(&mut story, 1);
    }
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
    (0..2).for_each(|seed| assert_recovers_from_a_pause(seed, 5, true));
    assert_recovers_from_a_pause(0, 5, false);
}

#[test]
fn a_ledger_whose_line_has_twice_its_need_recovers_from_a_pause() {
    (0..4).for_each(|seed| assert_recovers_from_a_pause(seed, 2, true));
}

/// Known issue 950.
#[test]
#[should_panic(expected = "it has not landed in time")]
fn without_rounds_a_ledger_whose_line_has_twice_its_need_recovers_from_a_pause() {
    assert_recovers_from_a_pause(0, 2, false);
}

/// Its replicas and its archive lack a minute of each log, and the archive two checkpoints of each group.
#[test]
fn a_site_that_was_down_for_a_minute_catches_up_on_twice_its_need_and_holds_up_no_single() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(3, 1_000_000));
    let groups = [CASH, FEES, BUILDER];
    groups.into_iter().for_each(|group| story.make_leader(NodeId { group, number: 0 }));
    let archive = story.archives()[2];
    let site = Vec::from_iter(groups.map(|group| NodeId { group, number: 2 }).into_iter().chain([archive]));
    let keep_busy = |story: &mut Story, seconds| send_bundles(story, 5, seconds);
    story.put_behind_line(&site, 1 << 20);
    keep_busy(&mut story, 30);
    story.put_behind_line(&site, 2 * story.line_bytes()[0] / 30_000);

    site.iter().for_each(|&id| story.kill(id));
    keep_busy(&mut story, 60);
    site.iter().for_each(|&id| story.boot(id));
    for _ in 0..60 {
        let single = story.sign_payment(&Story::user(2), 60, &[FEES]);
        let ids = story.send_all(&[single]);
        keep_busy(&mut story, 1);
        assert_eq!(story.tally(&ids), BTreeMap::from([("applied", 1)]));
    }

    let indexes = groups.map(|group| story.replica(NodeId { group, number: 0 }).unwrap().commit_index);
    keep_busy(&mut story, 1);
    for (group, index) in groups.into_iter().zip(indexes) {
        assert!(story.replica(NodeId { group, number: 2 }).unwrap().commit_index >= index, "{group}");
        let held = &story.archive(archive).unwrap().groups[&group];
        assert!(held.is_serving && held.end >= Some(index), "{group}: {held:?}");
    }
}
