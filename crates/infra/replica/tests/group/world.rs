//! One group on a simulated clock, network and disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sb_host::{Bytes, Lane, Point, Sent};
use sb_protocol::{Name, NodeId};
use sb_replica::{Operation, OperationError, Replica, ReplicaConfig, ReplicaStatus, Standing};

use crate::{
    archives::{self, ARCHIVES, Archives, archive_id},
    node::{EPOCH_MS, History, Node, Process, TestHost},
    tally::{Build, Tally},
};

/// What ails every link.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Weather {
    pub(crate) loss_percent: u64,
    pub(crate) repeat_percent: u64,
    /// A random extra delay, so that messages overtake each other.
    pub(crate) jitter_ms: u64,
}

pub(crate) struct World {
    pub(crate) nodes: Vec<Node>,
    pub(crate) archives: Archives,
    /// Changes the sizes of the replicas that start from now on.
    pub(crate) tune: fn(&mut ReplicaConfig),
    pub(crate) history: History,
    pub(crate) weather: Weather,
    /// Links that lose everything, from one node to another.
    pub(crate) cuts: BTreeSet<(u16, u16)>,
    /// Links on which everything is late, and by how much.
    pub(crate) lags_ms: BTreeMap<(u16, u16), u64>,
    /// How often every replica is asked to propose and to read. `None` leaves the group idle.
    pub(crate) load_every_ms: Option<u64>,
    /// The last message of each length, as material for garbling.
    pub(crate) specimens: BTreeMap<usize, Bytes>,
    pub(crate) messages: u64,
    pub(crate) turns: u64,
    pub(crate) host: TestHost,
    /// The network file lists the replicas below this number, to those that start from now on.
    pub(crate) listed: u16,
    in_flight: BTreeMap<(u64, u64), (u16, u16, Bytes)>,
    load_at_ms: u64,
    sequence: u64,
}

pub(crate) const NETWORK: Name = Name::new("test");

pub(crate) fn id(number: u16) -> NodeId {
    NodeId { group: Name::new("tally"), number }
}

pub(crate) fn config(number: u16, listed: u16) -> ReplicaConfig {
    ReplicaConfig {
        message_bytes: 1 << 10,
        serves_unprotected: true,
        ..ReplicaConfig::tiny(id(number), (0..listed).collect(), NETWORK)
    }
}

impl World {
    /// Empty disks, and nothing running.
    pub(crate) fn empty(seed: u64, replicas: u16) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            nodes: (0..replicas).map(|_| Node::default()).collect(),
            archives: Archives::new(),
            tune: |_| {},
            history: History::default(),
            weather: Weather::default(),
            cuts: BTreeSet::new(),
            lags_ms: BTreeMap::new(),
            load_every_ms: Some(20),
            specimens: BTreeMap::new(),
            messages: 0,
            turns: 0,
            host: TestHost::drawing(EPOCH_MS, random, RngCore::next_u64),
            listed: replicas,
            in_flight: BTreeMap::new(),
            load_at_ms: 0,
            sequence: 0,
        }
    }

    /// A group that has been founded and started this instant.
    pub(crate) fn founded(seed: u64, replicas: u16) -> Self {
        Self::empty(seed, replicas).found()
    }

    /// A group that has been at work for some seconds, led by replica 0.
    pub(crate) fn running(seed: u64, replicas: u16) -> Self {
        Self::founded(seed, replicas).warm_up()
    }

    pub(crate) fn found(mut self) -> Self {
        for number in self.numbers() {
            let config = config(number, self.listed);
            sb_replica::found(&*self.node(number).disk, &config).unwrap();
            self.start(number);
        }
        self
    }

    pub(crate) fn warm_up(mut self) -> Self {
        let warm_ms = 4_000 + self.below(1_000);
        self.run(warm_ms);
        assert_eq!(self.leader(), Some(0));
        self
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.host.now_ms
    }

    pub(crate) fn below(&mut self, bound: u64) -> u64 {
        self.host.random.random_range(0..bound)
    }

    pub(crate) fn numbers(&self) -> std::ops::Range<u16> {
        0..self.nodes.len() as u16
    }

    pub(crate) fn node(&mut self, number: u16) -> &mut Node {
        &mut self.nodes[usize::from(number)]
    }

    pub(crate) fn replica(&self, number: u16) -> Option<&Replica<Tally>> {
        self.nodes[usize::from(number)].process.as_ref().map(|process| &process.replica)
    }

    pub(crate) fn status(&self, number: u16) -> ReplicaStatus {
        self.replica(number).expect("it is running").status()
    }

    pub(crate) fn is_good(&self, number: u16) -> bool {
        self.replica(number).is_some_and(|replica| replica.status().standing == Standing::Good)
    }

    /// The replica that leads in the latest term.
    pub(crate) fn leader(&self) -> Option<u16> {
        let term = |number| self.replica(number).filter(|replica| replica.is_leading()).map(Replica::term);
        self.numbers().filter_map(|number| Some((term(number)?, number))).max().map(|(_, number)| number)
    }

    pub(crate) fn reached(&self, point: Point) -> u64 {
        self.host.reached.get(&point).copied().unwrap_or(0)
    }

    /// Points the host at one node.
    pub(crate) fn enter(&mut self, number: u16) {
        let node = &self.nodes[usize::from(number)];
        self.host.started_ms = node.process.as_ref().map_or(self.host.now_ms, |process| process.started_ms);
        self.host.skew_ms = node.skew_ms;
        self.host.stalled_ms_per_s = node.stalled_ms_per_s;
    }

    pub(crate) fn start(&mut self, number: u16) {
        assert!(self.replica(number).is_none());
        self.enter(number);
        let (disk, build) = (self.node(number).disk.clone(), self.node(number).build);
        let mut config = config(number, self.listed);
        (self.tune)(&mut config);
        let mut replica = Replica::new(config, disk, Arc::new(build), &mut self.host).unwrap();
        if !self.archives.is_empty() {
            replica.set_archives(&archives::set(), &archives::key(), archives::keyring());
        }
        let now_ms = self.host.now_ms;
        let node = self.node(number);
        node.has_run_wrong_build |= build != Build::default();
        node.process = Some(Process::new(replica, build, node.has_run_wrong_build, now_ms));
        self.carry_out(number);
    }

    /// Starts one more machine, on an empty disk.
    pub(crate) fn add_node(&mut self) -> u16 {
        self.nodes.push(Node::default());
        let number = self.numbers().end - 1;
        self.start(number);
        number
    }

    /// Stops the process part of the way through its jobs.
    pub(crate) fn kill(&mut self, number: u16) {
        let Some(process) = self.node(number).process.take() else { return };
        let disk = self.node(number).disk.clone();
        let mut begun = BTreeSet::new();
        for (_, job) in process.jobs.into_values().filter(|(lane, _)| begun.insert(*lane)) {
            disk.fail_after(self.below(8).pow(2) / 3);
            job();
        }
        disk.stop_failing();
        self.node(number).paused_until_ms = 0;
    }

    /// Tells `to`, if it runs, that the connection from `from` has closed.
    pub(crate) fn hang_up(&mut self, from: u16, to: u16) {
        if let Some(process) = &mut self.nodes[usize::from(to)].process {
            self.host.started_ms = process.started_ms;
            process.replica.hung_up(&self.host, NodeId { number: from, ..process.replica.status().id });
        }
    }

    pub(crate) fn cut_power(&mut self, number: u16) {
        self.kill(number);
        self.nodes[usize::from(number)].disk.power_loss(&mut || self.host.random.next_u64());
    }

    pub(crate) fn flip_bytes(&mut self, number: u16, count: usize) {
        self.nodes[usize::from(number)].disk.flip_bytes(count, &mut || self.host.random.next_u64());
    }

    pub(crate) fn lose_sectors(&mut self, number: u16, count: usize) {
        self.nodes[usize::from(number)].disk.lose_sectors(count, &mut || self.host.random.next_u64());
    }

    pub(crate) fn pause(&mut self, number: u16, for_ms: u64) {
        self.node(number).paused_until_ms = self.host.now_ms + for_ms;
    }

    pub(crate) fn isolate(&mut self, number: u16) {
        self.cuts.extend(self.numbers().flat_map(|other| [(number, other), (other, number)]));
    }

    pub(crate) fn operate(&mut self, number: u16, operation: Operation) -> Result<(), OperationError> {
        self.enter(number);
        let process = self.nodes[usize::from(number)].process.as_mut().expect("it is running");
        let result = process.replica.operate(&mut self.host, operation);
        self.carry_out(number);
        result
    }

    pub(crate) fn run(&mut self, for_ms: u64) {
        self.run_until(for_ms, |_| false);
    }

    /// Runs until `is_done`, for at most `limit_ms`. Returns how long it took.
    pub(crate) fn run_until(&mut self, limit_ms: u64, mut is_done: impl FnMut(&Self) -> bool) -> Option<u64> {
        let start_ms = self.now_ms();
        let mut turns_at_once = 0;
        while !is_done(self) {
            let next_ms = self.next_ms().max(self.now_ms());
            turns_at_once = if next_ms == self.now_ms() { turns_at_once + 1 } else { 0 };
            assert!(turns_at_once < 1_000, "a replica asks to be woken again and again");
            self.host.now_ms = next_ms.min(start_ms + limit_ms);
            if next_ms > start_ms + limit_ms {
                return None;
            }
            self.deliver();
            self.offer_load();
            self.attend_recoveries();
            self.numbers().for_each(|number| self.turn(number));
            ARCHIVES.into_iter().for_each(|number| self.turn_archive(number));
        }
        Some(self.now_ms() - start_ms)
    }

    /// How long it takes until a command that is proposed from now on is acknowledged.
    pub(crate) fn time_to_commit_ms(&mut self, limit_ms: u64) -> Option<u64> {
        let since_ms = self.now_ms();
        self.run_until(limit_ms, |world| {
            world.history.acknowledged_ms.last().is_some_and(|last| last.0 > since_ms)
        })
    }

    /// Asserts that the group commits again, and that all its members come to hold all of history.
    #[track_caller]
    pub(crate) fn assert_recovers(&mut self) {
        let is_whole = |world: &Self, number| {
            let machine = world.replica(number).and_then(Replica::machine);
            world.is_good(number)
                && machine.is_some_and(|(tally, _)| {
                    !tally.is_wrong && tally.count == world.history.applied.len() as u64
                })
        };
        let all_whole = |world: &Self| {
            let members = world.leader().map(|leader| world.status(leader).members);
            members.is_some_and(|members| members.iter().all(|member| is_whole(world, member.number)))
        };
        assert!(self.time_to_commit_ms(20_000).is_some(), "nothing commits: {}", self.describe());
        let load_every_ms = self.load_every_ms.take();
        assert!(self.run_until(20_000, all_whole).is_some(), "a member lags: {}", self.describe());
        self.load_every_ms = load_every_ms;
    }

    pub(crate) fn describe(&self) -> String {
        let line = |status: ReplicaStatus| format!("\n{:?}", ReplicaStatus { members: Vec::new(), ..status });
        self.numbers().filter_map(|number| self.replica(number)).map(Replica::status).map(line).collect()
    }

    fn due_ms(node: &Node) -> u64 {
        let Some(process) = &node.process else { return u64::MAX };
        let read_ms = if process.inbox.is_empty() { u64::MAX } else { process.busy_until_ms };
        let wake_ms = process.replica.wake_at_ms().saturating_add(process.started_ms).min(read_ms);
        let job_ms = process.jobs.keys().next().map_or(u64::MAX, |(done_ms, _)| *done_ms);
        wake_ms.min(job_ms).max(node.paused_until_ms)
    }

    fn next_ms(&self) -> u64 {
        let arrival_ms = self.in_flight.keys().next().map(|(at_ms, _)| *at_ms);
        let load_ms = self.load_every_ms.map(|_| self.load_at_ms);
        let archives_ms = self.archives.values().map(|archive| archive.due_ms());
        self.nodes
            .iter()
            .map(Self::due_ms)
            .chain(archives_ms)
            .chain(arrival_ms)
            .chain(load_ms)
            .min()
            .unwrap_or(u64::MAX)
    }

    fn deliver(&mut self) {
        while let Some(arrival) = self.in_flight.first_entry().filter(|next| next.key().0 <= self.host.now_ms)
        {
            let (from, to, message) = arrival.remove();
            let from = if ARCHIVES.contains(&from) { archive_id(from) } else { id(from) };
            if let Some(process) = self.archives.get_mut(&to).and_then(|node| node.process.as_mut()) {
                process.inbox.push_back((from, message));
            } else if let Some(process) =
                self.nodes.get_mut(usize::from(to)).and_then(|node| node.process.as_mut())
            {
                process.inbox.push_back((from, message));
            }
        }
    }

    fn offer_load(&mut self) {
        let now_ms = self.now_ms();
        let Some(every_ms) = self.load_every_ms.filter(|_| now_ms >= self.load_at_ms) else { return };
        self.load_at_ms = now_ms + every_ms;
        let bytes = if self.below(50) == 0 { self.below(3_000) } else { self.below(100) } as usize;
        for process in self
            .nodes
            .iter_mut()
            .filter(|node| node.paused_until_ms <= now_ms)
            .flat_map(|node| &mut node.process)
        {
            let mut command = vec![0; bytes];
            self.host.random.fill_bytes(&mut command);
            process.propose(command, now_ms);
            process.read(&self.history);
        }
    }

    fn turn(&mut self, number: u16) {
        if Self::due_ms(&self.nodes[usize::from(number)]) > self.now_ms() {
            return;
        }
        self.turns += 1;
        self.enter(number);
        let process = self.nodes[usize::from(number)].process.as_mut().expect("it is due");
        let result = process.turn(&mut self.host, &mut self.history);
        self.carry_out(number);
        if let Err(fatal) = result {
            (self.node(number).process, self.node(number).fatal) = (None, Some(fatal));
        }
    }

    /// Puts what a replica or an archive has just sent on its way.
    pub(crate) fn post(&mut self, from: u16) {
        let (own_loss_percent, own_delay_ms) =
            self.nodes.get(usize::from(from)).map_or((0, 0), |node| (node.loss_percent, node.delay_ms));
        for Sent { to, bytes: message, .. } in mem::take(&mut self.host.sent) {
            self.messages += 1;
            self.specimens.insert(message.len(), message.clone());
            let loss_percent = self.weather.loss_percent.max(own_loss_percent);
            if self.cuts.contains(&(from, to.number)) || self.below(100) < loss_percent {
                continue;
            }
            let own_delay_ms = own_delay_ms + self.lags_ms.get(&(from, to.number)).unwrap_or(&0);
            let straggle_ms = (self.below(100) < self.weather.repeat_percent).then(|| self.below(45).pow(2));
            for extra_ms in [Some(0), straggle_ms].into_iter().flatten() {
                let delay_ms = 1 + own_delay_ms + self.below(self.weather.jitter_ms + 1) + extra_ms;
                self.sequence += 1;
                self.in_flight
                    .insert((self.now_ms() + delay_ms, self.sequence), (from, to.number, message.clone()));
            }
        }
    }

    /// Schedules what the node's last turn asked for.
    fn carry_out(&mut self, from: u16) {
        self.post(from);
        for (lane, job) in mem::take(&mut self.host.jobs) {
            let (reads_ms, job) = self.node(from).time_reads(job);
            let takes_ms =
                1 + self.below(if lane == Lane::Log { 3 } else { 10 }) + self.node(from).slow_disk_ms;
            self.sequence += 1;
            let jobs = &mut self.nodes[usize::from(from)].process.as_mut().expect("it has had a turn").jobs;
            let ahead = jobs.iter().rev().find(|(_, (other, _))| *other == lane && lane != Lane::Read);
            let begins_ms = ahead.map_or(0, |((done_ms, _), _)| *done_ms).max(self.host.now_ms);
            jobs.insert((begins_ms + takes_ms + reads_ms, self.sequence), (lane, job));
        }
    }
}
