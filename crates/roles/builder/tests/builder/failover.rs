//! One election, on either side, or a ledger that is a little slow, costs a bundle no slot.

use crate::stage::{LEDGERS, Stage};

#[test]
fn a_ledger_that_is_electing_when_the_slot_begins_is_still_linked_in_it() {
    let [a, b, _] = LEDGERS;
    for (dies_at_ms, election_ms) in [(600, 450), (800, 400), (995, 300)] {
        let mut stage = Stage::start();
        stage.wait_until(dies_at_ms);
        stage.ledger(a).is_up = false;
        let unstaged = stage.save([a, b]).unwrap();
        stage.wait_until((dies_at_ms + election_ms) % 1000);
        stage.ledger(a).elect();
        assert!(stage.waits_ms(unstaged) < 100, "it died {dies_at_ms} ms into the slot");
    }
}

#[test]
fn a_ledger_that_stays_away_delays_other_bundles_in_one_slot_alone() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    stage.save([a, b]).unwrap();
    stage.wait_until(900);
    stage.ledger(a).is_up = false;
    for latest_ms in [400, 30, 30] {
        let id = stage.save([b, c]).unwrap();
        stage.wait_until(0);
        assert!(stage.waits_ms(id) < latest_ms);
        stage.wait_until(500);
    }
}

#[test]
fn a_slow_ledger_is_waited_for_as_long_as_that_gets_it_linked() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_without_rounds());
    // When it can be read, and by when the others' bundles and its own land, slot after slot.
    let slots = [
        (300, 330, true),
        (300, 330, true),
        (450, 400, false),
        (450, 230, false),
        (300, 230, false),
        (300, 330, true),
    ];
    for (cut_ms, latest_ms, is_linked) in slots {
        stage.ledger(a).cut_ms = cut_ms;
        let (own, other) = (stage.save([a, b]).unwrap(), stage.save([b, c]).unwrap());
        stage.wait_until(0);
        assert!(stage.waits_ms(other) < latest_ms);
        stage.wait_until(500);
        assert_eq!(!stage.is_pending(own), is_linked);
    }
}

/// As on slow disks. One ledger that is as slow is left out, as the test above shows.
#[test]
fn when_all_ledgers_are_slow_the_deadlines_follow_them() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    LEDGERS.into_iter().for_each(|it| (stage.ledger(it).cut_ms, stage.ledger(it).vote_ms) = (430, 800));
    for latest_ms in [2400, 1100, 1100] {
        let id = stage.save([a, b]).unwrap();
        assert!(stage.waits_ms(id) < latest_ms);
    }
}

#[test]
fn a_builder_leader_that_is_elected_after_the_slot_began_still_links_in_it() {
    let [a, b, _] = LEDGERS;
    for elected_at_ms in [0, 100, 280] {
        let mut stage = Stage::start();
        let id = stage.save([a, b]).unwrap();
        stage.wait_until(900);
        stage.freeze_ms(100 + elected_at_ms);
        stage.replace_builder();
        assert!(stage.waits_ms(id) < 100, "it was elected {elected_at_ms} ms into the slot");
    }
}

#[test]
fn a_new_builder_leader_sends_again_only_what_a_ledger_lacks() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(b).is_up = false;
    let id = stage.save([a, b]).unwrap();
    stage.wait_until(900);
    stage.ledger(b).elect();
    stage.freeze_ms(200);
    stage.replace_builder();
    assert!(stage.waits_ms(id) < 100);
    assert_eq!([a, b].map(|ledger| stage.ledger(ledger).checked), [1, 1]);
}

/// A ledger says that it has staged a bundle before its archives have that.
#[test]
fn a_bundle_that_a_recovered_ledger_has_forgotten_is_sent_again_after_one_veto() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let id = stage.save([a, b]).unwrap();
    stage.wait_until(900);
    assert!(stage.ledger(b).staged.remove(&id).is_some(), "the test needs a staged bundle");
    assert!(stage.waits_ms(id) < 1200);
    assert_eq!([a, b].map(|ledger| stage.ledger(ledger).checked), [1, 2]);
}
