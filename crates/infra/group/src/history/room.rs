//! A group that is about to lose its majority to full disks refuses new bundles instead.
//!
//! A node stops at its first failed write, and a group that has stopped cannot commit the change that would make room.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_replica::Replica;

use super::{HistoryMessage, mover::tell_leader};
use crate::{GroupMachine, RoleState};

/// A follower that is short of room says so this often...
const TELL_MS: u64 = 500;
/// ...and counts as short for this long.
const BELIEVED_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Room {
    /// The replicas that are short of room, each with the uptime at which it last said so.
    short: BTreeMap<u16, u64>,
    /// Whether this replica leads, and too few have room.
    pub(crate) is_lacking: bool,
}

impl Room {
    pub(crate) fn hear_short(&mut self, number: u16, now_ms: u64) {
        self.short.insert(number, now_ms);
    }

    pub(crate) fn advance(&mut self, host: &mut dyn Host, replica: &Replica<GroupMachine<impl RoleState>>) {
        let (me, is_short) = (replica.id(), host.is_short_of_room());
        if !is_short && self.short.is_empty() {
            return self.is_lacking = false;
        }
        let now_ms = host.uptime_ms();
        if is_short && self.short.get(&me.number).is_none_or(|told_ms| now_ms >= told_ms + TELL_MS) {
            self.hear_short(me.number, now_ms);
            tell_leader(host, replica, HistoryMessage::ShortOfRoom);
        }
        self.short.retain(|_, heard_ms| now_ms < *heard_ms + BELIEVED_MS);
        let network =
            replica.machine().and_then(|(machine, _)| Some(&machine.configuration.as_ref()?.network));
        let members = network.and_then(|it| it.members(me.group)).unwrap_or_default();
        let healthy = replica.healthy_peers();
        let has_room =
            |it: &&u16| (**it == me.number || healthy.contains(it)) && !self.short.contains_key(it);
        self.is_lacking =
            replica.is_leading() && 2 * members.iter().filter(has_room).count() <= members.len();
    }
}
