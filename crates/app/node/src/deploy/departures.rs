//! Seeing a ledger out of the network, by the two steps of a [`Departure`]. Journal: journal/a-ledger-leaves.md.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sb_group::UNFINISHED_GAUGE;
use sb_protocol::{Departure, Name, NodeId, Reference};
use serde::{Deserialize, Serialize};

use super::archives::witness_awaited_by;
use super::{Deployment, ROUND_PATIENCE, Role, persist};
use crate::OperatorFolder;
use crate::admin::{Admin, NodeStatus};

/// When a closed ledger leaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Parting {
    /// Not before the operator says so again. Until then it answers reads.
    Later,
    /// Once every block that has a transaction is finalized and archived.
    OnceSettled,
    /// The same if it serves. Otherwise once it is known to lack no part of a bundle, or by [`Deployment::evict`].
    Unasked,
}

impl Deployment {
    /// Closes `ledger`, unless it is closed. Returns the nodes for [`Deployment::finish`].
    pub fn close_ledger(&mut self, ledger: Name, parting: Parting) -> Result<Vec<NodeId>> {
        ensure!(self.role(ledger)? == Role::Ledger, "{ledger} is no ledger, and only a ledger can leave");
        let was_closed = self.file.network.departures.is_closed(ledger);
        self.close(ledger, parting)?;
        if was_closed { self.save_estate() } else { self.save_revision() }?;
        let is_awaited = self.has_majority(ledger, None) || parting == Parting::Unasked;
        // Only the group counts, and after a restore it may have no replica.
        Ok(Vec::from_iter(is_awaited.then_some(NodeId { group: ledger, number: 0 })))
    }

    pub(super) fn close(&mut self, ledger: Name, parting: Parting) -> Result<()> {
        if !self.file.network.departures.is_closed(ledger) {
            self.check_may_close(ledger)?;
        }
        ensure!(
            self.has_majority(ledger, None) || parting != Parting::OnceSettled,
            "{ledger} has no ready majority, and may have parts to settle: {}. If it is gone for good, add --even-if-down",
            self.way_on(ledger)
        );
        self.estate.partings.insert(ledger, parting);
        self.file.network.departures.0.insert(ledger, Departure::Closed);
        Ok(())
    }

    fn check_may_close(&self, ledger: Name) -> Result<()> {
        let network = &self.file.network;
        ensure!(
            !self.file.founding.contains(&ledger),
            "{ledger} is still being added: run `superbuilder admin withdraw-ledger {ledger}`"
        );
        let is_open = |name| !network.departures.is_closed(name) && !self.file.founding.contains(&name);
        ensure!(
            network.ledgers.iter().any(|it| it.name != ledger && is_open(it.name)),
            "{ledger} is the last open ledger, and a network needs one"
        );
        ensure!(
            Reference::usual_keeper(network) != Some(ledger) || self.file.is_owned(ledger),
            "{ledger} keeps every reference that names no ledger, so bundles on the other ledgers need it"
        );
        if let Some(group) =
            network.builders.iter().map(|it| it.name).find(|&it| !self.has_majority(it, None))
        {
            bail!("{group} has no ready majority, and may have bundles for {ledger}: {}", self.way_on(group));
        }
        Ok(())
    }

    /// How each closed ledger of `operator` is to leave.
    pub fn partings(operator: &OperatorFolder) -> Result<BTreeMap<Name, Parting>> {
        Ok(Self::read_estate(operator)?.partings)
    }

    /// Has one closed ledger leave, if any is due. Otherwise returns what there is to wait for, for a ledger with which the
    /// command `is_concerned`.
    pub(super) async fn advance_departures(
        &mut self,
        admin: &Admin,
        is_concerned: impl Fn(&Name) -> bool,
    ) -> Result<Option<String>> {
        let mut awaited = None;
        for (ledger, parting) in self.estate.partings.clone() {
            let mut lacking = self.builders_await(admin, ledger).await;
            let is_due = lacking.is_none()
                && match parting {
                    Parting::Later => false,
                    Parting::OnceSettled => {
                        lacking = self.last_blocks_await(admin, ledger).await;
                        lacking.is_none()
                    }
                    Parting::Unasked => self.leaves_nothing_behind(admin, ledger).await,
                };
            if is_due {
                return self.remove_leaver(ledger).map(|()| None);
            }
            awaited = awaited.or(lacking.filter(|_| is_concerned(&ledger)));
        }
        Ok(awaited)
    }

    pub(super) fn remove_leaver(&mut self, ledger: Name) -> Result<()> {
        tracing::info!("{ledger} has left");
        // Only its owner can name another party's keys.
        if !self.file.is_owned(ledger) {
            self.retire_keys_of_leaver(ledger)?;
        }
        // So they are sent the file that revokes them, and their hosts stop them.
        let nodes = self.file.nodes.iter().filter(|(id, _)| id.group == ledger);
        self.estate.leaving.extend(nodes.map(|(&id, endpoint)| (id, endpoint.clone())));
        self.disband(ledger);
        self.file.network.departures.0.insert(ledger, Departure::Left);
        self.save_revision()
    }

    pub(super) fn serving_builders(&self) -> impl Iterator<Item = Name> {
        self.file.network.builders.iter().map(|it| it.name).filter(|it| !self.file.founding.contains(it))
    }

    /// What keeps a builder group from being done with `ledger` for good, even if it then loses its disks.
    pub(super) async fn builders_await(&self, admin: &Admin, ledger: Name) -> Option<String> {
        let gauge = format!("{UNFINISHED_GAUGE}{{ledger=\"{ledger}\"}}");
        for group in self.serving_builders() {
            if self.leader(group).and_then(|it| it.role.gauges.get(&gauge)) != Some(&0.0) {
                return Some(format!("{group} to end the bundles that it has saved for {ledger}"));
            }
            // A builder group that is in doubt archives nothing until it has heard the very ledger that is down.
            if let Some(awaited) = self.leader(group).and_then(|it| witness_awaited_by(&self.file, it)) {
                return Some(awaited);
            }
            if !self.has_archived(admin, group).await {
                return self
                    .protection_awaits(group)
                    .or(Some(format!("the archives to have the log of {group}")));
            }
        }
        None
    }

    /// Call it once the builder groups are done with `ledger`. No vote or single is then in a block beyond the one that is
    /// open, so it is enough that the same leader seals two more, and has no open link left.
    pub(super) async fn last_blocks_await(&self, admin: &Admin, ledger: Name) -> Option<String> {
        let awaited = format!("{ledger} to finalize and archive its last blocks");
        let Some(leader) = self.leader(ledger).filter(|_| self.has_committed(ledger)) else {
            return Some(format!("{ledger} to have a leader: {}", self.way_on(ledger)));
        };
        // Its height, and how far it has applied and archived its log, if it has nothing left to finish.
        let look = async || {
            let NodeStatus { role, .. } = admin.status(leader.id).await.ok()?;
            let is_idle = ["pending", "open_links"].iter().all(|&it| role.gauges.get(it) == Some(&0.0));
            let replica =
                role.replica.filter(|_| is_idle && role.leading && role.term == leader.role.term)?;
            Some((*role.gauges.get("height")?, replica.applied_index, replica.archived_index))
        };
        let Some((first_height, ..)) = look().await else { return Some(awaited) };
        let (patience, mut settled_at) =
            (ROUND_PATIENCE + Duration::from_millis(3 * self.file.network.slot_ms), None);
        let settling = persist(patience, async || {
            let seen = look().await.filter(|&(height, ..)| height >= first_height + 2.0);
            let is_done = seen.is_some_and(|(_, applied, archived)| {
                archived >= *settled_at.get_or_insert(applied) || self.file.archives.is_empty()
            });
            Ok((!is_done).then(|| awaited.clone()))
        });
        settling.await.is_err().then_some(awaited)
    }
}
