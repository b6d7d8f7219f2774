//! How far apart the nodes are, as each measures it for itself.
//!
//! Every deadline leaves room for [`Network::delay_ms`]. A node works with a copy of the network in which that is the
//! delay that it has measured, if this is longer than the operator has stated. Nodes need not agree on it, since it
//! decides only how long they wait: no replicated state reads it.
//!
//! - A replica measures its *span*: the delay to a majority of its group, or of its archives if those are further.
//! - A caller takes for each group the longer of the leader's span and of its own delay to that leader. Its figure is
//!   what [most](usual_ms) groups show.
//! - A ledger's leader calls nobody, and takes what most of its callers have found.
//!
//! So one peer that is slow, or lies, stretches no deadline but its own. A busy or frozen one stretches none, since
//! only the shortest round trip of several seconds counts.

use std::{collections::BTreeMap, sync::Arc};

use sb_protocol::{Network, NodeId};

use crate::rpc::complaints::caller;

/// A delay must have been longer for so many periods before the deadlines follow.
const PERIODS: usize = 4;
const PERIOD_MS: u64 = 1000;
/// Half way round the earth, by a poor route. What takes longer is a fault, and not distance.
const MAX_DELAY_MS: u64 = 250;
/// The usual times have room for this much, and it is as close as busy machines can measure.
const NOISE_MS: u64 = 2;
/// The figures are looked at this often.
const REVIEW_MS: u64 = 100;
/// A caller's word counts for this long.
const TOLD_FOR_MS: u64 = 3000;

/// The shortest of the delays of the last few seconds.
#[derive(Debug, Default)]
pub(crate) struct LeastDelay {
    /// When the present period began, and its least so far. Only a sample ends a period, so a pause ends at most one.
    present: Option<(u64, u64)>,
    /// The least of each period before, newest first.
    past_ms: Option<[u64; PERIODS]>,
}

impl LeastDelay {
    pub(crate) fn note(&mut self, delay_ms: u64, now_ms: u64) {
        let (since_ms, least_ms) = self.present.get_or_insert((now_ms, delay_ms));
        *least_ms = delay_ms.min(*least_ms);
        if now_ms >= *since_ms + PERIOD_MS {
            let past_ms = self.past_ms.get_or_insert([*least_ms; PERIODS]);
            past_ms.rotate_right(1);
            past_ms[0] = *least_ms;
            self.present = None;
        }
    }

    /// `None` in the first period, whose first samples may have waited for a connection.
    pub(crate) fn get_ms(&self) -> Option<u64> {
        self.past_ms?.into_iter().chain(self.present.map(|(_, least_ms)| least_ms)).min()
    }
}

/// The longest delay that at least half of these peers show, and at least two. `None` if there are no peers.
pub(crate) fn usual_ms(delays_ms: impl Iterator<Item = u64>) -> Option<u64> {
    let mut delays_ms: Vec<u64> = delays_ms.collect();
    delays_ms.sort_unstable();
    let backers = delays_ms.len().div_ceil(2).max(2);
    (!delays_ms.is_empty()).then(|| delays_ms.iter().nth_back(backers - 1).copied().unwrap_or(0))
}

/// A network as its operator has stated it, and as one node works with it.
pub struct MeasuredNetwork {
    stated: Arc<Network>,
    working: Arc<Network>,
    measured_ms: u64,
    review_at_ms: u64,
}

impl MeasuredNetwork {
    /// With nothing measured yet.
    pub fn new(stated: Arc<Network>) -> Self {
        Self { working: stated.clone(), stated, measured_ms: 0, review_at_ms: 0 }
    }

    /// As the operator has it.
    pub fn stated(&self) -> &Arc<Network> {
        &self.stated
    }

    /// With the delay that the deadlines are to leave room for.
    pub fn working(&self) -> &Arc<Network> {
        &self.working
    }

    /// What [`MeasuredNetwork::working`] would be for another revision.
    pub(crate) fn applied_to(&self, stated: &Arc<Network>) -> Arc<Network> {
        if Arc::ptr_eq(stated, &self.stated) { self.working.clone() } else { self.stretch(stated) }
    }

    fn stretch(&self, stated: &Arc<Network>) -> Arc<Network> {
        if self.measured_ms <= stated.delay_ms + NOISE_MS {
            return stated.clone();
        }
        Arc::new(Network { delay_ms: self.measured_ms, ..Network::clone(stated) })
    }

    /// Takes another revision.
    pub fn restate(&mut self, stated: Arc<Network>) {
        (self.working, self.stated) = (self.applied_to(&stated), stated);
    }

    /// Takes what `measure` finds, if that is due. Says whether the working delay has changed.
    pub fn review(&mut self, now_ms: u64, measure: impl FnOnce() -> u64) -> bool {
        if now_ms < self.review_at_ms {
            return false;
        }
        self.review_at_ms = now_ms + REVIEW_MS;
        let (found_ms, before_ms) = (measure().min(MAX_DELAY_MS), self.working.delay_ms);
        if found_ms.abs_diff(self.measured_ms) > NOISE_MS || found_ms <= self.stated.delay_ms + NOISE_MS {
            self.measured_ms = found_ms;
            self.working = self.stretch(&self.stated);
        }
        self.working.delay_ms != before_ms
    }
}

/// What a replica knows of the delay.
pub(crate) struct Distances {
    pub(crate) network: MeasuredNetwork,
    span: LeastDelay,
    /// By gateway, or by builder group.
    told: BTreeMap<NodeId, Told>,
}

struct Told {
    delay_ms: u64,
    at_ms: u64,
}

impl Distances {
    pub(crate) fn new(stated: Arc<Network>) -> Self {
        Self { network: MeasuredNetwork::new(stated), span: LeastDelay::default(), told: BTreeMap::new() }
    }

    pub(crate) fn span_ms(&self) -> u64 {
        self.span.get_ms().unwrap_or(0)
    }

    /// Takes the delay that a caller works with.
    pub(crate) fn hear(&mut self, from: NodeId, delay_ms: u64, now_ms: u64) {
        // A new leader has a slot under way, and cannot wait for the next review.
        if self.told.insert(caller(from), Told { delay_ms, at_ms: now_ms }).is_none() {
            self.network.review_at_ms = now_ms;
        }
    }

    /// Takes the replica's round trip to its majorities, and what its role has found if that calls other groups.
    pub(crate) fn review(
        &mut self,
        now_ms: u64,
        round_trip_ms: impl FnOnce() -> u64,
        found_ms: impl FnOnce() -> Option<u64>,
    ) {
        let Self { network, span, told } = self;
        network.review(now_ms, || {
            span.note(round_trip_ms() / 2, now_ms);
            told.retain(|_, it| now_ms < it.at_ms + TOLD_FOR_MS);
            // Far gateways alone make no slot longer.
            let by_builders = told.iter().filter(|(caller, _)| !caller.is_gateway());
            let most_ms = by_builders.map(|(_, it)| it.delay_ms).max().unwrap_or(u64::MAX);
            let told_ms = || Some(usual_ms(told.values().map(|it| it.delay_ms))?.min(most_ms));
            span.get_ms().max(found_ms().or_else(told_ms)).unwrap_or(0)
        });
    }
}
