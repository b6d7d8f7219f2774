//! The cap on the state holds whichever way the open parts go, and `state_full` is always true.
//!
//! Sections of singles, sections of parts and settlements come in any order, on a ledger that is nearly
//! full. Each verdict is compared with a plain replay, once for every way that the open parts can go.

use std::cell::RefCell;

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::TestRunner,
};
use sb_execution::{
    CellView, Effects, Halt, Holds, Key, Range, State, Verdict,
    kinds::{Marketplace, Money},
    size::{COUNTER_BYTES, Room, SizedState, cap_bytes, cell_bytes},
};
use sb_protocol::{Address, Genesis, Name, Step};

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
    /// In the order of replay, each with its effects while it is open.
    chain: Vec<(Vec<Step>, Option<Effects>)>,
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
}

impl Ledger {
    fn open_places(&self) -> Vec<usize> {
        (0..self.chain.len()).filter(|&place| self.chain[place].1.is_some()).collect()
    }

    fn futures(&self, opening: &Books) -> Vec<Books> {
        self.chain.iter().fold(vec![opening.clone()], |before, (steps, open)| {
            let void = before.iter().filter(|_| open.is_some()).cloned();
            before.iter().map(|books| books.clone().after(steps)).chain(void).collect()
        })
    }

    fn apply(&mut self, effects: &Effects) {
        self.held.apply(effects);
        self.settled.apply(effects);
    }

    fn section(&mut self, opening: &Books, is_linked: bool, parts: Vec<Vec<Step>>, tally: &mut Tally) {
        let mut room = if is_linked { Room::for_links(self) } else { Room::for_singles(self) };
        let bases = self.futures(opening);
        for steps in parts {
            let Verdict::Yes(effects) = self.held.run(&steps) else { continue };
            if is_linked && self.open_places().len() >= MAX_OPEN {
                return;
            }
            let futures = self.futures(opening);
            let under_holds = usize::from(futures.len() > 1);
            match room.take(self, &effects) {
                Ok(()) => {
                    tally.fits += under_holds;
                    assert!(futures.iter().all(|future| fits(future, &steps)), "it may pass the cap");
                    if is_linked {
                        self.held.holds.hold(&effects)
                    } else {
                        self.apply(&effects)
                    }
                    self.chain.push((steps, is_linked.then_some(effects)));
                }
                Err(Halt::No(_)) => {
                    tally.full += under_holds;
                    let states = if is_linked { &bases } else { &futures };
                    assert!(states.iter().all(|state| !fits(state, &steps)), "it may fit");
                }
                Err(Halt::Depends) => {
                    tally.depends += 1;
                    assert!(under_holds > 0, "it depends on nothing that is open");
                }
            }
        }
    }

    fn settle(&mut self, place: usize, committed: bool) {
        let effects = self.chain[place].1.take().expect("it is open");
        self.held.holds.release(&effects);
        if committed { self.apply(&effects) } else { drop(self.chain.remove(place)) }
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
    let tally = RefCell::new(Tally::default());
    let outcome = TestRunner::new(ProptestConfig::with_cases(4000)).run(&vec(next, 1..50), |moves| {
        let mut ledger = Ledger { held: opening.clone(), settled: opening.clone(), chain: Vec::new() };
        for next in moves {
            match (next, ledger.open_places()) {
                (Move::Section { is_linked, parts }, _) => {
                    ledger.section(&opening, is_linked, parts, &mut tally.borrow_mut());
                }
                (Move::Settle { .. }, open) if open.is_empty() => {}
                (Move::Settle { which, committed }, open) => ledger.settle(*which.get(&open), committed),
            }
        }
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
    let tally = tally.into_inner();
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
