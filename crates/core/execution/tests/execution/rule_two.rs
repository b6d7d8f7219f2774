//! Rule 2: only what succeeds whichever way the open parts go is admitted.
//!
//! Singles, parts and settlements come in any order, over very few keys. After each, the chain is
//! replayed from its start, with no holds, once for every way that the open parts can go. With chains, the
//! parts that come with nothing between them are one link, and each lands only with those that it comes after.

use std::{cell::RefCell, collections::BTreeSet};

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::TestRunner,
};
use sb_execution::{
    Chained, Credits, Effect, Effects, Key, Loan, PartKeys, Plans, Scratch, State, Verdict, View,
    kinds::{Marketplace, Money, Ticketing},
};
use sb_protocol::{Address, MAX_AMOUNT, Name, Step};

use crate::{books::Books, steps::*};

/// Each doubles the replays.
const MAX_OPEN: usize = 5;

#[derive(Debug, Clone)]
enum Move {
    Single(Vec<Step>),
    Part(Vec<Step>),
    Settle { which: Index, committed: bool },
}

/// Something admitted, at its place in the order of replay.
struct Admitted {
    steps: Vec<Step>,
    effects: Effects,
    open: bool,
    /// Counts all that was ever admitted.
    number: usize,
    /// The number of its link's first part, from which its lenders are counted.
    first_of_link: usize,
    loans: Vec<Loan>,
}

/// How often each case came up while a part was open.
#[derive(Debug, Default)]
struct Tally {
    yes: usize,
    no: usize,
    depends: usize,
    settled_out_of_order: usize,
    chained: usize,
}

struct History {
    opening: Books,
    now: Books,
    chain: Vec<Admitted>,
    /// The final state of each way that the open parts can go.
    futures: Vec<Books>,
    keys: Vec<Key>,
    /// A builder's copy, read when the state last changed and kept up with the parts admitted since.
    copy: Scratch,
    /// Every part that the history will offer, and where the copy has its keys.
    parts: Vec<(Vec<Step>, PartKeys)>,
    may_chain: bool,
    /// Of the parts that were admitted since that copy was read.
    credits: Credits,
    admitted: usize,
}

fn copy_of<'a>(
    books: &Books,
    offered: impl Iterator<Item = &'a Vec<Step>>,
) -> (Scratch, Vec<(Vec<Step>, PartKeys)>) {
    let (mut plans, mut copy) = (Plans::default(), Scratch::default());
    let mut add = |(count, steps): (usize, &Vec<Step>)| {
        // A guess may be wrong from the start, and a right one goes stale as parts are held.
        let guess = |key: &Key| if count % 3 == 2 { Default::default() } else { books.cell(key).value };
        let plan = plans.add(&*books.rules, &bundle(steps), books.ledger, &guess);
        (steps.clone(), copy.add_planned(&plans, plan))
    };
    let parts = offered.enumerate().map(&mut add).collect();
    assert!(copy.take_in(copy.unread().iter().map(|key| books.view(key)).collect()));
    (copy, parts)
}

impl History {
    fn new(opening: &Books, moves: &[Move], may_chain: bool) -> Self {
        let offered = moves.iter().filter_map(|it| match it {
            Move::Single(steps) | Move::Part(steps) => Some(steps),
            Move::Settle { .. } => None,
        });
        let touched = offered.clone().flat_map(|steps| opening.keys(steps));
        let keys: Vec<_> = touched.collect::<BTreeSet<_>>().into_iter().collect();
        let ((copy, parts), now, futures) =
            (copy_of(opening, offered), opening.clone(), vec![opening.clone()]);
        let (chain, credits, admitted) = Default::default();
        Self {
            opening: opening.clone(),
            now,
            chain,
            futures,
            keys,
            copy,
            parts,
            may_chain,
            credits,
            admitted,
        }
    }

    fn read_again(&mut self) {
        self.credits = Credits::default();
        (self.copy, self.parts) = copy_of(&self.now, self.parts.iter().map(|(steps, _)| steps));
    }

    fn open_places(&self) -> Vec<usize> {
        (0..self.chain.len()).filter(|&place| self.chain[place].open).collect()
    }

    fn play(&mut self, next: Move, tally: &mut Tally) {
        let open = self.open_places();
        match next {
            Move::Single(steps) => self.offer(steps, false, tally),
            Move::Part(steps) => self.offer(steps, open.len() < MAX_OPEN, tally),
            Move::Settle { .. } if open.is_empty() => {}
            Move::Settle { which, committed } => {
                tally.settled_out_of_order += usize::from(which.index(open.len()) > 0);
                self.settle(*which.get(&open), committed);
            }
        }
    }

    fn offer(&mut self, steps: Vec<Step>, open: bool, tally: &mut Tally) {
        let verdict = self.now.run(&steps);
        let under_holds = usize::from(self.futures.len() > 1);
        match verdict {
            Verdict::No(_) => {
                tally.no += under_holds;
                self.futures.iter().for_each(|future| assert_eq!(future.run(&steps), verdict));
            }
            Verdict::Depends(_) => {
                tally.depends += 1;
                let keys = self.now.keys(&steps);
                let mut held = self.chain.iter().filter(|it| it.open).flat_map(|it| &it.effects);
                assert!(held.any(|(key, _)| keys.contains(key)), "it depends on nothing that is open");
                if let Some(chained) = self.run_chained(&steps).filter(|_| open && self.may_chain) {
                    tally.chained += 1;
                    self.hold(steps, chained);
                }
            }
            Verdict::Yes(effects) => {
                tally.yes += under_holds;
                if open {
                    return self.hold(steps, Chained { effects, shortfalls: Default::default() });
                }
                self.now.apply(&effects);
                self.read_again();
                self.admit(Admitted {
                    steps,
                    effects,
                    open,
                    number: self.admitted,
                    first_of_link: 0,
                    loans: Vec::new(),
                });
            }
        }
    }

    fn run_chained(&self, steps: &[Step]) -> Option<Chained> {
        self.credits.run(&*self.now.rules, &bundle(steps), self.now.ledger, &self.now)
    }

    fn hold(&mut self, steps: Vec<Step>, part: Chained) {
        let (_, keys) = self.parts.iter().find(|(part, _)| *part == steps).expect("it was foreseen");
        if self.copy.goes_as_planned(*keys) {
            self.copy.hold_planned(*keys);
        } else {
            self.copy.hold_chained(*keys, &part);
        }
        self.now.holds.hold(&part.held());
        let first_of_link = self.admitted - self.credits.parts();
        let loans = self.credits.lend(&part.shortfalls);
        self.credits.add(&part.effects);
        self.admit(Admitted {
            steps,
            effects: part.effects,
            open: true,
            number: self.admitted,
            first_of_link,
            loans,
        });
    }

    fn admit(&mut self, admitted: Admitted) {
        self.admitted += 1;
        self.chain.push(admitted);
        self.replay();
    }

    /// Whether the `lender` of `part` lands, if the open parts at `committed` do.
    fn lands(&self, part: &Admitted, lender: u32, committed: &[usize]) -> bool {
        let place = self.chain.iter().position(|it| it.number == part.first_of_link + lender as usize);
        place.is_some_and(|at| !self.chain[at].open || committed.contains(&at))
    }

    fn is_covered(&self, place: usize, committed: &[usize]) -> bool {
        self.chain[place].loans.iter().all(|loan| self.lands(&self.chain[place], loan.lender, committed))
    }

    fn all_held(&self) -> Vec<Effects> {
        let held = |it: &Admitted| Loan::held(&it.effects, &it.loans, |lender| self.lands(it, lender, &[]));
        self.chain.iter().filter(|it| it.open).map(held).collect()
    }

    fn settle(&mut self, place: usize, committed: bool) {
        self.all_held().iter().for_each(|held| self.now.holds.release(held));
        if committed && self.is_covered(place, &[]) {
            self.now.apply(&self.chain[place].effects);
            self.chain[place].open = false;
        } else {
            self.chain.remove(place);
        }
        self.all_held().iter().for_each(|held| self.now.holds.hold(held));
        self.read_again();
        self.replay();
    }

    fn replay(&mut self) {
        let open = self.open_places();
        let subset = |bits: usize| -> Vec<usize> {
            (0..open.len()).filter(|bit| bits & (1 << bit) != 0).map(|bit| open[bit]).collect()
        };
        let is_possible = |landing: &Vec<usize>| landing.iter().all(|&place| self.is_covered(place, landing));
        let ways = (0..1 << open.len()).map(subset).filter(is_possible);
        self.futures = ways.map(|committed| self.replay_with(&committed)).collect();
        self.keys.iter().for_each(|key| self.check_view(key));
        self.check_copy();
        assert!(!open.is_empty() || self.now.holds.keys_held() == 0, "a hold outlived its part");
    }

    fn check_copy(&self) {
        assert_eq!(self.copy.views().count(), self.keys.len());
        self.copy.views().for_each(|(key, view)| assert_eq!(*view, self.now.view(key)));
        for (count, (steps, keys)) in self.parts.iter().enumerate() {
            let on_copy = self.copy.run(&*self.now.rules, &bundle(steps), self.now.ledger, *keys);
            let writes = |(_, effect): &(Key, Effect)| matches!(effect, Effect::Write(_));
            let can_be_planned = matches!(&on_copy, Verdict::Yes(effects) if !effects.iter().any(writes));
            if self.copy.goes_as_planned(*keys) || count % 3 != 2 {
                assert_eq!(self.copy.goes_as_planned(*keys), can_be_planned, "{steps:?}");
            }
            assert_eq!(on_copy, self.now.run(steps), "the builder and the ledger agree on every part");
            let on_copy = self.copy.run_chained(&*self.now.rules, &bundle(steps), self.now.ledger, *keys);
            assert_eq!(on_copy, self.run_chained(steps));
        }
    }

    /// Runs the chain again with the open parts at `committed`, and compares with the recorded effects.
    fn replay_with(&self, committed: &[usize]) -> Books {
        let landing =
            self.chain.iter().enumerate().filter(|(place, it)| !it.open || committed.contains(place));
        let replayed = landing.fold(self.opening.clone(), |books, (_, it)| books.after(&it.steps));
        let mut settled = self.now.clone();
        // In reverse, as far as each part then still follows those that it comes after.
        let (chained, plain): (Vec<_>, Vec<_>) =
            committed.iter().partition(|&&at| !self.chain[at].loans.is_empty());
        plain
            .iter()
            .rev()
            .chain(&chained)
            .for_each(|&place: &usize| settled.apply(&self.chain[place].effects));
        assert_eq!((&replayed.counters, &replayed.cells), (&settled.counters, &settled.cells));
        replayed
    }

    /// A view spans exactly the values that the key may come to have. While a part is chained, it may span more.
    fn check_view(&self, key: &Key) {
        let is_exact = self.chain.iter().all(|it| !it.open || it.loans.is_empty());
        let view = self.now.view(key);
        let agreed = self.futures.iter().all(|future| future.view(key) == self.futures[0].view(key));
        match Marketplace::counter_of(key).filter(|counter| self.now.counter(counter).low == 0) {
            // A listing that may be empty is read together with its counter.
            Some(counter) => {
                assert!(agreed || !self.now.view(&counter).is_certain(), "{view:?}");
                let View::Cell(cell) = &view else { unreachable!() };
                let mut live = self.futures.iter().filter(|it| it.counter(&counter).low > 0);
                assert!(
                    cell.certain().is_none_or(|value| live.all(|it| it.cells.get(key) == Some(value))),
                    "{view:?}"
                );
            }
            None if is_exact => assert_eq!(view.is_certain(), agreed, "{view:?}"),
            None => assert!(agreed || !view.is_certain(), "{view:?}"),
        }
        if let View::Counter(range) = view {
            let values = || self.futures.iter().map(|future| future.counter(key).low);
            assert!(values().all(|value| (range.low..=range.high).contains(&value)));
            assert!(!is_exact || (values().min(), values().max()) == (Some(range.low), Some(range.high)));
        }
    }
}

/// Checks histories of parts that are each one or two of `action`.
fn check(opening: &Books, action: impl Strategy<Value = Vec<Step>> + 'static) {
    let part = vec(action, 1..=2).prop_map(joined).boxed();
    let next = prop_oneof![
        2 => part.clone().prop_map(Move::Single),
        4 => part.prop_map(Move::Part),
        1 => any::<(Index, bool)>().prop_map(|(which, committed)| Move::Settle { which, committed }),
    ];
    let tallies = RefCell::new(<[Tally; 2]>::default());
    let outcome = TestRunner::new(ProptestConfig::with_cases(768)).run(&vec(next, 1..60), |moves| {
        for (may_chain, tally) in [false, true].into_iter().zip(&mut *tallies.borrow_mut()) {
            let mut history = History::new(opening, &moves, may_chain);
            history.check_copy();
            moves.iter().for_each(|next| history.play(next.clone(), tally));
        }
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
    let [tally, with_chains] = tallies.into_inner();
    let rarest = tally.yes.min(tally.no).min(tally.depends).min(tally.settled_out_of_order);
    assert!(
        rarest >= 20 && with_chains.chained >= 10,
        "the histories are too tame: {tally:?}, {with_chains:?}"
    );
}

/// One bundle's steps, with each payment's number moved to where the payment now is.
pub(crate) fn joined(actions: Vec<Vec<Step>>) -> Vec<Step> {
    actions.into_iter().fold(Vec::new(), |mut steps, action| {
        let before = steps.len() as u8;
        let moved = |step: Step| Step { payment: if step.payment == 0 { 0 } else { before + 1 }, ..step };
        steps.extend(action.into_iter().map(moved));
        steps
    })
}

fn person() -> impl Strategy<Value = Address> {
    select(&[ALICE, BOB][..])
}

#[test]
fn money() {
    let on_points = |step| Step { ledger: POINTS, ..step };
    let amount = || select(&[1, 30, 60, 100, MAX_AMOUNT - 150][..]);
    let action = prop_oneof![
        4 => (person(), person(), amount()).prop_map(move |(from, to, sum)| vec![on_points(pay(from, to, sum))]),
        1 => (person(), amount()).prop_map(move |(to, sum)| vec![on_points(issue(ISSUER, to, sum))]),
        1 => (person(), 1..=2u64).prop_map(|(merchant, points)| vec![run_programme(merchant, points, 1)]),
        2 => (person(), person(), amount()).prop_map(|(from, to, sum)| vec![pay(from, to, sum), earn(from)]),
    ];
    check(&Books::open(POINTS, Money::Points), action);
}

#[test]
fn ticketing() {
    let [gig, opera, play] = ["gig", "opera", "play"].map(Name::new);
    let seats = || (select(vec![(gig, 0), (play, 0), (opera, 1), (opera, 2), (opera, 3)]), 1..=2u64);
    let action = prop_oneof![
        1 => (1..=3u64).prop_map(move |count| vec![create_event(SHOP, play, count, 1)]),
        4 => (person(), seats()).prop_map(|(buyer, ((event, seat), count))| {
            vec![pay(buyer, SHOP, count), at_seat(seat, buy(buyer, event, count))]
        }),
        4 => (person(), person(), seats())
            .prop_map(|(from, to, ((event, seat), count))| vec![at_seat(seat, give(from, to, event, count))]),
    ];
    let events = [create_event(SHOP, gig, 5, 1), create_numbered(SHOP, opera, 4, 1)];
    check(&Books::open(TICKETS, Ticketing).after(&events), action);
}

#[test]
fn marketplace() {
    const HAT: Name = Name::new("hat");
    const CAP: Name = Name::new("cap");
    let goods = || (person(), select(&[HAT, HAT, HAT, CAP][..]), 1..=2u64);
    let action = prop_oneof![
        1 => goods().prop_map(|(creator, item, count)| vec![create_item(creator, item, count)]),
        3 => (goods(), 1..=2u64).prop_map(|((seller, item, count), price)| vec![list(seller, item, count, price)]),
        2 => goods().prop_map(|(seller, item, count)| vec![delist(seller, item, count)]),
        4 => (goods(), person(), 1..=2u64).prop_map(|((seller, item, count), buyer, price)| {
            vec![pay(buyer, seller, count * price), buy_item(buyer, seller, item, count)]
        }),
    ];
    check(&Books::open(MARKET, Marketplace).after(&[create_item(BOB, HAT, 6), list(BOB, HAT, 3, 1)]), action);
}
