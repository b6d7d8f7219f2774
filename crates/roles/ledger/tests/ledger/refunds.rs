//! What an organizer may refund without the holder.

use sb_protocol::action::{self, kind};
use sb_protocol::{Name, Step, Veto, Wallet};

use crate::{cast::*, net::Net};

const SHOW: Name = Name::new("show");

/// The vetoes on Bob's refund, on `refunded_on`, of a ticket that `holder` has bought in the first money that he accepts.
fn vetoes(mut net: Net, accepts: &[Name], holder: &Wallet, refunded_on: Name) -> Vec<(u32, Veto)> {
    let (organizer, to) = (BOB.address(), holder.address());
    let about = |action| Step { asset: SHOW, amount: 1, ..Step::new(TICKETS, action, organizer) };
    let grant = Step { to: organizer, ..Step::new(TICKETS, action::GRANT, ISSUER.address()) };
    let create = Step { price: 10, accepts: accepts.into(), ..about(action::CREATE_EVENT) };
    let buy = Step::buy_ticket(TICKETS, to, SHOW, 1, 1);
    for (signer, steps) in [
        (&*ISSUER, vec![Step { ledger: CASH, ..grant.clone() }, grant]),
        (&*BOB, [pay(&BOB, 1), vec![create]].concat()),
        (holder, vec![Step::transfer(accepts[0], to, organizer, 10), buy]),
    ] {
        let bundle = net.sign(signer, steps);
        net.land(&bundle);
    }
    let refund = Step { to, payment: 1, ..about(action::REFUND_TICKET) };
    let refund = net.sign(&BOB, vec![Step::transfer(refunded_on, organizer, to, 10), refund]);
    net.link(&[&refund]).vetoes(TICKETS).into()
}

#[test]
fn points_take_back_no_ticket_that_money_may_have_bought() {
    assert_eq!(vetoes(Net::start(), &[CASH, kind::LOYALTY], &ALICE, POINTS), [(0, Veto::Never)]);
    assert_eq!(vetoes(Net::start(), &[CASH], &ALICE, CASH), []);
    assert_eq!(vetoes(Net::start(), &[CASH, kind::LOYALTY], &BOB, POINTS), [], "the holder has signed");
    assert_eq!(vetoes(Net::start(), &[POINTS], &ALICE, POINTS), []);
}

fn with_points_as_money() -> Net {
    let mut network = network();
    network.ledgers.iter_mut().filter(|it| it.name == POINTS).for_each(|it| it.kind = kind::PAYMENTS);
    Net::start_on(network, &sb_execution::Rulebook::standard())
}

#[test]
fn another_money_takes_back_no_ticket_that_the_family_payments_may_have_bought() {
    assert_eq!(vetoes(with_points_as_money(), &[CASH, POINTS], &ALICE, POINTS), [(0, Veto::Never)]);
    assert_eq!(vetoes(with_points_as_money(), &[CASH, POINTS], &BOB, CASH), [], "the holder has signed");
    assert_eq!(
        vetoes(with_points_as_money(), &[POINTS, TICKETS], &ALICE, POINTS),
        [],
        "it is the only money"
    );
}

#[test]
fn a_refund_is_in_the_very_money_that_was_paid() {
    let vetoes = vetoes(with_points_as_money(), &[POINTS, CASH], &ALICE, CASH);
    assert_ne!(vetoes, [], "refunded in other money than was paid");
}

#[test]
fn two_names_with_one_first_word_are_two_monies() {
    let other = Name::new("payments-yen");
    assert!(CASH.is_in_family(kind::PAYMENTS));
    assert_eq!(vetoes(Net::start(), &[CASH, other], &ALICE, CASH), [(0, Veto::Never)]);
    assert_eq!(vetoes(Net::start(), &[CASH, other], &BOB, CASH), [], "the holder has signed");
    assert_eq!(vetoes(Net::start(), &[CASH, CASH], &ALICE, CASH), [], "it is the only money");
}

fn by_bob(action: Name) -> Step {
    Step { asset: SHOW, ..Step::new(TICKETS, action, BOB.address()) }
}

/// Bob's steps that create an event which records its prices.
fn recording_event() -> Vec<Step> {
    let create = Step { amount: 9, price: 10, accepts: vec![CASH], ..by_bob(action::CREATE_NUMBERED_EVENT) };
    vec![create, by_bob(action::RECORD_PRICES)]
}

fn where_bob_may_create() -> Net {
    let mut net = Net::start();
    let grant = Step { to: BOB.address(), ..Step::new(TICKETS, action::GRANT, ISSUER.address()) };
    let grants = net.sign(&ISSUER, vec![Step { ledger: CASH, ..grant.clone() }, grant]);
    net.land(&grants);
    net
}

/// Bob's steps that give `holder` seat 1 for nothing.
fn free_seat(holder: &Wallet) -> Vec<Step> {
    let sale = Step { to: holder.address(), seat: 1, amount: 1, ..by_bob(action::SELL_TICKET) };
    [pay(&BOB, 1), vec![sale]].concat()
}

/// Bob's steps that sell `holder` seat 2 for 1, which he pays himself, and refund the seats from `first` to that one for 1.
fn sale_and_refund(holder: &Wallet, first: u32) -> Vec<Step> {
    let (bob, to) = (BOB.address(), holder.address());
    vec![
        Step::transfer(CASH, bob, bob, 1),
        Step { to, seat: 2, amount: 1, price: 1, payment: 1, ..by_bob(action::SELL_TICKET) },
        Step::transfer(CASH, bob, to, 1),
        Step { to, seat: first, amount: (3 - first).into(), payment: 3, ..by_bob(action::REFUND_TICKET) },
    ]
}

fn with_recording_event() -> Net {
    let mut net = where_bob_may_create();
    let event = net.sign(&BOB, [pay(&BOB, 1), recording_event()].concat());
    net.land(&event);
    net
}

#[test]
fn a_paid_seat_takes_no_free_one_back_without_its_holder() {
    let vetoes = |holder: &Wallet, first| -> Vec<_> {
        let mut net = with_recording_event();
        let gift = net.sign(&BOB, free_seat(holder));
        net.land(&gift);
        let refund = net.sign(&BOB, sale_and_refund(holder, first));
        net.link(&[&refund]).vetoes(TICKETS).into()
    };
    assert_eq!(vetoes(&ALICE, 1), [(0, Veto::Never)]);
    assert_eq!(vetoes(&ALICE, 2), [], "only the paid seat");
    assert_eq!(vetoes(&BOB, 1), [], "the holder has signed");
}

#[test]
fn a_refund_goes_by_the_event_that_its_own_part_creates() {
    let vetoes = |accepts: &[Name]| -> Vec<_> {
        let (mut net, mut event) = (where_bob_may_create(), recording_event());
        event[0].accepts = accepts.into();
        let mut steps = sale_and_refund(&ALICE, 2);
        steps.splice(1..1, event);
        steps[5].payment = 5;
        let bundle = net.sign(&BOB, steps);
        net.link(&[&bundle]).vetoes(TICKETS).into()
    };
    assert_eq!(vetoes(&[CASH]), []);
    assert_eq!(vetoes(&[CASH, kind::LOYALTY]), [(0, Veto::Never)]);
}
