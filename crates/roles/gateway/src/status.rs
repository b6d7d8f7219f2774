//! What a gateway shows of itself and of the network.

use std::collections::BTreeMap;

use sb_client::api::{GroupHealth, Health, Traffic};
use sb_group::RuleCounts;
use sb_host::Host;
use sb_protocol::{Name, NodeId, Reason, Refusal, Status};
use serde::{Deserialize, Serialize};

use crate::Gateway;

/// What a gateway has done since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Clients' calls.
    pub calls: u64,
    /// Bundles acknowledged.
    pub saved: u64,
    /// Bundles refused for overload, here or by a leader.
    pub overloaded: u64,
    /// Those of them that were refused here. A leader counts its own.
    #[serde(default)]
    pub overloaded_by: RuleCounts,
    /// Bundles refused for any other reason.
    pub refused: u64,
    /// Watched bundles that were applied.
    pub applied: u64,
    /// Watched bundles that failed.
    pub failed: u64,
    /// Those by their reason, in the order of [`Reason::ALL`].
    #[serde(default)]
    pub failed_by: [u64; Reason::ALL.len()],
    /// Calls to leaders that had no answer in time.
    pub given_up: u64,
}

impl Counts {
    pub(crate) fn refuse(&mut self, refusal: &Refusal) {
        match refusal {
            Refusal::Overloaded { .. } => self.overloaded += 1,
            _ => self.refused += 1,
        }
    }

    pub(crate) fn end(&mut self, status: &Status) {
        self.applied += u64::from(matches!(status, Status::Applied { .. }));
        if let Status::Failed(failure) = status {
            self.failed += 1;
            self.failed_by.get_mut(failure.reason as usize).into_iter().for_each(|count| *count += 1);
        }
    }
}

/// A gateway, for its operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// How many ledgers and builder groups there are.
    pub groups: usize,
    /// The groups of which it knows no leader now.
    pub leaderless: Vec<Name>,
    /// A builder group that has committed a later revision of the network than the gateway's, and that revision.
    pub behind: Option<(Name, u64)>,
    /// What it has done.
    pub counts: Counts,
    /// How many transactions were slow, by what they waited for: a silent group, `saving`, or their `turn`.
    #[serde(default)]
    pub slow: BTreeMap<String, u64>,
    /// The weight of the bundles that are not yet acknowledged.
    pub saving: usize,
    /// Bundles whose outcomes it waits for.
    pub watched: usize,
    /// Open outcome subscriptions.
    pub feeds: usize,
    /// Connections whose bundles are mostly wrongly signed or unfunded.
    pub suspect_connections: usize,
    /// The size of its notes of what ledgers have told it, and their archives still lack.
    pub notes_bytes: u64,
    /// Whether it has given up such an answer, because a write to its disk has still not ended.
    pub is_disk_stuck: bool,
    /// The ledgers whose singles it turns away, because it cannot keep the log that their archives lack.
    pub unserved: Vec<Name>,
    /// The one-way delay for which its timeouts leave room.
    pub delay_ms: u64,
}

impl Gateway {
    /// How it is doing.
    pub fn status(&self, host: &dyn Host) -> GatewayStatus {
        let groups = self.config.network.groups();
        let mut revisions = self
            .config
            .network
            .builders
            .iter()
            .filter_map(|it| Some((it.name, self.caller.pulse(it.name)?.revision)));
        GatewayStatus {
            unserved: self.unserved(host).collect(),
            behind: revisions.find(|&(_, revision)| revision > self.config.network.revision),
            groups: self.config.network.groups().count(),
            leaderless: groups.filter(|&name| self.serving_leader(host, name).is_none()).collect(),
            counts: self.counts,
            slow: self.slowness.counts(&self.config.network),
            saving: self.groups.values().map(|group| group.intake.weight()).sum(),
            watched: self.groups.values().map(|group| group.watches.len()).sum(),
            feeds: self.feeds.len(),
            suspect_connections: self.waste.suspect_connections(),
            notes_bytes: self.notes.bytes(),
            is_disk_stuck: self.notes.is_disk_stuck(),
            delay_ms: self.config.network.delay_ms,
        }
    }

    /// A leader that answers does not count once it has long been unable to serve, as when its followers' disks hang.
    /// Nor does the last one of a group that is lost.
    fn serving_leader(&self, host: &dyn Host, name: Name) -> Option<NodeId> {
        let group = &self.groups[&name];
        let is_given_up = group.reach.is_lost() || group.is_down(host.uptime_ms(), &self.config.network);
        self.caller.leader(host, name).filter(|_| !is_given_up)
    }

    fn unserved(&self, host: &dyn Host) -> impl Iterator<Item = Name> {
        let (notes, now_ms) = (&self.notes, host.uptime_ms());
        let groups = self.config.network.groups();
        groups.filter(move |&it| notes.cannot_follow(it, now_ms) || notes.takes_no_singles_of(it, now_ms))
    }

    /// Whether a client has no reason to prefer another gateway.
    pub(crate) fn is_ready(&self, host: &dyn Host) -> bool {
        self.groups.names().iter().any(|&name| self.serving_leader(host, name).is_some())
            && self.unserved(host).next().is_none()
    }

    pub(crate) fn traffic(&self) -> Traffic {
        let Counts { overloaded, refused, applied, failed, .. } = self.counts;
        Traffic { refused: overloaded + refused, applied, failed, waits_ms: self.wait_counts.to_vec() }
    }

    pub(crate) fn health(&self, host: &dyn Host) -> Health {
        let group = |name| GroupHealth {
            name,
            leader: self.serving_leader(host, name).map(|leader| leader.number),
            silent_ms: host.uptime_ms() - self.groups[&name].heard_ms,
            pulse: self.caller.pulse(name).cloned(),
        };
        let groups = self.config.network.groups().map(group).collect();
        Health {
            gateway: self.config.number,
            revision: self.config.network.revision,
            time_ms: host.wall_ms(),
            groups,
        }
    }
}
