//! The changes that an operator can begin. Each needs [`Deployment::finish`] afterwards, for the nodes that it returns.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{LedgerInfo, Name, NodeId, PublicKey, action::kind};

use super::{Deployment, EvmLedger, Host, Role, description};
use crate::Balances;
use crate::admin::NodeStatus;
use crate::files::InFile;

/// Stands in for a new group's key until [`Deployment::draw_key`].
pub(super) const NO_KEY_YET: PublicKey = PublicKey([0; 32]);

impl Deployment {
    /// Makes a machine known, for later changes to put nodes on.
    pub fn add_host(&mut self, host: Host) -> Result<()> {
        self.check_address(&host.address)?;
        self.estate.host.push(host);
        description::check_hosts(self.hosts())?;
        self.save()
    }

    /// A machine at the address of a replica that was left behind would be given that replica's number.
    fn check_address(&self, address: &str) -> Result<()> {
        match self.file.nodes.iter().find(|(_, endpoint)| endpoint.address == address) {
            Some((id, _)) => bail!("`host.address`: {id} is at {address} already"),
            None => Ok(()),
        }
    }

    /// Revokes the nodes of the host `name`, and gives the machine at `address` (by default the
    /// same one) a new node for each. They take new numbers, so the old machine can never come back as them.
    ///
    /// A group that is not serving cannot change its members, so its replica stays on the old machine, for
    /// [`Deployment::replace_replica`]. An archive stays there while its set waits for another new one, and a
    /// gateway while a ledger or its own successor may need its tail.
    pub fn replace_host(&mut self, name: Name, address: Option<String>) -> Result<Vec<NodeId>> {
        let host = self.host(name)?;
        let address = address.filter(|address| *address != host.address);
        let (postponed, old_nodes): (Vec<NodeId>, Vec<NodeId>) =
            self.nodes_on(host).into_iter().partition(|&id| address.is_some() && self.is_needed_for_now(id));
        let serves = |group| !self.file.founding.contains(&group) && self.has_majority(group, None);
        let (replaced, staying): (Vec<NodeId>, Vec<NodeId>) =
            old_nodes.iter().partition(|&&id| match self.file.archives.named(id.group) {
                Some(set) => self.can_spare_archive(set, id),
                None => id.is_gateway() || serves(id.group),
            });
        let is_kept = |id| {
            address.is_some()
                && (self.has_last_tail(id) || self.silent.contains(&id) && self.check_spared(id).is_err())
        };
        let (kept, replaced): (Vec<NodeId>, Vec<NodeId>) =
            replaced.iter().partition(|&&id| id.is_gateway() && is_kept(id));
        replaced.iter().try_for_each(|&old| self.check_spared(old))?;
        if let Some(old) = replaced.iter().find(|&&id| self.has_last_tail(id) && !self.silent.contains(&id)) {
            bail!(
                "{old} has the last copy of singles that the archives lack: first start another gateway or the archives, or \
                 give the new machine another --address"
            );
        }
        // At the old address, the new machine would be given a replica that stays, under the same number.
        let is_refused = address.is_none() || !replaced.iter().any(|&id| self.file.is_replica(id));
        if let Some(&old) = staying.first().filter(|_| is_refused) {
            bail!("{} has no ready majority without {old}: {}", old.group, self.way_on(old.group));
        }
        if let Some(&id) =
            staying.iter().chain(&postponed).chain(&kept).find(|&&id| self.folder(name).has_run(id))
        {
            let folder = self.folder(name);
            bail!(
                "{} may need the disk of {id}, and {} is to be copied to the new machine: first move {} out of it",
                id.group,
                folder.path().display(),
                folder.node_folder(id).display()
            );
        }
        if let Some(address) = address {
            self.check_address(&address)?;
            let host =
                self.estate.host.iter_mut().find(|host| host.name == name).expect("it was found above");
            (host.address, host.listen) = (address, None);
        }
        description::check_hosts(self.hosts())?;
        for id in &staying {
            tracing::warn!(
                "{id} stays on the old machine, since {} is not serving: {}. If it then still has {id}, run \
                 `superbuilder admin replace-replica {id} --on {name}`",
                id.group,
                self.way_on(id.group)
            );
        }
        self.estate.lost.remove(&name);
        self.new_machine = Some(name);
        for &id in &postponed {
            tracing::warn!(
                "{id} is revoked only once its set's other new archive serves, or the old machine is down"
            );
            self.estate.postponed.insert(id, name);
        }
        let mut added = self.replace(&replaced, &[name])?;
        for id in kept {
            tracing::warn!(
                "{id} stays on the old machine, since it may have the last copy of singles that the archives \
                 lack. Start it if it is down. Once every ledger serves, and another gateway has those singles, this \
                 command or `superbuilder admin finish` revokes it"
            );
            self.estate.postponed.insert(id, name);
            added.extend(self.grow_in_service(id.group, 1, &[name])?);
        }
        self.save_revision().map(|()| [added, postponed].concat())
    }

    /// Revokes a node that [`Deployment::replace_host`] has put off, if one can now be spared. Says whether so.
    /// A gateway has had its successor all along.
    pub(super) fn replace_postponed(&mut self) -> Result<bool> {
        let mut spared = self
            .estate
            .postponed
            .iter()
            .filter(|&(&old, _)| self.check_spared(old).is_ok() && !self.has_last_tail(old));
        if let Some((&gateway, _)) = spared.clone().find(|(old, _)| old.is_gateway()) {
            self.begin_leaving(gateway);
            return self.save_revision().map(|()| true);
        }
        let placed =
            spared.find_map(|(&old, &host)| Some((old, self.host_for_archive(old.group, host).ok()?)));
        let Some((old, host)) = placed else { return Ok(false) };
        self.replace(&[old], &[host])?;
        self.save_revision().map(|()| true)
    }

    /// Revokes one replica or archive, and gives its group a new one: on `hosts`, or wherever there is most room.
    pub fn replace_replica(&mut self, old: NodeId, hosts: &[Name]) -> Result<Vec<NodeId>> {
        ensure!(!old.is_gateway() && self.file.nodes.contains_key(&old), "there is no replica {old}");
        self.check_runs(old.group)?;
        ensure!(!self.is_leaving(old), "{old} is being replaced already: run `superbuilder admin finish`");
        self.check_spared(old)?;
        let added = self.keeping_spread(old.group, hosts, |it| it.replace(&[old], hosts))?;
        self.save_revision().map(|()| added)
    }

    pub(super) fn check_spared(&self, old: NodeId) -> Result<()> {
        if let Some(set) = self.file.archives.named(old.group) {
            return self.check_archive_spared(set, old);
        }
        if old.is_gateway() {
            return self.check_gateway_spared(old);
        }
        ensure!(self.has_majority(old.group, Some(old)), "{} has no ready majority without {old}", old.group);
        Ok(())
    }

    /// A ledger that has lost its disks gets back from the gateways what the archives lack, and asks none that is revoked.
    fn check_gateway_spared(&self, old: NodeId) -> Result<()> {
        let has_notes = |it: &NodeStatus| it.role.gauges.get("notes_bytes").is_some_and(|&bytes| bytes > 0.0);
        let ledgers = self.file.network.serving_ledgers().map(|ledger| ledger.name);
        let answer = self.answers.iter().find(|it| it.id == old);
        // An override that was tried on a dead machine must not keep that from being replaced.
        let is_overridden =
            |it| self.estate.overriding.get(&it).is_some_and(|it| it.is_confirmed || answer.is_some());
        let stopped = ledgers
            .filter(|it| !self.file.founding.contains(it))
            .find(|&it| !self.has_majority(it, None) || is_overridden(it));
        match stopped.filter(|_| answer.is_none_or(has_notes)) {
            Some(ledger) => bail!(
                "{old} may have the last copy of singles of {ledger}, which does not serve: first {}",
                self.way_on(ledger)
            ),
            None => Ok(()),
        }
    }

    pub(super) fn begin_leaving(&mut self, id: NodeId) {
        self.estate.leaving.insert(id, self.file.nodes[&id].clone());
        // A gateway or an archive is in no group's log, and is revoked at once.
        if !self.file.is_replica(id) {
            self.retire(id);
        }
    }

    fn replace(&mut self, old: &[NodeId], hosts: &[Name]) -> Result<Vec<NodeId>> {
        old.iter().for_each(|&id| self.begin_leaving(id));
        let mut added = Vec::new();
        for id in old {
            added.extend(self.grow_in_service(id.group, 1, hosts)?);
        }
        Ok(added)
    }

    /// Brings `group`, or the gateways, up to `replicas` nodes. With fewer, it takes back replicas that have yet to vote.
    pub fn add_replicas(&mut self, group: Name, replicas: u16, hosts: &[Name]) -> Result<Vec<NodeId>> {
        ensure!(self.role(group)? != Role::Archive, "a set of archives keeps its size");
        self.check_runs(group)?;
        let present = self.staying(group).len();
        let newcomers = self.staying(group).into_iter().rev().filter(|id| self.file.starting.contains(id));
        let surplus = Vec::from_iter(newcomers.take(present.saturating_sub(replicas.into())));
        if !surplus.is_empty() && present - surplus.len() == usize::from(replicas) {
            surplus.iter().try_for_each(|&id| self.check_spared(id))?;
            surplus.into_iter().for_each(|id| self.begin_leaving(id));
            return self.save().map(|()| self.staying(group));
        }
        ensure!(usize::from(replicas) > present, "{group} has {present} replicas already");
        let count = usize::from(replicas) - present;
        let added = self.keeping_spread(group, hosts, |it| it.grow_in_service(group, count, hosts))?;
        self.save_revision().map(|()| added)
    }

    fn grow_in_service(&mut self, group: Name, count: usize, hosts: &[Name]) -> Result<Vec<NodeId>> {
        let role = self.role(group)?;
        if role == Role::Gateway {
            self.check_chosen_answer()?;
            return self.grow(group, count, hosts);
        }
        ensure!(
            role == Role::Archive || self.has_majority(group, None),
            "{group} has no ready majority: {}",
            self.way_on(group)
        );
        let added = self.grow(group, count, hosts)?;
        self.file.starting.extend(&added);
        Ok(added)
    }

    /// Adds a ledger, which starts from the network's genesis like the others of its kind.
    /// [`Deployment::inherit_authority`] comes before this, and before the two below.
    pub fn add_ledger(
        &mut self,
        name: Name,
        kind: Name,
        replicas: u16,
        hosts: &[Name],
    ) -> Result<Vec<NodeId>> {
        if kind == kind::EVM {
            return self.add_evm_ledger(&EvmLedger::shop(name), replicas, hosts);
        }
        let added = self.place_ledger(name, kind, replicas, hosts)?;
        self.save_new_ledger(name).map(|()| added)
    }

    /// Adds a ledger that opens with the balances in the CSV file at `path`, unless that is bad.
    pub fn add_funded_ledger(
        &mut self,
        name: Name,
        kind: Name,
        path: &Path,
        replicas: u16,
        hosts: &[Name],
    ) -> Result<Vec<NodeId>> {
        let added = self.place_ledger(name, kind, replicas, hosts)?;
        let ledger = self.file.network.ledgers.last().expect("it has just been added");
        self.file.balances.insert(name, Balances::import(path, ledger, self.operator.path())?);
        self.save_new_ledger(name).map(|()| added)
    }

    /// Adds an EVM ledger, unless its genesis is bad.
    pub fn add_evm_ledger(
        &mut self,
        ledger: &EvmLedger,
        replicas: u16,
        hosts: &[Name],
    ) -> Result<Vec<NodeId>> {
        let added = self.place_ledger(ledger.name, kind::EVM, replicas, hosts)?;
        let genesis = || {
            let genesis = self.file.read_genesis(&self.template().genesis_file());
            let genesis = genesis.map(|it| self.file.genesis_of(ledger.name, it));
            genesis.context("without the network's genesis, an EVM ledger needs a file of its own")
        };
        let prepared = ledger.prepare(&self.operator, &self.file, genesis)?;
        self.file.evm.insert(ledger.name, prepared);
        self.save_new_ledger(ledger.name).map(|()| added)
    }

    pub(super) fn check_may_add_ledger(&self, name: Name, kind: Name) -> Result<()> {
        self.check_name_is_free(name)?;
        if let Some(other) = self.file.new_ledger() {
            bail!(
                "{other} is still being added: first run `admin finish`, or `admin withdraw-ledger {other}`"
            );
        }
        self.check_kind(kind)
    }

    fn place_ledger(&mut self, name: Name, kind: Name, replicas: u16, hosts: &[Name]) -> Result<Vec<NodeId>> {
        self.check_may_add_ledger(name, kind)?;
        self.file.network.ledgers.push(LedgerInfo { name, kind, key: NO_KEY_YET, members: Vec::new() });
        let added = self.grow(name, replicas.into(), hosts)?;
        self.begin_founding(name)?;
        Ok(added)
    }

    fn save_new_ledger(&mut self, name: Name) -> Result<()> {
        let key = self.draw_key(name)?;
        self.file.network.ledgers.last_mut().expect("it has just been added").key = key;
        self.save_revision()
    }

    /// A new group's key is a file, so it is drawn only once nothing is left to refuse.
    pub(super) fn draw_key(&self, group: Name) -> Result<PublicKey> {
        self.file.check().in_file(&self.operator.network_file())?;
        // The command that withdrew an earlier group of this name may have been killed before it did this.
        self.operator.forget_group_key(group)?;
        Ok(self.operator.group_key(group)?)
    }

    /// Builders and gateways run every ledger's rules. They are asked, since a team may have added kinds.
    fn check_kind(&self, kind: Name) -> Result<()> {
        let is_user = |status: &&NodeStatus| {
            matches!(self.file.role(status.id.group), Some(Role::Builder | Role::Gateway))
        };
        let answers: Vec<_> = self.answers.iter().filter(is_user).collect();
        ensure!(
            !answers.is_empty(),
            "no builder or gateway answers, to say whether it knows the kind {kind}"
        );
        for NodeStatus { id, kinds, .. } in answers {
            let known: Vec<_> = kinds.iter().map(Name::as_str).collect();
            ensure!(
                kinds.contains(&kind),
                "{id} has no rules for the kind {kind}, only for {}",
                known.join(", ")
            );
        }
        Ok(())
    }

    /// Takes back a ledger or builder group that is still being added, and that no client can have used.
    pub fn withdraw(&mut self, name: Name, role: Role) -> Result<()> {
        ensure!(self.role(name)? == role, "{name} is a group of another kind");
        let is_new = [self.file.new_ledger(), self.file.new_builder()].contains(&Some(name));
        ensure!(is_new, "{name} is in service, and cannot be withdrawn");
        self.remove_group(name);
        self.estate.inheritance.take_if(|_| role == Role::Ledger);
        self.save_revision()
    }

    pub(super) fn remove_group(&mut self, name: Name) {
        if self.file.new_builder() == Some(name) {
            self.file.announcement = None;
        }
        self.disband(name);
        self.estate.leaving.retain(|id, _| id.group != name);
        self.file.network.ledgers.retain(|ledger| ledger.name != name);
        self.file.network.builders.retain(|builder| builder.name != name);
        self.file.founding.remove(&name);
        self.file.evm.remove(&name);
        self.file.balances.remove(&name);
        self.file.authorities.remove(&name);
        self.file.network.key_changes.0.remove(&name);
        self.file.network.departures.0.remove(&name);
        self.file.owners.remove(&name);
    }

    /// Revokes all the replicas of the group `name`, and takes its log from the archives.
    pub(super) fn disband(&mut self, name: Name) {
        self.file.group(name).into_iter().for_each(|id| self.retire(id));
        self.estate.overriding.remove(&name);
        self.estate.sizes.remove(&name);
        self.estate.only_announced.remove(&name);
        self.estate.exposed_keys.remove(&name);
        self.estate.partings.remove(&name);
        self.file.archives.0.iter_mut().for_each(|set| set.groups.retain(|&group| group != name));
    }
}
