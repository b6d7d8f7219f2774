//! The witnesses with which a leader is in touch directly, both ways, as their pings and pongs show.
//!
//! Marks and times go to any other witness by every way there is: from each replica, to each replica, and on to its leader.
//! Between two groups of five that is 45 messages in place of one. Journal: journal/the-cost-of-size.md.

use std::collections::BTreeMap;

use sb_protocol::{Name, NodeId};

use crate::{Message, Route};

/// A witness is out of touch once two of its pings or pongs are missing.
const IN_TOUCH_MS: u64 = 250;
/// It stays so for this long after any sign of trouble, since a cut may strike again.
const DOUBT_MS: u64 = 1000;

struct Contact {
    /// The gateway, or the group's leader.
    node: NodeId,
    heard_ms: u64,
    doubted_until_ms: u64,
}

/// By gateway, and by group.
#[derive(Default)]
pub(crate) struct Contacts(BTreeMap<NodeId, Contact>);

/// All the replicas of a group are one witness.
pub(crate) fn witness_of(node: NodeId) -> NodeId {
    if node.is_gateway() { node } else { NodeId { number: 0, ..node } }
}

impl Contacts {
    /// Learns from a `message` that the leader has had.
    pub(crate) fn hear(&mut self, route: &Route, message: &Message, now_ms: u64) {
        let (&Message::Ping { is_served: is_well, .. } | &Message::Pong { can_serve: is_well, .. }) = message
        else {
            return;
        };
        let doubted = Contact { node: route.peer, heard_ms: now_ms, doubted_until_ms: now_ms + DOUBT_MS };
        match self.0.get_mut(&witness_of(route.peer)) {
            Some(it) if is_well && route.relays() == 0 && it.node == route.peer => it.heard_ms = now_ms,
            _ => _ = self.0.insert(witness_of(route.peer), doubted),
        }
    }

    /// The one node to tell, if that is enough for the gateway `node`, or for the group of the replica `node`.
    pub(crate) fn stands_for(&self, node: NodeId, now_ms: u64) -> Option<NodeId> {
        let contact = self.0.get(&witness_of(node))?;
        (contact.doubted_until_ms..contact.heard_ms + IN_TOUCH_MS).contains(&now_ms).then_some(contact.node)
    }

    /// Whether no leader of `group` has been heard lately, by any way.
    pub(crate) fn is_silent(&self, group: Name, now_ms: u64) -> bool {
        self.0.get(&NodeId { group, number: 0 }).is_none_or(|it| now_ms >= it.heard_ms + IN_TOUCH_MS)
    }

    pub(crate) fn reaches_leader_of(&self, group: Name, now_ms: u64) -> bool {
        self.stands_for(NodeId { group, number: 0 }, now_ms).is_some()
    }
}
