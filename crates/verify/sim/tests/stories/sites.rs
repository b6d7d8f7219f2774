//! A nation in small: five replicas in three cities, whose operator has stated no delay.

use std::collections::BTreeMap;

use sb_client::api::SendAndWait;
use sb_gateway::CallId;
use sb_group::Message;
use sb_host::Point;
use sb_protocol::{Name, Network, NodeId, Status};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, clocks::pay_on, genesis};

const GROUPS: [Name; 4] = [CASH, FEES, TICKETS, BUILDER];
/// Between two cities, each way.
const APART_MS: u64 = 15;
/// The longest that a lead waits to go home for the first time, and a few slots.
const RETURNED_AFTER_MS: u64 = 44_000;

/// City 0 has replicas 0 and 1, and so all the first leaders. Each city has an archive and a gateway.
fn city(id: NodeId) -> u16 {
    if GROUPS.contains(&id.group) { id.number / 2 } else { id.number }
}

/// How long transactions have waited for their outcomes.
#[derive(Debug, Default)]
struct Waits {
    singles_ms: Vec<u64>,
    bundles_ms: Vec<u64>,
}

impl Waits {
    /// Those of the slowest single and of the slowest bundle.
    fn longest_ms(&self) -> [u64; 2] {
        [&self.singles_ms, &self.bundles_ms].map(|waits_ms| *waits_ms.iter().max().unwrap())
    }
}

fn nation(seed: u64, apart_ms: u64, round_ms: u64) -> Story {
    let mut network = Network { delay_ms: 0, gateways: vec![0, 1, 2], ..Story::network(&THREE_LEDGERS) };
    GROUPS.into_iter().for_each(|group| *network.members_mut(group).unwrap() = (0..5).collect());
    let mut story = Story::start_with_rounds(seed, network, genesis(2, 1_000_000), round_ms);
    story.delay_by(move |from, to| if city(from) == city(to) { 0 } else { apart_ms });
    story.wait_ms(12_000);
    story
}

/// Its machines lose their power, and close no connection.
fn darken(story: &mut Story) {
    story.lose(|_, from, to, _| city(from) == 0 || city(to) == 0);
    story.nodes().into_iter().filter(|&id| city(id) == 0).for_each(|id| story.freeze(id, true));
}

fn relight(story: &mut Story) {
    let nodes = Vec::from_iter(story.nodes().into_iter().filter(|&id| city(id) == 0));
    nodes.iter().for_each(|&id| story.kill(id));
    story.wait_ms(100);
    story.heal();
    for id in nodes {
        story.freeze(id, false);
        story.boot(id);
    }
}

/// Sends a single and a bundle every `gap_ms` through the gateways of cities 1 and 2, and sees each applied.
fn shop(
    story: &mut Story,
    duration_ms: u64,
    gap_ms: u64,
    mut meanwhile: impl FnMut(&mut Story, u64),
) -> Waits {
    let (mut open, mut waits) = (BTreeMap::<CallId, (u64, bool)>::new(), Waits::default());
    for now_ms in 0.. {
        meanwhile(story, now_ms);
        if now_ms < duration_ms && now_ms % gap_ms == 0 {
            let (alice, gateway) = (Story::user(1), 1 + (now_ms / gap_ms % 2) as u16);
            let single = story.sign_payment(&alice, 60, &[CASH]);
            for (bundle, is_single) in [(single, true), (pay_on(story, &[CASH, FEES], 60), false)] {
                let call = story.begin(gateway, SendAndWait { bundle: bundle.into(), timeout_ms: None });
                open.insert(call, (now_ms, is_single));
            }
        } else if now_ms >= duration_ms && open.is_empty() {
            break;
        }
        story.wait_ms(1);
        open.retain(|&call, &mut (sent_ms, is_single)| {
            let Some(answer) = story.answer_so_far::<SendAndWait>(call) else { return true };
            let is_applied = matches!(&answer, Ok(it) if matches!(it.status, Status::Applied { .. }));
            assert!(is_applied, "what was sent at {sent_ms} ms ends at {now_ms} as {answer:?}");
            if is_single { &mut waits.singles_ms } else { &mut waits.bundles_ms }.push(now_ms - sent_ms);
            false
        });
    }
    waits
}

fn leaders(story: &mut Story) -> [u16; 4] {
    GROUPS.map(|group| story.leader(group).number)
}

/// Those of the leaders, and then those of the gateways.
fn delays_ms(story: &mut Story) -> Vec<u64> {
    let nodes = GROUPS.map(|group| story.leader(group)).into_iter().chain(story.members(NodeId::GATEWAYS));
    nodes.map(|id| story.delay_ms(id)).collect()
}

#[test]
fn the_city_with_every_leader_goes_dark_at_any_step_of_a_slot_and_nothing_is_refused_or_late() {
    for (round_ms, age_ms) in [(0, 0), (0, 100), (0, 900), (40, 100), (40, 500)] {
        let mut story = nation(age_ms, APART_MS, round_ms);

        let waits = shop(&mut story, 2500, 25, |story, now_ms| {
            if now_ms == 1000 + age_ms {
                darken(story);
            }
        });

        let [single_ms, bundle_ms] = waits.longest_ms();
        assert!(
            single_ms <= 1600 && bundle_ms <= 1800,
            "at {age_ms} ms of a slot: {single_ms} and {bundle_ms} ms"
        );
    }
}

#[test]
fn a_city_that_returns_gets_its_leads_back_once_each_and_no_transaction_misses_its_slot() {
    // A lead waits 10 s for a moment in which no link is open, and rounds under load leave none.
    [(0, 0), (40, 10_000)].into_iter().for_each(|(round_ms, later_ms)| return_a_city(round_ms, later_ms));
}

fn return_a_city(round_ms: u64, later_ms: u64) {
    let mut story = nation(0, APART_MS, round_ms);
    assert_eq!(delays_ms(&mut story), [APART_MS; 7]);
    darken(&mut story);
    story.wait_ms(3000);
    relight(&mut story);
    story.wait_ms(28_000);
    assert!(leaders(&mut story).iter().all(|&number| number >= 2), "a lead has gone back too soon");
    let moves = story.times_reached(Point::HandedOver);

    let [single_ms, bundle_ms] =
        shop(&mut story, RETURNED_AFTER_MS + later_ms - 28_000, 47, |_, _| {}).longest_ms();

    assert_eq!(leaders(&mut story), [0; 4]);
    assert_eq!(story.times_reached(Point::HandedOver), moves + 4);
    assert!(
        single_ms <= 1150 && bundle_ms <= 1450,
        "a single waited {single_ms} ms, and a bundle {bundle_ms}"
    );
}

#[test]
fn deadlines_follow_the_distance_both_ways() {
    let mut story = nation(0, 80, 0);
    assert_eq!(delays_ms(&mut story), [80; 7]);
    let [single_ms, bundle_ms] = shop(&mut story, 2000, 50, |_, _| {}).longest_ms();
    assert!(single_ms <= 2000, "a single waited {single_ms} ms");
    assert!(bundle_ms <= 3000, "a bundle waited {bundle_ms} ms");

    story.delay_by(|_, _| 0);
    story.wait_ms(1000);
    assert_eq!(delays_ms(&mut story), [0; 7]);

    story.revise(|network| network.delay_ms = 20);
    story.wait_ms(1000);
    assert_eq!(delays_ms(&mut story), [20; 7], "a stated delay is the least");
}

#[test]
fn one_peer_that_is_slow_or_frozen_or_lies_stretches_nobody_elses_deadlines() {
    let network = Network { delay_ms: 0, ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    let watch = |story: &mut Story, suspects: &[NodeId], meanwhile: &dyn Fn(&mut Story)| {
        for _ in 0..140 {
            meanwhile(story);
            story.wait_ms(50);
            for id in
                story.nodes().into_iter().filter(|id| !suspects.contains(id) && id.group != Story::ARCHIVES)
            {
                assert_eq!(story.delay_ms(id), 0, "{id} is misled by {suspects:?}");
            }
        }
    };
    let (archive, gateway) = (story.archives()[0], NodeId::gateway(0));
    let (follower, builder) = (NodeId { group: CASH, number: 1 }, story.leader(BUILDER));

    for liar in [gateway, builder] {
        watch(&mut story, &[], &|story| {
            let lie = Message::Ping { awaited: Vec::new(), delay_ms: u64::MAX, is_served: false };
            story
                .nodes()
                .into_iter()
                .filter(|to| to.group != liar.group)
                .for_each(|to| story.forge(liar, to, &lie));
        });
        // Until its word has lapsed, the next would be a second liar.
        story.wait_ms(3500);
    }
    for slow in [vec![follower], vec![archive], vec![gateway], story.members(FEES), story.members(BUILDER)] {
        slow.iter().for_each(|&id| story.delay(id, 90));
        watch(&mut story, &slow, &|_| {});
        slow.iter().for_each(|&id| story.delay(id, 0));
        story.wait_ms(1000);
    }
    for frozen in [story.leader(CASH), story.leader(BUILDER), gateway] {
        story.pause(frozen, 7000);
        watch(&mut story, &[], &|_| {});
    }
}

/// One ledger and the builders, close together, with three replicas each.
fn small() -> Story {
    Story::start(0, Story::network(&THREE_LEDGERS[..1]), genesis(2, 100))
}

fn restart(story: &mut Story, id: NodeId) {
    story.kill(id);
    story.wait_ms(1000);
    story.boot(id);
}

#[test]
fn the_lead_stays_where_the_operator_has_put_it_and_goes_back_there() {
    let (mut story, chosen) = (small(), NodeId { group: CASH, number: 2 });
    story.make_leader(chosen);
    story.wait_ms(RETURNED_AFTER_MS);
    assert_eq!(story.leader(CASH), chosen);

    restart(&mut story, chosen);
    assert_ne!(story.leader(CASH), chosen);
    story.wait_ms(RETURNED_AFTER_MS);

    assert_eq!(story.leader(CASH), chosen);
    assert_eq!(story.times_reached(Point::HandedOver), 2);
}

#[test]
fn a_slow_replica_gets_the_lead_back_only_when_it_is_quick_and_later_if_it_fails_again() {
    let (mut story, home) = (small(), NodeId { group: CASH, number: 0 });
    story.slow_disk(home, 150);
    story.wait_ms(10_000 + RETURNED_AFTER_MS);
    assert_ne!(story.leader(CASH), home);
    assert_eq!(story.times_reached(Point::HandedOver), 1);

    story.slow_disk(home, 0);
    story.wait_ms(RETURNED_AFTER_MS);
    assert_eq!(story.leader(CASH), home);

    restart(&mut story, home);
    story.wait_ms(RETURNED_AFTER_MS);
    assert_ne!(story.leader(CASH), home);
    story.wait_ms(30_000);
    assert_eq!(story.leader(CASH), home);
}

#[test]
fn a_leader_that_has_gone_for_its_callers_complaints_does_not_get_the_lead_back() {
    let (mut story, first, alice) = (small(), NodeId { group: CASH, number: 0 }, Story::user(1));
    // As over a link that drops large packets.
    story.lose(move |_, _, to, message| {
        to == first
            && matches!(message, Some(it @ (Message::Call { .. } | Message::Relayed { .. }))
                if sb_protocol::wire::encode(it).len() > 150)
    });
    while story.leader(CASH) == first {
        assert!(story.now_ms() < 20_000, "it keeps the lead");
        let single = story.sign_payment(&alice, 60, &[CASH]);
        let _may_be_lost = story.send(&single);
    }
    let moves = story.times_reached(Point::HandedOver);

    story.wait_ms(2 * RETURNED_AFTER_MS);

    assert_eq!(story.times_reached(Point::HandedOver), moves);
}

#[test]
fn a_leader_that_was_late_for_a_while_gets_the_lead_back() {
    let network = Network { delay_ms: 20, gateways: vec![0, 1, 2], ..Story::network(&THREE_LEDGERS[..2]) };
    let (mut story, home) =
        (Story::start_without_rounds(0, network, genesis(2, 1000)), NodeId { group: CASH, number: 0 });
    story.wait_ms(4000);
    // Too little for it to go by itself, or to miss a round.
    story.delay(home, 90);
    shop(&mut story, 4000, 500, |_, _| {});
    assert_ne!(story.leader(CASH), home);

    story.delay(home, 0);
    story.wait_ms(RETURNED_AFTER_MS);

    assert_eq!(story.leader(CASH), home);
}

/// Whether a bundle lands on the one ledger of three that is `far_ms` from all else.
fn lands_on_a_far_ledger(far_ms: u64, stated_ms: u64, round_ms: u64) -> bool {
    let network = Network { delay_ms: stated_ms, ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::found(0, network, genesis(2, 1000));
    story.set_round_ms(round_ms);
    story.delay_by(move |from, to| if (from.group == FEES) == (to.group == FEES) { 0 } else { far_ms });
    story.wait_ms(10_000);
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(8000);
    matches!(story.status(id), Status::Applied { .. })
}

#[test]
fn one_far_ledger_takes_bundles_if_the_usual_deadlines_or_a_stated_delay_have_room_for_it() {
    for round_ms in [Story::ROUND_MS, 0] {
        assert!(lands_on_a_far_ledger(50, 0, round_ms));
        assert!(lands_on_a_far_ledger(130, 130, round_ms));
    }
}

#[test]
fn one_very_far_ledger_takes_bundles_with_no_stated_delay() {
    assert!(lands_on_a_far_ledger(130, 0, Story::ROUND_MS), "its bundle has not landed");
}

/// Known issue 55.
#[test]
#[should_panic(expected = "has not landed")]
fn one_very_far_ledger_takes_bundles_with_no_stated_delay_and_no_rounds() {
    assert!(lands_on_a_far_ledger(130, 0, 0), "its bundle has not landed");
}
