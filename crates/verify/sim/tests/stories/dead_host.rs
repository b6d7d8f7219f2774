//! One host is dead, with an archive and a replica of the builder group on it, and then comes a further fault.

use sb_client::{ApiError, api::GetStatus};
use sb_protocol::{Name, NodeId, Status, Step};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, SHOP, TICKETS, buy_seats,
    chance::tell_each,
    machines::{back_up, boot, has_stopped, kill, nodes, put_back, switch_off},
    restarted_archives::{buy, forget, land, start},
};

const EVERYTHING: [Name; 6] = [CASH, FEES, TICKETS, BUILDER, ARCHIVES, GATEWAYS];

fn fee() -> Vec<Step> {
    vec![Step::transfer(FEES, Story::user(1).address(), SHOP, 1)]
}

/// Buys a seat with `FEES`. A story may do that again and again, since the seat goes by what the shop has been paid.
#[track_caller]
pub(crate) fn land_a_bundle(story: &mut Story) {
    let seat = 2 + u32::try_from(story.balance(FEES, SHOP).unwrap()).unwrap();
    land(story, buy_seats(Story::user(1).address(), FEES, seat, 1));
}

/// Starts these `groups`, but for the builder's replica and the archive with the number `dead`.
fn boot_without_host(story: &mut Story, groups: &[Name], dead: u16) {
    let is_dead = |id: &NodeId| [BUILDER, ARCHIVES].contains(&id.group) && id.number == dead;
    nodes(story, groups).into_iter().filter(|id| !is_dead(id)).for_each(|id| story.boot(id));
}

#[track_caller]
fn assert_leaderless(story: &mut Story, group: Name) {
    for _ in 0..100 {
        story.wait_ms(100);
        let mut replicas = story.members(group).into_iter().filter_map(|id| story.replica(id));
        assert!(replicas.all(|it| it.leader.is_none()), "{group} goes on");
    }
}

#[test]
fn after_a_power_cut_singles_go_on_without_a_host_that_has_an_archive_and_a_replica_of_the_builder() {
    tell_each([(0, false), (1, false), (2, false), (2, true)], |(dead, is_one_behind)| {
        let mut story = start();
        if is_one_behind {
            [BUILDER, ARCHIVES].into_iter().for_each(|group| story.kill(NodeId { group, number: 0 }));
            story.wait_ms(2000);
        }
        land_a_bundle(&mut story);
        let before = land(&mut story, fee());
        switch_off(&mut story, &EVERYTHING);
        boot_without_host(&mut story, &EVERYTHING, dead);
        story.wait_ms(3000);
        land(&mut story, fee());
        assert!(matches!(story.status(before), Status::Applied { .. }));

        let unsent =
            story.sign(&Story::user(1), 60, vec![Step::transfer(FEES, Story::user(1).address(), SHOP, 7)]);
        let id = unsent.bundle.id(&Story::network(&crate::THREE_LEDGERS)).unwrap();
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable), "it is in doubt");
        boot(&mut story, &EVERYTHING);
        story.wait_ms(4000);
        land_a_bundle(&mut story);
        assert_eq!(story.status(id), Status::Unknown);
    });
}

/// The builder group is down and the gateways have forgotten, so only one starting archive knows better.
#[test]
fn a_ledger_on_old_disks_is_stopped_by_one_starting_archive() {
    tell_each([0, 1], |old_archive| {
        let mut story = start();
        let mut backups = back_up(&story, &[FEES]);
        backups.push(back_up(&story, &[ARCHIVES]).swap_remove(old_archive));
        land(&mut story, fee());
        story.wait_ms(1000);
        switch_off(&mut story, &EVERYTHING);
        put_back(&mut story, &backups);
        boot_without_host(&mut story, &[FEES, ARCHIVES, GATEWAYS], 2);
        assert_leaderless(&mut story, FEES);
        assert!(has_stopped(&story, FEES));
    });
}

#[test]
fn a_ledger_does_not_start_on_the_word_of_one_archive_and_an_emptied_one() {
    let mut story = start();
    switch_off(&mut story, &EVERYTHING);
    story.wipe(story.archives()[1]);
    boot_without_host(&mut story, &[FEES, ARCHIVES, GATEWAYS], 2);
    assert_leaderless(&mut story, FEES);
}

#[test]
fn a_ledger_that_is_put_back_with_two_starting_archives_waits_if_another_ledger_knows_better() {
    tell_each([&[][..], &[BUILDER]], |more| {
        let mut story = start();
        forget(&mut story, |story| buy(story, CASH));
        boot_without_host(&mut story, &[&[FEES, TICKETS, ARCHIVES, GATEWAYS], more].concat(), 2);
        assert_leaderless(&mut story, TICKETS);
    });
}

#[test]
fn a_ledger_that_has_gone_on_beside_starting_archives_serves_nobody_once_one_that_knows_better_returns() {
    let (mut story, alice) = (start(), Story::user(1).address());
    forget(&mut story, |story| buy(story, CASH));
    kill(&mut story, &[CASH]);
    boot_without_host(&mut story, &[FEES, TICKETS, ARCHIVES, GATEWAYS], 2);
    story.wait_ms(5000);
    assert!(story.balance(FEES, alice).is_ok());
    boot(&mut story, &[CASH]);
    story.wait_ms(1000);
    assert_eq!(story.balance(FEES, alice), Err(ApiError::Unavailable));
}
