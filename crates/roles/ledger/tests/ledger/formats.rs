//! What a switch of formats may change, and what it must leave as it was.

use std::sync::Arc;

use sb_execution::Rulebook;
use sb_protocol::{CheckedBundle, Departure, Name, Refusal, Status, Step, action, format::Format};

use crate::{cast::*, net::Net};

pub(crate) fn event_for_no_money(net: &mut Net, name: &str) -> CheckedBundle {
    let step = Step {
        asset: Name::new(name),
        amount: 5,
        price: 10,
        accepts: vec![Name::default()],
        ..Step::new(TICKETS, action::CREATE_EVENT, ISSUER.address())
    };
    net.sign(&ISSUER, vec![step])
}

fn refusal() -> Result<Status, Refusal> {
    Err(Refusal::InvalidStep { step: 1, detail: "`accepts` has an empty name".into() })
}

#[test]
fn a_seller_cannot_accept_an_empty_name() {
    let mut net = Net::start_in(11, network(), &Rulebook::standard());
    let event = event_for_no_money(&mut net, "new");
    assert_eq!(net.save(&event), refusal());
    net.next_block();
    assert_eq!(net.status(&event), Status::Unknown);
}

#[test]
fn a_single_from_before_a_stricter_rule_is_not_refused_when_it_is_sent_again() {
    let mut net = Net::start_in(Format::OLDEST_RUN, network(), &Rulebook::standard());
    let [old, new] = [1, 2].map(|amount| net.sign(&ALICE, pay(&ALICE, amount)));
    assert!(net.save(&old).is_ok());
    net.next_block();
    let applied = net.status(&old);
    assert!(matches!(applied, Status::Applied { .. }), "{applied:?}");

    Arc::make_mut(&mut net.network).departures.0.insert(CASH, Departure::Closed);
    net.restart_in(CASH, Format::newest().number);
    let refusal = Refusal::LedgerClosed { step: 1, ledger: CASH };
    assert_eq!((net.save(&old), net.save(&new)), (Ok(applied), Err(refusal)));
}
