//! Fetching a large state, or a long history, from peers that do not wait.

use sb_host::Disk;

use crate::{
    storm::for_seeds,
    tally::BALLAST_COMMAND,
    world::{Weather, World},
};

/// A busy group whose history is some hundred times its live state.
fn with_long_history(seed: u64) -> World {
    let mut world = World::running(seed, 3);
    world.load_every_ms = Some(5);
    world.run(40_000);
    world
}

#[test]
fn a_large_head_travels_in_small_pieces_while_peers_checkpoint() {
    for_seeds(0..6, |seed| {
        let mut world = World::running(seed, 3);
        world.node(0).process.as_mut().unwrap().propose(BALLAST_COMMAND.to_vec(), 0);
        world.run(4_000);
        world.weather = Weather { loss_percent: seed % 3 * 3, repeat_percent: 5, jitter_ms: 40 };
        world.kill(1);
        world.node(1).disk.wipe();
        world.start(1);
        if seed % 2 == 1 {
            world.run(500);
            world.pause(2, 2_000);
            world.run(2_000);
        }
        world.run_until(60_000, |world| world.is_good(1)).expect("the fetch ends");
        let (&longest, _) = world.specimens.last_key_value().unwrap();
        assert!(longest < 8 << 10, "a message had {longest} bytes");
    });
}

#[test]
fn repair_ends_although_peers_prune_faster_than_the_history_can_be_read() {
    for_seeds(0..4, |seed| {
        let mut world = with_long_history(seed);
        world.kill(1);
        let disk = world.node(1).disk.clone();
        let files = disk.list().unwrap();
        for (file, _) in files.iter().filter(|(file, _)| file.starts_with("store-000")) {
            disk.remove(file).unwrap();
        }
        world.node(1).read_bytes_per_ms = Some(100);
        let one_reading_ms = files.iter().map(|(_, bytes)| bytes).sum::<u64>() / 100;
        world.run(seed * 1_000);
        world.start(1);
        let took_ms = world.run_until(60_000, |world| world.is_good(1)).expect("the repair ends");
        assert!(took_ms < one_reading_ms / 4);
    });
}

/// Wipes replica 1 of a group with a long history, and runs until it takes part again.
fn refill(world: &mut World) {
    world.kill(1);
    world.node(1).disk.wipe();
    [0, 2].into_iter().for_each(|number| world.node(number).delay_ms = 30);
    world.start(1);
    world.run_until(5_000, |world| world.is_good(1)).unwrap();
}

/// How many commands replica 1 cannot read. The machine panics if it is told that one never was.
fn unreadable_commands(world: &World) -> usize {
    let (tally, store) = world.replica(1).unwrap().machine().unwrap();
    let is_unreadable = |(sequence, (command, _)): &(u64, &(Vec<u8>, u64))| {
        tally.command(store, *sequence).map(|found| assert_eq!(found, command)).is_err()
    };
    (0..tally.count).zip(&world.history.applied).filter(is_unreadable).count()
}

#[test]
fn a_replica_takes_part_before_it_has_its_history_and_knows_that_it_lacks_it() {
    for_seeds(0..4, |seed| {
        let mut world = with_long_history(seed);
        refill(&mut world);
        assert!(world.status(1).lacks_history && unreadable_commands(&world) > 1_000);

        world.run(seed * 200);
        world.cut_power(1);
        if seed == 3 {
            world.node(1).disk.flip_byte("store-gap", 0);
        }
        world.start(1);
        world.run_until(5_000, |world| world.is_good(1)).unwrap();
        assert!(world.status(1).lacks_history);

        world.run_until(60_000, |world| !world.status(1).lacks_history && world.is_good(1)).unwrap();
        world.cut_power(1);
        world.start(1);
        world.run_until(5_000, |world| world.replica(1).unwrap().machine().is_some()).unwrap();
        assert_eq!((world.status(1).lacks_history, unreadable_commands(&world)), (false, 0));
    });
}

#[test]
fn history_that_only_an_absent_member_has_is_waited_for_and_holds_up_no_other() {
    let mut world = with_long_history(1);
    // Far more than is asked for at once.
    (100..300).for_each(|segment| world.node(0).disk.remove(&format!("store-004-{segment:08}")).unwrap());
    refill(&mut world);
    world.kill(2);
    world.run(20_000);
    assert!(world.status(1).lacks_history);
    assert!((1..4_000).contains(&unreadable_commands(&world)));

    world.start(2);
    world.run_until(20_000, |world| !world.status(1).lacks_history).unwrap();
    assert_eq!(unreadable_commands(&world), 0);
}
