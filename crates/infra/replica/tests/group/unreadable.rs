//! Sectors that cannot be read are damage like any other.

use sb_host::{Disk, Point};

use crate::{storm::for_seeds, world::World};

#[track_caller]
fn assert_all_history_is_read(world: &World, number: u16) {
    let (tally, store) = world.replica(number).unwrap().machine().unwrap();
    for (sequence, (command, _)) in (0..tally.count).zip(&world.history.applied) {
        assert_eq!(tally.command(store, sequence).unwrap(), command);
    }
}

#[test]
fn a_replica_gets_over_unreadable_sectors_in_any_of_its_files() {
    let found = for_seeds(0..200, |seed| {
        let mut world = World::running(seed, 3);
        world.kill(1);
        world.lose_sectors(1, 1 + seed as usize % 12);
        world.start(1);
        // Long enough for the files of the log to be written over.
        world.run(10_000);
        assert!(world.node(1).fatal.is_none(), "{:?}", world.node(1).fatal);
        world.assert_recovers();
        assert_all_history_is_read(&world, 1);
        world.reached(Point::DamageFound)
    });
    assert!(found.iter().filter(|&&count| count > 0).count() > found.len() / 2);
}

#[test]
fn history_that_becomes_unreadable_is_mended_while_the_replica_runs() {
    let mut world = World::running(1, 3);
    world.node(0).disk.lose_sector("store-004-00000000", 10);
    let (tally, store) = world.replica(0).unwrap().machine().unwrap();
    let error = tally.command(store, 0).unwrap_err();
    world.node(0).process.as_mut().unwrap().replica.report(error);
    world.run(100);
    assert_all_history_is_read(&world, 0);
    assert_eq!(world.leader(), Some(0));
}

#[test]
fn no_one_sector_makes_a_founder_forget_that_it_is_one() {
    let mut world = World::empty(1, 1);
    sb_replica::found(&*world.node(0).disk, &crate::world::config(0, 1)).unwrap();
    let (_, length) = world.node(0).disk.list().unwrap().remove(0);
    for offset in [0, length - 1] {
        world.node(0).disk.lose_sector("marker", offset);
        world.start(0);
        world.node(0).process = None;
    }
    world.start(0);
    world.assert_recovers();
}

/// The record of how far the log went is lost with its end, so it looks like a write that was torn.
#[test]
fn the_group_stops_when_all_who_held_a_command_cannot_read_the_end_of_their_logs() {
    let mut world = World::running(1, 3);
    world.load_every_ms = None;
    world.run(500);
    world.kill(2);
    let command = b"the last command".to_vec();
    world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
    world.run_until(100, |world| world.history.applied.last().unwrap().0 == command).unwrap();
    for number in [0, 1] {
        world.kill(number);
        let disk = world.node(number).disk.clone();
        let (file, length) = disk.list().unwrap().into_iter().rfind(|it| it.0.starts_with("log-")).unwrap();
        let mut bytes = vec![0; length as usize];
        disk.read(&file, 0, &mut bytes).unwrap();
        let offset = bytes.windows(command.len()).position(|window| window == command).unwrap();
        (offset as u64..length).for_each(|offset| disk.lose_sector(&file, offset));
    }
    world.numbers().for_each(|number| world.start(number));
    world.load_every_ms = Some(20);
    assert_eq!(world.time_to_commit_ms(10_000), None);
    assert!(world.status(2).stoppage.is_some());
}
