//! The cap on the state holds whichever way the open parts go, and `state_full` is always true.
//!
//! Sections of singles, sections of parts and settlements come in any order, on a ledger that is nearly
//! full. Each verdict is compared with a plain replay, once for every way that the open parts can go.
//! Each history is played twice: without chains, and with each section of parts as one link.

use std::cell::RefCell;

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::TestRunner,
};
use sb_execution::{
    CellView, Chained, Credits, Effects, Halt, Holds, Key, Loan, Range, State, Verdict,
    kinds::{Marketplace, Money},
    size::{COUNTER_BYTES, Room, SizedState, cap_bytes, cell_bytes},
};
use sb_protocol::{Address, Decision, Genesis, Name, Step};

use crate::{books::Books, rule_two::joined, steps::*};

/// Each doubles the replays.
const MAX_OPEN: usize = 4;

#[derive(Debug, Clone)]
enum Move {
    Section { is_linked: bool, parts: Vec<Vec<Step>> },
    Settle { which: Index, committed: bool },
}

/// Books, beside a copy without their holds.
struct Ledger {
    held: Books,
    settled: Books,
    /// In the order of replay. One that is void stays, so that places do not change.
    chain: Vec<Admitted>,
}

struct Admitted {
    steps: Vec<Step>,
    effects: Effects,
    decision: Decision,
    /// The place of its link's first part, from which its lenders are counted.
    first: usize,
    loans: Vec<Loan>,
}

impl Admitted {
    fn lenders(&self) -> impl Iterator<Item = usize> {
        self.loans.iter().map(|loan| self.first + loan.lender as usize)
    }
}

impl State for Ledger {
    fn counter(&self, key: &Key) -> Range {
        self.held.counter(key)
    }

    fn cell(&self, key: &Key) -> CellView {
        self.held.cell(key)
    }
}

impl SizedState for Ledger {
    fn settled(&self) -> &dyn State {
        &self.settled
    }

    fn settled_bytes(&self) -> u64 {
        bytes(&self.settled)
    }

    fn holds(&self) -> &Holds {
        &self.held.holds
    }
}

fn bytes(books: &Books) -> u64 {
    books.counters.len() as u64 * COUNTER_BYTES + books.cells.values().map(|it| cell_bytes(it)).sum::<u64>()
}

/// The rule itself, on a state with no open parts.
fn fits(books: &Books, steps: &[Step]) -> bool {
    let after = bytes(&books.clone().after(steps));
    after <= bytes(books) || after <= cap_bytes(books).low
}

/// How often each verdict came up while a part was open.
#[derive(Debug, Default)]
struct Tally {
    fits: usize,
    full: usize,
    depends: usize,
    chained: usize,
}

impl Ledger {
    fn open_places(&self) -> Vec<usize> {
        (0..self.chain.len()).filter(|&place| self.chain[place].decision == Decision::Open).collect()
    }

    fn futures(&self, opening: &Books) -> Vec<Books> {
        let mut futures = vec![(opening.clone(), Vec::new())];
        for (place, part @ Admitted { steps, decision, .. }) in self.chain.iter().enumerate() {
            let is_covered = |landed: &[usize]| part.lenders().all(|lender| landed.contains(&lender));
            let lands =
                futures.iter().filter(|(_, landed)| *decision != Decision::Void && is_covered(landed));
            let lands =
                lands.map(|(books, landed)| (books.clone().after(steps), [landed, &[place][..]].concat()));
            let void = futures.iter().filter(|_| *decision != Decision::Committed).cloned();
            futures = lands.chain(void).collect();
        }
        futures.into_iter().map(|(books, _)| books).collect()
    }

    fn apply(&mut self, effects: &Effects) {
        self.held.apply(effects);
        self.settled.apply(effects);
    }

    fn section(
        &mut self,
        opening: &Books,
        (is_linked, may_chain): (bool, bool),
        parts: Vec<Vec<Step>>,
        tally: &mut Tally,
    ) {
        let mut room = if is_linked { Room::for_links(self) } else { Room::for_singles(self) };
        let bases = self.futures(opening);
        let (mut credits, first) = (Credits::default(), self.chain.len());
        for steps in parts {
            let part = match self.held.run(&steps) {
                Verdict::Yes(effects) => Some(Chained { effects, shortfalls: Default::default() }),
                Verdict::Depends(_) if is_linked && may_chain => {
                    credits.run(&*self.held.rules, &bundle(&steps), self.held.ledger, self)
                }
                _ => None,
            };
            let Some(Chained { effects, shortfalls }) = part else { continue };
            if is_linked && self.open_places().len() >= MAX_OPEN {
                return;
            }
            let futures = self.futures(opening);
            let under_holds = usize::from(futures.len() > 1);
            match room.take(self, &effects) {
                Ok(()) => {
                    tally.fits += under_holds;
                    tally.chained += usize::from(!shortfalls.is_empty());
                    let may_land = |future: &&Books| {
                        shortfalls.is_empty() || matches!(future.run(&steps), Verdict::Yes(_))
                    };
                    assert!(
                        futures.iter().filter(may_land).all(|future| fits(future, &steps)),
                        "it may pass the cap"
                    );
                    let loans = credits.lend(&shortfalls);
                    if is_linked {
                        self.held.holds.hold(&Loan::held(&effects, &loans, |_| false))
                    } else {
                        self.apply(&effects)
                    }
                    credits.add(&effects);
                    let decision = if is_linked { Decision::Open } else { Decision::Committed };
                    self.chain.push(Admitted { steps, effects, decision, first, loans });
                }
                // A part that borrows is only put off.
                Err(_) if !shortfalls.is_empty() => {}
                Err(Halt::No(_)) => {
                    tally.full += under_holds;
                    let states = if is_linked { &bases } else { &futures };
                    assert!(states.iter().all(|state| !fits(state, &steps)), "it may fit");
                }
                Err(Halt::Depends) => {
                    tally.depends += 1;
                    assert!(
                        under_holds > 0 || (may_chain && !self.open_places().is_empty()),
                        "it depends on nothing that is open"
                    );
                }
            }
        }
    }

    fn has_landed(&self, place: usize) -> bool {
        self.chain[place].decision == Decision::Committed
    }

    fn all_held(&self) -> Vec<Effects> {
        let held =
            |it: &Admitted| Loan::held(&it.effects, &it.loans, |at| self.has_landed(it.first + at as usize));
        self.open_places().into_iter().map(|place| held(&self.chain[place])).collect()
    }

    fn settle(&mut self, place: usize, committed: bool) {
        let lands = committed && self.chain[place].lenders().all(|at| self.has_landed(at));
        self.all_held().iter().for_each(|held| self.held.holds.release(held));
        self.chain[place].decision = if lands { Decision::Committed } else { Decision::Void };
        if lands {
            self.apply(&self.chain[place].effects.clone());
        }
        self.all_held().iter().for_each(|held| self.held.holds.hold(held));
    }
}

/// Checks histories of parts that are each one or two of `action`, or set the cap.
fn check(books: Books, action: impl Strategy<Value = Vec<Step>> + 'static) {
    let (ledger, opening_bytes) = (books.ledger, bytes(&books));
    let new_cap = (0..400u64).prop_map(move |room| vec![set_cap(ledger, ISSUER, opening_bytes + room - 100)]);
    let opening = books.after(&[set_cap(ledger, ISSUER, opening_bytes + 2 * COUNTER_BYTES)]);
    let part = vec(prop_oneof![12 => action, 1 => new_cap], 1..=2).prop_map(joined);
    let next = prop_oneof![
        (any::<bool>(), vec(part, 1..6)).prop_map(|(is_linked, parts)| Move::Section { is_linked, parts }),
        any::<(Index, bool)>().prop_map(|(which, committed)| Move::Settle { which, committed }),
    ];
    let tallies = RefCell::new(<[Tally; 2]>::default());
    let outcome = TestRunner::new(ProptestConfig::with_cases(4000)).run(&vec(next, 1..50), |moves| {
        for (may_chain, tally) in [false, true].into_iter().zip(&mut *tallies.borrow_mut()) {
            let mut ledger = Ledger { held: opening.clone(), settled: opening.clone(), chain: Vec::new() };
            for next in moves.clone() {
                match (next, ledger.open_places()) {
                    (Move::Section { is_linked, parts }, _) => {
                        ledger.section(&opening, (is_linked, may_chain), parts, tally);
                    }
                    (Move::Settle { .. }, open) if open.is_empty() => {}
                    (Move::Settle { which, committed }, open) => ledger.settle(*which.get(&open), committed),
                }
            }
        }
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
    let [tally, with_chains] = tallies.into_inner();
    assert!(with_chains.chained >= 20, "too few parts are chained: {with_chains:?}");
    assert!(tally.fits.min(tally.full).min(tally.depends) >= 20, "the histories are too tame: {tally:?}");
}

fn person() -> impl Strategy<Value = Address> {
    select(vec![ALICE, ALICE, BOB, BOB, SHOP, Address([5; 20]), Address([6; 20]), Address([7; 20])])
}

#[test]
fn accounts_programmes_and_grants() {
    let action = prop_oneof![
        10 => (person(), person(), select(&[50, 100][..])).prop_map(|(from, to, sum)| vec![pay(from, to, sum)]),
        1 => (person(), select(&[1, 1000][..]))
            .prop_map(|(who, price)| vec![Step { ledger: CASH, ..run_programme(who, 1, price) }]),
        1 => person().prop_map(|who| vec![grant(CASH, ISSUER, who)]),
        1 => person().prop_map(|who| vec![revoke(CASH, ISSUER, who)]),
    ];
    check(Books::open(CASH, Money::Currency), action);
}

#[test]
fn listings() {
    const HAT: Name = Name::new("hat");
    let (seller, price) = (|| select(&[ALICE, BOB, BOB][..]), || select(&[1, 1, 1000][..]));
    let action = prop_oneof![
        (seller(), 1..=2u64, price())
            .prop_map(|(seller, count, price)| vec![list(seller, HAT, count, price)]),
        (seller(), 1..=2u64).prop_map(|(seller, count)| vec![delist(seller, HAT, count)]),
        (seller(), person(), price()).prop_map(|(seller, buyer, price)| vec![
            pay(buyer, seller, price),
            buy_item(buyer, seller, HAT, 1)
        ]),
    ];
    check(Books::open(MARKET, Marketplace).after(&[create_item(BOB, HAT, 5), list(BOB, HAT, 2, 1)]), action);
}

#[test]
fn an_open_part_that_changes_only_a_listings_terms_keeps_its_room() {
    const HAT: Name = Name::new("hat");
    let books = Books::open(MARKET, Marketplace).after(&[create_item(BOB, HAT, 5), list(BOB, HAT, 2, 1)]);
    let room_for_one = set_cap(MARKET, ISSUER, bytes(&books) + COUNTER_BYTES);
    let settled = books.after(&[room_for_one]);
    // The higher price takes a byte more, and the number listed stays as it is.
    let held = settled.clone().holding(&[list(BOB, HAT, 1, 1000), delist(BOB, HAT, 1)]);
    let ledger = Ledger { held, settled, chain: Vec::new() };
    let opens_an_account =
        ledger.held.effects(&[pay(SHOP, SHOP, 20), buy_item(SHOP, SHOP, Genesis::merchant_asset(0), 1)]);
    assert_eq!(Room::for_singles(&ledger).take(&ledger, &opens_an_account), Err(Halt::Depends));
}
