//! Making the running nodes match the operator's network file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use sb_protocol::{Name, NodeId};
use tokio::task::JoinSet;

use super::{Deployment, ask, persist};
use crate::admin::{Admin, AdminError, NodeStatus, Operation};

impl Deployment {
    /// Gives every node that answers the newest revision, and the groups of `nodes` (by default each
    /// group) the members that it names. It waits for new nodes to be started, and for no other group,
    /// which may be down. Returns the nodes that did not answer in the end.
    pub async fn finish(mut self, nodes: Option<&[NodeId]>, patience: Duration) -> Result<Vec<NodeId>> {
        self.save()?;
        self.lock = None;
        let mut silent = Vec::new();
        let finished = persist(patience, async || {
            let mut turn = Self::take_turn(self.operator.clone())?;
            let admin = turn.admin()?;
            let statuses = admin.statuses(turn.file.members()).await;
            silent = statuses.iter().filter(|(_, status)| status.is_err()).map(|(&id, _)| id).collect();
            turn.take_step(&admin, nodes, &statuses.into_values().flatten().collect::<Vec<_>>()).await
        });
        finished
            .await
            .context("the change is recorded, and `superbuilder admin finish` carries on with it")?;
        Ok(silent)
    }

    /// Sends the file to `nodes`, and returns those that did not take it. Gateways come last, so that
    /// clients are offered nothing that the groups do not know of.
    pub(super) async fn publish(&self, admin: &Admin, nodes: Vec<NodeId>) -> BTreeMap<NodeId, AdminError> {
        let (gateways, replicas): (Vec<_>, Vec<_>) = nodes.into_iter().partition(NodeId::is_gateway);
        let mut uninformed = BTreeMap::new();
        for wave in [replicas, gateways] {
            let mut calls = JoinSet::new();
            for id in wave {
                let (admin, file) = (admin.clone(), self.file.clone());
                calls.spawn(async move { admin.publish(id, &file).await.err().map(|error| (id, error)) });
            }
            uninformed.extend(calls.join_all().await.into_iter().flatten());
        }
        uninformed
    }

    /// Returns what there is still to wait for.
    async fn take_step(
        &mut self,
        admin: &Admin,
        only: Option<&[NodeId]>,
        answers: &[NodeStatus],
    ) -> Result<Option<String>> {
        let is_concerned = |group: &Name| only.is_none_or(|nodes| nodes.iter().any(|id| id.group == *group));
        if self.file.network.builders.last().is_some_and(|last| is_concerned(&last.name)) {
            self.advance_announcement(answers)?;
        }
        let revision = self.file.network.revision;
        let behind: Vec<NodeId> =
            answers.iter().filter(|status| status.revision != revision).map(|status| status.id).collect();
        if !behind.is_empty() {
            let hitch =
                self.publish(admin, behind).await.pop_first().map(|(_, error)| format!(", but {error}"));
            return Ok(Some(format!("the nodes to take revision {revision}{}", hitch.unwrap_or_default())));
        }

        let is_ready = |id: &NodeId| answers.iter().any(|status| status.id == *id && status.role.ready);
        let marks = self.file.founding.len();
        let unready: BTreeSet<Name> =
            self.file.nodes.keys().filter(|id| !is_ready(id)).map(|id| id.group).collect();
        self.file.founding.retain(|group| unready.contains(group));
        if self.file.founding.len() < marks {
            self.save_revision()?;
            return Ok(Some(format!("the nodes to take revision {}", revision + 1)));
        }

        let mut gateways = only.into_iter().flatten().filter(|id| id.is_gateway());
        let mut awaited = gateways.find_map(|&id| self.to_start(id, answers));
        for group in self.file.network.groups().filter(is_concerned) {
            awaited = awaited
                .or(self.change_members(admin, group, answers).await)
                .or(self.awaited_by(group, answers));
        }
        Ok(awaited)
    }

    /// What the operator must do if `id` does not answer.
    fn to_start(&self, id: NodeId, answers: &[NodeStatus]) -> Option<String> {
        let host = self.host_of(id).filter(|_| answers.iter().all(|status| status.id != id))?;
        Some(format!(
            "{id} to start: copy {} to {}, and run `superbuilder host` on it",
            self.folder(host.name).path().display(),
            host.address
        ))
    }

    /// Removes before it adds: a member that is gone for good would only raise the majority.
    async fn change_members(&self, admin: &Admin, group: Name, answers: &[NodeStatus]) -> Option<String> {
        let wanted = self.file.network.members(group)?;
        let to_start = |number| self.to_start(NodeId { group, number }, answers);
        let own = answers.iter().filter(|status| status.id.group == group);
        let leader = NodeStatus::leader(own).and_then(|status| status.role.replica.as_ref());
        let Some(leader) = leader.filter(|_| !self.file.founding.contains(&group)) else {
            return wanted.iter().copied().find_map(to_start).or(Some(format!("{group} to have a leader")));
        };
        let member = |number| leader.members.iter().find(|member| member.number == number);
        let (operation, awaited) = match leader.members.iter().find(|member| !wanted.contains(&member.number))
        {
            Some(unwanted) => (
                Operation::RemoveMember(unwanted.number),
                format!("{group}/{} to be removed", unwanted.number),
            ),
            None => {
                let number = wanted
                    .iter()
                    .copied()
                    .find(|&number| member(number).is_none_or(|member| !member.voter))?;
                if let Some(awaited) = to_start(number) {
                    return Some(awaited);
                } else if member(number).is_some() {
                    return Some(format!("{group}/{number} to catch up"));
                }
                (Operation::AddMember(number), format!("{group}/{number} to be added"))
            }
        };
        Some(ask(admin, leader.id, operation, awaited).await)
    }
}
