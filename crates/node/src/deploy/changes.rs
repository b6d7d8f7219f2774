//! The changes that an operator can begin. Each needs [`Deployment::finish`] afterwards.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sb_protocol::{LedgerInfo, Name, NodeId};

use super::{Deployment, Host, description, leaders};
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
    pub async fn replace_host(
        &mut self,
        name: Name,
        address: Option<String>,
        patience: Duration,
    ) -> Result<()> {
        let old_nodes = self.nodes_on(self.host(name)?);
        let admin = self.operator.admin()?;
        let statuses = admin.statuses(self.file.members()).await;
        for &old in old_nodes.iter().filter(|id| !id.is_gateway()) {
            let group = statuses.iter().filter(|(id, _)| id.group == old.group);
            let ready = group
                .clone()
                .filter(|(id, status)| **id != old && status.as_ref().is_ok_and(|status| status.role.ready));
            ensure!(2 * ready.count() > group.count(), "{} has no ready majority without {old}", old.group);
        }
        for &old in
            old_nodes.iter().filter(|id| statuses[id].as_ref().is_ok_and(|status| status.role.leading))
        {
            leaders::relieve(&admin, &self.file, old, patience).await?;
        }

        old_nodes.iter().for_each(|&old| self.retire(old));
        if let Some(address) = address {
            let host =
                self.estate.host.iter_mut().find(|host| host.name == name).expect("it was found above");
            (host.address, host.listen) = (address, None);
            description::check_hosts(self.hosts())?;
        }
        for old in &old_nodes {
            self.grow(old.group, 1, &[name])?;
        }
        self.save_revision()?;
        self.discard(name, &old_nodes)
    }

    /// Brings `group`, or the gateways, up to `replicas` nodes.
    pub fn add_replicas(&mut self, group: Name, replicas: u16, hosts: &[Name]) -> Result<()> {
        let present = self.file.group(group).len();
        ensure!(usize::from(replicas) > present, "{group} has {present} replicas already");
        self.grow(group, usize::from(replicas) - present, hosts)?;
        self.save_revision()
    }

    /// Adds a ledger, which starts from the network's genesis like the others of its kind.
    pub fn add_ledger(&mut self, name: Name, kind: Name, replicas: u16, hosts: &[Name]) -> Result<()> {
        ensure!(self.role(name).is_err(), "there is a group {name} already");
        let key = self.operator.group_key(name)?;
        self.file.network.ledgers.push(LedgerInfo { name, kind, key, members: Vec::new() });
        self.grow(name, replicas.into(), hosts)?;
        self.file.founding.insert(name);
        self.save_revision()
    }

    /// Rule 9's override: `survivor` trusts its disk and becomes its whole group. Whatever only the
    /// others held is lost. They are revoked first, so that they can never answer for the group again.
    pub async fn override_standing(&mut self, survivor: NodeId) -> Result<()> {
        let admin = self.operator.admin()?;
        let mut statuses = admin.statuses(self.file.group(survivor.group)).await;
        let leader = NodeStatus::leader(statuses.values().flatten());
        ensure!(leader.is_none(), "{} has a leader, and needs no override", survivor.group);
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
            statuses.keys().for_each(|&other| self.retire(other));
            self.save_revision()?;
        }
        if let Some(error) = self.publish(&admin, self.file.members()).await.remove(&survivor) {
            return Err(error.into());
        }
        Ok(admin.operate(survivor, Operation::Override).await?)
    }

    /// Removes revoked nodes' keys from the folder that will be copied to the host.
    fn discard(&self, host: Name, nodes: &[NodeId]) -> Result<()> {
        for folder in
            nodes.iter().map(|&id| self.folder(host).node_folder(id)).filter(|folder| folder.exists())
        {
            std::fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        Ok(())
    }
}
