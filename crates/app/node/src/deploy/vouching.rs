//! The operator's word that no disk is old, which stands in for the peers and witnesses that are down.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sb_protocol::Name;

use super::{Role, archives::witness_awaited_by, persist};
use crate::NetworkFile;
use crate::admin::{Admin, AdminError, Health, NodeStatus, Operation, Protection};

/// A leader logs an entry each second, and archives that serve have it soon after.
const ARCHIVING_TIME: Duration = Duration::from_secs(2);

/// How a group or a set of archives stands.
enum Standing {
    Serves,
    /// For this, in words.
    Waits(String),
    /// The operator's word cannot help, for this reason.
    Stuck(String),
}

/// Vouches for `group`, and returns once it serves.
pub async fn vouch(admin: &Admin, file: &NetworkFile, group: Name, patience: Duration) -> Result<()> {
    ensure!(
        file.role(group).is_some_and(|role| role != Role::Gateway),
        "there is no ledger or builder group {group}, and no such set of archives"
    );
    give_word(admin, file, group).await?.iter().for_each(|silence| tracing::warn!("{silence}"));
    persist(patience, async || match standing(admin, file, group).await {
        Standing::Serves => Ok(None),
        Standing::Waits(awaited) => Ok(Some(awaited)),
        Standing::Stuck(reason) => bail!("{reason}"),
    })
    .await
}

/// Vouches for whichever of `groups` wait, until none does. Returns why any others do not serve.
///
/// A group may begin to wait only once its archives serve, so all are looked at again and again. The archives come first.
pub async fn vouch_where_needed(
    admin: &Admin,
    file: &NetworkFile,
    groups: &[Name],
    patience: Duration,
) -> Result<Vec<String>> {
    let mut groups =
        Vec::from_iter(groups.iter().copied().filter(|&it| file.role(it) != Some(Role::Gateway)));
    groups.sort_by_key(|&it| file.network.members(it).is_some());
    let mut stuck = Vec::new();
    persist(patience, async || {
        stuck.clear();
        let mut first_awaited = None;
        for &group in &groups {
            match standing(admin, file, group).await {
                Standing::Serves => {}
                Standing::Stuck(reason) => stuck.push(reason),
                Standing::Waits(awaited) => {
                    let refusal = give_word(admin, file, group).await.err();
                    first_awaited.get_or_insert(refusal.map_or(awaited, |it| format!("{group}, since {it}")));
                }
            }
        }
        Ok(first_awaited)
    })
    .await?;
    Ok(stuck)
}

/// A node that is down may be the very reason why the others wait, so it is only returned among the silent.
async fn give_word(admin: &Admin, file: &NetworkFile, group: Name) -> Result<Vec<AdminError>> {
    let (mut has_any_vouched, mut refusal, mut silent) = (false, None, Vec::new());
    for id in file.group(group) {
        match admin.operate(id, Operation::Vouch).await {
            Ok(()) => has_any_vouched = true,
            Err(error @ AdminError::Refused(..)) => refusal = Some(error),
            Err(error) => silent.push(error),
        }
    }
    if let Some(refusal) = refusal {
        bail!("some nodes of {group} have refused ({refusal}): repeat the command");
    }
    ensure!(has_any_vouched, "no node of {group} answers");
    Ok(silent)
}

async fn standing(admin: &Admin, file: &NetworkFile, group: Name) -> Standing {
    let statuses = admin.statuses(file.group(group)).await;
    let running = Vec::from_iter(statuses.values().flatten());
    let unwell = running.iter().find_map(|it| match &it.role.health {
        Health::Down(why) => Some(format!("{} to serve: {why}", it.id)),
        Health::Good | Health::Degraded(_) => None,
    });
    let (leader, size) = (NodeStatus::leader(running.iter().copied()), file.group(group).len());
    let stoppage = running.iter().find_map(|it| it.role.replica.as_ref()?.stoppage.as_ref());
    // A leader that has lost its majority only falls quiet at first.
    let serving = running.iter().filter(|it| !matches!(it.role.health, Health::Down(_))).count();
    let voters = leader
        .and_then(|it| it.role.replica.as_ref())
        .map_or(size, |it| it.members.iter().filter(|it| it.voter).count());
    if let Some(leader) =
        leader.filter(|it| !matches!(it.role.health, Health::Down(_)) && 2 * serving > voters)
    {
        if let Some(witness) = witness_awaited_by(file, leader) {
            Standing::Waits(witness)
        } else if file.network.builder(group).is_some() && !is_being_archived(admin, leader).await {
            // A ledger's singles need no archives.
            Standing::Waits(format!(
                "{group} to be served by its archives. If they wait too, vouch with no group named"
            ))
        } else {
            Standing::Serves
        }
    } else if 2 * running.len() <= size {
        Standing::Stuck(format!(
            "{group} cannot serve, since only {} of its {size} nodes answer",
            running.len()
        ))
    } else if let Some(stoppage) = stoppage {
        Standing::Stuck(format!("{group} cannot serve: {stoppage}"))
    } else if file.network.members(group).is_some() {
        Standing::Waits(unwell.unwrap_or_else(|| format!("{group} to have a leader")))
    } else {
        unwell.map_or(Standing::Serves, Standing::Waits)
    }
}

/// Whether the archives soon have an entry that `leader` had yet to apply. What it says of them may be from before a fault.
async fn is_being_archived(admin: &Admin, leader: &NodeStatus) -> bool {
    let Some(before) = &leader.role.replica else { return false };
    let has_archived_more = async || {
        let after = admin.status(leader.id).await.ok().and_then(|it| it.role.replica);
        let has_more = after.is_some_and(|it| it.archived_index > before.applied_index);
        Ok((!has_more).then(|| format!("the archives of {}", leader.id.group)))
    };
    before.protection == Protection::NoArchives || persist(ARCHIVING_TIME, has_archived_more).await.is_ok()
}
