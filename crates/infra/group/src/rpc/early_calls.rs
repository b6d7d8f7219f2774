//! From winning an election to leading, which takes a commit.
//!
//! Callers need a round trip to hear of a new leader and to send it their calls again. The winner tells
//! them at once, so that the two round trips overlap, and keeps their calls until it can serve them.

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Machine, Replica};

use crate::{Message, Pulse, Route, rpc::responder::Responder};

/// The most calls that are kept. Callers send the rest again, once a pong shows them forgotten.
const MAX_CALLS: usize = 1024;

pub(crate) struct EarlyCalls {
    pub(crate) term: u64,
    pub(crate) responder: Responder,
    pub(crate) calls: Vec<(Route, Message)>,
}

impl EarlyCalls {
    /// Tells the callers of its group that `replica` has won its term.
    pub(crate) fn open<M: Machine>(
        host: &mut dyn Host,
        network: &Network,
        replica: &Replica<M>,
        pulse: &Pulse,
    ) -> Self {
        let (group, term) = (replica.id().group, replica.term());
        let responder = Responder::new(host, replica.generation());
        for caller in callers(network, group) {
            // No majority has confirmed this state yet, so a builder must not take any block for settled.
            let height = if caller.peer.is_gateway() { pulse.height } else { 0 };
            responder.pong(host, &caller, Vec::new(), (term, false), Pulse { height, ..pulse.clone() });
        }
        Self { term, responder, calls: Vec::new() }
    }

    pub(crate) fn keep(&mut self, route: Route, message: Message) {
        if matches!(message, Message::Call { .. }) && self.calls.len() < MAX_CALLS {
            self.calls.push((route, message));
        }
    }
}

/// Every node that may call `group`.
pub(crate) fn callers(network: &Network, group: Name) -> impl Iterator<Item = Route> {
    let builders = network.builders.iter().filter(move |_| network.ledger(group).is_some());
    let builders = builders.flat_map(|it| it.members.iter().map(|&number| NodeId { group: it.name, number }));
    network.gateways.iter().copied().map(NodeId::gateway).chain(builders).map(Route::direct)
}
