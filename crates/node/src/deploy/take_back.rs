//! Taking back an override that was cut short.
//!
//! An override revokes the other replicas before it tells the survivor to go on alone. If the command ends in
//! between, nothing is lost yet, and those replicas may still come back with more of the log. So the next command
//! asks the survivor whether it has been overridden, and if not, puts the group back as it was.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use super::Deployment;
use crate::admin::{NodeStatus, Standing};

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
    /// What the `survivor`'s status shows. One that is still reading its disk cannot tell.
    fn is_carried_out(&self, survivor: &NodeStatus) -> Option<bool> {
        let view = survivor.role.replica.as_ref().filter(|view| view.standing != Standing::Loading)?;
        // A survivor that was empty may have learnt of an earlier override from the others, if they have come back.
        let has_others = view.members.iter().any(|member| member.number != self.survivor.number);
        Some(view.epoch > self.epoch && !has_others)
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

    /// Whether `id` is revoked by an override that may not have been carried out.
    pub(super) fn may_be_reinstated(&self, id: NodeId) -> bool {
        self.estate.overrides.get(&id.group).is_some_and(|begun| begun.revoked.contains(&id))
    }

    /// Takes back each override whose survivor has said in the survey that it was not carried out.
    /// Says whether there was any.
    pub(super) fn take_back_overrides(&mut self) -> Result<bool> {
        let is_cut_short = |status: &&NodeStatus| {
            let begun = self.estate.overrides.get(&status.id.group).filter(|it| it.survivor == status.id);
            begun.is_some_and(|begun| begun.is_carried_out(status) == Some(false))
        };
        let survivors: Vec<NodeId> = self.answers.iter().filter(is_cut_short).map(|it| it.id).collect();
        for survivor in &survivors {
            tracing::warn!(
                "the override of {survivor} was cut short, so the other replicas of {} are no longer revoked",
                survivor.group
            );
            self.take_back(survivor.group);
            self.save_revision()?;
        }
        Ok(!survivors.is_empty())
    }

    /// Prepares an override of `chosen` if an earlier one of its group is still on record. Unless that was carried
    /// out, the replicas that it revoked must be asked, and may be chosen. This saves nothing.
    pub(super) async fn supersede_override(&mut self, chosen: NodeId) -> Result<()> {
        let Some(earlier) = self.estate.overrides.get(&chosen.group) else { return Ok(()) };
        let is_carried_out = match self.operator.admin()?.status(earlier.survivor).await {
            Ok(status) => earlier.is_carried_out(&status),
            Err(error) if earlier.survivor == chosen => return Err(error.into()),
            // The operator gives up whatever it holds, as with any other replica that does not answer.
            Err(_) => Some(false),
        };
        ensure!(is_carried_out.is_some(), "{} is still reading its disk: wait, or stop it", earlier.survivor);
        if is_carried_out == Some(false) {
            self.take_back(chosen.group);
        }
        Ok(())
    }

    fn take_back(&mut self, group: Name) {
        let Some(begun) = self.estate.overrides.remove(&group) else { return };
        for id in begun.revoked {
            let endpoint =
                self.estate.leaving.remove(&id).expect("it is leaving while the override is on record");
            self.reinstate(id, endpoint);
        }
        self.estate.leaving.extend(begun.leaving.iter().map(|&id| (id, self.file.nodes[&id].clone())));
        self.file.starting.extend(begun.starting);
    }
}
