//! What a group tells waits for its archives, and they stop a group that has gone back.

use sb_host::{Bytes, Point};
use sb_protocol::{GroupSignature, Name, wire};
use sb_replica::{
    Heard, Mark, Operation, Position, Protection,
    archive::FromArchive,
    probe::{Loss, Progress},
};

use crate::{
    archives::{ARCHIVES, key, set},
    loss::{copies, restart_all, stoppage, swap_disks},
    storm::for_seeds,
    world::{Weather, World},
};

fn as_builder_group(seed: u64) -> World {
    let mut world = World::empty(seed, 3).with_archives();
    world.tune = |config| config.serves_unprotected = false;
    world.found().warm_up()
}

/// How many more commands become protected, and how many more reads pass, in that time.
fn gains(world: &mut World, for_ms: u64) -> (u64, u64) {
    let before = (world.history.protected, world.history.confirmed);
    world.run(for_ms);
    (world.history.protected - before.0, world.history.confirmed - before.1)
}

#[test]
fn nothing_is_told_and_no_read_passes_with_only_one_archive() {
    let mut world = as_builder_group(1);
    world.part(0..3, &ARCHIVES[..1]);
    assert!(matches!(gains(&mut world, 1_000), (49.., 49..)));

    world.part(0..3, &ARCHIVES[..2]);
    world.run(50);
    let mark = world.replica(0).unwrap().told_mark();
    assert_eq!(gains(&mut world, 5_000), (0, 0));
    assert_eq!(
        (world.replica(0).unwrap().told_mark(), world.status(0).protection),
        (mark, Protection::Unprotected)
    );

    world.cuts.clear();
    world.await_protection(1_000);
    assert!(matches!(gains(&mut world, 1_000), (49.., 49..)));
}

#[test]
fn a_ledger_waits_a_tenth_of_a_second_for_its_archives_and_then_serves_unprotected() {
    let mut world = World::protected(1, 3);
    world.part(0..3, &ARCHIVES);
    let is_unprotected = |world: &World| {
        let leader = world.replica(0).unwrap();
        leader.confirmed_for_singles() > leader.confirmed_index()
    };
    let waited_ms = world.run_until(1_000, is_unprotected).unwrap();
    assert!((90..130).contains(&waited_ms), "{waited_ms}");
    assert!(matches!(gains(&mut world, 1_000), (0, 49..)));

    let barrier = world.replica_mut(0).barrier().unwrap();
    world.run(1_000);
    assert!(!world.replica(0).unwrap().is_protected(barrier));
    world.cuts.clear();
    world.run_until(1_000, |world| world.replica(0).unwrap().is_protected(barrier)).unwrap();
}

#[test]
fn followers_ship_for_a_leader_that_the_archives_do_not_hear() {
    let mut world = as_builder_group(1);
    world.part([0], &ARCHIVES);
    world.run(500);
    assert!(matches!(gains(&mut world, 5_000), (245.., 245..)));
    assert_eq!((world.leader(), world.status(0).protection), (Some(0), Protection::Protected));

    world.load_every_ms = None;
    world.run(500);
    let barrier = world.replica_mut(0).barrier().unwrap();
    world
        .run_until(100, |world| world.replica(0).unwrap().is_protected(barrier))
        .expect("an idle group reads too");
}

#[test]
fn entries_gather_for_a_period_unless_they_are_hurried() {
    let mut world = World::empty(1, 3).with_archives();
    world.tune = |config| config.shipping_period_ms = 50;
    let mut world = world.found().warm_up();
    world.load_every_ms = None;
    let mut wait_ms = |pause_until_ms: Option<u64>, is_hurried| {
        pause_until_ms.into_iter().for_each(|until_ms| world.run(until_ms - world.now_ms()));
        let count = world.history.applied.len();
        world.node(0).process.as_mut().unwrap().propose(Vec::new(), 0);
        world.run_until(100, |world| world.history.applied.len() > count).unwrap();
        if is_hurried {
            world.replica_mut(0).hurry_archives();
        }
        world.run_until(100, |world| world.history.protected > count as u64).unwrap()
    };
    let waits_ms = [wait_ms(Some(6_000), false), wait_ms(None, true), wait_ms(None, false)];
    assert!(matches!(waits_ms, [..6, ..6, 20..50]), "{waits_ms:?}");
}

#[test]
fn shipping_keeps_up_on_links_that_lose_and_reorder() {
    for_seeds(0..10, |seed| {
        let mut world = as_builder_group(seed);
        world.weather = Weather { loss_percent: 20, repeat_percent: 10, jitter_ms: 30 };
        for _ in 0..10 {
            let applied = world.history.applied.len() as u64;
            world.run(1_000);
            assert!(world.history.protected >= applied, "{}", world.describe());
        }
    });
}

#[test]
fn log_that_is_not_archived_outlasts_checkpoints_and_restarts() {
    let mut world = World::protected(1, 3);
    world.part(0..3, &ARCHIVES);
    world.run(10_000);
    let archived = world.status(0).archived_index;
    restart_all(&mut world);
    world.assert_recovers();
    assert!(world.status(0).checkpoint_index > archived + 100);

    world.cuts.clear();
    let protection = |world: &World| world.status(world.leader().unwrap()).protection;
    world.run_until(1_000, |world| protection(world) != Protection::Unprotected).unwrap();
    assert_eq!(protection(&world), Protection::Protected, "no seeding is needed");
}

#[test]
fn archives_that_were_away_for_longer_than_the_log_is_kept_are_seeded_again() {
    let mut world = World::unprotected(1, 3);
    world.run(10_000);
    world.start_archives();
    world.run_until(2_000, |world| world.status(0).protection == Protection::NeedsSeeding).unwrap();
    world.await_protection(3_000);
    crate::recovery::assert_survives_total_loss(world);
}

#[test]
fn one_archive_that_the_others_cannot_fill_is_seeded_only_at_the_operators_word() {
    let mut world = World::protected(1, 3);
    let [first, second, third] = ARCHIVES;
    world.part([0, 1, 2, first, second], &[third]);
    world.run(10_000);
    world.cuts.clear();
    world.part([first, second], &[third]);
    world.part(0..3, &[first]);
    world.run(3_000);
    assert_eq!(world.status(0).protection, Protection::Unprotected);

    world.operate(0, Operation::Seed).unwrap();
    world.await_protection(2_000);
}

#[test]
fn a_group_that_gets_archives_late_serves_on_while_they_are_seeded() {
    let mut world = World::running(1, 3).with_archives();
    world.part(0..3, &ARCHIVES);
    (0..3).for_each(|number| {
        world.replica_mut(number).set_archives(&set(), &key(), crate::archives::keyring())
    });
    assert!(matches!(gains(&mut world, 1_000), (49.., 49..)));
    assert_eq!(world.status(0).protection, Protection::NeedsSeeding);

    world.cuts.clear();
    world.await_protection(3_000);
    world.run(100);
    crate::recovery::assert_survives_total_loss(world);
}

fn with_witnesses(seed: u64) -> World {
    let mut world = World::protected(seed, 3);
    world.tune = |config| config.has_witnesses = true;
    world
}

#[test]
fn two_archives_vouch_for_a_restarted_group_and_one_does_not() {
    let mut world = with_witnesses(1);
    world.part(0..3, &ARCHIVES[..2]);
    restart_all(&mut world);
    assert_eq!(world.time_to_commit_ms(5_000), None);
    world.cuts.clear();
    world.part(0..3, &ARCHIVES[..1]);
    assert!(world.time_to_commit_ms(1_200).is_some());
}

#[test]
fn archives_stop_a_group_whose_disks_are_all_old_until_one_comes_back() {
    for_seeds(0..10, |seed| {
        let mut world = with_witnesses(seed);
        let backups = copies(&world);
        world.run(100 + seed * 1_000);
        let lost = swap_disks(&mut world, &backups);
        assert!(matches!(stoppage(&mut world).loss, Loss::Missing { .. }));
        swap_disks(&mut world, &lost[..1]);
        world.assert_recovers();
    });
}

fn claim_more(message: Bytes) -> Bytes {
    let Ok(FromArchive::Report(mut report)) = wire::decode(&message) else { return message };
    match (report.wall_ms % 3, &mut report.holding.end) {
        (0, Some(signed)) => signed.end.position.index += 1_000,
        (1, Some(signed)) => signed.end.hash.0[0] ^= 1,
        _ => report.holding.fence.generation += 1,
    }
    wire::encode(&FromArchive::Report(report)).into()
}

#[test]
fn an_archive_that_claims_what_the_group_never_signed_stops_nothing_and_counts_for_nothing() {
    let mut world = with_witnesses(1);
    world.archive(ARCHIVES[0]).lie = Some(claim_more);
    assert!(matches!(gains(&mut world, 1_000), (49.., 49..)));
    restart_all(&mut world);
    world.assert_recovers();
    world.kill_archive(ARCHIVES[1]);
    world.run(50);
    assert!(matches!(gains(&mut world, 1_000), (0, 45..)));
    assert_eq!(world.reached(Point::StoppedForLoss), 0);
}

#[test]
fn a_heard_mark_is_logged_once_before_the_next_command_and_kept_in_checkpoints() {
    let mut world = World::protected(1, 3);
    world.load_every_ms = None;
    world.run(100);
    let heard = |index| {
        let progress = Progress { epoch: 0, position: Position { term: 2, index } };
        Heard {
            group: Name::new("other"),
            mark: Mark { progress, lead: 9, fingerprint: Default::default() },
            signature: GroupSignature::default(),
        }
    };
    for (indexes, entries) in [([5, 7, 6], 2), ([7, 7, 3], 1)] {
        let last_index = world.status(0).last_index;
        indexes.into_iter().for_each(|index| world.replica_mut(0).note_heard(heard(index)));
        world.node(0).process.as_mut().unwrap().propose(b"rests on it".to_vec(), 0);
        assert_eq!(world.status(0).last_index, last_index + entries);
    }
    // A later entry only says where the tail starts.
    let last_with_mark = world.status(0).last_index;
    world.run(4_000);
    assert!(world.status(1).checkpoint_index >= last_with_mark);
    restart_all(&mut world);
    world.run(100);
    assert_eq!(world.replica(1).unwrap().heard_of(heard(7).group), Some(heard(7)));
}
