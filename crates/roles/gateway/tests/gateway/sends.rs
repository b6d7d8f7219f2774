use sb_client::{
    ApiError, Submission,
    api::{MAX_ITEMS, SendBundle, SendBundles},
};
use sb_group::{Response, Trouble};
use sb_protocol::{Name, Refusal, SignedBundle};

use crate::stage::*;

#[test]
fn each_bundle_of_an_array_goes_to_its_home_and_gets_its_own_answer() {
    let mut stage = Stage::new();
    let malformed = Submission::Json(serde_json::from_str(r#"{"bundle": 3}"#).unwrap());
    let call = stage
        .call(SendBundles { bundles: vec![purchase(1).into(), malformed, payment(2).into()], notify: None });
    let (at_builder, at_ledger) = (stage.asked(BUILDER), stage.asked(MONEY));
    assert_eq!((at_builder.bundles(), at_ledger.bundles()), (&[purchase(1)][..], &[payment(2)][..]));

    stage.judge(&at_ledger, &Err(Refusal::BadSignature));
    assert!(stage.answer(&call).is_none(), "nothing is acknowledged before its home has it");
    stage.judge(&at_builder, &Ok(PENDING));
    let items = stage.items(&call);
    assert_eq!(items[0], Ok(id_of(&purchase(1))));
    assert!(matches!(items[1], Err(ApiError::Refused(Refusal::Malformed { .. }))));
    assert_eq!(items[2], Err(Refusal::BadSignature.into()));
}

#[test]
fn what_needs_no_leader_to_tell_is_refused_without_one() {
    let spoilt = |spoil: fn(&mut SignedBundle)| {
        let mut signed = purchase(1);
        spoil(&mut signed);
        signed
    };
    let ledger = Name::new("elsewhere");
    let table = [
        (spoilt(|it| it.bundle.network = Name::new("other")), Refusal::WrongNetwork),
        (
            spoilt(|it| it.bundle.steps[1].ledger = Name::new("elsewhere")),
            Refusal::UnknownLedger { step: 2, ledger },
        ),
        (spoilt(|it| it.bundle.steps[1].payment = 0), Refusal::NoPayment { step: 2 }),
        (spoilt(|it| it.bundle.steps[0].amount = u64::MAX), Refusal::AmountOverflow { step: 1 }),
        (spoilt(|it| it.signatures.clear()), Refusal::BadSignature),
    ];
    let mut stage = Stage::new();
    for (signed, refusal) in table {
        let call = stage.call(SendBundle { bundle: signed.into() });
        assert_eq!(stage.answer(&call), Some(Err(refusal.into())));
    }
    let call = stage.send((0..=MAX_ITEMS as u64).map(purchase), None);
    assert!(matches!(stage.answer(&call), Some(Err(ApiError::OverLimit(_)))));
    assert!(stage.all_asked(BUILDER).is_empty());
}

#[test]
fn with_several_builder_groups_a_bundle_goes_to_the_home_of_its_id() {
    let network = network(3);
    let mut stage = Stage::of(network.clone());
    stage.send((0..30).map(purchase), None);
    for group in &network.builders {
        let asked = stage.asked(group.name);
        assert!(asked.bundles().iter().all(|signed| network.home(&id_of(signed)) == Some(group.name)));
    }
}

#[test]
fn the_first_bundle_goes_at_once_and_those_close_behind_it_go_together() {
    let mut stage = Stage::new();
    for salt in 0..3 {
        stage.send([payment(salt)], None);
    }
    assert_eq!(stage.asked(MONEY).bundles(), [payment(0)]);
    stage.pass_batch_gap();
    assert_eq!(stage.asked(MONEY).bundles(), [payment(1), payment(2)]);
}

#[test]
fn no_bundle_waits_past_the_start_of_a_slot_for_others_to_join_it() {
    let mut stage = Stage::new();
    stage.pass(895);
    for salt in 0..2 {
        stage.send([payment(salt)], None);
    }
    stage.pass(2);
    assert_eq!(stage.all_asked(MONEY).len(), 2);
}

#[test]
fn a_backlog_goes_to_a_new_leader_at_once_and_in_few_messages() {
    let mut stage = Stage::new();
    stage.kill_leader(MONEY);
    stage.pass(400);
    for salt in 0..1000 {
        stage.send([payment(salt)], None);
        stage.pass(1);
    }
    stage.elect(MONEY);
    stage.pass(50);
    let asked = stage.all_asked(MONEY);
    assert!(asked.len() <= 22);
    assert!(asked.iter().flat_map(Asked::bundles).cloned().eq((0..1000).map(payment)));
}

#[test]
fn a_refusal_of_the_moment_is_not_passed_on_if_an_earlier_attempt_may_have_been_saved() {
    let table = [
        (Refusal::Expired, ApiError::OutcomeUnknown),
        (Refusal::Overloaded { retry_after_ms: 9 }, ApiError::OutcomeUnknown),
        (Refusal::BadSignature, Refusal::BadSignature.into()),
    ];
    for (refusal, heard) in table {
        let mut stage = Stage::new();
        let call = stage.send([payment(1)], None);
        stage.elect(MONEY);
        stage.pass(400);
        let again = stage.asked(MONEY);
        stage.judge(&again, &Err(refusal.clone()));
        assert_eq!(stage.items(&call), [Err(heard)]);

        let call = stage.send([payment(2)], None);
        let first = stage.asked(MONEY);
        stage.judge(&first, &Err(refusal.clone()));
        assert_eq!(stage.items(&call), [Err(refusal.into())]);
    }
}

#[test]
fn only_a_bundle_that_never_left_is_unavailable() {
    let mut stage = Stage::new();
    let troubled = stage.send([payment(0)], None);
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Trouble(Trouble::Unavailable));
    assert_eq!(stage.items(&troubled), [Err(ApiError::OutcomeUnknown)]);

    stage.kill_leader(MONEY);
    let sent = stage.send([payment(1)], None);
    stage.pass(500);
    let unsent = stage.send([payment(2)], None);
    stage.pass(1400);
    assert!(stage.answer(&sent).is_none());
    stage.pass(700);
    assert_eq!(stage.items(&sent), [Err(ApiError::OutcomeUnknown)]);
    assert_eq!(stage.items(&unsent), [Err(ApiError::Unavailable)]);

    stage.elect(MONEY);
    stage.pass(100);
    assert!(stage.all_asked(MONEY).is_empty(), "what was called unavailable must never go out");
}

#[test]
fn a_group_that_stays_down_does_not_hold_up_an_array_for_long() {
    let mut stage = Stage::new();
    stage.kill_leader(BUILDER);
    stage.pass(2100);
    let call = stage.send([payment(1), purchase(2)], None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    stage.pass(300);
    assert_eq!(stage.items(&call), [Ok(id_of(&payment(1))), Err(ApiError::Unavailable)]);
}

#[test]
fn a_full_group_refuses_its_heaviest_sender_first_and_leaves_other_groups_alone() {
    let mut stage = Stage::new();
    stage.kill_leader(BUILDER);
    let calls: Vec<_> = (0..70).map(|_| stage.send((0..2000).map(purchase), None)).collect();
    let refused = stage.items(&calls[69]);
    assert!(refused.iter().all(|item| matches!(item, Err(ApiError::Refused(Refusal::Overloaded { .. })))));

    stage.send([payment(1)], None);
    assert_eq!(stage.asked(MONEY).bundles(), [payment(1)]);
    stage.origin = client(2, 1);
    let light = stage.send([purchase(9999)], None);
    stage.elect(BUILDER);
    stage.pass(400);
    let asked = stage.all_asked(BUILDER);
    let own = asked.iter().find(|asked| asked.bundles() == [purchase(9999)]).unwrap();
    stage.judge(own, &Ok(PENDING));
    assert_eq!(stage.items(&light), [Ok(id_of(&purchase(9999)))]);
}
