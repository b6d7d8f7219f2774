//! A group is believed only about the bundles that it was sent, or is the home of.

use std::sync::Arc;

use sb_client::{
    ApiError, Report,
    api::{GetBlock, GetHead, GetReceipt, GetStatus, WaitForOutcome},
};
use sb_group::{Message, Request, Response};
use sb_protocol::{
    Block, Bundle, CommitProof, Hash, Header, LinkAt, Name, Network, PartProof, Proof, SignedBundle,
    SignedHeader, Step, wire,
};

use crate::stage::*;

fn gift(salt: u64) -> SignedBundle {
    let action = sb_protocol::action::GIVE_TICKET;
    signed(
        salt,
        vec![Step { to: ALICE, asset: Name::new("final"), amount: 1, ..Step::new(TICKETS, action, ALICE) }],
    )
}

fn made_up_header(height: u64) -> SignedHeader {
    let zero = Hash::default();
    let header = Header {
        network: MONEY,
        ledger: MONEY,
        height,
        slot: u64::MAX,
        sealed_at_ms: 0,
        parent: zero,
        own: zero,
        links: Vec::new(),
        settled: zero,
        effects: zero,
    };
    SignedHeader { header, hash: zero, signature: Default::default() }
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
        stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED); ids.len()]));
    }
    assert_eq!(stage.answer(&wait), None);
}

/// The second revision has added a builder group. The ledgers say that there is one, and the first group denies it.
#[test]
fn a_gateway_that_missed_a_new_builder_group_does_not_believe_an_old_one_about_its_bundles() {
    let (mut stage, revised) = (Stage::new(), network(2));
    let id = (0..).map(|salt| id_of(&purchase(salt))).find(|id| revised.home(id) != Some(BUILDER)).unwrap();
    [MONEY, TICKETS].into_iter().for_each(|ledger| stage.revise(ledger, 2));
    stage.pass(200);
    let status = stage.call(GetStatus { id });
    for asked in stage.all_asked(BUILDER) {
        stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    }
    assert!(matches!(stage.answer(&status), Some(Err(_))), "it has passed on the lie");
}

/// These `ledgers` show the gateway a second builder group. Returns a bundle that stays with the first, and one that does not.
fn show_second_builder_group(stage: &mut Stage, ledgers: &[Name]) -> [SignedBundle; 2] {
    let revised = Arc::new(Network { revision: 2, ..network(2) });
    ledgers.iter().for_each(|&ledger| stage.revise(ledger, 2));
    stage.pass(200);
    ledgers.iter().for_each(|&ledger| stage.say(ledger, &Message::Newer(Arc::new(revised.clone().into()))));
    let stays = |it: &SignedBundle| revised.home(&id_of(it)) == Some(BUILDER);
    [true, false].map(|wanted| (0..).map(purchase).find(|it| stays(it) == wanted).unwrap())
}

#[test]
fn an_old_builder_group_acknowledges_only_its_own_bundles_through_a_stale_gateway() {
    let mut stage = Stage::new();
    let [own, foreign] = show_second_builder_group(&mut stage, &[MONEY, TICKETS]);
    let (call, asked) = (stage.send([own.clone(), foreign], None), stage.asked(BUILDER));
    stage.judge(&asked, &Ok(APPLIED));
    let asked = stage.asked(BUILDER);
    stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.items(&call), [Ok(id_of(&own)), Err(ApiError::OutcomeUnknown)]);
}

#[test]
fn a_stale_gateway_believes_an_old_builder_groups_notice_only_about_its_own_bundles() {
    let mut stage = Stage::new();
    let ids = show_second_builder_group(&mut stage, &[MONEY, TICKETS]).map(|it| id_of(&it));
    let [own, foreign] = ids.map(|id| stage.call(WaitForOutcome { id, timeout_ms: None }));
    [MONEY, TICKETS].into_iter().for_each(|ledger| stage.kill_leader(ledger));
    stage.pass(1000);
    stage.notify(BUILDER, ids.map(|id| (id, APPLIED)).into());
    assert_eq!(stage.answer(&own), Some(Ok(Report { id: ids[0], status: APPLIED })));
    assert_eq!(stage.answer(&foreign), None);
}

#[test]
fn a_home_is_called_unknown_only_once_a_ledger_has_shown_another() {
    let (mut stage, revised) = (Stage::new(), network(2));
    let id = (0..).map(|salt| id_of(&purchase(salt))).find(|id| revised.home(id) != Some(BUILDER)).unwrap();
    let status = |stage: &mut Stage| {
        let (call, asked) = (stage.call(GetStatus { id }), stage.asked(BUILDER));
        stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
        stage.answer(&call)
    };
    [MONEY, TICKETS].into_iter().for_each(|ledger| stage.revise(ledger, 2));
    stage.pass(400);
    assert_eq!(status(&mut stage), Some(Err(ApiError::Unavailable)));

    show_second_builder_group(&mut stage, &[MONEY, TICKETS]);
    assert_eq!(status(&mut stage), Some(Err(ApiError::UnknownHome)));
}

#[test]
fn one_ledger_that_makes_up_a_builder_group_hides_no_status() {
    let mut stage = Stage::new();
    let id = id_of(&show_second_builder_group(&mut stage, &[TICKETS])[1]);
    let (status, asked) = (stage.call(GetStatus { id }), stage.asked(BUILDER));
    stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.answer(&status), Some(Ok(Report { id, status: APPLIED })));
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

#[test]
fn a_height_that_no_chain_has_is_not_passed_on() {
    let mut stage = Stage::new();
    let seal = made_up_header(u64::MAX);

    let (head, asked) = (stage.call(GetHead { ledger: MONEY }), stage.asked(MONEY));
    stage.respond(&asked, Response::Header(seal.clone().into()));
    assert_eq!(stage.answer(&head), Some(Err(ApiError::Unavailable)));

    let (block, asked) = (stage.call(GetBlock { ledger: MONEY, height: u64::MAX }), stage.asked(MONEY));
    let encoded = wire::encode(&Block { seal, own: Vec::new(), linked: Vec::new() });
    stage.respond(&asked, Response::Block(encoded.into()));
    assert_eq!(stage.answer(&block), Some(Err(ApiError::Unavailable)));
}

#[test]
fn a_builder_cannot_have_a_gateway_flood_a_ledger_for_one_receipt() {
    let mut stage = Stage::new();
    let (receipt, asked) = (stage.call(GetReceipt { id: id_of(&purchase(1)) }), stage.asked(BUILDER));
    let (link, proof) =
        (LinkAt { height: 1, slot: 1, group: BUILDER, number: 1 }, Proof::new([Hash::default()], 0));
    let commit = CommitProof { link, proof, void: Hash::default(), signature: Default::default() };
    stage.respond(&asked, Response::CommitProof((vec![MONEY; 5000], commit).into()));
    assert_eq!(stage.all_asked(MONEY).len(), 0);
    assert_eq!(stage.answer(&receipt), Some(Err(ApiError::Unavailable)));
}

#[test]
fn a_builder_and_a_ledger_cannot_stop_a_gateway_with_a_bundle_that_has_no_steps() {
    let (mut stage, empty) = (Stage::new(), Bundle { steps: Vec::new(), ..purchase(1).bundle });
    let id = empty.id(&network(1)).unwrap();
    let (receipt, asked) = (stage.call(GetReceipt { id }), stage.asked(BUILDER));
    stage.respond(&asked, Response::CommittedInLostLink);
    let proof = PartProof { block: made_up_header(1), proof: Proof::new([Hash::default()], 0) };
    for ledger in [MONEY, TICKETS] {
        let asked = stage.asked(ledger);
        stage.respond(&asked, Response::PartProof((empty.clone(), proof.clone()).into()));
    }
    assert_eq!(stage.answer(&receipt), Some(Err(ApiError::Unavailable)));
}

#[test]
fn a_message_that_would_swell_in_memory_is_not_decoded() {
    let (mut stage, id) = (Stage::new(), id_of(&payment(1)));
    let (status, asked) = (stage.call(GetStatus { id }), stage.asked(MONEY));
    stage.respond(&asked, Response::Staged(vec![false; 1 << 24]));
    stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    assert_eq!(stage.answer(&status), Some(Ok(Report { id, status: APPLIED })));
}

#[test]
fn a_group_that_acknowledges_and_never_decides_is_sent_only_so_much() {
    let (mut stage, mut salts) = (Stage::new(), 0..);
    let mut is_refused = |bundle: fn(u64) -> SignedBundle, home| {
        let call = stage.send(salts.by_ref().take(2000).map(bundle), None);
        loop {
            if let Some(items) = stage.answer(&call) {
                return items.unwrap().iter().all(|item| item.0.is_err());
            }
            stage.pass_batch_gap();
            stage.all_asked(home).iter().for_each(|asked| stage.judge(asked, &Ok(PENDING)));
        }
    };
    assert!((0..530).any(|_| is_refused(payment, MONEY)));
    assert!(!is_refused(gift, TICKETS));
}

#[test]
fn calls_go_to_the_replica_that_last_answered_for_the_session() {
    let mut stage = Stage::new();
    stage.move_session(MONEY);
    stage.send([payment(1)], None);
    stage.pass_batch_gap();
    assert_eq!(stage.all_asked(MONEY).len(), 1);
}
