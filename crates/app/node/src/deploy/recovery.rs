//! Seeing one replica through its recovery of a group from the archives.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sb_group::{ListedSingle, RecoveryStatus};
use sb_protocol::{Hasher, Name, NodeId};
use serde::Serialize;
use tokio::task::JoinSet;

use super::{Override, ROUND_PATIENCE, ask, persist};
use crate::admin::{Admin, NodeStatus, Operation, Standing};
use crate::{NetworkFile, OperatorFolder, Revision, files};

/// A prepared recovery lapses after ten times this.
const RENEW_EVERY: Duration = Duration::from_millis(500);

/// The singles that a recovery would give up. They were told to clients while their ledger could not reach its archives.
#[derive(Debug)]
pub struct LostSingles {
    /// Those that the gateways have noted, and that will fail as `lost`.
    pub lost: Singles,
    /// Those that were told otherwise, and have landed since the ledger went on from old disks.
    pub landed: Singles,
    /// Whether every gateway has answered, so that there are no others.
    pub is_complete: bool,
}

/// One part of that list.
#[derive(Debug)]
pub struct Singles {
    /// By id.
    pub singles: Vec<ListedSingle>,
    /// Where they are saved, one to a line, if there are any.
    pub file: Option<PathBuf>,
}

/// The chosen replica cannot recover its group, for this reason.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} refuses to recover {group}: {1}. If the archives lack part of the log, and no newer disk can be started, stop \
     every host and use `superbuilder restore`",
    group = .0.group
)]
pub struct RecoveryRefused(pub NodeId, pub String);

/// The party that overrides a group: the operator, or a ledger's owner.
pub(super) trait Overseer {
    /// Its folder, and the network file as it last read that.
    fn view(&self) -> (&OperatorFolder, &NetworkFile);

    /// What to do if `id` does not answer.
    fn start_advice(&self, id: NodeId) -> Option<String>;

    /// Whether `id` may have been told to recover.
    fn has_chosen(&self, id: NodeId) -> bool;

    /// Whether the chosen replica, which `has` this file, may begin.
    async fn may_begin(&self, request: Override<'_>, has: Revision) -> Result<bool>;

    /// Lets its prepared recovery go on, if it can. Returns what to wait for.
    async fn confirm(&self, admin: &Admin, request: Override<'_>, has: Revision) -> Result<String>;

    /// Waits until `chosen` has logged a new generation. If that may lose singles, it goes on only once `consent` has
    /// passed. A replica forgets an unfinished recovery when it restarts or gets other gateways or archives, and is then asked again.
    /// Returns `false` if the group has got a leader in another way.
    async fn recover(
        &self,
        request @ Override { chosen, forged, patience, .. }: Override<'_>,
        mut consent: impl FnMut(&LostSingles) -> Result<()>,
    ) -> Result<bool> {
        let ((folder, file), group) = (self.view(), chosen.group);
        let admin = folder.admin()?.with_patience(ROUND_PATIENCE);
        let (mut asked_run, mut has_recovered, mut has_met_rival) = (None, true, false);
        // Its task ends with it.
        let mut renewals = JoinSet::new();
        persist(patience, async || {
            let Ok(own) = admin.status(chosen).await else {
                return Ok(Some(self.start_advice(chosen).unwrap_or(format!("{chosen} to answer"))));
            };
            let awaited = match own.role.recovery.as_ref().filter(|_| asked_run == Some(own.run)) {
                Some(RecoveryStatus::Done { is_complete, restarted, .. }) => {
                    if *is_complete && !restarted.is_empty() && file.network.ledger(group).is_some() {
                        tracing::warn!(
                            "the gateways {restarted:?} have restarted since the last entry of {group}. If a disk of theirs \
                             is from a copy, singles that it told may be lost without being listed, and read as unknown"
                        );
                    }
                    return Ok(None);
                }
                Some(RecoveryStatus::Working(awaited)) => awaited.clone(),
                Some(RecoveryStatus::Prepared) => self.confirm(&admin, request, own.file).await?,
                // It had finished and restarted, and was asked again before it was elected.
                Some(RecoveryStatus::Refused(_)) if own.leads_alone_after_a_recovery() => return Ok(None),
                // A peer may have overtaken it, by an earlier command or to resume the group.
                Some(RecoveryStatus::Refused(_))
                    if !has_met_rival && self.has_rival(&admin, chosen).await =>
                {
                    (asked_run, has_met_rival) = (None, true);
                    format!("{chosen} to begin again")
                }
                Some(RecoveryStatus::Refused(reason)) => bail!(RecoveryRefused(chosen, reason.clone())),
                Some(&RecoveryStatus::NeedsConsent { is_complete, .. }) => {
                    if let Some(awaited) = check_loses_least(&own, &self.peers_of(&admin, chosen).await)? {
                        return Ok(Some(awaited));
                    }
                    consent(&self.save_lost_singles(chosen, is_complete).await?)?;
                    ask(&admin, chosen, Operation::AcceptLoss, format!("{chosen} to go on")).await
                }
                // It has finished and restarted, or its answer to the request was lost.
                None if own.leads_alone_after_a_recovery() => return Ok(None),
                None => {
                    if is_led(self.peers_of(&admin, chosen).await.iter().chain([&own])) {
                        has_recovered = false;
                        return Ok(None);
                    }
                    if !self.may_begin(request, own.file).await? {
                        return Ok(Some(format!("{chosen} to take the newest network file")));
                    }
                    if renewals.is_empty() {
                        renewals.spawn(keep_renewing(folder.admin()?, chosen));
                    }
                    let begin = async {
                        for &lead in forged {
                            admin.operate(chosen, Operation::CallForged(lead)).await?;
                        }
                        admin.operate(chosen, Operation::PrepareOverride).await
                    };
                    match begin.await {
                        Ok(()) => {
                            asked_run = Some(own.run);
                            format!("{chosen} to recover {group} from its archives")
                        }
                        Err(error) => format!("{chosen} to begin, but {error}"),
                    }
                }
            };
            Ok(Some(awaited))
        }).await?;
        Ok(has_recovered)
    }

    async fn has_rival(&self, admin: &Admin, chosen: NodeId) -> bool {
        self.view().1.group(chosen.group).iter().any(|&id| id != chosen && self.has_chosen(id)) || {
            let peers = self.peers_of(admin, chosen).await;
            is_led(&peers) || peers.iter().any(|it| it.role.recovery.is_some() || it.rank().0 > 0)
        }
    }

    async fn peers_of(&self, admin: &Admin, id: NodeId) -> Vec<NodeStatus> {
        let peers = self.view().1.group(id.group).into_iter().filter(|&peer| peer != id);
        admin.statuses(peers).await.into_values().flatten().collect()
    }

    /// The replica has the list only in memory, so it goes to the operator's disk before anything is given up.
    async fn save_lost_singles(&self, chosen: NodeId, is_complete: bool) -> Result<LostSingles> {
        let singles = self.view().0.admin()?.lost_singles(chosen).await?;
        let (lost, landed) = singles.into_iter().partition(|it| it.landed_at.is_none());
        let (lost, landed) = (self.save_in("lost", chosen, lost)?, self.save_in("landed", chosen, landed)?);
        Ok(LostSingles { lost, landed, is_complete })
    }

    fn save_in(&self, folder: &str, chosen: NodeId, singles: Vec<ListedSingle>) -> Result<Singles> {
        Ok(Singles { file: save_list(self.view().0, folder, chosen.group, &singles)?, singles })
    }
}

/// Saves what `group` may lose in the party's `folder`, one item to a line, and returns where, if there is any.
pub(super) fn save_list(
    party: &OperatorFolder,
    folder: &str,
    group: Name,
    items: &[impl Serialize],
) -> Result<Option<PathBuf>> {
    if items.is_empty() {
        return Ok(None);
    }
    let mut lines = Vec::new();
    for item in items {
        serde_json::to_writer(&mut lines, item)?;
        lines.push(b'\n');
    }
    // Named by its contents, so that a repeated command neither writes it twice nor writes over another.
    let digest = const_hex::encode(&Hasher::new("lost singles").bytes(&lines).finish().0[..4]);
    let path = party.path().join(folder).join(format!("{group}.{digest}.jsonl"));
    files::write_public(&path, &lines)?;
    Ok(Some(path))
}

async fn keep_renewing(admin: Admin, chosen: NodeId) -> Infallible {
    loop {
        tokio::time::sleep(RENEW_EVERY).await;
        let _is_begun_again_if_need_be = admin.operate(chosen, Operation::RenewOverride).await;
    }
}

/// A replica is ready only under a leader, which the operator's machine may be cut off from.
pub(super) fn is_led<'a>(replicas: impl IntoIterator<Item = &'a NodeStatus>) -> bool {
    replicas.into_iter().any(|status| status.role.leading || status.role.ready)
}

/// A recovery keeps the chosen replica's own log beyond the archives'. So a peer with more of it may have the singles
/// that are about to be given up. Returns what to wait for, if that is not known yet.
fn check_loses_least(chosen: &NodeStatus, peers: &[NodeStatus]) -> Result<Option<String>> {
    let Some(own) = &chosen.role.replica else { bail!("{} is not a replica", chosen.id) };
    for peer in peers.iter().filter_map(|status| status.role.replica.as_ref()) {
        if peer.standing == Standing::Loading {
            return Ok(Some(format!("{} to read its disk, or be stopped", peer.id)));
        }
        ensure!(
            (peer.generation, peer.sound_end) <= (own.generation, own.sound_end),
            "{} holds more of the log than {}: choose it, or stop it",
            peer.id,
            own.id
        );
    }
    Ok(None)
}
