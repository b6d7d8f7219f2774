//! Moving leaders, and restarting nodes without an election.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use sb_group::UNTRUSTED_GAUGE;
use sb_protocol::{Name, NodeId};
use tokio::time::Instant;

use super::{POLL, UNREADY_PATIENCE, ask, persist};
use crate::admin::{Admin, AdminError, NodeStatus, Operation, RESERVED_FOR, ReplicaStatus, Standing};
use crate::{NetworkFile, OperatorFolder};

/// Has whoever leads the group of `node` pass the lead to it, and waits until it leads.
pub async fn make_leader(admin: &Admin, file: &NetworkFile, node: NodeId, patience: Duration) -> Result<()> {
    ensure!(file.is_replica(node) && file.nodes.contains_key(&node), "there is no replica {node}");
    hand_over(admin, file, node.group, Some(node.number), |leader| leader == node, patience).await?;
    keep_lead(admin, node).await;
    Ok(())
}

/// Tells `leader` not to give the lead back, in case it has been standing in for another replica.
async fn keep_lead(admin: &Admin, leader: NodeId) {
    let _may_have_lost_it_since = admin.operate(leader, Operation::HandOver(Some(leader.number))).await;
}

/// Has `node` pass the lead to the fittest of its peers, if it has any, and waits until another leads.
async fn relieve(admin: &Admin, file: &NetworkFile, node: NodeId, patience: Duration) -> Result<()> {
    if !file.is_replica(node) || file.group(node.group).len() == 1 {
        return Ok(());
    }
    hand_over(admin, file, node.group, None, |leader| leader != node, patience).await
}

/// Has the group of `node` remove it, and waits until a majority of the voters that are left know so.
/// One that did not would wait for `node` after a restart.
///
/// It is first asked to hand over. But it may be a thief's, or out of reach, and so may whichever replica leads.
/// Those that are `staying` and answer are then told to ignore all others, until one of themselves leads.
pub(super) async fn dismiss(
    admin: &Admin,
    file: &NetworkFile,
    node: NodeId,
    staying: &[NodeId],
    patience: Duration,
) -> Result<()> {
    let mut peers = file.group(node.group);
    peers.retain(|&id| id != node);
    let by_asking = persist(patience, async || {
        let statuses: Vec<_> = admin.statuses(peers.clone()).await.into_values().flatten().collect();
        if NodeStatus::leader(&statuses).is_none() {
            relieve(admin, file, node, patience).await?;
        }
        Ok(advance_removal(admin, &statuses, node).await)
    });
    if by_asking.await.is_ok() {
        return Ok(());
    }
    persist(patience, async || {
        let statuses: Vec<_> = admin.statuses(staying.to_vec()).await.into_values().flatten().collect();
        // A leader among them may need the vote of one that is leaving.
        if NodeStatus::leader(&statuses).is_none() {
            ensure!(can_elect(&statuses), "{} cannot do without {node}", node.group);
            let mut others = file.group(node.group);
            others.retain(|&id| statuses.iter().all(|peer| peer.id != id));
            for peer in &statuses {
                for other in &others {
                    let _is_asked_again = admin.operate(peer.id, Operation::Ignore(other.number)).await;
                }
            }
        }
        Ok(advance_removal(admin, &statuses, node).await)
    })
    .await
}

/// Asks whichever of its `peers` leads to remove `node`, and returns what there is still to wait for.
async fn advance_removal(admin: &Admin, peers: &[NodeStatus], node: NodeId) -> Option<String> {
    let Some(leader) = NodeStatus::leader(peers).and_then(|it| it.role.replica.as_ref()) else {
        return Some(format!("another replica than {node} to lead"));
    };
    let lacks_it = |view: &ReplicaStatus| view.members.iter().all(|member| member.number != node.number);
    if lacks_it(leader) {
        let views = peers.iter().filter_map(|status| status.role.replica.as_ref());
        let aware: Vec<_> = views.filter(|view| lacks_it(view)).collect();
        return (!is_majority(&aware, leader)).then(|| format!("its peers to know that {node} is removed"));
    }
    Some(ask(admin, leader.id, Operation::RemoveMember(node.number), format!("{node} to be removed")).await)
}

/// Whether these `replicas` of one group could elect a leader with no help from its other voters.
pub(super) fn can_elect<'a>(replicas: impl IntoIterator<Item = &'a NodeStatus>) -> bool {
    let views = replicas.into_iter().filter_map(|status| status.role.replica.as_ref());
    let good: Vec<_> = views.filter(|view| view.standing == Standing::Good).collect();
    good.iter().max_by_key(|view| view.commit_index).is_some_and(|newest| is_majority(&good, newest))
}

/// Whether `replicas` are more than half of the voters, as `view` has them.
fn is_majority(replicas: &[&ReplicaStatus], view: &ReplicaStatus) -> bool {
    let voters = || view.members.iter().filter(|member| member.voter);
    let among = voters().filter(|voter| replicas.iter().any(|replica| replica.id.number == voter.number));
    2 * among.count() > voters().count()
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
        // The group saves nothing while its leader waits for a successor that cannot take over.
        let is_ready = |id: &NodeId| statuses[id].as_ref().is_ok_and(|status| status.role.ready);
        if let Some(unready) = successor.map(|number| NodeId { group, number }).filter(|id| !is_ready(id)) {
            return Ok(Some(format!("{unready} to be ready")));
        }
        // A link is made in the first part of a slot, and a change of leader then would cost its bundles the slot.
        let slot_ms = file.network.slot_ms;
        tokio::time::sleep(Duration::from_millis((slot_ms + slot_ms / 2 - time_ms % slot_ms) % slot_ms))
            .await;
        Ok(Some(ask(admin, leader, Operation::HandOver(successor), format!("{leader} to hand over")).await))
    })
    .await
}

/// Restarts the `chosen` nodes, one group after another. A group with a node that is not ready
/// could not spare another, and is passed over. Returns those, each with the node that held it up.
///
/// A node that does not come back is an error, since the next might not either.
pub async fn restart_in_turn(
    operator: &OperatorFolder,
    admin: &Admin,
    file: &NetworkFile,
    chosen: &[NodeId],
    patience: Duration,
) -> Result<BTreeMap<Name, NodeId>> {
    let (mut waiting, mut give_up_at) = (Vec::from_iter(chosen.iter().map(|id| id.group)), None);
    waiting.dedup();
    loop {
        let mut held_up = BTreeMap::new();
        for &group in &waiting {
            match first_unready(admin, &file.group(group), None).await {
                Some(id) => drop(held_up.insert(group, id)),
                None => {
                    let command = rand::random();
                    let restarted =
                        restart_group(operator, admin, file, group, chosen, command, patience).await;
                    for id in file.group(group) {
                        let _lapses_anyway = admin.release(id, command).await;
                    }
                    restarted?;
                }
            }
        }
        let give_up_at = *give_up_at.get_or_insert(Instant::now() + patience.min(UNREADY_PATIENCE));
        if held_up.is_empty() || Instant::now() >= give_up_at {
            return Ok(held_up);
        }
        waiting.retain(|group| held_up.contains_key(group));
        tokio::time::sleep(POLL).await;
    }
}

/// One node at a time, each only when the whole group is ready and another replica leads. A node
/// exits when asked, and whatever supervises it starts it again.
async fn restart_group(
    operator: &OperatorFolder,
    admin: &Admin,
    file: &NetworkFile,
    group: Name,
    chosen: &[NodeId],
    command: u64,
    patience: Duration,
) -> Result<()> {
    // The leader comes last, so that the lead moves only once.
    let mut nodes = file.group(group);
    let statuses = admin.statuses(nodes.clone()).await;
    nodes.sort_by_key(|id| statuses[id].as_ref().is_ok_and(|status| status.role.leading));
    for &id in nodes.iter().filter(|id| chosen.contains(id)) {
        reserve(admin, &file.group(group), command, patience).await?;
        relieve(admin, file, id, patience).await?;
        let old_run = admin.status(id).await?.run;
        // A change that is made before this shows in the file. One that is made after it finds the node down.
        let turn = super::Deployment::exists(operator).then(|| super::lock(operator)).transpose()?;
        ensure!(
            NetworkFile::load(&operator.network_file())?.group(group) == file.group(group),
            "another command has changed {group}: repeat the restart once that is done"
        );
        // The hand-over may have outlasted the reservation.
        reserve(admin, &file.group(group), command, patience).await?;
        tracing::info!("restarting {id}");
        admin.exit(id).await?;
        drop(turn);
        let unready = async || {
            Ok(first_unready(admin, &nodes, Some(old_run)).await.map(|id| format!("{id} to be ready")))
        };
        persist(patience, unready).await?;
        await_trust(admin, file, id, patience).await?;
    }
    Ok(())
}

/// If `restarted` is an archive, waits until the leaders that it serves have logged its new incarnation. That takes both
/// other archives, and a group that trusts only one must hear every witness group again (rule 17).
async fn await_trust(admin: &Admin, file: &NetworkFile, restarted: NodeId, patience: Duration) -> Result<()> {
    let Some(set) = file.archives.0.iter().find(|set| set.name == restarted.group) else { return Ok(()) };
    let (replicas, ready_at) =
        (Vec::from_iter(set.groups.iter().flat_map(|&it| file.group(it))), Instant::now());
    persist(patience, async || {
        let ready_ms = ready_at.elapsed().as_millis() as f64;
        let statuses = admin.statuses(replicas.clone()).await;
        let lags = |&&group: &&Name| {
            let leader = NodeStatus::leader(statuses.values().flatten().filter(|it| it.id.group == group));
            leader.and_then(|it| it.role.gauges.get(UNTRUSTED_GAUGE)).is_some_and(|&it| it >= ready_ms)
        };
        Ok(set.groups.iter().find(lags).map(|group| format!("{group} to trust all of {}", set.name)))
    })
    .await
}

/// Waits until all of `group` are reserved for `command`, and ready. Every command asks in the same order, so no two
/// wait for each other.
async fn reserve(admin: &Admin, group: &[NodeId], command: u64, patience: Duration) -> Result<()> {
    persist(patience.max(2 * RESERVED_FOR), async || {
        let begun = Instant::now();
        for &id in group {
            // A node of the last release hangs up. One that is down is found unready below.
            if let Err(AdminError::Refused(..)) = admin.reserve(id, command).await {
                return Ok(Some(format!("another command to finish restarting {}", id.group)));
            }
        }
        let unready = first_unready(admin, group, None).await.map(|id| format!("{id} to be ready"));
        Ok(unready.or((begun.elapsed() > RESERVED_FOR / 2).then(|| "the nodes to answer sooner".into())))
    })
    .await
}

async fn first_unready(admin: &Admin, group: &[NodeId], old_run: Option<u64>) -> Option<NodeId> {
    let statuses = admin.statuses(group.iter().copied()).await;
    // The leader's word counts too: it is the one that will have to do without the next replica.
    let leader =
        NodeStatus::leader(statuses.values().flatten()).and_then(|status| status.role.replica.as_ref());
    let is_ready = |status: &NodeStatus| {
        let is_counted_on = leader.is_some_and(|leader| {
            leader
                .members
                .iter()
                .any(|member| member.number == status.id.number && member.standing == Some(Standing::Good))
        });
        status.role.ready && Some(status.run) != old_run && (status.role.replica.is_none() || is_counted_on)
    };
    statuses.iter().find(|(_, status)| !status.as_ref().is_ok_and(is_ready)).map(|(&id, _)| id)
}

/// Moves leaders until no host leads two more groups than another that could take one of them.
/// Returns the new leaders.
pub async fn spread_leaders(admin: &Admin, file: &NetworkFile, patience: Duration) -> Result<Vec<NodeId>> {
    let statuses: Vec<NodeStatus> = admin.statuses(file.members()).await.into_values().flatten().collect();
    let leader = |group| {
        Some((group, NodeStatus::leader(statuses.iter().filter(|status| status.id.group == group))?.id))
    };
    let present: BTreeMap<Name, NodeId> =
        file.network.groups().filter(|&it| !file.is_owned(it)).filter_map(leader).collect();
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

    // One that only stands in would soon give the lead back, and upset the plan. It still may to a replica that is down.
    let is_whole = |group| file.group(group).iter().all(|id| candidates.contains(id));
    for (group, leader) in planned.extract_if(.., |group, leader| present[group] == *leader) {
        if is_whole(group) {
            keep_lead(admin, leader).await;
        }
    }
    for &leader in planned.values() {
        make_leader(admin, file, leader, patience).await?;
    }
    if let Some(group) = file
        .network
        .groups()
        .find(|it| !present.contains_key(it) && !file.founding.contains(it) && !file.is_owned(*it))
    {
        ensure!(!present.is_empty(), "no group has a leader");
        tracing::warn!("{group} has no leader, and was left out");
    }
    Ok(planned.into_values().collect())
}
