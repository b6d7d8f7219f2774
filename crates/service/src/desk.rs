//! A leader's callers: the calls that it owes an answer, and the outcomes that it owes a notice.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::{HashMap, HashSet};
use sb_host::Host;
use sb_protocol::{BundleId, NodeId, Status};
use smallvec::SmallVec;

use crate::{Message, Pulse, Response, Route, SignedMark, Stamp, reads::CALLER_ALLOWANCE};

/// How many calls are remembered, to know a message that the network has repeated.
const MAX_REMEMBERED_CALLS: usize = 8192;
/// The most outcomes in one notice. Small enough for a gateway to pass on the first while the
/// leader encodes the rest.
const MAX_NOTICE_OUTCOMES: usize = 4096;

/// A call that awaits its answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Call {
    /// Who made it.
    pub from: NodeId,
    pub(crate) serial: u64,
}

/// The calls that came lately. A repeat must not run: it could save what its twin was told is refused.
#[derive(Default)]
pub(crate) struct RecentCalls {
    seen: HashSet<Call>,
    order: VecDeque<Call>,
}

impl RecentCalls {
    pub(crate) fn is_first(&mut self, call: Call) -> bool {
        if !self.seen.insert(call) {
            return false;
        }
        self.order.push_back(call);
        if self.order.len() > MAX_REMEMBERED_CALLS {
            self.order.pop_front().map(|oldest| self.seen.remove(&oldest));
        }
        true
    }
}

#[derive(Default)]
struct Open {
    /// The stamp that its answer is to carry, if not that of the moment when it is sent.
    stamp: Option<Stamp>,
    /// What it has been charged, if it is a read.
    cost: usize,
}

pub(crate) struct Desk {
    session: u64,
    /// Goes into every stamp. [`Context::renew_mark`](crate::Context::renew_mark) keeps it up to date.
    pub(crate) mark: Option<SignedMark>,
    open: HashMap<Call, Open>,
    /// What each caller's open reads cost.
    charged: BTreeMap<NodeId, usize>,
    /// The numbers of the gateways that watch each pending bundle.
    watchers: HashMap<BundleId, SmallVec<[u16; 4]>>,
    notices: BTreeMap<NodeId, u64>,
    /// The way by which each caller's last call came, which is the one that it has found to work.
    routes: BTreeMap<NodeId, Route>,
}

impl Desk {
    pub(crate) fn new(host: &mut dyn Host) -> Self {
        Self {
            session: host.random(),
            mark: None,
            open: HashMap::new(),
            charged: BTreeMap::new(),
            watchers: HashMap::new(),
            notices: BTreeMap::new(),
            routes: BTreeMap::new(),
        }
    }

    pub(crate) fn accept(&mut self, call: Call, route: Route) {
        self.open.entry(call).or_default();
        self.routes.insert(call.from, route);
    }

    /// Charges a read to its caller until it is answered, unless that caller's allowance is spent.
    pub(crate) fn charge(&mut self, call: Call, cost: usize) -> bool {
        let charged = self.charged.entry(call.from).or_default();
        let is_allowed = *charged < CALLER_ALLOWANCE;
        if is_allowed && let Some(open) = self.open.get_mut(&call) {
            *charged += cost;
            open.cost += cost;
        }
        is_allowed
    }

    pub(crate) fn cost_of(&self, call: Call) -> usize {
        self.open.get(&call).map_or(0, |open| open.cost)
    }

    /// The answer to `call` tells of this moment, and is sent later. Its stamp must show the caller
    /// that a notice sent in between has overtaken it.
    pub(crate) fn stamp_now(&mut self, call: Call) {
        let stamp = self.stamp(call.from);
        self.open.entry(call).and_modify(|open| open.stamp = Some(stamp));
    }

    /// Answers `call`, unless it was made to an earlier leader.
    pub(crate) fn answer(&mut self, host: &mut dyn Host, call: Call, response: Response) {
        if let Some(Open { stamp, cost }) = self.open.remove(&call) {
            self.charged.entry(call.from).and_modify(|charged| *charged -= cost);
            let stamp = Stamp { mark: self.mark, ..stamp.unwrap_or_else(|| self.stamp(call.from)) };
            self.routes[&call.from].send(host, &Message::Answer { serial: call.serial, stamp, response });
        }
    }

    pub(crate) fn pong(
        &self,
        host: &mut dyn Host,
        to: &Route,
        mut awaited: Vec<u64>,
        (term, can_serve): (u64, bool),
        pulse: Pulse,
    ) {
        awaited.retain(|&serial| !self.open.contains_key(&Call { from: to.peer, serial }));
        let stamp = self.stamp(to.peer);
        to.send(host, &Message::Pong { term, stamp, forgotten: awaited, can_serve, pulse });
    }

    fn stamp(&self, caller: NodeId) -> Stamp {
        let notices = self.notices.get(&caller).copied().unwrap_or(0);
        Stamp { session: self.session, notices, mark: self.mark }
    }

    pub(crate) fn watch(&mut self, gateway: NodeId, id: BundleId) {
        let watchers = self.watchers.entry(id).or_default();
        if !watchers.contains(&gateway.number) {
            watchers.push(gateway.number);
        }
    }

    pub(crate) fn notify(&mut self, host: &mut dyn Host, outcomes: &[(BundleId, Status)]) {
        let mut gathered = BTreeMap::<u16, Vec<_>>::new();
        for outcome in outcomes {
            for gateway in self.watchers.remove(&outcome.0).unwrap_or_default() {
                let notice = gathered.entry(gateway).or_default();
                notice.push(*outcome);
                if notice.len() == MAX_NOTICE_OUTCOMES {
                    self.send_notice(host, gateway, std::mem::take(notice));
                }
            }
        }
        for (gateway, notice) in gathered.into_iter().filter(|(_, notice)| !notice.is_empty()) {
            self.send_notice(host, gateway, notice);
        }
    }

    fn send_notice(&mut self, host: &mut dyn Host, gateway: u16, outcomes: Vec<(BundleId, Status)>) {
        let gateway = NodeId::gateway(gateway);
        *self.notices.entry(gateway).or_default() += 1;
        self.routes[&gateway].send(host, &Message::Notice { stamp: self.stamp(gateway), outcomes });
    }
}
