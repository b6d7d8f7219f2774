//! What the rules turn down without any state.

use sb_execution::Rulebook;
use sb_protocol::{Address, LedgerInfo, Name, Network, PublicKey, Refusal, Step, action::kind};

use crate::steps::*;

const THING: Name = Name::new("thing");
const CONTRACTS: Name = Name::new("payments-evm");
const FOREIGN: Name = Name::new("parking-0");

fn check(step: Step) -> Result<(), Refusal> {
    let kinds = [
        (CASH, kind::PAYMENTS),
        (POINTS, kind::LOYALTY),
        (TICKETS, kind::TICKETING),
        (MARKET, kind::MARKETPLACE),
        (CONTRACTS, kind::EVM),
        (FOREIGN, Name::new("parking")),
    ];
    let ledger = |(name, kind)| LedgerInfo { name, kind, key: PublicKey::default(), members: vec![0] };
    let network = Network {
        name: NETWORK,
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: kinds.map(ledger).into(),
        builders: Vec::new(),
        gateways: Vec::new(),
        key_changes: Default::default(),
        departures: Default::default(),
    };
    Rulebook::standard().check(&network, &bundle(&[pay(ALICE, SHOP, 1), step]))
}

fn invalid(detail: impl Into<String>) -> Result<(), Refusal> {
    Err(Refusal::InvalidStep { step: 2, detail: detail.into() })
}

/// `step` with `field` set if it was not, and cleared if it was.
fn toggled(mut step: Step, field: &str) -> Step {
    fn toggle<T: Default + PartialEq>(field: &mut T, value: T) {
        *field = if *field == T::default() { value } else { T::default() };
    }
    match field {
        "to" => toggle(&mut step.to, Address([9; 20])),
        "asset" => toggle(&mut step.asset, THING),
        "amount" => toggle(&mut step.amount, 1),
        "price" => toggle(&mut step.price, 1),
        "seat" => toggle(&mut step.seat, 1),
        "payment" => toggle(&mut step.payment, 1),
        _ => toggle(&mut step.accepts, vec![CASH]),
    }
    step
}

#[test]
fn each_action_needs_its_own_fields_and_takes_no_other() {
    // The step, what it needs, and what it may have.
    let actions = [
        (pay(ALICE, BOB, 1), "to amount", ""),
        (issue(ISSUER, BOB, 1), "to amount", ""),
        (run_programme(SHOP, 1, 1), "amount price accepts", ""),
        (earn(ALICE), "payment", ""),
        (create_event(SHOP, THING, 1, 1), "asset amount price accepts", ""),
        (create_numbered(SHOP, THING, 1, 1), "asset amount price accepts", ""),
        (buy(ALICE, THING, 1), "asset amount payment", "seat"),
        (give(ALICE, BOB, THING, 1), "to asset amount", "seat"),
        (create_item(BOB, THING, 1), "asset amount", ""),
        (list(BOB, THING, 1, 1), "asset amount price accepts", ""),
        (delist(BOB, THING, 1), "asset amount", ""),
        (buy_item(ALICE, BOB, THING, 1), "to asset amount payment", ""),
    ];
    for (step, needed, optional) in actions {
        let action = step.action;
        assert_eq!(check(step.clone()), Ok(()), "{action}");
        for field in ["to", "asset", "amount", "price", "seat", "payment", "accepts"] {
            let expected = match needed.split(' ').any(|name| name == field) {
                true if field == "payment" => Err(Refusal::NoPayment { step: 2 }),
                true => invalid(format!("{action} needs `{field}`")),
                false if field == optional => Ok(()),
                false => invalid(format!("{action} takes no `{field}`")),
            };
            assert_eq!(check(toggled(step.clone(), field)), expected, "{action}, {field}");
        }
    }
}

#[test]
fn steps_that_can_never_run() {
    let on = |ledger, step| Step { ledger, ..step };
    let too_wide = || invalid("at most 64 numbered seats at once");
    let rows = [
        (on(TICKETS, pay(ALICE, BOB, 1)), invalid("there is no action transfer")),
        (on(MARKET, buy(ALICE, THING, 1)), invalid("there is no action buy-ticket")),
        (on(CASH, delist(BOB, THING, 1)), invalid("there is no action delist")),
        (on(FOREIGN, pay(ALICE, BOB, 1)), Err(Refusal::UnknownLedger { step: 2, ledger: FOREIGN })),
        (buy(ALICE, THING, 65), Ok(())),
        (at_seat(1, buy(ALICE, THING, 64)), Ok(())),
        (at_seat(1, buy(ALICE, THING, 65)), too_wide()),
        (at_seat(1, give(ALICE, BOB, THING, 65)), too_wide()),
    ];
    for (step, expected) in rows {
        assert_eq!(check(step.clone()), expected, "{step:?}");
    }
}

#[test]
fn only_a_call_on_an_evm_ledger_has_data() {
    let with_data = |step| Step { data: vec![1].into(), ..step };
    assert_eq!(check(Step { payment: 1, amount: 5, ..Step::call(CONTRACTS, ALICE, SHOP, vec![1]) }), Ok(()));
    assert_eq!(check(Step::call(CONTRACTS, ALICE, Address::default(), vec![1])), invalid("call needs `to`"));
    assert_eq!(
        check(with_data(Step::transfer(CONTRACTS, ALICE, BOB, 1))),
        invalid("transfer takes no `data`")
    );
    assert_eq!(
        check(with_data(pay(ALICE, BOB, 1))),
        invalid("only a reference or a step on an EVM ledger takes `data`")
    );
}

#[test]
fn a_step_that_the_last_release_took_is_not_refused_when_it_is_sent_again() {
    assert_eq!(check(Step { accepts: vec![Name::default()], ..create_event(SHOP, THING, 5, 10) }), Ok(()));
}
