//! A leader has bad memory, and one byte goes wrong in what it has checked, or in what it makes a certificate of.

use std::{
    panic::{self, AssertUnwindSafe},
    sync::Arc,
};

use sb_builder::{Link, Queue, QueueCommand, QueueEvent, QueueSetup};
use sb_execution::Rulebook;
use sb_host::MemoryDisk;
use sb_protocol::{
    Address, Base, Bundle, BundleId, CheckedBundle, Decision, LinkAt, Name, Salt, Share, Status, Step, Veto,
    Vote, root, wire,
};
use sb_replica::Machine;
use sb_service::{Command, GroupMachine, SealCheck};
use sb_store::{Store, StoreConfig};
use serde::{Serialize, de::DeserializeOwned};

use crate::stage::{BUILDER, LEDGERS, NETWORK, key, network};

const A: Name = LEDGERS[0];
const B: Name = LEDGERS[1];

/// A sound replica, whose link number 1 has one bundle, of `A` and `B`.
struct Replica {
    machine: GroupMachine<Queue>,
    store: Store,
    id: BundleId,
}

impl Replica {
    fn with_open_link() -> Self {
        let steps = [A, B].map(|it| Step::transfer(it, Address([1; 20]), Address([7; 20]), 1)).into();
        let bundle = Bundle { network: NETWORK, steps, expires_at: 60, salt: Salt::default() };
        let id = bundle.id(&network()).unwrap();
        let setup =
            QueueSetup { network: NETWORK, group: BUILDER.group, key: key(), rulebook: Rulebook::standard() };
        let mut store = Store::create(Arc::new(MemoryDisk::new()), StoreConfig::TINY).unwrap();
        let mut machine = GroupMachine::genesis(&(setup, SealCheck::accept_all()), &mut store).unwrap();
        machine.run(&mut store, 0, Command::Configure(Arc::new(Arc::new(network()).into())));
        let bundle = CheckedBundle { id, bundle, signatures: Default::default() };
        machine.run(&mut store, 0, Command::Save(vec![bundle.into()]));
        let (mut replica, bases) =
            (Self { machine, store, id }, [A, B].map(|it| (it, Base::default())).into());
        replica.log(QueueCommand::Open { epoch: 0, slot: 0, turns: vec![0], chained: Vec::new(), bases });
        replica
    }

    fn log(&mut self, command: QueueCommand) -> QueueEvent {
        self.machine.run(&mut self.store, 0, Command::Own(command)).event.unwrap()
    }

    fn link(&self) -> &Link {
        self.machine.core.recent(1).unwrap()
    }

    fn vote(&self, ledger: Name, peer: Name) -> QueueCommand {
        let shares = vec![Share { peer, accepted: root([self.id]) }];
        let vote = Vote::sign(&key(), (NETWORK, ledger, self.link().at(ledger).unwrap()), Vec::new(), shares);
        QueueCommand::Vote { number: 1, ledger, vote: self.link().check_vote(&network(), ledger, vote) }
    }

    fn with_committed_link() -> Self {
        let mut replica = Self::with_open_link();
        replica.log(replica.vote(A, B));
        replica.log(replica.vote(B, A));
        assert!(replica.link().certificate(A).unwrap().ids(Decision::Committed).eq([&replica.id]));
        replica
    }
}

/// What `value` can become by one flipped bit, or by the two that lie between one decision and the other.
fn garbled<T: Serialize + DeserializeOwned>(value: &T) -> impl Iterator<Item = T> {
    let bytes = wire::encode(value);
    (0..bytes.len()).flat_map(|at| [1, 2, 3, 4, 8, 16, 32, 64, 128].map(|it| (at, it))).filter_map(
        move |(at, mask)| {
            let mut bytes = bytes.clone();
            bytes[at] ^= mask;
            wire::decode(&bytes).ok()
        },
    )
}

#[test]
fn no_wrong_byte_in_a_leaders_link_makes_a_good_certificate_that_voids_a_committed_bundle() {
    let (replica, network) = (Replica::with_committed_link(), network());
    for link in garbled(replica.link()) {
        // A leader that stops has told nobody anything.
        let certificate = panic::catch_unwind(AssertUnwindSafe(|| link.certificate(A))).ok().flatten();
        if let Some(certificate) = certificate.filter(|it| it.verify(&network).is_some()) {
            assert_eq!(certificate.ids(Decision::Void).count(), 0);
        }
    }
}

/// The voter would apply its part, while the other ledger refused that vote for good.
#[test]
fn no_wrong_byte_in_a_checked_vote_commits_a_bundle_that_a_ledger_cannot_settle() {
    let (sound, network) = (Replica::with_open_link(), network());
    for command in garbled(&sound.vote(B, A)) {
        let mut replica = Replica::with_open_link();
        replica.log(replica.vote(A, B));
        replica.log(command);
        if let Some(certificate) = replica.link().certificate(A) {
            let can_land = certificate.verify(&network).is_some() && certificate.has_vote(B, 0);
            assert!(can_land || certificate.parts == [(replica.id, Decision::Void)]);
        }
    }
}

/// The checksum that covers the kind of a veto also covers a vote's list of lenders.
#[test]
fn no_wrong_byte_in_a_checked_vote_fails_a_bundle_that_was_only_put_off() {
    let sound = Replica::with_open_link();
    let signer = (NETWORK, B, sound.link().at(B).unwrap());
    let vote = Vote::sign(&key(), signer, vec![(0, Veto::NotNow)], Vec::new());
    let vote = Some(sound.link().check_vote(&network(), B, vote).unwrap());
    for command in garbled(&QueueCommand::Vote { number: 1, ledger: B, vote }) {
        let mut replica = Replica::with_open_link();
        replica.log(command);
        assert_eq!(
            replica.machine.statuses.in_memory(&replica.id),
            Some(Status::Unknown),
            "it has an outcome"
        );
    }
}

#[test]
fn a_group_calls_no_link_lost_that_only_its_leader_takes_for_pruned() {
    let mut replica = Replica::with_committed_link();
    let at = replica.link().at(A).unwrap();
    for link in [at, LinkAt { number: 2, ..at }] {
        let event = replica.log(QueueCommand::Certify { ledger: A, link });
        assert_eq!(event, QueueEvent::Certified { ledger: A, certificate: None });
    }
}
