//! Moving leaders, and restarting nodes without an election.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use sb_protocol::{Name, NodeId};

use super::{ask, persist};
use crate::NetworkFile;
use crate::admin::{Admin, NodeStatus, Operation, Standing};

/// Has whoever leads the group of `node` pass the lead to it, and waits until it leads.
pub async fn make_leader(admin: &Admin, file: &NetworkFile, node: NodeId, patience: Duration) -> Result<()> {
    ensure!(!node.is_gateway() && file.nodes.contains_key(&node), "there is no replica {node}");
    hand_over(admin, file, node.group, Some(node.number), |leader| leader == node, patience).await
}

/// Has `node` pass the lead to the fittest of its peers, if it has any, and waits until another leads.
pub(super) async fn relieve(
    admin: &Admin,
    file: &NetworkFile,
    node: NodeId,
    patience: Duration,
) -> Result<()> {
    if node.is_gateway() || file.group(node.group).len() == 1 {
        return Ok(());
    }
    hand_over(admin, file, node.group, None, |leader| leader != node, patience).await
}

async fn hand_over(
    admin: &Admin,
    file: &NetworkFile,
    group: Name,
    successor: Option<u16>,
    will_do: impl Fn(NodeId) -> bool,
    patience: Duration,
) -> Result<()> {
    persist(patience, async || {
        let statuses = admin.statuses(file.group(group)).await;
        let Some(&NodeStatus { id: leader, time_ms, .. }) = NodeStatus::leader(statuses.values().flatten())
        else {
            return Ok(Some(format!("{group} to have a leader")));
        };
        if will_do(leader) {
            return Ok(None);
        }
        // A link is made in the first part of a slot, and a change of leader then would cost its bundles the slot.
        let slot_ms = file.network.slot_ms;
        tokio::time::sleep(Duration::from_millis((slot_ms + slot_ms / 2 - time_ms % slot_ms) % slot_ms))
            .await;
        Ok(Some(ask(admin, leader, Operation::HandOver(successor), format!("{leader} to hand over")).await))
    })
    .await
}

/// Restarts `nodes` one at a time, each only when its whole group is ready and another replica leads.
/// A node exits when asked, and whatever supervises it starts it again.
pub async fn restart_in_turn(
    admin: &Admin,
    file: &NetworkFile,
    nodes: &[NodeId],
    patience: Duration,
) -> Result<()> {
    // Each group's leader comes last, so that its lead moves only once.
    let statuses = admin.statuses(nodes.iter().copied()).await;
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|id| {
        (id.is_gateway(), id.group, statuses[id].as_ref().is_ok_and(|status| status.role.leading))
    });
    for id in nodes {
        let group = file.group(id.group);
        await_ready(admin, &group, None, patience).await?;
        relieve(admin, file, id, patience).await?;
        let old_run = admin.status(id).await?.run;
        tracing::info!("restarting {id}");
        admin.exit(id).await?;
        await_ready(admin, &group, Some(old_run), patience).await?;
    }
    Ok(())
}

async fn await_ready(
    admin: &Admin,
    group: &[NodeId],
    old_run: Option<u64>,
    patience: Duration,
) -> Result<()> {
    persist(patience, async || {
        let statuses = admin.statuses(group.iter().copied()).await;
        // The leader's word counts too: it is the one that will have to do without the next replica.
        let leader =
            NodeStatus::leader(statuses.values().flatten()).and_then(|status| status.role.replica.as_ref());
        let is_ready = |status: &NodeStatus| {
            let is_counted_on = leader.is_some_and(|leader| {
                leader.members.iter().any(|member| {
                    member.number == status.id.number && member.standing == Some(Standing::Good)
                })
            });
            status.role.ready && Some(status.run) != old_run && (status.id.is_gateway() || is_counted_on)
        };
        let unready = statuses.iter().find(|(_, status)| !status.as_ref().is_ok_and(is_ready));
        Ok(unready.map(|(id, _)| format!("{id} to be ready")))
    })
    .await
}

/// Moves leaders until no host leads two more groups than another that could take one of them.
/// Returns the new leaders.
pub async fn spread_leaders(admin: &Admin, file: &NetworkFile, patience: Duration) -> Result<Vec<NodeId>> {
    let statuses: Vec<NodeStatus> = admin.statuses(file.members()).await.into_values().flatten().collect();
    let leader = |group| {
        Some((group, NodeStatus::leader(statuses.iter().filter(|status| status.id.group == group))?.id))
    };
    let present: BTreeMap<Name, NodeId> = file.network.groups().filter_map(leader).collect();
    let candidates: Vec<NodeId> =
        statuses.iter().filter(|status| status.role.ready).map(|status| status.id).collect();

    let mut planned = present.clone();
    loop {
        let address = |id: &NodeId| &file.nodes[id].address;
        let load = |id: &NodeId| planned.values().filter(|leader| address(leader) == address(id)).count();
        let gain =
            |candidate: &NodeId| Some(load(planned.get(&candidate.group)?).saturating_sub(load(candidate)));
        let best = candidates
            .iter()
            .filter(|candidate| gain(candidate) >= Some(2))
            .max_by_key(|candidate| gain(candidate));
        let Some(&best) = best else { break };
        planned.insert(best.group, best);
    }

    planned.retain(|group, leader| present[group] != *leader);
    for &leader in planned.values() {
        make_leader(admin, file, leader, patience).await?;
    }
    Ok(planned.into_values().collect())
}
