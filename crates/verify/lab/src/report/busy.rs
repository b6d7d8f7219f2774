//! What the nodes did in the busy seconds: those in which the scenario offers its highest load.

use std::collections::BTreeMap;

use sb_node::admin::{Histogram, NodeStatus};
use sb_protocol::NodeId;
use serde::Serialize;

use super::{Role, costs::summarize, rounded};

/// How many of the busiest core threads a report names.
const BUSIEST_NAMED: usize = 6;

/// What was read from the nodes in the busy seconds.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct BusyReadings {
    /// How long those lasted, together.
    pub duration_s: f64,
    /// The CPU time that each node's core thread used in them.
    pub core_s: BTreeMap<(Role, NodeId), f64>,
    /// What the nodes of each role measured in them.
    pub measures: BTreeMap<Role, Measures>,
}

/// Samples by the name of their measure, such as the time of one step of a slot.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Measures(#[serde(serialize_with = "summarize")] pub BTreeMap<String, Histogram>);

impl Measures {
    /// Takes in what a process has measured since its `earlier` status, or else since it started.
    pub(crate) fn add_since(&mut self, earlier: Option<&NodeStatus>, status: &NodeStatus) {
        for (name, samples) in &status.measures {
            let known = earlier.and_then(|earlier| earlier.measures.get(name)).cloned().unwrap_or_default();
            let new = samples.since(&known);
            if new.count() > 0 {
                self.0.entry(name.clone()).or_default().merge(&new);
            }
        }
    }
}

/// The report's account of the busy seconds.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Busy {
    /// How long they lasted, together.
    pub duration_s: f64,
    /// What the nodes of each role measured in them.
    pub measures: BTreeMap<Role, Measures>,
    /// The share of that time for which the core threads of each role ran.
    pub core_percent: BTreeMap<Role, Spread>,
    /// The few core threads that ran most, the busiest first.
    pub busiest: Vec<CoreThread>,
    /// The same share for every node.
    pub nodes: BTreeMap<NodeId, f64>,
}

/// One figure over the nodes of a role.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Spread {
    /// Their mean.
    pub mean: f64,
    /// The highest.
    pub max: f64,
}

/// How busy one node's core thread was.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct CoreThread {
    /// The node.
    pub node: NodeId,
    /// The share of the busy seconds for which the thread ran.
    pub core_percent: f64,
}

impl Busy {
    pub(super) fn new(readings: &BusyReadings) -> Self {
        let percent = |core_s: f64| rounded(100.0 * core_s / readings.duration_s.max(f64::MIN_POSITIVE));
        let spread = |role: Role| {
            let of_role =
                || readings.core_s.iter().filter(|(key, _)| key.0 == role).map(|(_, &used_s)| used_s);
            let mean_s =
                of_role().fold(0.0, |sum_s, used_s| sum_s + used_s) / of_role().count().max(1) as f64;
            (role, Spread { mean: percent(mean_s), max: percent(of_role().fold(0.0, f64::max)) })
        };
        let mut busiest: Vec<_> = (readings.core_s.iter())
            .map(|(&(_, node), &used_s)| CoreThread { node, core_percent: percent(used_s) })
            .collect();
        busiest.sort_by(|one, other| other.core_percent.total_cmp(&one.core_percent));
        busiest.truncate(BUSIEST_NAMED);
        Self {
            duration_s: rounded(readings.duration_s),
            measures: readings.measures.clone(),
            core_percent: [Role::Ledger, Role::Builder, Role::Gateway].map(spread).into(),
            busiest,
            nodes: readings.core_s.iter().map(|(&(_, node), &used_s)| (node, percent(used_s))).collect(),
        }
    }
}
