//! Promise 5, and the waits of bundles, while a leader has a very bad link. A majority of its group are well, and
//! connected to each other and to a gateway throughout.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use sb_client::{
    ApiError,
    api::{SendBundle, WaitForOutcome},
};
use sb_group::{Message, Request};
use sb_protocol::{
    Address, Name, Network, NodeId, Status, Step,
    action::kind::{PAYMENTS, TICKETING},
};
use sb_sim::Story;

const SINGLE_WITHIN_MS: u64 = 2000;
const DELAY_MS: u64 = 10;
/// For how long the link is bad.
const FAULT_MS: u64 = 30_000;
const CASH: Name = Name::new("payments-0");
const LEADER: NodeId = NodeId { group: CASH, number: 0 };

/// Returns as a slot begins.
fn start(seed: u64, replicas: u16) -> Story {
    let mut network = Network { delay_ms: DELAY_MS, ..Story::network(&[(PAYMENTS, 0)]) };
    network.ledgers[0].members = (0..replicas).collect();
    let mut story = Story::start(seed, network, Story::genesis(2, 1000));
    story.wait_until_slot_age(0);
    assert_eq!(story.leader(CASH), LEADER);
    story
}

/// The longest wait while `loses` picks messages by the fault's age, the sender and the receiver.
fn longest_wait_ms(seed: u64, mut loses: impl FnMut(u64, NodeId, NodeId) -> bool + 'static) -> u64 {
    let mut story = start(seed, 3);
    let from_ms = story.now_ms();
    story.lose(move |now_ms, from, to, _| now_ms < from_ms + FAULT_MS && loses(now_ms - from_ms, from, to));
    send_singles(&mut story)
}

/// Sends singles one after the other, and returns the longest wait. The client does what the API asks of it: on an
/// error it tries the next gateway.
fn send_singles(story: &mut Story) -> u64 {
    let (alice, from_ms) = (Story::user(1), story.now_ms());
    let (mut longest_ms, mut gateway) = (0, 0);
    while story.now_ms() < from_ms + FAULT_MS {
        let single =
            story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
        let (sent_ms, mut id) = (story.now_ms(), None);
        while story.now_ms() < sent_ms + FAULT_MS {
            let is_applied = match id {
                None => story.ask(gateway, SendBundle { bundle: single.clone().into() }).map(|given| {
                    id = Some(given);
                    false
                }),
                Some(id) => story
                    .ask(gateway, WaitForOutcome { id, timeout_ms: None })
                    .map(|report| matches!(report.status, Status::Applied { .. })),
            };
            match is_applied {
                Ok(true) => break,
                Ok(false) => {}
                Err(_) => {
                    gateway ^= 1;
                    story.wait_ms(1);
                }
            }
        }
        longest_ms = longest_ms.max(story.now_ms() - sent_ms);
    }
    longest_ms
}

/// Says yes so many times in a hundred.
fn chance(seed: u64, percent: u64) -> impl FnMut() -> bool {
    let mut state = seed;
    move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) % 100 < percent
    }
}

fn assert_in_time(waits_ms: impl IntoIterator<Item = u64>) {
    let waits_ms = Vec::from_iter(waits_ms);
    assert!(waits_ms.iter().all(|&ms| ms <= SINGLE_WITHIN_MS), "the longest waits, in ms: {waits_ms:?}");
}

#[test]
fn a_leader_that_hears_for_10_ms_in_every_100_is_replaced() {
    assert_in_time([longest_wait_ms(0, |age_ms, _, to| to == LEADER && age_ms % 100 >= 10)]);
}

#[test]
fn a_leader_that_loses_nine_in_ten_of_what_it_is_sent_is_replaced() {
    assert_in_time((0..20).map(|seed| {
        let mut is_lost = chance(seed, 90);
        longest_wait_ms(seed, move |_, _, to| to == LEADER && is_lost())
    }));
}

fn is_between_leader_and_gateway(from: NodeId, to: NodeId) -> bool {
    from == LEADER && to.is_gateway() || to == LEADER && from.is_gateway()
}

#[test]
fn a_leader_whose_link_to_the_gateways_comes_and_goes_is_reached_through_its_followers() {
    assert_in_time([longest_wait_ms(0, |age_ms, from, to| {
        is_between_leader_and_gateway(from, to) && age_ms % 200 >= 30
    })]);
}

#[test]
fn a_leader_whose_link_to_the_gateways_loses_half_is_reached_through_its_followers() {
    assert_in_time((0..20).map(|seed| {
        let mut is_lost = chance(seed, 50);
        longest_wait_ms(seed, move |_, from, to| is_between_leader_and_gateway(from, to) && is_lost())
    }));
}

#[test]
fn a_leader_whose_link_to_the_gateways_is_slow_is_reached_through_its_followers() {
    assert_in_time([400, 700, 1100].map(|delay_ms| {
        let mut story = start(0, 3);
        story.delay_by(
            move |from, to| if is_between_leader_and_gateway(from, to) { delay_ms } else { DELAY_MS },
        );
        send_singles(&mut story)
    }));
}

/// Seed 770001255 with `--faults kill,cut,pause,bad-link,cut-leader,stall --delay-ms 20`.
#[test]
fn a_leader_that_is_reached_through_a_follower_that_turns_slow_is_reached_through_another() {
    assert_in_time((1..5).map(|number| {
        let (mut story, slow) = (start(0, 5), NodeId { group: CASH, number });
        story.lose(|_, from, to, _| is_between_leader_and_gateway(from, to));
        story.wait_ms(2000);
        // It turns slow little by little, as a queue does.
        for delay_ms in (0..=1200).step_by(50) {
            story.delay_by(move |from, _| if from == slow { DELAY_MS + delay_ms } else { DELAY_MS });
            story.wait_ms(200);
        }
        send_singles(&mut story)
    }));
}

/// A pong that comes the short way overtakes what is still on the long one, which is not lost for that.
#[test]
fn a_gateway_goes_back_to_the_direct_way_once_a_cut_has_healed() {
    for delay_ms in [10, 20, 50] {
        let mut network = Network { delay_ms, ..Story::network(&[(PAYMENTS, 0)]) };
        network.ledgers[0].members = (0..5).collect();
        let (mut story, alice) = (Story::start(0, network, Story::genesis(2, 1000)), Story::user(1));
        story.make_leader(LEADER);
        let (healed_ms, relayed_ms) = (story.now_ms() + 1000, Rc::new(Cell::new(0)));
        let last_relayed_ms = relayed_ms.clone();
        story.lose(move |now_ms, from, to, message| {
            if from.is_gateway() && matches!(message, Some(Message::Relayed { .. })) {
                relayed_ms.set(now_ms);
            }
            now_ms < healed_ms && is_between_leader_and_gateway(from, to)
        });
        while story.now_ms() < healed_ms + 10_000 {
            let single =
                story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
            story.begin(0, SendBundle { bundle: single.into() });
            story.wait_ms(23);
        }
        let detour_ms = last_relayed_ms.get() - healed_ms;
        assert!(
            detour_ms < 3500,
            "still relayed {detour_ms} ms after the healing, at {delay_ms} ms each way"
        );
    }
}

/// Its first pause has it search for every leader. In its second it asks nobody, so silence shows nothing.
#[test]
fn a_gateway_that_is_held_up_twice_takes_no_healthy_group_for_lost() {
    // Unless it is held up between a pong and its next ping, an answer awaits it when it runs again.
    for gap_ms in (60..200).step_by(10) {
        let (mut story, alice) = (start(0, 3), Story::user(1));
        let single =
            story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
        let id = story.send(&single).unwrap();
        let wait = story.begin(0, WaitForOutcome { id, timeout_ms: None });
        for _ in 0..2 {
            story.wait_ms(gap_ms);
            story.pause(NodeId::gateway(0), 200);
        }
        let status = story.answer::<WaitForOutcome>(wait).map(|report| report.status);
        assert!(
            matches!(status, Ok(Status::Applied { .. })),
            "{status:?}, with {gap_ms} ms between the pauses"
        );
    }
}

/// It answers the pings that have queued up all at once, and the pongs arrive in any order.
#[test]
fn a_leader_that_is_held_up_for_140_ms_is_not_taken_to_have_a_bad_link() {
    let is_deposed = |&seed: &u64| {
        let network = Network { delay_ms: 1, ..Story::network(&[(PAYMENTS, 0), (TICKETING, 0)]) };
        let mut story = Story::start(seed, network, Story::genesis(2, 100));
        story.wait_until_slot_age(500);
        story.pause(LEADER, 140);
        story.wait_until_slot_age(0);
        story.leader(CASH) != LEADER
    };
    assert_eq!(Vec::from_iter((0..100).filter(is_deposed)), [0; 0]);
}

/// The gateways are further off than the network's file says, so no way answers promptly.
#[test]
fn a_way_that_is_late_is_better_than_one_that_is_cut() {
    let mut story = start(0, 3);
    story.delay_by(|from, to| if from.is_gateway() || to.is_gateway() { 90 } else { DELAY_MS });
    story.wait_ms(2000);
    story.lose(|_, from, to, _| is_between_leader_and_gateway(from, to));
    assert_in_time([send_singles(&mut story)]);
}

/// The machine runs the leader and the client's first gateway. Its pings get through, and no call and its answer do.
#[test]
fn a_client_leaves_a_gateway_whose_machine_is_heard_for_30_ms_in_every_150() {
    assert_in_time((0..150).step_by(25).map(|phase_ms| {
        longest_wait_ms(0, move |age_ms, from, to| {
            (from.number == 0) != (to.number == 0) && (age_ms + phase_ms) % 150 >= 30
        })
    }));
}

/// The same machine is heard in step with the timers of its leader, so that it can commit nothing.
#[test]
fn a_leader_whose_machine_is_heard_for_25_ms_in_every_50_is_replaced() {
    assert_in_time((0..50).step_by(10).map(|phase_ms| {
        longest_wait_ms(0, move |age_ms, from, to| {
            (from.number == 0) != (to.number == 0) && (age_ms + phase_ms) % 50 >= 25
        })
    }));
}

#[test]
fn singles_are_soon_in_time_again_after_a_leader_begins_to_hear_pongs_and_no_acknowledgements() {
    for phase_ms in (0..50).step_by(10) {
        let mut story = start(0, 3);
        story.lose(move |now_ms, from, to, _| {
            (from.number == 0) != (to.number == 0) && (now_ms + phase_ms) % 50 >= 25
        });
        story.wait_ms(5000);
        assert_in_time([send_singles(&mut story)]);
    }
}

/// The leaders of a ledger and of the builder group each reach the other's group only through their followers,
/// for so much of each half second.
fn assert_bundles_land_through_two_relays(delay_ms: u64, cut_ms: u64) {
    [0, Story::ROUND_MS]
        .into_iter()
        .for_each(|round_ms| land_through_two_relays(0, delay_ms, cut_ms, round_ms));
}

fn land_through_two_relays(seed: u64, delay_ms: u64, cut_ms: u64, round_ms: u64) {
    let (fees, builders) = (Name::new("payments-1"), Name::new("builder-0"));
    let network = Network { delay_ms, ..Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]) };
    let start = if round_ms == 0 { Story::start_without_rounds } else { Story::start };
    let (mut story, alice) = (start(seed, network, Story::genesis(2, 1000)), Story::user(1));
    story.wait_ms(2000);
    let (ledger, builder) = (story.leader(CASH), story.leader(builders));
    let is_cut = move |near, far: NodeId| {
        near == ledger && far.group == builders || near == builder && far.group == CASH
    };
    story.lose(move |now_ms, from, to, _| now_ms % 500 < cut_ms && (is_cut(from, to) || is_cut(to, from)));
    story.wait_ms(2000);
    for age_ms in (0..1000).step_by(200) {
        story.wait_until_slot_age(age_ms);
        let steps = [CASH, fees].map(|it| Step::transfer(it, alice.address(), Address([7; 20]), 1));
        let bundle = story.sign(&alice, 60, steps.into());
        let id = story.send(&bundle).unwrap();
        story.wait_ms(3000);
        let status = story.status(id);
        assert!(
            matches!(status, Status::Applied { .. }),
            "with rounds of {round_ms} ms it is still {status:?}"
        );
    }
}

#[test]
fn bundles_land_through_two_relays_at_50_ms_each_way() {
    assert_bundles_land_through_two_relays(50, 500);
}

/// A cut that comes and goes is worse than one that lasts.
#[test]
fn bundles_land_while_a_cut_comes_and_goes_at_50_ms_each_way() {
    for seed in 0..14 {
        [0, Story::ROUND_MS]
            .into_iter()
            .for_each(|round_ms| land_through_two_relays(seed, 50, 250, round_ms));
    }
}

#[test]
fn bundles_land_through_two_relays_at_80_ms_each_way() {
    assert_bundles_land_through_two_relays(80, 500);
}

/// For each of five phases, a story in which the leader is cut off from the gateways for 700 ms in every 1,300.
fn far_leaders_that_are_cut_again_and_again(seed: u64) -> impl Iterator<Item = Story> {
    (0..1300).step_by(260).map(move |phase_ms| {
        let network = Network { delay_ms: 80, ..Story::network(&[(PAYMENTS, 0)]) };
        let mut story = Story::start(seed, network, Story::genesis(2, 1000));
        story.make_leader(LEADER);
        story.lose(move |now_ms, from, to, _| {
            is_between_leader_and_gateway(from, to) && (now_ms + phase_ms) % 1300 < 700
        });
        story
    })
}

/// Each cut costs a search, and at this distance the two together can cost the single its slot.
// Known issue: the first cuts of a far leader from its callers hold a single up.
#[test]
#[should_panic(expected = "the longest waits")]
fn a_single_outlasts_two_cuts_of_its_leader_from_the_gateways_at_80_ms_each_way() {
    for mut story in (0..40).flat_map(far_leaders_that_are_cut_again_and_again) {
        assert_in_time([send_singles(&mut story)]);
    }
}

#[test]
fn a_far_gateway_leaves_a_way_that_has_lost_pings_before_it_loses_a_call() {
    let stories = far_leaders_that_are_cut_again_and_again(0);
    let mut waits_ms = Vec::from_iter(stories.map(|mut story| send_singles(&mut story)));
    waits_ms.sort_unstable();
    assert!(waits_ms[2] < 1600, "the longest waits, in ms: {waits_ms:?}");
}

#[test]
fn a_far_leader_that_is_cut_from_the_gateways_again_and_again_passes_the_lead_on() {
    assert_in_time(far_leaders_that_are_cut_again_and_again(0).map(|mut story| {
        send_singles(&mut story);
        assert_ne!(story.leader(CASH), LEADER);
        send_singles(&mut story)
    }));
}

/// The gateway gives up early here, and the single is saved all the same.
#[test]
fn a_single_whose_answers_are_all_lost_is_not_called_unsent() {
    let (mut story, alice) = (start(0, 3), Story::user(1));
    story.lose(|_, _, to, message| {
        to.is_gateway() && matches!(message, Some(Message::Answer { .. } | Message::Relayed { .. }))
    });
    let single = story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
    let sent_ms = story.now_ms();
    let answer = story.send(&single);
    assert!(matches!(answer, Err(ApiError::OutcomeUnknown)), "{answer:?}");
    assert!(story.now_ms() < sent_ms + 1000);
    story.heal();
    story.wait_ms(2000);
    assert_eq!(story.balance(CASH, Address([7; 20])), Ok(1));
}

/// Its answers take longer than a gateway bears with calls that are lost.
#[test]
fn a_far_ledger_with_slow_disks_is_not_taken_for_one_that_loses_calls() {
    for (delay_ms, disk_ms) in [(80, 0), (80, 300), (0, 600)] {
        let network = Network { delay_ms, ..Story::network(&[(PAYMENTS, 0)]) };
        let (mut story, alice) = (Story::start(0, network, Story::genesis(2, 1000)), Story::user(1));
        story.members(CASH).into_iter().for_each(|id| story.slow_disk(id, disk_ms));
        let pay = vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)];
        for _ in 0..10 {
            let single = story.sign(&alice, 300, pay.clone());
            let outcome =
                story.send(&single).and_then(|id| story.ask(0, WaitForOutcome { id, timeout_ms: None }));
            assert!(matches!(&outcome, Ok(it) if it.status.is_final()), "{delay_ms}, {disk_ms}: {outcome:?}");
        }
    }
}

/// Another leader would have the same disks, so an election would only add to the wait.
#[test]
fn a_leader_stays_while_all_disks_of_its_group_stall() {
    let elections = [300, 500, 700, 1000, 2000].map(|disk_ms| {
        let (mut story, alice) = (start(0, 3), Story::user(1));
        let term = |story: &Story| story.replica(LEADER).unwrap().term;
        let first_term = term(&story);
        story.members(CASH).into_iter().for_each(|id| story.slow_disk(id, disk_ms));
        for _ in 0..50 {
            let single =
                story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
            story.begin(0, SendBundle { bundle: single.into() });
            story.wait_ms(200);
        }
        term(&story) - first_term
    });
    assert_eq!(elections, [0; 5]);
}

/// Whether a message is one of those that fill a packet: a call to save or to stage, by whichever way.
fn is_large(from: NodeId, message: Option<&Message>) -> bool {
    match message {
        Some(Message::Call { request, .. }) => {
            matches!(**request, Request::Save { .. } | Request::Stage { .. })
        }
        Some(Message::Relayed { message, .. }) => {
            is_large(from, Message::decode(message, from).ok().as_ref())
        }
        _ => false,
    }
}

fn troubles(story: &Story, id: NodeId) -> String {
    story.troubles(id).join("; ")
}

#[test]
fn a_leader_that_gets_pings_and_no_large_call_passes_the_lead_on() {
    assert_in_time((0..1000).step_by(100).map(|age_ms| {
        let mut story = start(0, 3);
        story.wait_ms(age_ms);
        story.lose(|_, from, to, message| to == LEADER && is_large(from, message));
        send_singles(&mut story)
    }));
}

#[test]
fn the_lead_passes_each_replica_that_gets_no_large_call_and_rests_with_one_that_does() {
    let mut story = start(0, 5);
    story.lose(|_, from, to, message| to.group == CASH && to.number < 3 && is_large(from, message));
    send_singles(&mut story);
    let leader = story.leader(CASH);
    assert_eq!((leader.number, troubles(&story, leader)), (3, String::new()));
    assert_in_time([send_singles(&mut story)]);
}

#[test]
fn bundles_land_though_a_ledgers_leader_gets_no_large_call_and_it_says_why_it_has_gone() {
    let fees = Name::new("payments-1");
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
    let (mut story, alice) = (Story::start(0, network, Story::genesis(2, 1000)), Story::user(1));
    story.make_leader(LEADER);
    story.lose(|_, from, to, message| to == LEADER && is_large(from, message));
    let steps = [CASH, fees].map(|it| Step::transfer(it, alice.address(), Address([7; 20]), 1));
    let bundle = story.sign(&alice, 60, steps.into());
    let id = story.send(&bundle).unwrap();
    story.wait_ms(2500);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    let said = troubles(&story, LEADER);
    assert!(said.contains("passed the lead on, since the calls of builder-0 keep getting lost"), "{said}");
}

/// As on TCP, all that follows a large call on its connection is lost with it, until that is made again. So the
/// caller finds each way silent in turn, and no ping ever asks after a call by the way that the call went.
fn stall_connections_at_large_calls(story: &mut Story) {
    let mut stalled_until_ms = BTreeMap::new();
    story.lose(move |now_ms, from, to, message| {
        if to != LEADER || message.is_none() {
            return false;
        }
        let until_ms = stalled_until_ms.entry(from).or_insert(0);
        if now_ms >= *until_ms && is_large(from, message) {
            *until_ms = now_ms + 1200;
        }
        now_ms < *until_ms
    });
}

#[test]
fn bundles_land_though_each_large_call_stalls_its_connection_to_a_ledgers_leader() {
    let fees = Name::new("payments-1");
    let waits_ms = Vec::from_iter((0..1000).step_by(100).map(|age_ms| {
        let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let (mut story, alice) = (Story::start(0, network, Story::genesis(2, 1000)), Story::user(1));
        story.make_leader(LEADER);
        story.wait_ms(2000);
        story.wait_until_slot_age(age_ms);
        stall_connections_at_large_calls(&mut story);
        let steps = [CASH, fees].map(|it| Step::transfer(it, alice.address(), Address([7; 20]), 1));
        let (bundle, sent_ms) = (story.sign(&alice, 60, steps.into()), story.now_ms());
        let id = story.send(&bundle).unwrap();
        while !matches!(story.status(id), Status::Applied { .. }) && story.now_ms() < sent_ms + FAULT_MS {
            story.wait_ms(50);
        }
        story.now_ms() - sent_ms
    }));
    assert!(waits_ms.iter().all(|&ms| ms <= 3000), "the waits, in ms: {waits_ms:?}");
}

#[test]
fn a_gateway_whose_every_connection_stalls_moves_the_lead_as_soon_as_one_is_made_again() {
    for age_ms in (0..1000).step_by(100) {
        let (mut story, alice) = (start(0, 3), Story::user(1));
        story.wait_ms(age_ms);
        stall_connections_at_large_calls(&mut story);
        let single =
            story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
        story.begin(0, SendBundle { bundle: single.into() });
        story.wait_ms(1500);
        assert_ne!(story.leader(CASH), LEADER, "sent {age_ms} ms into the slot");
    }
}

/// No complaint can reach the leader until a stalled connection is made again, but its followers' reports do.
#[test]
fn singles_are_in_time_though_each_large_call_stalls_its_connection_to_the_leader() {
    assert_in_time((0..1000).step_by(100).map(|age_ms| {
        let mut story = start(0, 3);
        story.have_singles_wait_for_the_cut();
        story.wait_ms(age_ms);
        stall_connections_at_large_calls(&mut story);
        send_singles(&mut story)
    }));
}

/// No leader would do better for that gateway.
#[test]
fn a_gateway_that_loses_its_own_calls_moves_the_lead_seldom_and_never_while_another_is_served() {
    for (gateways, most_elections) in [(&[1, 0][..], 0), (&[0], 18)] {
        let (mut story, alice) = (start(0, 3), Story::user(1));
        let term = |story: &Story| story.replica(LEADER).unwrap().term;
        let first_term = term(&story);
        story.lose(|_, from, _, message| from == NodeId::gateway(0) && is_large(from, message));
        for &gateway in gateways.iter().cycle().take(1200) {
            let single =
                story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 1)]);
            story.begin(gateway, SendBundle { bundle: single.into() });
            story.wait_ms(100);
        }
        assert!(term(&story) - first_term <= most_elections, "{} elections", term(&story) - first_term);
        let leader = story.leader(CASH);
        assert!(troubles(&story, leader).contains("the calls of gateway/0 keep getting lost"));
    }
}

/// Which messages get through depends on the phase. At some, only heartbeats and their answers do.
#[test]
fn a_leader_whose_machine_is_heard_for_25_ms_in_every_50_holds_singles_up_for_long_at_no_phase() {
    let is_late = |&phase_ms: &u64| {
        let mut story = start(0, 3);
        story.lose(move |now_ms, from, to, _| {
            (from.number == 0) != (to.number == 0) && (now_ms + phase_ms) % 50 >= 25
        });
        story.wait_ms(3000);
        send_singles(&mut story) > SINGLE_WITHIN_MS
    };
    assert_eq!(Vec::from_iter((0..50).filter(is_late)), [0; 0]);
}
