//! Watches that are never answered, or that are refused or miscounted.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "gateway/stage.rs"]
mod stage;

use sb_client::{
    ApiError,
    api::{GetTraffic, MAX_ITEMS, WaitForHeight, WaitForOutcome, WatchOutcomes},
};
use sb_group::{NoStatus, Request, Response, Trouble};
use sb_protocol::{BundleId, Name, Status};
use stage::*;

/// Plays a leader for `time_ms`. `answer` says what it makes of the ids of each question.
fn lead(stage: &mut Stage, group: Name, time_ms: u64, answer: impl Fn(&[BundleId]) -> Response) {
    for _ in 0..time_ms / 10 {
        for asked in stage.all_asked(group) {
            let Request::Status { ids, .. } = &asked.request else { panic!("{:?}", asked.request) };
            stage.respond(&asked, answer(ids));
        }
        stage.pass(10);
    }
}

/// A builder group answers `None` for an id of a group that is being added, or that the gateway has missed.
#[test]
fn an_id_of_a_new_builder_group_does_not_keep_the_others_from_being_asked_for_again() {
    let (foreign, own) = (id_of(&purchase(1)), id_of(&purchase(2)));
    let statuses = |status| {
        move |ids: &[BundleId]| {
            Response::Statuses(
                ids.iter().map(|&id| (id != foreign).then_some(status).ok_or(NoStatus::NotItsHome)).collect(),
            )
        }
    };
    let mishaps: [fn(&mut Stage); 2] = [|stage| _ = stage.lose_notice(BUILDER), |stage| stage.elect(BUILDER)];
    for mishap in mishaps {
        let mut stage = Stage::new();
        let feed = stage.open_feed(5);
        stage.send([purchase(2)], Some(5));
        let asked = stage.asked(BUILDER);
        stage.judge(&asked, &Ok(PENDING));

        stage.origin = client(2, 2);
        stage.open_feed(6);
        stage.call(WatchOutcomes { subscription: 6, ids: vec![foreign] });
        lead(&mut stage, BUILDER, 200, statuses(PENDING));

        mishap(&mut stage);
        lead(&mut stage, BUILDER, 60_000, statuses(APPLIED));
        assert_eq!(stage.told(), [(feed, own, APPLIED)], "it was applied a minute ago");
    }
}

/// A leader answers a whole question with *unavailable* if it cannot read the status of one of its ids.
#[test]
fn an_id_whose_history_cannot_be_read_holds_up_no_other_even_after_its_client_has_gone() {
    let (unreadable, own) = (id_of(&payment(1)), id_of(&payment(2)));
    let answer = |ids: &[BundleId]| match ids.contains(&unreadable) {
        true => Response::Trouble(Trouble::Unavailable),
        false => Response::Statuses(vec![Ok(APPLIED); ids.len()]),
    };
    let mut stage = Stage::new();
    let wait = stage.call(WaitForOutcome { id: unreadable, timeout_ms: Some(100) });
    lead(&mut stage, MONEY, 1_000, answer);
    assert_eq!(stage.answer(&wait), Some(Err(ApiError::Unavailable)));
    assert_eq!(stage.watched(), 0);

    stage.origin = client(2, 2);
    let feed = stage.open_feed(5);
    stage.call(WatchOutcomes { subscription: 5, ids: vec![own] });
    lead(&mut stage, MONEY, 60_000, answer);
    assert_eq!(stage.told(), [(feed, own, APPLIED)], "it was applied a minute ago");
}

#[test]
fn an_id_that_cannot_be_told_is_asked_for_once_a_round_however_often_it_is_watched_anew() {
    let (mut stage, foreign) = (Stage::new(), id_of(&purchase(1)));
    for _ in 0..20 {
        stage.call(WaitForOutcome { id: foreign, timeout_ms: Some(0) });
        stage.pass(1);
        stage.call(WaitForOutcome { id: foreign, timeout_ms: Some(100) });
        for _ in 0..10 {
            let mut watches = 0;
            for asked in stage.all_asked(BUILDER) {
                let Request::Status { ids, watch } = &asked.request else { panic!("{:?}", asked.request) };
                watches += if *watch { ids.len() } else { 0 };
                stage.respond(&asked, Response::Statuses(vec![Err(NoStatus::NotItsHome); ids.len()]));
            }
            assert!(watches <= 1, "one round asks for it {watches} times");
            stage.pass(10);
        }
    }
}

#[test]
fn a_flood_of_waits_from_24_addresses_leaves_room_for_a_subscription_to_500_ids() {
    let ids: Vec<_> = (0..MAX_ITEMS as u64).map(|salt| id_of(&payment(salt))).collect();
    let mut stage = Stage::new();
    for host in 1..=24 {
        stage.origin = client(host.into(), host);
        let mut at_once = MAX_ITEMS;
        for subscription in 0..256 {
            stage.open_feed(subscription);
            let call = stage.call(WatchOutcomes { subscription, ids: ids[..at_once].to_vec() });
            at_once /= if stage.answer(&call).unwrap().is_ok() { 1 } else { 2 };
        }
    }
    stage.origin = client(100, 100);
    stage.open_feed(1);
    let honest = stage.call(WatchOutcomes { subscription: 1, ids: ids[..500].to_vec() });
    assert_eq!(stage.answer(&honest), Some(Ok(())));
}

#[test]
fn a_subscriber_is_told_once_when_the_group_that_it_waits_for_is_lost_and_so_is_a_later_one() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let feed = stage.open_feed(1);
    stage.send([payment(1)], Some(1));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    stage.cut_off(MONEY, &[0, 1, 2]);
    stage.pass(1_900);
    assert_eq!(stage.untold, []);
    stage.pass(60_000);
    assert_eq!(stage.untold, [(feed, id, ApiError::Unavailable)]);

    let later = stage.open_feed(2);
    stage.call(WatchOutcomes { subscription: 2, ids: vec![id] });
    stage.pass(3_000);
    assert!(stage.untold.contains(&(later, id, ApiError::Unavailable)));
    assert_eq!((stage.watched(), stage.gateway.stranded_feeds()), (1, vec![]));
}

/// Two replicas of three answer that they do not lead. The leader may be one that this gateway has never heard of.
#[test]
fn a_subscriber_is_told_when_a_group_answers_and_no_leader_is_heard() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let feed = stage.open_feed(1);
    stage.kill_leader(MONEY);
    stage.call(WatchOutcomes { subscription: 1, ids: vec![id] });
    let next_block = stage.call(WaitForHeight { ledger: MONEY, height: 5 });
    stage.pass(1_900);
    assert_eq!(
        (&stage.untold.clone()[..], stage.answer(&next_block)),
        (&[][..], None),
        "it may be an election"
    );
    stage.pass(700);
    assert_eq!(stage.untold, [(feed, id, ApiError::Unavailable)]);
    assert_eq!(stage.answer(&next_block), Some(Err(ApiError::Unavailable)));

    stage.elect(MONEY);
    stage.pass(200);
    let next_block = stage.call(WaitForHeight { ledger: MONEY, height: 5 });
    stage.seal(MONEY, 5);
    stage.pass(200);
    assert_eq!(stage.answer(&next_block), Some(Ok(5)));
}

/// The way to the leader carries pings, and loses the longer messages that ask for statuses.
#[test]
fn a_subscriber_is_told_when_the_leader_is_heard_and_its_questions_are_lost() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let feed = stage.open_feed(1);
    stage.call(WatchOutcomes { subscription: 1, ids: vec![id] });
    stage.pass(1_900);
    assert_eq!(stage.untold, []);
    stage.pass(60_000);
    assert_eq!(stage.untold, [(feed, id, ApiError::Unavailable)]);
    lead(&mut stage, MONEY, 1_000, |_| Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.told(), [(feed, id, APPLIED)]);
}

/// `sb_getStatus` gives the same errors, which send a client to another gateway.
#[test]
fn a_subscriber_is_told_when_a_leader_cannot_tell_its_id_and_hears_the_outcome_once_it_can() {
    let table = [
        (Response::Statuses(vec![Err(NoStatus::NotItsHome)]), ApiError::UnknownHome),
        (Response::Statuses(vec![Err(NoStatus::InDoubt)]), ApiError::InDoubt),
        (Response::Trouble(Trouble::Unavailable), ApiError::Unavailable),
    ];
    for (response, error) in table {
        let (mut stage, id) = (Stage::new(), id_of(&purchase(1)));
        let feed = stage.open_feed(1);
        stage.call(WatchOutcomes { subscription: 1, ids: vec![id] });
        lead(&mut stage, BUILDER, 10_000, |_| response.clone());
        assert_eq!(stage.untold, [(feed, id, error)]);
        lead(&mut stage, BUILDER, 1_000, |_| Response::Statuses(vec![Ok(APPLIED)]));
        assert_eq!(stage.told(), [(feed, id, APPLIED)]);
    }
}

#[test]
fn the_traffic_counts_only_bundles_that_were_sent_through_the_gateway_and_each_once() {
    let mut stage = Stage::new();
    for _ in 0..100 {
        stage.call(WaitForOutcome { id: id_of(&payment(1)), timeout_ms: None });
        lead(&mut stage, MONEY, 10, |ids| Response::Statuses(vec![Ok(Status::Applied { at: 7 }); ids.len()]));
    }
    let traffic = stage.call(GetTraffic {});
    assert_eq!(stage.answer(&traffic).unwrap().unwrap().applied, 0);
}
