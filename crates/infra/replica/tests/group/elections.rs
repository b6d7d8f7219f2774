//! Who leads, and how soon after a fault.

use sb_host::Point;
use sb_replica::{Operation, OperationError};

use crate::{
    storm::for_seeds,
    world::{Weather, World},
};

/// A busy group of three or five, led by any of them.
fn busy_group(seed: u64) -> (World, u16) {
    let replicas = if seed.is_multiple_of(2) { 3 } else { 5 };
    let mut world = World::running(seed, replicas);
    let leader = world.below(replicas.into()) as u16;
    world.operate(0, Operation::HandOver(Some(leader))).unwrap();
    world.run(3_500);
    world.load_every_ms = Some(3);
    let phase_ms = 20 + world.below(200);
    world.run(phase_ms);
    assert_eq!(world.leader(), Some(leader));
    (world, leader)
}

/// The longest that a client, who sends again when a lead ends, waits for a commit in the next while.
fn longest_wait_ms(world: &mut World, for_ms: u64) -> u64 {
    let (start_ms, earlier) = (world.now_ms(), world.history.acknowledged_ms.len());
    world.run(for_ms);
    let (mut unserved_since_ms, mut longest_ms) = (start_ms, 0);
    for &(proposed_ms, acknowledged_ms) in &world.history.acknowledged_ms[earlier..] {
        longest_ms = longest_ms.max(acknowledged_ms - unserved_since_ms);
        unserved_since_ms = unserved_since_ms.max(proposed_ms);
    }
    longest_ms.max(world.now_ms() - unserved_since_ms)
}

/// The worst of the seeds, printed for the record.
fn worst_ms(what: &str, waits_ms: Vec<u64>) -> u64 {
    let worst_ms = *waits_ms.iter().max().unwrap();
    println!("{what}: mean {} ms, worst {worst_ms} ms", waits_ms.iter().sum::<u64>() / waits_ms.len() as u64);
    worst_ms
}

#[test]
fn the_first_founder_leads_and_all_apply_the_same() {
    for replicas in [1, 2, 3, 5] {
        let mut world = World::running(1, replicas);
        world.assert_recovers();
        assert_eq!(world.reached(Point::Elected), 1);
        assert!(world.history.acknowledged_ms.len() > 150 && world.history.confirmed > 150);
    }
}

#[test]
fn a_leaders_death_freeze_or_isolation_costs_under_half_a_second() {
    let waits_ms = for_seeds(0..60, |seed| {
        let (mut world, leader) = busy_group(seed);
        match seed % 3 {
            0 => world.kill(leader),
            1 => world.pause(leader, 1_000),
            _ => world.isolate(leader),
        }
        longest_wait_ms(&mut world, 2_000)
    });
    assert!(worst_ms("leader gone", waits_ms) < 500);
}

#[test]
fn a_leader_that_hangs_up_is_replaced_in_a_few_round_trips() {
    let waits_ms = for_seeds(0..40, |seed| {
        let (mut world, leader) = busy_group(seed);
        world.kill(leader);
        world.run(2);
        world.numbers().for_each(|number| world.hang_up(leader, number));
        longest_wait_ms(&mut world, 1_000)
    });
    assert!(worst_ms("leader hung up", waits_ms) < 70);
}

#[test]
fn one_broken_connection_deposes_nobody() {
    for_seeds(0..10, |seed| {
        let (mut world, leader) = busy_group(seed);
        let term = world.status(leader).term;
        for number in world.numbers() {
            world.hang_up(leader, number);
            assert!(longest_wait_ms(&mut world, 300) < 30);
        }
        assert_eq!(world.status(leader).term, term);
    });
}

#[test]
fn a_leader_that_has_been_busy_is_waited_for_longer() {
    for_seeds(0..10, |seed| {
        let (mut world, leader) = busy_group(seed);
        for stall_ms in [130, 220, 300, 300] {
            world.pause(leader, stall_ms);
            world.run(1_000);
            assert_eq!(world.leader(), Some(leader));
        }
        world.run(20_000);
        world.pause(leader, 300);
        world.run(1_000);
        assert_ne!(world.leader(), Some(leader));
    });
}

#[test]
fn two_leaders_of_five_dying_in_a_row_cost_two_timeouts() {
    let waits_ms = for_seeds(0..20, |seed| {
        let (mut world, first) = busy_group(2 * seed + 1);
        world.nodes.iter_mut().for_each(|node| node.delay_ms = 20);
        world.run(2_000);
        let (start_ms, elected) = (world.now_ms(), world.reached(Point::Elected));
        world.kill(first);
        world.run_until(1_000, |world| world.reached(Point::Elected) > elected).unwrap();
        let second = world.numbers().find(|&it| it != first && world.status(it).leader == Some(it));
        world.kill(second.unwrap());
        world.now_ms() - start_ms + world.time_to_commit_ms(2_000).unwrap()
    });
    assert!(worst_ms("two leaders gone, 20 ms apart", waits_ms) < 800);
}

#[test]
fn a_deposed_leader_and_its_only_follower_do_not_split_their_votes_for_ever() {
    let waits_ms = for_seeds(0..60, |seed| {
        let mut world = World::running(seed, 3);
        world.nodes.iter_mut().for_each(|node| node.delay_ms = 20);
        world.kill(2);
        // With nothing to log, their logs stay equal.
        world.load_every_ms = None;
        world.run(1_000);
        world.isolate(0);
        world.run(1_000 + 7 * seed);
        world.cuts.clear();
        world.load_every_ms = Some(20);
        world.time_to_commit_ms(60_000).unwrap_or(60_000)
    });
    assert!(worst_ms("a bare majority meets again, 20 ms apart", waits_ms) < 800);
}

#[test]
fn a_leader_that_cannot_hear_gives_way() {
    let waits_ms = for_seeds(0..20, |seed| {
        let (mut world, leader) = busy_group(seed);
        world.cuts.extend(world.numbers().map(|other| (other, leader)));
        longest_wait_ms(&mut world, 3_000)
    });
    assert!(worst_ms("deaf leader", waits_ms) < 900);
}

/// A busy group that has lost all the followers that it can spare. Returns its leader, and those that are left and lost.
fn bare_majority(seed: u64, lose: fn(&mut World, u16, u16)) -> (World, u16, Vec<u16>) {
    let (mut world, leader) = busy_group(seed);
    let mut left = Vec::from_iter(world.numbers().filter(|&it| it != leader));
    left.rotate_left(seed as usize / 2 % 2);
    left.split_off(left.len() / 2).into_iter().for_each(|lost| lose(&mut world, leader, lost));
    world.run(1_000);
    (world, leader, left)
}

#[test]
fn a_leader_that_nobody_can_replace_waits_for_a_starved_follower() {
    let waits_ms = for_seeds(0..40, |seed| {
        let (mut world, leader, left) = bare_majority(seed, |world, _, lost| world.kill(lost));
        let (term, stall_ms) = (world.status(leader).term, 250 + 40 * seed);
        world.pause(left[0], stall_ms);
        let wait_ms = longest_wait_ms(&mut world, 3_000);
        assert_eq!((world.leader(), world.status(leader).term), (Some(leader), term));
        wait_ms - stall_ms
    });
    assert!(worst_ms("beyond the stall of a follower that is needed", waits_ms) < 60);
}

#[test]
fn a_follower_that_was_starved_for_longer_is_not_handed_the_lead() {
    for_seeds(0..20, |seed| {
        let (mut world, leader, left) = bare_majority(2 * seed, |world, _, lost| world.kill(lost));
        world.pause(left[0], 3_000 + 13 * seed);
        world.run(2_900);
        assert_eq!(world.leader(), None);
        assert!(world.time_to_commit_ms(1_000).is_some());
        assert_eq!(world.leader(), Some(leader));
    });
}

/// The voters that it takes for lost are only cut off from it.
#[test]
fn a_leader_that_wrongly_thinks_that_nobody_can_replace_it_holds_up_no_election() {
    let waits_ms = for_seeds(0..40, |seed| {
        let cut = |world: &mut World, leader, lost| world.cuts.extend([(leader, lost), (lost, leader)]);
        let (mut world, leader, left) = bare_majority(seed, cut);
        if left.len() > 1 {
            world.kill(left[1]);
        } else {
            world.cuts.insert((left[0], leader));
        }
        longest_wait_ms(&mut world, 3_000)
    });
    assert!(worst_ms("leader loses its last follower", waits_ms) < 900);
}

#[test]
fn a_replica_on_a_machine_that_stalls_does_not_keep_a_lead_that_it_has_won() {
    for_seeds(0..12, |seed| {
        let (mut world, leader) = busy_group(seed);
        let starved = (leader + 1) % world.numbers().end;
        world.node(starved).stalled_ms_per_s = 300;
        world.operate(leader, Operation::HandOver(Some(starved))).unwrap();
        assert!(world.run_until(100, |world| world.leader() == Some(starved)).is_some());
        world.run(700);
        assert!(world.leader().is_some_and(|it| it != starved));
    });
}

#[test]
fn a_slow_or_lossy_leader_hands_over() {
    let waits_ms = for_seeds(0..40, |seed| {
        let (mut world, leader) = busy_group(seed);
        match seed / 2 % 5 {
            0 => world.node(leader).slow_disk_ms = 80,
            1 => world.node(leader).slow_disk_ms = 3_000,
            2 => world.node(leader).delay_ms = 100,
            3 => world.node(leader).delay_ms = 250,
            _ => world.node(leader).loss_percent = 30,
        }
        let wait_ms = longest_wait_ms(&mut world, 8_000);
        assert_ne!(world.leader(), Some(leader));
        wait_ms
    });
    assert!(worst_ms("harmed leader", waits_ms) < 900);
}

#[test]
fn the_lead_keeps_off_a_machine_that_stalls() {
    for_seeds(0..12, |seed| {
        let (mut world, first) = busy_group(seed);
        world.node(first).stalled_ms_per_s = 120;
        assert!(longest_wait_ms(&mut world, 5_000) < 100);
        let second = world.leader().unwrap();
        assert_ne!(second, first);
        // It does not go back there, though that is where it was placed.
        let elected = world.reached(Point::Elected);
        world.load_every_ms = None;
        world.run(45_000);
        assert_eq!(world.reached(Point::Elected), elected);
        world.kill(second);
        world.run(2_000);
        assert!(world.leader().is_some_and(|third| third != first));
    });
}

#[test]
fn a_harmed_follower_disturbs_nobody() {
    let waits_ms = for_seeds(0..24, |seed| {
        let (mut world, leader) = busy_group(seed);
        let (follower, term) = ((leader + 1) % world.numbers().end, world.status(leader).term);
        match seed / 2 % 4 {
            0 => world.node(follower).slow_disk_ms = 3_000,
            1 => world.pause(follower, 2_000),
            2 => world.cuts.extend([(leader, follower)]),
            _ => world.isolate(follower),
        }
        let harmed_ms = longest_wait_ms(&mut world, 3_000);
        world.cuts.clear();
        let healed_ms = longest_wait_ms(&mut world, 1_000);
        assert_eq!(world.status(leader).term, term);
        harmed_ms.max(healed_ms)
    });
    assert!(worst_ms("harmed follower", waits_ms) < 30);
}

#[test]
fn the_lead_stays_put_when_all_are_equally_slow() {
    let mut world = World::running(1, 3);
    world.nodes.iter_mut().for_each(|node| (node.slow_disk_ms, node.delay_ms) = (150, 40));
    world.run(20_000);
    for (node, stalled_ms_per_s) in world.nodes.iter_mut().zip([400, 300, 250]) {
        (node.slow_disk_ms, node.delay_ms, node.stalled_ms_per_s) = (0, 0, stalled_ms_per_s);
    }
    world.run(20_000);
    assert_eq!(world.reached(Point::Elected), 1);
}

#[test]
fn a_group_commits_and_elects_with_300_ms_each_way() {
    let waits_ms = for_seeds(0..10, |seed| {
        let (mut world, _) = busy_group(seed);
        world.load_every_ms = Some(20);
        world.nodes.iter_mut().for_each(|node| node.delay_ms = 300);
        world.run(6_000);
        assert!(longest_wait_ms(&mut world, 4_000) < 700);
        world.kill(world.leader().unwrap());
        longest_wait_ms(&mut world, 10_000)
    });
    assert!(worst_ms("leader gone, far apart", waits_ms) < 6_000);
}

#[test]
fn commits_go_on_while_every_link_loses_a_fifth() {
    let waits_ms = for_seeds(0..20, |seed| {
        let (mut world, _) = busy_group(seed);
        world.load_every_ms = Some(20);
        world.weather = Weather { loss_percent: 20, repeat_percent: 5, jitter_ms: 3 };
        longest_wait_ms(&mut world, 10_000)
    });
    assert!(worst_ms("loss everywhere", waits_ms) < 1_000);
}

#[test]
fn an_operator_hands_over_in_a_few_round_trips() {
    let mut world = World::running(1, 3);
    assert_eq!(world.operate(1, Operation::HandOver(None)), Err(OperationError::NotLeading));
    assert_eq!(world.operate(0, Operation::HandOver(Some(7))), Err(OperationError::NoFitSuccessor));
    world.operate(0, Operation::HandOver(Some(2))).unwrap();
    assert!(world.run_until(30, |world| world.leader() == Some(2)).is_some());
}

#[test]
fn a_hand_over_to_a_dead_replica_is_called_off() {
    let mut world = World::running(1, 3);
    world.kill(2);
    world.operate(0, Operation::HandOver(Some(2))).unwrap();
    assert!(world.time_to_commit_ms(600).is_some());
    assert_eq!((world.leader(), world.reached(Point::Elected)), (Some(0), 1));
}

#[test]
fn an_idle_group_is_quiet() {
    let mut world = World::running(1, 3);
    world.load_every_ms = None;
    world.run(5_000);
    let (messages, turns, checkpoints) = (world.messages, world.turns, world.reached(Point::Checkpointed));
    world.run(10_000);
    println!(
        "idle, a second: {} messages, {} turns",
        (world.messages - messages) / 10,
        (world.turns - turns) / 10
    );
    assert!(world.messages - messages <= 1_700 && world.turns - turns <= 2_000);
    assert_eq!(world.reached(Point::Checkpointed), checkpoints);
}

#[test]
fn commands_of_many_megabytes_commit_over_lossy_links() {
    let mut world = World::running(1, 3);
    world.weather = Weather { loss_percent: 20, repeat_percent: 0, jitter_ms: 3 };
    let commands: Vec<Vec<u8>> = (0..4).map(|filler| vec![filler; 2 << 20]).collect();
    let now_ms = world.now_ms();
    commands
        .iter()
        .for_each(|command| world.node(0).process.as_mut().unwrap().propose(command.clone(), now_ms));
    assert!(world.time_to_commit_ms(2_000).is_some());
    assert!(
        world
            .history
            .applied
            .iter()
            .map(|(command, _)| command)
            .filter(|command| command.len() == 2 << 20)
            .eq(&commands)
    );
}

/// It goes on sending, and has not read the pings that came meanwhile. That does not make it deaf.
#[test]
fn a_leader_keeps_the_lead_through_one_long_turn() {
    let is_deposed = |&seed: &u64| {
        let mut world = World::running(seed, 3);
        let leader = world.leader().unwrap();
        let term = world.status(leader).term;
        world.run(seed * 5);
        world.node(leader).process.as_mut().unwrap().busy_until_ms = world.now_ms() + 240;
        world.run(1_500);
        world.status(leader).term > term
    };
    let deposed: Vec<u64> = (0..40).filter(is_deposed).collect();
    assert!(deposed.is_empty(), "deposed in {} runs of 40: {deposed:?}", deposed.len());
}
