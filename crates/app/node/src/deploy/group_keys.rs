//! Changing a group's key, by the three steps of [`KeyChange`]. Each is one revision of the network file, so a command
//! that is killed leaves nothing to take back. Journal: journal/keys-that-change.md.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{KeyChange, KeyChanges, Name, NodeId, PublicKey, Reach};
use serde::{Deserialize, Serialize};

use super::standing::GroupStanding;
use super::{Deployment, Host};
use crate::OperatorFolder;
use crate::admin::{Admin, NodeStatus};
use crate::operator::GROUP_KEY;

/// How far `change-key` is to go with a group's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyGoal {
    /// It announces a key, and the change waits there.
    Announced,
    /// It ends on the key that was announced before, whoever may have that.
    AnnouncedInService,
    /// It ends on a key that no revoked machine or replaced operator's folder has had.
    SecretInService,
}

/// What has come of a new key whose secret was on a replica that has been revoked since, or in a backup that has been restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Exposure {
    Noted,
    /// No step of a change can be taken back. So this one ends, and the same revision announces the next.
    ToBeFollowed,
}

impl Deployment {
    /// Announces a new key for `group`, or goes on with the change that is under way. Returns its replicas, for
    /// [`Deployment::finish`].
    pub fn change_group_key(&mut self, group: Name, goal: KeyGoal) -> Result<Vec<NodeId>> {
        let role = self.role(group).context("name a ledger, a builder group, or `authority`")?;
        ensure!(
            role.is_replica(),
            "{group} has no key of its own: only ledgers and builder groups do. `change-key authority` renews every certificate"
        );
        self.check_runs(group)?;
        let has_waited = self.estate.only_announced.remove(&group);
        self.estate.only_announced.extend((goal == KeyGoal::Announced).then_some(group));
        let Some(change) = self.key_change_of(group).cloned() else {
            ensure!(goal != KeyGoal::AnnouncedInService, "{group} has announced no key");
            self.check_key_stays_secret(group)?;
            self.announce_key(group)?;
            return self.save_revision().map(|()| self.staying(group));
        };
        ensure!(
            goal != KeyGoal::Announced || !change.is_used,
            "{group} signs with its new key already: run `superbuilder admin finish`"
        );
        if goal == KeyGoal::SecretInService && self.is_exposed(group, &change) {
            self.check_key_stays_secret(group)?;
            self.estate.exposed_keys.insert(group, Exposure::ToBeFollowed);
            tracing::warn!(
                "since {group} announced the key {}, a replica has been revoked, the authority changed or the network restored. \
                 So a thief may have that key, and another follows it. Shops must fetch the network's description again",
                change.key
            );
        } else {
            tracing::info!("{group} has announced the key {} already, so no other is drawn", change.key);
            if has_waited && goal == KeyGoal::SecretInService {
                tracing::warn!(
                    "the replicas of {group} and the backups have had its new key since revision {}. If one of those has been \
                     stolen since, run this command once more, after you have replaced that replica or changed the authority",
                    change.revision
                );
            }
        }
        self.save_estate().map(|()| self.staying(group))
    }

    fn key_change_of(&self, group: Name) -> Option<&KeyChange> {
        self.file.network.key_changes.of(group).last().filter(|it| !it.is_done())
    }

    /// Call it when a backup that has the secrets of `group` is restored.
    pub(super) fn note_exposure(&mut self, group: Name) {
        if self.key_change_of(group).is_some() {
            self.estate.exposed_keys.entry(group).or_insert(Exposure::Noted);
        }
    }

    /// Whether the operator has done what follows a theft since `change` began. Without that, the thief would get any next key too.
    fn is_exposed(&self, group: Name, change: &KeyChange) -> bool {
        self.estate.exposed_keys.contains_key(&group)
            || self.estate.milestones.has_changed_since(group, change.revision)
            || self.file.group(group).into_iter().any(|id| self.is_leaving(id) || self.host_of(id).is_none())
            || self.file.charters.under_way().is_some()
            || self.file.charters.0.iter().any(|it| it.revision > change.revision)
    }

    /// Refuses unless a new key of `group` can be made known now, and its secret to no thief.
    fn check_key_stays_secret(&self, group: Name) -> Result<()> {
        self.check_keys_can_change()?;
        ensure!(
            self.file.charters.under_way().is_none(),
            "the old authority's thief could still pose as a replica, and be given the key: first run `superbuilder admin finish`"
        );
        ensure!(
            !self.file.founding.contains(&group) && self.file.new_builder() != Some(group),
            "{group} is still being added: withdraw it and add it again, or first run `superbuilder admin finish`"
        );
        self.check_all_have_hosts(&self.file.group(group))
    }

    /// The next revision announces it.
    fn announce_key(&mut self, group: Name) -> Result<()> {
        let key = self.operator.draw_next_key(&self.file, group)?;
        let network = &mut self.file.network;
        network.key_changes.announce(group, key, network.revision + 1);
        Ok(())
    }

    /// Has the next revision retire every key that the replicas of a leaving `ledger` have had, for one that none has.
    /// Only the expiry bounds them: the ledger may be down, and goes on sealing and archiving until it is stopped.
    pub(super) fn retire_keys_of_leaver(&mut self, ledger: Name) -> Result<()> {
        /// The greatest number that both TOML and JavaScript hold.
        const ANY: u64 = (1 << 53) - 1;
        let links = self.file.network.builders.iter().map(|it| (it.name, ANY)).collect();
        let reach = Reach { height: ANY, links, generation: ANY, index: ANY, ..self.reach_of(ledger) };
        let conclude = |changes: &mut KeyChanges| {
            changes.use_announced(ledger);
            changes.retire_old(ledger, reach.clone());
        };
        if self.key_change_of(ledger).is_some() {
            conclude(&mut self.file.network.key_changes);
        }
        self.announce_key(ledger)?;
        conclude(&mut self.file.network.key_changes);
        Ok(())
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
                if self.estate.exposed_keys.remove(&group) == Some(Exposure::ToBeFollowed) {
                    self.announce_key(group)?;
                }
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
