//! Between distant nodes a new connection takes two round trips, which a failover has no time for. So there, every
//! replica keeps the connections open that it would need as leader.

use std::sync::Arc;

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};

use super::Server;
use crate::{Leader, rpc::early_calls::callers};

/// Among nearer nodes, idle connections would cost more than they save.
const LEAST_DELAY_MS: u64 = 5;
/// It goes round its peers in this time, so that it never dials many at once, nor a dead one often.
const ROUND_MS: u64 = 10_000;
const STEP_MS: u64 = 200;

#[derive(Default)]
pub(super) struct Connections {
    steps: u64,
    step_at_ms: u64,
}

impl Connections {
    pub(super) fn advance(&mut self, host: &mut dyn Host, network: &Network, group: Name, now_ms: u64) {
        if network.delay_ms < LEAST_DELAY_MS || now_ms < self.step_at_ms {
            return;
        }
        (self.steps, self.step_at_ms) = (self.steps + 1, now_ms + STEP_MS);
        let called = network.ledgers.iter().filter(|_| network.builder(group).is_some());
        let called = called.flat_map(|it| it.members.iter().map(|&number| NodeId { group: it.name, number }));
        let peers = callers(network, group).map(|route| route.peer).chain(called);
        let steps_per_round = ROUND_MS / STEP_MS;
        for peer in peers.skip((self.steps % steps_per_round) as usize).step_by(steps_per_round as usize) {
            host.connect(peer);
        }
    }
}

impl<L: Leader> Server<L> {
    /// What a leader decides by, with the delay that this replica has measured.
    pub(super) fn network(&self) -> Option<Arc<Network>> {
        Some(self.distances.network.applied_to(&self.committed()?.network))
    }

    pub(super) fn follow_distances(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if let Some(stated) = self.committed().map(|it| it.network.clone()) {
            self.distances.network.restate(stated);
        }
        let found_ms = || self.lead.as_ref()?.0.role.measured_delay_ms();
        self.distances.review(now_ms, || self.replica.round_trip_ms(), found_ms);
        self.connections.advance(host, self.distances.network.working(), self.group, now_ms);
        if let Some((_, resources)) = &mut self.lead {
            resources.responder.span_ms = self.distances.span_ms();
        }
    }
}
