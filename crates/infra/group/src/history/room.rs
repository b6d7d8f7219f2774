//! A group that is about to lose most of its replicas, or of its archives, to full disks refuses new bundles instead.
//!
//! A node stops at its first failed write, and a group that has stopped cannot commit the change that would make room.
//! A ledger needs no archives for its singles, so it refuses those only for its own disks.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::NodeId;
use sb_replica::Replica;

use super::{HistoryMessage, mover::tell_leader};
use crate::{GroupMachine, RoleState};

/// A node that has said that it is short of room counts as short for this long.
const BELIEVED_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Room {
    /// The nodes that are short of room, each with the uptime at which it last said so.
    short: BTreeMap<NodeId, u64>,
    /// `None` unless this replica leads, and too few have room.
    pub(crate) lack: Option<Lack>,
}

/// Whose disks are nearly full.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lack {
    OfReplicas,
    OnlyOfArchives,
}

impl Room {
    pub(crate) fn hear_short(&mut self, node: NodeId, now_ms: u64) {
        self.short.insert(node, now_ms);
    }

    pub(crate) fn advance(&mut self, host: &mut dyn Host, replica: &Replica<GroupMachine<impl RoleState>>) {
        let (me, is_short) = (replica.id(), host.is_short_of_room());
        if !is_short && self.short.is_empty() {
            return self.lack = None;
        }
        let now_ms = host.uptime_ms();
        if is_short
            && self
                .short
                .get(&me)
                .is_none_or(|told_ms| now_ms >= told_ms + HistoryMessage::SHORT_OF_ROOM_EVERY_MS)
        {
            self.hear_short(me, now_ms);
            tell_leader(host, replica, HistoryMessage::ShortOfRoom);
        }
        self.short.retain(|_, heard_ms| now_ms < *heard_ms + BELIEVED_MS);
        let network =
            replica.machine().and_then(|(machine, _)| Some(&machine.configuration.as_ref()?.network));
        let members = network.and_then(|it| it.members(me.group)).unwrap_or_default();
        let healthy = replica.healthy_peers();
        let has_room = |&&number: &&u16| {
            (number == me.number || healthy.contains(&number))
                && !self.short.contains_key(&NodeId { number, ..me })
        };
        let (short, others): (Vec<_>, Vec<_>) =
            replica.archive_nodes().partition(|it| self.short.contains_key(it));
        let lack = if 2 * members.iter().filter(has_room).count() <= members.len() {
            Some(Lack::OfReplicas)
        } else {
            (short.len() > others.len()).then_some(Lack::OnlyOfArchives)
        };
        self.lack = lack.filter(|_| replica.is_leading());
    }
}
