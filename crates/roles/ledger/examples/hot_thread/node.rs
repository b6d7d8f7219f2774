//! The ledger's process, on a disk in memory and a clock that stands still while it works.

use std::{collections::BTreeMap, mem, sync::Arc};

use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use sb_execution::Rulebook;
use sb_group::{Configuration, Message, Request, Response, SealCheck, WitnessMessage};
use sb_host::{Bytes, Channel, Done, Host, Job, Lane, MemoryDisk, MemoryHost, Process, Sent};
use sb_ledger::{Ledger, LedgerConfig, StandardPolicy};
use sb_protocol::{Genesis, Network, NodeId, SignatureCode, Status, format::Format, wire};
use sb_replica::ReplicaConfig;

use crate::load::{CASH, SLOT_MS, key_of};

const START_MS: u64 = 1_800_000_000_000;

pub(crate) struct Node {
    ledger: Ledger,
    machine: MemoryHost,
    serial: u64,
    /// What gateways have been told of their singles.
    pub(crate) outcomes: Vec<Status>,
    /// The thread's processor time, by step.
    pub(crate) spent_ns: BTreeMap<&'static str, u64>,
    /// That of its longest turn, for which a round may have to wait.
    pub(crate) longest_ns: BTreeMap<&'static str, u64>,
}

impl Node {
    /// A leader, one tick before a slot begins.
    pub(crate) fn found(network: &Arc<Network>, genesis: Genesis) -> Self {
        let replica = ReplicaConfig::new(NodeId { group: CASH, number: 0 }, vec![0], network.name);
        let (disk, mut machine) = (Arc::new(MemoryDisk::new()), MemoryHost::new(START_MS));
        // The checks are not measured, so they may as well be quick.
        machine.signature_code = SignatureCode::new(true);
        machine.format = Format::newest().number;
        sb_replica::found(&*disk, &replica).expect("a disk in memory");
        let config = LedgerConfig {
            replica,
            file: Configuration::from(network.clone())
                .with_format(Format::newest().number)
                .with_round_ms(crate::ROUND_MS),
            seal_check: SealCheck::accept_all(),
            key: key_of(CASH),
            rulebook: Rulebook::standard(),
            engine: None,
            policy: Box::new(StandardPolicy::default()),
            genesis: Box::new(move || Ok(genesis.clone())),
        };
        let ledger = sb_ledger::start(config, disk, &mut machine).expect("it starts");
        let mut node = Self {
            ledger,
            machine,
            serial: 0,
            outcomes: Vec::new(),
            spent_ns: BTreeMap::new(),
            longest_ns: BTreeMap::new(),
        };
        (0..3 * SLOT_MS / crate::TICK_MS - 1).for_each(|_| node.wait("start", crate::TICK_MS));
        assert!(node.ledger.is_leading());
        node
    }

    pub(crate) fn slot(&self) -> u64 {
        self.machine.wall_ms() / SLOT_MS
    }

    pub(crate) fn wait(&mut self, step: &'static str, duration_ms: u64) {
        self.machine.now_ms += duration_ms;
        self.work(step, None);
    }

    /// Returns the answer, if that comes at once.
    pub(crate) fn send(&mut self, step: &'static str, from: NodeId, request: Request) -> Option<Response> {
        self.serial += 1;
        let call =
            Message::Call { serial: self.serial, request: request.into(), mark: None, shown: Vec::new() };
        self.work(step, Some((from, wire::encode(&call).into())))
    }

    pub(crate) fn ask(&mut self, step: &'static str, from: NodeId, request: Request) -> Response {
        self.send(step, from, request).expect("an answer")
    }

    fn work(&mut self, step: &'static str, mut message: Option<(NodeId, Bytes)>) -> Option<Response> {
        let mut done = Vec::new();
        loop {
            let before_ns = thread_ns();
            let wake_ms = turn(&mut self.ledger, &mut self.machine, message.take(), done);
            let (took_ns, longest_ns) = (thread_ns() - before_ns, self.longest_ns.entry(step).or_default());
            *longest_ns = took_ns.max(*longest_ns);
            *self.spent_ns.entry(step).or_default() += took_ns;
            if self.machine.jobs.is_empty() && wake_ms > self.machine.now_ms {
                break;
            }
            let run = |(lane, jobs): (Lane, Vec<Job>)| -> Vec<Done> {
                let in_a_row = if matches!(lane, Lane::Log | Lane::Store) { jobs.len() } else { 1 };
                jobs.into_par_iter().with_min_len(in_a_row).map(|job| job()).collect()
            };
            let mut lanes = BTreeMap::<Lane, Vec<Job>>::new();
            self.machine.jobs.drain(..).for_each(|(lane, job)| lanes.entry(lane).or_default().push(job));
            done = rayon::scope(|_| lanes.into_par_iter().flat_map(run).collect());
        }
        let mut answer = None;
        for Sent { to, bytes, .. } in mem::take(&mut self.machine.sent) {
            match wire::decode(&bytes) {
                Ok(Message::Notice { outcomes, .. }) => self.outcomes.extend(outcomes.iter().map(|it| it.1)),
                Ok(Message::Answer { response: Response::SavedAndRan { verdicts: saved, .. }, .. }) => {
                    self.outcomes.extend(saved.iter().flatten().map(|it| it.1).filter(|it| it.is_final()));
                }
                Ok(Message::Answer { serial, response, .. }) if serial == self.serial => {
                    answer = Some(response)
                }
                // A replica serves only once a witness has said that its group has lost nothing.
                Ok(Message::WitnessMessage(WitnessMessage::Ask { nonce: Some(nonce), .. })) => {
                    let oath = WitnessMessage::Answer { nonce, held: None, has_been_led: true };
                    self.work(step, Some((to, wire::encode(&Message::WitnessMessage(oath)).into())));
                }
                _ => {}
            }
        }
        answer
    }
}

/// All that is measured. It is not inlined, so that a profile can be cut down to it.
#[inline(never)]
fn turn(
    ledger: &mut Ledger,
    machine: &mut MemoryHost,
    message: Option<(NodeId, Bytes)>,
    done: Vec<Done>,
) -> u64 {
    if let Some((from, message)) = message {
        ledger.receive(machine, from, Channel::Service, message);
    }
    done.into_iter().for_each(|done| ledger.complete(machine, done).expect("a disk in memory"));
    ledger.advance(machine).expect("a disk in memory")
}

fn thread_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
