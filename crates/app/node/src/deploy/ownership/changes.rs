//! The changes that an owner can begin. Each signs one charter, and needs [`Ownership::finish`] afterwards.

use anyhow::{Context, Result, bail, ensure};
use sb_protocol::{Name, NodeId};

use super::Ownership;
use crate::OwnerCharter;
use crate::deploy::{Host, Parting, Role, description};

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

    /// Drops the replica `old`, and adds a new one on the host `on`, or else on the same.
    pub fn replace_replica(&mut self, old: NodeId, on: Option<Name>) -> Result<()> {
        let mut next = self.draft_when_idle()?;
        self.folder.check_runs(&self.file, old.group).map_err(anyhow::Error::msg)?;
        ensure!(next.replicas.remove(&old).is_some(), "there is no replica {old}");
        ensure!(self.has_majority(Some(old)), "{} has no ready majority without {old}", old.group);
        next.dropped.insert(old.number);
        self.add_replica(&mut next, on.or(self.host_of(old).map(|host| host.name)))?;
        self.sign(next)
    }

    /// Brings the ledger up to so many `replicas`, on `hosts` or else on the first that have none.
    pub fn add_replicas(&mut self, replicas: u16, hosts: &[Name]) -> Result<()> {
        let mut next = self.draft_when_idle()?;
        let (ledger, count) = (self.ledger(), usize::from(replicas).saturating_sub(next.replicas.len()));
        ensure!(count > 0, "{ledger} has {} replicas already", next.replicas.len());
        ensure!(
            hosts.is_empty() || hosts.len() == count,
            "{ledger} needs {count} hosts, not {}",
            hosts.len()
        );
        (0..count).try_for_each(|place| self.add_replica(&mut next, hosts.get(place).copied()).map(drop))?;
        self.sign(next)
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
        self.sign(OwnerCharter { parting, ..self.draft()? })
    }

    fn has_majority(&self, without: Option<NodeId>) -> bool {
        let ready = self.answers.values().flatten().filter(|it| it.role.ready && Some(it.id) != without);
        2 * ready.count() > self.replicas().len()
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
            next.replicas.retain(|id, _| self.file.nodes.contains_key(id));
            next.dropped.retain(|&number| self.file.nodes.contains_key(&NodeId { group: ledger, number }));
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
