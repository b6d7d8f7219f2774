//! Random faults of every kind. Safety is checked at every event, and progress after healing.
//!
//! `REPLICA_SEEDS=FIRST..END` runs other seeds.

use std::{collections::BTreeMap, ops::Range, panic, thread};

use sb_host::{MemoryDisk, Point};
use sb_replica::Operation;

use crate::{
    archives::ARCHIVES,
    world::{Weather, World},
};

/// Runs `test` on every seed, on all cores, and names the seeds that fail.
pub(crate) fn for_seeds<T: Send>(default: Range<u64>, test: fn(u64) -> T) -> Vec<T> {
    let chosen = std::env::var("REPLICA_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("REPLICA_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let seeds = chosen.unwrap_or(default);
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let run = |seed| panic::catch_unwind(|| test(seed)).map_err(|_| seed);
    let results: Vec<Result<T, u64>> = thread::scope(|scope| {
        let share = |first| seeds.clone().skip(first).step_by(threads);
        let spawn = |first| scope.spawn(move || share(first).map(run).collect::<Vec<_>>());
        (0..threads)
            .map(spawn)
            .collect::<Vec<_>>()
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    let failed: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failed.is_empty(), "seeds {failed:?} failed");
    results.into_iter().flatten().collect()
}

struct Storm {
    world: World,
    /// Replicas whose disks have been harmed, and that are not yet back in good standing.
    harmed: Vec<u16>,
    /// How many may be, since with more no copy of a committed command need survive.
    max_harmed: usize,
    changes_members: bool,
    backups: BTreeMap<u16, MemoryDisk>,
    /// What every link takes at best.
    delay_ms: u64,
    breaks_connections: bool,
}

impl Storm {
    fn new(seed: u64) -> Self {
        Self::of(seed, if seed.is_multiple_of(2) { 3 } else { 5 })
    }

    /// A group of any size, perhaps far apart, whose connections close with or without a death.
    fn awkward(seed: u64) -> Self {
        let mut storm = Self::of(seed, 1 + (seed % 5) as u16);
        (storm.delay_ms, storm.breaks_connections) = ([0, 20, 100, 400][(seed / 5 % 4) as usize], true);
        storm.heal();
        storm
    }

    fn of(seed: u64, replicas: u16) -> Self {
        Self::over(World::founded(seed, replicas))
    }

    fn over(mut world: World) -> Self {
        let replicas = world.numbers().end;
        world.load_every_ms = Some([5, 20, 20, 300][world.below(4) as usize]);
        let changes_members = world.below(3) == 0;
        let max_harmed = usize::from((replicas - 1) / 2).min(if changes_members { 1 } else { usize::MAX });
        let backups = world.numbers().map(|number| (number, world.node(number).disk.copy())).collect();
        Self {
            world,
            harmed: Vec::new(),
            max_harmed,
            changes_members,
            backups,
            delay_ms: 0,
            breaks_connections: false,
        }
    }

    fn any(&mut self) -> u16 {
        self.world.below(self.world.nodes.len() as u64) as u16
    }

    fn strike(&mut self) {
        self.harmed.retain(|&number| !self.world.is_good(number));
        let (any, other) = (self.any(), self.any());
        let world = &mut self.world;
        let target = if world.below(2) == 0 { world.leader().unwrap_or(any) } else { any };
        match world.below(20) {
            0 => world.kill(target),
            1 => world.cut_power(target),
            2 => self.restart_all(),
            3..=5 => self.harm_disk(target),
            6 => drop(self.backups.insert(any, world.node(any).disk.copy())),
            7 => {
                let for_ms = world.below(2_000);
                world.pause(target, for_ms);
            }
            8 => world.isolate(target),
            9 => world.cuts.extend([(target, other), (any, target)]),
            10 => {
                let (loss_percent, repeat_percent) = (world.below(31), world.below(20));
                world.weather = Weather { loss_percent, repeat_percent, jitter_ms: world.below(8).pow(2) };
            }
            11 => world.node(target).slow_disk_ms = world.below(20).pow(2),
            12 => world.node(target).delay_ms = world.below(20).pow(2),
            13 | 14 => self.operate(other),
            15 | 16 => self.start_all(),
            _ => self.heal(),
        }
    }

    fn strike_archives(&mut self) {
        let (any, world) = (self.any(), &mut self.world);
        let target = ARCHIVES[world.below(3) as usize];
        match world.below(8) {
            0 => world.kill_archive(target),
            1 => world.part([world.leader().unwrap_or(any)], &ARCHIVES),
            2 => world.part(world.numbers().chain(ARCHIVES), &[target]),
            3 => world.archive(target).slow_disk_ms = world.below(20).pow(2),
            _ => world.heal_archives(),
        }
    }

    /// Closes the connections of the dead, and some of the leader's.
    fn break_connections(&mut self) {
        let world = &mut self.world;
        for (from, to) in
            world.numbers().flat_map(|from| world.numbers().map(move |to| (from, to))).collect::<Vec<_>>()
        {
            if world.replica(from).is_none() || (world.leader() == Some(from) && world.below(4) == 0) {
                world.hang_up(from, to);
            }
        }
    }

    fn restart_all(&mut self) {
        self.world.numbers().for_each(|number| self.world.cut_power(number));
        let victim = self.any();
        if self.world.below(2) == 0 {
            self.harm_disk(victim);
        }
        self.start_all();
    }

    fn harm_disk(&mut self, number: u16) {
        if !self.harmed.contains(&number) {
            if self.harmed.len() == self.max_harmed {
                return;
            }
            self.harmed.push(number);
        }
        self.world.kill(number);
        match (self.world.below(3), self.backups.get(&number)) {
            (0, Some(backup)) => self.world.node(number).disk.roll_back_to(backup),
            (1, _) => self.world.flip_bytes(number, 6),
            _ => self.world.node(number).disk.wipe(),
        }
        if self.world.below(2) == 0 {
            self.world.start(number);
        }
    }

    fn operate(&mut self, other: u16) {
        let Some(leader) = self.world.leader() else { return };
        let members = self.world.status(leader).members;
        let operation = match self.world.below(3) {
            0 if self.changes_members && members.len() < 6 => Operation::AddMember(self.world.add_node()),
            1 if self.changes_members && members.iter().filter(|member| member.voter).count() > 3 => {
                Operation::RemoveMember(other)
            }
            _ => Operation::HandOver(Some(other)),
        };
        // A refusal is as good an outcome as any.
        let _ = self.world.operate(leader, operation);
    }

    fn start_all(&mut self) {
        for number in self.world.numbers() {
            assert!(self.world.node(number).fatal.is_none(), "{:?}", self.world.node(number).fatal);
            if self.world.replica(number).is_none() {
                self.world.start(number);
            }
        }
    }

    fn heal(&mut self) {
        self.world.cuts.clear();
        self.world.nodes.iter_mut().for_each(|node| (node.slow_disk_ms, node.delay_ms) = (0, self.delay_ms));
        self.start_all();
    }

    fn blow(mut self) -> World {
        for _ in 0..60 {
            let gap_ms = self.world.below(35).pow(2);
            self.world.run(gap_ms);
            self.strike();
            if self.breaks_connections {
                self.break_connections();
            }
            if !self.world.archives.is_empty() {
                self.strike_archives();
            }
        }
        self.heal();
        self.world.weather = Weather::default();
        self.world.assert_recovers();
        assert_eq!(self.world.reached(Point::StoppedForLoss), 0, "a loss was announced where none can be");
        self.world
    }
}

#[test]
fn nothing_is_lost_in_a_storm_and_the_group_recovers() {
    let reached = for_seeds(0..200, |seed| Storm::new(seed).blow().host.reached);
    for point in [
        Point::Elected,
        Point::HandedOver,
        Point::RejoinedByLeader,
        Point::RejoinedByProbe,
        Point::Checkpointed,
        Point::CheckpointFetched,
        Point::DamageFound,
    ] {
        assert!(reached.iter().any(|points| points.contains_key(&point)), "{point:?} was never reached");
    }
}

#[test]
fn so_does_a_group_of_any_size_whose_replicas_are_far_apart_and_hang_up() {
    for_seeds(0..100, |seed| drop(Storm::awkward(seed).blow()));
}

#[test]
fn archives_that_are_struck_too_catch_up_and_hold_all_that_was_told() {
    for_seeds(0..60, |seed| {
        let mut world = Storm::over(World::empty(seed, 3).with_archives().found()).blow();
        world.heal_archives();
        let applied = world.history.applied.len() as u64;
        let took_ms = world.run_until(5_000, |world| world.history.protected >= applied);
        assert!(took_ms.is_some(), "the archives lag: {}", world.describe());
        world.numbers().for_each(|number| world.kill(number));
        world.node(0).disk.wipe();
        world.start(0);
        world.recover(0);
        world.assert_recovers();
    });
}

#[test]
fn seeds_that_once_failed() {
    for seed in [283, 382, 557, 675, 1757, 2306, 3656, 3710, 10_480, 11_170, 11_806, 14_336] {
        Storm::new(seed).blow();
    }
    for seed in [338, 430, 698, 759, 1198, 1272, 1926, 1986, 2171, 2396] {
        Storm::awkward(seed).blow();
    }
}

#[test]
fn one_seed_gives_one_run() {
    let (first, second) = (Storm::new(7).blow(), Storm::new(7).blow());
    assert_eq!((first.messages, first.turns), (second.messages, second.turns));
    assert!(first.history == second.history);
}
