//! What a switch of formats may change, and what it must leave as it was.

use sb_execution::Rulebook;
use sb_protocol::{CheckedBundle, Name, Refusal, Status, Step, action};

use crate::{cast::*, net::Net};

fn event_for_no_money(net: &mut Net, name: &str) -> CheckedBundle {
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
fn a_single_from_before_a_stricter_rule_is_replayed_and_is_not_refused_when_it_is_sent_again() {
    let mut net = Net::start_in(10, network(), &Rulebook::standard());
    let old = event_for_no_money(&mut net, "old");
    assert!(net.save(&old).is_ok());
    net.next_block();
    let applied = net.status(&old);
    assert!(matches!(applied, Status::Applied { .. }), "{applied:?}");

    net.restart_in(TICKETS, 11);
    let new = event_for_no_money(&mut net, "new");
    assert_eq!((net.save(&old), net.save(&new)), (Ok(applied), refusal()));
}
