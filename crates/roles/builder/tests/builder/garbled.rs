//! A leader has bad memory, and one byte goes wrong in what it has checked, or in what it makes a certificate of.

use std::{
    panic::{self, AssertUnwindSafe},
    sync::Arc,
};

use sb_builder::{BuilderCommand, BuilderEvent, BuilderSetup, BuilderState, Link, Opening};
use sb_execution::{Footprint, Range, Reading, Rulebook, View, kinds::Money};
use sb_group::{Command, Configuration, GroupMachine, OpenLinks, Response, RoleState, SealCheck, Tidy};
use sb_host::MemoryDisk;
use sb_protocol::{
    Address, Base, Bundle, BundleId, Certificate, CheckedBundle, Decision, Failure, LinkAt, Name, Network,
    Reason, Salt, Share, Status, Step, Veto, Vote, action::kind, format::since, root, round_number, wire,
};
use sb_replica::Machine;
use sb_store::{Found, Store, StoreConfig};
use serde::{Serialize, de::DeserializeOwned};

use crate::stage::{BUILDER, LEDGERS, NETWORK, Stage, key, network};

const A: Name = LEDGERS[0];
const B: Name = LEDGERS[1];
const OWN_KIND: Name = Name::new("parking");
const PAYER: Address = Address([1; 20]);
const RETENTION_S: u32 = 30;

/// A sound replica, whose link number 1 has one bundle, of `A` and `B`.
struct Replica {
    machine: GroupMachine<BuilderState>,
    store: Store,
    id: BundleId,
}

impl Replica {
    fn with_open_link() -> Self {
        Self::with_open_link_on(kind::PAYMENTS, Rulebook::standard())
    }

    /// `A` is of this `kind`.
    fn with_open_link_on(kind: Name, rulebook: Rulebook) -> Self {
        let mut network = Network { retention_s: Some(RETENTION_S), ..network() };
        network.ledgers[0].kind = kind;
        Self::with_open_link_in(network, rulebook)
    }

    fn with_open_link_in(network: Network, rulebook: Rulebook) -> Self {
        let mut replica = Self::with_bundle(network, rulebook, 0);
        replica.log(BuilderCommand::Open(opening(0, 1)));
        replica
    }

    fn with_bundle(network: Network, rulebook: Rulebook, round_ms: u64) -> Self {
        let steps = [A, B].map(|it| Step::transfer(it, PAYER, Address([7; 20]), 1)).into();
        let bundle = Bundle { network: NETWORK, steps, expires_at: 60, salt: Salt::default() };
        let id = bundle.id(&network).unwrap();
        let setup = BuilderSetup { network: NETWORK, group: BUILDER.group, key: key(), rulebook };
        let mut store = Store::create(Arc::new(MemoryDisk::new()), StoreConfig::TINY).unwrap();
        let mut machine = GroupMachine::genesis(&(setup, SealCheck::accept_all()), &mut store).unwrap();
        let mut file = Configuration::from(Arc::new(network));
        if round_ms > 0 {
            file = file.with_format(since::ROUNDS).with_round_ms(round_ms);
        }
        machine.run(&mut store, 0, Command::Configure(Arc::new(file)));
        let bundle = CheckedBundle::new(id, bundle, Default::default());
        machine.run(&mut store, 0, Command::Save(vec![bundle.into()]));
        Self { machine, store, id }
    }

    fn log(&mut self, command: BuilderCommand) -> BuilderEvent {
        self.machine.run(&mut self.store, 0, Command::Own(command)).event.unwrap()
    }

    fn certify(&mut self, link: LinkAt) -> Option<Certificate> {
        match self.log(BuilderCommand::Certify { ledger: A, link }) {
            BuilderEvent::Certified { certificate, .. } => certificate.map(|it| *it),
            other => panic!("{other:?}"),
        }
    }

    fn link(&self) -> &Link {
        self.machine.core.recent(1).unwrap()
    }

    fn vote(&self, ledger: Name, peer: Name) -> BuilderCommand {
        let shares = vec![Share { peer, accepted: root([self.id]) }];
        let vote = Vote::sign(&key(), (NETWORK, ledger, self.link().at(ledger).unwrap()), Vec::new(), shares);
        let votes = vec![(ledger, self.link().check_vote(&network(), ledger, vote, 1))];
        BuilderCommand::Votes { number: 1, votes, tells_first: false }
    }

    fn with_committed_link() -> Self {
        let mut replica = Self::with_open_link();
        replica.log(replica.vote(A, B));
        replica.log(replica.vote(B, A));
        assert!(replica.link().certificate(A).unwrap().ids(Decision::Committed).eq([&replica.id]));
        replica
    }
}

/// The first bundle, simulated on the blocks of this `slot` and `height`.
fn opening(slot: u64, height: u64) -> Opening {
    let bases = [A, B].map(|it| (it, Base { height, slot, ..Base::default() })).into();
    Opening { slot, turns: vec![0], chained: Vec::new(), bases }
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
    let vote = Some(sound.link().check_vote(&network(), B, vote, 1).unwrap());
    for command in garbled(&BuilderCommand::Votes { number: 1, votes: vec![(B, vote)], tells_first: false }) {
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
        let event = replica.log(BuilderCommand::Certify { ledger: A, link });
        assert_eq!(event, BuilderEvent::Certified { number: link.number, ledger: A, certificate: None });
    }
}

/// What `A` shows of a payment from `payer`, who has this `balance`.
fn reading_of(payer: Address, balance: u64) -> Reading {
    let steps = vec![Step::transfer(A, payer, Address([7; 20]), 1)];
    let mut footprint = Footprint::default();
    footprint.add(
        &Money::Currency,
        &Bundle { network: NETWORK, steps, expires_at: 60, salt: Salt::default() },
        A,
    );
    Reading::new(footprint.keys(), [balance, 0].map(|it| View::Counter(Range { low: it, high: it })).into())
}

/// What a replica makes of a leader's word that the part on `A` fails as `rule_broken`, on this `reading`.
fn status_after_failing(kind: Name, rulebook: Rulebook, reading: Reading) -> Status {
    let mut replica = Replica::with_open_link_on(kind, rulebook);
    let part = wire::encode(&(replica.id, A, reading, Failure::at(1, A, Reason::RuleBroken)));
    replica.log(BuilderCommand::Close { number: 1 });
    replica.log(BuilderCommand::Fail(vec![wire::decode(&part).unwrap()]));
    replica.machine.statuses.in_memory(&replica.id).unwrap()
}

/// They would diverge, and two of three stop their group. One has a mended rule, and one lacks the kind.
#[test]
fn replicas_agree_on_a_failure_whatever_rules_they_have_for_a_teams_own_kind() {
    for rulebook in [Rulebook::standard().with(OWN_KIND, Money::Currency), Rulebook::standard()] {
        let status = status_after_failing(OWN_KIND, rulebook, reading_of(PAYER, 1));
        assert_eq!(status, Status::Failed(Failure::at(1, A, Reason::RuleBroken)));
    }
}

#[test]
fn a_replica_does_not_take_a_leaders_word_for_a_built_in_rule() {
    let status =
        |balance| status_after_failing(kind::PAYMENTS, Rulebook::standard(), reading_of(PAYER, balance));
    assert_eq!(status(1), Status::Unknown);
    assert_eq!(status(0), Status::Failed(Failure::at(1, A, Reason::InsufficientFunds)));
}

#[test]
fn no_wrong_byte_in_a_value_that_a_leader_has_read_fails_a_good_bundle() {
    let sound = reading_of(PAYER, 1);
    let wrong_balances =
        garbled(&1u64).map(|it| Reading { views: reading_of(PAYER, it).views, ..sound.clone() });
    let wrong_keys = garbled(&PAYER).map(|stranger| reading_of(stranger, 0));
    for reading in wrong_balances.chain(garbled(&sound)).chain(wrong_keys) {
        let status = status_after_failing(kind::PAYMENTS, Rulebook::standard(), reading);
        assert_eq!(status, Status::Unknown, "a good bundle has failed");
    }
}

/// No follower repeats the read of a base, so the ledger's leader makes the checksum of what it has misread.
#[test]
fn no_value_that_a_ledgers_own_leader_has_misread_fails_a_good_bundle() {
    let mut stage = Stage::start();
    stage.ledger(A).lie = Box::new(|_, response| {
        if let Response::Base { views, .. } = response {
            views[0] = View::Counter(Range { low: 0, high: 0 });
        }
    });
    let id = stage.save([A, B]).unwrap();
    stage.wait_ms(2000);
    assert!(stage.is_pending(id) || stage.has_commit_proof(id), "a good bundle has failed");
}

/// A sound replica takes this command when `A` has link 1 open, and then hears nothing for longer than the retention.
/// Returns what it would then tell `A`.
fn certificate_long_after(command: BuilderCommand) -> Option<Certificate> {
    let mut replica = Replica::with_committed_link();
    let link = replica.link().at(A).unwrap();
    replica.log(BuilderCommand::LetGo { ledger: B, shown: OpenLinks::new(B, link.height, Vec::new()) });
    replica.log(command);
    for second in 1..4 * u64::from(RETENTION_S) {
        let tidy = Command::Tidy(Tidy { ran_ms: 1000, ..Tidy::default() });
        replica.machine.run(&mut replica.store, second * 1000, tidy);
    }
    match replica.machine.core.link_history(&replica.store).get(link.number).unwrap() {
        Found::Present(link) => link.certificate(A),
        _ => replica.certify(link),
    }
}

#[test]
fn a_link_that_a_leader_releases_too_soon_is_not_called_lost() {
    let replica = Replica::with_committed_link();
    let at = replica.link().at(A).unwrap();
    let shown = |height, open| BuilderCommand::LetGo { ledger: A, shown: OpenLinks::new(A, height, open) };
    assert!(certificate_long_after(shown(at.height, Vec::new())).unwrap().is_of_lost_link(), "it is pruned");
    for sound in [shown(at.height, vec![at]), shown(at.height - 1, Vec::new())] {
        for command in garbled(&sound).chain([sound.clone()]) {
            assert_eq!(certificate_long_after(command), replica.link().certificate(A));
        }
    }
}

#[test]
fn no_wrong_byte_in_a_link_that_a_leader_sets_aside_replaces_its_record() {
    let replica = Replica::with_committed_link();
    let sound = BuilderCommand::SetAside { ledger: A, links: vec![replica.link().clone().into()] };
    for command in garbled(&sound).chain([sound.clone()]) {
        assert_eq!(certificate_long_after(command), replica.link().certificate(A));
    }
}

/// Its leader has only to pass on what every replica signs.
#[test]
fn a_replica_signs_the_instalments_of_an_open_link() {
    let mut replica = Replica::with_open_link();
    let at = replica.link().at(A).unwrap();
    replica.log(replica.vote(A, B));
    let instalment = replica.certify(at).unwrap();
    assert!(instalment.verify(&network()).is_some());
    assert_eq!(instalment.parts, [(replica.id, Decision::Open)]);
    replica.log(replica.vote(B, A));
    let whole = Replica::with_committed_link().link().certificate(A);
    assert_eq!((replica.certify(at), replica.link().certificate(A)), (None, whole));
}

/// `B` has settled the link and may prune it, so the builder's log has the only proof for `A`.
#[test]
fn a_link_from_before_the_retention_can_be_shown_though_it_is_not_released_for_over_a_day() {
    let mut replica =
        Replica::with_open_link_in(Network { retention_s: None, ..network() }, Rulebook::standard());
    replica.log(replica.vote(A, B));
    replica.log(replica.vote(B, A));
    let proof = replica.link().certificate(A).unwrap();
    assert!(proof.ids(Decision::Committed).eq([&replica.id]), "the test needs a payment");
    let revised = Network { revision: network().revision + 1, retention_s: Some(RETENTION_S), ..network() };
    replica.machine.run(&mut replica.store, 0, Command::Configure(Arc::new(Arc::new(revised).into())));
    let mut minutes = 1..;
    let mut shown_25_hours_after = |ledger| {
        replica.log(BuilderCommand::LetGo { ledger, shown: OpenLinks::new(ledger, 1, Vec::new()) });
        for minute in minutes.by_ref().take(25 * 60) {
            let tidy = Command::Tidy(Tidy { ran_ms: 60_000, ..Tidy::default() });
            replica.machine.run(&mut replica.store, minute * 60_000, tidy);
        }
        match replica.machine.core.link_history(&replica.store).get(1).unwrap() {
            Found::Present(link) => link.certificate(A),
            _ => None,
        }
    };
    assert_eq!(shown_25_hours_after(B), Some(proof), "nothing shows that it was committed");
    assert_eq!(shown_25_hours_after(A), None, "it is pruned once both have settled it");
}

fn telling_first(command: BuilderCommand) -> BuilderCommand {
    let BuilderCommand::Votes { number, votes, .. } = command else { panic!("{command:?}") };
    BuilderCommand::Votes { number, votes, tells_first: true }
}

#[test]
fn a_commit_that_was_told_first_is_final_though_the_replica_restarts_before_it_is_booked() {
    let mut replica = Replica::with_open_link();
    let (id, applied) = (replica.id, Status::Applied { at: 1 });
    replica.log(telling_first(replica.vote(A, B)));
    assert_eq!(replica.machine.core.told(&id), None);
    let last = Command::Own(telling_first(replica.vote(B, A)));
    assert_eq!(replica.machine.run(&mut replica.store, 0, last).told, [(id, applied)]);

    let (head, rulebook) = (replica.machine.head()(), Rulebook::standard());
    let setup = BuilderSetup { network: NETWORK, group: BUILDER.group, key: key(), rulebook };
    replica.machine =
        GroupMachine::restore(&(setup, SealCheck::accept_all()), &mut replica.store, &head).unwrap();
    replica.machine.run(&mut replica.store, 0, Command::Cancel(id));
    assert_eq!(replica.machine.core.told(&id), Some(applied));
    assert!(!replica.machine.core.may_open() && replica.link().certificate(A).is_none());

    replica.log(BuilderCommand::Book { number: 1 });
    assert_eq!((replica.machine.statuses.in_memory(&id), replica.machine.core.len()), (Some(applied), 0));
    assert_eq!(replica.link().certificate(A), Replica::with_committed_link().link().certificate(A));
}

/// A ledger would refuse for good a certificate that lacks one of the places that it holds.
#[test]
fn a_link_takes_a_batch_only_until_some_ledgers_word_is_recorded() {
    for has_vote in [false, true] {
        let mut replica = Replica::with_open_link();
        let mut later = replica.machine.core.pending(&replica.id).unwrap().clone();
        later.id.0[31] ^= 1;
        let id = later.id;
        replica.machine.run(&mut replica.store, 0, Command::Save(vec![later.into()]));
        if has_vote {
            replica.log(replica.vote(A, B));
        }
        let batch = Opening { slot: 0, turns: vec![1], chained: Vec::new(), bases: Default::default() };
        replica.log(BuilderCommand::Extend { number: 1, batch });
        assert_eq!(replica.machine.core.is_linked(&id), !has_vote);
    }
}

#[test]
fn a_link_of_rounds_keeps_its_slot_and_its_blocks_and_ends_only_between_rounds() {
    let mut replica = Replica::with_bundle(network(), Rulebook::standard(), 40);
    let links = |replica: &mut Replica, command| {
        replica.log(command);
        replica.machine.core.is_linked(&replica.id)
    };
    assert!(links(&mut replica, BuilderCommand::Round(opening(7, 1))));
    assert_eq!(
        replica.log(BuilderCommand::End { number: 1 }),
        BuilderEvent::Ended { number: 1, ledgers: Vec::new() }
    );
    assert!(!links(&mut replica, BuilderCommand::Close { number: round_number(1, 0) }));

    assert!(!links(&mut replica, BuilderCommand::Round(opening(7, 2))), "another block");
    assert!(!links(&mut replica, BuilderCommand::Round(opening(8, 1))), "another slot");
    assert!(!links(&mut replica, BuilderCommand::Open(opening(8, 2))), "a link of batches");
    replica.log(BuilderCommand::End { number: 1 });
    assert_eq!(replica.link().certificate(A).unwrap().parts, [(replica.id, Decision::Void)]);
    assert!(links(&mut replica, BuilderCommand::Round(opening(8, 2))));
    assert_eq!(replica.machine.core.undecided().unwrap().number, round_number(2, 0));
}

#[test]
fn a_network_without_rounds_logs_none() {
    let mut replica = Replica::with_bundle(network(), Rulebook::standard(), 0);
    replica.log(BuilderCommand::Round(opening(7, 1)));
    assert!(replica.machine.core.unended().is_none());
}

#[test]
fn an_opening_that_lacks_the_base_of_one_of_its_ledgers_changes_nothing() {
    for round_ms in [0, 40] {
        let command = if round_ms == 0 { BuilderCommand::Open } else { BuilderCommand::Round };
        let mut replica = Replica::with_bundle(network(), Rulebook::standard(), round_ms);
        let mut faulty = opening(0, 1);
        let base = faulty.bases.remove(&B).unwrap();
        faulty.bases.insert(LEDGERS[2], base);
        replica.log(command(faulty));
        assert!(replica.machine.core.may_open() && replica.machine.core.last_number() == 0);

        replica.log(command(opening(0, 1)));
        assert!(replica.machine.core.is_linked(&replica.id));
    }
}
