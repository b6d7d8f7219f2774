//! One host is dead, with an archive and a replica of the builder group on it, and then comes a further fault.

use sb_client::{ApiError, api::GetStatus};
use sb_protocol::{Name, NodeId, Status, Step};
use sb_replica::Operation;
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

/// The nodes with this number, as on one of three hosts. The gateways are elsewhere.
fn host(number: u16) -> [NodeId; 5] {
    [CASH, FEES, TICKETS, BUILDER, ARCHIVES].map(|group| NodeId { group, number })
}

fn lose_a_host() -> Story {
    let mut story = start();
    host(2).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(3000);
    land_a_bundle(&mut story);
    story
}

#[test]
fn beside_a_dead_host_a_crash_of_any_process_needs_no_operator() {
    tell_each([host(0), host(1)].concat(), |id| {
        let mut story = lose_a_host();
        // The second comes before it has rejoined.
        for wait_ms in [3000, 200, 3000] {
            story.crash(id);
            story.wait_ms(100);
            story.boot(id);
            story.wait_ms(wait_ms);
        }
        land(&mut story, fee());
        land_a_bundle(&mut story);
    });
}

#[test]
fn beside_a_dead_host_a_process_that_ends_before_it_has_written_needs_no_operator() {
    tell_each(host(1), |id| {
        let mut story = lose_a_host();
        for wait_ms in [0, 1, 2, 3000] {
            story.crash(id);
            story.wait_ms(100);
            story.boot(id);
            story.wait_ms(wait_ms);
        }
        land(&mut story, fee());
        land_a_bundle(&mut story);
    });
}

/// The second number says how often it is started on the copy.
#[test]
fn a_process_that_crashes_and_finds_a_copy_of_its_disk_waits_for_the_dead_host() {
    tell_each([(FEES, 1), (FEES, 2), (BUILDER, 1), (ARCHIVES, 1), (ARCHIVES, 2)], |(group, starts)| {
        let (mut story, id) = (start(), NodeId { group, number: 1 });
        let (copy, unaware) = (story.back_up(id), NodeId { group, number: 0 });
        story.lose(move |_, from, to, _| [from, to].contains(&unaware));
        story.wait_ms(3000);
        land_a_bundle(&mut story);
        host(2).into_iter().for_each(|id| story.kill(id));
        kill(&mut story, &[GATEWAYS]);
        for start in 0..starts {
            story.crash(id);
            story.wait_ms(100);
            if start == 0 {
                story.swap_disk(id, &copy);
            }
            story.boot(id);
            story.wait_ms(1000);
        }
        story.heal();
        story.wait_ms(10_000);
        match story.replica(id) {
            Some(replica) => assert_eq!(replica.standing, sb_replica::Standing::Probing),
            None => assert!(!story.archive(id).unwrap().is_serving),
        }
    });
}

#[test]
fn two_archives_that_crash_under_a_steady_leader_raise_no_doubt() {
    let mut story = start();
    kill(&mut story, &[CASH]);
    let crashed = story.archives()[..2].to_vec();
    crashed.iter().for_each(|&id| story.crash(id));
    story.wait_ms(100);
    crashed.iter().for_each(|&id| story.boot(id));
    story.wait_ms(4000);
    let unsent = story.sign_payment(&Story::user(2), 60, &[FEES, TICKETS]);
    assert_eq!(
        story.status(unsent.bundle.id(&Story::network(&crate::THREE_LEDGERS)).unwrap()),
        Status::Unknown
    );
}

fn reboot_beside_a_dead_host(rebooted: &[u16]) -> Story {
    let mut story = lose_a_host();
    let rebooted = Vec::from_iter(rebooted.iter().copied().flat_map(host));
    rebooted.iter().for_each(|&id| story.kill(id));
    story.wait_ms(1000);
    rebooted.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    story
}

#[test]
fn after_a_reboot_beside_a_dead_host_the_operators_word_is_enough_and_nothing_is_lost() {
    tell_each([&[0][..], &[1], &[0, 1]], |rebooted| {
        let mut story = reboot_beside_a_dead_host(rebooted);
        let awaited =
            story.replica(NodeId { group: FEES, number: rebooted[0] }).unwrap().waiting_for.unwrap();
        assert!(awaited.contains("admin vouch"), "{awaited}");
        [host(0), host(1)].concat().into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
        story.wait_ms(2000);
        assert_eq!(story.balance(FEES, SHOP), Ok(1));
        land(&mut story, fee());
        land_a_bundle(&mut story);

        host(2).into_iter().for_each(|id| story.boot(id));
        story.wait_ms(3000);
        host(0).into_iter().for_each(|id| story.kill(id));
        story.wait_ms(3000);
        assert_eq!(story.balance(FEES, SHOP), Ok(3));
    });
}

/// Known issue 10d. The host that runs sees just what it would if the other two had gone on without it, and the one that
/// has rebooted were on a copy of its disk.
#[test]
#[should_panic(expected = "Unavailable")]
fn a_reboot_beside_a_dead_host_needs_no_operator() {
    land(&mut reboot_beside_a_dead_host(&[1]), fee());
}

#[test]
fn the_operators_word_does_not_stand_in_for_a_dead_replica_beside_an_empty_one() {
    let (mut story, emptied) = (lose_a_host(), NodeId { group: FEES, number: 1 });
    story.kill(emptied);
    story.wipe(emptied);
    story.boot(emptied);
    story.wait_ms(3000);
    [0, 1].into_iter().for_each(|number| _ = story.operate(NodeId { group: FEES, number }, Operation::Vouch));
    assert_leaderless(&mut story, FEES);
}
