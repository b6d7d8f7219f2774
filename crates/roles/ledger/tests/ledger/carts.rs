//! Carts that end while a round is undecided.

use sb_execution::{
    View,
    kinds::{Seat, Standing, Ticketing},
};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{CheckedBundle, Decision::Committed, Name, Reason, Status, Step, Wallet, action, wire};

use crate::{cast::*, link::Link, net::Net, rounds};

const OPERA: Name = Name::new("opera");

/// The issuer's step about the opera's first seat.
fn first_seat(action: Name, to: &Wallet) -> Step {
    Step {
        asset: OPERA,
        to: to.address(),
        seat: 1,
        amount: 1,
        ..Step::new(TICKETS, action, ISSUER.address())
    }
}

fn save(net: &mut Net, wallet: &Wallet, life_s: u32, step: Step) -> CheckedBundle {
    let single = net.sign_for(BUILDER.group, life_s, wallet, vec![step]);
    net.save(&single).unwrap();
    single
}

/// At the start of a slot, the opera is on sale. Alice's cart has its first seat for `cart_s` more seconds, if any.
fn opera(cart_s: Option<u32>) -> Net {
    let mut net = rounds::start();
    let create = Step::new(TICKETS, action::CREATE_NUMBERED_EVENT, ISSUER.address());
    save(&mut net, &ISSUER, 20, Step { asset: OPERA, amount: 9, price: 5, accepts: vec![CASH], ..create });
    net.next_slot();
    if let Some(cart_s) = cart_s {
        save(&mut net, &ISSUER, cart_s + 2, first_seat(action::RESERVE_SEATS, &ALICE));
    }
    net.wait_ms(2000);
    net
}

/// Leaves a round undecided that gives Alice's cart an end in two seconds, and waits until after that.
fn outlast_an_open_cart(net: &mut Net) -> Link {
    let issue = Step { to: SHOP, amount: 1, ..Step::new(CASH, action::ISSUE, ISSUER.address()) };
    let cart =
        net.sign_for(BUILDER.group, 2, &ISSUER, vec![issue, first_seat(action::RESERVE_SEATS, &ALICE)]);
    let round = net.round(0, &[&cart]);
    assert_eq!(round.vetoes(TICKETS), []);
    net.wait_ms(4000);
    round
}

fn look(patient: bool) -> Request {
    Request::Look { keys: vec![Ticketing::seat(OPERA, 1)], patient }
}

fn seat_in(answer: &Response) -> Seat {
    let Response::Seen { views, .. } = answer else { panic!("{answer:?}") };
    let [View::Cell(cell)] = &views[..] else { panic!("{views:?}") };
    wire::decode(&cell.value).unwrap()
}

#[test]
fn a_seat_is_sold_once_an_undecided_cart_has_ended_and_stays_sold() {
    let mut net = opera(None);
    let round = outlast_an_open_cart(&mut net);
    let sale = save(&mut net, &ISSUER, 20, first_seat(action::SELL_TICKET, &BOB));
    net.wait_ms(3000);
    assert!(matches!(net.status(&sale), Status::Applied { .. }), "{:?}", net.status(&sale));
    net.decide(&round, &[Committed]);
    assert_eq!(seat_in(&net.ask(gateway(), TICKETS, look(true))).owner(), Some(BOB.address()));
}

#[test]
fn a_seat_whose_cart_an_undecided_round_may_have_ended_is_held_and_not_taken() {
    let mut net = opera(Some(60));
    outlast_an_open_cart(&mut net);
    let sale = save(&mut net, &ISSUER, 20, first_seat(action::SELL_TICKET, &BOB));
    net.wait_ms(3000);
    assert_eq!(net.failure(&sale), Some(Reason::Held));
}

#[test]
fn a_cart_that_a_cut_under_way_has_ended_is_not_free_at_the_block_before() {
    let mut net = opera(Some(1));
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let round = net.round(0, &[&sale]);
    let gift = Step::new(TICKETS, action::GIVE_TICKET, ALICE.address());
    save(&mut net, &ALICE, 20, Step { asset: GIG, to: BOB.address(), amount: 1, ..gift });
    assert!(matches!(seat_in(&net.ask(gateway(), TICKETS, look(false))).standing, Standing::Reserved { .. }));
    net.next_slot();
    assert!(net.chain(TICKETS).is_own_open());

    let answer = net.ask(gateway(), TICKETS, look(false));
    assert!(matches!(answer, Response::Trouble(Trouble::InDoubt)), "{answer:?}");
    let asked = net.send(gateway(), TICKETS, look(true));
    net.decide(&round, &[Committed]);
    let answer = net.await_answer(asked);
    assert!(matches!(seat_in(&answer).standing, Standing::Lapsed { ended_s: Some(_) }));
    assert!(matches!(answer, Response::Seen { as_of, .. } if as_of.height == round.at(TICKETS).height + 1));
}
