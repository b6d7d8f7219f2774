//! The chain drives an engine that shares nothing with the built-in one: it runs a part only when that is settled.

use std::sync::Arc;

use sb_execution::{Key, Range, View};
use sb_group::{Change, Command, Configuration, GroupMachine, SealCheck};
use sb_host::MemoryDisk;
use sb_ledger::{
    Batch, Delivery, LedgerCommand, LedgerSetup, LedgerState,
    engine::{
        Chaining, Cut, Engine, EngineHead, EngineKind, Holding, HoldsShown, Landing, Settling, Single, Usage,
    },
};
use sb_protocol::{
    Certificate, CheckedBundle, Decision, Failure, Genesis, Hash, LinkAt, Name, Network, Reason, Share,
    Status, Veto, Vote, format::since, root, round_number, wire,
};
use sb_replica::Machine;
use sb_store::{Manifest, Store, StoreConfig, StoreError};
use serde::{Deserialize, Serialize};

use crate::{cast::*, link::signed, net::Net};

const SEATS: u64 = 4;
const MAX_WEIGHT: usize = 3 * CHECKOUT_WEIGHT;

/// Gives each transaction the next of [`SEATS`] numbers when it lands.
#[derive(Clone, Default, Serialize, Deserialize)]
struct BoxOffice {
    /// The id of each number's owner begins with this key.
    owners: Vec<Key>,
    sealed: u64,
    unsealed: u64,
}

fn key_of_owner(bundle: &CheckedBundle) -> Key {
    Key(*bundle.id.0.first_chunk().unwrap())
}

impl BoxOffice {
    fn has_a_sure_seat(&self) -> bool {
        self.owners.len() as u64 + self.sealed + self.unsealed < SEATS
    }
}

impl EngineKind for BoxOffice {
    fn found(&self, _: Name, _: &mut Store, _: &Genesis) -> Result<Box<dyn Engine>, StoreError> {
        Ok(Box::new(Self::default()))
    }

    fn restore(&self, _: Name, _: &mut Store, head: &[u8]) -> Result<Box<dyn Engine>, StoreError> {
        Ok(Box::new(wire::decode::<Self>(head).unwrap()))
    }
}

impl Engine for BoxOffice {
    fn cut(&mut self, _: &mut Store, singles: &[Single], _: Cut) -> Vec<Landing> {
        assert_eq!(self.unsealed, 0, "a block was left unsealed");
        let sold = self.owners.len();
        let mut land = |single: &Single| {
            if !self.has_a_sure_seat() {
                return Landing::Failed(Failure::at(
                    1,
                    CASH,
                    if self.sealed > 0 { Reason::Held } else { Reason::SoldOut },
                ));
            }
            self.owners.push(key_of_owner(single.bundle));
            Landing::Landed { place: self.owners.len() - sold - 1 }
        };
        singles.iter().map(&mut land).collect()
    }

    fn begin_batch(&mut self, _: LinkAt) {}

    fn hold(&mut self, parts: &[&CheckedBundle], _: Option<Chaining>) -> Vec<Holding> {
        let mut hold = |_| {
            let fits = self.has_a_sure_seat();
            self.unsealed += u64::from(fits);
            if fits { Holding::Held { lenders: Vec::new() } } else { Holding::NotNow }
        };
        parts.iter().map(&mut hold).collect()
    }

    fn start_batch_over(&mut self) {
        panic!("it never says that a part may not fit");
    }

    fn compare_held(&self, change: &mut Change, _: LinkAt, _: usize) {
        change.compare(&self.unsealed);
    }

    fn seal(&mut self) {
        self.sealed += std::mem::take(&mut self.unsealed);
    }

    fn settle(&mut self, _: &mut Store, _: LinkAt, parts: &[Settling]) {
        self.sealed -= parts.len() as u64;
        self.owners
            .extend(parts.iter().filter(|part| part.is_committed).map(|part| key_of_owner(part.bundle)));
    }

    fn flush(&mut self, _: &mut Store, effects: &mut Hash) {
        effects.0[0] = self.owners.len() as u8;
    }

    fn tidy(&mut self, _: &mut Store, _: u64) {}

    fn head(&self) -> EngineHead {
        let copy = self.clone();
        Box::new(move || wire::encode(&copy))
    }

    /// Each owner's number, from 1.
    fn views(&self, keys: &[Key], _: HoldsShown) -> Vec<View> {
        let number =
            |key| self.owners.iter().position(|owner| owner == key).map_or(0, |place| place as u64 + 1);
        keys.iter().map(number).map(|number| View::Counter(Range { low: number, high: number })).collect()
    }

    fn max_weight(&self) -> usize {
        MAX_WEIGHT
    }

    fn usage(&self) -> Usage {
        Usage { keys_stored: self.owners.len(), ..Usage::default() }
    }
}

/// A replica that is restored from a checkpoint after every command.
struct Replica {
    setup: (LedgerSetup, SealCheck),
    disk: Arc<MemoryDisk>,
    store: Store,
    machine: GroupMachine<LedgerState>,
}

impl Replica {
    fn found() -> Self {
        Self::found_on(Arc::new(network()).into())
    }

    fn found_on(file: Configuration) -> Self {
        Self::found_with(file, CASH, Box::new(BoxOffice::default()))
    }

    fn found_with(file: Configuration, ledger: Name, engine: Box<dyn EngineKind>) -> Self {
        let genesis = Box::new(|| Ok(genesis()));
        let setup =
            LedgerSetup { network: NETWORK, ledger, slot_ms: 1000, key: key_of(ledger), engine, genesis };
        let (setup, disk) = ((setup, SealCheck::accept_all()), Arc::new(MemoryDisk::new()));
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
        let mut replica =
            Self { machine: GroupMachine::genesis(&setup, &mut store).unwrap(), setup, disk, store };
        replica.log(Command::Configure(file.into()));
        replica
    }

    fn log(&mut self, command: Command<LedgerCommand>) -> Vec<Status> {
        let outcomes = self.machine.run(&mut self.store, START_MS, command).outcomes;
        let written = self.store.checkpoint(Vec::new(), self.machine.head()()).run().unwrap();
        self.store.finish(&written);
        let manifest = Manifest::read(&*self.disk).unwrap().unwrap();
        self.store = Store::open(self.disk.clone(), StoreConfig::TINY, &manifest).unwrap();
        self.machine = GroupMachine::restore(&self.setup, &mut self.store, &manifest.head).unwrap();
        outcomes.into_iter().map(|(_, status)| status).collect()
    }

    fn cut(&mut self, height: u64, single: &Arc<CheckedBundle>) -> Vec<Status> {
        self.log(Command::Save(vec![single.clone()]));
        let (slot, outside_time) = (START_MS / 1000 + height, Default::default());
        self.log(Command::Own(LedgerCommand::Cut {
            height,
            slot,
            max_singles: 9,
            patient_from_ms: u64::MAX,
            outside_time,
        }))
    }
}

/// A batch of `parts` as they are offered.
fn batch(first: u32, parts: &[Arc<CheckedBundle>]) -> Vec<Batch> {
    vec![Batch {
        group: BUILDER.group,
        number: 1,
        first,
        parts: parts.iter().map(|part| part.id).collect(),
        vetoes: Vec::new(),
        order: (0..parts.len() as u32).collect(),
        chained: Vec::new(),
        max_parts: u32::MAX,
        max_weight: u32::MAX,
    }]
}

/// The certificate with these `decisions` on `sales`, for all of which the other ledger has voted.
fn certificate(link: LinkAt, sales: &[Arc<CheckedBundle>], decisions: [Decision; 4]) -> Certificate {
    let ids = || sales.iter().map(|sale| sale.id);
    let shares = vec![Share { peer: CASH, accepted: root(ids()) }];
    let vote = Vote::sign(&key_of(TICKETS), (NETWORK, TICKETS, link), Vec::new(), shares);
    let votes = Vec::from_iter(vote.for_peer(&vote.tree(), (TICKETS, link.height), CASH, vec![0, 1, 2, 3]));
    signed(Certificate {
        link,
        ledger: CASH,
        parts: ids().zip(decisions).collect(),
        votes,
        signature: Default::default(),
    })
}

#[test]
fn an_engine_that_numbers_parts_as_they_land_gets_batches_votes_and_checkpoints_from_the_chain() {
    let (mut net, mut replica) = (Net::start(), Replica::found());
    let singles = [(); 3].map(|()| Arc::new(net.sign(&BOB, pay(&BOB, 1))));
    let sales = [(); 4].map(|()| Arc::new(net.sign(&ALICE, checkout(&ALICE, 1))));
    let delivery = Delivery { bundles: sales.to_vec(), forget: Vec::new() };
    replica.log(Command::Own(LedgerCommand::Stage([(BUILDER.group, delivery)].into())));

    assert_eq!(replica.cut(1, &singles[0]), [Status::Applied { at: 1 }]);
    let base = replica.machine.core.base().unwrap();
    replica.log(Command::Own(LedgerCommand::Hold { height: 1, batches: batch(0, &sales[..2]) }));
    replica.log(Command::Own(LedgerCommand::Seal { height: 1, batches: batch(2, &sales[2..]) }));
    assert_eq!(replica.machine.core.vote(BUILDER.group, 1, base).unwrap().vetoes, [(3, Veto::NotNow)]);

    assert_eq!(replica.cut(2, &singles[1]), [Status::Failed(Failure::at(1, CASH, Reason::Held))]);
    replica.log(Command::Own(LedgerCommand::Seal { height: 2, batches: Vec::new() }));
    let decisions = [Decision::Committed, Decision::Void, Decision::Committed, Decision::Void];
    let link = LinkAt::on(&base, BUILDER.group, 1);
    replica.log(Command::Own(LedgerCommand::Settle(certificate(link, &sales, decisions))));
    assert_eq!(replica.cut(3, &singles[2]), [Status::Applied { at: 3 }]);

    let owners = [&singles[0], &sales[0], &sales[2], &singles[2]].map(|it| key_of_owner(it));
    let numbers = [1, 2, 3, 4].map(|number| View::Counter(Range { low: number, high: number }));
    assert_eq!(replica.machine.core.views(&owners), numbers);
}

#[test]
fn a_batch_that_is_garbled_or_out_of_turn_changes_nothing() {
    let (mut net, mut replica) = (Net::start(), Replica::found());
    let sales = [(); 3].map(|()| Arc::new(net.sign(&ALICE, checkout(&ALICE, 1))));
    let delivery = Delivery { bundles: sales.to_vec(), forget: Vec::new() };
    replica.log(Command::Own(LedgerCommand::Stage([(BUILDER.group, delivery)].into())));
    replica.cut(1, &Arc::new(net.sign(&BOB, pay(&BOB, 1))));
    replica.log(Command::Own(LedgerCommand::Hold { height: 1, batches: batch(0, &sales[..1]) }));

    let good = batch(1, &sales[1..]).remove(0);
    let garbled =
        [vec![0], vec![0, 0], vec![0, 2], vec![0, 1, 1]].map(|order| Batch { order, ..good.clone() });
    let misplaced = [0, 2].map(|first| Batch { first, ..good.clone() });
    let foreign = [Batch { number: 2, ..good.clone() }, Batch { group: RIVAL.group, ..good.clone() }];
    let batches = [&garbled[..], &misplaced, &foreign].concat();
    replica.log(Command::Own(LedgerCommand::Hold { height: 1, batches }));
    replica.log(Command::Own(LedgerCommand::Hold { height: 2, batches: vec![good.clone()] }));
    // Once another group's section has begun, the first is whole.
    let batches = vec![Batch { group: RIVAL.group, first: 0, ..good.clone() }, good];
    replica.log(Command::Own(LedgerCommand::Hold { height: 1, batches }));

    let held = replica.machine.core.held_candidates().map(|it| (it.link.group, it.covers, it.parts));
    assert_eq!(Vec::from_iter(held), [(BUILDER.group, 1, 1), (RIVAL.group, 2, 0)]);
}

#[test]
fn no_checkpoint_is_made_of_a_bundle_that_has_changed_in_memory() {
    let stage = |bundles| {
        Command::Own(LedgerCommand::Stage([(BUILDER.group, Delivery { bundles, forget: Vec::new() })].into()))
    };
    let sale = Net::start().sign(&ALICE, checkout(&ALICE, 1));
    for (command, flipped) in [Command::Save, stage].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut sale = sale.clone();
        sale.bundle.steps[0].amount ^= flipped;
        let checkpoint = std::panic::catch_unwind(|| Replica::found().log(command(vec![sale.into()])));
        assert_eq!(checkpoint.is_ok(), flipped == 0);
    }
}

#[test]
fn void_rounds_give_back_one_blocks_weight_and_no_more() {
    let mut net = Net::start();
    let one_group = Network { builders: network().builders[..1].into(), ..network() };
    let file = Configuration::from(Arc::new(one_group));
    let mut replica = Replica::found_on(file.with_format(since::ROUNDS).with_round_ms(40));
    let sale = [Arc::new(net.sign(&ALICE, checkout(&ALICE, 1)))];
    let delivery = Delivery { bundles: sale.to_vec(), forget: Vec::new() };
    replica.log(Command::Own(LedgerCommand::Stage([(BUILDER.group, delivery)].into())));
    replica.cut(1, &Arc::new(net.sign(&BOB, pay(&BOB, 1))));
    let base = replica.machine.core.base().unwrap();

    let is_held = |index| {
        let link = LinkAt::on(&base, BUILDER.group, round_number(1, index));
        let batch = Batch { number: link.number, max_weight: MAX_WEIGHT as u32, ..batch(0, &sale).remove(0) };
        replica.log(Command::Own(LedgerCommand::Round { height: 1, batch }));
        let (parts, votes, signature) = (vec![(sale[0].id, Decision::Void)], Vec::new(), Default::default());
        let void = signed(Certificate { link, ledger: CASH, parts, votes, signature });
        replica.log(Command::Own(LedgerCommand::Settle(void)));
        replica.machine.core.round_vote(link, base).unwrap().vote.vetoes.is_empty()
    };
    assert_eq!((0..9).map(is_held).position(|is_held| !is_held), Some(2 * MAX_WEIGHT / CHECKOUT_WEIGHT));
}

#[test]
fn a_logged_single_from_before_a_stricter_rule_is_replayed() {
    let rules =
        sb_execution::Rulebook::standard().of_kind(sb_protocol::action::kind::TICKETING).unwrap().clone();
    let file = Configuration::from(Arc::new(network())).with_format(10);
    let mut replica = Replica::found_with(file, TICKETS, sb_ledger::BuiltIn::kind(rules));
    let old = Arc::new(crate::formats::event_for_no_money(&mut Net::start(), "old"));
    assert!(matches!(replica.cut(1, &old)[..], [Status::Applied { .. }]));
}

#[test]
fn the_built_in_engine_lets_a_reservation_lapse_at_the_cut_and_keeps_that_time_in_its_checkpoints() {
    use sb_execution::kinds::{Seat, Standing, Ticketing};
    use sb_protocol::{Bundle, Salt, Step, action};

    let file = Configuration::from(Arc::new(network()));
    let rules = sb_execution::Rulebook::standard().of_kind(action::kind::TICKETING).unwrap().clone();
    let mut replica = Replica::found_with(
        file.with_format(since::CARTS_AND_DOORS),
        TICKETS,
        sb_ledger::BuiltIn::kind(rules),
    );
    let (show, until_s) = (Name::new("show"), (START_MS / 1000) as u32 + 3);
    let step = |action| Step { asset: show, amount: 1, ..Step::new(TICKETS, action, ISSUER.address()) };
    let create = Step { price: 1, accepts: vec![CASH], ..step(action::CREATE_NUMBERED_EVENT) };
    let reserve = Step { to: ALICE.address(), seat: 1, ..step(action::RESERVE_SEATS) };
    let reserved = Standing::Reserved { until_s };
    let blocks =
        [(vec![create, reserve], reserved), (vec![], reserved), (vec![], Standing::Lapsed { ended_s: None })];
    for (height, (mut steps, standing)) in (1..).zip(blocks) {
        steps.push(Step { amount: height, ..step(action::SET_LIMIT) });
        let expires_at = until_s + if height == 1 { 0 } else { 60 };
        let single = ISSUER.sign(Bundle { network: NETWORK, steps, expires_at, salt: Salt::default() });
        replica.cut(height, &Arc::new(single.check(&network()).unwrap()));
        replica.log(Command::Own(LedgerCommand::Seal { height, batches: Vec::new() }));

        let [View::Cell(cell)] = &replica.machine.core.views(&[Ticketing::seat(show, 1)])[..] else {
            panic!()
        };
        assert_eq!(wire::decode::<Seat>(&cell.value).unwrap().standing, standing, "block {height}");
    }
}
