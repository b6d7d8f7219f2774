//! Growing, shrinking and overriding.

use std::sync::Arc;

use sb_host::{Disk, Fatal};
use sb_replica::{Operation, OperationError, Replica, Standing};

use crate::{
    tally::Tally,
    world::{World, config},
};

fn voters(world: &World) -> Vec<u16> {
    let members = world.leader().map(|leader| world.status(leader).members).unwrap_or_default();
    members.iter().filter(|member| member.voter).map(|member| member.number).collect()
}

pub(crate) fn grow(world: &mut World) {
    let number = world.add_node();
    world.operate(world.leader().unwrap(), Operation::AddMember(number)).unwrap();
    let took_ms = world.run_until(2_000, |world| voters(world).contains(&number));
    assert!(took_ms.is_some(), "the learner is not promoted: {}", world.describe());
}

#[test]
fn a_group_grows_from_three_to_five() {
    let mut world = World::running(1, 3);
    grow(&mut world);
    grow(&mut world);
    world.kill(0);
    world.kill(1);
    assert!(world.time_to_commit_ms(500).is_some());
}

#[test]
fn a_dead_machine_is_replaced_and_no_longer_awaited() {
    let mut world = World::running(1, 3);
    world.kill(1);
    grow(&mut world);
    world.run(200);
    world.operate(0, Operation::RemoveMember(1)).unwrap();
    world.run(200);
    assert_eq!(voters(&world), [0, 2, 3]);

    world.numbers().for_each(|number| world.cut_power(number));
    [0, 2, 3].into_iter().for_each(|number| world.start(number));
    world.assert_recovers();

    world.start(1);
    world.run(200);
    assert_eq!(world.status(1).standing, Standing::Retired);
}

#[test]
fn an_old_disk_learns_of_newer_members_before_it_votes() {
    let mut world = World::running(1, 3);
    let backup = world.node(1).disk.copy();
    grow(&mut world);
    grow(&mut world);
    world.run(200);
    world.numbers().for_each(|number| world.kill(number));
    world.node(1).disk.roll_back_to(&backup);
    (0..4).for_each(|number| world.start(number));
    world.run(3_000);
    assert!(world.status(1).waiting_for.unwrap().contains("[4]"));
    world.start(4);
    world.assert_recovers();
}

#[test]
fn changes_that_would_harm_the_group_are_refused() {
    let mut world = World::running(1, 3);
    world.kill(2);
    world.run(1_000);
    for (operation, outcome) in [
        (Operation::AddMember(1), Err(OperationError::AlreadyMember(1))),
        (Operation::RemoveMember(0), Err(OperationError::Leads(0))),
        (Operation::RemoveMember(7), Err(OperationError::NotMember(7))),
        (Operation::RemoveMember(1), Err(OperationError::WouldLoseMajority(1))),
        (Operation::PrepareOverride, Err(OperationError::HasLeader)),
        (Operation::RemoveMember(2), Ok(())),
        (Operation::AddMember(3), Err(OperationError::ChangeUnderWay)),
    ] {
        assert_eq!(world.operate(0, operation), outcome);
    }
    world.run(100);
    assert_eq!(world.operate(0, Operation::AddMember(2)), Err(OperationError::Retired(2)));
}

/// Its followers ignore replica 0, which leads and is not asked to hand over.
fn with_ignored_leader(seed: u64) -> World {
    let mut world = World::running(seed, 3);
    (1..3).for_each(|number| world.operate(number, Operation::Ignore(0)).unwrap());
    world
}

#[test]
fn a_leader_that_is_ignored_can_be_removed() {
    let mut world = with_ignored_leader(1);
    world.run(1_000);

    world.operate(world.leader().unwrap(), Operation::RemoveMember(0)).unwrap();
    world.run(200);

    assert_eq!(voters(&world), [1, 2]);
    assert!(world.time_to_commit_ms(500).is_some());
}

#[test]
fn a_group_that_ignores_its_leader_outlasts_a_restart_or_a_death_at_any_moment() {
    for seed in 0..40 {
        let mut world = with_ignored_leader(seed);
        world.run(seed * 15);

        world.cut_power(1);
        if seed % 2 == 0 {
            world.start(1);
        }

        assert!(world.time_to_commit_ms(5_000).is_some(), "seed {seed}");
    }
}

#[test]
fn an_override_lets_the_last_replica_carry_on_and_grow_again() {
    let mut world = World::unprotected(1, 3);
    world.assert_recovers();
    world.numbers().for_each(|number| world.kill(number));
    world.start(2);
    assert_eq!(world.time_to_commit_ms(3_000), None);

    world.recover(2);
    world.assert_recovers();
    grow(&mut world);
    grow(&mut world);
    assert_eq!(voters(&world), [2, 3, 4]);

    world.start(0);
    world.start(1);
    world.run(2_000);
    assert_eq!([world.status(0).standing, world.status(1).standing], [Standing::Retired; 2]);
    world.assert_recovers();
}

/// The new replica misses the leader's first entries, and only a heartbeat makes the leader send them again.
#[test]
fn a_lone_voter_that_is_read_without_a_pause_can_grow() {
    for seed in 0..10 {
        let mut world = World::running(seed, 1);
        let new = world.add_node();
        world.run(500);

        world.cuts.insert((0, new));
        world.operate(0, Operation::AddMember(new)).unwrap();
        world.run(100);
        world.cuts.clear();

        let is_promoted = world.run_until(300, |world| voters(world).contains(&new)).is_some();
        assert!(is_promoted, "seed {seed}: {:?}", world.status(new));
        world.assert_recovers();
    }
}

/// A fetch would keep its frames, so there must be no way back into the group for those.
#[test]
fn a_disk_with_a_history_that_an_override_gave_up_never_serves_again() {
    let mut world = World::unprotected(1, 3);
    world.kill(2);
    world.run(3_000);
    assert!(world.status(0).checkpoint_index > 0);
    world.kill(0);
    world.kill(1);
    world.start(2);
    world.run(500);
    world.recover(2);
    world.run_until(2_000, |world| world.leader() == Some(2)).expect("the survivor leads");
    assert_eq!(world.operate(2, Operation::AddMember(0)), Err(OperationError::Retired(0)));

    let disk = world.node(0).disk.clone();
    let as_new = Replica::<Tally>::new(config(3, 3), disk.clone(), Arc::default(), &mut world.host);
    assert!(matches!(as_new, Err(Fatal::Mismatch(_))));
    let files = disk.list().unwrap().into_iter().map(|(file, _)| file);
    files.filter(|file| !file.starts_with("store")).for_each(|file| disk.remove(&file).unwrap());
    let contents = |prefix: &str| {
        let files = disk.list().unwrap().into_iter().filter(|it| it.0.starts_with(prefix));
        Vec::from_iter(files.map(|(file, length)| {
            let mut bytes = vec![0; length as usize];
            disk.read(&file, 0, &mut bytes).unwrap();
            bytes
        }))
    };
    let given_up = contents("store");
    assert!(given_up.len() > 2);

    Replica::<Tally>::new(config(3, 3), disk.clone(), Arc::default(), &mut world.host).unwrap();

    assert!(contents("store").is_empty(), "with its store alone, it begins as on an empty disk");
    assert_eq!(contents("stray-"), given_up);
}

#[test]
fn an_override_keeps_a_survivor_whose_log_ends_with_its_own_removal() {
    let mut world = World::unprotected(1, 3);
    world.load_every_ms = None;
    world.run(100);
    let held = world.status(2).last_index;
    world.operate(0, Operation::RemoveMember(2)).unwrap();
    world.run_until(100, |world| world.status(2).last_index > held).unwrap();
    (0..2).for_each(|number| world.kill(number));
    world.run(1_000);
    assert!(world.status(2).commit_index <= held, "the story needs a removal that is not committed");

    world.recover(2);

    world.run_until(2_000, |world| world.leader() == Some(2)).expect("the survivor leads");
    world.kill(2);
    world.start(2);
    world.run_until(2_000, |world| world.leader() == Some(2)).expect("it leads after a restart too");
}

#[test]
fn a_learner_that_is_not_listed_does_not_vote_and_no_restart_waits_for_it() {
    let mut world = World::running(1, 3);
    world.kill(2);
    world.operate(0, Operation::RemoveMember(2)).unwrap();
    world.run(500);
    (0..2).for_each(|number| world.node(number).process.as_mut().unwrap().replica.promote_only(&[0, 1]));
    let new = world.add_node();
    world.operate(0, Operation::AddMember(new)).unwrap();
    world.run_until(2_000, |world| world.is_good(new)).expect("it catches up");
    world.run(2_000);
    assert_eq!(voters(&world), [0, 1]);

    world.kill(new);
    world.kill(1);
    world.start(1);
    assert!(world.time_to_commit_ms(60_000).is_some(), "{:?}", world.status(1).waiting_for);
}
