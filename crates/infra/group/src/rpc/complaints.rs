//! A leader that its callers cannot use passes the lead on, although its followers hear it well.
//!
//! Only a caller knows that its calls are lost or late, so it complains. But the fault may be its own, or it may lie. So
//! a leader goes only if more callers of one kind complain than are served, and each time waits longer before it goes again.
//!
//! A complaint cannot come by a way that has failed. So a leader also takes it for one if its followers keep reporting
//! that a caller looks for it, and nothing from that caller arrives.

use std::{collections::BTreeMap, ops::Range};

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Machine, Replica, Successor};
use serde::{Deserialize, Serialize};

use crate::Route;

/// Calls keep failing if more are lost than answered for this long, and two round trips.
const FAILING_MS: u64 = 200;
/// A search has ended if it is not reported for this long. Its pings are 50 ms apart.
const SEARCH_GAP_MS: u64 = 150;
/// A loss, a call or a complaint counts for this long. A connection that has stalled takes 1.2 s to be made again.
const COUNTS_FOR_MS: u64 = 1500;
/// A replica that has passed the lead on does not do so again for this long, doubled each time...
const FIRST_PAUSE_MS: u64 = 3000;
/// ...up to this. It begins anew when twice that has gone by.
const LONGEST_PAUSE_MS: u64 = 96_000;
/// The part of a slot in which a hand-over that can wait may begin. Complaints come more often.
const QUIET_MS: u64 = 120;
/// The operator is told of a hand-over for this long.
const TOLD_FOR_MS: u64 = 5000;
/// Among nearer nodes a late leader is merely a busy one, or else is so slow that it goes by itself.
const LEAST_DELAY_FOR_LATENESS_MS: u64 = 10;

/// What a caller tells a leader that does not serve it well.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Complaint {
    /// Calls or their answers keep getting lost, by whichever way, although pings get through.
    Failing,
    /// It can be reached only through a follower, and the nodes are so far apart that a slot has no time for that.
    Detour,
    /// An answer has come too late for its slot.
    Late,
    /// Its followers hear the caller, and it does not. No caller can tell it so.
    Unheard,
}

/// A caller's count of what it loses on the way to one leader.
#[derive(Default)]
pub(super) struct LossCount {
    /// The calls that were lost, less those that were answered since.
    excess: usize,
    since_ms: u64,
    last_ms: u64,
    has_tried_all: bool,
}

impl LossCount {
    pub(super) fn answered(&mut self) {
        self.excess = self.excess.saturating_sub(1);
    }

    /// Notes that so many `calls` are lost, and are sent again by a way that `is_last_resort` or not. Says whether that
    /// is cause to complain, which it is only once such a way has been tried.
    pub(super) fn lost(&mut self, calls: usize, is_last_resort: bool, now_ms: u64, delay_ms: u64) -> bool {
        if self.excess == 0 || now_ms > self.last_ms + COUNTS_FOR_MS {
            *self = Self { since_ms: now_ms, ..Self::default() };
        }
        (self.excess, self.last_ms) = (self.excess + calls, now_ms);
        let has_tried_all = self.has_tried_all;
        self.has_tried_all |= is_last_resort;
        has_tried_all && self.has_lasted(delay_ms)
    }

    pub(super) fn has_lasted(&self, delay_ms: u64) -> bool {
        self.excess > 0 && self.last_ms >= self.since_ms + FAILING_MS + 4 * delay_ms
    }
}

struct Heard {
    complaint: Complaint,
    at_ms: u64,
    /// The follower through which it came.
    relay: Option<u16>,
}

/// What a replica has heard from its callers in its present lead, and what it has done about that in any.
#[derive(Default)]
pub(crate) struct Complaints {
    /// By gateway, or by builder group.
    heard: BTreeMap<NodeId, Heard>,
    called_ms: BTreeMap<NodeId, u64>,
    /// From when until when each caller's search has been reported, since that caller was last heard.
    searches_ms: BTreeMap<NodeId, Range<u64>>,
    /// When the present lead began.
    led_ms: u64,
    /// When it last passed the lead on, and why.
    last: Option<(u64, String)>,
    pause_ms: u64,
}

/// A builder group is one caller, whichever replica leads it.
pub(crate) fn caller(node: NodeId) -> NodeId {
    if node.is_gateway() { node } else { NodeId { number: 0, ..node } }
}

impl Complaints {
    pub(crate) fn begin_lead(&mut self, now_ms: u64) {
        self.led_ms = now_ms;
    }

    pub(crate) fn end_lead(&mut self) {
        self.heard.clear();
        self.called_ms.clear();
        self.searches_ms.clear();
    }

    pub(crate) fn note_call(&mut self, from: NodeId, now_ms: u64) {
        self.called_ms.insert(caller(from), now_ms);
        self.note_found(from);
    }

    pub(crate) fn note_found(&mut self, by: NodeId) {
        self.searches_ms.remove(&caller(by));
    }

    /// Takes the report of the follower on `route` that the caller at its end is looking for this leader.
    pub(crate) fn hear_of_search<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        route: &Route,
    ) {
        let now_ms = host.uptime_ms();
        let search_ms = self.searches_ms.entry(caller(route.peer)).or_insert(now_ms..now_ms);
        *search_ms = if now_ms > search_ms.end + SEARCH_GAP_MS { now_ms } else { search_ms.start }..now_ms;
        if now_ms >= search_ms.start + FAILING_MS + 4 * network.delay_ms {
            self.hear(host, network, replica, route, Complaint::Unheard);
        }
    }

    /// Takes a complaint, and passes the lead on if that is due.
    pub(crate) fn hear<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        route: &Route,
        complaint: Complaint,
    ) {
        let (now_ms, group) = (host.uptime_ms(), replica.id().group);
        let relay = route.nearest_relay().filter(|it| it.group == group).map(|it| it.number);
        let successor = match (complaint, relay) {
            _ if !may_call(network, route.peer, group) => return,
            (Complaint::Failing | Complaint::Unheard, _) => Successor::Next,
            (Complaint::Detour | Complaint::Late, Some(relay)) if is_far(network) => Successor::This(relay),
            (Complaint::Late, _) if network.delay_ms >= LEAST_DELAY_FOR_LATENESS_MS => Successor::Quicker,
            (Complaint::Detour | Complaint::Late, _) => return,
        };
        self.heard.insert(caller(route.peer), Heard { complaint, at_ms: now_ms, relay });
        let is_recent = |at_ms: u64| now_ms < at_ms + COUNTS_FOR_MS;
        self.heard.retain(|_, heard| is_recent(heard.at_ms));
        let is_alike = |other: &NodeId| other.is_gateway() == route.peer.is_gateway();
        let served = self
            .called_ms
            .iter()
            .filter(|&(it, &at_ms)| is_alike(it) && is_recent(at_ms) && !self.heard.contains_key(it));
        let last_ms = self.last.as_ref().map(|&(at_ms, _)| at_ms);
        // A gateway's detour still works, so the lead moves just after a cut's outcomes, which costs no single its slot.
        let age_ms = (replica.time_ms(host) % network.slot_ms).checked_sub(3 * network.delay_ms);
        let can_wait = complaint == Complaint::Detour && route.peer.is_gateway();
        // A builder group must not be able to cost one single several elections.
        let is_too_new = !route.peer.is_gateway() && now_ms < self.led_ms + 2 * network.slot_ms;
        if !is_too_new
            && (!can_wait || age_ms.is_some_and(|it| it < QUIET_MS))
            && self.heard.keys().filter(|it| is_alike(it)).count() > served.count()
            && last_ms.is_none_or(|at_ms| now_ms >= at_ms + self.pause_ms)
            && replica.pass_lead(host, successor)
        {
            let why = describe(caller(route.peer), &self.heard[&caller(route.peer)]);
            tracing::warn!(node = %replica.id(), "passing the lead on: {why}");
            let is_repeat = last_ms.is_some_and(|at_ms| now_ms < at_ms + 2 * LONGEST_PAUSE_MS);
            self.pause_ms = if is_repeat { LONGEST_PAUSE_MS.min(2 * self.pause_ms) } else { FIRST_PAUSE_MS };
            self.last = Some((now_ms, why));
        }
    }

    /// For the operator.
    pub(crate) fn trouble(&self, now_ms: u64) -> Option<String> {
        // Lateness alone has other causes, with alarms of their own.
        let is_told =
            |heard: &Heard| heard.complaint != Complaint::Late && now_ms < heard.at_ms + COUNTS_FOR_MS;
        let open = self
            .heard
            .iter()
            .find(|(_, heard)| is_told(heard))
            .map(|(&caller, heard)| describe(caller, heard));
        let last = self.last.as_ref().filter(|(at_ms, _)| now_ms < at_ms + TOLD_FOR_MS);
        open.or_else(|| last.map(|(_, why)| format!("it has passed the lead on, since {why}")))
    }
}

/// Whether the nodes are so far apart that a lost call or a detour can cost a slot.
pub(super) fn is_far(network: &Network) -> bool {
    !network.has_time_to_confirm_bases()
}

/// Whether a slot has no time for the calls of `caller` to go by `route`.
pub(super) fn is_too_long(network: &Network, route: &Route, caller: NodeId) -> bool {
    // A link takes nine delays to be sealed, and three more for each relay.
    let link_ms = (9 + 3 * route.relays() as u64) * network.delay_ms;
    route.relays() > 0 && is_far(network) && (caller.is_gateway() || link_ms > network.slot_ms * 95 / 100)
}

pub(crate) fn may_call(network: &Network, node: NodeId, group: Name) -> bool {
    node.is_gateway()
        || network.ledger(group).is_some() && network.builders.iter().any(|it| it.name == node.group)
}

fn describe(caller: NodeId, heard: &Heard) -> String {
    let caller = if caller.is_gateway() { caller.to_string() } else { caller.group.to_string() };
    match (heard.complaint, heard.relay) {
        (Complaint::Failing, _) => {
            format!("the calls of {caller} keep getting lost, although pings get through")
        }
        (Complaint::Unheard, _) => {
            format!("{caller} reaches its followers, and no longer reaches it by any way")
        }
        (Complaint::Detour, Some(relay)) => format!("{caller} reaches it only through replica {relay}"),
        _ => format!("its answers come too late for {caller}"),
    }
}
