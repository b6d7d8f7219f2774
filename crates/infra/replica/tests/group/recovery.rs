//! A group goes on from its archives, whatever has become of its own disks.

use sb_host::{Bytes, Disk, MemoryDisk};
use sb_protocol::wire;
use sb_replica::{
    Heard, Mark, Operation, OperationError, Position, RecoveryStep, Standing, Transfer,
    archive::FromArchive,
    probe::{Loss, Progress},
};
use sb_store::Manifest;

use crate::{
    archives::{ARCHIVES, key},
    loss::{copies, go_back_to, stoppage, swap_disk, swap_disks},
    members::grow,
    storm::for_seeds,
    tally::{BALLAST_COMMAND, Build, RARE_COMMAND},
    world::{NETWORK, Weather, World, id},
};

fn kill_all(world: &mut World) {
    world.numbers().for_each(|number| world.cut_power(number));
}

/// Asserts that the recovered group serves, grows and restarts, and can read every command back.
fn assert_is_whole(mut world: World, number: u16) {
    world.assert_recovers();
    world.run_until(20_000, |world| !world.status(number).lacks_history).expect("it gets its history");
    let (tally, store) = world.replica(number).unwrap().machine().unwrap();
    for (sequence, (command, _)) in (0..tally.count).zip(&world.history.applied) {
        assert_eq!(tally.command(store, sequence).unwrap(), command);
    }
    grow(&mut world);
    let members = [number, world.numbers().end - 1];
    members.into_iter().for_each(|member| world.cut_power(member));
    members.into_iter().for_each(|member| world.start(member));
    world.assert_recovers();
    world.await_protection(1_000);
}

pub(crate) fn assert_survives_total_loss(mut world: World) {
    kill_all(&mut world);
    swap_disk(&mut world, 1, &MemoryDisk::new());
    world.recover(1);
    assert_eq!((world.status(1).generation, world.status(1).epoch), (1, 0));
    assert_is_whole(world, 1);
}

#[test]
fn a_group_that_has_lost_every_disk_and_one_archive_loses_nothing() {
    for_seeds(0..12, |seed| {
        let mut world = World::protected(seed, 3);
        if seed % 4 == 0 {
            world.node(0).process.as_mut().unwrap().propose(BALLAST_COMMAND.to_vec(), 0);
        }
        world.run(seed * 2_000);
        world.part(0..3, &[ARCHIVES[seed as usize % 3]]);
        world.run(200);
        world.kill_archive(ARCHIVES[(seed as usize + 1) % 3]);
        world.cuts.clear();
        assert_survives_total_loss(world);
    });
}

#[test]
fn the_replica_may_be_on_a_disk_of_any_age_and_damaged() {
    for_seeds(0..40, |seed| {
        let mut world = World::empty(seed, 3).with_archives().found();
        world.run([0, 300, 4_000, 4_000][seed as usize % 4]);
        let backup = world.node(2).disk.copy();
        world.run([1_000, 3_000, 30_000][seed as usize % 3]);
        kill_all(&mut world);
        world.node(2).disk.roll_back_to(&backup);
        world.flip_bytes(2, if seed < 12 { 0 } else { seed as usize });
        world.start(2);
        world.recover(2);
        assert_is_whole(world, 2);
    });
}

#[test]
fn a_diverged_replica_takes_the_archives_state() {
    let mut world = World::empty(1, 3).with_archives();
    world.node(1).build = Build(1);
    let mut world = world.found().warm_up();
    world.node(0).process.as_mut().unwrap().propose(RARE_COMMAND.to_vec(), 0);
    world.run(1_000);
    kill_all(&mut world);
    world.node(1).build = Build(0);
    world.start(1);
    world.run(100);
    assert_eq!(world.status(1).standing, Standing::Diverged);
    world.recover(1);
    assert_is_whole(world, 1);
}

#[test]
fn unarchived_entries_are_kept_though_the_state_must_be_fetched_and_the_recovery_is_killed() {
    for_seeds(0..30, |seed| {
        let mut world = World::protected(seed, 3);
        world.part(0..3, &ARCHIVES);
        world.run(5_000);
        world.load_every_ms = None;
        world.run(100);
        let applied = world.history.applied.len() as u64;
        kill_all(&mut world);
        world.cuts.clear();
        let disk = world.node(0).disk.clone();
        let files = disk.list().unwrap().into_iter().map(|(file, _)| file);
        files.filter(|file| file.starts_with("store-000")).for_each(|file| disk.remove(&file).unwrap());
        world.start(0);
        world.begin_recovery(0);
        world.run(seed * 4);
        world.cut_power(0);
        world.start(0);
        assert_eq!(world.recover(0), applied);
        world.load_every_ms = Some(20);
        assert_is_whole(world, 0);
    });
}

#[test]
fn a_recovery_can_be_killed_at_any_point_and_repeated_on_any_replica() {
    for_seeds(0..100, |seed| {
        let mut world = World::protected(seed, 3);
        let backups = copies(&world);
        world.run(seed % 10 * 2_000);
        kill_all(&mut world);
        world.tune = |config| config.has_witnesses = true;
        world.node(0).disk.wipe();
        world.node(1).disk.roll_back_to(&backups[1]);
        world.weather = Weather { loss_percent: seed % 3 * 5, repeat_percent: 5, jitter_ms: seed % 7 };
        for _ in 0..4 {
            let (number, for_ms) = (world.below(3) as u16, world.below(30).pow(2));
            world.start(number);
            world.begin_recovery(number);
            if let Some(took_ms) =
                world.run_until(for_ms, |it| it.recovery_step(number) == Some(RecoveryStep::Ready))
            {
                world.finish_recovery(number);
                world.run((for_ms - took_ms) / 4);
            }
            world.cut_power(number);
            // Whichever tail the next one keeps, it must not be held to this one's.
            world.history.forget_unprotected();
        }
        let number = world.below(3) as u16;
        world.start(number);
        world.recover(number);
        world.weather = Weather::default();
        world.tune = |_| {};
        assert_is_whole(world, number);
    });
}

#[test]
fn an_old_majority_that_runs_on_is_shut_out() {
    for_seeds(0..13, |seed| {
        // With the last three, a new replica once took its state from a retired one.
        let seed =
            seed.checked_sub(10).and_then(|it| [138, 402, 464].get(it as usize)).map_or(seed, |&it| it);
        let mut world = World::protected(seed, 3);
        world.isolate(2);
        world.run(1_000);
        // It can still reach one archive, which the recovery cannot.
        world.part([2], &ARCHIVES[..1]);
        world.begin_recovery(2);
        assert_eq!(world.await_recovery(2), RecoveryStep::Ready);
        world.run(3_000);
        assert_eq!(world.leader(), None);
        world.recover(2);

        (0..2).for_each(|number| world.cut_power(number));
        (0..2).for_each(|number| world.start(number));
        world.cuts.clear();
        world.run(2_000);
        assert_eq!([0, 1].map(|number| world.status(number).standing), [Standing::Retired; 2]);
        world.kill_archive(ARCHIVES[1]);
        assert_is_whole(world, 2);
    });
}

#[test]
fn a_fork_goes_to_the_branch_that_two_archives_share_though_it_is_the_shorter() {
    let mut world = World::protected(1, 3);
    let (backups, kept) = (copies(&world), world.history.applied.len());
    let [first, second, third] = ARCHIVES;
    let split = |world: &mut World, unreached: &[u16]| {
        world.cuts.clear();
        world.part([third], &[first, second]);
        world.part(0..3, unreached);
    };
    split(&mut world, &[third]);
    world.run(500);
    split(&mut world, &[first, second]);
    swap_disks(&mut world, &backups);
    let history = go_back_to(&mut world, kept);
    world.run(3_000);
    assert!(world.history.applied.len() > history.applied.len() && world.history.protected <= kept as u64);
    split(&mut world, &[]);
    world.run(1_000);
    assert_eq!(stoppage(&mut world).loss, Loss::Forked);

    world.history = history;
    (1..3).for_each(|number| world.kill(number));
    split(&mut world, &[first]);
    world.run(3_000);
    world.begin_recovery(0);
    world.run(10_000);
    assert_eq!(world.recovery_step(0), Some(RecoveryStep::Comparing), "one against one settles nothing");
    world.cuts.clear();
    world.recover(0);
    assert_is_whole(world, 0);
}

/// The lead of the mark that [`show_mark`] makes up.
const OTHER_LEAD: u64 = 77;

fn show_mark<const IS_SIGNED: bool>(message: Bytes) -> Bytes {
    let Ok(FromArchive::Report(mut report)) = wire::decode(&message) else { return message };
    let (group, position) = (id(0).group, Position { term: 2, index: 1 << 20 });
    let mark =
        Mark { progress: Progress { epoch: 0, position }, lead: OTHER_LEAD, fingerprint: Default::default() };
    let signature = if IS_SIGNED { key().sign(&mark.digest(NETWORK, group)) } else { Default::default() };
    report.heard = Some(Heard { group, mark, signature });
    wire::encode(&FromArchive::Report(report)).into()
}

#[test]
fn a_recovery_is_refused_if_more_was_heard_than_it_would_hold() {
    let mut world = World::protected(1, 3);
    world.archive(ARCHIVES[2]).lie = Some(show_mark::<true>);
    swap_disks(&mut world, &[MemoryDisk::new(), MemoryDisk::new()]);
    world.begin_recovery(2);
    let step = world.await_recovery(2);
    assert!(matches!(&step, RecoveryStep::Refused(why) if why.contains("superbuilder restore")), "{step:?}");
    assert_eq!(world.operate(2, Operation::AcceptLoss), Err(OperationError::NoRecovery));

    assert_eq!(world.replica(2).unwrap().recovery().unwrap().generation, 0, "nothing is fenced");
}

#[test]
fn neither_an_unsigned_mark_nor_one_that_is_called_forged_holds_a_recovery_up() {
    let mut world = World::protected(1, 3);
    world.archive(ARCHIVES[2]).lie = Some(show_mark::<false>);
    assert_survives_total_loss(world);

    let mut world = World::protected(1, 3);
    world.archive(ARCHIVES[2]).lie = Some(show_mark::<true>);
    (0..2).for_each(|number| world.kill(number));
    world.operate(2, Operation::CallForged(OTHER_LEAD)).unwrap();
    world.recover(2);
}

/// Two archives come back empty, and are filled from the third, which has been cut off for a while.
fn refill_from_a_laggard(world: &mut World, is_group_killed: bool) {
    world.part([0, 1, 2, ARCHIVES[0], ARCHIVES[1]], &ARCHIVES[2..]);
    world.run(1_000);
    if is_group_killed {
        kill_all(world);
    }
    for &number in &ARCHIVES[..2] {
        world.kill_archive(number);
        world.archive(number).disk.wipe();
    }
    world.cuts.clear();
    for _ in 0..2 {
        world.start_archives();
        world.run(4_000);
        ARCHIVES.into_iter().for_each(|number| world.kill_archive(number));
    }
    world.start_archives();
}

#[test]
fn archives_that_were_filled_from_a_single_one_refuse_a_recovery_until_a_leader_has_borne_them_out() {
    let mut world = World::protected(1, 3);
    refill_from_a_laggard(&mut world, true);
    swap_disk(&mut world, 0, &MemoryDisk::new());
    world.begin_recovery(0);
    let step = world.await_recovery(0);
    assert!(matches!(&step, RecoveryStep::Refused(why) if why.contains("superbuilder restore")), "{step:?}");

    let mut world = World::protected(1, 3);
    refill_from_a_laggard(&mut world, false);
    assert_survives_total_loss(world);
}

#[test]
fn a_recovery_that_the_role_refuses_leaves_the_group_stopped_until_the_next() {
    let mut world = World::protected(1, 3);
    let lost = swap_disks(&mut world, &[MemoryDisk::new(), MemoryDisk::new()]);
    world.begin_recovery(2);
    assert_eq!(world.await_recovery(2), RecoveryStep::Ready);
    world.replica_mut(2).refuse_recovery("no".into());
    swap_disks(&mut world, &lost);
    assert_eq!(stoppage(&mut world).loss, Loss::Fenced);
    let applied = world.history.applied.len() as u64;
    assert!(world.recover(0) >= applied);
    assert_is_whole(world, 0);
}

fn only_report(message: Bytes) -> Bytes {
    if matches!(wire::decode(&message), Ok(FromArchive::Report(_))) { message } else { Bytes::new() }
}

fn alter_entries(message: Bytes) -> Bytes {
    let Ok(FromArchive::Entries { wanted, run: Some(mut run) }) = wire::decode(&message) else {
        return message;
    };
    run.entries.iter_mut().for_each(|entry| entry.payload = sb_replica::Payload::Command("forged".into()));
    wire::encode(&FromArchive::Entries { wanted, run: Some(run) }).into()
}

fn alter_head(message: Bytes) -> Bytes {
    let Ok(FromArchive::Transfer(Transfer::Manifest { manifest, head_bytes })) = wire::decode(&message)
    else {
        return message;
    };
    let mut manifest = Manifest::decode(&manifest).unwrap();
    manifest.head = [&[manifest.head[0] ^ 1], &manifest.head[1..]].concat().into();
    wire::encode(&FromArchive::Transfer(Transfer::Manifest {
        manifest: manifest.encode().into(),
        head_bytes,
    }))
    .into()
}

/// Changes the last frame of each range of the table. Adding CRC-32's own polynomial keeps the checksum right.
fn alter_state(message: Bytes) -> Bytes {
    let Ok(FromArchive::Transfer(Transfer::Range(range, frames))) = wire::decode(&message) else {
        return message;
    };
    let mut frames = frames.to_vec();
    if let Some(start) = frames.len().checked_sub(20).filter(|_| range.to_string().contains("store-000")) {
        frames[start..].iter_mut().zip([0x41, 0x06, 0x71, 0xdb, 0x01]).for_each(|(byte, term)| *byte ^= term);
    }
    wire::encode(&FromArchive::Transfer(Transfer::Range(range, frames.into()))).into()
}

#[test]
fn an_archive_that_withholds_or_alters_the_log_or_the_state_is_passed_over() {
    for_seeds(0..12, |seed| {
        let mut world = World::protected(seed, 3);
        world.archive(ARCHIVES[seed as usize % 3]).lie =
            Some([only_report, alter_entries, alter_head, alter_state][seed as usize / 3]);
        assert_survives_total_loss(world);
    });
}

#[test]
fn a_recovery_that_waits_for_archives_is_called_off_when_the_group_comes_back() {
    let mut world = World::protected(1, 3);
    world.part(0..3, &ARCHIVES);
    (0..2).for_each(|number| world.kill(number));
    world.begin_recovery(2);
    world.run(2_000);
    (0..2).for_each(|number| world.start(number));
    assert!(matches!(world.await_recovery(2), RecoveryStep::Refused(_)));
    world.cuts.clear();
    world.await_protection(1_000);
    world.assert_recovers();
}

#[test]
fn a_group_without_archives_cannot_be_overridden() {
    let mut world = World::running(1, 3);
    (0..2).for_each(|number| world.kill(number));
    world.run(1_000);
    assert_eq!(world.operate(2, Operation::PrepareOverride), Err(OperationError::NoArchives));
}
