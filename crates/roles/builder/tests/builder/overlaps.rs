//! The replicated state alone, with several rounds open and several links unended.

use std::sync::Arc;

use sb_builder::{BuilderCommand, BuilderEvent, BuilderSetup, BuilderState, Opening, UnendedLink};
use sb_execution::Rulebook;
use sb_group::{Command, Configuration, GroupMachine, RoleState, SealCheck};
use sb_host::MemoryDisk;
use sb_protocol::{
    Address, Base, Bundle, BundleId, Certificate, CheckedBundle, Decision, Hash, LinkAt, Name, RoundVote,
    Salt, Share, Step, Veto, format::since, root, round_number,
};
use sb_replica::Machine;
use sb_store::{Found, Store, StoreConfig};

use crate::stage::{BUILDER, LEDGERS, NETWORK, key, network};

const A: Name = LEDGERS[0];
const B: Name = LEDGERS[1];
const SLOW: Name = LEDGERS[2];
const SLOT: u64 = 7;

struct Replica {
    machine: GroupMachine<BuilderState>,
    store: Store,
}

fn setup() -> (BuilderSetup, SealCheck) {
    let rulebook = Rulebook::standard();
    (BuilderSetup { network: NETWORK, group: BUILDER.group, key: key(), rulebook }, SealCheck::accept_all())
}

impl Replica {
    fn new() -> Self {
        Self::of_format(since::OVERLAPPING_ROUNDS)
    }

    fn of_format(format: u16) -> Self {
        let mut store = Store::create(Arc::new(MemoryDisk::new()), StoreConfig::TINY).unwrap();
        let mut machine = GroupMachine::genesis(&setup(), &mut store).unwrap();
        let file = Configuration::from(Arc::new(network())).with_format(format).with_round_ms(40);
        machine.run(&mut store, 0, Command::Configure(Arc::new(file)));
        Self { machine, store }
    }

    fn state(&self) -> &BuilderState {
        &self.machine.core
    }

    fn log(&mut self, command: BuilderCommand) -> BuilderEvent {
        self.machine.run(&mut self.store, 0, Command::Own(command)).event.unwrap()
    }

    fn restart(&mut self) {
        let head = self.machine.head()();
        self.machine = GroupMachine::restore(&setup(), &mut self.store, &head).unwrap();
    }

    /// Saves a bundle on `A` and `peer`.
    fn save(&mut self, salt: u8, peer: Name) -> BundleId {
        let steps = [A, peer].map(|it| Step::transfer(it, Address([1; 20]), Address([7; 20]), 1)).into();
        let bundle = Bundle { network: NETWORK, steps, expires_at: 60, salt: Salt([salt; 8]) };
        let id = bundle.id(&network()).unwrap();
        let bundle = CheckedBundle::new(id, bundle, Default::default());
        self.machine.run(&mut self.store, 0, Command::Save(vec![bundle.into()]));
        id
    }

    fn opening(&self, slot: u64, ids: &[BundleId]) -> Opening {
        let ledgers = ids.iter().flat_map(|id| self.state().pending(id).unwrap().ledgers());
        let bases = ledgers.map(|&it| (it, Base { height: slot, slot, ..Base::default() })).collect();
        let turns = ids.iter().map(|id| self.state().turn(id).unwrap()).collect();
        Opening { slot, turns, chained: Vec::new(), bases }
    }

    /// Logs a round, and returns its number if it is opened.
    fn round(&mut self, slot: u64, ids: &[BundleId]) -> Option<u64> {
        let BuilderEvent::Batched { number } = self.log(BuilderCommand::Round(self.opening(slot, ids)))
        else {
            panic!("it is a round");
        };
        number
    }

    /// Logs the vote of `ledger`, which has settled nothing of the link. It puts off the bundles of `put_off`.
    fn vote(&mut self, number: u64, ledger: Name, put_off: &[BundleId]) -> BuilderEvent {
        let round = self.state().open_round(number).unwrap();
        let parts = |ledger| round.sign(NETWORK, &key(), ledger).unwrap().parts.into_iter().map(|it| it.0);
        let vetoes = (0..).zip(parts(ledger)).filter(|it| put_off.contains(&it.1));
        let vetoes = vetoes.map(|(place, _)| (place, Veto::NotNow)).collect();
        let share = |(peer, _)| {
            let is_shared = |id: &BundleId| !put_off.contains(id) && parts(peer).any(|it| it == *id);
            let ids = Vec::from_iter(parts(ledger).filter(is_shared));
            (peer != ledger && !ids.is_empty()).then(|| Share { peer, accepted: root(ids) })
        };
        let (shares, at) = (round.ledgers().filter_map(share).collect(), round.at(ledger).unwrap());
        let first = round_number(at.whole().number, 0);
        let vote = RoundVote::sign(&key(), (NETWORK, ledger, at), vetoes, shares, (Hash::default(), first));
        assert!(round.check_round_vote(&network(), ledger, vote.clone()).is_some(), "the vote is good");
        self.log(BuilderCommand::RoundVotes { number, votes: vec![(ledger, Some(vote))] })
    }

    fn commit(&mut self, number: u64, peer: Name) {
        self.vote(number, A, &[]);
        self.vote(number, peer, &[]);
    }

    /// Says whether the link has thereby ended.
    fn end(&mut self, number: u64) -> bool {
        let was_unfinished = self.state().is_unfinished(number);
        self.log(BuilderCommand::End { number });
        was_unfinished && !self.state().is_unfinished(number)
    }

    /// What the record log has for `A` of this link: its end, and the decisions that go with that.
    fn shelved(&self, number: u64) -> (Certificate, Vec<u64>) {
        let Found::Present(link) = self.state().link_history(&self.store).get(number).unwrap() else {
            panic!("link {number} has not ended");
        };
        let rounds = link.decisions_for(A).unwrap().iter().map(|it| it.link.number);
        (link.certificate(A).unwrap(), rounds.collect())
    }

    fn unended(&self) -> Vec<u64> {
        self.state().unended_links().map(UnendedLink::number).collect()
    }

    /// Opens three links, each with a round that awaits `SLOW`. Returns their bundles.
    fn with_three_links() -> (Self, [BundleId; 3]) {
        let mut replica = Self::new();
        let ids = [0, 1, 2].map(|salt| replica.save(salt, SLOW));
        for (place, id) in (0..).zip(ids) {
            assert_eq!(replica.round(SLOT + place, &[id]), Some(round_number(1 + place, 0)));
        }
        (replica, ids)
    }
}

#[test]
fn in_format_11_a_round_beside_an_open_one_or_an_unended_link_changes_nothing() {
    let mut replica = Replica::of_format(since::OVERLAPPING_ROUNDS - 1);
    let [first, second] = [0, 1].map(|salt| replica.save(salt, B));
    let number = replica.round(SLOT, &[first]).unwrap();
    assert_eq!([SLOT, SLOT + 1].map(|slot| replica.round(slot, &[second])), [None; 2]);
    replica.commit(number, B);
    assert_eq!(replica.round(SLOT + 1, &[second]), None);
    assert_eq!(replica.round(SLOT, &[second]), Some(number + 1));
}

#[test]
fn a_bundle_is_undecided_in_one_round_at_most() {
    let mut replica = Replica::new();
    let [first, second] = [0, 1].map(|salt| replica.save(salt, B));
    let number = replica.round(SLOT, &[first]).unwrap();
    assert_eq!([SLOT, SLOT + 1].map(|slot| replica.round(slot, &[first])), [None; 2]);
    assert_eq!(replica.round(SLOT, &[first, second]), Some(number + 1));
    assert_eq!(replica.state().undecided().unwrap().offers().next().unwrap().parts, [second]);
}

#[test]
fn a_link_ends_only_once_all_its_rounds_are_decided_and_brings_their_decisions_in_order() {
    let mut replica = Replica::new();
    let (slow, quick) = (replica.save(0, SLOW), replica.save(1, B));
    let [first, second] = [slow, quick].map(|id| replica.round(SLOT, &[id]).unwrap());
    replica.commit(second, B);
    assert!(!replica.end(1));
    replica.commit(first, SLOW);
    assert!(replica.end(1));
    let (end, rounds) = replica.shelved(1);
    assert_eq!((end.ids(Decision::Committed).count(), rounds), (2, vec![first, second]));
}

#[test]
fn an_end_lists_an_id_as_committed_though_a_round_that_voided_it_is_decided_last() {
    let mut replica = Replica::new();
    let (slow, sale) = (replica.save(0, SLOW), replica.save(1, B));
    let first = replica.round(SLOT, &[slow, sale]).unwrap();
    replica.vote(first, B, &[sale]);
    let second = replica.round(SLOT, &[sale]).unwrap();
    replica.commit(second, B);
    replica.log(BuilderCommand::Close { number: first });
    assert!(replica.end(1));
    assert_eq!(replica.shelved(1).0.parts, [(sale, Decision::Committed), (slow, Decision::Void)]);
}

#[test]
fn a_round_that_is_decided_after_the_next_link_has_opened_is_in_its_own_links_end() {
    let (mut replica, ids) = Replica::with_three_links();
    (1..=3).for_each(|link| replica.commit(round_number(link, 0), SLOW));
    for (link, id) in (1..).zip(ids) {
        assert!(replica.end(link));
        assert_eq!(replica.shelved(link).0.parts, [(id, Decision::Committed)]);
    }
}

#[test]
fn links_end_in_order_and_no_more_than_three_are_unended() {
    let (mut replica, _) = Replica::with_three_links();
    let id = replica.save(3, B);
    assert_eq!(replica.round(SLOT + 3, &[id]), None);
    replica.commit(round_number(2, 0), SLOW);
    assert!(!replica.end(2));
    assert_eq!((replica.state().unfinished_number(), replica.state().last_record()), (Some(1), 0));

    replica.commit(round_number(1, 0), SLOW);
    assert!(replica.end(1));
    assert_eq!(replica.round(SLOT + 3, &[id]), Some(round_number(4, 0)));
    assert!(replica.end(2));
    assert_eq!((replica.unended(), replica.state().last_record()), (vec![3, 4], 2));
}

#[test]
fn only_the_newest_link_takes_rounds_and_no_link_of_an_earlier_slot_opens_beside_it() {
    let mut replica = Replica::new();
    let [first, second, late] = [0, 1, 2].map(|salt| replica.save(salt, B));
    replica.round(SLOT, &[first]).unwrap();
    replica.round(SLOT + 1, &[second]).unwrap();
    assert_eq!([SLOT, SLOT - 1].map(|slot| replica.round(slot, &[late])), [None; 2]);
    for link in [1, 2] {
        replica.commit(round_number(link, 0), B);
        assert!(replica.end(link));
    }
    assert_eq!(replica.round(SLOT - 1, &[late]), Some(round_number(3, 0)));
}

#[test]
fn a_link_without_rounds_overlaps_no_other() {
    let mut replica = Replica::new();
    let [first, second, third] = [0, 1, 2].map(|salt| replica.save(salt, B));
    let open =
        |replica: &mut Replica| replica.log(BuilderCommand::Open(replica.opening(SLOT + 1, &[second])));
    let number = replica.round(SLOT, &[first]).unwrap();
    replica.commit(number, B);
    assert_eq!(open(&mut replica), BuilderEvent::Batched { number: None });
    assert!(replica.end(1));
    assert_eq!(open(&mut replica), BuilderEvent::Batched { number: Some(2) });
    assert_eq!([SLOT + 1, SLOT + 2].map(|slot| replica.round(slot, &[third])), [None; 2]);
}

#[test]
fn a_checkpoint_keeps_three_links_and_their_open_rounds() {
    let ends = [false, true].map(|restarts| {
        let (mut replica, _) = Replica::with_three_links();
        replica.vote(round_number(1, 0), A, &[]);
        replica.commit(round_number(2, 0), SLOW);
        if restarts {
            replica.restart();
        }
        assert_eq!((replica.unended(), replica.state().open_rounds().count()), (vec![1, 2, 3], 2));
        replica.vote(round_number(1, 0), SLOW, &[]);
        replica.log(BuilderCommand::Close { number: round_number(3, 0) });
        [1, 2, 3].map(|link| replica.end(link).then(|| replica.shelved(link)).unwrap())
    });
    assert_eq!(ends[0], ends[1]);
}

#[test]
fn a_ledger_that_is_only_in_the_oldest_link_is_unfinished() {
    let mut replica = Replica::new();
    let (slow, quick) = (replica.save(0, SLOW), replica.save(1, B));
    let number = replica.round(SLOT, &[slow]).unwrap();
    replica.round(SLOT + 1, &[quick]).unwrap();
    replica.commit(number, SLOW);
    assert_eq!(replica.state().unfinished_on(SLOW), 1);
    assert!(replica.end(1));
    assert_eq!(replica.state().unfinished_on(SLOW), 0);
}

#[test]
fn an_instalment_of_a_round_is_signed_only_while_that_is_open() {
    let mut replica = Replica::new();
    let (slow, quick) = (replica.save(0, SLOW), replica.save(1, B));
    let number = replica.round(SLOT, &[slow, quick]).unwrap();
    let link: LinkAt = replica.state().open_round(number).unwrap().at(A).unwrap();
    let certify = |replica: &mut Replica| match replica.log(BuilderCommand::Certify { ledger: A, link }) {
        BuilderEvent::Certified { certificate, .. } => certificate.map(|it| it.parts),
        other => panic!("{other:?}"),
    };
    replica.commit(number, B);
    assert_eq!(certify(&mut replica), Some(vec![(slow, Decision::Open), (quick, Decision::Committed)]));
    let event = replica.log(BuilderCommand::Close { number });
    assert!(matches!(event, BuilderEvent::Decided { kept_turns, .. } if kept_turns == [slow]));
    assert_eq!(certify(&mut replica), None);
}
