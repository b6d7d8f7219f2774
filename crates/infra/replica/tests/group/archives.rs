//! The group's archives in the simulated world, and the operator's part in a recovery.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use sb_archive::{Archive, ArchiveConfig};
use sb_group::Configuration;
use sb_host::{Bytes, Channel, Job, MemoryDisk, Process};
use sb_protocol::{ArchiveSet, ArchiveSets, GroupKey, LedgerInfo, Name, Network, NodeId};
use sb_replica::{Operation, Protection, RecoveryStep, Replica};

use crate::{
    tally::Tally,
    world::{NETWORK, World, id},
};

/// The archives' numbers. No replica has one of them, so a number is enough to name either end of a link.
pub(crate) const ARCHIVES: [u16; 3] = [100, 101, 102];

pub(crate) fn set() -> ArchiveSet {
    ArchiveSet { name: Name::new("archive-0"), members: ARCHIVES.into(), groups: vec![id(0).group] }
}

pub(crate) fn archive_id(number: u16) -> NodeId {
    NodeId { group: set().name, number }
}

pub(crate) fn key() -> GroupKey {
    GroupKey::from_secret([7; 32])
}

fn file() -> Configuration {
    let name = id(0).group;
    let network = Network {
        name: NETWORK,
        revision: 1,
        slot_ms: 1_000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: vec![LedgerInfo {
            name,
            kind: name,
            key: key().public(),
            members: (0..ARCHIVES[0]).collect(),
        }],
        builders: Vec::new(),
        gateways: Vec::new(),
        key_changes: Default::default(),
        departures: Default::default(),
    };
    Configuration::with_archives(Arc::new(network), ArchiveSets(vec![set()]))
}

/// By number. Empty if the group has none.
pub(crate) type Archives = BTreeMap<u16, ArchiveNode>;

#[derive(Default)]
pub(crate) struct ArchiveNode {
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) slow_disk_ms: u64,
    /// What it makes of each message to a replica, if it lies.
    pub(crate) lie: Option<fn(Bytes) -> Bytes>,
    pub(crate) process: Option<ArchiveProcess>,
}

pub(crate) struct ArchiveProcess {
    archive: Archive,
    pub(crate) inbox: VecDeque<(NodeId, Bytes)>,
    /// Each with the time at which it is done. They run one after another.
    jobs: VecDeque<(u64, Job)>,
    wake_at_ms: u64,
}

impl ArchiveNode {
    pub(crate) fn due_ms(&self) -> u64 {
        let Some(process) = &self.process else { return u64::MAX };
        let job_ms = process.jobs.front().map_or(u64::MAX, |(done_ms, _)| *done_ms);
        if process.inbox.is_empty() { process.wake_at_ms.min(job_ms) } else { 0 }
    }
}

impl World {
    /// Gives a world in which nothing runs yet its archives.
    pub(crate) fn with_archives(mut self) -> Self {
        self.archives = ARCHIVES.map(|number| (number, ArchiveNode::default())).into();
        self.start_archives();
        self
    }

    /// As [`World::running`], with archives.
    pub(crate) fn protected(seed: u64, replicas: u16) -> Self {
        let world = Self::empty(seed, replicas).with_archives().found().warm_up();
        assert_eq!(world.status(0).protection, Protection::Protected);
        world
    }

    /// As [`World::running`], with archives that were seeded and have been down since. A recovery then gets next to
    /// nothing from them, so it shows what is kept of the replica's own disk.
    pub(crate) fn unprotected(seed: u64, replicas: u16) -> Self {
        let mut world = Self::empty(seed, replicas).with_archives();
        world.tune = |config| config.unarchived_log_bytes = config.retained_log_bytes;
        let mut world = world.found();
        world.await_protection(2_000);
        ARCHIVES.into_iter().for_each(|number| world.kill_archive(number));
        world.warm_up()
    }

    pub(crate) fn archive(&mut self, number: u16) -> &mut ArchiveNode {
        self.archives.get_mut(&number).expect("it is an archive")
    }

    /// Starts those that are down.
    pub(crate) fn start_archives(&mut self) {
        (self.host.started_ms, self.host.skew_ms) = (0, 0);
        for number in ARCHIVES {
            if self.archive(number).process.is_none() {
                let (config, disk) =
                    (ArchiveConfig::tiny(archive_id(number), file()), self.archive(number).disk.clone());
                let archive = Archive::new(config, disk, &mut self.host).unwrap();
                let (inbox, jobs) = Default::default();
                self.archive(number).process = Some(ArchiveProcess { archive, inbox, jobs, wake_at_ms: 0 });
                self.turn_archive(number);
            }
        }
    }

    pub(crate) fn heal_archives(&mut self) {
        self.archives.values_mut().for_each(|archive| archive.slow_disk_ms = 0);
        self.start_archives();
    }

    pub(crate) fn kill_archive(&mut self, number: u16) {
        self.archive(number).process = None;
    }

    /// Cuts the links between `replicas` and `archives`, both ways.
    pub(crate) fn part(&mut self, replicas: impl IntoIterator<Item = u16>, archives: &[u16]) {
        for replica in replicas {
            self.cuts.extend(archives.iter().flat_map(|&archive| [(replica, archive), (archive, replica)]));
        }
    }

    pub(crate) fn turn_archive(&mut self, number: u16) {
        let Some(node) = self.archives.get_mut(&number).filter(|it| it.due_ms() <= self.host.now_ms) else {
            return;
        };
        let (process, host) = (node.process.as_mut().expect("it is due"), &mut self.host);
        (host.started_ms, host.skew_ms) = (0, 0);
        while let Some((_, job)) = process.jobs.pop_front_if(|(done_ms, _)| *done_ms <= host.now_ms) {
            process.archive.complete(host, job()).unwrap();
        }
        while let Some((from, message)) = process.inbox.pop_front() {
            process.archive.receive(host, from, Channel::Replication, message);
        }
        process.wake_at_ms = process.archive.advance(host).unwrap();
        for (_, job) in mem::take(&mut host.jobs) {
            process.jobs.push_back((host.now_ms + 2 + node.slow_disk_ms, job));
        }
        if let Some(lie) = node.lie {
            let to_replicas = host.sent.iter_mut().filter(|sent| sent.to.group == id(0).group);
            to_replicas.for_each(|sent| sent.bytes = lie(sent.bytes.clone()));
        }
        self.post(number);
    }

    #[track_caller]
    pub(crate) fn await_protection(&mut self, limit_ms: u64) -> u64 {
        let is_protected = |it: &Self| {
            it.leader().is_some_and(|leader| it.status(leader).protection == Protection::Protected)
        };
        let took_ms = self.run_until(limit_ms, is_protected);
        took_ms.unwrap_or_else(|| panic!("the group stays unprotected: {}", self.describe()))
    }

    pub(crate) fn replica_mut(&mut self, number: u16) -> &mut Replica<Tally> {
        &mut self.node(number).process.as_mut().expect("it is running").replica
    }

    pub(crate) fn recovery_step(&self, number: u16) -> Option<RecoveryStep> {
        Some(self.replica(number)?.recovery()?.step.clone())
    }

    /// Orders a recovery, as soon as the replica takes the order.
    #[track_caller]
    pub(crate) fn begin_recovery(&mut self, number: u16) {
        for _ in 0..100 {
            if self.operate(number, Operation::PrepareOverride).is_ok() {
                return;
            }
            self.run(10);
        }
        self.operate(number, Operation::PrepareOverride).unwrap();
    }

    /// Does what a command does for as long as its recovery is under way, and what a role does that has no gateways.
    pub(crate) fn attend_recoveries(&mut self) {
        for number in self.numbers() {
            let Some(step) = self.recovery_step(number).filter(|it| *it != RecoveryStep::Done) else {
                continue;
            };
            let _may_have_ended = self.operate(number, Operation::RenewOverride);
            if step == RecoveryStep::Collecting {
                self.replica_mut(number).end_collecting();
            }
        }
    }

    /// Runs until the recovery is ready or refused.
    #[track_caller]
    pub(crate) fn await_recovery(&mut self, number: u16) -> RecoveryStep {
        let has_ended = |it: &Self| {
            matches!(it.recovery_step(number), Some(RecoveryStep::Ready | RecoveryStep::Refused(_)))
        };
        assert!(self.run_until(30_000, has_ended).is_some(), "the recovery is stuck: {}", self.describe());
        self.recovery_step(number).unwrap()
    }

    /// Checks that a ready recovery has all that other groups could have heard, and ends it. Returns how many commands
    /// it keeps.
    #[track_caller]
    pub(crate) fn finish_recovery(&mut self, number: u16) -> u64 {
        self.operate(number, Operation::ConfirmOverride).unwrap();
        let process = self.nodes[usize::from(number)].process.as_mut().expect("it is running");
        let kept = process.make_history(&mut self.history);
        process.replica.finish_recovery(Vec::new());
        kept
    }

    /// Starts the archives, and recovers the group on this replica. Returns how many commands are kept.
    #[track_caller]
    pub(crate) fn recover(&mut self, number: u16) -> u64 {
        self.start_archives();
        self.begin_recovery(number);
        assert_eq!(self.await_recovery(number), RecoveryStep::Ready);
        let kept = self.finish_recovery(number);
        let is_done = |it: &Self| it.recovery_step(number) == Some(RecoveryStep::Done);
        assert!(
            self.run_until(30_000, is_done).is_some(),
            "the generation is not archived: {}",
            self.describe()
        );
        kept
    }
}

pub(crate) fn keyring() -> sb_protocol::Keyring {
    sb_protocol::Keyring::of_first_key(key().public())
}
