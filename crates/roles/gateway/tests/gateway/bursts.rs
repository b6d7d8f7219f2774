//! After an outage of the builder, all that clients have kept comes at once, on connections without credit.

use std::collections::VecDeque;

use sb_client::{ApiError, Item};
use sb_group::Response;
use sb_protocol::{Refusal, SignedBundle};

use crate::stage::*;

const TICK_MS: u64 = 10;
/// Half of what Tidewell sends in 20 s, as one of its two gateways gets.
const BUNDLES: u64 = 16_000;
const BURST_MS: u64 = 200;
/// Clients that back off come back within this time.
const SPREAD_BURST_MS: u64 = 400;
/// The pace of an overloaded leader.
const SAVED_PER_S: u64 = 2_500;

/// Tidewell's bundles weigh about 3.
fn order(salt: u64) -> SignedBundle {
    let mut order = purchase(salt);
    order.bundle.steps.extend(payment(salt).bundle.steps);
    order
}

/// How many are refused in front of a leader that saves `per_s`, each after `latency_ms` at the least.
fn refused_of_a_burst(per_s: u64, latency_ms: u64) -> usize {
    refused_of(BURST_MS, per_s, |asked_ms| asked_ms + latency_ms)
}

/// The same for a burst that takes `burst_ms`, and a leader that begins on what it is asked at `begins_ms`.
fn refused_of(burst_ms: u64, per_s: u64, begins_ms: impl Fn(u64) -> u64) -> usize {
    refused_on(Stage::new(), burst_ms, per_s, begins_ms)
}

fn refused_on(mut stage: Stage, burst_ms: u64, per_s: u64, begins_ms: impl Fn(u64) -> u64) -> usize {
    let (mut calls, mut queue, mut work) = (Vec::new(), VecDeque::new(), 0);
    let mut salts = 0..BUNDLES;
    for now_ms in (0..4000).step_by(TICK_MS as usize) {
        let burst: Vec<_> = salts.by_ref().take((BUNDLES * TICK_MS / burst_ms) as usize).map(order).collect();
        calls.extend(burst.chunks(400).map(|bundles| stage.send(bundles.to_vec(), None)));
        stage.pass(TICK_MS);
        queue.extend(stage.all_asked(BUILDER).into_iter().map(|asked| (begins_ms(now_ms), asked)));
        if queue.front().is_some_and(|&(due_ms, _)| due_ms <= now_ms) {
            work += (per_s * TICK_MS / 1000) as usize;
        }
        while let Some((_, asked)) =
            queue.pop_front_if(|(due_ms, asked)| *due_ms <= now_ms && asked.bundles().len() <= work)
        {
            work -= asked.bundles().len();
            let saved = asked.bundles().iter().map(|bundle| Ok((id_of(bundle), PENDING)));
            stage.respond(&asked, Response::Saved(saved.collect()));
        }
    }
    let items = calls.iter().flat_map(|call| stage.answer(call).unwrap().unwrap());
    items.filter(|Item(item)| matches!(item, Err(ApiError::Refused(Refusal::Overloaded { .. })))).count()
}

/// Such a leader needs 0.4 s for all of them, and a bundle may wait 3 s.
#[test]
fn a_burst_of_bundles_that_a_leader_can_save_in_time_is_not_refused() {
    assert_eq!([50, 100, 120, 150].map(|latency_ms| refused_of_a_burst(40_000, latency_ms)), [0; 4]);
}

/// It has shown no pace yet when the last of the burst comes.
#[test]
fn a_burst_of_bundles_is_not_refused_while_a_new_leader_takes_office() {
    let refused = |ready_ms: u64| refused_of(SPREAD_BURST_MS, 40_000, |asked_ms| ready_ms.max(asked_ms + 20));
    assert_eq!([350, 500, 900].map(refused), [0; 3]);
}

/// The other tests have the first leader that the gateway has ever heard.
#[test]
fn a_burst_of_bundles_is_not_refused_after_an_outage_that_the_gateway_has_seen() {
    for outage_ms in [1500, 20_000] {
        let mut stage = Stage::new();
        stage.pass(3000);
        stage.kill_leader(BUILDER);
        stage.pass(outage_ms);
        stage.elect(BUILDER);
        stage.pass(100);
        assert_eq!(refused_on(stage, SPREAD_BURST_MS, 40_000, |asked_ms| 500.max(asked_ms + 20)), 0);
    }
}

#[test]
fn a_burst_of_bundles_is_not_refused_after_two_outages_in_a_row() {
    let mut stage = Stage::new();
    stage.pass(3000);
    for _ in 0..2 {
        stage.kill_leader(BUILDER);
        stage.pass(1500);
        stage.elect(BUILDER);
        stage.pass(100);
    }
    assert_eq!(refused_on(stage, SPREAD_BURST_MS, 40_000, |asked_ms| 500.max(asked_ms + 20)), 0);
}

/// As when a group crashes again just after its restart, or the gateway has only just started.
#[test]
fn a_burst_of_bundles_is_not_refused_after_a_long_outage_of_a_leader_that_had_only_just_begun() {
    for (earlier_ms, outage_ms) in [(0, 20_000), (20_000, 20_000), (1500, 4000)] {
        let mut stage = Stage::new();
        for silence_ms in [earlier_ms, outage_ms] {
            stage.hold_up_pongs(BUILDER, true);
            stage.pass(silence_ms);
            stage.hold_up_pongs(BUILDER, false);
            stage.pass(100);
        }
        let refused = refused_on(stage, SPREAD_BURST_MS, 40_000, |asked_ms| 500.max(asked_ms + 20));
        assert_eq!(refused, 0, "after outages of {earlier_ms} and {outage_ms} ms");
    }
}

#[test]
fn a_burst_of_bundles_is_not_refused_when_one_leader_is_back_for_the_second_time() {
    for outages in [1, 2] {
        let mut stage = Stage::new();
        stage.pass(3000);
        for _ in 0..outages {
            stage.hold_up_pongs(BUILDER, true);
            stage.pass(1500);
            stage.hold_up_pongs(BUILDER, false);
            stage.pass(100);
        }
        let refused = refused_on(stage, SPREAD_BURST_MS, 40_000, |asked_ms| 500.max(asked_ms + 20));
        assert_eq!(refused, 0, "part of the burst is refused after {outages} outages");
    }
}

#[test]
fn a_burst_of_bundles_is_not_refused_after_a_short_failover() {
    let mut stage = Stage::new();
    stage.pass(3000);
    stage.kill_leader(BUILDER);
    stage.pass(700);
    stage.elect(BUILDER);
    stage.pass(100);
    let refused = refused_on(stage, SPREAD_BURST_MS, 40_000, |asked_ms| 500.max(asked_ms + 20));
    assert_eq!(refused, 0, "part of the burst is refused");
}

#[test]
fn a_burst_of_a_second_is_not_taken_for_an_overload_though_its_queue_stands_for_long() {
    assert_eq!(refused_of(1000, 5_000, |asked_ms| asked_ms + 20), 0);
}

#[test]
fn a_new_leader_that_cannot_keep_up_has_bundles_refused() {
    assert!(refused_of_a_burst(4_000, 20) > 0);
}

#[test]
fn a_burst_of_bundles_is_not_refused_at_a_round_trip_of_200_ms() {
    assert_eq!(refused_of_a_burst(40_000, 200), 0, "part of the burst is refused");
}

/// Twice as much comes as the leader can save, and its thread is held up for `pause_ms` of every `period_ms`.
/// Returns the most bundles that wait at once, once that has gone on for too long to be a burst.
fn most_waiting_in_an_overload(pause_ms: u64, period_ms: u64) -> usize {
    let (mut stage, mut calls, mut queue, mut work) = (Stage::new(), Vec::new(), VecDeque::new(), 0);
    let (mut salts, per_call, mut most) = (0.., (2 * SAVED_PER_S * TICK_MS / 1000) as usize, 0);
    for now_ms in (0..17_000).step_by(TICK_MS as usize) {
        let is_paused = now_ms % period_ms >= period_ms - pause_ms;
        stage.hold_up_pongs(BUILDER, is_paused);
        calls.push(stage.send(salts.by_ref().take(per_call).map(order), None));
        stage.pass(TICK_MS);
        queue.extend(stage.all_asked(BUILDER));
        work = if queue.is_empty() { 0 } else { work + (SAVED_PER_S * TICK_MS / 1000) as usize };
        while let Some(asked) = queue.pop_front_if(|asked| !is_paused && asked.bundles().len() <= work) {
            work -= asked.bundles().len();
            let saved = asked.bundles().iter().map(|bundle| Ok((id_of(bundle), PENDING)));
            stage.respond(&asked, Response::Saved(saved.collect()));
        }
        calls.retain(|call| stage.answer(call).is_none());
        assert!(calls.len() * per_call < 18_000, "more are queued than a burst's deadline allows");
        most = if now_ms < 5000 { 0 } else { most.max(calls.len() * per_call) };
    }
    most
}

/// After the longer pauses it counts as missing, but has no more time than any leader in office.
#[test]
fn a_leader_that_falls_silent_in_every_slot_of_an_overload_has_bundles_refused_in_time() {
    for pause_ms in [0, 300, 400, 500] {
        let waiting = most_waiting_in_an_overload(pause_ms, 1000);
        assert!(
            waiting < 2 * SAVED_PER_S as usize,
            "with pauses of {pause_ms} ms, {waiting} wait for over 2 s"
        );
    }
}

/// Nothing can be timed while it is silent. But it is no new leader when it is back, so the overload goes on.
#[test]
fn a_leader_that_is_silent_for_most_of_an_overload_has_bundles_refused_whenever_it_is_back() {
    for (pause_ms, period_ms) in [(1400, 2000), (1500, 2000), (1500, 2500)] {
        let waiting = most_waiting_in_an_overload(pause_ms, period_ms) as u64;
        let sent_in_a_pause = 2 * SAVED_PER_S * pause_ms / 1000;
        assert!(
            waiting < sent_in_a_pause + SAVED_PER_S,
            "with pauses of {pause_ms} ms in {period_ms}, {waiting} wait"
        );
    }
}
