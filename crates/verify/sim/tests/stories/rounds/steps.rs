//! Faults at each step of a round, and of the end of its link.

use std::{cell::Cell, rc::Rc};

use sb_client::api::{GetEvent, GetStatus, SendBundle};
use sb_group::{Message, Request};
use sb_host::Point;
use sb_protocol::{Decision, Name, Network, NodeId, Status};
use sb_sim::Story;

use super::{PROMPT_MS, Scene};
use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    genesis,
    machines::{back_up, boot, has_stopped, kill, kill_all_but, put_back, recover_in_doubt_within},
    messages::{is_end, is_offer, is_read, is_vote, is_witness_message, request},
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

/// Tells a story from each step of the round in which seats are bought. Unless that round opens its link, an earlier
/// one has landed a seat.
fn from_each_step(tell: impl Fn(Scene)) {
    tell_each((0..).zip(STEPS), |(seed, step)| {
        let mut scene = Scene::new(seed);
        if step != Point::AfterOpen {
            let first = scene.buy(1);
            scene.applied_within(first, PROMPT_MS);
            scene.story.wait_ms(PROMPT_MS);
        }
        (2..=3).for_each(|user| _ = scene.buy(user));
        scene.story.wait_for_step(step);
        tell(scene);
    });
}

/// The same, where all those seats must be sold in the end, and the record must be sound.
fn strike_at_each_step(strike: impl Fn(&mut Scene)) {
    from_each_step(|mut scene| {
        let bought = scene.sent.clone();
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
            let height = scene.applied_within(single, 1000 + PROMPT_MS);
            assert_eq!(scene.block(ledger, height).own[0].id, single);
        }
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

/// The archives are down when it comes back, so only the marks that went with the round can show what it has lost.
#[test]
fn a_group_that_is_put_back_to_a_step_of_a_round_stops_and_is_recovered_whole() {
    for group in [BUILDER, CASH] {
        strike_at_each_step(|scene| {
            let backups = back_up(&scene.story, &[group]);
            scene.story.lose(|_, _, _, message| is_witness_message(message));
            scene.lands_within(HEALTHY_WITHIN_MS);
            let story = &mut scene.story;
            kill(story, &[group, ARCHIVES]);
            put_back(story, &backups);
            story.wait_ms(100);
            story.heal();
            boot(story, &[group]);
            story.wait_ms(2000);
            assert!(has_stopped(story, group), "it goes on from old disks");
            boot(story, &[ARCHIVES]);
            kill_all_but(story, backups[0].0);
            recover_in_doubt_within(story, backups[0].0, 4000);
        });
    }
}

#[test]
fn a_restore_from_any_step_splits_no_bundle_and_leaves_no_block_open() {
    from_each_step(|mut scene| {
        let copy = scene.story.back_up(scene.story.archives()[0]);
        scene.story.wait_ms(1000);
        scene.story.restore(&[copy]).unwrap();
        scene.story.wait_ms(3000);
        assert_eq!(scene.story.unfinalized(), []);
        let is_applied = |&&id: &&_| {
            scene.story.ask(0, GetStatus { id }).is_ok_and(|it| matches!(it.status, Status::Applied { .. }))
        };
        let sold = scene.sent.iter().filter(is_applied).count() as u64;
        let event = scene.story.ask(0, GetEvent { ledger: TICKETS, event: GIG }).unwrap().value.unwrap();
        assert_eq!((scene.story.balance(CASH, SHOP), event.seats - event.seats_left), (Ok(sold), sold));
        scene.lands_within(PROMPT_MS);
    });
}

/// Rule 13. Each group stops hearing its archives just before it logs what the message would tell.
#[test]
fn no_offer_vote_decision_or_end_leaves_a_group_before_its_archives_have_it() {
    type Kind = fn(Option<&Message>) -> bool;
    let commits: Kind = |message| matches!(request(message), Some(Request::Settle(it)) if it.ids(Decision::Committed).next().is_some());
    let cases = [
        (Point::AfterRead, BUILDER, is_offer as Kind),
        (Point::AfterOpen, CASH, is_vote),
        (Point::AfterHold, BUILDER, commits),
        (Point::BeforeEnd, BUILDER, is_end),
    ];
    for delay_ms in [1, 40] {
        tell_each(cases, |(step, group, tells)| {
            let mut scene = Scene::on(0, Network { delay_ms, ..Story::network(&THREE_LEDGERS) });
            scene.buy(1);
            scene.story.wait_for_step(step);
            scene.story.lose(move |_, from, to, message| {
                assert!(from.group != group || !tells(message), "it tells, at {delay_ms} ms each way");
                (from.group, to.group) == (ARCHIVES, group)
            });
            scene.story.wait_ms(2500);
            scene.audit();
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

/// Two buyers want each seat.
#[test]
fn a_crowd_pays_once_for_each_seat_though_a_leader_dies_in_the_middle_of_its_rounds() {
    const SEATS: u32 = 7000;
    tell_each([Point::AfterBatch, Point::AfterHold], |trap| {
        let network = Story::network(&THREE_LEDGERS);
        let mut story = Story::start_with_rounds(0, network, genesis(2, SEATS.into()), Story::ROUND_MS);
        let purchases = Vec::from_iter((0..2 * SEATS).map(|number| {
            let buyer = Story::user((number / SEATS).into());
            story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 1 + number % SEATS, 1))
        }));
        story.wait_until_slot_age(100);
        story.kill_at(trap);
        let ids = story.send_all(&purchases);
        story.wait_ms(4000);

        let running = story.nodes().into_iter().filter(|&id| story.replica(id).is_some()).count();
        assert_eq!(running, 11, "the story needs a death");
        assert_eq!(story.tally(&ids), [("applied", SEATS as usize), ("seat_taken", SEATS as usize)].into());
        assert_eq!(story.balance(CASH, SHOP), Ok(SEATS.into()));
    });
}

/// With slow commits and a slow first read, the second bundle has a round of its own, whose read is never answered.
#[test]
fn a_round_is_not_offered_to_a_ledger_that_has_answered_only_an_earlier_rounds_read() {
    let mut story =
        Story::start_with_rounds(0, Story::network(&THREE_LEDGERS), genesis(3, 100), Story::ROUND_MS);
    let delays = |from_cash_ms| {
        move |from: NodeId, to: NodeId| match (from.group, to.group) {
            (BUILDER, BUILDER) => 50,
            (CASH, BUILDER) => from_cash_ms,
            _ => 1,
        }
    };
    let pay = |story: &mut Story, user| story.sign_payment(&Story::user(user), 60, &[CASH, FEES]);
    story.delay_by(delays(1));
    let [warm_up, first, second] = [0, 1, 2].map(|user| pay(&mut story, user));
    story.send(&warm_up).unwrap();
    story.wait_ms(1000);
    story.wait_until_slot_age(100);

    let reads = Rc::new(Cell::new(0));
    let count = reads.clone();
    story.lose(move |_, _, to, message| {
        to.group == CASH && is_read(message) && count.replace(count.get() + 1) > 0
    });
    story.delay_by(delays(80));
    let calls = [first, second].map(|signed| {
        let call = story.begin(0, SendBundle { bundle: signed.into() });
        story.wait_ms(40);
        call
    });
    let ids = calls.map(|call| story.answer::<SendBundle>(call).unwrap());
    story.wait_until_slot_age(990);
    assert!(reads.get() > 1, "the story needs a second read");
    assert_eq!(ids.map(|id| story.tally(&[id])), [[("applied", 1)].into(), [("pending", 1)].into()]);

    story.heal();
    story.wait_ms(2000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}
