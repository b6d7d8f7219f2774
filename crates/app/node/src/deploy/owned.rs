//! The operator's side of a ledger that belongs to another party: taking in its charters, and carrying them out.
//!
//! One revision takes in a charter with all its replicas. The rest is done as for the operator's own groups, by the few
//! requests that the owner's replicas allow. Journal: journal/ledgers-of-other-parties.md.

use anyhow::{Error, Result, bail, ensure};
use sb_protocol::{LedgerInfo, Name, NodeId};

use super::{Deployment, Override, Parting};
use crate::admin::{Admin, Operation, RecoveryStatus};
use crate::{Founding, OwnerCharter};

impl Deployment {
    /// Takes in a ledger's first or next `charter`, unless it has that. Returns the nodes for [`Deployment::finish`].
    pub fn accept(&mut self, charter: OwnerCharter) -> Result<Vec<NodeId>> {
        let ledger = charter.founding.ledger;
        charter.check(&self.file).map_err(Error::msg)?;
        self.check_hosts_are_its_own(&charter)?;
        let earlier = self.file.owners.get(&ledger).cloned();
        match &earlier {
            Some(earlier) => self.take_change(&charter, earlier)?,
            None => self.take_newcomer(&charter)?,
        }
        if earlier.as_ref() == Some(&charter) {
            self.save_estate()?;
        } else {
            self.estate.numbers.insert(ledger, charter.next_number.max(self.given_out(ledger)));
            self.file.owners.insert(ledger, charter);
            self.file.check().map_err(Error::msg)?;
            self.save_revision()?;
        }
        // After a restore they have yet to be given its log.
        let archives = self.file.archives.serving(ledger).into_iter().flat_map(|set| set.nodes());
        let mut replicas = self.staying(ledger);
        // An override revokes the others.
        replicas.retain(|id| self.file.owners[&ledger].recovers_on.is_none_or(|chosen| chosen == id.number));
        Ok(replicas.into_iter().chain(archives).collect())
    }

    fn given_out(&self, ledger: Name) -> u16 {
        self.estate.numbers.get(&ledger).copied().unwrap_or(0)
    }

    /// Whoever runs a host has the keys of all its nodes.
    fn check_hosts_are_its_own(&self, charter: &OwnerCharter) -> Result<()> {
        let others = self.file.nodes.iter().filter(|(id, _)| id.group != charter.founding.ledger);
        let mut taken = others.map(|(_, it)| &it.address).chain(self.hosts().iter().map(|it| &it.address));
        match taken.find(|&address| charter.replicas.values().any(|it| it.address == *address)) {
            Some(address) => bail!("the host at {address} belongs to another party than the charter's"),
            None => Ok(()),
        }
    }

    fn take_newcomer(&mut self, charter: &OwnerCharter) -> Result<()> {
        let Founding { ledger: name, kind, key, evm, balances, .. } = charter.founding;
        self.check_may_add_ledger(name, kind)?;
        ensure!(
            self.given_out(name) == 0,
            "a ledger {name} has been withdrawn: its owner must begin again, with another name"
        );
        ensure!(
            charter.operator.is_none(),
            "charter {} is not the first of {name}, and this network has no such ledger",
            charter.number
        );
        self.file.operator_authority = Some(self.operator.authority_certificate()?);
        self.file.network.ledgers.push(LedgerInfo { name, kind, key, members: Vec::new() });
        self.file.evm.extend(evm.map(|it| (name, it)));
        self.file.balances.extend(balances.map(|it| (name, it)));
        self.estate.inheritance = None;
        self.list_new_replicas(charter);
        self.begin_founding(name)
    }

    fn take_change(&mut self, charter: &OwnerCharter, earlier: &OwnerCharter) -> Result<()> {
        let ledger = charter.founding.ledger;
        self.role(ledger)?;
        charter.check_follows(earlier).map_err(Error::msg)?;
        let (is_news, awaits_consent) = (charter != earlier, self.file.awaits_consent(ledger));
        ensure!(
            charter.operator == self.file.operator_digest() || !is_news && !awaits_consent,
            "a restore lies between charter {} and this network. The owner of {ledger} consents to one with \
             `superbuilder owner restore`",
            charter.number
        );
        ensure!(
            !is_news || !self.file.founding.contains(&ledger),
            "{ledger} is still being added: first run `superbuilder admin finish`"
        );
        let chosen = charter
            .recovers_on
            .map(|number| NodeId { group: ledger, number })
            .filter(|_| !self.is_led(ledger));
        let added = self.list_new_replicas(charter);
        if let Some(chosen) = chosen {
            return self.prepare_for_owner(Override {
                chosen,
                grows_back: false,
                forged: &[],
                patience: Default::default(),
            });
        }
        let mut dropped = self.staying(ledger);
        dropped.retain(|id| !charter.wants(id.number));
        if awaits_consent {
            ensure!(!added.is_empty(), "the charter gives {ledger} no new replica");
        } else if !added.is_empty() || !dropped.is_empty() {
            self.file.starting.extend(added);
            dropped.iter().try_for_each(|&old| self.check_spared(old))?;
            ensure!(
                self.has_majority(ledger, None),
                "{ledger} has no ready majority: {}",
                self.way_on(ledger)
            );
            dropped.into_iter().for_each(|old| self.begin_leaving(old));
        }
        // Only the operator can decide not to wait for a ledger.
        match charter.parting.filter(|_| is_news) {
            Some(Parting::Later) => self.close(ledger, Parting::Later),
            Some(_) => self.close(ledger, Parting::OnceSettled),
            None => Ok(()),
        }
    }

    /// A number that has been in the file never comes back.
    fn list_new_replicas(&mut self, charter: &OwnerCharter) -> Vec<NodeId> {
        let (given_out, mut added) = (self.given_out(charter.founding.ledger), Vec::new());
        for (&id, endpoint) in charter.replicas.iter().filter(|(id, _)| id.number >= given_out) {
            self.file.members_mut(id.group).expect("its ledger is in the file").push(id.number);
            self.file.nodes.insert(id, endpoint.clone());
            added.push(id);
        }
        added
    }

    /// Announces the next key that a charter has, and lets an owner's recovery go on once its replica has the newest file,
    /// and so has fenced every archive and gateway.
    pub(super) async fn follow_owners(&mut self, admin: &Admin) -> Result<()> {
        let (is_prepared, revision) = (Some(RecoveryStatus::Prepared), self.file.revision());
        let prepared =
            self.answers.iter().filter(|it| it.role.recovery == is_prepared && it.file == revision);
        let prepared =
            prepared.map(|it| it.id).filter(|&id| self.file.is_owned(id.group) && self.is_chosen(id));
        for id in Vec::from_iter(prepared) {
            self.estate.overriding.entry(id.group).or_default().is_confirmed = true;
            self.save_estate()?;
            let _is_asked_again = admin.operate(id, Operation::ConfirmOverride).await;
        }
        let network = &self.file.network;
        let due = self.file.owners.iter().filter(|&(&ledger, _)| self.has_committed(ledger)).find_map(
            |(&ledger, charter)| {
                let changes = network.key_changes.of(ledger);
                Some((
                    ledger,
                    *charter
                        .later_keys
                        .get(changes.len())
                        .filter(|_| changes.iter().all(|it| it.is_done()))?,
                ))
            },
        );
        let Some((ledger, key)) = due else { return Ok(()) };
        self.file.network.key_changes.announce(ledger, key, revision.number + 1);
        self.save_revision()
    }
}
