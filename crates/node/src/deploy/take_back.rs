//! Taking back an override that was cut short.
//!
//! An override revokes the other replicas before it tells the survivor to go on alone. If the command ends in
//! between, nothing is lost yet, and those replicas may still come back with more of the log. So the command keeps a
//! record of how the group was, and drops it just before it tells the survivor. A command that finds such a record
//! puts the group back before it does anything else. It needs no word from the survivor, which may have died or lost its disk.

use std::collections::BTreeSet;

use anyhow::Result;
use sb_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::Deployment;
use crate::admin::{Admin, AdminError, NodeStatus, Operation};

/// What an override has changed in the operator's folder.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BegunOverride {
    survivor: NodeId,
    /// The survivor's epoch before the override.
    epoch: u64,
    /// The other replicas. Their endpoints are in the estate's `leaving`.
    revoked: BTreeSet<NodeId>,
    /// The replicas that were leaving already.
    leaving: BTreeSet<NodeId>,
    /// The replicas that were still starting.
    starting: BTreeSet<NodeId>,
}

impl BegunOverride {
    /// Whether `status` shows the survivor alone in a later epoch. The folder is then a copy that was made during the command.
    fn is_carried_out(&self, status: &NodeStatus) -> bool {
        let view = status.role.replica.as_ref().filter(|view| view.id == self.survivor);
        // A survivor that was empty may have learnt of an earlier override from the others, if they have come back.
        view.is_some_and(|view| {
            view.epoch > self.epoch && view.members.iter().all(|member| member.number == self.survivor.number)
        })
    }
}

impl Deployment {
    /// Notes how the group of `survivor` is, before an override changes it.
    pub(super) fn begin_override(&mut self, survivor: NodeId, epoch: u64) {
        let group = self.file.group(survivor.group);
        let those = |test: &dyn Fn(NodeId) -> bool| group.iter().copied().filter(|&id| test(id)).collect();
        let begun = BegunOverride {
            survivor,
            epoch,
            revoked: those(&|id| id != survivor),
            leaving: those(&|id| self.is_leaving(id)),
            starting: those(&|id| self.file.starting.contains(&id)),
        };
        self.estate.overrides.insert(survivor.group, begun);
    }

    /// Tells `survivor` to go on alone. Unless it refuses, the others stay revoked from here on.
    pub(super) async fn carry_out_override(&mut self, admin: &Admin, survivor: NodeId) -> Result<()> {
        // It may have died while the other nodes were told.
        admin.status(survivor).await?;
        let begun = self.estate.overrides.remove(&survivor.group);
        self.save_estate()?;
        let outcome = admin.operate(survivor, Operation::Override).await;
        if let (Err(AdminError::Refused(..)), Some(begun)) = (&outcome, begun) {
            self.estate.overrides.insert(survivor.group, begun);
            self.save_estate()?;
        }
        Ok(outcome?)
    }

    /// Takes back any override that is on record, and tells the nodes, so that their hosts start what they have stopped.
    /// Returns the replicas that are let in again.
    pub(super) async fn take_back_overrides(&mut self) -> Result<BTreeSet<NodeId>> {
        let mut reinstated = BTreeSet::new();
        for (group, begun) in std::mem::take(&mut self.estate.overrides) {
            if !self.answers.iter().any(|status| begun.is_carried_out(status)) {
                tracing::warn!(
                    "the override of {} was cut short, so the other replicas of {group} are no longer revoked",
                    begun.survivor
                );
                reinstated.extend(&begun.revoked);
                self.take_back(begun);
            }
        }
        if !reinstated.is_empty() {
            self.save_revision()?;
            self.publish(&self.admin()?, self.file.members()).await;
        }
        Ok(reinstated)
    }

    fn take_back(&mut self, begun: BegunOverride) {
        for id in begun.revoked {
            let endpoint =
                self.estate.leaving.remove(&id).expect("it is leaving while the override is on record");
            self.reinstate(id, endpoint);
        }
        self.estate.leaving.extend(begun.leaving.iter().map(|&id| (id, self.file.nodes[&id].clone())));
        self.file.starting.extend(begun.starting);
    }
}
