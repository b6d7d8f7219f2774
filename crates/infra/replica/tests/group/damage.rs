//! Damaged files, failing disks, the wrong disk, and garbled messages.

use std::sync::Arc;

use rand::RngCore;
use sb_host::{Disk, Fatal, MemoryDisk, Point};
use sb_protocol::Name;
use sb_replica::{Operation, Replica, ReplicaConfig, probe::Loss};

use crate::{
    storm::for_seeds,
    tally::Tally,
    world::{World, config, id},
};

/// The name and length of the last file whose name begins so.
fn last_file(world: &mut World, number: u16, prefix: &str) -> (String, u64) {
    world.node(number).disk.list().unwrap().into_iter().rfind(|(file, _)| file.starts_with(prefix)).unwrap()
}

/// Alters a command in the log of a replica that is down.
fn damage_command(world: &mut World, number: u16, command: &[u8]) {
    let (file, length) = last_file(world, number, "log-");
    let mut bytes = vec![0; length as usize];
    world.node(number).disk.read(&file, 0, &mut bytes).unwrap();
    let offset = bytes.windows(command.len()).position(|window| window == command).unwrap();
    world.node(number).disk.flip_byte(&file, offset as u64);
}

/// Stops a group in which `holders` alone hold the last command, and damages it on `victims`.
fn damage_last_command(holders: u16, victims: &[u16]) -> World {
    let mut world = World::running(1, 3);
    world.load_every_ms = None;
    world.run(100);
    (holders..3).for_each(|number| world.kill(number));
    let command = b"the last command".to_vec();
    world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
    world.run(20);
    assert_eq!(world.history.applied.last().unwrap().0 == command, holders >= 2);
    world.numbers().for_each(|number| world.kill(number));
    victims.iter().for_each(|&number| damage_command(&mut world, number, &command));
    world.numbers().for_each(|number| world.start(number));
    world.load_every_ms = Some(20);
    world
}

#[test]
fn a_damaged_entry_comes_back_from_its_one_other_holder() {
    damage_last_command(2, &[0]).assert_recovers();
    damage_last_command(3, &[0, 1]).assert_recovers();
}

#[test]
fn a_damaged_entry_that_cannot_have_been_committed_is_given_up() {
    damage_last_command(1, &[0]).assert_recovers();
}

/// The voters that are left have not heard that it was added, and still wait for the end of its log.
#[test]
fn a_new_replica_that_its_group_has_forgotten_gives_up_a_damaged_entry_too() {
    let mut world = World::running(1, 3);
    world.load_every_ms = None;
    world.listed = 4;
    let new = world.add_node();
    world.run(1_000);
    world.isolate(2);
    let added_at = world.status(0).last_index + 1;
    world.operate(0, Operation::AddMember(new)).unwrap();
    world.run_until(100, |world| world.status(1).last_index >= added_at).unwrap();
    world.cuts.extend([(0, 1), (new, 1)]);
    world.run_until(100, |world| world.status(0).commit_index >= added_at).unwrap();
    world.kill(1);
    let command = b"the last command".to_vec();
    world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
    world.run(100);

    [0, new].into_iter().for_each(|number| world.kill(number));
    world.node(0).disk.wipe();
    damage_command(&mut world, new, &command);
    world.cuts.clear();
    [0, 1, new].into_iter().for_each(|number| world.start(number));
    world.load_every_ms = Some(20);
    world.assert_recovers();
}

#[test]
fn the_group_waits_when_no_copy_of_a_committed_entry_is_left() {
    let mut world = damage_last_command(2, &[0, 1]);
    assert_eq!(world.time_to_commit_ms(10_000), None);
    assert!(world.status(2).waiting_for.unwrap().contains("a recovery"));
    assert!(matches!(world.status(2).stoppage.unwrap().loss, Loss::Missing { .. }));
}

#[test]
fn replicas_that_are_all_damaged_mend_each_other() {
    let outcomes = for_seeds(0..300, |seed| {
        let mut world = World::running(seed, 3);
        // Lets all three hold everything, so that only thrice-damaged bytes have no copy.
        world.assert_recovers();
        world.numbers().for_each(|number| world.kill(number));
        world.numbers().for_each(|number| world.flip_bytes(number, 3));
        world.numbers().for_each(|number| world.start(number));
        world.assert_recovers();
        world.reached(Point::DamageFound)
    });
    assert!(outcomes.iter().filter(|&&found| found >= 2).count() > outcomes.len() / 4);
}

#[test]
fn damaged_history_is_mended_while_the_replica_runs() {
    let mut world = World::running(1, 3);
    world.node(0).disk.flip_byte("store-004-00000000", 10);
    let read_first = |world: &World| {
        let (tally, store) = world.replica(0).unwrap().machine().unwrap();
        tally.command(store, 0)
    };
    let error = read_first(&world).unwrap_err();
    world.node(0).process.as_mut().unwrap().replica.report(error);
    world.run(100);
    assert_eq!(read_first(&world).unwrap(), world.history.applied[0].0);
    assert_eq!(world.leader(), Some(0));
}

#[test]
fn damage_that_nothing_reads_is_found_and_mended_after_a_restart() {
    let mut world = World::running(1, 3);
    world.kill(1);
    world.node(1).disk.flip_byte("store-004-00000000", 10);
    world.start(1);
    world.run(500);
    let (tally, store) = world.replica(1).unwrap().machine().unwrap();
    assert_eq!(tally.command(store, 0).unwrap(), world.history.applied[0].0);
}

#[test]
fn history_of_which_no_copy_is_left_does_not_keep_a_replica_out() {
    let mut world = World::running(1, 3);
    world.numbers().for_each(|number| world.node(number).disk.flip_byte("store-004-00000000", 10));
    world.kill(1);
    world.node(1).disk.wipe();
    world.start(1);
    world.assert_recovers();
    let (tally, store) = world.replica(1).unwrap().machine().unwrap();
    assert!(tally.command(store, 0).is_err());
    assert!(world.run_until(100, |world| world.status(1).bytes_to_fetch > 0).is_some());
}

#[test]
fn a_replica_that_has_lost_both_manifests_fetches_a_peers() {
    let mut world = World::running(1, 3);
    world.run(10_000);
    world.kill(1);
    world.node(1).disk.flip_byte("store-manifest-a", 9);
    world.node(1).disk.flip_byte("store-manifest-b", 9);
    world.start(1);
    world.assert_recovers();
    assert_eq!(world.reached(Point::CheckpointFetched), 1);
}

#[test]
fn a_failing_disk_stops_its_node_and_acknowledges_nothing() {
    for_seeds(0..20, |seed| {
        let mut world = World::running(seed, 3);
        world.kill(2);
        world.node(1).disk.fail_after(seed % 20);
        world.run(1_000);
        assert!(matches!(world.node(1).fatal, Some(Fatal::Disk(_))));

        // All that was acknowledged must be on the disk that failed, for no other copy is left.
        world.node(1).disk.stop_failing();
        world.cut_power(1);
        world.kill(0);
        world.node(0).disk.wipe();
        world.numbers().for_each(|number| world.start(number));
        world.assert_recovers();
    });
}

#[test]
fn the_disk_of_another_node_or_network_is_refused() {
    let mut world = World::running(1, 3);
    world.kill(0);
    let disk = world.node(0).disk.clone();
    assert!(matches!(sb_replica::found(&*disk, &config(0, 3)), Err(Fatal::Mismatch(_))));
    let elsewhere = ReplicaConfig { network: Name::new("other"), ..config(0, 3) };
    for config in [config(1, 3), elsewhere] {
        let refusal = Replica::<Tally>::new(config, disk.clone(), Arc::default(), &mut world.host).err();
        assert!(matches!(refusal, Some(Fatal::Mismatch(why)) if why.contains("tally/0 of the network test")));
    }
}

#[test]
fn the_log_of_another_node_is_refused_without_its_marker() {
    let mut world = World::running(1, 3);
    world.kill(1);
    let stranger: MemoryDisk = world.node(0).disk.copy();
    stranger.remove("marker").unwrap();
    world.node(1).disk.roll_back_to(&stranger);
    world.start(1);
    world.run(100);
    assert!(matches!(world.node(1).fatal, Some(Fatal::Mismatch(_))));
}

#[test]
fn a_replica_that_has_lost_all_but_its_store_is_filled_by_its_peers() {
    let mut world = World::running(1, 3);
    world.run(10_000);
    world.kill(1);
    let disk = world.node(1).disk.clone();
    let (store, rest): (Vec<_>, Vec<_>) =
        disk.list().unwrap().into_iter().partition(|it| it.0.starts_with("store-"));
    rest.iter().for_each(|(file, _)| disk.remove(file).unwrap());

    world.start(1);

    world.assert_recovers();
    let files = disk.list().unwrap();
    assert!(
        store.len() > 2
            && store.iter().all(|(file, bytes)| files.contains(&(format!("stray-{file}"), *bytes)))
    );
}

/// Peers do not lie, so what a garbled message *says* is not checked: only that reading it is safe.
#[test]
fn no_bytes_panic_the_decoder() {
    let mut world = World::running(1, 3);
    world.kill(1);
    world.node(1).disk.wipe();
    world.start(1);
    world.run(1_000);
    let specimens: Vec<_> = world.specimens.values().cloned().collect();
    world.enter(0);
    for round in 0..200_000 {
        let mut bytes = specimens[round % specimens.len()].to_vec();
        for _ in 0..=world.below(4) {
            let at = world.below(bytes.len().min(80) as u64) as usize;
            bytes[at] = world.host.random.next_u32() as u8;
        }
        if round % 3 == 0 {
            bytes.truncate(world.below(bytes.len() as u64) as usize);
        }
        world.nodes[0].process.as_mut().unwrap().replica.receive(&mut world.host, id(9), bytes.into());
        world.host.sent.clear();
    }
    world.assert_recovers();
}
