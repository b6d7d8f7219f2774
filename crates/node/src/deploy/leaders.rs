//! Moving leaders, and restarting nodes without an election.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use sb_protocol::{Name, NodeId};

use super::persist;
use crate::NetworkFile;
use crate::admin::{Admin, NodeStatus, Operation, Standing};

/// Has `leader` pass the lead to the replica `successor`, or to the fittest, and waits until another leads.
pub async fn hand_over(
    admin: &Admin,
    leader: NodeId,
    successor: Option<u16>,
    patience: Duration,
) -> Result<()> {
    persist(patience, async || {
        let Some(replica) = admin.status(leader).await?.role.replica else { return Ok(None) };
        if replica.leader.is_some_and(|number| number != leader.number) {
            return Ok(None);
        }
        let refusal = if replica.leading {
            admin.operate(leader, Operation::HandOver(successor)).await.err()
        } else {
            None
        };
        Ok(Some(format!(
            "{leader} to hand over{}",
            refusal.map(|error| format!(", but {error}")).unwrap_or_default()
        )))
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
    for &id in nodes {
        let group: Vec<NodeId> =
            file.members().into_iter().filter(|member| member.group == id.group).collect();
        await_ready(admin, &group, None, patience).await?;
        if group.len() > 1 {
            hand_over(admin, id, None, patience).await?;
        }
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
    for (group, leader) in &planned {
        hand_over(admin, present[group], Some(leader.number), patience).await?;
    }
    Ok(planned.into_values().collect())
}
