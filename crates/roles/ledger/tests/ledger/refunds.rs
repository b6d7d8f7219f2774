//! In which money an organizer may refund.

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
