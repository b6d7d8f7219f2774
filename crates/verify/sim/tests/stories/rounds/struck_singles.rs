//! Wrong clocks, lost disks and lying witnesses, between an early single's outcome and the block that it was promised.
//!
//! The stories of those faults need a single that stays pending, and so turn early singles off.

use sb_protocol::{BundleId, Name, Status, Step};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, Scene};
use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, SHOP, TICKETS,
    chance::tell_each,
    clocks::{HOUR_MS, reboot},
    machines::{back_up, boot, has_stopped, kill, kill_all_but, nodes, put_back, switch_off},
    unprotected::{CASH_0, cut_off_from_archives, lose_every_disk},
};

const ALL: [Name; 6] = [CASH, FEES, TICKETS, BUILDER, GATEWAYS, ARCHIVES];

/// Has user 1 spend all its cash in an early single with 5 s to live, after `prepare` and before `strike`. That outcome
/// and its place must stand, and the cash must stay spent.
fn strike_an_early_single<T>(prepare: impl Fn(&mut Story) -> T, strike: impl Fn(&mut Story, T)) {
    tell_each([100, 700], |age_ms| {
        let mut scene = Scene::new(age_ms);
        scene.story.wait_until_slot_age(age_ms);
        let prepared = prepare(&mut scene.story);
        let pay = vec![Step::transfer(CASH, Story::user(1).address(), SHOP, BALANCE)];
        let signed = scene.story.sign(&Story::user(1), 5, pay);
        let id = scene.auditor.post(&mut scene.story, signed.clone());
        // Without archives, the answer waits for 100 ms more.
        let height = scene.applied_within(id, 100 + PROMPT_MS);

        strike(&mut scene.story, prepared);
        _ = scene.story.send(&signed);
        scene.story.wait_ms(3000);
        assert_stands(&mut scene, id, height);
    });
}

fn assert_stands(scene: &mut Scene, id: BundleId, height: u64) {
    assert_eq!(scene.story.status(id), Status::Applied { at: height });
    let block = scene.block(CASH, height);
    assert_eq!(Vec::from_iter(block.own.iter().map(|it| it.id)), [id]);
    assert!(!id.is_expired_at(block.seal.header.slot * 1000), "its block is of a slot after its expiry");
    let balances = [Story::user(1).address(), SHOP].map(|it| scene.story.balance(CASH, it));
    assert_eq!(balances, [Ok(0), Ok(BALANCE)]);
}

#[test]
fn an_early_single_stands_whichever_machines_come_back_with_wrong_clocks() {
    let wrong: [&[Name]; 4] = [&[CASH], &[CASH, GATEWAYS], &[GATEWAYS, ARCHIVES, BUILDER], &ALL];
    tell_each(wrong.into_iter().flat_map(|it| [(it, HOUR_MS), (it, -HOUR_MS)]), |(groups, by_ms)| {
        strike_an_early_single(
            |_| {},
            |story, ()| {
                reboot(story, &nodes(story, groups), 0, by_ms);
                story.wait_ms(5000);
            },
        );
    });
}

/// The gateways and the archives then say that it has expired, and its ledger's own clocks that it has not.
#[test]
fn an_early_single_stands_though_its_expiry_is_disputed_when_its_block_is_cut() {
    strike_an_early_single(
        |_| {},
        |story, ()| {
            kill(story, &[CASH, BUILDER]);
            reboot(story, &story.members(GATEWAYS), 0, 0);
            reboot(story, &story.members(CASH), 20_000, -20_000);
            story.wait_ms(5000);
        },
    );
}

#[test]
fn an_early_single_stands_through_an_outage_of_the_whole_network() {
    strike_an_early_single(
        |_| {},
        |story, ()| {
            reboot(story, &nodes(story, &ALL), 30_000, 0);
            story.wait_ms(5000);
        },
    );
}

/// Unless the archives have it, only its gateway's tail does.
#[test]
fn an_early_single_stands_though_its_ledger_loses_every_disk() {
    tell_each([false, true], |is_archived| {
        strike_an_early_single(
            |story| {
                if !is_archived {
                    cut_off_from_archives(story, CASH);
                }
            },
            |story, ()| {
                lose_every_disk(story, CASH);
                story.recover(CASH_0);
            },
        );
    });
}

/// The archives and the builder group are down, so only a gateway knows better.
#[test]
fn a_ledger_that_is_put_back_to_before_an_early_single_stops_and_is_recovered_with_it() {
    strike_an_early_single(
        |story| back_up(story, &[CASH]),
        |story, backups| {
            switch_off(story, &[CASH, BUILDER, ARCHIVES]);
            put_back(story, &backups);
            boot(story, &[CASH]);
            story.wait_ms(3000);
            assert!(has_stopped(story, CASH), "it goes on from old disks");
            boot(story, &[BUILDER, ARCHIVES]);
            let survivor = backups[0].0;
            kill_all_but(story, survivor);
            story.recover(survivor);
        },
    );
}
