//! Replicas that apply the same log and come to different states.

use sb_replica::{Operation, OperationError, Standing};

use crate::{
    storm::for_seeds,
    tally::{Build, RARE_COMMAND},
    world::{Weather, World},
};

/// A group at work, led by replica 0, whose replicas run these builds.
fn running(seed: u64, builds: &[u64]) -> World {
    run_builds(World::empty(seed, builds.len() as u16), builds)
}

fn run_builds(mut world: World, builds: &[u64]) -> World {
    for (number, &build) in (0..).zip(builds) {
        world.node(number).build = Build(build);
    }
    world.found().warm_up()
}

fn propose_the_rare_command(world: &mut World) {
    let now_ms = world.now_ms();
    world.node(0).process.as_mut().unwrap().propose(RARE_COMMAND.to_vec(), now_ms);
}

#[test]
fn the_odd_one_out_stops_and_the_others_go_on() {
    for_seeds(0..20, |seed| {
        let builds: &[u64] =
            [&[1, 0, 0][..], &[0, 0, 1], &[1, 1, 0, 0, 0], &[0, 1, 0, 2, 0]][seed as usize % 4];
        let mut world = running(seed, builds);
        propose_the_rare_command(&mut world);
        world.run(1_000);
        for (number, &build) in (0..).zip(builds) {
            assert_eq!(world.is_good(number), build == 0);
            assert_eq!(world.replica(number).unwrap().machine().is_some(), build == 0);
        }
        assert!(world.time_to_commit_ms(100).is_some());
    });
}

fn correct(world: &mut World, number: u16) {
    world.cut_power(number);
    world.node(number).build = Build::default();
    world.start(number);
    world.run(1_000);
}

/// Whatever the odd leader acknowledges after the rare command, it does so from a wrong state.
#[test]
fn an_odd_leader_acknowledges_at_most_the_next_command() {
    for_seeds(0..20, |seed| {
        let mut world = running(seed, &[1, 0, 0]);
        world.load_every_ms = None;
        world.run(100);
        let before = world.history.acknowledged_ms.len();
        propose_the_rare_command(&mut world);
        world.run_until(100, |world| world.history.acknowledged_ms.len() > before).unwrap();
        world.load_every_ms = Some(1);
        world.run_until(1_000, |world| world.leader() != Some(0)).unwrap();
        assert!(world.history.acknowledged_ms.len() <= before + 2);
    });
}

fn confirmed_index(world: &World) -> u64 {
    world.replica(0).unwrap().confirmed_index()
}

#[test]
fn an_odd_leaders_state_is_never_confirmed() {
    for_seeds(0..40, |seed| {
        let builds: &[u64] = [&[1, 0, 0][..], &[1, 0], &[1, 1, 0, 0, 0], &[1, 0, 2]][seed as usize % 4];
        let mut world = running(seed, builds);
        world.weather = Weather { loss_percent: seed / 20 * 10, repeat_percent: 10, jitter_ms: seed % 5 };
        propose_the_rare_command(&mut world);
        let rare = world.status(0).last_index;
        assert_eq!(world.run_until(2_000, |world| confirmed_index(world) >= rare), None);
    });
}

#[test]
fn a_sound_leaders_state_is_confirmed_one_round_trip_after_the_commit() {
    for_seeds(0..20, |seed| {
        let builds: &[u64] = [&[0][..], &[0, 0], &[0, 0, 0], &[0, 1, 0], &[0, 1, 0, 1, 0]][seed as usize % 5];
        let mut world = running(seed, builds);
        world.load_every_ms = None;
        world.nodes.iter_mut().for_each(|node| node.delay_ms = 4);
        world.run(1_000);
        if builds == [0, 0, 0] {
            world.kill(1);
        }
        propose_the_rare_command(&mut world);
        let rare = world.status(0).last_index;
        world.run_until(100, |world| world.status(0).commit_index >= rare).unwrap();
        assert!(world.run_until(10, |world| confirmed_index(world) >= rare).is_some());
    });
}

#[test]
fn a_diverged_replica_stays_stopped_until_it_is_rebuilt() {
    for_seeds(0..20, |seed| {
        let mut world = running(seed, &[0, 1, 0]);
        assert_eq!(world.operate(1, Operation::Rebuild), Err(OperationError::NotDiverged));
        propose_the_rare_command(&mut world);
        world.run(1_000 + seed * 300);
        correct(&mut world, 1);
        assert_eq!(world.status(1).standing, Standing::Diverged);
        assert!(world.status(1).waiting_for.unwrap().contains("admin rebuild"));
        assert_eq!(world.operate(1, Operation::PrepareOverride), Err(OperationError::HasLeader));

        world.operate(1, Operation::Rebuild).unwrap();
        if seed % 2 == 1 {
            world.run(seed * 2);
            correct(&mut world, 1);
            let _unless_it_was_erased = world.operate(1, Operation::Rebuild);
        }
        world.assert_recovers();
    });
}

#[test]
fn a_diverged_replica_gives_an_empty_one_no_state() {
    let mut world = running(1, &[0, 1, 0]);
    propose_the_rare_command(&mut world);
    world.run(5_000);
    [0, 2].into_iter().for_each(|number| world.kill(number));
    world.node(2).disk.wipe();
    world.start(2);
    world.run(5_000);
    assert_eq!((world.status(2).checkpoint_index, world.status(2).bytes_to_fetch), (0, 0));
    world.start(0);
    assert!(world.time_to_commit_ms(10_000).is_some());
}

#[test]
fn one_against_one_stops_the_group_until_the_third_decides() {
    for builds in [[1, 0, 0], [0, 1, 0]] {
        let mut world = running(1, &builds);
        world.kill(2);
        propose_the_rare_command(&mut world);
        world.run(500);
        assert_eq!(world.time_to_commit_ms(5_000), None);
        assert_eq!([world.status(0).disputed_by, world.status(1).disputed_by], [[1], [0]]);
        assert!(world.status(0).waiting_for.unwrap().contains("differs"));

        world.start(2);
        world.run(2_000);
        assert!(world.time_to_commit_ms(100).is_some());
        for (number, build) in (0..).zip(builds) {
            assert_eq!(world.status(number).standing == Standing::Diverged, build != 0);
        }
    }
}

#[test]
fn with_the_third_gone_for_good_an_override_decides() {
    let mut world = run_builds(World::empty(1, 3).with_archives(), &[1, 0, 0]);
    world.kill(2);
    propose_the_rare_command(&mut world);
    world.run(2_000);
    world.recover(1);
    world.assert_recovers();
}

#[test]
fn three_different_states_stop_the_group_until_two_are_corrected() {
    for_seeds(0..20, |seed| {
        let mut world = running(seed, &[1, 0, 2]);
        propose_the_rare_command(&mut world);
        world.run(500);
        assert_eq!(world.time_to_commit_ms(5_000), None);
        assert!(world.numbers().all(|number| world.status(number).disputed_by.len() == 2));
        [0, 2].into_iter().for_each(|number| correct(&mut world, number));
        // One may have made a checkpoint of its wrong state before it heard of the dispute.
        for number in [0, 2] {
            let _unless_it_agrees_now = world.operate(number, Operation::Rebuild);
        }
        world.assert_recovers();
    });
}

/// Its peers stop sending it entries, so it never gets as far as their newest digests.
#[test]
fn a_replica_that_diverges_while_it_catches_up_hears_of_it() {
    for_seeds(0..20, |seed| {
        let mut world = running(seed, &[0, 1, 0]);
        world.kill(1);
        propose_the_rare_command(&mut world);
        world.run(500);
        (world.node(0).delay_ms, world.node(2).delay_ms) = (10, 10);
        world.start(1);
        world.run(2_000);
        // Unless it was so far behind that it fetched a checkpoint, and skipped the command.
        assert!(world.status(1).standing == Standing::Diverged || world.is_good(1));
    });
}
