//! Disks are harmed, and the group loses more than it need, or never comes back.

use sb_host::{Disk, Fatal, MemoryDisk};
use sb_protocol::wire;
use sb_replica::{
    Operation, Standing,
    probe::{Loss, Position},
};
use sb_store::{Manifest, fetch};

use crate::{
    loss::{stoppage, swap_disk},
    node::History,
    storm::for_seeds,
    world::{World, config},
};

/// The last file of the table's journal, which is live state, and its length.
fn newest_journal_file(world: &mut World, number: u16) -> (String, u64) {
    let files = world.node(number).disk.list().unwrap();
    files.into_iter().rfind(|(file, length)| file.starts_with("store-000") && *length > 0).unwrap()
}

fn waits(world: &World) -> Vec<(Standing, Option<String>)> {
    world.numbers().map(|number| world.status(number)).map(|it| (it.standing, it.waiting_for)).collect()
}

/// Replica 2 misses some commands and keeps running. Then 1 loses its disk, and one byte of the state of 0 flips.
/// The log of 0 is whole, and begins before that of 2 ends: together they hold every command.
/// If 2 was the `leader`, its log ends in entries that those of 0 have replaced.
fn the_longest_log_has_a_damaged_checkpoint(leader: u16) -> World {
    let mut world = World::running(1, 3);
    world.operate(0, Operation::HandOver(Some(leader))).unwrap();
    world.run_until(1_000, |world| world.leader() == Some(leader)).unwrap();
    let checkpoint = world.status(0).checkpoint_index;
    world.run_until(5_000, |world| world.status(0).checkpoint_index > checkpoint).unwrap();
    world.run(700);
    world.isolate(2);
    let held = world.status(2).last_index;
    world.run_until(5_000, |world| world.status(0).checkpoint_index > held).unwrap();

    (0..2).for_each(|number| world.kill(number));
    world.node(1).disk.wipe();
    let (file, length) = newest_journal_file(&mut world, 0);
    world.node(0).disk.flip_byte(&file, length - 1);
    world.cuts.clear();
    (0..2).for_each(|number| world.start(number));
    world
}

#[test]
fn a_running_replica_takes_the_log_of_one_whose_checkpoint_is_damaged() {
    let mut world = the_longest_log_has_a_damaged_checkpoint(0);
    assert!(world.time_to_commit_ms(60_000).is_some(), "nothing commits: {:#?}", waits(&world));
    world.assert_recovers();
}

#[test]
fn a_running_replica_gives_up_its_own_last_entries_for_the_log_of_one_whose_checkpoint_is_damaged() {
    let mut world = the_longest_log_has_a_damaged_checkpoint(2);
    assert!(world.status(2).last_index > world.status(2).commit_index);
    assert!(world.time_to_commit_ms(60_000).is_some(), "nothing commits: {:#?}", waits(&world));
    world.assert_recovers();
}

/// The control: nothing was lost, since a restart of the one sound replica brings every command back.
#[test]
fn a_restarted_replica_takes_the_log_of_one_whose_checkpoint_is_damaged() {
    let mut world = the_longest_log_has_a_damaged_checkpoint(0);
    world.run(10_000);
    world.kill(2);
    world.start(2);
    world.assert_recovers();
}

/// Replica 2 is so far behind that 0 may have dropped from its memory what 2 lacks, but not yet from its files.
#[test]
fn a_replica_whose_checkpoint_is_damaged_keeps_all_the_entries_that_its_files_hold() {
    let has_copy = for_seeds(0..40, |seed| {
        let mut world = World::running(seed, 3);
        let load_every_ms = world.load_every_ms.take();
        world.run(100);
        world.kill(2);
        let command = b"the first command that replica 2 lacks".to_vec();
        world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
        world.load_every_ms = load_every_ms;
        world.run(1_000 + 50 * seed);
        let checkpoint = world.status(0).checkpoint_index;
        world.run_until(5_000, |world| world.status(0).checkpoint_index > checkpoint).unwrap();

        (0..2).for_each(|number| world.kill(number));
        world.node(1).disk.wipe();
        let (file, length) = newest_journal_file(&mut world, 0);
        let disk = world.node(0).disk.clone();
        disk.flip_byte(&file, length - 1);
        let mut logs = disk.list().unwrap().into_iter().filter(|(file, _)| file.starts_with("log-"));
        // A file that has been written over may still have the command's bytes, but under another salt.
        let has_copy = logs.any(|(file, length)| {
            let mut bytes = vec![0; length as usize];
            disk.read(&file, 0, &mut bytes).unwrap();
            let salt = u32::from_str_radix(file.rsplit('-').next().unwrap(), 16).unwrap();
            let mut entries = sb_replica::record::scan::<(u8, sb_replica::Entry)>(&bytes, salt).flatten();
            entries.any(|(_, entry)| entry.payload.commands().iter().any(|it| *it == command))
        });
        world.numbers().for_each(|number| world.start(number));
        if has_copy {
            world.assert_recovers();
        }
        has_copy
    });
    assert!(has_copy.contains(&true) && has_copy.contains(&false), "the runs straddle the end of the files");
}

#[test]
fn an_override_keeps_the_sound_commands_before_a_damaged_one() {
    let mut world = World::unprotected(1, 3);
    let checkpoint = world.status(0).checkpoint_index;
    world.run_until(5_000, |world| world.status(0).checkpoint_index > checkpoint).unwrap();
    world.run(600);
    world.load_every_ms = None;
    world.run(100);
    let (sound, command) = (world.history.applied.len() as u64, b"the last command".to_vec());
    world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
    world.run(20);

    // The other two are gone for good.
    world.numbers().for_each(|number| world.kill(number));
    let disk = world.node(0).disk.clone();
    let (file, length) =
        disk.list().unwrap().into_iter().rfind(|(file, _)| file.starts_with("log-")).unwrap();
    let mut bytes = vec![0; length as usize];
    disk.read(&file, 0, &mut bytes).unwrap();
    disk.flip_byte(&file, bytes.windows(command.len()).position(|it| it == command).unwrap() as u64);
    world.start(0);
    world.run(1_000);
    world.recover(0);
    world.run(1_000);

    let kept = world.replica(0).unwrap().machine().unwrap().0.count;
    assert_eq!(kept, sound, "{} acknowledged commands that are intact in its log were dropped", sound - kept);
}

/// Flips a byte in each copy of the entry at `position`.
fn damage_entry(world: &mut World, number: u16, position: Position) {
    // A record has a header of 16 bytes. An entry's then has its tag and its position.
    let (disk, start) = (world.node(number).disk.clone(), wire::encode(&(1u8, position)));
    let mut copies = 0;
    for (file, length) in disk.list().unwrap().into_iter().filter(|(file, _)| file.starts_with("log-")) {
        let mut bytes = vec![0; length as usize];
        disk.read(&file, 0, &mut bytes).unwrap();
        for (offset, record) in (0..).zip(bytes.windows(16 + start.len())) {
            if record.starts_with(b"sbLG") && record.ends_with(&start) {
                disk.flip_byte(&file, offset + 16);
                copies += 1;
            }
        }
    }
    assert!(copies > 0, "the entry is on the disk");
}

/// Replica 0 is cut off just after a checkpoint and some commands, and logs more that nobody gets. Another
/// leader's entries replace those. Returns the first of these, and how many commands came before it.
fn a_tail_is_replaced() -> (World, Position, u64) {
    let mut world = World::unprotected(1, 3);
    let checkpoint = world.status(0).checkpoint_index;
    world.run_until(5_000, |world| world.status(0).checkpoint_index > checkpoint).unwrap();
    let checkpoint = world.status(0).checkpoint_index;
    world.run(200);
    world.load_every_ms = None;
    world.run(100);
    let (index, commands) = (world.status(0).last_index + 1, world.history.applied.len() as u64);
    world.isolate(0);
    (0..5).for_each(|_| world.node(0).process.as_mut().unwrap().propose(b"never committed".to_vec(), 0));
    world.run_until(1_000, |world| world.leader().is_some_and(|leader| leader != 0)).unwrap();
    let term = world.status(world.leader().unwrap()).term;
    world.cuts.clear();
    world.load_every_ms = Some(20);
    world.run(500);
    assert!(world.status(0).commit_index > index + 5 && world.status(0).checkpoint_index == checkpoint);
    (world, Position { term, index }, commands)
}

#[test]
fn an_override_keeps_the_commands_before_a_damaged_first_entry_of_a_term_and_none_that_it_replaced() {
    let (mut world, first, sound) = a_tail_is_replaced();
    world.numbers().for_each(|number| world.kill(number));
    world.load_every_ms = None;
    damage_entry(&mut world, 0, first);
    // What it has joined at one start, it has at the next.
    for _ in 0..2 {
        world.cut_power(0);
        world.start(0);
        world.run(1_000);
    }
    world.recover(0);
    world.run(1_000);
    assert_eq!(world.replica(0).unwrap().machine().unwrap().0.count, sound);
}

/// The entry that it takes to come before the damage is one that was replaced. Applying it would fail the test.
#[test]
fn entries_before_a_damaged_one_are_not_taken_for_committed() {
    let (mut world, first, _) = a_tail_is_replaced();
    for damaged in [0..3, 4..5] {
        world.kill(0);
        damaged
            .for_each(|ahead| damage_entry(&mut world, 0, Position { index: first.index + ahead, ..first }));
        world.isolate(0);
        world.start(0);
        world.run(1_000);
    }
    world.cuts.clear();
    world.assert_recovers();
}

/// Replica 2 is behind, 1 has lost its disk, and the log of 0 breaks off where that of 2 ends.
#[test]
fn a_replica_vouches_for_nobody_while_a_damaged_log_shows_that_it_is_behind() {
    let mut world = World::running(1, 3);
    let checkpoint = world.status(0).checkpoint_index;
    world.run_until(5_000, |world| world.status(0).checkpoint_index > checkpoint).unwrap();
    world.run(200);
    world.isolate(2);
    world.run(600);
    let (behind, ahead) = (world.status(2), world.status(0));
    assert!(ahead.checkpoint_index <= behind.commit_index && behind.last_index + 10 < ahead.commit_index);

    world.numbers().for_each(|number| world.kill(number));
    world.node(1).disk.wipe();
    damage_entry(&mut world, 0, Position { term: ahead.term, index: behind.last_index + 1 });
    world.cuts.clear();
    let started_ms = world.now_ms();
    world.numbers().for_each(|number| world.start(number));
    let vouches = |world: &World| {
        world.numbers().any(|number| world.replica(number).unwrap().is_current(world.now_ms() - started_ms))
    };
    assert_eq!(world.run_until(2_000, vouches), None, "it swears to marks that its group has replaced");
    assert!(matches!(stoppage(&mut world).loss, Loss::Missing { .. }));
}

/// Forgets all but the first `kept` commands, so that the test can say in its own words that they were lost.
fn forget_after(world: &mut World, kept: usize) -> usize {
    let mut applied = std::mem::take(&mut world.history.applied);
    let lost = applied.split_off(kept).len();
    world.history = History::default();
    world.history.applied = applied;
    lost
}

#[test]
fn one_replica_founded_again_and_one_empty_stop_a_group_of_three() {
    let mut world = World::running(1, 3);
    world.kill(2);
    let kept = world.history.applied.len();
    world.run(2_000);
    (0..2).for_each(|number| world.kill(number));
    let lost = forget_after(&mut world, kept);

    swap_disk(&mut world, 0, &founded_again(0));
    swap_disk(&mut world, 1, &MemoryDisk::new());
    world.start(2);
    assert_eq!(
        world.time_to_commit_ms(8_000),
        None,
        "the group goes on without {lost} acknowledged commands"
    );
    assert!(matches!(stoppage(&mut world).loss, Loss::Forgotten { .. }));
}

fn founded_again(number: u16) -> MemoryDisk {
    let disk = MemoryDisk::new();
    sb_replica::found(&disk, &config(number, 3)).unwrap();
    disk
}

#[test]
fn a_replica_that_is_founded_again_counts_as_empty_until_it_has_caught_up() {
    let mut world = World::running(1, 3);
    world.cuts.extend([(1, 2), (0, 2)]);
    world.run(2_000);
    // Nobody remembers what it held. It hears both peers, and stops before it has been sent an entry.
    world.numbers().for_each(|number| world.kill(number));
    world.cuts = [(1, 2)].into();
    swap_disk(&mut world, 0, &founded_again(0));
    (1..3).for_each(|number| world.start(number));
    world.run_until(1_000, |world| world.status(0).standing == Standing::CatchingUp).unwrap();
    world.isolate(0);
    world.run(100);

    world.numbers().for_each(|number| world.kill(number));
    world.node(1).disk.wipe();
    world.cuts.clear();
    world.numbers().for_each(|number| world.start(number));
    assert_eq!(stoppage(&mut world).loss, Loss::Forgotten { replicas: vec![0, 1], needed: 1 });
}

#[test]
fn a_group_gets_over_the_loss_of_a_disk_in_its_first_moments() {
    // Replica 2 answers its peers, and is too slow to note on its disk that it has begun, or just quick enough.
    for_seeds(0..40, |seed| {
        let mut world = World::founded(seed, 3);
        world.run_until(100, |world| world.replica(2).unwrap().wants_marks()).unwrap();
        world.node(2).slow_disk_ms = 150;
        world.run(10 + seed * 20);
        world.numbers().for_each(|number| world.cut_power(number));
        world.node(2).slow_disk_ms = 0;
        world.node(1).disk.wipe();
        world.numbers().for_each(|number| world.start(number));
        world.assert_recovers();
    });
}

/// Replica 1 is filled by its peers, and its disk fails once on the way. Then it counts as a copy.
#[test]
fn what_a_failed_fsync_left_in_memory_is_not_taken_for_fetched_after_a_restart() {
    for_seeds(0..100, |seed| {
        let mut world = World::running(1, 3);
        world.load_every_ms = None;
        world.run(4_000);
        swap_disk(&mut world, 1, &MemoryDisk::new());
        let disk = world.node(1).disk.clone();
        // Each seed fails at another change, of the live state or of the history.
        disk.fail_after(seed * 3);
        world.run(2_000);
        disk.stop_failing();
        world.kill(1);
        world.start(1);
        world.run_until(5_000, |world| world.is_good(1) && !world.status(1).lacks_history).unwrap();

        world.cut_power(1);
        let manifest = Manifest::read(&*disk).unwrap().unwrap();
        assert_eq!(fetch::missing(&*disk, &manifest, None).unwrap(), []);
    });
}

/// Replicas 0 and 1 commit without 2. Only the disk of 0 is ever lost.
#[test]
fn what_a_failed_fsync_left_in_memory_is_not_acknowledged_after_a_restart() {
    let mut world = World::running(1, 3);
    world.load_every_ms = None;
    world.run(4_000);
    world.cuts.extend([(0, 2), (2, 0)]);
    let (disk, command) = (world.node(1).disk.clone(), b"the last command".to_vec());
    // Its write succeeds, and its fsync fails.
    disk.fail_after(1);
    world.node(0).process.as_mut().unwrap().propose(command.clone(), 0);
    world.run_until(100, |world| world.replica(1).is_none()).unwrap();
    assert!(matches!(world.node(1).fatal.take(), Some(Fatal::Disk(_))));
    disk.stop_failing();

    world.start(1);
    let is_applied = |world: &World| world.history.applied.last().unwrap().0 == command;
    world.run_until(1_000, is_applied).expect("replicas 0 and 1 commit it");

    world.numbers().for_each(|number| world.cut_power(number));
    world.node(0).disk.wipe();
    world.cuts.clear();
    world.numbers().for_each(|number| world.start(number));
    world.load_every_ms = Some(20);
    world.assert_recovers();
}
