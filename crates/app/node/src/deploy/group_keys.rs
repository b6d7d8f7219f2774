//! Changing a group's key, by the three steps of [`KeyChange`]. Each is one revision of the network file, so a command
//! that is killed leaves nothing to take back. Journal: journal/keys-that-change.md.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{KeyChange, Name, NodeId, PublicKey, Reach};

use super::standing::GroupStanding;
use super::{Deployment, Host};
use crate::OperatorFolder;
use crate::admin::{Admin, NodeStatus};
use crate::operator::GROUP_KEY;

impl Deployment {
    /// Announces a new key for `group`, unless a change of its key is under way. Returns its replicas, for
    /// [`Deployment::finish`]. If it is `only_announced`, the change waits there until this is called again without that.
    pub fn change_group_key(&mut self, group: Name, only_announced: bool) -> Result<Vec<NodeId>> {
        let role = self.role(group).context("name a ledger, a builder group, or `authority`")?;
        ensure!(
            role.is_replica(),
            "{group} has no key of its own: only ledgers and builder groups do. `change-key authority` renews every certificate"
        );
        self.check_runs(group)?;
        let has_waited = self.estate.only_announced.remove(&group);
        self.estate.only_announced.extend(only_announced.then_some(group));
        if let Some((_, change)) = self.file.network.key_changes.under_way().find(|&(it, _)| it == group) {
            ensure!(
                !only_announced || !change.is_used,
                "{group} signs with its new key already: run `superbuilder admin finish`"
            );
            tracing::info!("{group} has announced the key {} already, so no other is drawn", change.key);
            if has_waited && !only_announced {
                tracing::warn!(
                    "the replicas of {group} and the backups have had its new key since revision {}. If one of those, or the \
                     operator's folder, has been stolen since, run this command once more when it is done",
                    change.revision
                );
            }
            return self.save_estate().map(|()| self.staying(group));
        }
        self.check_keys_can_change()?;
        ensure!(
            self.file.charters.under_way().is_none(),
            "the old authority's thief could still pose as a replica, and be given the key: first run `superbuilder admin finish`"
        );
        ensure!(
            !self.file.founding.contains(&group) && self.file.new_builder() != Some(group),
            "{group} is still being added: withdraw it and add it again, or first run `superbuilder admin finish`"
        );
        self.check_all_have_hosts(&self.file.group(group))?;
        let key = self.operator.draw_next_key(&self.file, group)?;
        let network = &mut self.file.network;
        network.key_changes.announce(group, key, network.revision + 1);
        self.save_revision().map(|()| self.staying(group))
    }

    /// The groups of `operator` whose new keys are to stay only announced for now.
    pub fn only_announced_keys(operator: &OperatorFolder) -> Result<BTreeSet<Name>> {
        Ok(Self::read_estate(operator)?.only_announced)
    }

    /// Refuses unless every group and every set of archives that must learn of a new key can do so now.
    pub(super) fn check_keys_can_change(&self) -> Result<()> {
        ensure!(
            self.first_leaving().is_none()
                && !self.estate.overriding.keys().any(|&it| self.standing(it).must_hear_first())
                && !self.estate.is_held_back,
            "another change is under way: run `superbuilder admin finish` first"
        );
        match self.first_frail(self.file.groups()) {
            Some(group) => {
                bail!("{group} has no ready majority, and must learn of the new key: {}", self.way_on(group))
            }
            None => Ok(()),
        }
    }

    /// A node that was left on a replaced machine may be a thief's, and would be given the new secret.
    pub(super) fn check_all_have_hosts(&self, nodes: &[NodeId]) -> Result<()> {
        match nodes.iter().find(|&&id| self.host_of(id).is_none() && !self.file.is_owned(id.group)) {
            Some(id) => bail!(
                "{id} is still on a machine that was replaced, and would get the new key: first revoke it"
            ),
            None => Ok(()),
        }
    }

    /// A node that is still being removed, and that a change of keys must wait for. An absent owner's could never be.
    pub(super) fn first_leaving(&self) -> Option<NodeId> {
        self.estate.leaving.keys().copied().find(|id| self.standing(id.group) != GroupStanding::Absent)
    }

    /// Gives the replicas that answer the secrets which they lack. Returns what to wait for of each.
    pub(super) async fn hand_out_secrets(&self, admin: &Admin) -> Result<BTreeMap<NodeId, String>> {
        let mut awaited = BTreeMap::new();
        for status @ &NodeStatus { id, .. } in &self.answers {
            let lacks_one =
                self.file.network.key_changes.of(id.group).iter().any(|it| !holds(status, it.key));
            if lacks_one
                && !self.file.is_owned(id.group)
                && (self.host_of(id).is_some() || self.is_chosen(id))
            {
                let given = admin.hold_keys(id, self.operator.group_secrets(&self.file, id.group)?).await;
                let but = given.err().map(|error| format!(", but {error}")).unwrap_or_default();
                awaited.insert(id, format!("{id} to hold the new key{but}"));
            }
        }
        Ok(awaited)
    }

    /// Brings the key files in the folder of `host` up to date, so that a copy of it has the new secrets too.
    pub(super) fn add_secrets_to_folder(&self, host: &Host) -> Result<()> {
        for id in self.nodes_on(host) {
            let path = self.folder(host.name).node_folder(id).join(GROUP_KEY);
            if !self.file.network.key_changes.of(id.group).is_empty() && path.exists() {
                self.operator.group_secrets(&self.file, id.group)?.add_to(&path)?;
            }
        }
        Ok(())
    }

    /// Takes the next step of one change, if any is due. Otherwise returns what there is to wait for, for a group with which
    /// the command `is_concerned`. Every node that answers must have the present revision.
    pub(super) async fn advance_key_changes(
        &mut self,
        admin: &Admin,
        is_concerned: impl Fn(&Name) -> bool,
    ) -> Result<Option<String>> {
        let (changes, mut awaited) = (self.file.network.key_changes.clone(), None);
        for (group, change) in changes.under_way() {
            if self.estate.only_announced.contains(&group) || !self.standing(group).stays() {
                continue;
            } else if let Some(lacking) = self.step_awaits(admin, group, change).await {
                awaited = awaited.or(Some(lacking).filter(|_| is_concerned(&group)));
                continue;
            } else if change.is_used {
                let reach = self.reach_of(group);
                tracing::info!("the old key of {group} is retired");
                self.file.network.key_changes.retire_old(group, reach);
            } else {
                tracing::info!("{group} is to sign with the key {}", change.key);
                self.file.network.key_changes.use_announced(group);
            }
            return self.save_revision().map(|()| None);
        }
        Ok(awaited)
    }

    async fn step_awaits(&self, admin: &Admin, group: Name, change: &KeyChange) -> Option<String> {
        if self.estate.overriding.contains_key(&group) {
            return Some(format!("the override of {group} to end"));
        } else if change.is_used {
            let is_archived = self.has_archived(admin, group).await;
            return (!is_archived).then(|| format!("{group} to commit and archive the use of its new key"));
        }
        let mut needed =
            self.file.network.groups().filter(|&it| it == group || self.standing(it).must_hear_first());
        if let Some(unaware) =
            needed.find(|&it| !self.has_committed(it)).or(self.first_frail(self.file.groups()))
        {
            return Some(format!("{unaware} to learn of the new key of {group}: {}", self.way_on(unaware)));
        }
        let lacking = self.answers.iter().find(|it| it.id.group == group && !holds(it, change.key))?;
        Some(format!("{} to hold the new key", lacking.id))
    }

    /// The leader of `group` has committed the use of its new key, so the old one has signed nothing beyond this.
    fn reach_of(&self, group: Name) -> Reach {
        let said = |is_wanted: &dyn Fn(Name) -> bool| {
            let wanted = self.answers.iter().filter(|it| is_wanted(it.id.group));
            Vec::from_iter(wanted.filter_map(|it| Some(&it.role.keys.as_ref()?.reach)))
        };
        let mut reach =
            Reach::of(said(&|it| it == group), said(&|it| self.file.network.builder(it).is_some()));
        // A builder group may have saved more than the replicas that answer have applied.
        let trusted = self.answers.iter().filter(|it| !self.file.is_owned(it.id.group));
        let now_s = trusted.map(|it| it.time_ms.div_ceil(1000)).max().unwrap_or(0);
        let by_clock_s =
            u32::try_from(now_s).unwrap_or(u32::MAX).saturating_add(self.file.network.max_lifetime_s);
        reach.expiry_s = reach.expiry_s.max(by_clock_s);
        reach
    }
}

fn holds(status: &NodeStatus, key: PublicKey) -> bool {
    status.role.keys.as_ref().is_some_and(|it| it.held.contains(&key))
}
