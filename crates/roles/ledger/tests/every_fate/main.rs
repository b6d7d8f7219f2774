//! The real chain against plain sequential execution, for every way that the open parts can go.
//!
//! Two builder groups offer reordered, vetoed and chained candidates in batches, and settle them in instalments, honest
//! or not, also between two batches. The time jumps both ways, old ids come again, and a twin is restored from checkpoints along the way.
//! `FATE_SEEDS` sets how many histories are played. `early` does the same for singles that run between rounds.

mod early;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use sb_execution::{
    CellView, Effect, Footprint, Key, Range, Rulebook, Rules, State, Verdict, View, kinds::Marketplace, run,
    run_single,
};
use sb_group::{Command, GroupMachine, SealCheck, Tidy};
use sb_host::MemoryDisk;
use sb_ledger::{Batch, BuiltIn, Delivery, LedgerCommand, LedgerSetup, LedgerState};
use sb_protocol::{
    Address, BuilderInfo, Bundle, BundleId, Certificate, CheckedBundle, Decision, Failure, Genesis, GroupKey,
    Hasher, LedgerInfo, LinkAt, MAX_AMOUNT, Name, Network, Reason, Salt, Share, Status, Step, Veto, Vote,
    action::{self, ANYONE, kind},
    root, wire,
};
use sb_replica::Machine;
use sb_store::{Manifest, Store, StoreConfig};

const NETWORK: Name = Name::new("test");
const CASH: Name = Name::new("payments-0");
const GROUPS: [Name; 2] = [Name::new("builder-0"), Name::new("builder-1")];
const ISSUER: Address = Address([9; 20]);
const PEOPLE: [Address; 4] = [Address([1; 20]), Address([2; 20]), Address([3; 20]), Address([4; 20])];
const MAX_OPEN: usize = 8;

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) % bound
    }

    fn one_in(&mut self, times: u64) -> bool {
        self.below(times) == 0
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }
}

fn key_of(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

/// One way that the parts have gone, and the state that replaying the chain in order then gives.
#[derive(Clone, Default)]
struct Fate {
    landed: BTreeSet<usize>,
    counters: BTreeMap<Key, u64>,
    cells: BTreeMap<Key, Bytes>,
}

impl State for Fate {
    fn counter(&self, key: &Key) -> Range {
        let value = self.counters.get(key).copied().unwrap_or(0);
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        CellView { value: self.cells.get(key).cloned().unwrap_or_default(), ..CellView::default() }
    }
}

impl Fate {
    fn bytes(&self) -> u64 {
        48 * self.counters.len() as u64 + self.cells.values().map(|it| 96 + it.len() as u64).sum::<u64>()
    }

    fn after(&self, rules: &dyn Rules, bundle: &Bundle, ledger: Name) -> Result<Self, Failure> {
        let effects = match run(rules, bundle, ledger, self) {
            Verdict::Yes(effects) => effects,
            Verdict::No(failure) => return Err(failure),
            Verdict::Depends(_) => panic!("nothing is open in a replay"),
        };
        let mut next = self.clone();
        for (key, effect) in effects {
            match effect {
                Effect::Read => {}
                Effect::Write(value) => drop(next.cells.insert(key, value)),
                Effect::Add(delta) => {
                    let value = next.counters.entry(key).or_default();
                    *value = value.strict_add_signed(delta);
                    assert!(*value <= MAX_AMOUNT);
                }
            }
        }
        next.counters.retain(|_, value| *value > 0);
        let is_listed =
            |key: &Key| Marketplace::counter_of(key).is_none_or(|it| next.counters.contains_key(&it));
        next.cells.retain(|key, value| !value.is_empty() && is_listed(key));
        let cap = u64::from_be_bytes(self.cells[&sb_execution::Authority::cap()][..].try_into().unwrap());
        let first = bundle.part(ledger).next().unwrap().0;
        let fits = next.bytes() <= self.bytes().max(cap);
        fits.then_some(next).ok_or(Failure::at(first, ledger, Reason::StateFull))
    }
}

struct Replica {
    disk: Arc<MemoryDisk>,
    store: Store,
    machine: GroupMachine<LedgerState>,
}

impl Replica {
    fn found(setup: &(LedgerSetup, SealCheck)) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
        Self { machine: GroupMachine::genesis(setup, &mut store).unwrap(), disk, store }
    }

    fn restart(&mut self, setup: &(LedgerSetup, SealCheck)) {
        let written = self.store.checkpoint(Vec::new(), self.machine.head()()).run().unwrap();
        self.store.finish(&written);
        let manifest = Manifest::read(&*self.disk).unwrap().unwrap();
        self.store = Store::open(self.disk.clone(), StoreConfig::TINY, &manifest).unwrap();
        self.machine = GroupMachine::restore(setup, &mut self.store, &manifest.head).unwrap();
    }
}

struct OpenLink {
    at: LinkAt,
    offered: Vec<BundleId>,
    /// By place in the candidate, each accepted part's number.
    accepted: BTreeMap<u32, usize>,
    after: Vec<(u32, u32)>,
    settled: BTreeMap<u32, Decision>,
}

struct World {
    dice: Dice,
    ledger: Name,
    network: Arc<Network>,
    rules: Arc<dyn Rules>,
    setup: (LedgerSetup, SealCheck),
    replicas: [Replica; 2],
    time_ms: u64,
    serial: u64,
    is_capped: bool,
    is_rich: bool,
    /// Mostly plain transfers, so that long chains are common.
    is_busy: bool,
    fates: Vec<Fate>,
    bodies: BTreeMap<BundleId, Arc<CheckedBundle>>,
    landed: BTreeSet<BundleId>,
    finished: BTreeSet<BundleId>,
    links: Vec<OpenLink>,
    parts: usize,
    keys: BTreeSet<Key>,
    tally: BTreeMap<String, u64>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut dice = Dice(seed);
        let own_kind = dice.pick(&[kind::LOYALTY, kind::LOYALTY, kind::MARKETPLACE, kind::TICKETING]);
        let ledger = Name::new(&format!("{own_kind}-0"));
        let info = |(name, kind)| LedgerInfo { name, kind, key: key_of(name).public(), members: vec![0] };
        let builder =
            |name| BuilderInfo { name, key: key_of(name).public(), members: vec![0], from_expiry_s: 0 };
        let network = Arc::new(Network {
            name: NETWORK,
            revision: 1,
            slot_ms: 1000,
            delay_ms: 0,
            max_lifetime_s: 600,
            retention_s: dice.pick(&[None, Some(20)]),
            ledgers: [(ledger, own_kind), (CASH, kind::PAYMENTS)].map(info).into(),
            builders: GROUPS.map(builder).into(),
            gateways: vec![0],
            key_changes: Default::default(),
            departures: Default::default(),
        });
        let genesis = Genesis {
            issuer: ISSUER,
            users: if own_kind == kind::LOYALTY { PEOPLE[..2].into() } else { Vec::new() },
            balance: 6,
            creators: vec![ANYONE],
            ..Genesis::default()
        };
        let rules = Rulebook::standard().of(&network, ledger).unwrap().clone();
        let counters = rules.opening(&genesis, ledger).counters.collect();
        let cells = rules.opening(&genesis, ledger).cells.into_iter().collect();
        let fates = vec![Fate { landed: BTreeSet::new(), counters, cells }];
        let genesis = Box::new(move || Ok(genesis.clone()));
        let setup = LedgerSetup {
            network: NETWORK,
            ledger,
            slot_ms: 1000,
            key: key_of(ledger),
            engine: BuiltIn::kind(rules.clone()),
            genesis,
        };
        let setup = (setup, SealCheck::accept_all());
        let (bodies, landed, finished, links, keys, tally) = Default::default();
        let mut world = Self {
            replicas: [Replica::found(&setup), Replica::found(&setup)],
            time_ms: 1_800_000_000_000,
            serial: 0,
            is_capped: dice.one_in(2),
            is_rich: dice.one_in(4),
            is_busy: own_kind == kind::LOYALTY && dice.one_in(2),
            parts: 0,
            dice,
            ledger,
            network,
            rules,
            setup,
            fates,
            bodies,
            landed,
            finished,
            links,
            keys,
            tally,
        };
        world.log(&Command::Configure(Arc::new(world.network.clone().into())));
        world
    }

    fn chain(&self) -> &LedgerState {
        &self.replicas[0].machine.core
    }

    fn count(&mut self, what: &str) {
        *self.tally.entry(what.into()).or_default() += 1;
    }

    fn log(&mut self, command: &Command<LedgerCommand>) -> Vec<(BundleId, Status)> {
        let entry = wire::encode(&(self.time_ms, command));
        let [outcomes, twins] =
            self.replicas.each_mut().map(|it| it.machine.apply(&mut it.store, &entry).outcomes);
        assert_eq!(outcomes, twins, "the replicas' outcomes differ");
        if self.dice.one_in(8) {
            self.replicas[1].restart(&self.setup);
        }
        let [one, other] = self.replicas.each_mut().map(|it| (it.store.digest(), it.machine.head()()));
        assert!(one == other, "the replicas' states differ");
        outcomes
    }

    /// One action, with its payment first if it has one. `paid` is the number that the payment will have.
    fn action(&mut self, paid: u8, money: Name) -> Vec<Step> {
        let (dice, ledger) = (&mut self.dice, self.ledger);
        let [from, to] =
            [(); 2].map(|()| if dice.one_in(5) { dice.pick(&PEOPLE) } else { dice.pick(&PEOPLE[..2]) });
        let (amount, price) = (1 + dice.below(3), dice.pick(&[1, 1, 1, 200]));
        let accepts = vec![kind::PAYMENTS, kind::LOYALTY];
        let step = |action| Step::new(ledger, action, from);
        let govern = |action| Step::new(ledger, action, ISSUER);
        let pay = |to, amount| Step::transfer(money, from, to, amount);
        if self.is_capped && dice.one_in(15) {
            let amount = self.fates[0].bytes() + dice.below(350) - 60;
            return vec![Step { amount, ..govern(action::SET_CAP) }];
        }
        if self.is_busy && !dice.one_in(30) {
            let [from, to] = [(); 2].map(|()| dice.pick(&PEOPLE[..3]));
            return vec![Step::transfer(ledger, from, to, 1 + dice.below(6))];
        }
        if dice.one_in(40) {
            return vec![Step {
                to: dice.pick(&[to, ANYONE]),
                ..govern(dice.pick(&[action::GRANT, action::REVOKE]))
            }];
        }
        let (is_paid, roll) = (money != ledger, dice.below(20));
        if ledger.is_in_family(kind::LOYALTY) {
            let amount =
                if self.is_rich && dice.one_in(3) { MAX_AMOUNT - dice.below(20) } else { 1 + dice.below(9) };
            return match roll {
                0 => vec![Step { amount: 1 + dice.below(2), price, accepts, ..step(action::RUN_PROGRAMME) }],
                1 if self.is_rich || dice.one_in(4) => vec![Step { to, amount, ..govern(action::ISSUE) }],
                2..5 => vec![pay(to, amount), Step { payment: paid, ..step(action::EARN) }],
                _ => vec![Step::transfer(ledger, from, to, amount)],
            };
        }
        let asset = Name::new(dice.pick(&["a", "a", "a", "b"]));
        if ledger.is_in_family(kind::MARKETPLACE) {
            return match roll {
                0..2 => vec![Step { asset, amount: 3 + amount, ..step(action::CREATE_ITEM) }],
                2..9 => vec![Step { asset, amount, price, accepts, ..step(action::LIST) }],
                9..16 if is_paid => {
                    vec![
                        pay(to, amount * price),
                        Step { to, asset, amount, payment: paid, ..step(action::BUY_ITEM) },
                    ]
                }
                _ => vec![Step { asset, amount, ..step(action::DELIST) }],
            };
        }
        let seat = if asset.as_str() == "b" { 1 + dice.below(4) as u32 } else { 0 };
        let create = if seat == 0 { action::CREATE_EVENT } else { action::CREATE_NUMBERED_EVENT };
        match roll {
            0..2 => vec![Step { from: ISSUER, asset, amount: 6, price: 1, accepts, ..step(create) }],
            2..7 if is_paid => {
                vec![
                    pay(ISSUER, amount),
                    Step { asset, amount, seat, payment: paid, ..step(action::BUY_TICKET) },
                ]
            }
            _ => vec![Step { to, asset, amount, seat, ..step(action::GIVE_TICKET) }],
        }
    }

    /// A new transaction, or now and then an old one.
    fn transaction(&mut self, is_single: bool) -> Arc<CheckedBundle> {
        let old: Vec<_> =
            self.bodies.values().filter(|it| it.id.single_on().is_some() == is_single).collect();
        if !old.is_empty() && self.dice.one_in(8) {
            return self.dice.pick(&old).clone();
        }
        let (mut steps, money) = (Vec::new(), if is_single { self.ledger } else { CASH });
        for _ in 0..self.dice.pick(if self.is_busy { &[1, 1, 1, 1, 1, 2] } else { &[1, 1, 1, 2, 2, 3] }) {
            steps.extend(self.action(steps.len() as u8 + 1, money));
        }
        steps.extend((!is_single).then(|| Step::transfer(CASH, PEOPLE[0], ISSUER, 1)));
        self.serial += 1;
        let expires_at = (self.time_ms / 1000 + self.dice.pick(&[2, 5, 30, 600])) as u32;
        let bundle = Bundle { network: NETWORK, steps, expires_at, salt: Salt(self.serial.to_be_bytes()) };
        bundle.check_form(&self.network).unwrap();
        Rulebook::standard().check(&self.network, &bundle).unwrap();
        let mut footprint = Footprint::default();
        footprint.add(&*self.rules, &bundle, self.ledger);
        self.keys.extend(footprint.keys());
        let id = bundle.id(&self.network).unwrap();
        let checked = Arc::new(CheckedBundle::new(id, bundle, Default::default()));
        self.bodies.insert(id, checked.clone());
        checked
    }

    fn has_open_chain(&self) -> bool {
        let is_open = |link: &OpenLink| link.after.iter().any(|(part, _)| !link.settled.contains_key(part));
        self.links.iter().any(is_open)
    }

    fn cut(&mut self) {
        let singles = (0..self.dice.below(5)).map(|_| self.transaction(true)).collect();
        self.log(&Command::Save(singles));
        self.time_ms += 1000;
        let (height, slot) = (self.chain().height() + 1, self.time_ms / 1000);
        let patient_from_ms = self.dice.pick(&[u64::MAX, u64::MAX, self.time_ms - 1000]);
        let cut = LedgerCommand::Cut {
            height,
            slot,
            max_singles: 100,
            patient_from_ms,
            outside_time: Default::default(),
        };
        for (id, status) in self.log(&Command::Own(cut)) {
            assert!(self.finished.insert(id), "a single has two outcomes");
            let bundle = &self.bodies[&id].bundle;
            let ends: Vec<_> =
                self.fates.iter().map(|it| it.after(&*self.rules, bundle, self.ledger)).collect();
            match status {
                Status::Applied { .. } => {
                    assert!(!id.is_expired_at(slot * 1000) && self.landed.insert(id));
                    self.fates = ends.into_iter().map(|it| it.expect("an included single fails")).collect();
                    self.count("single: applied");
                }
                Status::Failed(Failure { reason: Reason::Expired, .. }) => self.count("single: expired"),
                Status::Failed(Failure { reason: Reason::Held, .. }) => {
                    assert!(!self.links.is_empty(), "held, with nothing open");
                    assert!(
                        ends.iter().any(Result::is_err) || self.effects_differ(bundle),
                        "it would succeed: {bundle:?}"
                    );
                    let first = ends[0].as_ref().err();
                    assert!(
                        first.is_none()
                            || ends.iter().any(|it| it.as_ref().err() != first)
                            || self.succeeds_but_for_the_cap(bundle) && self.effects_differ(bundle),
                        "it would fail anyway, as {first:?}: {bundle:?}"
                    );
                    let ends: BTreeSet<_> =
                        ends.iter().map(|it| it.as_ref().err().map(|it| it.reason)).collect();
                    assert!(self.has_cause_to_be_held(bundle), "a false held: {bundle:?}");
                    let is_stopped_by_a_step = !self.succeeds_but_for_the_cap(bundle);
                    let how = match Vec::from_iter(ends)[..] {
                        [None] => "succeeds in every fate",
                        [Some(_)] => "fails alike in every fate",
                        _ => "its fates differ",
                    };
                    let chain = if self.has_open_chain() { "a chain is open" } else { "no chain" };
                    let steps = bundle.steps.len();
                    let kinds = if steps == 1 { bundle.steps[0].action.as_str() } else { "several steps" };
                    let capped = if self.is_capped && !is_stopped_by_a_step { "capped" } else { "" };
                    self.count(&format!("single: held, {how}, {chain}, {kinds} {capped}"));
                }
                Status::Failed(failure) => {
                    assert!(
                        ends.iter().all(|it| it.as_ref().err() == Some(&failure)),
                        "{failure:?} is false"
                    );
                    self.count(&format!("single: {}", failure.reason.name()));
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// With each counter's true range over the fates, a step must depend on them, or else the cap must be in reach.
    fn has_cause_to_be_held(&self, bundle: &Bundle) -> bool {
        match run_single(&*self.rules, bundle, self.ledger, self) {
            Verdict::Depends(_) => true,
            Verdict::Yes(_) => self.is_capped,
            Verdict::No(_) => false,
        }
    }

    fn effects_differ(&self, bundle: &Bundle) -> bool {
        let changes = |fate: &Fate| match run(&*self.rules, bundle, self.ledger, fate) {
            Verdict::Yes(effects) => Vec::from_iter(effects.into_iter().filter(|it| it.1 != Effect::Read)),
            _ => unreachable!("it succeeds in every fate"),
        };
        self.fates.iter().any(|fate| changes(fate) != changes(&self.fates[0]))
    }

    fn succeeds_but_for_the_cap(&self, bundle: &Bundle) -> bool {
        self.fates.iter().all(|fate| matches!(run(&*self.rules, bundle, self.ledger, fate), Verdict::Yes(_)))
    }

    fn open_parts(&self) -> usize {
        self.links.iter().map(|link| link.accepted.len() - link.settled.len()).sum()
    }

    fn candidate(&mut self, group: Name, max_parts: u32) -> Vec<Batch> {
        let (number, mut first) = (self.dice.below(3), 0);
        let mut bundles: Vec<_> = (0..self.dice.below(if self.is_busy { 16 } else { 9 }))
            .map(|_| self.transaction(false))
            .collect();
        let deliveries = [(group, Delivery { bundles: bundles.clone(), ..Delivery::default() })].into();
        self.log(&Command::Own(LedgerCommand::Stage(deliveries)));
        let mut batches = Vec::new();
        while batches.is_empty() || !bundles.is_empty() {
            let size = if self.dice.one_in(2) {
                bundles.len()
            } else {
                bundles.len().min(self.dice.below(5) as usize)
            };
            let parts: Vec<_> = bundles.drain(..size).map(|it| it.id).collect();
            let (vetoed, mut order): (Vec<_>, Vec<_>) = (0..size as u32).partition(|_| self.dice.one_in(12));
            let chained = order.split_off(self.dice.below(order.len() as u64 / 2 + 1) as usize);
            order.sort_by_cached_key(|_| self.dice.below(100));
            let (vetoes, max_weight) =
                (vetoed.into_iter().map(|index| (index, Veto::NotNow)).collect(), u32::MAX);
            batches.push(Batch {
                group,
                number,
                first,
                parts,
                vetoes,
                order,
                chained,
                max_parts,
                max_weight,
            });
            first += size as u32;
        }
        batches
    }

    /// Logs the first of the `batches` before the seal, each now and then with one that has had its turn.
    fn hold_and_seal(&mut self, height: u64, batches: &[Batch]) {
        let early = self.dice.below(batches.len() as u64 + 1) as usize;
        for place in 0..early {
            let again = self.dice.one_in(4).then(|| self.dice.pick(&batches[..=place]));
            let batches = [batches[place].clone()].into_iter().chain(again).collect();
            self.log(&Command::Own(LedgerCommand::Hold { height, batches }));
            self.count("batch: held early");
            let keys: Vec<_> = self.keys.iter().copied().collect();
            let [views, twins] = self.replicas.each_ref().map(|it| it.machine.core.views_for_batch(&keys));
            assert_eq!(views, twins, "the replicas' batches hold different things");
            self.maybe_settle();
        }
        self.log(&Command::Own(LedgerCommand::Seal { height, batches: batches[early..].to_vec() }));
    }

    fn seal(&mut self) {
        let base = self.chain().base().unwrap();
        let groups = self.dice.pick(&[&GROUPS[..], &GROUPS[..1], &[GROUPS[1], GROUPS[0]], &[]]).to_vec();
        let max_parts = (MAX_OPEN - self.open_parts()) as u32;
        let candidates: Vec<_> = groups.into_iter().map(|group| self.candidate(group, max_parts)).collect();
        self.hold_and_seal(base.height, &candidates.concat());
        let bases = self.fates.clone();
        for batches in candidates {
            let Batch { group, number, .. } = batches[0];
            let parts: Vec<_> = batches.iter().flat_map(|it| it.parts.clone()).collect();
            let places =
                |batch: &Batch, indices: &[u32]| Vec::from_iter(indices.iter().map(|it| batch.first + it));
            let chained: Vec<_> = batches.iter().flat_map(|it| places(it, &it.chained)).collect();
            let order =
                batches.iter().flat_map(|it| [places(it, &it.order), places(it, &it.chained)].concat());
            let vote = self.chain().vote(group, number, base).unwrap().clone();
            assert!(vote.vetoes.is_sorted_by(|one, next| one.0 < next.0));
            assert!(vote.after.iter().all(|(part, lender)| chained.contains(part) && lender < part));
            let mut accepted = BTreeMap::new();
            for index in order {
                let (id, rules) = (parts[index as usize], self.rules.clone());
                let (body, ledger) = (self.bodies[&id].clone(), self.ledger);
                match vote.vetoes.iter().find(|it| it.0 == index) {
                    Some((_, Veto::StateFull)) => {
                        let reason =
                            |fate: &Fate| fate.after(&*rules, &body.bundle, ledger).err().map(|it| it.reason);
                        assert!(
                            bases.iter().all(|it| reason(it) == Some(Reason::StateFull)),
                            "a false state_full"
                        );
                        self.count("part: state full");
                    }
                    Some(_) => self.count("part: not now"),
                    None => {
                        assert!(!self.landed.contains(&id) && !id.is_expired_at(base.slot * 1000));
                        let lenders: Vec<usize> =
                            vote.after.iter().filter(|it| it.0 == index).map(|it| accepted[&it.1]).collect();
                        let may_land =
                            self.fates.iter().filter(|it| lenders.iter().all(|at| it.landed.contains(at)));
                        let mut landing: Vec<_> = may_land
                            .map(|it| {
                                it.after(&*rules, &body.bundle, ledger).expect("an accepted part fails")
                            })
                            .collect();
                        landing.iter_mut().for_each(|it| it.landed.extend([self.parts]));
                        self.fates.extend(landing);
                        accepted.insert(index, self.parts);
                        self.parts += 1;
                        let first = batches.iter().map(|it| it.first).rfind(|&first| first <= index);
                        if vote.after.iter().any(|it| it.0 == index && Some(it.1) < first) {
                            self.count("part: chained on an earlier batch");
                        }
                        self.count(if lenders.is_empty() { "part: accepted" } else { "part: chained" });
                    }
                }
            }
            if !accepted.is_empty() {
                let (at, settled) = (LinkAt::on(&base, group, number), BTreeMap::new());
                self.links.push(OpenLink { at, offered: parts, accepted, after: vote.after, settled });
            }
        }
    }

    fn certificate(&self, link: &OpenLink, decisions: &[Decision]) -> Certificate {
        let key = key_of(link.at.group);
        let shares = vec![Share { peer: self.ledger, accepted: root(&link.offered) }];
        let vote = Vote::sign(&key_of(CASH), (NETWORK, CASH, link.at), Vec::new(), shares);
        let all = (0..link.offered.len() as u32).collect();
        let votes = Vec::from_iter(vote.for_peer(&vote.tree(), (CASH, link.at.height), self.ledger, all));
        let parts = link.offered.iter().copied().zip(decisions.iter().copied()).collect();
        let unsigned =
            Certificate { link: link.at, ledger: self.ledger, parts, votes, signature: Default::default() };
        Certificate { signature: key.sign(&unsigned.digest(NETWORK)), ..unsigned }
    }

    /// A certificate on one open link, and whether an honest builder could have sent it.
    fn draw_certificate(&mut self, place: usize) -> (Certificate, bool) {
        let (link, dice) = (&self.links[place], &mut self.dice);
        if dice.one_in(25) {
            return (Certificate::of_lost_link(NETWORK, &key_of(link.at.group), link.at, self.ledger), true);
        }
        let (is_honest, is_whole) = (!dice.one_in(4), dice.one_in(2));
        let mut decisions = Vec::new();
        for index in 0..link.offered.len() as u32 {
            let wish = dice.pick(&[Decision::Committed, Decision::Committed, Decision::Void, Decision::Open]);
            let wish = if is_whole && wish == Decision::Open { Decision::Committed } else { wish };
            let lenders = || link.after.iter().filter(|it| it.0 == index).map(|it| decisions[it.1 as usize]);
            let decision = match link.settled.get(&index) {
                _ if !is_honest => wish,
                Some(&settled) => settled,
                None if !link.accepted.contains_key(&index) => Decision::Void,
                None if lenders().any(|it| it == Decision::Void) => Decision::Void,
                None if lenders().any(|it| it == Decision::Open) && wish == Decision::Committed => {
                    Decision::Open
                }
                None => wish,
            };
            decisions.push(decision);
        }
        (self.certificate(&self.links[place], &decisions), is_honest)
    }

    /// Checks one or two certificates on the same state, and then logs them.
    fn settle(&mut self) {
        let place = self.dice.below(self.links.len() as u64) as usize;
        let drawn: Vec<_> = (0..1 + self.dice.below(2)).map(|_| self.draw_certificate(place)).collect();
        let mut commands = Vec::new();
        for (certificate, is_honest) in drawn {
            match self.chain().check_certificate(&certificate, &self.network) {
                Ok(checked) => commands.extend(checked.map(|_| certificate)),
                Err(_) if is_honest => panic!("an honest certificate is refused"),
                Err(_) => self.count("certificate: refused"),
            }
        }
        for certificate in commands {
            self.log(&Command::Own(LedgerCommand::Settle(certificate.clone())));
            let link = &mut self.links[place];
            for (&index, number) in &link.accepted {
                let id = link.offered[index as usize];
                if !link.settled.contains_key(&index) && !self.replicas[0].machine.core.is_open(&id) {
                    let lands = certificate.parts.get(index as usize) == Some(&(id, Decision::Committed));
                    assert!(!lands || self.landed.insert(id), "a part has landed twice");
                    link.settled.insert(index, if lands { Decision::Committed } else { Decision::Void });
                    self.fates.retain(|fate| fate.landed.contains(number) == lands);
                    assert!(!self.fates.is_empty(), "a part has landed without its lenders");
                }
            }
            self.count("certificate: logged");
        }
        self.links.retain(|link| link.settled.len() < link.accepted.len());
    }

    fn check_views(&self) {
        let keys: Vec<_> = self.keys.iter().copied().collect();
        let views = self.chain().views(&keys);
        assert_eq!(views, self.replicas[1].machine.core.views(&keys), "the replicas' holds differ");
        let is_certain = |key: &Key| self.chain().views(&[*key])[0].is_certain();
        for (key, view) in keys.iter().zip(&views) {
            for fate in &self.fates {
                match view {
                    View::Counter(range) => {
                        assert!((range.low..=range.high).contains(&fate.counter(key).low))
                    }
                    View::Cell(cell)
                        if is_certain(key) && Marketplace::counter_of(key).iter().all(is_certain) =>
                    {
                        assert_eq!(cell.value, fate.cell(key).value);
                    }
                    View::Cell(_) => {}
                }
            }
        }
        assert_eq!(self.chain().open_links().count(), self.links.len());
        if self.links.is_empty() {
            let has_batches = self.chain().held_candidates().any(|it| it.parts > 0);
            assert!((has_batches || self.chain().keys_held() == 0) && self.fates.len() == 1);
            assert!(views.iter().all(View::is_certain), "a reader waits for a part that has no vote");
            assert_eq!(self.chain().usage().bytes, self.fates[0].bytes());
        }
    }

    fn maybe_settle(&mut self) {
        self.check_views();
        while !self.links.is_empty() && self.dice.below(5) < 2 {
            self.settle();
            self.check_views();
        }
    }

    fn play(&mut self) {
        for _ in 0..60 {
            self.cut();
            self.maybe_settle();
            self.seal();
            self.maybe_settle();
            let ran_ms = if self.dice.one_in(60) { 90_000_000 } else { 1000 };
            self.log(&Command::Tidy(Tidy { ran_ms, ..Tidy::default() }));
            if self.dice.one_in(10) {
                let step_ms = self.dice.pick(&[-1000, -7000, -40_000, 7000, 40_000, 700_000, -700_000]);
                self.time_ms = self.time_ms.strict_add_signed(step_ms);
            }
        }
    }
}

/// Each counter's true range over the fates, and the ledger's own claims on cells.
impl State for World {
    fn counter(&self, key: &Key) -> Range {
        let values = || self.fates.iter().map(|fate| fate.counter(key).low);
        Range { low: values().min().unwrap(), high: values().max().unwrap() }
    }

    fn cell(&self, key: &Key) -> CellView {
        let View::Cell(cell) = self.chain().views(&[*key]).remove(0) else { panic!("not a cell") };
        // The ledger has run the whole cut by now, so its values may be a later single's. No open read holds a
        // single, which is said here because `run_single` is itself under test.
        let value = self.fates[0].cell(key).value;
        let other = self.fates.iter().map(|fate| fate.cell(key).value).find(|other| *other != value);
        CellView {
            value,
            open_write: cell.open_write.map(|written| other.unwrap_or(written)),
            open_read: false,
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it: String| it.parse().unwrap());
    let first = number("FATE_FIRST", 0);
    first..first + number("FATE_SEEDS", 200)
}

#[test]
fn what_is_included_succeeds_and_what_fails_does_so_whichever_way_the_open_parts_go() {
    let mut tally = BTreeMap::<_, u64>::new();
    for seed in seeds() {
        let mut world = World::new(seed);
        let played = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.play()));
        assert!(played.is_ok(), "seed {seed}");
        world.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
    }
    tally.iter().for_each(|(what, count)| println!("{count:>10}  {what}"));
    for wanted in [
        "part: chained",
        "part: chained on an earlier batch",
        "part: state full",
        "certificate: refused",
        "single: applied",
    ] {
        assert!(tally.contains_key(wanted), "no history had a {wanted}");
    }
}
