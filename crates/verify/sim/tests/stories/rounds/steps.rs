//! Faults at each step of a round, and of the end of its link.

use sb_host::Point;
use sb_protocol::Name;

use super::{PROMPT_MS, Scene};
use crate::{
    BUILDER, CASH, FEES, TICKETS,
    chance::tell_each,
    machines::{boot, kill},
};

/// What a fault may cost a bundle on healthy ledgers.
const HEALTHY_WITHIN_MS: u64 = 600;

const STEPS: [Point; 12] = [
    Point::AfterRead,
    Point::AfterOpen,
    Point::AfterBatch,
    Point::MidOffer,
    Point::AfterHold,
    Point::AfterVote,
    Point::AfterDecide,
    Point::AfterSettle,
    Point::BeforeEnd,
    Point::AfterLinkEnd,
    Point::AfterSeal,
    Point::LinkEnded,
];

/// Tells a story from each step of the round in which seats are bought, and checks its record. Unless that round opens
/// its link, an earlier one has landed a seat.
fn strike_at_each_step(strike: impl Fn(&mut Scene)) {
    tell_each((0..).zip(STEPS), |(seed, step)| {
        let mut scene = Scene::new(seed);
        if step != Point::AfterOpen {
            let first = scene.buy(1);
            scene.applied_within(first, PROMPT_MS);
            scene.story.wait_ms(PROMPT_MS);
        }
        let bought = [2, 3].map(|user| scene.buy(user));
        scene.story.wait_for_step(step);
        strike(&mut scene);
        bought.into_iter().for_each(|id| _ = scene.applied_within(id, 2000));
        scene.audit();
    });
}

fn freeze(scene: &mut Scene, group: Name, is_frozen: bool) {
    scene.story.members(group).into_iter().for_each(|id| scene.story.freeze(id, is_frozen));
}

#[test]
fn a_frozen_ledger_holds_up_neither_the_bundles_nor_the_blocks_of_the_others() {
    strike_at_each_step(|scene| {
        freeze(scene, TICKETS, true);
        let (first, until_ms) = (scene.sealed_height(CASH), scene.story.now_ms() + 2000);
        while scene.story.now_ms() < until_ms {
            scene.lands_within(HEALTHY_WITHIN_MS);
            scene.story.wait_ms(170);
        }
        let last = scene.sealed_height(CASH);
        assert!(last >= first + 2, "a block is sealed in each slot");
        (first.max(1)..last).for_each(|height| _ = scene.block(CASH, height));
        freeze(scene, TICKETS, false);
    });
}

#[test]
fn a_leader_that_dies_costs_a_bundle_less_than_a_slot() {
    for group in [BUILDER, CASH] {
        strike_at_each_step(|scene| {
            let leader = scene.story.leader(group);
            scene.story.kill(leader);
            scene.lands_within(HEALTHY_WITHIN_MS);
            scene.story.boot(leader);
        });
    }
}

/// No later bundle comes to remind the new leader of the link.
#[test]
fn a_new_builder_leader_ends_the_link_that_it_finds() {
    strike_at_each_step(|scene| {
        let leader = scene.story.leader(BUILDER);
        scene.story.kill(leader);
        scene.story.wait_ms(1500);
        assert_eq!(scene.story.unfinalized(), []);
    });
}

#[test]
fn a_builder_leader_that_wakes_up_in_a_round_does_no_harm() {
    strike_at_each_step(|scene| {
        let leader = scene.story.leader(BUILDER);
        scene.story.freeze(leader, true);
        scene.lands_within(1500);
        scene.story.freeze(leader, false);
        scene.lands_within(HEALTHY_WITHIN_MS);
    });
}

#[test]
fn singles_and_later_blocks_go_on_while_the_whole_builder_group_is_down() {
    strike_at_each_step(|scene| {
        kill(&mut scene.story, &[BUILDER]);
        for ledger in [CASH, FEES] {
            let single = scene.pay(4, 1, &[ledger]);
            scene.applied_within(single, 1000 + PROMPT_MS);
        }
        scene.story.wait_ms(1000);
        let height = scene.sealed_height(CASH);
        scene.block(CASH, height);
        boot(&mut scene.story, &[BUILDER]);
    });
}

#[test]
fn a_group_that_loses_every_disk_in_a_round_is_recovered_whole() {
    for group in [BUILDER, CASH] {
        strike_at_each_step(|Scene { story, .. }| {
            let survivor = story.members(group)[0];
            kill(story, &[group]);
            story.wipe(survivor);
            story.boot(survivor);
            story.wait_ms(1000);
            story.recover(survivor);
        });
    }
}

#[test]
fn a_new_builder_leader_adds_rounds_to_the_link_that_it_finds() {
    let mut scene = Scene::new(0);
    let (link, leader) = (scene.lands_within(PROMPT_MS), scene.story.leader(BUILDER));
    scene.story.kill(leader);
    assert_eq!(scene.lands_within(HEALTHY_WITHIN_MS), link);
    scene.audit();
}
