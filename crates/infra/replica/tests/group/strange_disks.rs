//! Disks that look sound, and hold what is not of the group's past.

use sb_host::{Fatal, MemoryDisk};
use sb_replica::probe::Loss;
use sb_store::Manifest;

use crate::{
    loss::{copies, restart_all, stoppage, swap_disk, swap_disks},
    members::grow,
    node::History,
    storm::for_seeds,
    world::{World, config},
};

#[test]
fn founding_a_majority_again_stops_the_group() {
    for_seeds(0..4, |seed| {
        let replicas = if seed.is_multiple_of(2) { 3 } else { 5 };
        let (mut world, majority) = (World::running(seed, replicas), replicas / 2 + 1);
        (majority..replicas).for_each(|number| world.kill(number));
        world.run(1_000);
        (0..majority).for_each(|number| world.kill(number));
        let found_again = |number| {
            let disk = MemoryDisk::new();
            sb_replica::found(&disk, &config(number, replicas)).unwrap();
            swap_disk(&mut world, number, &disk)
        };
        let lost: Vec<_> = (0..majority).map(found_again).collect();
        world.run(1_000);
        restart_all(&mut world);
        let loss = Loss::Forgotten { replicas: (0..majority).collect(), needed: 1 };
        assert_eq!(stoppage(&mut world).loss, loss);
        swap_disk(&mut world, 0, &lost[0]);
        world.assert_recovers();
    });
}

/// Every replica has just been put back to a backup. Returns the disks that they had.
fn restored(seed: u64) -> (World, Vec<MemoryDisk>) {
    let mut world = World::unprotected(seed, 3);
    rest(&mut world);
    let (backups, kept) = (copies(&world), world.history.applied.clone());
    restart_all(&mut world);
    world.run(4_000);
    rest(&mut world);
    let later = swap_disks(&mut world, &backups);
    world.history = History::default();
    world.history.applied = kept;
    (world, later)
}

/// Stays idle until the checkpoints cover the whole log, so that no restart applies a command again.
fn rest(world: &mut World) {
    let load_every_ms = world.load_every_ms.take();
    world.run(4_000);
    world.load_every_ms = load_every_ms;
}

/// Replica 0 is overridden on a backup, and gets the peers 3 and 4. Returns the backup, and the
/// disk that it had before.
fn overridden_on_a_backup(seed: u64) -> (World, MemoryDisk, MemoryDisk) {
    let (mut world, mut lost) = restored(seed);
    (1..3).for_each(|number| world.kill(number));
    let backup = world.node(0).disk.copy();
    world.run(1_000);
    world.recover(0);
    world.run(1_000);
    grow(&mut world);
    grow(&mut world);
    (world, backup, lost.remove(0))
}

#[test]
fn a_disk_that_an_override_gave_up_is_refused_and_holds_nobody_up() {
    for_seeds(0..4, |seed| {
        let (mut world, _, given_up) = overridden_on_a_backup(seed);
        world.run(10_000);
        [3, 4].into_iter().for_each(|number| world.kill(number));
        swap_disk(&mut world, 0, &given_up);
        [3, 4].into_iter().for_each(|number| world.start(number));
        world.run(2_000);
        let refusal = world.node(0).fatal.take();
        assert!(matches!(&refusal, Some(Fatal::Mismatch(why)) if why.contains("override")), "{refusal:?}");
        swap_disk(&mut world, 0, &MemoryDisk::new());
        world.assert_recovers();
    });
}

#[test]
fn a_disk_from_before_an_override_is_taken_if_the_override_kept_all_of_it() {
    for_seeds(0..4, |seed| {
        let (mut world, backup, _) = overridden_on_a_backup(seed);
        swap_disk(&mut world, 0, &backup);
        world.assert_recovers();
    });
}

/// The override came so late that no index tells the two histories apart.
#[test]
fn a_store_of_another_history_is_not_mixed_with_a_peers() {
    for_seeds(0..4, |seed| {
        let (mut world, later) = restored(seed);
        world.run(30_000);
        rest(&mut world);
        (1..3).for_each(|number| world.kill(number));
        world.run(1_000);
        world.recover(0);
        world.run(1_000);
        grow(&mut world);
        grow(&mut world);
        // So that nobody remembers a digest that is as old as that disk.
        [0, 3, 4].into_iter().for_each(|number| world.kill(number));
        [0, 3, 4].into_iter().for_each(|number| world.start(number));
        world.assert_recovers();
        swap_disk(&mut world, 0, &later[0]);
        world.run(5_000);
        assert!(matches!(world.node(0).fatal.take(), Some(Fatal::Mismatch(_))));
        assert_eq!(Manifest::read(&*world.node(0).disk).unwrap(), Manifest::read(&later[0]).unwrap());
        swap_disk(&mut world, 0, &MemoryDisk::new());
        world.assert_recovers();
    });
}
