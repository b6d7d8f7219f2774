//! Singles that run early, between rounds whose parts land or are void, against a replay in the chain's order.
//!
//! The chain has a block's parts before the singles that ran beside them. Amounts are tiny or extreme, and cells take few
//! values, so that they are often put back. A twin of the engine is restored from checkpoints along the way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_execution::{Access, BadStep, Halt, Key, Keys, Rulebook, Rules, State, View};
use sb_host::MemoryDisk;
use sb_ledger::{
    BuiltIn,
    engine::{Ahead, Chaining, Cut, Engine, Holding, HoldsShown, Settling},
};
use sb_protocol::{
    Address, Bundle, BundleId, CheckedBundle, Genesis, Hash, LinkAt, MAX_AMOUNT, Name, Payment, Reason, Salt,
    Step,
    action::{self, ANYONE, kind},
    format::Format,
};
use sb_store::{Manifest, Store, StoreConfig};

use crate::{CASH, Dice, Fate, GROUPS, ISSUER, NETWORK, PEOPLE};

const LEDGER: Name = Name::new("ledger");
const TANKS: Name = Name::new("tanks");
const FILL: Name = Name::new("fill");
const DRAIN: Name = Name::new("drain");
const DRAIN_OR_NOTE: Name = Name::new("drain-or-note");
const MAX_OPEN: usize = 5;

/// A team's own kind. Each step that fills a tank names its own ceiling, and one step goes on after a failed debit.
struct Tanks;

impl Rules for Tanks {
    fn check(&self, _: &Step) -> Result<(), BadStep> {
        Ok(())
    }

    fn allows_early_singles(&self) -> bool {
        true
    }

    fn keys(&self, step: &Step, _: Option<Payment>) -> Keys {
        Keys::from_iter([64, 65].map(|tag| Key::of_account(tag, step.to)))
    }

    fn execute(&self, step: &Step, _: Option<Payment>, keys: &[Key], state: &mut Access) -> Result<(), Halt> {
        match step.action {
            FILL => state.credit_up_to(keys[0], step.amount, step.price, Reason::OverLimit),
            DRAIN => state.debit(keys[0], step.amount, Reason::NotOwned),
            _ => match state.debit(keys[0], step.amount, Reason::NotOwned) {
                Err(Halt::No(_)) => state.credit(keys[1], 1),
                other => other,
            },
        }
    }
}

struct Replica {
    disk: Arc<MemoryDisk>,
    store: Store,
    engine: Box<dyn Engine>,
}

struct Part {
    link: LinkAt,
    number: u32,
    bundle: CheckedBundle,
    /// As places in [`World::parts`].
    lenders: Vec<usize>,
    has_landed: Option<bool>,
}

struct World {
    dice: Dice,
    kind: Name,
    rules: Arc<dyn Rules>,
    replicas: [Replica; 2],
    /// What a small amount is multiplied by.
    unit: u64,
    serial: u64,
    /// The state at the last cut, and the parts and the early singles since.
    base: Fate,
    parts: Vec<Part>,
    singles: Vec<CheckedBundle>,
    keys: BTreeSet<Key>,
    ahead: Ahead,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut dice = Dice(seed);
        let kind = dice.pick(&[kind::TICKETING, kind::TICKETING, kind::MARKETPLACE, kind::LOYALTY, TANKS]);
        let rules = Rulebook::standard().with(TANKS, Tanks).of_kind(kind).unwrap().clone();
        let genesis = Genesis { issuer: ISSUER, creators: vec![ANYONE], ..Genesis::default() };
        let opening = rules.opening(&genesis, LEDGER);
        let (counters, cells) = (opening.counters.collect(), opening.cells.into_iter().collect());
        let replicas = [(); 2].map(|()| {
            let disk = Arc::new(MemoryDisk::new());
            let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
            let mut engine = BuiltIn::kind(rules.clone()).found(LEDGER, &mut store, &genesis).unwrap();
            engine.set_format(Format::newest().number);
            Replica { disk, store, engine }
        });
        let (parts, singles, keys, ahead) = Default::default();
        let (unit, base) = (dice.pick(&[1, 1, MAX_AMOUNT / 12]), Fate { counters, cells, ..Fate::default() });
        Self { dice, kind, rules, replicas, unit, serial: 0, base, parts, singles, keys, ahead }
    }

    /// Gives both engines one command.
    fn command<T: PartialEq + std::fmt::Debug>(
        &mut self,
        run: impl Fn(&mut dyn Engine, &mut Store) -> T,
    ) -> T {
        let [answer, twins] = self.replicas.each_mut().map(|Replica { engine, store, .. }| {
            let answer = run(&mut **engine, store);
            engine.flush(store, &mut Hash::default());
            answer
        });
        assert_eq!(answer, twins, "the replicas' answers differ");
        if self.dice.one_in(6) {
            let Replica { disk, store, engine } = &mut self.replicas[1];
            let written = store.checkpoint(Vec::new(), engine.head()()).run().unwrap();
            store.finish(&written);
            let manifest = Manifest::read(&**disk).unwrap().unwrap();
            *store = Store::open(disk.clone(), StoreConfig::TINY, &manifest).unwrap();
            *engine = BuiltIn::kind(self.rules.clone()).restore(LEDGER, store, &manifest.head).unwrap();
            engine.set_format(Format::newest().number);
        }
        assert!(self.replicas[0].engine.head()() == self.replicas[1].engine.head()(), "the heads differ");
        answer
    }

    /// One action, with its payment first if it has one. `paid` is the number that the payment will have.
    fn action(&mut self, paid: u8, is_single: bool) -> Vec<Step> {
        let (dice, unit) = (&mut self.dice, self.unit);
        let [from, to] = [(); 2].map(|()| dice.pick(&PEOPLE[..2]));
        let (count, roll, asset) =
            (1 + dice.below(3), dice.below(20), Name::new(dice.pick(&["a", "a", "b"])));
        let (amount, accepts) = (count * unit, vec![kind::PAYMENTS]);
        let step = |action, from: Address| Step { asset, amount, ..Step::new(LEDGER, action, from) };
        let paying = |payee, step: Step| {
            vec![
                Step::transfer(CASH, step.from, payee, step.amount * step.price.max(1)),
                Step { payment: paid, price: 0, ..step },
            ]
        };
        if dice.one_in(40) {
            return vec![Step {
                to: ANYONE,
                ..Step::new(LEDGER, dice.pick(&[action::GRANT, action::REVOKE]), ISSUER)
            }];
        }
        let step = match self.kind {
            TANKS => Step {
                to,
                price: dice.pick(&[3, 6, 12]) * unit,
                ..step(dice.pick(&[FILL, FILL, DRAIN, DRAIN_OR_NOTE]), from)
            },
            kind::LOYALTY if roll < 4 => Step { to, amount, ..Step::new(LEDGER, action::ISSUE, ISSUER) },
            kind::LOYALTY => Step::transfer(LEDGER, from, to, amount),
            kind::MARKETPLACE => match roll {
                0..2 => Step { amount: 6 * unit, ..step(action::CREATE_ITEM, from) },
                2..10 => Step { price: dice.pick(&[1, 2]), accepts, ..step(action::LIST, from) },
                10..17 if !is_single => {
                    return paying(
                        to,
                        Step { to, price: dice.pick(&[1, 2]), ..step(action::BUY_ITEM, from) },
                    );
                }
                _ => step(action::DELIST, from),
            },
            _ => {
                let is_numbered = asset.as_str() == "b";
                let (seat, unit) = if is_numbered { (1 + dice.below(4) as u32, 1) } else { (0, unit) };
                let step = |action, from| Step { seat, amount: count * unit, ..step(action, from) };
                let create = if is_numbered { action::CREATE_NUMBERED_EVENT } else { action::CREATE_EVENT };
                let limit = |count| Step { seat: 0, amount: count * unit, ..step(action::SET_LIMIT, ISSUER) };
                match roll {
                    1..4 if is_single => {
                        return vec![
                            limit(3),
                            Step { to, ..step(action::SELL_TICKET, ISSUER) },
                            limit(dice.pick(&[0, 4])),
                        ];
                    }
                    0 => Step { seat: 0, amount: 12 * unit, price: 1, accepts, ..step(create, ISSUER) },
                    1..8 if is_single || dice.one_in(20) => limit(dice.pick(&[0, 2, 4, 4])),
                    1..8 => return paying(ISSUER, step(action::BUY_TICKET, from)),
                    8..13 => Step { to, ..step(action::SELL_TICKET, ISSUER) },
                    13..15 => Step { to, ..step(action::GIVE_TICKET, from) },
                    15 if is_numbered => Step {
                        to,
                        ..step(dice.pick(&[action::RESERVE_SEATS, action::RELEASE_SEATS]), ISSUER)
                    },
                    15 => Step {
                        amount: 0,
                        ..step(dice.pick(&[action::CLOSE_SALE, action::OPEN_SALE]), ISSUER)
                    },
                    _ => step(action::RETURN_TICKET, from),
                }
            }
        };
        vec![step]
    }

    fn transactions(&mut self, most: u64, is_single: bool) -> Vec<CheckedBundle> {
        let count = 1 + self.dice.below(most);
        let mut draw = || {
            let mut steps = Vec::new();
            for _ in 0..self.dice.pick(&[1, 1, 1, 1, 2, 3]) {
                steps.extend(self.action(steps.len() as u8 + 1, is_single));
            }
            self.serial += 1;
            let bundle =
                Bundle { network: NETWORK, steps, expires_at: 600, salt: Salt(self.serial.to_be_bytes()) };
            bundle.part(LEDGER).for_each(|(_, step)| self.rules.check(step).unwrap());
            let checked = CheckedBundle::new(BundleId::default(), bundle, Default::default());
            self.keys.extend(self.replicas[0].engine.keys_of(&checked));
            checked
        };
        (0..count).map(|_| draw()).collect()
    }

    fn run_early(&mut self) -> usize {
        let singles = self.transactions(4, true);
        let landed = self.command(|engine, store| engine.run_early(store, &Vec::from_iter(&singles)));
        let (landed, waiting): (Vec<_>, Vec<_>) = singles.into_iter().zip(landed).partition(|it| it.1);
        // However many singles wait, a leader can look ahead.
        let copies = if self.unit > 1 && self.dice.one_in(100) { 10_000 } else { 1 };
        let waiting = Vec::from_iter(waiting.iter().map(|it| &it.0)).repeat(copies);
        self.replicas[0].engine.foresee(&waiting, &mut self.ahead);
        let count = landed.len();
        self.singles.extend(landed.into_iter().map(|it| it.0));
        count
    }

    fn round(&mut self) -> usize {
        let bundles = self.transactions(3, false);
        let link = LinkAt { height: 1, slot: 1, group: GROUPS[0], number: self.serial };
        let chained = self.dice.one_in(2).then_some(Chaining { max_lenders: usize::MAX });
        let holdings = self.command(|engine, _| {
            engine.begin_batch(link);
            let holdings = engine.hold(&Vec::from_iter(&bundles), chained);
            engine.seal();
            holdings
        });
        let first = self.parts.len();
        for (bundle, holding) in bundles.into_iter().zip(holdings) {
            if let Holding::Held { lenders } = holding {
                let (number, lenders) = (
                    (self.parts.len() - first) as u32,
                    lenders.iter().map(|&it| first + it as usize).collect(),
                );
                self.parts.push(Part { link, number, bundle, lenders, has_landed: None });
            }
        }
        self.parts.len() - first
    }

    fn open_parts(&self) -> Vec<usize> {
        (0..self.parts.len()).filter(|&at| self.parts[at].has_landed.is_none()).collect()
    }

    /// Settles the first open part of some round.
    fn settle(&mut self) {
        let open = self.open_parts();
        let link = self.parts[self.dice.pick(&open)].link;
        let at = open.into_iter().find(|&at| self.parts[at].link == link).unwrap();
        let Part { number, bundle, lenders, .. } = &self.parts[at];
        let is_committed =
            !self.dice.one_in(4) && lenders.iter().all(|&it| self.parts[it].has_landed == Some(true));
        let (number, bundle) = (*number, bundle.clone());
        self.command(|engine, store| {
            engine.settle(store, link, &[Settling { number, bundle: &bundle, is_committed }])
        });
        self.parts[at].has_landed = Some(is_committed);
    }

    /// The state after the early singles, for each way that the open parts can go.
    fn replay(&self) -> Vec<Fate> {
        let after = |fate: &Fate, it: &CheckedBundle| {
            let failed = |failure| panic!("{failure:?} on replay of {:?}", it.bundle.steps);
            fate.after(&*self.rules, &it.bundle, LEDGER).unwrap_or_else(failed)
        };
        let mut fates = vec![Fate { landed: BTreeSet::new(), ..self.base.clone() }];
        for (at, part) in self.parts.iter().enumerate() {
            let may_land = |fate: &&Fate| {
                part.has_landed != Some(false) && part.lenders.iter().all(|it| fate.landed.contains(it))
            };
            let mut landing =
                Vec::from_iter(fates.iter().filter(may_land).map(|fate| after(fate, &part.bundle)));
            landing.iter_mut().for_each(|fate| fate.landed.extend([at]));
            fates.retain(|_| part.has_landed != Some(true));
            fates.extend(landing);
        }
        fates
            .into_iter()
            .map(|fate| self.singles.iter().fold(fate, |fate, single| after(&fate, single)))
            .collect()
    }

    /// With no part open, the engine must have just what the replay comes to.
    fn cut(&mut self) {
        while !self.open_parts().is_empty() {
            self.settle();
        }
        self.base = self.replay().pop().unwrap();
        let keys = Vec::from_iter(self.keys.iter().copied());
        let replayed: Vec<View> = keys.iter().map(|key| self.base.view(key)).collect();
        assert_eq!(
            self.replicas[0].engine.views(&keys, HoldsShown::All),
            replayed,
            "the replay ends in another state"
        );
        (self.parts, self.singles, self.ahead) = Default::default();
        // Ending them twice makes the engine forget what parts have wanted, which would keep most singles waiting.
        let forgets = !self.dice.one_in(4);
        self.command(|engine, store| {
            engine.end_early(&[], !forgets);
            engine.end_early(&[], true);
            let block = Cut {
                height: 1,
                start_ms: 1000,
                max_leap_ms: 0,
                max_landed: 0,
                may_defer: false,
                is_of_format_8: false,
            };
            engine.cut(store, &[], block)
        });
    }

    fn play(&mut self, tally: &mut BTreeMap<(Name, &str), usize>) {
        for _ in 0..40 {
            self.cut();
            let mut singles_first = self.dice.below(4);
            for _ in 0..self.dice.below(12) {
                let open = self.open_parts().len();
                if singles_first > 0 || self.dice.one_in(3) {
                    singles_first = singles_first.saturating_sub(1);
                    *tally.entry((self.kind, "early single")).or_default() += self.run_early();
                } else if open >= MAX_OPEN || open > 0 && self.dice.one_in(2) {
                    self.settle();
                } else {
                    let what = if self.singles.is_empty() { "part" } else { "part after an early single" };
                    *tally.entry((self.kind, what)).or_default() += self.round();
                }
                self.replay();
            }
        }
    }
}

#[test]
fn early_singles_and_the_parts_beside_them_replay_in_the_chains_order() {
    let mut tally = BTreeMap::new();
    for seed in crate::seeds() {
        let played =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| World::new(seed).play(&mut tally)));
        assert!(played.is_ok(), "seed {seed}");
    }
    tally.iter().for_each(|((kind, what), count)| println!("{count:>10}  {kind}: {what}"));
    assert!(tally.len() == 12 && tally.values().all(|&count| count > 0));
}
