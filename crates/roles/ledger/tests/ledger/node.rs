//! One ledger's process, on a disk in memory and a clock that the test moves.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use sb_execution::Rulebook;
use sb_group::{Configuration, Message, Piece, PieceId, Response, SealCheck, SignedMark, WitnessMessage};
use sb_host::{Bytes, Channel, Fatal, Host, Job, Lane, MemoryDisk, MemoryHost, Process, Sent};
use sb_ledger::{Ledger, LedgerConfig, StandardPolicy};
use sb_protocol::{Name, Network, NodeId, format::Format, wire};
use sb_replica::ReplicaConfig;

use crate::cast::{START_MS, genesis, key_of};

/// How long a job of up to 64 signatures takes on one core.
const CHECK_MS: u64 = 4;

/// The lanes that have jobs. They take turns, as threads of one priority do.
type Turns = VecDeque<(Lane, VecDeque<Job>)>;

/// What has become of the jobs and messages that the ledger gave its host.
#[derive(Default)]
struct Machine {
    jobs: VecDeque<Job>,
    /// Reads from disk that are held up, if they are.
    held_reads: Option<Vec<Job>>,
    /// The same for writes of the log.
    held_writes: Option<VecDeque<Job>>,
    /// If one core checks all signatures: the jobs that wait for it, and when it is next free.
    checks: Option<(Turns, u64)>,
    /// How many jobs of singles' checks it has been given.
    singles_jobs: usize,
    answers: BTreeMap<u64, Response>,
    /// How many notices the stamp of the last answer counted.
    notices_stamped: u64,
    /// The mark that its witnesses hold, and their answers that are on the way.
    mark: Option<SignedMark>,
    oaths: VecDeque<(NodeId, WitnessMessage)>,
    /// The pieces of each long answer so far, and the gateways' receipts that are on the way.
    pieces: BTreeMap<u64, BTreeMap<u32, Bytes>>,
    receipts: VecDeque<(NodeId, PieceId)>,
}

impl Machine {
    fn hear(&mut self, to: NodeId, bytes: &[u8]) {
        match wire::decode(bytes) {
            Ok(Message::Piece(Piece { id, count, bytes })) => {
                self.receipts.push_back((to, id));
                let pieces = self.pieces.entry(id.serial).or_default();
                pieces.insert(id.index, bytes);
                if pieces.len() == count as usize {
                    let whole = Vec::from_iter(std::mem::take(pieces).into_values()).concat();
                    self.hear(to, &whole);
                }
            }
            Ok(Message::Answer { serial, stamp, response }) => {
                self.notices_stamped = stamp.notices;
                self.answers.insert(serial, response);
            }
            Ok(Message::WitnessMessage(WitnessMessage::Keep { signed, .. })) => self.mark = Some(signed),
            Ok(Message::WitnessMessage(WitnessMessage::Ask { nonce: Some(nonce), .. })) => self
                .oaths
                .push_back((to, WitnessMessage::Answer { nonce, held: self.mark, has_been_led: true })),
            _ => {}
        }
    }

    fn queue(&mut self, lane: Lane, job: Job, uptime_ms: u64) {
        self.singles_jobs += usize::from(lane == Lane::Singles);
        if let (Some((turns, free_ms)), Lane::Compute | Lane::Singles) = (&mut self.checks, lane) {
            if turns.is_empty() {
                *free_ms = uptime_ms;
            }
            return match turns.iter_mut().find(|(own, _)| *own == lane) {
                Some((_, waiting)) => waiting.push_back(job),
                None => turns.push_back((lane, [job].into())),
            };
        }
        if let Some(held) = self.held_writes.as_mut().filter(|_| lane == Lane::Log) {
            return held.push_back(job);
        }
        match self.held_reads.as_mut().filter(|_| lane == Lane::Read) {
            Some(held) => held.push(job),
            None => self.jobs.push_back(job),
        }
    }
}

pub(crate) struct Node {
    pub(crate) ledger: Ledger,
    replica: ReplicaConfig,
    rulebook: Rulebook,
    disk: Arc<MemoryDisk>,
    pub(crate) host: MemoryHost,
    /// What its network file says from its next start on.
    pub(crate) round_ms: u64,
    machine: Machine,
}

impl Node {
    pub(crate) fn found(network: &Arc<Network>, name: Name) -> Self {
        Self::found_with(network, name, Rulebook::standard(), Format::newest().number)
    }

    pub(crate) fn found_with(network: &Arc<Network>, name: Name, rulebook: Rulebook, format: u16) -> Self {
        let replica = ReplicaConfig::tiny(NodeId { group: name, number: 0 }, vec![0], network.name);
        let (disk, mut host) = (Arc::new(MemoryDisk::new()), MemoryHost::new(START_MS));
        host.format = format;
        sb_replica::found(&*disk, &replica).unwrap();
        let ledger = start((network, 0), &replica, &rulebook, &disk, &mut host);
        let mut node =
            Self { ledger, replica, rulebook, disk, host, round_ms: 0, machine: Machine::default() };
        node.collect();
        node
    }

    /// Takes what the ledger has just given its host.
    fn collect(&mut self) {
        let Self { host, machine, .. } = self;
        host.sent.drain(..).for_each(|Sent { to, bytes, .. }| machine.hear(to, &bytes));
        host.jobs.drain(..).for_each(|(lane, job)| machine.queue(lane, job, host.now_ms));
    }

    pub(crate) fn lose_power(&mut self, network: &Arc<Network>) {
        self.disk.power_loss(&mut || self.host.random());
        self.ledger =
            start((network, self.round_ms), &self.replica, &self.rulebook, &self.disk, &mut self.host);
        self.collect();
    }

    pub(crate) fn set_clock_back(&mut self, by_ms: u64) {
        self.move_clock(-(by_ms as i64));
    }

    pub(crate) fn move_clock(&mut self, by_ms: i64) {
        self.host.skew_ms += by_ms;
    }

    pub(crate) fn receive(&mut self, from: NodeId, message: &Message) {
        self.receive_bytes(from, wire::encode(message));
        self.run_at(self.host.now_ms);
    }

    pub(crate) fn receive_bytes(&mut self, from: NodeId, bytes: Vec<u8>) {
        self.ledger.receive(&mut self.host, from, Channel::Service, bytes.into());
        self.collect();
    }

    /// Takes `messages` in one turn, so that none is applied before the last has come.
    pub(crate) fn receive_at_once(&mut self, from: NodeId, messages: impl Iterator<Item = Message>) {
        for message in messages {
            self.receive_bytes(from, wire::encode(&message));
        }
        self.run_at(self.host.now_ms);
    }

    /// Does all that is due at `uptime_ms`. Jobs take no time.
    pub(crate) fn run_at(&mut self, uptime_ms: u64) {
        self.try_run_at(uptime_ms).unwrap();
    }

    pub(crate) fn try_run_at(&mut self, uptime_ms: u64) -> Result<(), Fatal> {
        self.host.now_ms = uptime_ms;
        while let Some((turns, free_ms)) = &mut self.machine.checks
            && let Some((lane, mut waiting)) = turns.pop_front_if(|_| *free_ms + CHECK_MS <= uptime_ms)
        {
            *free_ms += CHECK_MS;
            self.machine.jobs.extend(waiting.pop_front());
            turns.extend((!waiting.is_empty()).then_some((lane, waiting)));
        }
        while let Some((witness, oath)) = self.machine.oaths.pop_front() {
            self.receive_bytes(witness, wire::encode(&Message::WitnessMessage(oath)));
        }
        while let Some((gateway, piece)) = self.machine.receipts.pop_front() {
            self.receive_bytes(gateway, wire::encode(&Message::Received { piece, is_wanted: true }));
        }
        self.ledger.advance(&mut self.host)?;
        self.collect();
        while let Some(job) = self.machine.jobs.pop_front() {
            self.ledger.complete(&mut self.host, job())?;
            self.ledger.advance(&mut self.host)?;
            self.collect();
        }
        Ok(())
    }

    pub(crate) fn check_on_one_core(&mut self) {
        self.machine.checks = Some(Default::default());
    }

    /// Keeps that core from its checks until so long from now.
    pub(crate) fn stall_checks(&mut self, for_ms: u64) {
        self.machine.checks.as_mut().expect("it checks on one core").1 = self.host.now_ms + for_ms;
    }

    pub(crate) fn singles_jobs(&self) -> usize {
        self.machine.singles_jobs
    }

    pub(crate) fn hold_reads(&mut self) {
        self.machine.held_reads = Some(Vec::new());
    }

    pub(crate) fn release_reads(&mut self) {
        self.machine.jobs.extend(self.machine.held_reads.take().into_iter().flatten());
    }

    /// From now on, a write of the log ends only by [`Self::finish_write`].
    pub(crate) fn hold_writes(&mut self) {
        self.machine.held_writes = Some(VecDeque::new());
    }

    pub(crate) fn finish_write(&mut self) {
        self.machine.jobs.extend(self.machine.held_writes.as_mut().and_then(VecDeque::pop_front));
        self.run_at(self.host.now_ms);
    }

    pub(crate) fn notices_stamped(&self) -> u64 {
        self.machine.notices_stamped
    }

    pub(crate) fn answer(&self, serial: u64) -> Option<Response> {
        self.machine.answers.get(&serial).cloned()
    }
}

fn start(
    (network, round_ms): (&Arc<Network>, u64),
    replica: &ReplicaConfig,
    rulebook: &Rulebook,
    disk: &Arc<MemoryDisk>,
    host: &mut MemoryHost,
) -> Ledger {
    let file = Configuration::with_archives(network.clone(), Default::default());
    let config = LedgerConfig {
        replica: replica.clone(),
        file: file.with_format(host.format).with_round_ms(round_ms),
        seal_check: SealCheck::accept_all(),
        key: key_of(replica.id.group),
        rulebook: rulebook.clone(),
        engine: None,
        policy: Box::new(StandardPolicy::default()),
        genesis: Box::new(|| Ok(genesis())),
    };
    sb_ledger::start(config, disk.clone(), host).unwrap()
}
