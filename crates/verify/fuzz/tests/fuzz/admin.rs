//! What the operator sends to a node's admin port, and what a live network makes of it.

use rand::Rng;
use sb_builder::Builder;
use sb_gateway::Gateway;
use sb_ledger::Ledger;
use sb_node::{
    Announcement, NetworkFile, Peers, Strike, Switches,
    admin::{Operation, Request},
};
use sb_protocol::{BuilderInfo, LedgerInfo, Name, NodeId};
use serde_json::{Value, json};

use crate::{
    config, fuzzer,
    roles::{self, Deployment, GATEWAY},
    world::{START_S, World},
};

const ROUNDS: u8 = 5;
const REQUESTS_PER_ROUND: usize = 100;

/// One of each but an override, and for `file` the next revision: as it is, with a ledger more, and with a builder group more.
fn samples(file: &NetworkFile) -> Vec<Value> {
    let mut next = file.network.clone();
    (next.revision, next.retention_s) = (next.revision.saturating_add(1), Some(3));
    let (mut with_ledger, mut with_builder) = (next.clone(), next.clone());
    with_ledger.ledgers.push(LedgerInfo { name: Name::new("payments-1"), ..next.ledgers[0].clone() });
    let (name, from_expiry_s) = (Name::new("builder-1"), START_S + 30);
    with_builder.builders.push(BuilderInfo { name, from_expiry_s, ..next.builders[0].clone() });
    let announcement = Some(Announcement { notice_s: 8 });
    let switches = Switches { cut_to: Peers::Only([GATEWAY].into()), ..Switches::default() };
    let requests = [
        Request::Status,
        Request::Reload,
        Request::Exit,
        Request::Publish(config::file_of(next)),
        Request::Publish(config::file_of(with_ledger)),
        Request::Publish(config::file_of(with_builder.clone())),
        Request::Publish(NetworkFile { announcement, ..config::file_of(with_builder) }),
        Request::Operate(Operation::AddMember(3)),
        Request::Operate(Operation::RemoveMember(2)),
        Request::Operate(Operation::HandOver(Some(1))),
        Request::Switch(switches.clone()),
        Request::Trap { point: "after_seal".into(), strike: Strike::Switch(switches) },
    ];
    requests.iter().map(|request| json!(request)).collect()
}

fn publish(world: &mut World, id: NodeId, file: &NetworkFile) {
    let file = file.configuration_for(id.group);
    world.node::<Ledger>(id).into_iter().for_each(|(ledger, _)| ledger.configure(file.clone()));
    world.node::<Builder>(id).into_iter().for_each(|(builder, _)| builder.configure(file.clone()));
    world.node::<Gateway>(id).into_iter().for_each(|(gateway, _)| gateway.set_network(file.network.clone()));
}

fn operate(world: &mut World, id: NodeId, operation: Operation) {
    world.node::<Ledger>(id).map(|(ledger, host)| ledger.operate(host, operation));
    world.node::<Builder>(id).map(|(builder, host)| builder.operate(host, operation));
}

/// Each goes to one node, so that nodes come to differ on what the network is. Those that only a
/// real machine can carry out are just decoded.
#[test]
fn operators_requests() {
    fuzzer::episodes(|fuzzer| {
        let mut deployment = Deployment::new(fuzzer.random.random(), 3);
        let first = config::file_of(roles::network(3));
        let mut nodes: Vec<_> = first.members().into_iter().map(|id| (id, first.clone())).collect();
        for round in 0..ROUNDS {
            for _ in 0..REQUESTS_PER_ROUND {
                let place = fuzzer.below(nodes.len());
                let ((id, file), world) = (&mut nodes[place], &mut deployment.world);
                let sample = fuzzer.pick(&samples(file)).clone();
                let request = serde_json::from_slice(&fuzzer.json(&sample));
                fuzzer.count(request.is_ok());
                match request {
                    Ok(Request::Publish(next)) if file.allows(&next).is_ok() => {
                        publish(world, *id, &next);
                        *file = next;
                    }
                    Ok(Request::Operate(operation)) => operate(world, *id, operation),
                    _ => {}
                }
                world.advance(*id);
            }
            deployment.round(&roles::calls(round), |_, _| {});
        }
    });
}
