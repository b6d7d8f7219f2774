//! What the processes of a run cost and counted, by role.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
};

use sb_host::Point;
use sb_node::admin::{Histogram, NodeStatus};
use sb_protocol::{Network, NodeId};
use serde::{Serialize, Serializer};
use serde_json::json;

use super::{BusyReadings, rounded};

/// What a process does in a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A replica of a ledger.
    Ledger,
    /// A replica of a builder group.
    Builder,
    /// A gateway.
    Gateway,
    /// An archive.
    Archive,
    /// The clients.
    Driver,
}

impl Role {
    /// All of them, with their names.
    pub const ALL: [(Self, &str); 5] = [
        (Self::Ledger, "ledger"),
        (Self::Builder, "builder"),
        (Self::Gateway, "gateway"),
        (Self::Archive, "archive"),
        (Self::Driver, "driver"),
    ];

    pub(crate) fn of(node: NodeId, network: &Network) -> Self {
        match network.builder(node.group) {
            Some(_) => Self::Builder,
            None if node.is_gateway() => Self::Gateway,
            None if network.ledger(node.group).is_some() => Self::Ledger,
            None => Self::Archive,
        }
    }
}

/// A sum for each [`Role`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "they are the roles")]
pub struct ByRole {
    pub ledger: f64,
    pub builder: f64,
    pub gateway: f64,
    pub archive: f64,
    pub driver: f64,
}

impl ByRole {
    pub(crate) fn from_fn(figure: impl Fn(Role) -> f64) -> Self {
        let [ledger, builder, gateway, archive, driver] = Role::ALL.map(|(role, _)| figure(role));
        Self { ledger, builder, gateway, archive, driver }
    }

    /// The sum of all but the driver.
    pub fn nodes(&self) -> f64 {
        self.ledger + self.builder + self.gateway + self.archive
    }

    pub(crate) fn rounded(self) -> Self {
        Self::from_fn(|role| rounded(self[role]))
    }
}

impl Index<Role> for ByRole {
    type Output = f64;

    fn index(&self, role: Role) -> &f64 {
        [&self.ledger, &self.builder, &self.gateway, &self.archive, &self.driver][role as usize]
    }
}

impl IndexMut<Role> for ByRole {
    fn index_mut(&mut self, role: Role) -> &mut f64 {
        let Self { ledger, builder, gateway, archive, driver } = self;
        [ledger, builder, gateway, archive, driver]
            .into_iter()
            .nth(role as usize)
            .expect("each role has a field")
    }
}

/// What all the processes of one role counted, from their starts.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Tallies {
    /// How often they reached each [`Point`], if they did, and how many transactions each rule for overload refused.
    pub points: BTreeMap<String, u64>,
    /// What they measured, such as the time of each step of a slot.
    #[serde(serialize_with = "summarize")]
    pub measures: BTreeMap<String, Histogram>,
}

pub(super) fn summarize<S: Serializer>(
    measures: &BTreeMap<String, Histogram>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let summary = |samples: &Histogram| {
        let [p50, p99, max] = [50, 99, 100].map(|percent| samples.bound_of(percent));
        let mean = rounded(samples.mean());
        json!({ "count": samples.count(), "mean": mean, "p50_within": p50, "p99_within": p99, "max_within": max })
    };
    serializer.collect_map(measures.iter().map(|(name, samples)| (name, summary(samples))))
}

impl Tallies {
    pub(crate) fn add(&mut self, status: &NodeStatus) {
        for (point, count) in status.points.iter().filter(|(_, count)| **count > 0) {
            *self.points.entry(point.clone()).or_default() += count;
        }
        let by_rule = status.role.gauges.iter().filter(|(name, _)| name.starts_with("overloaded_by_"));
        for (name, &count) in by_rule.filter(|(_, count)| **count > 0.0) {
            *self.points.entry(name.trim_end_matches("_total").into()).or_default() += count as u64;
        }
        for (name, samples) in &status.measures {
            self.measures.entry(name.clone()).or_default().merge(samples);
        }
    }
}

/// How large the processes were at one moment.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Footprint {
    /// The second in which it was measured.
    pub at_s: f64,
    /// Their resident memory.
    pub rss_mb: ByRole,
    /// The longest Raft log that any replica held.
    pub longest_log_mb: f64,
}

/// What the processes of a run cost and counted.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Costs {
    /// The CPU time used while traffic was timed.
    pub cpu_s: ByRole,
    /// The sum of each node's own peak.
    pub peak_rss_mb: ByRole,
    /// The files at the end.
    pub disk_mb: ByRole,
    /// What the nodes wrote to disk while traffic was timed.
    pub written_mb: ByRole,
    /// What was read from the nodes in the busy seconds.
    pub busy: BusyReadings,
    /// How often a replica became its group's leader, from the start of warm-up on.
    pub elections: u64,
    /// What the nodes counted.
    pub tallies: BTreeMap<Role, Tallies>,
    /// One for each second.
    pub footprints: Vec<Footprint>,
}

impl Costs {
    /// How much more memory the nodes held in the run's last quarter than in its second, by the medians.
    pub(super) fn rss_growth_percent(&self) -> Option<f64> {
        let median_mb = |quarter: usize| {
            let [from, to] = [quarter, quarter + 1].map(|edge| self.footprints.len() * edge / 4);
            let mut sums_mb: Vec<f64> =
                self.footprints[from..to].iter().map(|at| at.rss_mb.nodes()).collect();
            sums_mb.sort_by(f64::total_cmp);
            sums_mb.get(sums_mb.len() / 2).copied()
        };
        Some(rounded((median_mb(3)? / median_mb(1)? - 1.0) * 100.0))
    }

    pub(super) fn longest_log_mb(&self) -> Option<f64> {
        self.footprints.iter().map(|at| at.longest_log_mb).reduce(f64::max).map(rounded)
    }

    pub(super) fn reached(&self, point: Point) -> u64 {
        self.tallies.values().filter_map(|tallies| tallies.points.get(point.name())).sum()
    }
}
