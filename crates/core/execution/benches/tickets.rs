//! What each ticketing step costs, with its keys, and how many bytes it writes: `cargo bench -p sb-execution`.

#![allow(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::print_stdout,
    reason = "it reads the clock, and prints"
)]

use std::{collections::BTreeMap, hint::black_box, time::Instant};

use bytes::Bytes;
use sb_execution::{CellView, Effect, Effects, Key, Range, Rules, State, Verdict, kinds::Ticketing, run};
use sb_protocol::{Address, Bundle, Name, Salt, Step};

const TICKETS: Name = Name::new("ticketing-0");
const MONEY: Name = Name::new("payments-0");
const SHOP: Address = Address([1; 20]);
const FAN: Address = Address([2; 20]);
const PRICE: u64 = 50;

#[derive(Default)]
struct Books {
    counters: BTreeMap<Key, u64>,
    cells: BTreeMap<Key, Bytes>,
}

impl State for Books {
    fn counter(&self, key: &Key) -> Range {
        let value = self.counters.get(key).copied().unwrap_or(0);
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        CellView { value: self.cells.get(key).cloned().unwrap_or_default(), ..CellView::default() }
    }
}

impl Books {
    fn effects(&self, bundle: &Bundle) -> Effects {
        match run(&Ticketing, bundle, TICKETS, self) {
            Verdict::Yes(effects) => effects,
            verdict => panic!("{verdict:?}"),
        }
    }

    fn land(&mut self, bundle: &Bundle) {
        for (key, effect) in self.effects(bundle) {
            match effect {
                Effect::Read => {}
                Effect::Write(value) => drop(self.cells.insert(key, value)),
                Effect::Add(change) => {
                    self.counters.insert(key, self.counter(&key).low.strict_add_signed(change));
                }
            }
        }
    }
}

/// A bundle with `action` on so many numbered `seats`, or with 0 on one counted seat.
fn bundle(action: &str, seats: u64) -> Bundle {
    let step = |from| Step { asset: Name::new("show"), ..Step::new(TICKETS, Name::new(action), from) };
    let on_seats = |from| Step { amount: seats.max(1), seat: (seats > 0).into(), ..step(from) };
    let pay = |from, to| Step::transfer(MONEY, from, to, seats.max(1) * PRICE);
    let steps = match action {
        "create-event" | "create-numbered-event" => {
            vec![Step { amount: 1000, price: PRICE, accepts: vec![MONEY], ..step(SHOP) }]
        }
        "record-prices" => vec![step(SHOP)],
        "buy-ticket" => vec![pay(FAN, SHOP), Step { payment: 1, ..on_seats(FAN) }],
        "refund-ticket" => vec![pay(SHOP, FAN), Step { to: FAN, payment: 1, ..on_seats(SHOP) }],
        "return-ticket" | "redeem-ticket" => vec![on_seats(FAN)],
        _ => vec![Step { to: FAN, ..on_seats(SHOP) }],
    };
    assert!(steps.last().is_some_and(|step| Ticketing.check(step).is_ok()));
    Bundle { network: Name::new("bench"), steps, expires_at: 600, salt: Salt::default() }
}

/// Times the last of `actions`, after the others have landed.
fn time(actions: &[&str], seats: u64) {
    let (mut books, (last, earlier)) = (Books::default(), actions.split_last().expect("there is one"));
    let create = if seats == 0 { "create-event" } else { "create-numbered-event" };
    [create].iter().chain(earlier).for_each(|action| books.land(&bundle(action, seats)));
    let (timed, runs) = (bundle(last, seats), 2000 / (1 + seats as u32));
    let once = |_| {
        let began = Instant::now();
        (0..runs).for_each(|_| drop(black_box(books.effects(black_box(&timed)))));
        began.elapsed() / runs
    };
    let least_ns = (0..100).map(once).min().unwrap_or_default().as_nanos();
    let length = |(_, effect): (Key, Effect)| if let Effect::Write(value) = effect { value.len() } else { 0 };
    let bytes: usize = books.effects(&timed).into_iter().map(length).sum();
    println!("{least_ns:>7} ns {bytes:>5} bytes in cells  {seats:>2} seats  {}", actions.join(", "));
}

fn main() {
    time(&["buy-ticket"], 0);
    let cases: [&[&str]; 7] = [
        &["buy-ticket"],
        &["record-prices", "buy-ticket"],
        &["reserve-seats"],
        &["reserve-seats", "release-seats"],
        &["record-prices", "buy-ticket", "refund-ticket"],
        &["buy-ticket", "return-ticket"],
        &["buy-ticket", "redeem-ticket"],
    ];
    cases.into_iter().for_each(|actions| [1, 64].into_iter().for_each(|seats| time(actions, seats)));
}
