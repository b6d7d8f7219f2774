use std::collections::BTreeSet;

use sb_client::{
    ApiError, Report,
    api::{GetTraffic, SendAndWait, Traffic, WaitForHeight, WaitForOutcome, WatchOutcomes},
};
use sb_gateway::FeedId;
use sb_group::{Message, Request, Response, Trouble};
use sb_host::{Bytes, Channel, Host, Job, Lane, MemoryHost, Point, Process};
use sb_protocol::{BundleId, Departure, NodeId, Refusal, Status, WaitingFor, wire};

use crate::stage::*;

/// A stage with one saved payment, whose outcome a subscription waits for.
fn watching() -> (Stage, FeedId, BundleId) {
    let mut stage = Stage::new();
    let feed = stage.open_feed(5);
    save(&mut stage, PENDING);
    (stage, feed, id_of(&payment(1)))
}

fn save(stage: &mut Stage, status: Status) {
    stage.pass_batch_gap();
    stage.send([payment(1)], Some(5));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(status));
}

fn asked_to_watch(stage: &mut Stage, id: BundleId) -> Asked {
    let asked = stage.asked(MONEY);
    assert!(matches!(&asked.request, Request::Status { ids, watch: true } if *ids == [id]));
    asked
}

#[test]
fn an_outcome_is_told_once_however_often_it_was_sent_and_noticed() {
    let (mut stage, feed, id) = watching();
    save(&mut stage, PENDING);
    assert_eq!(stage.told(), []);
    stage.notify(MONEY, vec![(id, APPLIED)]);
    stage.notify(MONEY, vec![(id, APPLIED)]);
    assert_eq!(stage.told(), [(feed, id, APPLIED)]);
    assert_eq!(stage.watched(), 0);
}

fn send_and_wait(stage: &mut Stage, verdict: &Result<Status, Refusal>) -> Ticket<SendAndWait> {
    stage.pass_batch_gap();
    let call = stage.call(SendAndWait { bundle: payment(1).into(), timeout_ms: Some(1300) });
    let asked = stage.asked(MONEY);
    stage.judge(&asked, verdict);
    call
}

#[test]
fn one_call_sends_and_waits_and_asks_the_leader_nothing_more() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let call = send_and_wait(&mut stage, &Ok(PENDING));
    stage.pass(200);
    assert_eq!(stage.answer(&call), None);
    assert!(stage.all_asked(MONEY).is_empty());
    stage.notify(MONEY, vec![(id, APPLIED)]);
    assert_eq!(stage.answer(&call), Some(Ok(Report { id, status: APPLIED })));

    let again = send_and_wait(&mut stage, &Ok(APPLIED));
    assert_eq!(stage.answer(&again), Some(Ok(Report { id, status: APPLIED })));
    let refused = send_and_wait(&mut stage, &Err(Refusal::BadSignature));
    assert_eq!(stage.answer(&refused), Some(Err(Refusal::BadSignature.into())));
}

#[test]
fn a_call_that_has_saved_its_bundle_never_ends_in_an_error() {
    let mishaps: [fn(&mut Stage); 2] = [
        |stage| {
            stage.pass(600);
            let asked = stage.asked(MONEY);
            stage.respond(&asked, Response::Trouble(Trouble::Unavailable));
            stage.pass(800);
        },
        |stage| {
            stage.cut_off(MONEY, &[0, 1, 2]);
            stage.pass(450);
        },
    ];
    for mishap in mishaps {
        let mut stage = Stage::new();
        let call = send_and_wait(&mut stage, &Ok(PENDING));
        mishap(&mut stage);
        assert_eq!(stage.answer(&call), Some(Ok(Report { id: id_of(&payment(1)), status: PENDING })));
    }
}

#[test]
fn a_wait_that_must_make_way_ends_as_if_its_time_were_up() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let pending = Some(Ok(Report { id, status: PENDING }));
    let unsaved = stage.call(SendAndWait { bundle: payment(1).into(), timeout_ms: None });
    stage.hurry(&unsaved);
    assert_eq!(stage.answer(&unsaved), None, "it was not saved yet");
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    assert_eq!(stage.answer(&unsaved), pending);

    let saved = send_and_wait(&mut stage, &Ok(PENDING));
    stage.hurry(&saved);
    assert_eq!(stage.answer(&saved), pending);

    let wait = stage.call(WaitForOutcome { id, timeout_ms: None });
    stage.hurry(&wait);
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Statuses(vec![Ok(PENDING)]));
    assert_eq!(stage.answer(&wait), pending);

    let height = stage.call(WaitForHeight { ledger: MONEY, height: 9 });
    stage.hurry(&height);
    assert_eq!(stage.answer(&height), Some(Ok(0)));
}

#[test]
fn a_wait_is_counted_once_from_the_first_arrival_and_rounded_up() {
    let (mut stage, _, id) = watching();
    stage.pass(483);
    save(&mut stage, PENDING);
    stage.pass(500);
    stage.notify(MONEY, vec![(id, APPLIED)]);
    stage.notify(MONEY, vec![(id, APPLIED)]);
    let traffic = stage.call(GetTraffic {});
    let expected = Traffic { refused: 0, applied: 1, failed: 0, waits_ms: vec![(1024, 1)] };
    assert_eq!(stage.answer(&traffic), Some(Ok(expected)));
}

#[test]
fn a_bundle_that_was_final_when_sent_again_is_told_at_once() {
    let mut stage = Stage::new();
    let feed = stage.open_feed(5);
    save(&mut stage, APPLIED);
    assert_eq!(stage.told(), [(feed, id_of(&payment(1)), APPLIED)]);
}

#[test]
fn outcomes_are_asked_for_again_after_a_lost_notice_or_a_new_leader() {
    let mishaps: [fn(&mut Stage); 2] = [|stage| _ = stage.lose_notice(MONEY), |stage| stage.elect(MONEY)];
    for mishap in mishaps {
        let (mut stage, feed, id) = watching();
        mishap(&mut stage);
        stage.pass(400);
        let asked = asked_to_watch(&mut stage, id);
        stage.respond(&asked, Response::Trouble(Trouble::Unavailable));
        stage.pass(200);
        let asked = asked_to_watch(&mut stage, id);
        stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
        assert_eq!(stage.told(), [(feed, id, APPLIED)]);
    }
}

#[test]
fn any_replica_may_tell_an_outcome_once_the_leader_is_slow_to() {
    let (mut stage, feed, id) = watching();
    stage.pass(900);
    assert_eq!(stage.polled, []);
    stage.lose_notice(MONEY);
    stage.pass(250);
    asked_to_watch(&mut stage, id);
    let follower = NodeId { group: MONEY, number: 2 };
    assert!(stage.polled.contains(&(follower, vec![id])));
    assert!(stage.polled.iter().all(|(replica, _)| replica.number != 0), "the busy leader is spared");
    stage.answer_poll(follower, vec![(id, APPLIED)]);
    assert_eq!(stage.told(), [(feed, id, APPLIED)]);
    stage.polled.clear();
    stage.pass(500);
    assert_eq!(stage.polled, []);
}

#[test]
fn followers_are_polled_at_once_after_a_change_of_leader() {
    let (mut stage, _, id) = watching();
    stage.pass(900);
    stage.kill_leader(MONEY);
    stage.elect(MONEY);
    let is_asked = (0..1000).any(|_| {
        assert_eq!(stage.polled, []);
        stage.pass(1);
        !stage.all_asked(MONEY).is_empty()
    });
    assert!(is_asked && stage.polled.iter().any(|(_, ids)| *ids == [id]));
}

/// The leader is heard and answers no question, and no bundle has ended.
#[test]
fn polls_for_a_backlog_fill_no_line_and_reach_every_id() {
    let mut stage = Stage::new();
    stage.open_feed(5);
    let ids = Vec::from_iter((0..6000).map(|salt| id_of(&payment(salt))));
    for some in ids.chunks(1000) {
        let call = stage.call(WatchOutcomes { subscription: 5, ids: some.to_vec() });
        assert_eq!(stage.answer(&call), Some(Ok(())));
    }
    stage.pass(5000);
    let of_follower = stage.polled.iter().filter(|(replica, _)| replica.number == 2);
    let polled = Vec::from_iter(of_follower.flat_map(|(_, ids)| ids));
    assert!(polled.len() < 25_000, "a follower was sent {} ids in 5 s", polled.len());
    assert_eq!(BTreeSet::from_iter(polled), BTreeSet::from_iter(&ids));
}

/// A host whose link to one replica is behind.
struct Behind<'a>(&'a mut MemoryHost<()>, NodeId);

impl Host for Behind<'_> {
    fn is_carrying(&mut self, to: NodeId, _: Channel, _: u64) -> bool {
        to == self.1
    }
    fn uptime_ms(&self) -> u64 {
        self.0.uptime_ms()
    }
    fn wall_ms(&self) -> u64 {
        self.0.wall_ms()
    }
    fn random(&mut self) -> u64 {
        self.0.random()
    }
    fn send(&mut self, to: NodeId, channel: Channel, message: Bytes) {
        self.0.send(to, channel, message);
    }
    fn spawn(&mut self, lane: Lane, job: Job) {
        self.0.spawn(lane, job);
    }
    fn reach(&mut self, _: Point) {}
    fn observe(&mut self, _: &'static str, _: u64) {}
}

#[test]
fn no_follower_is_polled_while_its_link_or_the_leaders_is_behind() {
    let polled_while_behind = |number| {
        let (mut stage, ..) = watching();
        stage.lose_notice(MONEY);
        stage.pass(250);
        stage.host.now_ms += 100;
        stage.gateway.advance(&mut Behind(&mut stage.host, NodeId { group: MONEY, number })).unwrap();
        let sent = stage.host.sent.iter();
        let polls = sent.filter(|it| matches!(wire::decode(&it.bytes), Ok(Message::Poll { .. })));
        Vec::from_iter(polls.map(|it| it.to.number))
    };
    assert_eq!([0, 1, 2].map(polled_while_behind), [vec![], vec![2], vec![1]]);
}

#[test]
fn only_its_home_is_believed_about_an_outcome() {
    let (mut stage, _, id) = watching();
    stage.answer_poll(NodeId { group: BUILDER, number: 1 }, vec![(id, APPLIED)]);
    stage.notify(BUILDER, vec![(id, APPLIED)]);
    assert_eq!(stage.told(), []);
}

#[test]
fn a_notice_that_overtakes_its_acknowledgement_is_not_lost() {
    let mut stage = Stage::new();
    let (feed, id) = (stage.open_feed(5), id_of(&payment(1)));
    stage.send([payment(1)], Some(5));
    let asked = stage.asked(MONEY);
    stage.notify(MONEY, vec![(id, APPLIED)]);
    stage.judge(&asked.answered_before_any_notice(), &Ok(PENDING));
    let asked = asked_to_watch(&mut stage, id);
    stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.told(), [(feed, id, APPLIED)]);
}

#[test]
fn a_watch_outlasts_a_long_outage() {
    let mut stage = Stage::new();
    let (feed, id) = (stage.open_feed(5), id_of(&payment(1)));
    stage.kill_leader(MONEY);
    let call = stage.call(WatchOutcomes { subscription: 5, ids: vec![id] });
    assert_eq!(stage.answer(&call), Some(Ok(())));
    stage.pass(60_000);
    stage.elect(MONEY);
    stage.pass(50);
    let asked = asked_to_watch(&mut stage, id);
    stage.respond(&asked, Response::Statuses(vec![Ok(Status::Unknown)]));
    assert_eq!(stage.told(), [(feed, id, Status::Unknown)]);
}

#[test]
fn an_unknown_read_before_the_save_is_not_told_to_whoever_has_the_acknowledgement() {
    let mut stage = Stage::new();
    let (feed, id) = (stage.open_feed(5), id_of(&payment(1)));
    stage.call(WaitForOutcome { id, timeout_ms: None });
    let early = asked_to_watch(&mut stage, id);
    save(&mut stage, PENDING);
    stage.respond(&early, Response::Statuses(vec![Ok(Status::Unknown)]));
    assert_eq!(stage.told(), []);
    let again = asked_to_watch(&mut stage, id);
    stage.respond(&again, Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.told(), [(feed, id, APPLIED)]);
}

#[test]
fn a_wait_ends_with_the_outcome_or_else_with_a_fresh_status() {
    let (mut stage, _, id) = watching();
    let patient = stage.call(WaitForOutcome { id, timeout_ms: None });
    let hasty = stage.call(WaitForOutcome { id, timeout_ms: Some(300) });
    stage.pass(400);
    let (asked, status) = (stage.asked(MONEY), Status::Pending(WaitingFor::Hold));
    stage.respond(&asked, Response::Statuses(vec![Ok(status)]));
    assert_eq!(stage.answer(&hasty), Some(Ok(Report { id, status })));

    stage.notify(MONEY, vec![(id, APPLIED)]);
    assert_eq!(stage.answer(&patient), Some(Ok(Report { id, status: APPLIED })));
    stage.pass(40_000);
    assert!(stage.all_asked(MONEY).is_empty());
}

#[test]
fn a_subscription_belongs_to_its_connection_and_leaves_nothing_behind() {
    let mut stage = Stage::new();
    let (feed, ids) = (stage.open_feed(5), vec![id_of(&payment(1))]);
    stage.call(WatchOutcomes { subscription: 5, ids: ids.clone() });
    stage.origin = client(2, 1);
    let stranger = stage.call(WatchOutcomes { subscription: 5, ids });
    assert!(matches!(stage.answer(&stranger), Some(Err(ApiError::InvalidRequest(_)))));

    assert_eq!(stage.watched(), 1);
    stage.gateway.close_feed(feed);
    stage.pass(1100);
    assert_eq!(stage.watched(), 0);
}

#[test]
fn a_wait_for_a_height_ends_when_it_is_sealed_or_after_a_while() {
    let mut stage = Stage::new();
    let [near, far] = [3, 9].map(|height| stage.call(WaitForHeight { ledger: MONEY, height }));
    stage.pass(500);
    assert_eq!(stage.answer(&near), None);
    stage.seal(MONEY, 3);
    stage.pass(100);
    assert_eq!((stage.answer(&near), stage.answer(&far)), (Some(Ok(3)), None));
    // No pulse ends it. A leader that is missing for over 2 s would, with an error.
    stage.pass(3500);
    assert_eq!(stage.answer(&far), None);
    stage.kill_leader(MONEY);
    stage.pass(1500);
    assert_eq!(stage.answer(&far), Some(Ok(3)));
}

/// A leader that cannot reach its archives is heard, but answers no such read.
#[test]
fn a_wait_ends_at_its_timeout_though_its_home_answers_no_read() {
    let (mut stage, _, id) = watching();
    let wait = stage.call(WaitForOutcome { id, timeout_ms: Some(5000) });
    stage.pass(4500);
    let has_ended = |_: &u64| {
        stage.pass(1000);
        stage.answer(&wait).is_some()
    };
    let late_s = (0..10).find(has_ended).expect("it never ends");
    assert!(late_s == 0, "it has ended {late_s} s late");
}

#[test]
fn a_wait_that_has_read_its_status_goes_on_until_its_timeout_or_the_outcome() {
    let held = Status::Pending(WaitingFor::Hold);
    for (is_read_answered, ending) in [(true, held), (true, APPLIED), (false, APPLIED)] {
        let (mut stage, _, id) = watching();
        let wait = stage.call(WaitForOutcome { id, timeout_ms: Some(3000) });
        stage.pass(2400);
        let asked = stage.asked(MONEY);
        let answer_read = |stage: &mut Stage| stage.respond(&asked, Response::Statuses(vec![Ok(held)]));
        if is_read_answered {
            answer_read(&mut stage);
        }
        stage.pass(500);
        assert_eq!(stage.answer(&wait), None);
        if ending == APPLIED {
            stage.notify(MONEY, vec![(id, APPLIED)]);
        }
        if !is_read_answered {
            answer_read(&mut stage);
        }
        stage.pass(200);
        assert_eq!(stage.answer(&wait), Some(Ok(Report { id, status: ending })));
    }
}

#[test]
fn a_subscriber_is_warned_again_when_an_unavailable_id_is_in_doubt() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let feed = stage.open_feed(5);
    stage.kill_leader(MONEY);
    stage.call(sb_client::api::WatchOutcomes { subscription: 5, ids: vec![id] });
    stage.pass(6000);
    stage.elect(MONEY);
    for _ in 0..100 {
        stage.pass(100);
        for asked in stage.all_asked(MONEY) {
            stage.respond(&asked, Response::Statuses(vec![Err(sb_group::NoStatus::InDoubt)]));
        }
    }
    assert_eq!(stage.untold, [(feed, id, ApiError::Unavailable), (feed, id, ApiError::InDoubt)]);
}

#[test]
fn an_id_is_unavailable_and_not_in_doubt_until_its_builder_group_has_reported_a_change() {
    let mut stage = Stage::new();
    for (revision, told) in [(0, Err(ApiError::Unavailable)), (1, Ok(Status::Never))] {
        stage.revise(BUILDER, revision);
        stage.pass(200);
        let call = stage.call(sb_client::api::GetStatus { id: id_of(&purchase(1)) });
        while let [asked] = &stage.all_asked(BUILDER)[..] {
            stage.respond(asked, Response::Statuses(vec![Ok(Status::Never)]));
        }
        assert_eq!(stage.answer(&call).unwrap().map(|it| it.status), told);
    }
}

#[test]
fn those_who_wait_for_a_single_of_a_ledger_that_has_left_hear_that_it_is_pruned() {
    let (mut stage, feed, id) = watching();
    stage.cut_off(MONEY, &[0, 1, 2]);
    stage.pass(3000);
    let mut network = network(1);
    network.revision += 1;
    network.departures.0.insert(MONEY, Departure::Left);
    network.members_mut(MONEY).unwrap().clear();
    stage.gateway.set_network(network.into());
    let later_feed = stage.open_feed(6);
    stage.call(WatchOutcomes { subscription: 6, ids: vec![id] });
    stage.pass(10_000);

    let wait = stage.call(WaitForOutcome { id, timeout_ms: None });
    assert_eq!(stage.answer(&wait), Some(Err(ApiError::Pruned)));
    let heard = [(feed, ApiError::Unavailable), (feed, ApiError::Pruned), (later_feed, ApiError::Pruned)];
    assert_eq!(stage.untold, heard.map(|(feed, error)| (feed, id, error)));
}
