//! A signer's reference lands once while the ledger remembers it.

use sb_execution::References;
use sb_protocol::{CheckedBundle, Decision::*, Reason, Status, Step, Veto, Wallet, action::SET_CAP};

use crate::{cast::*, net::Net};

fn order(net: &mut Net, signer: &Wallet, reference: &str, steps: Vec<Step>) -> CheckedBundle {
    let plain = net.sign(signer, steps).bundle;
    net.sign(signer, plain.with_reference(&reference.parse().unwrap(), &network()).unwrap().steps)
}

/// Why a payment with this reference fails, if it does.
fn failure(net: &mut Net, payer: &Wallet, reference: &str, amount: u64) -> Option<Reason> {
    let single = order(net, payer, reference, pay(payer, amount));
    net.save(&single).unwrap();
    net.next_slot();
    match net.status(&single) {
        Status::Applied { .. } => None,
        Status::Failed(failure) => Some(failure.reason),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_a_payment_that_lands_uses_a_reference_up_and_only_for_its_signer() {
    let mut net = Net::start();
    assert_eq!(failure(&mut net, &BOB, "17", 1), None);
    assert_eq!(failure(&mut net, &ALICE, "17", 101), Some(Reason::InsufficientFunds));
    assert_eq!(failure(&mut net, &ALICE, "17", 60), None);
    net.restart(CASH);
    assert_eq!(failure(&mut net, &ALICE, "17", 60), Some(Reason::ReferenceUsed));
    assert_eq!(failure(&mut net, &ALICE, "18", 40), None);
}

#[test]
fn an_open_part_holds_its_reference() {
    for (decision, afterwards) in [(Committed, Some(Reason::ReferenceUsed)), (Void, None)] {
        let mut net = Net::start();
        let [first, second] = [1, 2].map(|seats| order(&mut net, &ALICE, "17", checkout(&ALICE, seats)));
        let link = net.link(&[&first, &second]);
        assert_eq!(link.vetoes(CASH), [(1, Veto::NotNow)]);
        net.restart(CASH);
        assert_eq!(failure(&mut net, &ALICE, "17", 1), Some(Reason::Held));
        assert_eq!(failure(&mut net, &ALICE, "18", 1), None);
        net.decide(&link, &[decision, Void]);
        assert_eq!(failure(&mut net, &ALICE, "17", 1), afterwards);
    }
}

#[test]
fn references_have_as_much_room_as_the_state_and_take_none_of_that() {
    let mut net = Net::start();
    assert_eq!(failure(&mut net, &ALICE, "0", 1), None);
    let full_bytes = net.chain(CASH).usage().bytes;
    let cap =
        net.sign(&ISSUER, vec![Step { amount: full_bytes, ..Step::new(CASH, SET_CAP, ISSUER.address()) }]);
    net.save(&cap).unwrap();
    for number in 1..full_bytes / References::BYTES_EACH {
        assert_eq!(failure(&mut net, &ALICE, &number.to_string(), 1), None);
    }
    assert_eq!(failure(&mut net, &ALICE, "more", 1), Some(Reason::TooManyReferences));
    assert_eq!(failure(&mut net, &ALICE, "0", 1), Some(Reason::ReferenceUsed));
    assert_eq!(net.chain(CASH).usage().bytes, full_bytes);
}
