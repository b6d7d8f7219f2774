//! The way between a caller and a leader, which may lead through their followers.
//!
//! A leader that its group still hears keeps the lead, whoever else it is cut off from. So a follower
//! passes a caller's search on to its leader, and a builder's leader also searches through a follower
//! of its own. The pong comes back the same way, and the caller keeps to that way until a shorter one
//! answers. Relays remember nothing: each message carries its route.

use sb_host::{Bytes, Channel, Encode, Host, Interest};
use sb_protocol::{Name, Network, NodeId, wire};
use smallvec::SmallVec;

use crate::Message;

/// One follower at each end.
pub(super) const MAX_RELAYS: usize = 2;

/// A node of another group, and how to reach it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    /// The node at the far end.
    pub peer: NodeId,
    /// Nearest first.
    relays: SmallVec<[NodeId; MAX_RELAYS]>,
}

impl Route {
    /// Straight to `peer`.
    pub fn direct(peer: NodeId) -> Self {
        Self { peer, relays: SmallVec::new() }
    }

    pub(crate) fn through(relay: NodeId, peer: NodeId) -> Self {
        Self { peer, relays: [relay].into_iter().collect() }
    }

    pub(crate) fn relays(&self) -> usize {
        self.relays.len()
    }

    /// How long it takes there and back, among nodes that are `delay_ms` apart.
    pub(crate) fn round_trip_ms(&self, delay_ms: u64) -> u64 {
        2 * delay_ms * (1 + self.relays() as u64)
    }

    pub(crate) fn nearest_relay(&self) -> Option<NodeId> {
        self.relays.first().copied()
    }

    /// The node to which a message goes first.
    pub(crate) fn first_hop(&self) -> NodeId {
        self.nearest_relay().unwrap_or(self.peer)
    }

    /// Whether `network` lists every node on it.
    pub(crate) fn lies_in(&self, network: &Network) -> bool {
        self.relays.iter().chain([&self.peer]).all(|&node| network.has_node(node))
    }

    /// Sends `message` to the peer, by the same way back.
    pub fn send(&self, host: &mut dyn Host, message: &Message) {
        host.send(self.first_hop(), Channel::Service, self.encode(message));
    }

    fn encode(&self, message: &Message) -> Bytes {
        let message = wire::encode(message).into();
        let Some((_, others)) = self.relays.split_first() else { return message };
        let ahead = others.iter().copied().chain([self.peer]).collect();
        wire::encode(&Message::Relayed { behind: Vec::new(), ahead, message }).into()
    }

    fn encoder(&self, message: Message) -> Encode {
        let route = self.clone();
        Box::new(move || route.encode(&message))
    }

    /// The same for a `message` that may be long, and so is left to the host to encode.
    pub(crate) fn hand_over(&self, host: &mut dyn Host, message: Message) {
        host.encode_and_send(self.first_hop(), Channel::Service, self.encoder(message));
    }

    /// The same, for as long as this `interest` lasts.
    pub(crate) fn send_while(&self, host: &mut dyn Host, interest: &Interest, message: Message) {
        host.send_while(interest, self.first_hop(), Channel::Service, self.encoder(message));
    }

    /// Takes a `message` that a node of `group` has had `from` another. If it ends here, returns it
    /// with the way back to its origin. If it is for someone else, passes it on.
    pub fn receive(
        host: &mut dyn Host,
        network: &Network,
        group: Name,
        from: NodeId,
        message: Message,
    ) -> Option<(Self, Message)> {
        let Message::Relayed { mut behind, mut ahead, message } = message else {
            return Some((Self::direct(from), message));
        };
        // Only a replica of the origin's group, or of this one, is believed about the origin.
        let origin = behind.first().copied().unwrap_or(from);
        let is_believed =
            behind.is_empty() || !from.is_gateway() && [origin.group, group].contains(&from.group);
        if !is_believed || behind.len() + ahead.len() > MAX_RELAYS {
            return None;
        }
        // Whatever is sent to a node, or remembered of it, takes memory, so none may be made up.
        if !behind.iter().chain(&ahead).all(|&node| network.has_node(node)) {
            return None;
        }
        behind.push(from);
        if ahead.is_empty() {
            let relays = behind[1..].iter().rev().copied().collect();
            return Some((Self { peer: origin, relays }, Message::decode(&message, origin).ok()?));
        }
        let next = ahead.remove(0);
        if group != NodeId::GATEWAYS && [origin.group, next.group].contains(&group) {
            Message::Relayed { behind, ahead, message }.send(host, next);
        }
        None
    }

    /// Passes a `message` that came this way on to the `leader` of this node's group, unless another
    /// follower has done so already.
    pub(crate) fn refer(&self, host: &mut dyn Host, leader: NodeId, message: &Message) {
        let behind: Vec<_> = [self.peer].into_iter().chain(self.relays.iter().rev().copied()).collect();
        if behind.iter().all(|node| node.group != leader.group) {
            Message::Relayed { behind, ahead: Vec::new(), message: wire::encode(message).into() }
                .send(host, leader);
        }
    }
}
