//! Rounds while the time or the network changes.

use std::collections::BTreeSet;

use sb_group::{Message, Response};
use sb_protocol::{Status, Step};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, ROUND_MS, Scene};
use crate::{BUILDER, CASH, FEES, SHOP, TICKETS, chance::tell_each};

/// Sends a bundle every 70 ms, and waits for none.
fn keep_busy(scene: &mut Scene, duration_ms: u64) {
    for number in 0..duration_ms / 70 {
        scene.pay(number % super::USERS, 1, &[CASH, FEES]);
        scene.story.wait_ms(70);
    }
}

#[test]
fn rounds_are_turned_off_and_on_at_any_moment_of_a_busy_slot() {
    tell_each([0, 280, 770, 910], |age_ms| {
        let mut scene = Scene::new(age_ms);
        let first = scene.sealed_height(CASH);
        for round_ms in [0, ROUND_MS] {
            keep_busy(&mut scene, age_ms);
            scene.story.set_round_ms(round_ms);
            keep_busy(&mut scene, 2000);
        }
        scene.lands_within(PROMPT_MS);
        scene.sent.clone().into_iter().for_each(|id| _ = scene.applied_within(id, PROMPT_MS));
        let slots = (first + 1..scene.sealed_height(CASH)).map(|it| scene.block(CASH, it).seal.header.slot);
        assert!(Vec::from_iter(slots).windows(2).all(|pair| pair[1] == pair[0] + 1), "no slot is missed");
        scene.audit();
    });
}

/// The ledger's block has an early single, which a plain look leaves out. The ledger may hear of the change later.
#[test]
fn turning_rounds_off_fails_no_checkout_that_waits_for_a_cut() {
    tell_each([(30, false), (80, false), (80, true), (600, true)], |(delay_ms, is_ledger_behind)| {
        let mut scene = Scene::new(0);
        scene.story.wait_until_slot_age(10);
        let [buyer, friend] = [1, 2].map(|user| Story::user(user).address());
        let top_up = scene.post(2, vec![Step::transfer(CASH, friend, buyer, 50)]);
        scene.applied_within(top_up, PROMPT_MS);
        let steps =
            vec![Step::transfer(CASH, buyer, SHOP, BALANCE + 50), Step::transfer(FEES, buyer, SHOP, 1)];
        let checkout = scene.post(1, steps);
        scene.story.wait_ms(delay_ms);
        let behind = if is_ledger_behind { scene.story.members(CASH) } else { Vec::new() };
        scene.story.set_round_ms_without(&behind, 0);
        scene.applied_within(checkout, if is_ledger_behind { 4000 } else { 1200 });
        scene.audit();
    });
}

/// Slow disks make a slot's first round read a second time, and one ledger still owes an answer then.
#[test]
fn rounds_are_turned_off_during_a_slow_read_while_a_ledger_is_late() {
    tell_each([0, 100, 950], |age_ms| {
        let mut scene = Scene::new(age_ms);
        for (group, extra_ms) in [(BUILDER, 70), (CASH, 250), (FEES, 250)] {
            scene.story.members(group).into_iter().for_each(|id| scene.story.slow_disk(id, extra_ms));
        }
        keep_busy(&mut scene, 3000);
        scene.story.wait_ms(1000);
        scene.story.wait_until_slot_age(100);
        scene.story.lose(|_, from, _, message| {
            let Some(Message::Answer { response, .. }) = message else { return false };
            from.group == TICKETS && matches!(response, Response::Base { .. } | Response::Missed)
        });
        scene.buy(1);
        scene.story.wait_ms(1000);
        scene.lands_within(3000);
        scene.story.wait_until_slot_age(940);
        scene.pay(2, 1, &[CASH, FEES]);
        scene.story.wait_until_slot_age(age_ms);
        scene.story.set_round_ms(0);
        keep_busy(&mut scene, 1000);
        scene.story.heal();
        scene.story.nodes().into_iter().for_each(|id| scene.story.slow_disk(id, 0));
        scene.sent.clone().into_iter().for_each(|id| _ = scene.applied_within(id, 10_000));
        scene.audit();
    });
}

#[test]
fn a_group_that_was_down_while_rounds_were_turned_off_or_on_learns_it_from_its_archives() {
    tell_each([CASH, BUILDER], |group| {
        let mut scene = Scene::new(0);
        for round_ms in [0, ROUND_MS] {
            let members = scene.story.members(group);
            members.iter().for_each(|&id| scene.story.kill(id));
            scene.story.set_round_ms(round_ms);
            scene.story.wait_ms(2000);
            members.iter().for_each(|&id| scene.story.boot(id));
            scene.story.wait_ms(5000);
            scene.lands_within(if round_ms == 0 { 1200 } else { PROMPT_MS });
            assert!(scene.story.has_committed(group));
        }
        scene.audit();
    });
}

#[test]
fn a_second_builder_group_ends_the_rounds_of_a_busy_network() {
    let mut scene = Scene::new(0);
    keep_busy(&mut scene, 500);
    let second = Story::builder(1, scene.story.latest_expiry_s() + 3);
    scene.story.announce(Some(second.clone()));
    keep_busy(&mut scene, 500);
    scene.lands_within(PROMPT_MS);
    scene.story.announce(None);
    scene.story.revise(|network| network.builders.push(second));
    keep_busy(&mut scene, 3000);

    scene.story.wait_until_slot_age(500);
    let id = scene.pay(1, 1, &[CASH, FEES]);
    scene.story.wait_ms(400);
    assert!(matches!(scene.story.status(id), Status::Pending(_)), "it waits for the next slot");
    scene.audit();
}

/// The time goes back in the middle of a link. The audit knows nothing of that, so the blocks are counted here.
#[test]
fn a_slot_that_comes_again_has_a_link_and_blocks_of_its_own() {
    tell_each([3700, 4400], |back_ms| {
        let mut scene = Scene::new(0);
        scene.story.nodes().into_iter().for_each(|id| scene.story.move_clock(id, -back_ms));
        // The groups' time follows after 20 s.
        scene.story.wait_ms(18_000);
        keep_busy(&mut scene, 6000);
        let sent = scene.sent.clone();
        sent.iter().for_each(|&id| _ = scene.applied_within(id, 3000));
        scene.lands_within(2 * PROMPT_MS);
        scene.story.wait_ms(2000);

        let [cash, fees] = [CASH, FEES].map(|ledger| {
            assert_eq!(scene.story.balance(ledger, SHOP), Ok(sent.len() as u64 + 1));
            let blocks = (1..scene.sealed_height(ledger)).map(|height| scene.block(ledger, height));
            let links = blocks.filter_map(|block| {
                let ids = BTreeSet::from_iter(block.linked.first()?.committed.iter().map(|it| it.id));
                Some((block.seal.header.links[0].number, block.seal.header.slot, ids))
            });
            Vec::from_iter(links.filter(|link| !link.2.is_empty()))
        });
        assert_eq!(cash, fees);
        assert!(cash.windows(2).all(|pair| pair[0].0 < pair[1].0), "a link has one block");
        assert!(cash.windows(2).any(|pair| pair[0].1 >= pair[1].1), "the story needs a slot to come again");
    });
}
