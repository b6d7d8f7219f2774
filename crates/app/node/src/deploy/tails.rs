//! Handing the gateways' tails on. While a ledger is unprotected, the gateways keep the log that its archives lack, and
//! the replicas may have dropped the start of that. A new gateway then gets it only from an old one.

use sb_protocol::{Name, NodeId};

use super::Deployment;
use crate::admin::{NodeStatus, Protection};

impl Deployment {
    /// The first ledger that serves without its archives.
    fn unprotected_ledger(&self) -> Option<Name> {
        let lacks_archives = |leader: &NodeStatus| {
            let protection = leader.role.replica.as_ref().map(|it| it.protection);
            matches!(protection, Some(Protection::Unprotected | Protection::NeedsSeeding))
        };
        self.file
            .network
            .serving_ledgers()
            .map(|it| it.name)
            .find(|&it| self.leader(it).is_some_and(lacks_archives))
    }

    /// A gateway is ready once it has the tails of the ledgers that it has heard, so it must also have heard all that are led.
    fn has_tails(&self, gateway: NodeId) -> bool {
        let leaderless = self.file.network.groups().filter(|&it| self.leader(it).is_none()).count();
        self.answers.iter().find(|it| it.id == gateway).is_some_and(|it| {
            it.role.ready
                && it.role.gauges.get("leaderless_groups").is_some_and(|&count| count <= leaderless as f64)
        })
    }

    /// What a new `gateway` has yet to fetch.
    pub(super) fn tail_awaits(&self, gateway: NodeId) -> Option<String> {
        let ledger = self.unprotected_ledger().filter(|_| !self.has_tails(gateway))?;
        Some(format!("{gateway} to have the log of {ledger} that the archives lack"))
    }

    /// Whether `old` is a gateway with a tail that no gateway which stays has yet.
    pub(super) fn has_last_tail(&self, old: NodeId) -> bool {
        let mut others =
            self.staying(NodeId::GATEWAYS).into_iter().filter(|&id| id != old && !self.is_postponed(id));
        old.is_gateway() && self.unprotected_ledger().is_some() && !others.any(|id| self.has_tails(id))
    }
}
