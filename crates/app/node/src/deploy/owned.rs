//! The operator's side of a ledger that belongs to another party: taking in its charters, and carrying them out.
//!
//! One revision takes in a charter with all its replicas. The rest is done as for the operator's own groups, by the few
//! requests that the owner's replicas allow. Journal: journal/ledgers-of-other-parties.md.

use anyhow::{Error, Result, bail, ensure};
use sb_protocol::{LedgerInfo, Name, NodeId, Reference, action::kind};

use super::{Deployment, Override, Parting};
use crate::admin::{Admin, NodeStatus, Operation, RecoveryStatus};
use crate::{Founding, OwnerCharter};

impl Deployment {
    /// Takes in a ledger's first or next `charter`, unless it has that. Returns the nodes for [`Deployment::finish`].
    pub fn accept(&mut self, charter: OwnerCharter) -> Result<Vec<NodeId>> {
        let ledger = charter.founding.ledger;
        charter.check(&self.file).map_err(Error::msg)?;
        let earlier = self.file.owners.get(&ledger).cloned();
        if earlier.as_ref() == Some(&charter)
            && charter.parting.is_some()
            && self.file.network.departures.has_left(ledger)
        {
            return Ok(Vec::new());
        }
        self.check_hosts_are_its_own(&charter)?;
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
        ensure!(
            !kind::ALL.contains(&kind) || Reference::usual_keeper(&self.file.network).is_some(),
            "{name} would keep the references of the whole network, and its owner could leave with them: first add a \
             payments ledger of your own"
        );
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
        let is_news = charter != earlier;
        ensure!(
            charter.operator == self.file.operator_digest() || !is_news && !self.file.awaits_consent(ledger),
            "a restore lies between charter {} and this network. The owner of {ledger} consents to one with \
             `superbuilder owner restore`",
            charter.number
        );
        ensure!(
            !is_news || !self.file.founding.contains(&ledger),
            "{ledger} is still being added: first run `superbuilder admin finish`"
        );
        self.give_up_replaced_consent(charter)?;
        let awaits_consent = self.file.awaits_consent(ledger);
        let chosen = charter
            .recovers_on
            .map(|number| NodeId { group: ledger, number })
            .filter(|_| !self.is_led(ledger));
        let added = self.list_new_replicas(charter);
        let is_wanted_again = |id: &NodeId| {
            id.group == ledger
                && self.file.nodes.contains_key(id)
                && charter.wants(id.number)
                && !charter.dropped.contains(&id.number)
        };
        self.estate.leaving.retain(|id, _| !is_wanted_again(id));
        let new_parting = wanted_parting(charter).filter(|_| charter.parting != earlier.parting);
        if let Some((parting, present)) = new_parting.zip(self.estate.partings.get_mut(&ledger))
            && *present != Parting::Unasked
        {
            *present = parting;
        }
        // An override is never refused for a wish to leave. `follow_owners` sees to that afterwards.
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
        match new_parting.filter(|_| !self.file.network.departures.is_closed(ledger)) {
            Some(parting) => self.close(ledger, parting),
            None => Ok(()),
        }
    }

    /// Revokes the ledger's replicas if `charter` is a later consent to the same restore, which alone names none of them.
    ///
    /// Its owner signs that only while it has started none. An old copy of its folder would sign it later too, and so
    /// take the ledger back to the cut. So the archives must confirm that the ledger has never served.
    fn give_up_replaced_consent(&mut self, charter: &OwnerCharter) -> Result<()> {
        let ledger = charter.founding.ledger;
        let earlier = self.file.group(ledger);
        let is_named = |id: &NodeId| charter.wants(id.number) || charter.dropped.contains(&id.number);
        if !self.file.restored || earlier.is_empty() || earlier.iter().any(is_named) {
            return Ok(());
        }
        let answers_of = |group: Name| self.answers.iter().filter(move |it| it.id.group == group);
        let has_log = |it: &NodeStatus| {
            it.role.archive.as_ref().and_then(|it| it.groups.get(&ledger)).is_some_and(|it| it.end.is_some())
        };
        let archives = self.file.archives.serving(ledger);
        ensure!(
            answers_of(ledger).next().is_none()
                && !archives.is_some_and(|set| answers_of(set.name).any(has_log)),
            "charter {} would take {ledger} back to the cut again, but its restored replicas have started: its owner must \
             use its newest folder",
            charter.number
        );
        ensure!(
            archives.is_some_and(|set| answers_of(set.name).count() == set.members.len()),
            "only its archives can tell that the restored replicas of {ledger} have never run: start them all"
        );
        earlier.into_iter().for_each(|id| self.retire(id));
        Ok(())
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

    /// Takes one step from what the network has towards what the accepted charters ask for, whether or not they are
    /// new. Returns what keeps a ledger from closing, for one with which the command `is_concerned`.
    pub(super) async fn follow_owners(
        &mut self,
        admin: &Admin,
        is_concerned: impl Fn(&Name) -> bool,
    ) -> Result<Option<String>> {
        self.confirm_recoveries(admin).await?;
        if self.announce_next_key() {
            return self.save_revision().map(|()| None);
        }
        let is_open = |&ledger: &Name| {
            !self.file.network.departures.is_closed(ledger) && !self.file.awaits_consent(ledger)
        };
        let owners = self.file.owners.iter().filter(|(ledger, _)| is_open(ledger));
        let mut awaited = None;
        for (ledger, parting) in
            Vec::from_iter(owners.filter_map(|(&ledger, it)| Some((ledger, wanted_parting(it)?))))
        {
            match self.close(ledger, parting) {
                Ok(()) => return self.save_revision().map(|()| None),
                Err(why) if is_concerned(&ledger) => {
                    awaited = Some(format!("{ledger} to close, as its owner asks, but {why}"))
                }
                Err(_) => {}
            }
        }
        Ok(awaited)
    }

    /// Lets an owner's recovery go on once its replica has the newest file, and so has fenced every archive and gateway.
    async fn confirm_recoveries(&mut self, admin: &Admin) -> Result<()> {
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
        Ok(())
    }

    /// Announces the next key that a charter has, and says whether one was due.
    fn announce_next_key(&mut self) -> bool {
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
        let Some((ledger, key)) = due else { return false };
        let revision = network.revision + 1;
        self.file.network.key_changes.announce(ledger, key, revision);
        true
    }
}

/// Only the operator can decide not to wait for a ledger.
fn wanted_parting(charter: &OwnerCharter) -> Option<Parting> {
    charter.parting.map(|parting| match parting {
        Parting::Later => Parting::Later,
        Parting::OnceSettled | Parting::Unasked => Parting::OnceSettled,
    })
}
