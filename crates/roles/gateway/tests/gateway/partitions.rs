use sb_client::{
    ApiError,
    api::{GetHead, Ping, WaitForHeight, WaitForOutcome},
};
use sb_protocol::Refusal;

use crate::stage::*;

const ALL: &[u16] = &[0, 1, 2];
/// A client that moves on by then still has its single saved for a cut within 2 s.
const LETS_GO_MS: u64 = 500;

#[test]
fn calls_under_way_fail_soon_after_a_cut_and_later_ones_at_once() {
    // With one replica the gateway is on the minority's side of a partition.
    for cut_off in [ALL, &[0, 1]] {
        let mut stage = Stage::new();
        stage.cut_off(MONEY, cut_off);
        let wait = || WaitForOutcome { id: id_of(&payment(9)), timeout_ms: None };
        let height = || WaitForHeight { ledger: MONEY, height: 5 };
        for (send_error, within_ms) in [(ApiError::OutcomeUnknown, LETS_GO_MS), (ApiError::Unavailable, 0)] {
            let sent = stage.send([payment(1)], None);
            let calls = (stage.call(GetHead { ledger: MONEY }), stage.call(wait()), stage.call(height()));
            stage.pass(within_ms);
            assert_eq!(stage.items(&sent), [Err(send_error)]);
            assert_eq!(stage.answer(&calls.0), Some(Err(ApiError::Unavailable)));
            assert_eq!(stage.answer(&calls.1), Some(Err(ApiError::Unavailable)));
            assert_eq!(stage.answer(&calls.2), Some(Err(ApiError::Unavailable)));
        }

        stage.cut_off(MONEY, &[]);
        stage.pass(50);
        stage.all_asked(MONEY).iter().for_each(|asked| {
            assert!(!matches!(asked.request, sb_group::Request::Save { .. }), "what was given up stays so");
        });
        let sent = stage.send([payment(2)], None);
        let asked = stage.asked(MONEY);
        stage.judge(&asked, &Ok(PENDING));
        assert_eq!(stage.items(&sent), [Ok(id_of(&payment(2)))]);
    }
}

#[test]
fn a_gateway_that_reaches_a_majority_waits_through_their_election() {
    let mut stage = Stage::new();
    stage.cut_off(MONEY, &[0]);
    let sent = stage.send([payment(1)], None);
    stage.pass(1500);
    stage.elect(MONEY);
    stage.pass(50);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    assert_eq!(stage.items(&sent), [Ok(id_of(&payment(1)))]);
}

#[test]
fn a_group_whose_answers_are_all_late_may_be_silent_for_a_little_longer() {
    for (late_ms, silent_ms, is_given_up) in [(10, 500, true), (200, 500, false), (200, 700, true)] {
        let mut stage = Stage::new();
        stage.pass(500);
        let sent = stage.send([payment(1)], None);
        stage.relay_late_pong(MONEY, late_ms);
        stage.cut_off(MONEY, ALL);
        stage.pass(silent_ms);
        assert_eq!(stage.answer(&sent).is_some(), is_given_up, "{late_ms} ms late, {silent_ms} ms silent");
    }
}

#[test]
fn a_gateway_does_not_take_its_own_pause_for_a_cut() {
    let mut stage = Stage::new();
    let sent = stage.send([payment(1)], None);
    let asked = stage.asked(MONEY);
    stage.freeze_gateway(1000);
    stage.judge(&asked, &Ok(PENDING));
    assert_eq!(stage.items(&sent), [Ok(id_of(&payment(1)))]);
}

#[test]
fn a_ping_fails_and_subscribers_are_let_go_only_when_no_group_is_left() {
    let mut stage = Stage::new();
    let (waiting, _idle) = (stage.open_feed(1), stage.open_feed(2));
    stage.send([payment(1)], Some(1));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    for (group, is_last) in [(MONEY, false), (BUILDER, false), (TICKETS, true)] {
        stage.cut_off(group, ALL);
        stage.pass(LETS_GO_MS);
        let ping = stage.call(Ping {});
        assert_eq!(stage.answer(&ping).unwrap().err(), is_last.then_some(ApiError::Unavailable));
        assert_eq!(stage.gateway.stranded_feeds(), Vec::from_iter(is_last.then_some(waiting)));
    }
}

/// The search of the first cut is still on, so the second is noticed before the leaders count as missing.
#[test]
fn a_gateway_that_lets_its_subscribers_go_at_a_second_cut_fails_pings_from_that_moment() {
    let mut stage = Stage::new();
    stage.open_feed(1);
    stage.send([payment(1)], Some(1));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    for (cut_off, for_ms) in [(ALL, 300), (&[][..], 100), (ALL, 0)] {
        [MONEY, BUILDER, TICKETS].into_iter().for_each(|group| stage.cut_off(group, cut_off));
        stage.pass(for_ms);
    }
    let lets_go = (0..LETS_GO_MS).any(|_| {
        stage.pass(1);
        !stage.gateway.stranded_feeds().is_empty()
    });
    let ping = stage.call(Ping {});
    assert_eq!((lets_go, stage.answer(&ping)), (true, Some(Err(ApiError::Unavailable))));
}

#[test]
fn what_is_sent_for_a_group_that_is_lost_costs_its_sender_no_credit() {
    let mut stage = Stage::new();
    // Enough bad signatures to make it suspect, so that it depends on the suspects' allowance.
    stage.send((0..100).map(payment), None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Err(Refusal::BadSignature));
    stage.cut_off(MONEY, ALL);
    stage.pass(LETS_GO_MS);
    for _ in 0..10 {
        let sent = stage.send((0..1000).map(payment), None);
        stage.pass(2);
        assert!(stage.items(&sent).iter().all(|item| *item == Err(ApiError::Unavailable)));
    }
}
