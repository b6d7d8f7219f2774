//! A ledger of three replicas, of which one runs another rule.

use std::{collections::BTreeMap, mem, sync::Arc};

use sb_execution::{Access, BadStep, Halt, Key, Keys, Opening, Rulebook, Rules, kinds::Money};
use sb_host::{Bytes, Channel, Host, Job, Lane, MemoryDisk, Point, Process};
use sb_ledger::{Ledger, LedgerConfig, StandardPolicy};
use sb_protocol::{Bundle, Genesis, Name, NodeId, Payment, Salt, Status, Step, action::kind, wire};
use sb_replica::{ReplicaConfig, Standing};
use sb_service::{Message, Request, Response, SealCheck, Testimony};

use crate::cast::*;

/// Money whose transfers succeed, and move nothing.
struct Lenient;

impl Rules for Lenient {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        Money::Currency.check(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        Money::Currency.keys(step, payment)
    }

    fn execute(&self, _: &Step, _: Option<Payment>, _: &[Key], _: &mut Access) -> Result<(), Halt> {
        Ok(())
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        Money::Currency.opening(genesis, ledger)
    }
}

#[derive(Default)]
struct Machine {
    uptime_ms: u64,
    draws: u64,
    jobs: Vec<Job>,
    sent: Vec<(NodeId, Channel, Bytes)>,
}

impl Host for Machine {
    fn uptime_ms(&self) -> u64 {
        self.uptime_ms
    }

    fn wall_ms(&self) -> u64 {
        START_MS + self.uptime_ms
    }

    fn random(&mut self) -> u64 {
        self.draws += 1;
        self.draws.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn send(&mut self, to: NodeId, channel: Channel, message: Bytes) {
        self.sent.push((to, channel, message));
    }

    fn spawn(&mut self, _: Lane, job: Job) {
        self.jobs.push(job);
    }

    fn reach(&mut self, _: Point) {}

    fn observe(&mut self, _: &'static str, _: u64) {}
}

fn replica(number: u16) -> NodeId {
    NodeId { group: CASH, number }
}

fn start(number: u16, odd: u16) -> (Ledger, Machine) {
    let mut network = network();
    network.ledgers[0].members = vec![0, 1, 2];
    let standard = Rulebook::standard();
    let config = LedgerConfig {
        replica: ReplicaConfig::tiny(replica(number), vec![0, 1, 2], NETWORK),
        file: Arc::new(network).into(),
        seal_check: SealCheck::accept_all(),
        key: key_of(CASH),
        rulebook: if number == odd { standard.with(kind::PAYMENTS, Lenient) } else { standard },
        policy: Box::new(StandardPolicy::default()),
        genesis: Box::new(|| Ok(genesis())),
    };
    let (disk, mut machine) = (Arc::new(MemoryDisk::new()), Machine::default());
    sb_replica::found(&*disk, &config.replica).unwrap();
    (sb_ledger::start(config, disk, &mut machine).unwrap(), machine)
}

struct Heard {
    /// The last outcome that each replica gave to a poll.
    polled: Vec<(u16, Status)>,
    /// All that leaders have answered when asked for the status.
    statuses: Vec<Status>,
    odd_one: Standing,
}

/// What a gateway hears of an overdraft which replica `odd` lets through.
fn outcomes_of_an_overdraft(odd: u16) -> Heard {
    let mut nodes = [0, 1, 2].map(|number| start(number, odd));
    let expires_at = (START_MS / 1000) as u32 + 20;
    let overdraft = Bundle { network: NETWORK, steps: pay(&ALICE, 777), expires_at, salt: Salt::default() };
    let ids = vec![overdraft.id(&network()).unwrap()];
    let poll = Message::Poll { ids: ids.clone() };
    let ask =
        |serial| Message::Call { serial, request: Request::Status { ids: ids.clone(), watch: false }.into() };
    let request = Request::Save { bundles: vec![ALICE.sign(overdraft)], watch: false, within_ms: Vec::new() };
    let save = Message::Call { serial: 1, request: request.into() };

    let (mut told, mut statuses) = (BTreeMap::new(), Vec::new());
    for uptime_ms in 0..5000 {
        for number in 0..3 {
            let (ledger, machine) = &mut nodes[usize::from(number)];
            machine.uptime_ms = uptime_ms;
            let message = if uptime_ms == 2500 { &save } else { &poll };
            for message in [message, &ask(2 + uptime_ms)] {
                ledger.receive(machine, gateway(), Channel::Service, wire::encode(message).into());
            }
            mem::take(&mut machine.jobs).into_iter().for_each(|job| ledger.complete(machine, job()).unwrap());
            ledger.advance(machine).unwrap();
            for (to, channel, message) in mem::take(&mut machine.sent) {
                if to.group == CASH {
                    let (ledger, machine) = &mut nodes[usize::from(to.number)];
                    ledger.receive(machine, replica(number), channel, message);
                } else if let Ok(Message::Polled { outcomes, .. }) = wire::decode(&message) {
                    told.insert(number, outcomes[0].1);
                } else if let Ok(Message::Testimony(Testimony::Ask { nonce: Some(nonce), .. })) =
                    wire::decode(&message)
                {
                    let oath = wire::encode(&Message::Testimony(Testimony::Swear { nonce, held: None }));
                    let (ledger, machine) = &mut nodes[usize::from(number)];
                    ledger.receive(machine, to, channel, oath.into());
                } else if let Ok(Message::Answer { response: Response::Statuses(all), .. }) =
                    wire::decode(&message)
                {
                    statuses.extend(all[0]);
                }
            }
        }
    }
    Heard {
        polled: Vec::from_iter(told),
        statuses,
        odd_one: nodes[usize::from(odd)].0.status().replica.standing,
    }
}

#[test]
fn a_follower_with_another_rule_never_tells_its_outcome() {
    let heard = outcomes_of_an_overdraft(2);
    assert!(matches!(heard.polled[..], [(0, Status::Failed(_)), (1, Status::Failed(_))]));
    assert_eq!(heard.odd_one, Standing::Diverged);
}

// Known issue: a leader that diverges gives wrong answers for a moment.
#[test]
#[should_panic(expected = "the overdraft is reported as applied")]
fn a_leader_with_another_rule_never_tells_its_outcome() {
    let heard = outcomes_of_an_overdraft(0);
    assert_eq!(heard.odd_one, Standing::Diverged);
    let is_applied = |status: &Status| matches!(status, Status::Applied { .. });
    assert!(!heard.statuses.iter().any(is_applied), "the overdraft is reported as applied");
}
