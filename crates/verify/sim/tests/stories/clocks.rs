//! Clocks that go wrong, and are put right.

use sb_client::api::{GetHead, SendBundle, Simulate};
use sb_group::{CLOCKS_DISAGREE, Message, TimeReading};
use sb_protocol::{BundleId, Name, Network, NodeId, Reason, Refusal, SignedBundle, Status, Step};
use sb_sim::{ResumedClocks, Story};

use crate::{BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, TICKETS, genesis, machines::nodes};

/// Sends a single each second, and returns the ids of those that were acknowledged.
fn pay_each_second(story: &mut Story, seconds: usize, lifetime_s: u32) -> Vec<BundleId> {
    let alice = Story::user(1);
    let pay = |_| {
        story.wait_until_slot_age(500);
        let single = story.sign_payment(&alice, lifetime_s, &[CASH]);
        story.send(&single).ok()
    };
    (0..seconds).filter_map(pay).collect()
}

#[test]
fn service_is_normal_within_30_s_of_correcting_clocks_that_went_ahead_in_small_steps() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1000));
    let wrong = story.members(CASH).split_off(1);

    // Each step is left alone for just long enough that the group's time follows it.
    for _ in 0..12 {
        wrong.iter().for_each(|&id| story.move_clock(id, 9000));
        pay_each_second(&mut story, 21, 130);
    }
    wrong.iter().for_each(|&id| story.move_clock(id, -12 * 9000));
    story.wait_ms(29_000);

    let ids = pay_each_second(&mut story, 20, 10);
    story.wait_ms(1000);
    assert_eq!(story.tally(&ids), [("applied", 20)].into());
}

#[test]
fn nothing_lands_again_when_its_slot_comes_again_whether_or_not_it_was_pruned() {
    for (retention_s, status) in [(None, "applied"), (Some(4), "pruned")] {
        let network = Network { retention_s, ..Story::network(&THREE_LEDGERS) };
        let (mut story, alice) = (Story::start(0, network, genesis(2, 100)), Story::user(1));
        // The bundle would succeed a second time, as the single would.
        let pay = vec![Step::transfer(CASH, alice.address(), SHOP, 1)];
        let both = [CASH, FEES].map(|it| Step::transfer(it, alice.address(), SHOP, 1)).into();
        let sent = [pay, both].map(|steps| story.sign(&alice, 10, steps));
        let ids = story.send_all(&sent);
        let first_slot = story.ask(0, GetHead { ledger: CASH }).unwrap().slot;
        story.wait_ms(100_000);

        let nodes = [CASH, FEES, BUILDER, NodeId::GATEWAYS].map(|group| story.members(group)).concat();
        nodes.into_iter().for_each(|id| story.move_clock(id, -130_000));
        let mut has_come_again = false;
        for _ in 0..45 {
            story.send_all(&sent);
            story.wait_ms(1000);
            has_come_again |= story.ask(0, GetHead { ledger: CASH }).unwrap().slot <= first_slot;
        }
        assert!(has_come_again);
        assert_eq!(story.tally(&ids), [(status, 2)].into());
        assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, alice.address())), [Ok(98), Ok(99)]);
    }
}

pub(crate) const HOUR_MS: i64 = 3_600_000;

pub(crate) fn three_ledgers() -> Story {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
    story.wait_ms(2000);
    story
}

pub(crate) fn pay_on(story: &mut Story, ledgers: &[Name], lifetime_s: u32) -> SignedBundle {
    let alice = Story::user(1);
    story.sign_payment(&alice, lifetime_s, ledgers)
}

/// The `nodes` are off for `off_ms`, and start again with their clocks moved.
pub(crate) fn reboot(story: &mut Story, nodes: &[NodeId], off_ms: u64, by_ms: i64) {
    nodes.iter().for_each(|&id| story.kill(id));
    story.wait_ms(off_ms);
    for &id in nodes {
        story.move_clock(id, by_ms);
        story.boot(id);
    }
}

pub(crate) fn has_expired(status: Status) -> bool {
    matches!(status, Status::Failed(failure) if failure.reason == Reason::Expired)
}

#[test]
fn service_is_normal_30_s_after_a_correction_though_small_ones_keep_following() {
    for by_ms in [HOUR_MS, -HOUR_MS] {
        let mut story = three_ledgers();
        let replicas = story.members(CASH);
        reboot(&mut story, &replicas, 0, by_ms);
        story.wait_ms(5000);
        replicas.iter().for_each(|&id| story.move_clock(id, -by_ms));
        for trim_ms in [150, -150, 150, -150] {
            story.wait_ms(7000);
            replicas.iter().for_each(|&id| story.move_clock(id, trim_ms));
        }
        story.wait_ms(2000);
        let sent = [&[CASH, FEES][..], &[CASH]].map(|ledgers| pay_on(&mut story, ledgers, 10));
        let ids = story.send_all(&sent);
        story.wait_ms(2000);
        assert_eq!(story.tally(&ids), [("applied", 2)].into());
    }
}

#[test]
fn a_bundle_that_a_builder_saves_while_it_is_ahead_fails_at_its_true_expiry_or_lands_once_that_is_mended() {
    let mut story = three_ledgers();
    let builders = story.members(BUILDER);
    reboot(&mut story, &builders, 0, 100_000);
    story.wait_ms(2000);
    let ids = [105, 140].map(|lifetime_s| pay_on(&mut story, &[CASH, FEES], lifetime_s));
    let [short, long] = ids.map(|bundle| story.send(&bundle).unwrap());
    story.wait_ms(103_000);
    assert!(!story.status(short).is_final());
    story.wait_ms(5000);
    assert!(has_expired(story.status(short)));

    reboot(&mut story, &builders, 0, -100_000);
    story.wait_ms(5000);
    assert!(matches!(story.status(long), Status::Applied { .. }));
}

#[test]
fn a_ledger_that_boots_behind_takes_no_expired_single_from_its_first_moment_and_every_good_one() {
    // In the second case its time has not gone back, but its outage seems shorter than it was.
    for (is_builder_down, off_ms) in [(true, 0), (false, 90_000)] {
        let mut story = three_ledgers();
        let mut single = pay_on(&mut story, &[CASH], if is_builder_down { 5 } else { 95 });
        story.wait_ms(10_000);
        story.members(BUILDER).into_iter().filter(|_| is_builder_down).for_each(|id| story.kill(id));
        let replicas = story.members(CASH);
        reboot(&mut story, &replicas, off_ms, -60_000);
        for _ in 0..100 {
            assert!(story.send(&single).is_err());
            story.wait_ms(30);
        }
        single = pay_on(&mut story, &[CASH], 5);
        let id = story.send(&single).unwrap();
        story.wait_ms(2000);
        assert!(matches!(story.status(id), Status::Applied { .. }));
    }
}

#[test]
fn a_single_that_was_saved_in_time_does_not_land_late_on_a_ledger_that_boots_behind() {
    let mut story = three_ledgers();
    story.have_singles_wait_for_the_cut();
    story.wait_until_slot_age(100);
    let single = pay_on(&mut story, &[CASH], 70);
    let id = story.send(&single).unwrap();
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 90_000, -60_000);
    story.wait_ms(80_000);
    assert!(has_expired(story.status(id)), "{:?}", story.status(id));
}

#[test]
fn no_clocks_but_its_own_cost_a_ledger_a_single() {
    for by_ms in [HOUR_MS, -HOUR_MS] {
        let mut story = three_ledgers();
        let others = nodes(&story, &[FEES, BUILDER, NodeId::GATEWAYS]);
        reboot(&mut story, &others, 0, by_ms);
        for is_after_an_outage in [false, true] {
            let replicas = story.members(CASH);
            reboot(&mut story, &replicas, if is_after_an_outage { 30_000 } else { 0 }, 0);
            story.wait_ms(3000);
            let ids = pay_each_second(&mut story, 10, 5);
            story.wait_ms(1000);
            assert_eq!(story.tally(&ids), [("applied", 10)].into());
        }
    }
}

#[test]
fn what_expired_during_one_groups_outage_fails_as_soon_as_it_is_back() {
    for (home, ledgers) in [(BUILDER, &[CASH, FEES][..]), (CASH, &[CASH])] {
        let mut story = three_ledgers();
        story.have_singles_wait_for_the_cut();
        story.wait_until_slot_age(100);
        let signed = pay_on(&mut story, ledgers, 60);
        let id = story.send(&signed).unwrap();
        let replicas = story.members(home);
        reboot(&mut story, &replicas, 70_000, 0);
        story.wait_ms(4000);
        assert!(has_expired(story.status(id)), "{:?}", story.status(id));
    }
}

#[test]
fn a_simulation_fails_as_expired_by_the_ledgers_time_and_not_by_the_gateways() {
    for by_ms in [0, HOUR_MS, -HOUR_MS] {
        let mut story = three_ledgers();
        story.move_clock(NodeId::gateway(0), by_ms);
        let bundle = pay_on(&mut story, &[CASH, FEES], 5).bundle;
        for expected in [None, Some(Reason::Expired)] {
            let simulation = story.ask(0, Simulate { bundle: bundle.clone() }).unwrap();
            assert_eq!(simulation.failure.map(|failure| failure.reason), expected);
            story.wait_ms(6000);
        }
    }
}

#[test]
fn a_simulation_during_a_failover_does_not_go_by_the_gateways_time() {
    for (by_ms, age_ms, expected) in [(HOUR_MS, 0, None), (-HOUR_MS, 6000, Some(Reason::Expired))] {
        let mut story = three_ledgers();
        story.move_clock(NodeId::gateway(0), by_ms);
        let (bundle, members) = (pay_on(&mut story, &[CASH], 5).bundle, story.members(CASH));
        story.wait_ms(age_ms);
        let leader = story.leader(CASH);
        // The others answer pings, and cannot elect.
        story.kill(leader);
        story.lose(|_, from, to, _| from.group == CASH && to.group == CASH);
        story.wait_ms(500);
        let call = story.begin(0, Simulate { bundle: bundle.clone() });
        story.wait_ms(10);
        story.heal();
        let simulation = story.answer::<Simulate>(call).unwrap();
        assert_eq!(simulation.failure.map(|failure| failure.reason), expected);

        members.into_iter().filter(|&it| it != leader).for_each(|it| story.kill(it));
        story.wait_ms(1000);
        assert_eq!(story.ask(0, Simulate { bundle }).err(), Some(sb_client::ApiError::Unavailable));
    }
}

/// Saves a bundle with a minute to live. All nodes are then off for `off_ms`, and boot with their clocks moved.
fn bundle_through_a_restart_of_all(off_ms: u64, by_ms: i64) -> (Story, BundleId, Vec<NodeId>) {
    let mut story = three_ledgers();
    story.wait_until_slot_age(100);
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    let id = story.send(&bundle).unwrap();
    let all = nodes(&story, &[CASH, FEES, crate::TICKETS, BUILDER, NodeId::GATEWAYS]);
    reboot(&mut story, &all, off_ms, by_ms);
    (story, id, all)
}

#[test]
fn witnesses_whose_clocks_went_ahead_too_make_no_bundle_fail() {
    let (mut story, id, all) = bundle_through_a_restart_of_all(0, HOUR_MS);
    story.wait_ms(31_000);
    reboot(&mut story, &all, 0, -HOUR_MS);
    story.wait_ms(5000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

// Known issue: after an outage of the whole network, what has expired stays pending for the life that it had left.
// Every node sees here what it sees in the story above.
#[test]
#[should_panic(expected = "it expired an hour ago, and is pending")]
fn what_expired_during_an_outage_of_the_whole_network_fails_within_30_s() {
    let (mut story, id, _) = bundle_through_a_restart_of_all(HOUR_MS as u64, 0);
    story.wait_ms(31_000);
    assert!(story.status(id).is_final(), "it expired an hour ago, and is pending");
}

/// A ledger is off for `outage_ms`. Then the clocks of `witnesses` are right, or an hour behind.
/// A single that expires before its cut fails in time, unless they are behind and it `is_refused`.
fn assert_single_expires_within_2_s(outage_ms: u64, witnesses: &[Name], is_refused: bool) {
    for by_ms in [0, -HOUR_MS] {
        let network = Network { slot_ms: 750, ..Story::network(&THREE_LEDGERS) };
        let mut story = Story::start(0, network, genesis(2, 1000));
        let (replicas, witnesses) = (story.members(CASH), nodes(&story, witnesses));
        reboot(&mut story, &replicas, outage_ms, 0);
        reboot(&mut story, &witnesses, 0, by_ms);
        // It expires at 31,000 ms, and the next cut is at 31,500.
        story.wait_ms(30_800 - story.now_ms());
        let single = pay_on(&mut story, &[CASH], 1);
        if is_refused && by_ms < 0 {
            return assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()));
        }
        let id = story.send(&single).unwrap();
        story.wait_ms(2000);
        let status = story.status(id);
        assert!(has_expired(status), "with gateways {by_ms} ms off, it is {status:?}");
    }
}

#[test]
fn gateways_alone_cannot_keep_an_expired_single_pending() {
    assert_single_expires_within_2_s(0, &[NodeId::GATEWAYS], false);
}

/// The ledger sees here what it would see if it had come back at once, with its clocks ahead.
#[test]
fn a_single_that_expires_before_its_cut_is_refused_while_the_gateways_are_behind() {
    assert_single_expires_within_2_s(20_000, &[NodeId::GATEWAYS], true);
}

/// The ledger may have been founded ahead.
#[test]
fn a_single_that_expires_before_its_cut_is_refused_while_all_its_witnesses_are_behind() {
    assert_single_expires_within_2_s(0, &[NodeId::GATEWAYS, BUILDER], true);
}

// Known issue: with most of the whole network's clocks behind, a transaction lands after its expiry.
#[test]
#[should_panic(expected = "it has landed after its expiry")]
fn nothing_lands_after_its_expiry_though_all_clocks_are_behind() {
    let mut story = three_ledgers();
    let single = pay_on(&mut story, &[CASH], 5);
    let all = nodes(&story, &[CASH, FEES, crate::TICKETS, BUILDER, NodeId::GATEWAYS]);
    reboot(&mut story, &all, 60_000, -60_000);
    story.wait_ms(2000);
    let Ok(id) = story.send(&single) else { return };
    story.wait_ms(2000);
    assert!(!matches!(story.status(id), Status::Applied { .. }), "it has landed after its expiry");
}

/// A network in which these `groups` are founded with their clocks an hour ahead.
pub(crate) fn founded_ahead(groups: &[Name]) -> Story {
    let network = Network { retention_s: Some(60), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::found(0, network, genesis(2, 1000));
    let nodes = nodes(&story, groups);
    nodes.iter().for_each(|&id| story.move_clock(id, HOUR_MS));
    reboot(&mut story, &nodes, 0, 0);
    story.wait_ms(10_000);
    story
}

/// It has no earlier time to doubt its own by.
#[test]
fn a_ledger_that_was_founded_behind_takes_no_expired_single_and_every_good_one() {
    let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 0, -100_000);
    let single = pay_on(&mut story, &[CASH], 5);
    story.wait_ms(30_000);
    assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()));
    assert_good_singles_land(&mut story);
}

/// As machines do that keep no time while they are off. The ledger sees no step, and so has nothing to doubt.
#[test]
fn a_ledger_whose_clocks_stood_still_in_its_outage_takes_no_expired_single_and_every_good_one() {
    let mut story = three_ledgers();
    let single = pay_on(&mut story, &[CASH], 30);
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 90_000, -90_000);
    story.wait_ms(3000);
    assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()));
    assert_good_singles_land(&mut story);
}

/// The gateways go 90 s ahead. Then their machines and the ledger's stand still for 90 s, as paused virtual machines do.
/// No process restarts. The ledger hears what the liar's victim hears in the next story, but here the time is true.
#[test]
fn a_ledger_whose_machines_stood_still_takes_no_expired_single() {
    let until_the_pause = || {
        let mut story = three_ledgers();
        story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, 90_000));
        story.wait_ms(1000);
        story
    };
    let (mut story, mut paused) = (until_the_pause(), until_the_pause());
    let single = pay_on(&mut story, &[CASH], 60);
    let machines = nodes(&story, &[CASH, NodeId::GATEWAYS]);
    machines.iter().for_each(|&id| story.kill(id));
    story.wait_ms(90_000);
    machines.iter().for_each(|&id| story.resume_machine(id, &mut paused, ResumedClocks::Stale));
    story.wait_ms(1000);
    assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()), "an expired single is taken");
}

// Known issue: a lying builder group gets a ledger's good singles refused, while most gateways' clocks are ahead.
// The ledger sees here what it would see if its own machines had stood still for an hour.
#[test]
#[should_panic(expected = "a good single is refused")]
fn a_ledger_takes_good_singles_though_the_builder_group_lies_that_the_gateways_are_right() {
    let mut story = three_ledgers();
    story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, HOUR_MS));
    story.wait_ms(1000);
    let (liar, leader) = (story.leader(BUILDER), story.leader(CASH));
    story.members(BUILDER).into_iter().filter(|&id| id != liar).for_each(|id| story.kill(id));
    story.wait_ms(3000);
    story.forge(
        liar,
        leader,
        &Message::Time { reading: TimeReading { time_ms: u64::MAX, believed_ms: u64::MAX }, pass_on: true },
    );
    story.wait_ms(10);
    let single = pay_on(&mut story, &[CASH], 60);
    assert!(story.send(&single).is_ok(), "a good single is refused");
}

/// A single with 4 s to live waits for its cut. Just for that cut, a lying builder group bears out gateways that are ahead.
fn overtake_a_single_by_a_lie() -> (Story, BundleId) {
    let mut story = three_ledgers();
    story.have_singles_wait_for_the_cut();
    story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, 8000));
    story.wait_ms(25_000);
    let (liar, leader) = (story.leader(BUILDER), story.leader(CASH));
    story.wait_until_slot_age(500);
    let single = pay_on(&mut story, &[CASH], 4);
    let id = story.send(&single).unwrap();
    story.wait_until_slot_age(990);
    story.lose(|_, from, _, message| {
        from.group == BUILDER
            && matches!(message, Some(Message::Time { reading, .. }) if reading.time_ms < u64::MAX)
    });
    let reading = TimeReading { time_ms: u64::MAX, believed_ms: u64::MAX };
    story.forge(liar, leader, &Message::Time { reading, pass_on: true });
    story.wait_until_slot_age(100);
    story.heal();
    story.wait_until_slot_age(500);
    story.wait_ms(1000);
    (story, id)
}

// Known issue 18: what has once expired by the witnesses never runs, even if they take that time back.
#[test]
#[should_panic(expected = "it is pending after 2 s")]
fn a_single_is_final_within_2_s_though_a_lie_about_the_time_came_at_its_cut() {
    let (mut story, id) = overtake_a_single_by_a_lie();
    assert!(story.status(id).is_final(), "it is pending after 2 s");
}

#[test]
fn a_single_that_a_lie_about_the_time_has_overtaken_is_final_within_2_s_of_its_expiry() {
    let (mut story, id) = overtake_a_single_by_a_lie();
    // It was sent 2 s ago, with 4 s to live at most.
    story.wait_ms(4000);
    assert!(story.status(id).is_final());
}

// Known issue 18. It sees the same when it has come back an hour behind together with the ledgers.
#[test]
#[should_panic(expected = "a good bundle is refused")]
fn a_builder_group_takes_good_bundles_though_the_gateways_and_the_archives_have_always_been_ahead() {
    let mut story = founded_ahead(&[NodeId::GATEWAYS, Story::ARCHIVES]);
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    assert_ne!(story.send(&bundle), Err(CLOCKS_DISAGREE.into()), "a good bundle is refused");
}

/// The ledger is off for 90 s, and so is the builder group. The gateways run on, with right clocks.
fn come_back_behind_without(down: &[Name]) {
    let mut story = three_ledgers();
    let single = pay_on(&mut story, &[CASH], 60);
    nodes(&story, down).into_iter().for_each(|id| story.kill(id));
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 90_000, -60_000);
    story.wait_ms(3000);
    let Ok(id) = story.send(&single) else { return };
    story.wait_ms(2000);
    assert!(!matches!(story.status(id), Status::Applied { .. }), "it has landed after its expiry");
}

#[test]
fn nothing_lands_after_its_expiry_on_a_ledger_that_comes_back_behind_while_the_builder_is_down() {
    come_back_behind_without(&[BUILDER]);
}

/// The gateways' uptime shows how long the ledger was off.
#[test]
fn nothing_lands_after_its_expiry_on_a_ledger_that_comes_back_behind_while_the_archives_are_down_too() {
    come_back_behind_without(&[BUILDER, Story::ARCHIVES]);
}

/// Every node sees here what it would see after an outage of 280 s, so there the failure comes that much late.
#[test]
fn nothing_fails_as_expired_early_though_all_clocks_are_ahead() {
    let mut story = three_ledgers();
    let all = nodes(&story, &[CASH, FEES, TICKETS, BUILDER, NodeId::GATEWAYS]);
    reboot(&mut story, &all, 0, 280_000);
    story.wait_ms(3000);
    story.members(FEES).into_iter().for_each(|id| story.kill(id));
    let bundle = pay_on(&mut story, &[CASH, FEES], 300);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(30_000);
    assert!(!has_expired(story.status(id)), "it has minutes to live");
    story.wait_ms(255_000);
    assert!(!has_expired(story.status(id)), "it has 15 s to live");
    story.wait_ms(20_000);
    assert!(has_expired(story.status(id)));
}

#[track_caller]
pub(crate) fn assert_good_singles_land(story: &mut Story) {
    let ids = pay_each_second(story, 5, 5);
    story.wait_ms(1000);
    assert_eq!(story.tally(&ids), [("applied", 5)].into(), "good singles are refused");
}

/// Two machines of three go ahead, and the first has the only gateway. Then the second is put right.
#[test]
fn one_wrong_clock_is_outvoted_though_it_is_the_gateways_and_was_once_the_groups() {
    let network = Network { gateways: vec![0], ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 1000));
    story.wait_ms(2000);
    let all = nodes(&story, &[CASH, FEES, crate::TICKETS, BUILDER, NodeId::GATEWAYS]);
    all.iter().filter(|id| id.number < 2).for_each(|&id| story.move_clock(id, HOUR_MS));
    story.wait_ms(30_000);
    all.iter().filter(|id| id.number == 1).for_each(|&id| story.move_clock(id, -HOUR_MS));
    story.wait_ms(29_000);

    assert_good_singles_land(&mut story);
    let bundle = pay_on(&mut story, &[CASH, FEES], 5);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

#[test]
fn witnesses_that_are_ahead_take_nothing_off_the_life_of_a_saved_bundle() {
    let mut story = founded_ahead(&[CASH, FEES, crate::TICKETS]);
    let builders = story.members(BUILDER);
    reboot(&mut story, &builders, 30_000, 0);
    story.wait_ms(3000);
    let bundle = pay_on(&mut story, &[CASH, FEES], 30);
    let id = story.send(&bundle).unwrap();
    story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, HOUR_MS));
    story.wait_ms(27_000);
    assert!(!story.status(id).is_final(), "it has 2 s to live, and is {:?}", story.status(id));
    story.wait_ms(5000);
    assert!(has_expired(story.status(id)));
}

#[test]
fn a_bundle_does_not_land_late_when_all_its_groups_have_gone_behind_the_gateways() {
    let mut story = three_ledgers();
    let replicas = nodes(&story, &[CASH, FEES, crate::TICKETS, BUILDER]);
    replicas.iter().for_each(|&id| story.move_clock(id, -100_000));
    story.wait_ms(30_000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, FEES));
    let bundle = pay_on(&mut story, &[CASH, FEES], 5);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(30_000);
    story.heal();
    story.wait_ms(80_000);
    assert!(has_expired(story.status(id)), "{:?}", story.status(id));
}

#[test]
fn witnesses_that_are_behind_do_not_keep_a_ledger_from_coming_back_from_the_future() {
    let others = [FEES, crate::TICKETS, BUILDER, NodeId::GATEWAYS];
    let mut story = founded_ahead(&[&[CASH], &others[..]].concat());
    nodes(&story, &others).into_iter().for_each(|id| story.move_clock(id, -2 * HOUR_MS));
    story.wait_ms(30_000);
    story.members(CASH).into_iter().for_each(|id| story.move_clock(id, -HOUR_MS));
    story.wait_ms(29_000);
    assert_good_singles_land(&mut story);
}

#[test]
fn a_ledger_that_was_founded_ahead_keeps_later_statuses_for_the_whole_retention() {
    let mut story = founded_ahead(&[CASH]);
    story.members(CASH).into_iter().for_each(|id| story.move_clock(id, -HOUR_MS));
    story.wait_ms(29_000);
    let ids = pay_each_second(&mut story, 5, 5);
    story.wait_ms(55_000);
    assert_eq!(story.tally(&ids), [("applied", 5)].into());
    story.wait_ms(20_000);
    assert_eq!(story.tally(&ids), [("pruned", 5)].into());
}

// Known issue: a ledger refuses good singles when its witnesses agree on a time that is ahead.
// It sees here what it would see after an outage of an hour more, with its own clocks an hour behind.
#[test]
#[should_panic(expected = "good singles are refused")]
fn a_ledger_that_has_had_an_outage_takes_good_singles_though_its_witnesses_have_always_been_ahead() {
    let mut story = founded_ahead(&[BUILDER, NodeId::GATEWAYS]);
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 30_000, 0);
    story.wait_ms(3000);
    assert_good_singles_land(&mut story);
}

// Known issue: a ledger refuses good singles when its witnesses agree on a time that is ahead.
// It sees here what it would see if its clocks had been right, and went an hour behind.
#[test]
#[should_panic(expected = "good singles are refused")]
fn a_ledger_that_was_founded_ahead_with_the_gateways_takes_good_singles_once_it_is_put_right() {
    let mut story = founded_ahead(&[CASH, NodeId::GATEWAYS]);
    story.members(CASH).into_iter().for_each(|id| story.move_clock(id, -HOUR_MS));
    story.wait_ms(29_000);
    assert_good_singles_land(&mut story);
}

// Known issue: a network that was founded ahead refuses what expires in the seconds that it has run through.
// The ids of such a second have left its memory, and closed it for good.
#[test]
#[should_panic(expected = "good singles are refused")]
fn a_network_that_was_founded_ahead_takes_good_singles_when_the_true_time_catches_up() {
    let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
    let nodes = nodes(&story, &[CASH, FEES, TICKETS, BUILDER, NodeId::GATEWAYS]);
    nodes.iter().for_each(|&id| story.move_clock(id, 120_000));
    reboot(&mut story, &nodes, 0, 0);
    story.wait_ms(10_000);
    pay_each_second(&mut story, 20, 130);
    story.wait_ms(50_000);
    nodes.iter().for_each(|&id| story.move_clock(id, -120_000));
    story.wait_ms(35_000);
    let ids = pay_each_second(&mut story, 5, 300);
    assert_eq!(ids.len(), 5, "the ledger serves");
    story.wait_ms(20_000);
    assert_good_singles_land(&mut story);
}

// Known issue: the same holds for a ledger that is added while the network's clocks are ahead.
// It sees here what it would see if the others had been off for two minutes, and all clocks were right.
#[test]
#[should_panic(expected = "it was added while the clocks were ahead, and refuses good singles")]
fn a_ledger_that_was_added_while_all_were_ahead_takes_good_singles_when_the_true_time_catches_up() {
    for (wait_ms, when) in [(3000, "before"), (0, "while")] {
        let mut network = Story::network(&THREE_LEDGERS);
        network.ledgers.rotate_left(1);
        let cash = network.ledgers.pop().unwrap();
        let mut story = Story::start(0, network, genesis(2, 1000));
        story.revise(|network| network.ledgers.push(cash));
        story.wait_ms(wait_ms);
        let nodes = nodes(&story, &[CASH, FEES, TICKETS, BUILDER, NodeId::GATEWAYS]);
        reboot(&mut story, &nodes, 0, 120_000);
        story.wait_ms(10_000);
        assert_eq!(pay_each_second(&mut story, 20, 130).len(), 20, "the ledger serves");
        story.wait_ms(50_000);
        nodes.iter().for_each(|&id| story.move_clock(id, -120_000));
        story.wait_ms(60_000);
        assert_eq!(pay_each_second(&mut story, 1, 300).len(), 1, "the ledger serves");
        let taken = pay_each_second(&mut story, 5, 5).len();
        assert_eq!(taken, 5, "it was added {when} the clocks were ahead, and refuses good singles");
    }
}

// Known issue: a builder group refuses good bundles when its witnesses agree on a time that is ahead.
// It sees here what it would see after an outage of an hour more, with its own clocks an hour behind.
#[test]
#[should_panic(expected = "after an outage of 30000 ms, a good bundle is refused: Some(Refused(Overloaded")]
fn a_builder_group_that_has_had_an_outage_takes_good_bundles_though_its_witnesses_have_always_been_ahead() {
    let mut story = founded_ahead(&[CASH, FEES, TICKETS, NodeId::GATEWAYS]);
    let replicas = story.members(BUILDER);
    reboot(&mut story, &replicas, 30_000, 0);
    story.wait_ms(3000);
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    let error = story.send(&bundle).err();
    assert!(error.is_none(), "after an outage of 30000 ms, a good bundle is refused: {error:?}");
}

// Known issue: a ledger refuses good singles when its witnesses agree on a time that is ahead.
// It sees here what it would see if it had been founded an hour behind.
#[test]
#[should_panic(expected = "good singles are refused")]
fn a_ledger_takes_good_singles_though_its_witnesses_have_always_been_ahead() {
    assert_good_singles_land(&mut founded_ahead(&[BUILDER, NodeId::GATEWAYS]));
}

/// One that would expire by their time before its cut is refused, since it could then neither land nor fail.
#[test]
fn an_acknowledged_single_is_final_within_2_s_though_the_witnesses_have_always_been_ahead() {
    for by_ms in [0, 14_000] {
        let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
        let witnesses = nodes(&story, &[BUILDER, NodeId::GATEWAYS]);
        reboot(&mut story, &witnesses, 0, by_ms);
        story.wait_ms(10_000);
        for age_ms in (50..1000).step_by(100) {
            story.wait_until_slot_age(age_ms);
            let singles = Vec::from_iter((8..20).map(|lifetime_s| pay_on(&mut story, &[CASH], lifetime_s)));
            let ids = Vec::from_iter(singles.iter().filter_map(|single| story.send(single).ok()));
            assert!(!ids.is_empty(), "the ledger serves");
            story.wait_ms(2000);
            assert!(
                ids.into_iter().all(|id| story.status(id).is_final()),
                "with witnesses {by_ms} ms ahead, an acknowledged single is pending after 2 s"
            );
        }
    }
}

#[test]
fn no_single_is_left_pending_however_far_its_witnesses_are_ahead_and_whenever_it_is_sent() {
    for by_ms in [1400, 2003, 2500, 3100, 14_010, 14_250, 14_500, 14_750, 14_990] {
        let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
        let witnesses = nodes(&story, &[BUILDER, NodeId::GATEWAYS]);
        reboot(&mut story, &witnesses, 0, by_ms);
        story.wait_ms(10_000);
        for age_ms in [0, 5, 20, 490, 510, 980, 995] {
            let ids = Vec::from_iter((-1..4).filter_map(|more_s| {
                story.wait_until_slot_age(age_ms);
                let single = pay_on(&mut story, &[CASH], (by_ms / 1000 + more_s) as u32);
                story.send(&single).ok()
            }));
            story.wait_ms(2000);
            assert!(!ids.is_empty(), "the ledger serves");
            assert!(
                ids.into_iter().all(|id| story.status(id).is_final()),
                "{by_ms} ms ahead, at {age_ms} ms"
            );
        }
    }
}

/// Sends singles that expire about when the time is `ahead_ms` ahead of the true one, at several moments of a slot.
fn assert_no_single_is_left_pending(story: &mut Story, ahead_ms: i64, case: &str) {
    for age_ms in [5, 250, 490, 750, 995] {
        story.wait_until_slot_age(age_ms);
        let lifetimes_s = (-1..6).filter_map(|more_s| u32::try_from(ahead_ms / 1000 + more_s).ok());
        let singles = Vec::from_iter(lifetimes_s.map(|lifetime_s| pay_on(story, &[CASH], lifetime_s)));
        let ids = story.send_all(&singles);
        story.wait_ms(2000);
        assert!(!ids.is_empty(), "the ledger serves");
        assert!(
            ids.into_iter().all(|id| story.status(id).is_final()),
            "{case}: pending, sent at {age_ms} ms"
        );
    }
}

/// After a step of its own, a ledger goes by its witnesses with no second to spare.
#[test]
fn no_single_is_left_pending_by_witnesses_that_are_ahead_after_an_outage_of_its_ledger() {
    for by_ms in [1400, 1900, 2500, 14_010, 14_250, 14_500, 14_750] {
        let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
        let (witnesses, replicas) = (nodes(&story, &[BUILDER, NodeId::GATEWAYS]), story.members(CASH));
        reboot(&mut story, &witnesses, 0, by_ms);
        story.wait_ms(10_000);
        reboot(&mut story, &replicas, 15_000, 0);
        story.wait_ms(5000);
        assert_no_single_is_left_pending(&mut story, by_ms, &format!("{by_ms} ms ahead"));
    }
}

/// It goes by the gateways, as far as its running time bears them out.
#[test]
fn no_single_is_left_pending_on_a_ledger_whose_clocks_have_gone_back() {
    for by_ms in [1400, 1900, 2500, 14_010, 14_250, 14_500, 14_750] {
        let mut story = three_ledgers();
        let replicas = story.members(CASH);
        reboot(&mut story, &replicas, 0, -by_ms);
        story.wait_ms(10_000);
        assert_no_single_is_left_pending(&mut story, 0, &format!("{by_ms} ms behind"));
    }
}

/// The ledger is behind, and its witnesses are right. The first copy is on its way to the disks when the second comes.
#[test]
fn a_single_that_is_in_time_and_lands_is_not_refused_as_expired_when_it_is_sent_twice() {
    let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 0, -14_100);
    story.wait_ms(10_000);
    replicas.iter().for_each(|&id| story.slow_disk(id, 150));
    let mut landed = 0;
    for (age_ms, lifetime_s) in (500..900).step_by(50).flat_map(|age_ms| [(age_ms, 1), (age_ms, 2)]) {
        story.wait_until_slot_age(age_ms);
        let single = pay_on(&mut story, &[CASH], lifetime_s);
        let first = story.begin(0, SendBundle { bundle: single.clone().into() });
        story.wait_ms(90);
        let second = story.ask(1, SendBundle { bundle: single.into() });
        let first = story.answer::<SendBundle>(first);
        story.wait_ms(2000);
        if first.is_ok_and(|id| matches!(story.status(id), Status::Applied { .. })) {
            landed += 1;
            assert_ne!(second, Err(Refusal::Expired.into()), "sent at {age_ms} ms, it has landed");
        }
    }
    assert!(landed > 0);
}

/// The disks are so slow that the single has expired before its first copy is saved, with the cut that lands it.
#[test]
fn a_single_that_lands_is_not_refused_as_expired_while_its_first_copy_waits_for_slow_disks() {
    let mut landed = 0;
    for (lag_ms, lifetime_s) in [(0, 1), (0, 2), (400, 1), (400, 2), (800, 1), (800, 2)] {
        for gap_ms in (100..1500).step_by(200) {
            let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
            let replicas = story.members(CASH);
            reboot(&mut story, &replicas, 0, -14_100 - lag_ms);
            story.wait_ms(10_000);
            story.wait_until_slot_age(500);
            replicas.iter().for_each(|&id| story.slow_disk(id, 700));
            let single = pay_on(&mut story, &[CASH], lifetime_s);
            let id = single.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
            story.begin(0, SendBundle { bundle: single.clone().into() });
            story.wait_ms(gap_ms);
            let second = story.ask(1, SendBundle { bundle: single.into() });
            replicas.iter().for_each(|&id| story.slow_disk(id, 0));
            story.wait_ms(3000);
            if matches!(story.status(id), Status::Applied { .. }) {
                landed += 1;
                assert_ne!(
                    second,
                    Err(Refusal::Expired.into()),
                    "{lag_ms}, {lifetime_s}, {gap_ms}: it has landed"
                );
            }
        }
    }
    assert!(landed > 0);
}

/// Sends a single to a ledger that has not heard the builder for 10 s, and hears it again before the cut.
/// Says whether it was acknowledged, and is pending after 2 s.
fn is_left_pending_by_a_builder_that_comes_back(ahead_ms: i64, has_restarted: bool) -> bool {
    let mut story = Story::found(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
    let (witnesses, replicas) = (nodes(&story, &[BUILDER, NodeId::GATEWAYS]), story.members(CASH));
    reboot(&mut story, &witnesses, 0, ahead_ms);
    story.wait_ms(10_000);
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == CASH);
    if has_restarted {
        reboot(&mut story, &replicas, 0, 0);
    }
    story.wait_ms(10_000);
    story.wait_until_slot_age(50);
    let single = pay_on(&mut story, &[CASH], 10);
    let sent = story.send(&single);
    assert!(sent.is_ok() || ahead_ms > 0 && sent == Err(CLOCKS_DISAGREE.into()), "{sent:?}");
    story.heal();
    story.wait_ms(2000);
    sent.is_ok_and(|id| !story.status(id).is_final())
}

#[test]
fn no_single_is_left_pending_by_witnesses_that_are_ahead_and_were_silent_at_its_saving() {
    for by_ms in [0, 14_000] {
        assert!(!is_left_pending_by_a_builder_that_comes_back(by_ms, false), "{by_ms} ms ahead");
    }
}

#[test]
fn a_single_is_final_within_2_s_though_witnesses_that_are_ahead_are_first_heard_after_its_saving() {
    for by_ms in [0, 14_000] {
        assert!(
            !is_left_pending_by_a_builder_that_comes_back(by_ms, true),
            "with witnesses {by_ms} ms ahead, an acknowledged single is pending after 2 s"
        );
    }
}

// Known issue: a group whose own clocks are ahead refuses good transactions.
#[test]
#[should_panic(expected = "good singles are refused")]
fn a_ledger_that_boots_an_hour_ahead_takes_good_singles() {
    let mut story = three_ledgers();
    let replicas = story.members(CASH);
    reboot(&mut story, &replicas, 0, HOUR_MS);
    story.wait_ms(5000);
    assert_good_singles_land(&mut story);
}

// Known issue: without rounds, a ledger whose clocks are off takes no bundles.
#[test]
#[should_panic(expected = "600 ms off, the bundle is Pending")]
fn without_rounds_a_ledger_whose_clocks_are_600_ms_off_takes_bundles() {
    with_clocks_600_ms_off(0);
}

#[test]
fn a_ledger_whose_clocks_are_600_ms_off_takes_bundles() {
    with_clocks_600_ms_off(Story::ROUND_MS);
}

fn with_clocks_600_ms_off(round_ms: u64) {
    for by_ms in [0, 600, -600] {
        let mut story = three_ledgers();
        story.set_round_ms(round_ms);
        story.members(FEES).into_iter().for_each(|id| story.move_clock(id, by_ms));
        story.wait_ms(30_000);
        let bundle = pay_on(&mut story, &[CASH, FEES], 60);
        let id = story.send(&bundle).unwrap();
        story.wait_ms(10_000);
        let status = story.status(id);
        assert!(
            matches!(status, Status::Applied { .. }),
            "with clocks {by_ms} ms off, the bundle is {status:?}"
        );
    }
}

/// The clocks of `groups` are `by_ms` off.
fn assert_bundle_of_right_ledgers_lands(groups: &[Name], by_ms: i64) {
    let mut story = three_ledgers();
    nodes(&story, groups).into_iter().for_each(|id| story.move_clock(id, by_ms));
    story.wait_ms(30_000);
    let bundle = pay_on(&mut story, &[CASH, FEES], 60);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(10_000);
    let (count, status) = (groups.len(), story.status(id));
    assert!(
        matches!(status, Status::Applied { .. }),
        "with {count} groups {by_ms} ms off, a bundle on the two right ledgers is {status:?}"
    );
}

#[test]
fn right_ledgers_take_bundles_though_the_builder_group_is_off_together_with_a_third_ledger() {
    let gateways = NodeId::GATEWAYS;
    for groups in
        [&[BUILDER][..], &[TICKETS], &[BUILDER, TICKETS], &[BUILDER, gateways], &[TICKETS, gateways]]
    {
        [1000, -1000].into_iter().for_each(|by_ms| assert_bundle_of_right_ledgers_lands(groups, by_ms));
    }
}

// Known issue: a builder group keeps slots by the median of its own time, the ledgers' and, in a tie, the gateways'.
// If most of those are off together, the ledgers whose clocks are right get no bundles.
#[test]
#[should_panic(expected = "with 3 groups 1000 ms off, a bundle on the two right ledgers is Pending")]
fn right_ledgers_take_bundles_though_the_builder_group_is_ahead_with_a_third_ledger_and_the_gateways() {
    assert_bundle_of_right_ledgers_lands(&[BUILDER, TICKETS, NodeId::GATEWAYS], 1000);
}

/// Nothing is wrong with the ledger, and it has had no outage.
#[test]
fn a_builder_outage_costs_no_single_while_the_gateways_are_ahead() {
    let mut story = three_ledgers();
    story.members(NodeId::GATEWAYS).into_iter().for_each(|id| story.move_clock(id, 60_000));
    assert_good_singles_land(&mut story);
    story.members(BUILDER).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(5000);
    assert_good_singles_land(&mut story);
}

/// The builder group comes back too, with right clocks, and doubts their step.
#[test]
fn nothing_lands_after_its_expiry_on_a_ledger_that_comes_back_behind_after_an_outage_of_the_builder_too() {
    let mut story = three_ledgers();
    let single = pay_on(&mut story, &[CASH], 60);
    let (builders, replicas) = (story.members(BUILDER), story.members(CASH));
    builders.iter().for_each(|&id| story.kill(id));
    reboot(&mut story, &replicas, 90_000, -60_000);
    builders.iter().for_each(|&id| story.boot(id));
    story.wait_ms(8000);
    let Ok(id) = story.send(&single) else { return };
    story.wait_ms(2000);
    assert!(!matches!(story.status(id), Status::Applied { .. }), "it has landed after its expiry");
}

/// A witness group tells its believed time as of its last housekeeping, which is up to a second old.
#[test]
fn a_ledger_that_is_behind_saves_nothing_that_has_been_expired_for_over_a_second() {
    let is_saved = |&late_ms: &u64| {
        let mut story = three_ledgers();
        let replicas = story.members(CASH);
        // After this the time that it had agreed on with the gateways is of no use.
        reboot(&mut story, &replicas, 8000, -1900);
        story.wait_ms(3000);
        story.wait_until_slot_age(late_ms - 1000);
        let single = pay_on(&mut story, &[CASH], 1);
        story.wait_ms(2000);
        story.send(&single).is_ok()
    };
    assert_eq!(Vec::from_iter((1050..1900).step_by(100).filter(is_saved)), [0; 0]);
}

/// A ledger that has had an outage goes by its witnesses with no second to spare, so it must not guess that they are further.
#[test]
fn a_single_that_is_in_time_for_its_cut_lands_after_an_outage_though_the_witnesses_are_ahead() {
    let mut story = three_ledgers();
    let (witnesses, replicas) = (nodes(&story, &[BUILDER, NodeId::GATEWAYS]), story.members(CASH));
    reboot(&mut story, &replicas, 13_000, 0);
    witnesses.iter().for_each(|&id| story.move_clock(id, 5000));
    story.wait_ms(40_000);
    let mut lost = Vec::new();
    for age_ms in (50..900).step_by(100) {
        story.wait_until_slot_age(age_ms);
        let single = pay_on(&mut story, &[CASH], 1);
        let sent = story.send(&single);
        story.wait_ms(2500);
        lost.extend(
            sent.map_or(true, |id| !matches!(story.status(id), Status::Applied { .. })).then_some(age_ms),
        );
    }
    assert_eq!(lost, [0; 0]);
}

/// Each host has the nodes of one number. Journal: journal/bugs/877-a-dead-hosts-clock-still-votes.md.
#[test]
fn the_wrong_clock_of_a_host_that_is_switched_off_has_no_vote() {
    let send_beside_a_dead_host = |its_error_ms| {
        let network = Network { gateways: vec![0, 1, 2], ..Story::network(&CASH_AND_TICKETS) };
        let mut story = Story::start(0, network, genesis(2, 1000));
        let [running, dead] =
            [0, 2].map(|host| Vec::from_iter(story.nodes().into_iter().filter(|id| id.number == host)));
        dead.iter().for_each(|&id| story.move_clock(id, its_error_ms));
        story.wait_ms(30_000);
        dead.iter().for_each(|&id| story.kill(id));
        story.wait_ms(30_000);
        running.iter().for_each(|&id| story.move_clock(id, 60_000));
        story.wait_ms(30_000);
        let single = pay_on(&mut story, &[CASH], 30);
        story.ask(1, SendBundle { bundle: single.into() })
    };
    send_beside_a_dead_host(0).expect("one wrong clock does no harm");
    let answer = send_beside_a_dead_host(60_000);
    assert!(answer != Err(Refusal::Expired.into()), "a good single is refused as expired");
    answer.unwrap();
}
