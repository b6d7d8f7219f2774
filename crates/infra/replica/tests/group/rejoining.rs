//! Rule 9: replicas that come back with good, old and empty disks.

use sb_host::Point;
use sb_replica::{Operation, Standing};

use crate::{storm::for_seeds, world::World};

/// Replicas 0 and 1 commit for a while without 2. Then 0 is cut off, and 1 restarts with `harm`.
fn only_copy_is_cut_off(seed: u64, harm: impl FnOnce(&mut World, &sb_host::MemoryDisk)) {
    let mut world = World::running(seed, 3);
    let backup = world.node(1).disk.copy();
    world.pause(2, 1_000);
    world.cuts.insert((0, 2));
    world.run(1_000);
    world.isolate(0);
    world.kill(1);
    harm(&mut world, &backup);
    world.start(1);

    assert_eq!(world.time_to_commit_ms(5_000), None, "1 and 2 must not carry on without what 0 holds");
    assert!(!world.is_good(1));
    world.cuts.clear();
    world.assert_recovers();
}

#[test]
fn an_old_disk_does_not_vote_until_all_have_answered() {
    for_seeds(0..10, |seed| {
        only_copy_is_cut_off(seed, |world, backup| world.node(1).disk.roll_back_to(backup))
    });
}

#[test]
fn an_empty_disk_does_not_vote_until_all_have_answered() {
    for_seeds(0..10, |seed| only_copy_is_cut_off(seed, |world, _| world.node(1).disk.wipe()));
}

#[test]
fn a_probing_replica_says_whom_it_waits_for() {
    let mut world = World::running(1, 3);
    world.kill(2);
    world.kill(1);
    world.start(1);
    world.run(2_000);
    let status = world.status(1);
    assert_eq!(status.standing, Standing::Probing);
    assert!(status.waiting_for.unwrap().contains("[2]"));
}

#[test]
fn a_restarted_follower_is_back_within_a_few_round_trips() {
    let mut world = World::running(1, 3);
    world.cut_power(2);
    world.run(300);
    world.start(2);
    assert!(world.run_until(200, |world| world.is_good(2)).is_some());
    assert_eq!(world.reached(Point::CheckpointFetched), 0);
}

#[test]
fn a_leader_admits_a_replica_while_another_is_dead() {
    let mut world = World::running(1, 5);
    world.kill(4);
    world.kill(3);
    world.node(3).disk.wipe();
    world.start(3);
    assert!(world.run_until(1_500, |world| world.is_good(3)).is_some());
    assert_eq!((world.reached(Point::RejoinedByLeader), world.reached(Point::CheckpointFetched)), (1, 1));

    world.kill(0);
    assert!(world.time_to_commit_ms(500).is_some(), "it counts towards a quorum again");
}

#[test]
fn a_replica_that_was_long_away_fetches_a_checkpoint() {
    let mut world = World::running(1, 3);
    world.isolate(2);
    world.run(20_000);
    assert!(world.status(0).log_bytes < 32 << 10, "the log stays bounded meanwhile");
    world.cuts.clear();
    world.assert_recovers();
    assert_eq!(world.reached(Point::CheckpointFetched), 1);
}

#[test]
fn a_power_loss_of_all_loses_nothing() {
    for_seeds(0..40, |seed| {
        let mut world = World::running(seed, [1, 2, 3, 5][seed as usize % 4]);
        world.load_every_ms = Some(1);
        for _ in 0..5 {
            let busy_ms = world.below(100);
            world.run(busy_ms);
            world.numbers().for_each(|number| world.cut_power(number));
            world.numbers().for_each(|number| world.start(number));
            world.assert_recovers();
        }
    });
}

#[test]
fn empty_disks_never_found_a_group() {
    let mut world = World::empty(1, 3);
    world.numbers().for_each(|number| world.start(number));
    world.run(20_000);
    assert_eq!(world.reached(Point::Elected), 0);
}

#[test]
fn an_entry_that_vanishes_from_its_only_holder_is_not_awaited() {
    let mut world = World::running(1, 3);
    world.isolate(0);
    let backup = world.node(0).disk.copy();
    world.run(100);
    world.numbers().for_each(|number| world.kill(number));
    // 0 answers the probes with its uncommitted entries, but is too slow to hand them out.
    world.cuts.clear();
    world.numbers().for_each(|number| world.start(number));
    world.node(0).delay_ms = 50;
    let floors = world.reached(Point::RejoinedByProbe);
    world.run_until(1_000, |world| world.status(1).standing == Standing::CatchingUp).unwrap();
    assert!(
        world.reached(Point::RejoinedByProbe) > floors
            && world.status(1).last_index < world.status(0).last_index
    );

    world.kill(0);
    world.node(0).disk.roll_back_to(&backup);
    world.start(0);
    world.assert_recovers();
}

#[test]
fn a_rolling_restart_never_stops_the_group_for_long() {
    let mut world = World::running(1, 3);
    for number in world.numbers() {
        if world.leader() == Some(number) {
            world.operate(number, Operation::HandOver(None)).unwrap();
            world.run_until(50, |world| world.leader().is_some_and(|leader| leader != number)).unwrap();
        }
        world.kill(number);
        assert!(world.time_to_commit_ms(50).is_some());
        world.start(number);
        world.run_until(500, |world| world.is_good(number)).unwrap();
        world.run(200);
    }
}
