use sb_client::{
    Submission,
    api::{GetBalance, GetStatus, SendBundles},
};
use sb_protocol::{Bundle, Failure, MAX_AMOUNT, MAX_STEPS, Name, Reason, Status};
use serde_json::{Value, json, value::to_raw_value};

use crate::network::*;

fn spoilt(spoil: impl FnOnce(&mut Bundle)) -> Value {
    let mut bundle = purchase(&alice(), 1);
    spoil(&mut bundle);
    json!(alice().sign(bundle))
}

/// Changes the JSON after it was signed.
fn altered(pointer: &str, value: Value) -> Value {
    let mut json = spoilt(|_| {});
    *json.pointer_mut(pointer).unwrap() = value;
    json
}

fn refusals() -> Vec<(&'static str, Value, i32)> {
    let mut unknown_field = spoilt(|_| {});
    unknown_field["bundle"]["nonce"] = 1.into();
    vec![
        ("not an object", json!("0x00"), 1001),
        ("an unknown field", unknown_field, 1001),
        ("no step", altered("/bundle/steps", json!([])), 1001),
        ("a negative amount", altered("/bundle/steps/0/amount", json!(-1)), 1001),
        ("an amount past 64 bits", altered("/bundle/steps/0/amount", json!(1e30)), 1001),
        ("a name with capitals", altered("/bundle/steps/0/ledger", json!("Payments-0")), 1001),
        (
            "a mistyped address",
            altered("/bundle/steps/0/to", json!("0x5aAeb6503F3E94C9b9A09f33669435E7Ef1BeAed")),
            1001,
        ),
        ("a short signature", altered("/signatures/0", json!("0x1234")), 1001),
        ("too many steps", spoilt(|it| it.steps = vec![it.steps[0].clone(); MAX_STEPS + 1]), 1002),
        ("another network", spoilt(|it| it.network = Name::new("other")), 1003),
        ("an unknown ledger", spoilt(|it| it.steps[1].ledger = Name::new("ticketing-9")), 1004),
        ("a builder as a ledger", spoilt(|it| it.steps[1].ledger = Name::new("builder-0")), 1004),
        ("an unknown action", spoilt(|it| it.steps[1].action = Name::new("steal")), 1005),
        ("nothing to transfer", spoilt(|it| it.steps[0].amount = 0), 1005),
        ("too large an amount", spoilt(|it| it.steps[0].amount = MAX_AMOUNT + 1), 1006),
        (
            "too large a product",
            spoilt(|it| (it.steps[1].amount, it.steps[1].price) = (1 << 40, 1 << 40)),
            1006,
        ),
        ("no payment", spoilt(|it| it.steps[1].payment = 0), 1007),
        ("a payment that is no step", spoilt(|it| it.steps[1].payment = 9), 1007),
        ("a purchase that pays for itself", spoilt(|it| it.steps[1].payment = 2), 1007),
        ("a reused payment", spoilt(|it| it.steps.push(it.steps[1].clone())), 1008),
        ("no signature", altered("/signatures", json!([])), 1009),
        ("another's signature", json!(bob().sign(purchase(&alice(), 1))), 1009),
        ("another's signature on a single", json!(bob().sign(payment(&alice(), 1))), 1009),
        ("a signature of zeros", altered("/signatures/0", json!(format!("0x{}", "00".repeat(65)))), 1009),
        ("a change after signing", altered("/bundle/steps/1/seat", json!(2)), 1009),
        ("expired", spoilt(|it| it.expires_at -= 1_000), 1010),
        ("an expired single", spoilt(|it| (it.expires_at, it.steps) = (0, it.steps[..1].to_vec())), 1010),
        ("too long a life", spoilt(|it| it.expires_at += 1_000), 1011),
    ]
}

#[tokio::test]
async fn each_bad_bundle_gets_its_code_and_costs_its_neighbours_nothing() {
    let running = Running::start(1).await;
    let (table, good) = (refusals(), alice().sign(payment(&alice(), 7)));
    let mut bundles: Vec<_> =
        table.iter().map(|(_, json, _)| Submission::Json(to_raw_value(json).unwrap())).collect();
    bundles.push(good.clone().into());

    let items = running.client.call(SendBundles { bundles, notify: None }).await.unwrap();
    for ((what, json, code), item) in table.iter().zip(&items) {
        assert_eq!(item.0.as_ref().map_err(|error| error.code()), Err(*code), "{what}");
        let bundle = serde_json::from_value::<Bundle>(json["bundle"].clone()).ok();
        if let Some(id) = bundle.and_then(|bundle| bundle.id(running.local.network())) {
            assert_eq!(
                running.client.call(GetStatus { id }).await.unwrap().status,
                Status::Unknown,
                "{what}"
            );
        }
    }
    assert_eq!(items[table.len()].0.clone().ok(), good.bundle.id(running.local.network()));
    running.land(good).await;
    let balance = running.client.call(GetBalance { ledger: MONEY, account: alice().address() }).await;
    assert_eq!(balance.unwrap().value, BALANCE - 7);
    assert_eq!(running.local.crashed(), []);
}

#[tokio::test]
async fn what_needs_state_to_tell_is_saved_and_then_fails_at_its_step() {
    let running = Running::start(1).await;
    let mut underpaid = purchase(&alice(), 1);
    underpaid.steps[0].amount -= 1;
    let table = [
        (underpaid, Failure::at(2, TICKETS, Reason::WrongAmount)),
        (purchase(&alice(), 6), Failure::at(2, TICKETS, Reason::NoSuchSeat)),
        (payment(&alice(), BALANCE + 1), Failure::at(1, MONEY, Reason::InsufficientFunds)),
    ];
    for (bundle, failure) in table {
        let report = running.client.send_and_wait(alice().sign(bundle)).await.unwrap();
        assert_eq!(report.status, Status::Failed(failure));
    }
    let balance = running.client.call(GetBalance { ledger: MONEY, account: alice().address() }).await;
    assert_eq!(balance.unwrap().value, BALANCE);
}
