//! A gateway in front of a leader that takes its time.

use std::{collections::VecDeque, mem, ops::Range};

use sb_client::{
    ApiError, Item,
    api::{SendBundle, SendBundles},
};
use sb_group::{Holding, Request, Response, Rule};
use sb_protocol::Refusal;

use crate::stage::*;

const TICK_MS: u64 = 10;
const SECONDS: usize = 5;

/// A leader that refuses nothing: its queue is in a socket, or its log, where it does not look.
struct Leader {
    capacity_per_s: u64,
    /// The least time that an answer takes.
    latency_ms: u64,
    /// For how long it does other work at the start of each second.
    pause_ms: u64,
}

/// What came of the bundles that one client sent in one second.
#[derive(Debug, Default, Clone)]
struct Second {
    saved: u64,
    refused: u64,
    longest_wait_ms: u64,
    /// From sending until the first cut after the acknowledgement.
    longest_until_cut_ms: u64,
}

/// Has each client send at its rate, from a standing start at the beginning of a slot.
fn play(leader: &Leader, rates_per_s: &[u64]) -> Vec<Vec<Second>> {
    play_seconds(leader, &[rates_per_s; SECONDS])
}

/// The same, with the clients' rates in each second.
fn play_seconds(leader: &Leader, rates_per_s: &[&[u64]]) -> Vec<Vec<Second>> {
    play_with_stalls(leader, rates_per_s, |_| false)
}

/// The same, with a leader that does nothing in the ticks for which it `is_stalled`.
fn play_with_stalls(
    leader: &Leader,
    rates_per_s: &[&[u64]],
    is_stalled: impl Fn(u64) -> bool,
) -> Vec<Vec<Second>> {
    play_unevenly(leader, rates_per_s, is_stalled, |_| 0)
}

/// The same, with answers that are `slower_ms` by the time of their calls.
fn play_unevenly(
    leader: &Leader,
    rates_per_s: &[&[u64]],
    is_stalled: impl Fn(u64) -> bool,
    slower_ms: impl Fn(u64) -> u64,
) -> Vec<Vec<Second>> {
    let (mut stage, mut calls, mut queue, mut work) = (Stage::new(), Vec::new(), VecDeque::new(), 0);
    let mut seconds = vec![vec![Second::default(); rates_per_s.len()]; rates_per_s[0].len()];
    let (mut salts, mut outcomes) = (0.., Vec::new());
    stage.pass(900);
    for now_ms in (0..rates_per_s.len() as u64 * 1000 + 3000).step_by(TICK_MS as usize) {
        for (index, rate) in
            rates_per_s.get(now_ms as usize / 1000).into_iter().copied().flatten().enumerate()
        {
            stage.origin = client(index as u64, 1);
            let bundles = salts.by_ref().take((rate * TICK_MS / 1000) as usize).map(payment);
            calls.push((index, now_ms, stage.send(bundles, None)));
        }
        stage.pass(TICK_MS);
        if now_ms % 1000 == 0 {
            stage.notify(MONEY, mem::take(&mut outcomes));
        }
        let due_ms = now_ms + leader.latency_ms + slower_ms(now_ms);
        queue.extend(stage.all_asked(MONEY).into_iter().map(|asked| (due_ms, asked)));
        let runs = !is_stalled(now_ms) && now_ms % 1000 >= leader.pause_ms;
        if runs && queue.front().is_some_and(|&(due_ms, _)| due_ms <= now_ms) {
            work += (leader.capacity_per_s * TICK_MS / (1000 - leader.pause_ms)) as usize;
            while let Some((_, asked)) =
                queue.pop_front_if(|(due_ms, asked)| *due_ms <= now_ms && asked.bundles().len() <= work)
            {
                work -= asked.bundles().len();
                let save = |bundle| {
                    let id = id_of(bundle);
                    outcomes.push((id, APPLIED));
                    Ok((id, PENDING))
                };
                stage.respond(&asked, Response::Saved(asked.bundles().iter().map(save).collect()));
            }
        }
        calls.retain(|(index, sent_ms, call)| {
            !is_answered(
                &mut stage,
                call,
                *sent_ms..now_ms + TICK_MS,
                &mut seconds[*index][*sent_ms as usize / 1000],
            )
        });
    }
    assert!(calls.is_empty());
    seconds
}

fn is_answered(
    stage: &mut Stage,
    call: &Ticket<SendBundles>,
    span_ms: Range<u64>,
    second: &mut Second,
) -> bool {
    let Some(items) = stage.answer(call) else { return false };
    second.longest_wait_ms = second.longest_wait_ms.max(span_ms.end - span_ms.start);
    for Item(item) in items.unwrap() {
        match item {
            Ok(_) => {
                second.saved += 1;
                let until_cut_ms = span_ms.end.next_multiple_of(1000) - span_ms.start;
                second.longest_until_cut_ms = second.longest_until_cut_ms.max(until_cut_ms);
            }
            Err(ApiError::Refused(Refusal::Overloaded { .. })) => second.refused += 1,
            Err(other) => panic!("{other}"),
        }
    }
    true
}

#[test]
fn at_twice_its_capacity_a_leader_is_kept_busy_and_every_answer_comes_in_time() {
    let leader = Leader { capacity_per_s: 20_000, latency_ms: 20, pause_ms: 0 };
    let seconds = &play(&leader, &[40_000])[0];
    assert!(seconds.iter().all(|second| second.longest_until_cut_ms <= 1700), "{seconds:?}");
    assert!(seconds[2..].iter().all(|second| second.longest_wait_ms <= 300), "{seconds:?}");
    assert!(seconds.iter().map(|second| second.saved).sum::<u64>() >= 95_000, "{seconds:?}");
}

/// A client that has no answer after 500 ms asks another gateway, which cannot know how long it has waited.
#[test]
fn a_leader_that_is_short_of_processors_is_left_no_queue() {
    let leader = Leader { capacity_per_s: 1_400, latency_ms: 20, pause_ms: 0 };
    let [flood, wallet] = &play(&leader, &[10_000, 100])[..] else { unreachable!() };
    assert!(flood[3..].iter().all(|it| it.saved >= 1_200), "{flood:?}");
    assert!(wallet[3..].iter().all(|it| it.refused == 0 && it.longest_wait_ms < 500), "{wallet:?}");
}

// Known issue: nothing tells a stranger's good singles from a shop's, so whoever sends most is refused first.
#[test]
#[should_panic(expected = "the shop was refused")]
fn strangers_who_fill_a_ledger_get_no_single_of_a_busy_shop_refused() {
    let leader = Leader { capacity_per_s: 5_000, latency_ms: 20, pause_ms: 0 };
    let refused = |rates: &[u64]| play(&leader, rates)[0].iter().map(|it| it.refused).sum::<u64>();
    assert_eq!(refused(&[2_000]), 0);
    assert!(refused(&[&[2_000][..], &[1_000; 8]].concat()) == 0, "the shop was refused");
}

#[test]
fn a_light_sender_keeps_its_place_beside_a_heavy_one() {
    let leader = Leader { capacity_per_s: 20_000, latency_ms: 20, pause_ms: 0 };
    let seconds = &play(&leader, &[40_000, 500])[1];
    assert!(
        seconds[2..].iter().all(|second| second.refused == 0 && second.longest_wait_ms <= 300),
        "{seconds:?}"
    );
}

/// The leader needs 300 ms for whatever it is sent, so the flood's window is always full.
#[test]
fn a_wallets_single_is_saved_in_time_beside_a_flood_from_its_first_moment() {
    let leader = Leader { capacity_per_s: 5_000, latency_ms: 300, pause_ms: 0 };
    let seconds = &play(&leader, &[40_000, 100])[1];
    assert!(seconds.iter().all(|it| it.refused == 0 && it.longest_until_cut_ms <= 2000), "{seconds:?}");
}

#[test]
fn a_sudden_crowd_that_a_leader_can_serve_is_not_refused() {
    for (latency_ms, pause_ms) in [(100, 0), (20, 250)] {
        let leader = Leader { capacity_per_s: 40_000, latency_ms, pause_ms };
        let seconds = &play(&leader, &[30_000])[0];
        assert!(
            seconds.iter().all(|second| second.refused == 0 && second.longest_wait_ms <= 500),
            "{seconds:?}"
        );
    }
}

/// An overload's short deadline is shorter than these pauses.
#[test]
fn refusals_end_with_the_overload_though_the_leader_pauses_in_every_second() {
    for pause_ms in [300, 400, 500] {
        let leader = Leader { capacity_per_s: 8_000, latency_ms: 20, pause_ms };
        let rates = Vec::from_iter((0..12).map(|second| if second < 3 { &[20_000][..] } else { &[2_000] }));
        let refused = Vec::from_iter(play_seconds(&leader, &rates)[0].iter().map(|it| it.refused));
        assert!(refused[2] > 0 && refused[6..].iter().all(|&it| it == 0), "{pause_ms} ms: {refused:?}");
    }
}

#[test]
fn a_stalled_leader_under_a_light_load_is_waited_for() {
    let leader = Leader { capacity_per_s: 20_000, latency_ms: 20, pause_ms: 900 };
    assert!(play(&leader, &[2_000])[0].iter().all(|second| second.refused == 0));
}

#[test]
fn one_stall_of_a_busy_leader_with_room_to_spare_gets_nothing_refused() {
    let leader = Leader { capacity_per_s: 24_000, latency_ms: 60, pause_ms: 0 };
    let seconds = &play_with_stalls(&leader, &[&[12_000][..]; 3], |ms| (1000..1650).contains(&ms))[0];
    assert!(seconds.iter().all(|it| it.refused == 0 && it.longest_wait_ms < 800), "{seconds:?}");
}

/// A zone is lost. Another gateway's clients come here with their backlog, and the leader then stalls for a third of the time.
#[test]
fn a_leader_is_not_judged_by_the_rate_that_it_was_offered_before_a_stall() {
    let leader = Leader { capacity_per_s: 30_000, latency_ms: 100, pause_ms: 0 };
    let is_stalled = |ms| (1000..1550).contains(&ms) || ms > 1550 && ms % 150 < 50;
    let seconds = &play_with_stalls(&leader, &[&[3_500], &[10_500], &[7_000], &[7_000]], is_stalled)[0];
    assert!(seconds.iter().all(|it| it.refused == 0 && it.longest_wait_ms < 900), "{seconds:?}");
}

/// Its quickest answers came while the network was idle. Since then they have waited for rounds, whatever it was sent.
#[test]
fn refusals_end_with_a_stall_though_the_leaders_answers_are_usually_far_slower_than_their_best() {
    let leader = Leader { capacity_per_s: 13_000, latency_ms: 60, pause_ms: 0 };
    let (is_stalled, slower_ms) = (|ms| (6000..7200).contains(&ms), |ms| if ms < 200 { 0 } else { 90 });
    let seconds = &play_unevenly(&leader, &[&[8_000][..]; 12], is_stalled, slower_ms)[0];
    let refused = Vec::from_iter(seconds.iter().map(|it| it.refused));
    assert!(refused[6] > 0 && refused[9..].iter().all(|&it| it == 0), "{refused:?}");
}

/// Its machine has become short of processors, so each answer waits for one, however little it is sent.
#[test]
fn a_leader_whose_answers_slow_down_in_an_overload_is_still_kept_at_work() {
    let leader = Leader { capacity_per_s: 8_000, latency_ms: 20, pause_ms: 0 };
    let rates = Vec::from_iter((0..7).map(|second| if second == 0 { &[500][..] } else { &[32_000] }));
    let seconds = &play_unevenly(&leader, &rates, |_| false, |ms| if ms < 1000 { 0 } else { 300 })[0];
    assert!(seconds[2..].iter().all(|it| it.saved >= 7_200), "{seconds:?}");
}

// Known issue 905: the window must shrink to its floor before the new round trip is believed.
#[test]
#[should_panic(expected = "singles are refused though there is room")]
fn a_busy_leader_that_becomes_far_has_singles_refused_for_2_s_at_most() {
    let leader = Leader { capacity_per_s: 20_000, latency_ms: 30, pause_ms: 0 };
    let slower_ms = |ms| if ms < 2000 { 0 } else { 580 };
    let seconds = &play_unevenly(&leader, &[&[12_000][..]; 7], |_| false, slower_ms)[0];
    assert!(seconds[4..].iter().all(|it| it.refused == 0), "singles are refused though there is room");
}

/// Its client would send the refused single again after 500 ms, and count its wait from the first attempt.
#[test]
fn a_singles_refusal_does_not_wait_for_a_bundle_of_its_call_that_is_still_queued() {
    let mut stage = Stage::new();
    stage.send((0..2000).map(purchase), None);
    stage.send((2000..4000).map(purchase), None);
    for call in 3..8 {
        stage.send((2000 * call..2000 * (call + 1)).map(purchase), None);
    }
    stage.pass_batch_gap();
    stage.all_asked(BUILDER).iter().for_each(|asked| stage.judge(asked, &Ok(PENDING)));
    let [refused, saved] =
        [(4000, Err(Rule::Delay.refusal())), (4001, Ok(PENDING))].map(|(salt, verdict)| {
            let call = stage.send([payment(salt), purchase(salt)], None);
            stage.pass_batch_gap();
            let asked = stage.asked(MONEY);
            stage.judge(&asked, &verdict);
            call
        });
    stage.pass(400);
    assert_eq!(stage.items(&refused), vec![Err(Rule::Delay.refusal().into()); 2]);
    assert!(stage.answer(&saved).is_none(), "the other bundles keep a burst's patience");
}

#[test]
fn a_flood_before_a_leader_that_has_yet_to_answer_is_refused_before_its_clients_send_again() {
    let mut stage = Stage::new();
    (0..3).for_each(|call| _ = stage.send((0..2000).map(|salt| payment(call * 2000 + salt)), None));
    stage.pass(480);
    assert!(stage.status().counts.overloaded > 0);
}

#[test]
fn a_single_has_as_much_less_time_as_it_has_waited_for_the_gateways_thread() {
    for (queued_ms, left_ms) in [(0, 1700), (600, 1100), (5000, 0)] {
        let (mut one, mut many) = (Stage::new(), Stage::new());
        one.queued_call(queued_ms, SendBundle { bundle: payment(0).into() });
        many.queued_call(queued_ms, SendBundles { bundles: vec![payment(0).into()], notify: None });
        for mut stage in [one, many] {
            let Request::Save { within_ms, .. } = stage.asked(MONEY).request else { panic!("not a save") };
            assert_eq!(within_ms, [left_ms]);
        }
    }
}

#[test]
fn a_builder_group_is_told_how_much_each_sender_has_pending() {
    let send = |stage: &mut Stage, origin, salts: Range<u64>| {
        stage.origin = origin;
        stage.send(salts.map(purchase), None);
        stage.pass_batch_gap();
        let asked = stage.asked(BUILDER);
        stage.judge(&asked, &Ok(PENDING));
        let Request::Save { senders, .. } = asked.request else { panic!("not a save") };
        senders[0]
    };
    let stage = &mut Stage::new();
    assert_eq!(send(stage, client(1, 1), 0..100), Holding { flow: 200, party: 200 });
    assert_eq!(send(stage, client(2, 1), 100..110), Holding { flow: 20, party: 220 });
    // A repeat counts only until it is answered.
    assert_eq!(send(stage, client(2, 1), 100..101), Holding { flow: 22, party: 222 });
    assert_eq!(send(stage, client(3, 2), 110..111), Holding { flow: 2, party: 2 });

    stage.notify(BUILDER, (0..105).map(|salt| (id_of(&purchase(salt)), APPLIED)).collect());
    assert_eq!(send(stage, client(1, 1), 200..201), Holding { flow: 2, party: 12 });
}

#[test]
fn a_wallets_bundle_reaches_a_builder_that_holds_back_a_whole_window_of_a_flood() {
    let mut stage = Stage::new();
    for call in 0..10 {
        stage.send((0..2000).map(|salt| purchase(call * 2000 + salt)), None);
    }
    stage.pass_batch_gap();
    assert!(stage.all_asked(BUILDER).iter().flat_map(Asked::bundles).count() <= 4096);
    stage.origin = client(2, 1);
    stage.send([purchase(99_999)], None);
    stage.pass_batch_gap();
    assert_eq!(stage.asked(BUILDER).bundles(), [purchase(99_999)]);
}

#[test]
fn behind_a_standing_queue_a_single_has_time_for_an_earlier_attempt_elsewhere() {
    let mut stage = Stage::new();
    (0..2).for_each(|call| _ = stage.send((0..2000).map(|salt| payment(call * 2000 + salt)), None));
    stage.pass(500);
    stage.origin = client(2, 2);
    stage.send([payment(9999)], None);
    stage.all_asked(MONEY).iter().for_each(|asked| stage.judge(asked, &Ok(PENDING)));
    let Request::Save { bundles, within_ms, .. } = stage.all_asked(MONEY).remove(0).request else {
        panic!("not a save")
    };
    assert_eq!(within_ms[bundles.iter().position(|it| *it == payment(9999)).unwrap()], 1350);
}

#[test]
fn each_refusal_is_counted_by_its_rule() {
    let mut stage = Stage::new();
    (0..3).for_each(|_| _ = stage.send((0..2000).map(payment), None));
    stage.pass(1000);
    let counts = stage.status().counts;
    let by_rule = Vec::from_iter(counts.overloaded_by.metrics().filter(|&(_, count)| count > 0));
    assert_eq!((counts.overloaded, by_rule), (3952, vec![("overloaded_by_delay_total", 3952)]));
}

/// What the sender of a bundle hears, whose call is answered after `took_ms` while later ones are answered at once.
fn heard_from_a_leader_that_is_behind(took_ms: u64) -> Result<(), ApiError> {
    let mut stage = Stage::new();
    let call = stage.send([purchase(0)], None);
    let slow = stage.asked(BUILDER);
    for salt in 1..=took_ms / 500 {
        stage.pass(500);
        stage.send([purchase(salt)], None);
        let asked = stage.all_asked(BUILDER).pop().unwrap();
        stage.judge(&asked, &Ok(PENDING));
    }
    stage.judge(&slow, &Ok(PENDING));
    stage.items(&call).remove(0).map(drop)
}

#[test]
fn a_save_is_not_given_up_while_its_leader_keeps_saving_but_nobody_waits_for_ever() {
    assert_eq!([4000, 5500].map(heard_from_a_leader_that_is_behind), [Ok(()), Err(ApiError::OutcomeUnknown)]);
}

#[test]
fn a_builder_that_is_short_of_processors_is_left_no_queue() {
    let (mut stage, mut salts, mut queue) = (Stage::new(), 0.., VecDeque::new());
    let (mut work, mut longest_ms) = (0, 0);
    // Ten senders offer 2,000 bundles a second, and the leader saves 500.
    for now_ms in (0..10_000).step_by(TICK_MS as usize) {
        stage.origin = client(now_ms / TICK_MS % 10, 1);
        stage.send(salts.by_ref().take(20).map(purchase), None);
        stage.pass(TICK_MS);
        queue.extend(stage.all_asked(BUILDER).into_iter().map(|asked| (now_ms, asked)));
        work += 5;
        while let Some((sent_ms, asked)) = queue.pop_front_if(|(_, it)| it.bundles().len() <= work) {
            work -= asked.bundles().len();
            stage.judge(&asked, &Ok(APPLIED));
            longest_ms = longest_ms.max(if now_ms > 5000 { now_ms - sent_ms } else { 0 });
        }
        assert!(!queue.is_empty() || work < 100, "it is left idle at {now_ms} ms");
    }
    assert!((1..800).contains(&longest_ms), "a call was with the leader for {longest_ms} ms");
}
