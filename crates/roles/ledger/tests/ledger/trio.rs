//! A ledger of three replicas, on a network with no delay. Replica 0 leads first.

use std::{mem, sync::Arc};

use sb_execution::Rulebook;
use sb_group::{Configuration, Message, Request, SealCheck, ServerStatus, WitnessMessage};
use sb_host::{Channel, Lane, MemoryDisk, MemoryHost, Process, Sent};
use sb_ledger::{Ledger, LedgerConfig, StandardPolicy};
use sb_protocol::{Bundle, BundleId, Network, NodeId, Salt, SignedBundle, Step, format::Format, wire};
use sb_replica::ReplicaConfig;

use crate::cast::*;

pub(crate) struct Trio {
    nodes: [(Ledger, MemoryHost); 3],
    /// Whether the checks of signatures on replica 0 never end, so that it goes by its followers'.
    pub(crate) are_first_checks_stuck: bool,
}

fn replica(number: u16) -> NodeId {
    NodeId { group: CASH, number }
}

impl Trio {
    /// Founds it in this `format`, with a `change` to the config of the replica with each number.
    pub(crate) fn start(format: u16, change: impl Fn(u16, &mut LedgerConfig)) -> Self {
        Self::start_on(network(), (format, 0), change)
    }

    /// The same in the newest format, with one builder group and with rounds, so that singles run as they are saved.
    pub(crate) fn start_with_rounds(change: impl Fn(u16, &mut LedgerConfig)) -> Self {
        let mut network = network();
        network.builders.truncate(1);
        Self::start_on(network, (Format::newest().number, 40), change)
    }

    fn start_on(
        mut network: Network,
        (format, round_ms): (u16, u64),
        change: impl Fn(u16, &mut LedgerConfig),
    ) -> Self {
        network.ledgers[0].members = vec![0, 1, 2];
        let file = Configuration::from(Arc::new(network)).with_format(format).with_round_ms(round_ms);
        let nodes = [0, 1, 2].map(|number| {
            let mut config = LedgerConfig {
                replica: ReplicaConfig::tiny(replica(number), vec![0, 1, 2], NETWORK),
                file: file.clone(),
                seal_check: SealCheck::accept_all(),
                key: key_of(CASH),
                rulebook: Rulebook::standard(),
                engine: None,
                policy: Box::new(StandardPolicy::default()),
                genesis: Box::new(|| Ok(genesis())),
            };
            change(number, &mut config);
            let (disk, mut machine) = (Arc::new(MemoryDisk::new()), MemoryHost::new(START_MS));
            machine.format = format;
            sb_replica::found(&*disk, &config.replica).unwrap();
            (sb_ledger::start(config, disk, &mut machine).unwrap(), machine)
        });
        Self { nodes, are_first_checks_stuck: false }
    }

    /// Lets one replica use the vector code, if the processor can run it.
    pub(crate) fn with_vector_code_on(mut self, number: usize) -> Self {
        self.nodes[number].1.signature_code = sb_protocol::SignatureCode::new(true);
        self
    }

    pub(crate) fn status(&self, number: u16) -> ServerStatus {
        self.nodes[usize::from(number)].0.status()
    }

    fn deliver(&mut self, from: NodeId, to: u16, channel: Channel, bytes: Vec<u8>) {
        let (ledger, machine) = &mut self.nodes[usize::from(to)];
        ledger.receive(machine, from, channel, bytes.into());
    }

    /// Runs the ledger for 5 s. Each millisecond, every replica gets what `speak` makes of the uptime and of all that has
    /// been heard from each so far, which this returns. A [`Message`] between replicas arrives as `pass_on` gives it.
    pub(crate) fn run(
        &mut self,
        mut speak: impl FnMut(u64, &[(u16, Message)]) -> Vec<(NodeId, Message)>,
        mut pass_on: impl FnMut(Message) -> Option<Message>,
    ) -> Vec<(u16, Message)> {
        let mut heard = Vec::new();
        for uptime_ms in 0..5000 {
            let spoken = speak(uptime_ms, &heard);
            for number in 0..3 {
                let (ledger, machine) = &mut self.nodes[usize::from(number)];
                machine.now_ms = uptime_ms;
                for (from, message) in &spoken {
                    ledger.receive(machine, *from, Channel::Service, wire::encode(message).into());
                }
                mem::take(&mut machine.jobs)
                    .into_iter()
                    .filter(|(lane, _)| {
                        !(self.are_first_checks_stuck && number == 0 && *lane == Lane::Singles)
                    })
                    .for_each(|(_, job)| ledger.complete(machine, job()).unwrap());
                ledger.advance(machine).unwrap();
                for Sent { to, channel, bytes } in mem::take(&mut machine.sent) {
                    if to.group == CASH && channel == Channel::Replication {
                        self.deliver(replica(number), to.number, channel, bytes.into());
                        continue;
                    }
                    match wire::decode(&bytes).unwrap() {
                        message if to.group == CASH => pass_on(message).into_iter().for_each(|it| {
                            self.deliver(replica(number), to.number, channel, wire::encode(&it))
                        }),
                        Message::WitnessMessage(WitnessMessage::Ask { nonce: Some(nonce), .. }) => {
                            let oath = WitnessMessage::Answer { nonce, held: None, has_been_led: true };
                            self.deliver(to, number, channel, wire::encode(&Message::WitnessMessage(oath)));
                        }
                        message => heard.push((number, message)),
                    }
                }
            }
        }
        heard
    }
}

pub(crate) fn call(serial: u64, request: Request) -> Message {
    Message::Call { serial, request: request.into(), mark: None, shown: Vec::new() }
}

pub(crate) fn bundle_of(steps: Vec<Step>) -> (BundleId, SignedBundle) {
    let expires_at = (START_MS / 1000) as u32 + 20;
    let bundle = Bundle { network: NETWORK, steps, expires_at, salt: Salt::default() };
    (bundle.id(&network()).unwrap(), ALICE.sign(bundle))
}
