//! Between distant nodes a new connection takes two round trips, which a failover has no time for. So there, every
//! replica keeps the connections open that it would need as leader.

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};

use crate::rpc::early_calls::callers;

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
