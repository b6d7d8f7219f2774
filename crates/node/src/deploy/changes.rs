//! The changes that an operator can begin. Each needs [`Deployment::finish`] afterwards, for the nodes that it returns.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{LedgerInfo, Name, NodeId};

use super::{Deployment, Host, ROUND_PATIENCE, description, leaders};
use crate::admin::{NodeStatus, Operation, Standing};

impl Deployment {
    /// Makes a machine known, for later changes to put nodes on.
    pub fn add_host(&mut self, host: Host) -> Result<()> {
        self.estate.host.push(host);
        description::check_hosts(self.hosts())?;
        self.save()
    }

    /// Revokes every node of the host `name`, and gives the machine at `address` (by default the
    /// same one) a new node for each. They take new numbers, so the old machine can never come back.
    ///
    /// A group that is not serving cannot change its members. Its replica moves under its old number.
    pub async fn replace_host(
        &mut self,
        name: Name,
        address: Option<String>,
        patience: Duration,
    ) -> Result<Vec<NodeId>> {
        let old_nodes = self.nodes_on(self.host(name)?);
        let admin = self.operator.admin()?;
        let answers: Vec<_> = admin.statuses(self.file.members()).await.into_values().flatten().collect();
        let has_majority = |group: Name, without: Option<NodeId>| {
            let ready = answers.iter().filter(|status| status.id.group == group && status.role.ready);
            2 * ready.filter(|status| Some(status.id) != without).count() > self.file.group(group).len()
        };
        let is_new = |id: &NodeId| self.file.founding.contains(&id.group);
        let (replaced, moved): (Vec<NodeId>, Vec<NodeId>) =
            old_nodes.iter().partition(|id| id.is_gateway() || !is_new(id) && has_majority(id.group, None));
        // If none of its groups serves, too many machines are gone for a new one to help.
        let is_hopeless = replaced.iter().all(NodeId::is_gateway);
        let judged = if is_hopeless { &moved } else { &replaced };
        for &old in judged.iter().filter(|id| !id.is_gateway() && !is_new(id)) {
            ensure!(has_majority(old.group, Some(old)), "{} has no ready majority without {old}", old.group);
        }
        for leader in answers.iter().filter(|status| status.role.leading && replaced.contains(&status.id)) {
            leaders::relieve(&admin, &self.file, leader.id, patience).await?;
        }

        let host = self.estate.host.iter_mut().find(|host| host.name == name).expect("it was found above");
        if let Some(address) = address {
            (host.address, host.listen) = (address, None);
        }
        for id in &moved {
            self.file.nodes.get_mut(id).expect("it is on the host").address.clone_from(&host.address);
            tracing::warn!(
                "{} is not serving, so {id} moves as it is, and is not revoked. Bring its data along if you can",
                id.group
            );
        }
        description::check_hosts(self.hosts())?;
        self.estate.lost.remove(&name);
        replaced.iter().for_each(|&old| self.retire(old));
        let mut added = Vec::new();
        for old in &replaced {
            added.extend(self.grow(old.group, 1, &[name])?);
        }
        // A config names the address to listen on, so those of the nodes that move are written anew.
        self.discard(&old_nodes)?;
        self.save_revision()?;
        // If the old machine still runs, it learns from this to stop them. Nothing later would tell it.
        self.publish(&admin.with_patience(ROUND_PATIENCE), replaced).await;
        Ok(added)
    }

    /// Brings `group`, or the gateways, up to `replicas` nodes.
    pub fn add_replicas(&mut self, group: Name, replicas: u16, hosts: &[Name]) -> Result<Vec<NodeId>> {
        let present = self.file.group(group).len();
        ensure!(usize::from(replicas) > present, "{group} has {present} replicas already");
        let added = self.grow(group, usize::from(replicas) - present, hosts)?;
        self.save_revision().map(|()| added)
    }

    /// Adds a ledger, which starts from the network's genesis like the others of its kind.
    pub async fn add_ledger(
        &mut self,
        name: Name,
        kind: Name,
        replicas: u16,
        hosts: &[Name],
    ) -> Result<Vec<NodeId>> {
        ensure!(self.role(name).is_err(), "there is a group {name} already");
        if let Some(other) = self.file.new_ledger() {
            bail!(
                "{other} is still being added: first run `admin finish`, or `admin withdraw-ledger {other}`"
            );
        }
        self.check_kind(kind).await?;
        let key = self.operator.group_key(name)?;
        self.file.network.ledgers.push(LedgerInfo { name, kind, key, members: Vec::new() });
        let added = self.grow(name, replicas.into(), hosts)?;
        self.file.founding.insert(name);
        self.save_revision().map(|()| added)
    }

    /// Builders and gateways run every ledger's rules. They are asked, since a team may have added kinds.
    async fn check_kind(&self, kind: Name) -> Result<()> {
        let users = self.file.members().into_iter().filter(|id| self.file.network.ledger(id.group).is_none());
        let answers: Vec<_> = self.admin()?.statuses(users).await.into_values().flatten().collect();
        ensure!(
            !answers.is_empty(),
            "no builder or gateway answers, to say whether it knows the kind {kind}"
        );
        for NodeStatus { id, kinds, .. } in &answers {
            let known: Vec<_> = kinds.iter().map(Name::as_str).collect();
            ensure!(
                kinds.contains(&kind),
                "{id} has no rules for the kind {kind}, only for {}",
                known.join(", ")
            );
        }
        Ok(())
    }

    /// Takes back a ledger that is still being added, and that no client can have used.
    pub fn withdraw_ledger(&mut self, name: Name) -> Result<()> {
        ensure!(self.file.network.ledger(name).is_some(), "there is no ledger {name}");
        ensure!(self.file.new_ledger() == Some(name), "{name} is in service, and cannot be withdrawn");
        let replicas = self.file.group(name);
        replicas.iter().for_each(|&id| self.retire(id));
        self.file.network.ledgers.pop();
        self.file.founding.remove(&name);
        self.save_revision()?;
        self.discard(&replicas)?;
        Ok(self.operator.forget_group_key(name)?)
    }

    /// Rule 9's override: `survivor` trusts its disk and becomes its whole group. Whatever only the
    /// others held is lost. They are revoked first, so that they can never answer for the group again.
    pub async fn override_standing(&mut self, survivor: NodeId) -> Result<()> {
        let admin = self.operator.admin()?;
        let mut statuses = admin.statuses(self.file.group(survivor.group)).await;
        let leader = NodeStatus::leader(statuses.values().flatten());
        // A replica is ready only under a leader, which the operator's machine may be cut off from.
        let is_led = leader.is_some() || statuses.values().flatten().any(|status| status.role.ready);
        ensure!(!is_led, "{} has a leader, and needs no override", survivor.group);
        let chosen = statuses.remove(&survivor).with_context(|| format!("there is no node {survivor}"))??;
        let own = chosen.role.replica.with_context(|| format!("{survivor} is not a replica"))?;
        ensure!(
            !matches!(own.standing, Standing::Loading | Standing::Fetching | Standing::Diverged),
            "{survivor} has no state to go on from"
        );
        for other in statuses.values().flatten().filter_map(|status| status.role.replica.as_ref()) {
            ensure!(
                other.last_index <= own.last_index,
                "{} holds more of the log than {survivor}: choose it, or stop it",
                other.id
            );
        }
        if !statuses.is_empty() {
            let hosts = statuses.keys().filter_map(|&other| self.host_of(other));
            let lost: Vec<Name> = hosts.filter(|host| self.may_be_down(host)).map(|host| host.name).collect();
            self.estate.lost.extend(lost);
            statuses.keys().for_each(|&other| self.retire(other));
            self.save_revision()?;
        }
        if let Some(error) = self.publish(&admin, self.file.members()).await.remove(&survivor) {
            return Err(error.into());
        }
        Ok(admin.operate(survivor, Operation::Override).await?)
    }

    /// Removes nodes' keys and configs from the folders that will be copied to the hosts.
    fn discard(&self, nodes: &[NodeId]) -> Result<()> {
        let of_host = |host: &Host| self.folder(host.name);
        let folders = self
            .hosts()
            .iter()
            .map(of_host)
            .flat_map(|host| nodes.iter().map(move |&id| host.node_folder(id)));
        for folder in folders.filter(|folder| folder.exists()) {
            std::fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        Ok(())
    }
}
