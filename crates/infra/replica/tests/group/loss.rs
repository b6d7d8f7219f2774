//! Beyond the fault model: when acknowledged data may be gone, a group stops and says so.

use std::mem;

use sb_host::{Disk, MemoryDisk, Point};
use sb_replica::{Mark, Operation, Standing, Stoppage, probe::Loss};
use sb_store::{Manifest, fetch};

use crate::{
    members::grow,
    node::History,
    storm::for_seeds,
    world::{World, id},
};

/// Restarts a replica on `disk`, and returns the one that it had.
pub(crate) fn swap_disk(world: &mut World, number: u16, disk: &MemoryDisk) -> MemoryDisk {
    world.kill(number);
    let had = world.node(number).disk.copy();
    world.node(number).disk.roll_back_to(disk);
    world.start(number);
    had
}

pub(crate) fn swap_disks(world: &mut World, disks: &[MemoryDisk]) -> Vec<MemoryDisk> {
    (0..disks.len() as u16).for_each(|number| world.kill(number));
    (0..).zip(disks).map(|(number, disk)| swap_disk(world, number, disk)).collect()
}

pub(crate) fn copies(world: &World) -> Vec<MemoryDisk> {
    world.nodes.iter().map(|node| node.disk.copy()).collect()
}

pub(crate) fn restart_all(world: &mut World) {
    world.numbers().for_each(|number| world.cut_power(number));
    world.numbers().for_each(|number| world.start(number));
}

/// Asserts that nobody leads for a long while, and that every replica gives the same reason.
#[track_caller]
pub(crate) fn stoppage(world: &mut World) -> Stoppage {
    let elections = world.reached(Point::Elected);
    assert_eq!((world.time_to_commit_ms(8_000), world.reached(Point::Elected)), (None, elections));
    let mut said: Vec<_> = world.numbers().map(|number| world.status(number).stoppage).collect();
    said.dedup();
    assert_eq!(said.len(), 1, "{said:?}");
    said.remove(0).expect("they say why")
}

fn mark(world: &World) -> Mark {
    world.replica(world.leader().unwrap()).unwrap().applied_mark().unwrap()
}

fn show(world: &mut World, number: u16, mark: Mark) {
    world.enter(number);
    world.nodes[usize::from(number)].process.as_mut().unwrap().replica.hear_mark(&mut world.host, mark);
}

/// The group commits without its minority, and then its majority restarts on the disks `given`.
fn majority_loses_its_disks(seed: u64, given: fn(&World) -> Vec<MemoryDisk>) -> (World, Vec<MemoryDisk>) {
    let mut world = World::unprotected(seed, if seed.is_multiple_of(2) { 3 } else { 5 });
    let majority = world.numbers().end / 2 + 1;
    let disks = given(&world);
    world.run(500);
    (majority..world.numbers().end).for_each(|number| world.isolate(number));
    world.run(2_000);
    let lost = swap_disks(&mut world, &disks[..majority.into()]);
    world.cuts.clear();
    let loss = Loss::Forgotten { replicas: (0..majority).collect(), needed: 1 };
    assert_eq!(stoppage(&mut world).loss, loss);
    // No restart makes them forget it.
    restart_all(&mut world);
    assert_eq!(stoppage(&mut world).loss, loss);
    (world, lost)
}

fn empty(world: &World) -> Vec<MemoryDisk> {
    world.numbers().map(|_| MemoryDisk::new()).collect()
}

#[test]
fn a_majority_of_empty_disks_stops_the_group_until_one_comes_back() {
    for_seeds(0..10, |seed| {
        let (mut world, lost) = majority_loses_its_disks(seed, empty);
        swap_disk(&mut world, 1, &lost[1]);
        world.assert_recovers();
        assert!(world.numbers().all(|number| world.status(number).stoppage.is_none()));
    });
}

#[test]
fn so_does_a_majority_of_old_disks_if_a_peer_has_kept_running() {
    for_seeds(0..10, |seed| {
        let (mut world, lost) = majority_loses_its_disks(seed, copies);
        swap_disk(&mut world, 0, &lost[0]);
        world.assert_recovers();
    });
}

#[test]
fn the_override_that_a_stopped_group_names_lets_it_go_on() {
    let (mut world, _) = majority_loses_its_disks(0, empty);
    assert_eq!(stoppage(&mut world).survivor, Some(id(2)));
    world.recover(2);
    world.assert_recovers();
    restart_all(&mut world);
    world.assert_recovers();
}

#[test]
fn a_group_whose_disks_are_all_empty_says_that_it_has_no_state() {
    let mut world = World::running(1, 3);
    let disks = empty(&world);
    swap_disks(&mut world, &disks);
    let loss = Loss::Forgotten { replicas: vec![0, 1, 2], needed: 2 };
    assert_eq!(stoppage(&mut world), Stoppage { loss, survivor: None });
}

#[test]
fn replicas_that_have_nothing_to_fetch_and_await_a_dead_peer_name_the_way_on() {
    let mut world = World::running(1, 3);
    world.numbers().for_each(|number| world.kill(number));
    ["store-manifest-a", "store-manifest-b"].iter().for_each(|file| world.node(1).disk.flip_byte(file, 9));
    world.node(2).disk.wipe();
    (1..3).for_each(|number| world.start(number));
    assert_eq!(world.time_to_commit_ms(8_000), None);
    for status in [1, 2].map(|number| world.status(number)) {
        assert_eq!((status.standing, status.bytes_to_fetch), (Standing::Fetching, 0));
        let awaited = status.waiting_for.unwrap();
        assert!(
            awaited.contains("[0]") && awaited.contains("sound disk, or else `superbuilder status`"),
            "{awaited}"
        );
    }

    world.start(0);
    world.assert_recovers();
}

#[test]
fn disks_from_before_a_group_grew_await_the_members_in_the_network_file() {
    // How many of the first three come back on old disks. The others come back empty.
    for old in [1, 3] {
        let mut world = World::running(1, 3);
        let mut disks = copies(&world);
        disks[old..].iter_mut().for_each(|disk| disk.wipe());
        world.listed = 5;
        grow(&mut world);
        grow(&mut world);
        world.run(1_000);
        world.assert_recovers();
        (3..5).for_each(|number| world.kill(number));
        swap_disks(&mut world, &disks);
        assert_eq!(world.time_to_commit_ms(5_000), None);
        assert!((0..3).all(|number| !world.is_good(number)));
        assert!(world.status(0).waiting_for.unwrap().contains("[3, 4]"));

        (3..5).for_each(|number| world.start(number));
        world.assert_recovers();
    }
}

/// Returns the group just after its restart on old disks, the disks that it had, its last mark,
/// and how many commands it had applied at the backup.
fn all_go_back(seed: u64) -> (World, Vec<MemoryDisk>, Mark, usize) {
    let mut world = World::unprotected(seed, 3);
    let (backups, kept) = (copies(&world), world.history.applied.len());
    world.run(1_000);
    let mark = mark(&world);
    let lost = swap_disks(&mut world, &backups);
    (world, lost, mark, kept)
}

#[test]
fn a_mark_stops_a_group_whose_disks_are_all_old() {
    for_seeds(0..10, |seed| {
        let (mut world, lost, mark, _) = all_go_back(seed);
        // It may come before or after they have their floors.
        let has_started = |world: &World| (0..3).all(|it| world.replica(it).unwrap().wants_marks());
        world
            .run_until(100, |world| has_started(world) && (seed < 5 || (0..3).any(|it| world.is_good(it))))
            .unwrap();
        world.numbers().for_each(|number| show(&mut world, number, mark));
        assert_eq!(stoppage(&mut world).loss, Loss::Missing { index: mark.progress.position.index });
        restart_all(&mut world);
        assert_eq!(stoppage(&mut world).loss, Loss::Missing { index: mark.progress.position.index });
        swap_disk(&mut world, 0, &lost[0]);
        world.assert_recovers();
    });
}

/// Checks the replicas against a second history, which begins with `kept` commands. Returns the first.
pub(crate) fn go_back_to(world: &mut World, kept: usize) -> History {
    let mut history = History::default();
    history.applied = world.history.applied[..kept].to_vec();
    mem::replace(&mut world.history, history)
}

/// The group goes on from old disks for so long that its log is past the mark, and has dropped it.
fn forked() -> (World, Vec<MemoryDisk>, Mark, History) {
    let (mut world, lost, mark, kept) = all_go_back(1);
    let history = go_back_to(&mut world, kept);
    world.run(20_000);
    let leader = world.leader().unwrap();
    assert!(world.status(leader).checkpoint_index > mark.progress.position.index);
    show(&mut world, leader, mark);
    world.run(1_000);
    assert_eq!(stoppage(&mut world).loss, Loss::Forked);
    restart_all(&mut world);
    assert_eq!(stoppage(&mut world).loss, Loss::Forked);
    (world, lost, mark, history)
}

#[test]
fn a_late_mark_stops_a_group_that_has_made_new_entries_and_the_operator_may_keep_the_earlier_history() {
    let (mut world, lost, _, history) = forked();
    world.history = history;
    swap_disk(&mut world, 0, &lost[0]);
    assert_eq!(stoppage(&mut world).loss, Loss::Forked);
    (1..3).for_each(|number| world.kill(number));
    world.recover(0);
    world.assert_recovers();
}

#[test]
fn a_group_with_two_histories_does_not_choose_one_for_the_operator() {
    let (mut world, lost, _, history) = forked();
    world.history = history;
    swap_disk(&mut world, 0, &lost[0]);

    let advice = stoppage(&mut world).to_string();

    assert!(world.numbers().all(|number| !advice.contains(&id(number).to_string())), "{advice}");
    assert!(advice.contains("two histories") && advice.contains("superbuilder status"), "{advice}");
}

#[test]
fn a_true_disk_that_is_started_beside_a_second_history_can_still_be_overridden() {
    let (mut world, lost, mark, kept) = all_go_back(1);
    let history = go_back_to(&mut world, kept);
    // The second history is so short that its replicas still have their digests of the entries in dispute.
    world.run(2_000);
    let leader = world.leader().unwrap();
    show(&mut world, leader, mark);
    assert_eq!(stoppage(&mut world).loss, Loss::Forked);

    // The operator does as that says.
    world.history = history;
    swap_disk(&mut world, 0, &lost[0]);
    world.run(2_000);
    (1..3).for_each(|number| world.kill(number));
    assert_ne!(world.status(0).standing, Standing::Diverged, "the only true state is given up");
    world.recover(0);
    world.assert_recovers();
}

#[test]
fn a_true_disk_stops_a_second_history_that_no_witness_has_noticed_and_is_kept_as_it_is() {
    // The second history is shorter than the first, a little longer, or has dropped the entries in dispute.
    for_seeds(0..12, |seed| {
        let (mut world, lost, _, kept) = all_go_back(seed);
        let history = go_back_to(&mut world, kept);
        world.time_to_commit_ms(2_000).unwrap();
        world.run([200, 2_000, 20_000][seed as usize % 3]);
        let number = (0..3).find(|&number| world.leader() != Some(number)).unwrap();
        world.kill(number);
        world.load_every_ms = None;
        world.run(100);

        world.history = history;
        swap_disk(&mut world, number, &lost[usize::from(number)]);
        world.run(100);
        world.load_every_ms = Some(20);
        assert_eq!(stoppage(&mut world).loss, Loss::Forked);
        world.numbers().filter(|&other| other != number).for_each(|other| world.kill(other));
        world.recover(number);
        world.assert_recovers();
    });
}

#[test]
fn a_true_disk_that_is_damaged_takes_no_frames_from_a_second_history() {
    let (mut world, lost, _, kept) = all_go_back(1);
    let history = go_back_to(&mut world, kept);
    world.run(5_000);
    world.load_every_ms = None;
    world.kill(0);
    world.run(1_000);

    world.history = history;
    let files = lost[0].list().unwrap();
    let journal = files.iter().filter(|(file, length)| file.starts_with("store-000") && *length > 0);
    journal.for_each(|(file, _)| lost[0].flip_byte(file, 0));
    swap_disk(&mut world, 0, &lost[0]);
    world.run(5_000);
    assert_eq!(world.status(0).standing, Standing::Fetching);

    (1..3).for_each(|number| world.kill(number));
    swap_disk(&mut world, 1, &lost[1]);
    world.run(5_000);
    world.kill(1);
    world.recover(0);
    world.load_every_ms = Some(20);
    world.assert_recovers();
}

/// Only the longer log can tell that there are two, and a replica that has no floor does not take its word.
#[test]
fn a_true_disk_that_is_damaged_takes_no_frames_from_a_shorter_history_that_has_restarted() {
    let mut world = World::unprotected(1, 3);
    let (backups, kept) = (copies(&world), world.history.applied.len());
    world.run(6_000);
    let lost = swap_disks(&mut world, &backups);
    let history = go_back_to(&mut world, kept);
    world.run(5_000);
    world.load_every_ms = None;
    world.run(4_000);
    world.numbers().for_each(|number| world.kill(number));

    world.history = history;
    let files = lost[0].list().unwrap();
    let journal = files.iter().filter(|(file, length)| file.starts_with("store-000") && *length > 0);
    journal.for_each(|(file, _)| lost[0].flip_byte(file, 0));
    let manifest = Manifest::read(&lost[0]).unwrap().unwrap();
    let damage = |disk: &MemoryDisk| fetch::missing(disk, &manifest, None).unwrap();
    swap_disk(&mut world, 0, &lost[0]);
    // They have applied their logs by the time that they hear it.
    world.isolate(0);
    (1..3).for_each(|number| world.start(number));
    world.run(1_000);
    world.cuts.clear();
    world.run(5_000);
    assert_eq!(damage(&world.node(0).disk), damage(&lost[0]), "frames of the second history are mixed in");

    (1..3).for_each(|number| world.kill(number));
    swap_disk(&mut world, 1, &lost[1]);
    world.run(5_000);
    world.kill(1);
    world.recover(0);
    world.load_every_ms = Some(20);
    world.assert_recovers();
}

#[test]
fn a_mark_that_the_recovered_log_lacks_stops_the_group_again() {
    let (mut world, _, mark, _) = forked();
    world.recover(0);
    world.time_to_commit_ms(2_000).unwrap();
    show(&mut world, 0, mark);
    world.run(1_000);
    assert_eq!((world.leader(), world.status(0).stoppage.unwrap().loss), (None, Loss::Forked));
}

#[test]
fn after_an_override_the_marks_that_were_called_forged_no_longer_count() {
    let (mut world, _, mark, _) = forked();
    world.operate(0, Operation::CallForged(mark.lead)).unwrap();
    world.recover(0);
    for _ in 0..2 {
        world.kill(1);
        world.kill(2);
        assert!(world.time_to_commit_ms(2_000).is_some());
        show(&mut world, 0, mark);
        world.run(1_000);
        assert!(world.time_to_commit_ms(100).is_some());
        world.kill(0);
        world.start(0);
        world.run_until(100, |world| world.replica(0).unwrap().wants_marks()).unwrap();
        show(&mut world, 0, mark);
    }
}

#[test]
fn a_deposed_leader_is_not_stopped_by_its_successors_mark() {
    let mut world = World::running(1, 3);
    world.pause(0, 1_000);
    world.run(999);
    let mark = mark(&world);
    assert!(world.replica(0).unwrap().is_leading() && !world.replica(0).unwrap().accounts_for(&mark));
    show(&mut world, 0, mark);
    world.assert_recovers();
    assert_eq!(world.reached(Point::StoppedForLoss), 0);
}

#[test]
fn a_replica_whose_admission_was_lost_unnoticed_asks_to_be_added_again_and_fetches_nothing_meanwhile() {
    let mut world = World::running(1, 3);
    let (mut disks, kept) = (copies(&world), world.history.applied.len());
    world.listed = 4;
    grow(&mut world);
    disks.push(MemoryDisk::new());
    swap_disks(&mut world, &disks);
    world.history.applied.truncate(kept);
    world.run(3_000);

    let fetched = world.reached(Point::CheckpointFetched);
    for _ in 0..40 {
        let mark = mark(&world);
        show(&mut world, 3, mark);
        world.run(500);
        let awaited = world.status(3).waiting_for.unwrap();
        assert!(awaited.contains("superbuilder admin finish"), "{awaited}");
    }
    assert_eq!(world.reached(Point::CheckpointFetched), fetched);

    world.operate(world.leader().unwrap(), Operation::AddMember(3)).unwrap();
    world.assert_recovers();
    assert_eq!(world.status(3).waiting_for, None);
}

#[test]
fn late_answers_of_a_group_that_goes_on_are_not_taken_for_a_loss() {
    for_seeds(0..4, |seed| {
        let mut world = World::running(seed, 5);
        world.lags_ms.extend((0..3).map(|from| ((from, 4), 1_500)));
        world.kill(4);
        world.start(4);
        world.run(5_000);
        assert_eq!(world.reached(Point::StoppedForLoss), 0);
        world.lags_ms.clear();
        world.assert_recovers();
    });
}
