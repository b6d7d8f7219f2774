//! Going on without a ledger that is down, when it may lack its parts of bundles that were applied.
//!
//! Each of its votes was archived before it counted, so the operator's own ledger is recovered, and finalizes them all.
//! Only its owner could do that for another party's, so those bundles are listed, and given up only by consent.
//! Journal: journal/bugs/804-leave-split-bundles.md.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use sb_builder::UnsettledLink;
use sb_protocol::{BundleId, Name, NodeId};

use super::recovery::save_list;
use super::standing::GroupStanding;
use super::{Deployment, Host, Role, persist};
use crate::admin::Admin;

/// Why [`Deployment::finish`] cannot see a ledger off that is to leave even if it is down.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} is closed, and may lack its parts of bundles that were applied: run `superbuilder admin leave {0} \
     --even-if-down`, which recovers it or lists them"
)]
pub struct Unsettled(pub Name);

/// The bundles that may be split if a ledger leaves now.
#[derive(Debug)]
pub struct BundlesAtRisk {
    /// They were applied, and the ledger is not known to have finalized them.
    pub ids: Vec<BundleId>,
    /// Where their links are saved, one to a line, if there are any.
    pub file: Option<PathBuf>,
    /// Whether a restore has given up later bundles, which the ledger's owner has not agreed to undo. Only the owner has those.
    pub has_kept_later_ones: bool,
}

impl Deployment {
    /// Whether an evicted `ledger` can leave now with no bundle split. Call it once the builder groups are done with it.
    pub(super) async fn leaves_nothing_behind(&self, admin: &Admin, ledger: Name) -> bool {
        if self.is_led(ledger) {
            return self.last_blocks_await(admin, ledger).await.is_none();
        }
        !self.file.awaits_consent(ledger)
            && self.unsettled_links(ledger, 1).await.is_ok_and(|it| it.is_empty())
    }

    /// At `most` so many from each builder group.
    async fn unsettled_links(&self, ledger: Name, most: usize) -> Result<Vec<UnsettledLink>> {
        let (admin, mut links) = (self.operator.admin()?, Vec::new());
        for group in self.serving_builders() {
            let leader = self.leader(group).with_context(|| format!("{group} has no leader"))?;
            let listed = admin.unsettled_links(leader.id, ledger, most).await.with_context(|| {
                format!("{group} has not listed the bundles of {ledger}. It can from release 0.5.0")
            });
            links.extend(listed?);
        }
        Ok(links)
    }

    /// The replica on which the operator can recover an evicted `ledger`, if it can and must. That is the
    /// one with the newest disk. If none answers, it is a new one on a host that is up.
    pub fn replica_to_settle(&mut self, ledger: Name) -> Result<Option<NodeId>> {
        if self.file.is_owned(ledger) || self.is_led(ledger) || self.file.archives.serving(ledger).is_none() {
            return Ok(None);
        }
        let replicas = self.answers.iter().filter(|it| it.id.group == ledger);
        let newest =
            replicas.filter_map(|it| it.role.replica.as_ref()).max_by_key(|it| (it.generation, it.sound_end));
        let may_start = |&id: &NodeId| self.host_of(id).is_some_and(|host| !self.may_be_down(host));
        if let Some(id) = newest.map(|it| it.id).or(self.added_for_override(ledger).filter(may_start)) {
            return Ok(Some(id));
        }
        let unfitness = |host: &&Host| {
            let nodes = self.nodes_on(host);
            let is_unheard = nodes.iter().all(|id| self.silent.contains(id));
            let has_dead_replica = nodes.iter().any(|id| id.group == ledger);
            (is_unheard, !host.runs.contains(&Role::Ledger), has_dead_replica, nodes.len())
        };
        let host = self.hosts().iter().min_by_key(unfitness).context("the network has no host")?.name;
        self.add_replica_for_override(ledger, host).map(Some)
    }

    /// Has an evicted `ledger` leave as it is, for [`Deployment::finish`]. If bundles may be split, it goes on only
    /// once `consent` has passed.
    pub async fn evict(
        &mut self,
        ledger: Name,
        patience: Duration,
        consent: impl FnOnce(&BundlesAtRisk) -> Result<()>,
    ) -> Result<()> {
        let is_evicted = |turn: &Self| turn.standing(ledger) == GroupStanding::Evicted;
        persist(patience, async || {
            self.resume().await?;
            let awaited = self.builders_await(&self.admin()?, ledger).await.filter(|_| is_evicted(self));
            self.lock.take_if(|_| awaited.is_some());
            Ok(awaited)
        })
        .await?;
        // Another command has decided meanwhile.
        if !is_evicted(self) {
            return Ok(());
        }
        let links = self.unsettled_links(ledger, usize::MAX).await?;
        let at_risk = BundlesAtRisk {
            ids: links.iter().flat_map(UnsettledLink::bundles).collect(),
            file: save_list(&self.operator, "split", ledger, &links)?,
            has_kept_later_ones: self.file.awaits_consent(ledger),
        };
        if !at_risk.ids.is_empty() || at_risk.has_kept_later_ones {
            consent(&at_risk)?;
        }
        self.remove_leaver(ledger)
    }
}
