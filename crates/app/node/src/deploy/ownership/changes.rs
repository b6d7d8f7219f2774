//! The changes that an owner can begin. Each signs one charter, and needs [`Ownership::finish`] afterwards.
//!
//! A charter builds on the one that the operator has accepted, so it takes the place of any that was only signed. The
//! operator may yet accept that one first. So the new charter keeps its numbers and keys, and lets its replicas be removed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{Name, NodeId};

use super::Ownership;
use crate::deploy::{Host, Parting, Role, description};
use crate::{Endpoint, OwnerCharter};

impl Ownership {
    /// Makes a machine known, for later changes to put replicas on.
    pub fn add_host(&mut self, host: Host) -> Result<()> {
        self.check_address(&host.address)?;
        self.estate.host.push(host);
        description::check_hosts(&self.estate.host)?;
        self.save_estate()
    }

    pub(super) fn check_address(&self, address: &str) -> Result<()> {
        match self.file.nodes.iter().find(|(id, it)| id.group != self.ledger() && it.address == address) {
            Some((id, _)) => bail!("the host at {address} runs {id}, and so belongs to another party"),
            None => Ok(()),
        }
    }

    /// Drops the replica `old`, and adds a new one on the host `on`, or else on the same. If `old` is only in a
    /// charter that has not been accepted, the rest of that is kept.
    pub fn replace_replica(&mut self, old: NodeId, on: Option<Name>) -> Result<()> {
        let mut next = self.draft()?;
        if self.unaccepted_replicas().any(|(id, _)| id == old) {
            (next.replicas, next.dropped) = (self.charter.replicas.clone(), self.charter.dropped.clone());
        }
        self.folder.check_runs(&self.file, old.group).map_err(anyhow::Error::msg)?;
        ensure!(next.replicas.remove(&old).is_some(), "there is no replica {old}");
        ensure!(self.has_majority(Some(old)), "{} has no ready majority without {old}", old.group);
        next.dropped.insert(old.number);
        let address = self.file.nodes.get(&old).map(|it| &it.address);
        let same = self.host_of(old).or(self.estate.host.iter().find(|it| Some(&it.address) == address));
        self.add_replica(&mut next, on.or(same.map(|host| host.name)))?;
        self.sign_change(next)
    }

    /// Brings the ledger up to so many `replicas`, on `hosts` or else on the first that have none. With
    /// no more than it has, this takes back what is unfinished.
    pub fn add_replicas(&mut self, replicas: u16, hosts: &[Name]) -> Result<()> {
        let mut next = self.draft()?;
        let (ledger, count) = (self.ledger(), usize::from(replicas).saturating_sub(next.replicas.len()));
        if count == 0 {
            return self.take_back(next, replicas.into());
        }
        ensure!(
            self.has_majority(None),
            "{ledger} has no ready majority: start its replicas, or override it"
        );
        ensure!(
            hosts.is_empty() || hosts.len() == count,
            "{ledger} needs {count} hosts, not {}",
            hosts.len()
        );
        (0..count).try_for_each(|place| self.add_replica(&mut next, hosts.get(place).copied()).map(drop))?;
        self.sign_change(next)
    }

    /// Takes back a charter that was not accepted, a wish to leave that was not carried out, and replicas that have yet
    /// to vote, until there are so many `replicas`.
    fn take_back(&mut self, mut next: OwnerCharter, replicas: usize) -> Result<()> {
        let (ledger, present, voters) = (self.ledger(), next.replicas.len(), self.voters());
        let is_new = |id: &NodeId| {
            self.file.starting.contains(id) || voters.as_ref().is_some_and(|it| !it.contains(id))
        };
        let surplus =
            Vec::from_iter(next.replicas.keys().rev().copied().filter(is_new).take(present - replicas));
        let wish_to_leave = next.parting.take_if(|_| !self.file.network.departures.is_closed(ledger));
        let is_news = !self.is_accepted() || !surplus.is_empty() || wish_to_leave.is_some();
        ensure!(is_news && present - surplus.len() == replicas, "{ledger} has {present} replicas already");
        next.replicas.retain(|id, _| !surplus.contains(id));
        next.dropped.extend(surplus.iter().map(|id| id.number));
        self.sign_change(next)
    }

    /// Draws the ledger's next key.
    pub fn change_key(&mut self) -> Result<()> {
        let (mut next, mut secrets) = (self.draft_when_idle()?, self.secrets()?);
        next.later_keys.push(secrets.draw());
        secrets.write(&self.folder.group_key_file(self.ledger()))?;
        self.sign(next)
    }

    /// Asks for the ledger to be closed and, unless it is to be `only_closed`, to leave.
    pub fn leave(&mut self, only_closed: bool) -> Result<()> {
        let parting = Some(if only_closed { Parting::Later } else { Parting::OnceSettled });
        if self.charter.parting == parting || self.has_left() {
            return Ok(());
        }
        self.sign_change(OwnerCharter { parting, ..self.draft()? })
    }

    /// It counts as the operator does.
    fn has_majority(&self, without: Option<NodeId>) -> bool {
        let mut members = self.accepted_replicas();
        members.retain(|id, _| !self.file.starting.contains(id));
        let ready = self.answers.values().flatten().filter(|it| it.role.ready && Some(it.id) != without);
        2 * ready.filter(|it| members.contains_key(&it.id)).count() > members.len()
    }

    /// Those of the accepted charter that have not been revoked.
    fn accepted_replicas(&self) -> BTreeMap<NodeId, Endpoint> {
        let mut replicas =
            self.file.owners.get(&self.ledger()).map(|it| it.replicas.clone()).unwrap_or_default();
        replicas.retain(|id, _| self.file.nodes.contains_key(id));
        replicas
    }

    /// Those that the newest charter adds, unless the operator is known to have accepted them.
    pub(super) fn unaccepted_replicas(&self) -> impl Iterator<Item = (NodeId, &Endpoint)> {
        let first = self.file.owners.get(&self.ledger()).map_or(0, |it| it.next_number);
        self.charter.replicas.iter().map(|(&id, it)| (id, it)).filter(move |(id, _)| id.number >= first)
    }

    pub(super) fn sign_change(&mut self, next: OwnerCharter) -> Result<()> {
        if !self.is_accepted() {
            tracing::warn!(
                "charter {} takes the place of charter {}, which was not accepted. Repeat any change of that one which you still want",
                next.number,
                self.charter.number
            );
        }
        self.sign(next)
    }

    fn draft_when_idle(&self) -> Result<OwnerCharter> {
        let draft = self.draft()?;
        match self.awaited() {
            Some(awaited) => bail!("first run `superbuilder owner finish`, which waits for {awaited}"),
            None => Ok(draft),
        }
    }

    /// The next charter, with no change yet.
    pub(super) fn draft(&self) -> Result<OwnerCharter> {
        let ledger = self.ledger();
        ensure!(!self.has_left(), "{ledger} has left the network");
        ensure!(
            self.file.is_owned(ledger) && !self.file.founding.contains(&ledger),
            "{ledger} is not in service yet: first run `superbuilder owner finish`"
        );
        let mut next = OwnerCharter {
            number: self.charter.number + 1,
            operator: self.file.operator_digest(),
            recovers_on: None,
            ..self.charter.clone()
        };
        if self.is_accepted() {
            next.replicas = self.accepted_replicas();
            let is_listed = |number| self.file.nodes.contains_key(&NodeId { group: ledger, number });
            next.dropped.retain(|&number| is_listed(number) && !self.charter.wants(number));
        } else if !self.file.awaits_consent(ledger) {
            (next.replicas, next.parting) = (self.accepted_replicas(), self.file.owners[&ledger].parting);
            let unwanted = self.charter.replicas.keys().filter(|id| !next.replicas.contains_key(id));
            next.dropped.extend(unwanted.map(|id| id.number));
        }
        Ok(next)
    }

    pub(super) fn host(&self, name: Name) -> Result<&Host> {
        self.estate
            .host
            .iter()
            .find(|host| host.name == name)
            .with_context(|| format!("there is no host {name}"))
    }

    /// Gives `charter` a new replica, on the host `on` or else on the first that has none.
    pub(super) fn add_replica(&self, charter: &mut OwnerCharter, on: Option<Name>) -> Result<NodeId> {
        let (ledger, is_free) =
            (self.ledger(), |host: &&Host| charter.replicas.values().all(|it| it.address != host.address));
        let host =
            match on {
                Some(name) => self.host(name)?,
                None => self.estate.host.iter().find(is_free).with_context(|| {
                    format!("`host`: too few for each replica of {ledger} to have its own")
                })?,
            };
        ensure!(is_free(&host), "two replicas of {ledger} cannot share the host {}", host.name);
        self.check_address(&host.address)?;
        // A replica that is dropped keeps its ports until it is revoked.
        let endpoint = self.estate.hosts.next_endpoint(host, Role::Ledger, self.file.nodes.values())?;
        let id = NodeId { group: ledger, number: charter.next_number };
        charter.next_number =
            id.number.checked_add(1).with_context(|| format!("{ledger} has used up its numbers"))?;
        charter.replicas.insert(id, endpoint);
        Ok(id)
    }
}
