//! A group is believed only about the bundles that it was sent, or is the home of.

use sb_client::{ApiError, api::WaitForOutcome};
use sb_protocol::{Name, SignedBundle, Step};
use sb_service::{Request, Response};

use crate::stage::*;

fn gift(salt: u64) -> SignedBundle {
    let action = sb_protocol::action::GIVE_TICKET;
    signed(
        salt,
        vec![Step { to: ALICE, asset: Name::new("final"), amount: 1, ..Step::new(TICKETS, action, ALICE) }],
    )
}

#[test]
fn a_ledger_cannot_make_a_gateway_report_on_another_ledgers_single() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let wait = stage.call(WaitForOutcome { id, timeout_ms: None });
    stage.send([gift(2)], None);
    let asked = stage.asked(TICKETS);
    stage.respond(&asked, Response::Saved(vec![Ok((id, PENDING))]));
    stage.lose_notice(TICKETS);
    stage.pass(400);
    for asked in stage.all_asked(TICKETS) {
        let Request::Status { ids, .. } = &asked.request else { panic!("{:?}", asked.request) };
        stage.respond(&asked, Response::Statuses(vec![APPLIED; ids.len()]));
    }
    assert_eq!(stage.answer(&wait), None);
}

#[test]
fn a_bundle_is_never_acknowledged_under_the_id_of_another() {
    for (home, bundle) in [(MONEY, payment as fn(u64) -> SignedBundle), (BUILDER, purchase)] {
        let mut stage = Stage::new();
        stage.open_feed(5);
        let call = stage.send([bundle(1)], Some(5));
        let asked = stage.asked(home);
        stage.respond(&asked, Response::Saved(vec![Ok((id_of(&bundle(2)), APPLIED))]));
        assert_eq!(stage.items(&call), [Err(ApiError::OutcomeUnknown)]);
        assert_eq!(stage.told(), []);
    }
}
