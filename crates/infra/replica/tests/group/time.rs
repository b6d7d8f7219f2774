//! Rule 8: the group's time.

use sb_replica::Operation;

use crate::{node::EPOCH_MS, world::World};

const HOUR_MS: i64 = 3_600_000;

/// How far the group's time, as this replica tells it, is ahead of the true time.
fn error_ms(world: &mut World, number: u16) -> i64 {
    world.enter(number);
    world.replica(number).unwrap().time_ms(&world.host) as i64 - (EPOCH_MS + world.now_ms()) as i64
}

#[test]
fn one_skewed_clock_changes_nothing() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut world = World::running(1, 3);
        world.node(0).skew_ms = skew_ms;
        for _ in 0..90 {
            world.run(1_000);
            assert!(error_ms(&mut world, 0).abs() <= 2);
        }
    }
}

#[test]
fn a_wholly_skewed_group_slews_by_a_twentieth_and_steps_the_rest_after_20_s() {
    for skew_ms in [900, -900, 2_000, -2_000, HOUR_MS, -HOUR_MS] {
        let mut world = World::running(1, 3);
        world.nodes.iter_mut().for_each(|node| node.skew_ms = skew_ms);
        for _ in 0..19 {
            let before_ms = error_ms(&mut world, 0);
            world.run(1_000);
            assert!((error_ms(&mut world, 0) - before_ms).abs() <= 55);
        }
        world.run(2_000);
        assert!((error_ms(&mut world, 0) - skew_ms).abs() <= 2);
    }
}

#[test]
fn a_replica_that_starts_on_a_wrong_clock_is_outvoted_and_then_put_right() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut world = World::running(1, 3);
        world.kill(1);
        world.node(1).skew_ms = skew_ms;
        world.start(1);
        world.run(1_000);
        world.kill(0);
        world.run(970);
        world.operate(world.leader().unwrap(), Operation::HandOver(Some(1))).unwrap();
        world.run(30);
        assert_eq!(world.leader(), Some(1));
        assert!(error_ms(&mut world, 1).abs() <= 2);

        world.node(1).skew_ms = 0;
        world.run(1_000);
        assert!(world.status(1).clock_ahead_of_group_ms.abs() <= 2);
    }
}

#[test]
fn clocks_that_keep_jumping_are_never_stepped_to() {
    let mut world = World::running(1, 3);
    for hours in 1..=4 {
        world.nodes.iter_mut().for_each(|node| node.skew_ms = hours * HOUR_MS);
        world.run(14_750);
    }
    assert!(error_ms(&mut world, 0) < 3_000);
}

#[test]
fn clocks_that_keep_jumping_by_seconds_are_not_stepped_to_however_far_off_they_are() {
    let mut world = World::running(1, 3);
    for jumps in 0..20 {
        world.nodes.iter_mut().for_each(|node| node.skew_ms = HOUR_MS + jumps * 3000);
        world.run(3000);
    }
    assert!(error_ms(&mut world, 0) <= 3_000);
}

#[test]
fn a_pause_does_not_bend_the_time() {
    let mut world = World::running(1, 3);
    for paused in [1, 2, 1, 2, 0] {
        world.pause(paused, 900);
        for _ in 0..200 {
            world.run(7);
            assert!(error_ms(&mut world, 0).abs() <= 2);
        }
    }
}
