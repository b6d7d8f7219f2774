//! Taking back an override that was cut short.
//!
//! An override revokes the other replicas before it tells the survivor to go on alone. If the command ends in
//! between, nothing is lost yet, and those replicas may still come back with more of the log. So the command keeps a
//! record of how the group was, and drops it just before it tells the survivor. A command that finds such a record
//! puts the group back before it does anything else. It needs no word from the survivor, which may have died or lost its disk.
//!
//! A survivor that has been told may still fail to write that down. So the record is only put aside, until the group has
//! served. It counts again if the survivor answers with the log that it had.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Result;
use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use super::{Deployment, ELECTION_PATIENCE, Estate, Host, POLL};
use crate::admin::{Admin, AdminError, NodeStatus, Operation, Standing};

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
    /// Where the survivor's log ended when it was told to go on alone.
    last_index: Option<u64>,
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

    /// Whether `status` shows the survivor just as it was before it was told. An empty disk shows nothing.
    fn has_come_to_nothing(&self, status: &NodeStatus) -> bool {
        let view = status.role.replica.as_ref().filter(|view| view.id == self.survivor);
        view.is_some_and(|view| {
            !matches!(view.standing, Standing::Loading | Standing::Fetching)
                && (view.epoch, Some(view.last_index)) == (self.epoch, self.last_index)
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
            last_index: None,
        };
        self.estate.overrides.insert(survivor.group, begun);
    }

    /// Tells `survivor` to go on alone. Unless it refuses, its silence is no reason to let the others in from here on.
    pub(super) async fn carry_out_override(&mut self, admin: &Admin, survivor: NodeId) -> Result<()> {
        let group = survivor.group;
        // It may have died while the other nodes were told.
        let last_index = admin.status(survivor).await?.role.replica.map(|view| view.last_index);
        let begun = self.estate.overrides.remove(&group);
        let is_recorded = begun.is_some();
        self.estate.told.extend(begun.map(|begun| (group, BegunOverride { last_index, ..begun })));
        self.save_estate()?;
        let outcome = admin.operate(survivor, Operation::Override).await;
        if is_recorded && matches!(outcome, Err(AdminError::Refused(..))) {
            self.estate.overrides.extend(self.estate.told.remove_entry(&group));
            self.save_estate()?;
        }
        Ok(outcome?)
    }

    /// Whether an override has revoked `id` on `host`, and its survivor has been told but not been seen to serve.
    pub(super) fn may_be_let_in_again(&self, id: NodeId, host: &Host) -> bool {
        let revoked = self.estate.told.get(&id.group).map(|begun| &begun.revoked);
        revoked.is_some_and(|it| it.contains(&id) && it.iter().all(|id| self.estate.leaving.contains_key(id)))
            && self.estate.leaving[&id].address == host.address
    }

    /// Takes back any override that is on record, and tells the nodes, so that their hosts start what they have stopped.
    /// Returns the replicas that are let in again.
    pub(super) async fn take_back_overrides(&mut self) -> Result<BTreeSet<NodeId>> {
        let Estate { overrides, told, leaving, .. } = &mut self.estate;
        // Only a group that serves sees them off.
        told.retain(|_, begun| begun.revoked.iter().all(|id| leaving.contains_key(id)));
        overrides.extend(
            told.extract_if(.., |_, begun| self.answers.iter().any(|it| begun.has_come_to_nothing(it))),
        );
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

    /// A host that has missed the taking back of an override still keeps its replica of `group` stopped, and that may have
    /// the newest log. So any host of a silent replica that is behind gets the file, and a moment to start it.
    pub(super) async fn wake_replicas(&mut self, group: Name) -> Result<()> {
        let address = |id: &NodeId| self.file.nodes.get(id).map(|it| &it.address);
        let behind = self.answers.iter().filter(|it| it.revision < self.file.network.revision);
        let behind: Vec<NodeId> = behind.map(|status| status.id).collect();
        let mut stopped = self.file.group(group);
        stopped.retain(|id| self.silent.contains(id) && behind.iter().any(|it| address(it) == address(id)));
        if stopped.is_empty() {
            return Ok(());
        }
        self.save()?;
        let admin = self.admin()?;
        self.publish(&admin, behind).await;
        let asked = Instant::now();
        while asked.elapsed() < ELECTION_PATIENCE
            && admin.statuses(stopped.clone()).await.values().any(Result::is_err)
        {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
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
