//! The JSON that clients in other languages rely on.

use sb_client::{
    ApiError, Item, Report,
    api::{GetStatuses, MAX_ITEMS, WaitForOutcome},
};
use sb_protocol::{BundleId, Failure, Name, Reason, Status, WaitingFor, wire};
use serde_json::{from_str, from_value, json, to_value};

const ID: BundleId = BundleId([0xab; 32]);

#[test]
fn statuses_have_the_codes_of_eip_5792() {
    let ledger = Name::new("ticketing-0");
    let table = [
        (Status::Unknown, json!({ "id": ID, "status": 0 })),
        (Status::Never, json!({ "id": ID, "status": 0, "never": true })),
        (Status::Pruned, json!({ "id": ID, "status": 1 })),
        (Status::Pending(WaitingFor::Slot), json!({ "id": ID, "status": 100, "waitingFor": "slot" })),
        (
            Status::Pending(WaitingFor::Ledger(ledger)),
            json!({ "id": ID, "status": 100, "waitingFor": { "ledger": "ticketing-0" } }),
        ),
        (Status::Applied { at: 9 }, json!({ "id": ID, "status": 200, "height": 9 })),
        (
            Status::Failed(Failure::whole(Reason::Expired)),
            json!({ "id": ID, "status": 400, "reason": "expired" }),
        ),
        (
            Status::Failed(Failure::at(2, ledger, Reason::SoldOut)),
            json!({ "id": ID, "status": 400, "reason": "sold_out", "step": 2, "ledger": "ticketing-0" }),
        ),
    ];
    for (status, json) in table {
        assert_eq!(to_value(Report { id: ID, status }).unwrap(), json);
        assert_eq!(from_value::<Report>(json).unwrap(), Report { id: ID, status });
    }
}

#[test]
fn an_applied_bundle_names_its_link_where_a_single_names_its_block() {
    let report = Report { id: BundleId([0xff; 32]), status: Status::Applied { at: 9 } };
    let json = json!({ "id": report.id, "status": 200, "link": 9 });
    assert_eq!(to_value(report).unwrap(), json);
    assert_eq!(from_value::<Report>(json).unwrap(), report);
}

#[test]
fn errors_keep_their_codes_and_come_back_typed() {
    let codes: Vec<_> = ApiError::examples().iter().map(ApiError::code).collect();
    assert_eq!(codes, (1001..=1015).chain(2001..=2008).chain([-32602]).collect::<Vec<_>>());
    for error in ApiError::examples() {
        let json = to_value(Item::<BundleId>(Err(error.clone()))).unwrap();
        assert_eq!(json["error"]["code"], error.code());
        assert_eq!(from_value::<Item<BundleId>>(json).unwrap(), Item(Err(error)));
    }
    assert_eq!(to_value(Item(Ok(ID))).unwrap(), json!({ "result": ID }));
}

#[test]
fn parameters_go_by_name_or_by_position() {
    for json in [json!({ "id": ID }), json!([ID]), json!([ID, null])] {
        let call: WaitForOutcome = from_value(json).unwrap();
        assert_eq!((call.id, call.timeout_ms), (ID, None));
    }
    assert!(from_value::<WaitForOutcome>(json!({ "id": ID, "timeout": 5 })).is_err());
}

#[test]
fn an_overlong_array_is_kept_only_as_far_as_it_takes_to_refuse_it() {
    let call: GetStatuses = from_str(&json!([vec![ID; 3 * MAX_ITEMS]]).to_string()).unwrap();
    assert_eq!(call.ids.len(), MAX_ITEMS + 1);
}

#[test]
fn of_a_malformed_bundle_only_the_complaint_is_kept() {
    let long = json!({ "bundle": { "steps": [{ "accepts": vec!["a"; 100_000] }] } }).to_string();
    let kept: sb_client::Submission = from_str(&long).unwrap();
    assert!(to_value(&kept).unwrap().to_string().len() < 300);
    assert!(
        matches!(kept.parse(), Err(sb_protocol::Refusal::Malformed { detail }) if detail.contains("ledger"))
    );
}

#[test]
fn a_failure_with_a_reason_of_a_later_release_is_still_a_failure() {
    let json = json!({"id": ID, "status": 400, "reason": "not_invented_yet", "step": 2}).to_string();
    let Status::Failed(failure) = from_str::<Report>(&json).unwrap().status else { panic!("no failure") };
    assert_eq!((failure.reason.name(), failure.step), ("unrecognized", Some(2)));
    assert_eq!(from_str::<Failure>(&json).unwrap(), failure, "as a simulation gives it");
    assert!(wire::decode::<Failure>(&wire::encode(&failure)).is_err(), "no node takes it from another");
}
