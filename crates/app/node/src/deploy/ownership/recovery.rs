//! An owner's override of its ledger, and its consent to a restore of the whole network.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use sb_host::Disk;
use sb_protocol::{Name, Network, NodeId};

use super::Ownership;
use crate::admin::Admin;
use crate::deploy::recovery::{Overseer, is_led};
use crate::deploy::{LostSingles, Override, description, persist};
use crate::{FileDisk, HostFolder, NetworkFile, OperatorFolder, OwnerCharter, Revision};

impl Ownership {
    /// Signs that the replica on `host` is to recover the ledger, unless the charter says so. If the host has none, it gets a
    /// new one. Returns that replica, for [`Ownership::override_ledger`].
    pub fn choose_for_override(&mut self, host: Name) -> Result<NodeId> {
        let (mut next, address) = (self.draft()?, &self.host(host)?.address);
        // The operator may have accepted it with no replica left to say so, and then it may have the newest disk.
        if next.replicas.values().all(|it| it.address != *address)
            && let Some((id, endpoint)) = self.unaccepted_replicas().find(|(_, it)| it.address == *address)
        {
            next.replicas.insert(id, endpoint.clone());
            next.dropped.remove(&id.number);
        }
        let present = next.replicas.iter().find(|(_, it)| it.address == *address).map(|(&id, _)| id);
        if let Some(id) = present.filter(|id| self.charter.recovers_on == Some(id.number)) {
            return Ok(id);
        }
        ensure!(
            !is_led(self.answers.values().flatten()),
            "{} has a leader, and needs no override",
            self.ledger()
        );
        let chosen = present.map_or_else(|| self.add_replica(&mut next, Some(host)), Ok)?;
        let (recovers_on, parting) = (Some(chosen.number), self.charter.parting);
        self.sign_change(OwnerCharter { recovers_on, parting, ..next }).map(|()| chosen)
    }

    /// Has the chosen replica recover the ledger, once the operator has accepted that. If singles may be lost, it goes on
    /// only once `consent` has passed.
    pub async fn override_ledger(
        &mut self,
        request: Override<'_>,
        consent: impl FnMut(&LostSingles) -> Result<()>,
    ) -> Result<()> {
        persist(request.patience, async || {
            self.renew().await?;
            self.lock = None;
            self.check_can_hear()?;
            Ok(self.awaited().filter(|_| !self.is_accepted()))
        })
        .await?;
        self.recover(request, consent).await.map(drop)
    }

    /// Refuses the `restored` network file unless it is of this network, and waits for this owner.
    pub fn check_restored(&self, restored: &NetworkFile) -> Result<()> {
        self.check_file(restored)?;
        ensure!(
            restored.awaits_consent(self.ledger()),
            "this network does not wait for {} to be restored",
            self.ledger()
        );
        Ok(())
    }

    /// Gives the ledger new replicas in the `restored` network, has `lay_out` fill their disks, and signs that. Some hosts may
    /// have new `addresses`. If it has consented to that restore before, no host moves and the data is there, it does nothing
    /// more. The data of an earlier consent stays, since the operator may have accepted that one.
    pub fn consent_to_restore(
        &mut self,
        restored: NetworkFile,
        addresses: &BTreeMap<Name, String>,
        lay_out: impl FnOnce(&Network, &BTreeMap<NodeId, Arc<dyn Disk>>) -> Result<()>,
    ) -> Result<()> {
        self.check_restored(&restored)?;
        if restored.operator_digest() == self.charter.operator {
            let is_there =
                |(&name, address): (&Name, &String)| self.host(name).is_ok_and(|it| it.address == *address);
            let is_laid_out = |&id: &NodeId| {
                self.host_of(id).is_some_and(|host| self.host_folder(host).laid_out_data(id).exists())
            };
            // Until then it has given no replica its keys, so none can have run.
            let has_heard_back = self.file.operator_digest() == self.charter.operator
                && !self.file.awaits_consent(self.ledger());
            if addresses.iter().all(is_there)
                && (has_heard_back || self.charter.replicas.keys().all(is_laid_out))
            {
                return self.learn(restored);
            }
            ensure!(
                !has_heard_back,
                "the operator has accepted the restored replicas, so no host can move any more: start them, and then \
                 run `superbuilder owner replace-replica`"
            );
        }
        let places =
            Vec::from_iter(self.charter.replicas.keys().map(|&id| self.host_of(id).map(|host| host.name)));
        description::move_hosts(&mut self.estate.host, addresses)?;
        let mut next = OwnerCharter {
            number: self.charter.number + 1,
            operator: restored.operator_digest(),
            dropped: Default::default(),
            recovers_on: None,
            // A ledger with no replica cannot begin to leave.
            parting: None,
            replicas: BTreeMap::new(),
            ..self.charter.clone()
        };
        let (mut network, mut disks) = (restored.network.clone(), BTreeMap::<_, Arc<dyn Disk>>::new());
        self.file = restored;
        for place in places {
            let id = self.add_replica(&mut next, place)?;
            let host = self.estate.host.iter().find(|host| host.address == next.replicas[&id].address);
            let folder = self.host_folder(host.expect("it has just been placed there"));
            // A command that was killed may have left a part.
            folder.discard_laid_out_data(id)?;
            disks.insert(id, Arc::new(FileDisk::open(&folder.laid_out_data(id))?));
            network.members_mut(id.group).expect("it awaits its replicas").push(id.number);
        }
        let next = self.signed(next)?;
        lay_out(&network, &disks)?;
        self.save_estate()?;
        self.adopt(next)?;
        Ok(self.file.save(&self.folder.network_file())?)
    }

    /// Once the newest charter is accepted, removes what was laid out for replicas that the network can never have again.
    pub(super) fn discard_replaced_consents(&self, folder: &HostFolder) -> Result<()> {
        let ids = (0..self.charter.next_number).map(|number| NodeId { group: self.ledger(), number });
        let mut gone = ids.filter(|id| self.is_accepted() && !self.file.nodes.contains_key(id));
        Ok(gone.try_for_each(|id| folder.discard_laid_out_data(id))?)
    }
}

impl Overseer for Ownership {
    fn view(&self) -> (&OperatorFolder, &NetworkFile) {
        (&self.folder, &self.file)
    }

    fn start_advice(&self, id: NodeId) -> Option<String> {
        self.how_to_start(id)
    }

    fn has_chosen(&self, id: NodeId) -> bool {
        self.charter.recovers_on == Some(id.number)
    }

    async fn may_begin(&self, _: Override<'_>, has: Revision) -> Result<bool> {
        Ok(has.number >= self.file.network.revision)
    }

    /// Only the operator knows whether the replica has the newest file.
    async fn confirm(&self, _: &Admin, _: Override<'_>, _: Revision) -> Result<String> {
        Ok("the operator to confirm the recovery, with `superbuilder admin accept` if its command has ended"
            .into())
    }
}
