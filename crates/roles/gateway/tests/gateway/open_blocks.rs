//! Questions about a block that is still open for rounds.

use sb_client::{
    ApiError,
    api::{EncodedBlock, GetEncodedBlock, GetHead, GetPlaceProof, GetReceipt, Head},
};
use sb_group::{Request, Response};
use sb_protocol::Network;

use crate::stage::*;

#[test]
fn a_call_for_the_open_block_is_asked_again_when_the_slot_ends() {
    let mut stage = Stage::new();
    let (call, asked) = (stage.call(GetEncodedBlock { ledger: MONEY, height: 1 }), stage.asked(MONEY));
    stage.respond(&asked, Response::Later { after_ms: 730 });
    stage.pass(729);
    assert!(stage.all_asked(MONEY).is_empty() && stage.answer(&call).is_none());
    stage.pass(1);
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Block(vec![7].into()));
    assert_eq!(stage.answer(&call), Some(Ok(EncodedBlock(vec![7]))));
}

#[test]
fn receipts_that_wait_for_the_slot_leave_the_window_to_other_reads() {
    let mut stage = Stage::new();
    (0..500).for_each(|salt| _ = stage.call(GetReceipt { id: id_of(&payment(salt)) }));
    let mut put_off = 0;
    while put_off < 500 {
        let asked = stage.all_asked(MONEY);
        assert!(!asked.is_empty(), "the window is full after {put_off}");
        put_off += asked.len();
        asked.iter().for_each(|it| stage.respond(it, Response::Later { after_ms: 900 }));
    }
    stage.call(GetHead { ledger: MONEY });
    assert!(matches!(stage.asked(MONEY).request, Request::Header(None)));
}

#[test]
fn a_leader_cannot_put_a_call_off_for_more_than_three_seconds() {
    let mut stage = Stage::new();
    let call = stage.call(GetReceipt { id: id_of(&purchase(1)) });
    for wait_ms in [1000, 1000, 1000, 0] {
        assert!(stage.answer(&call).is_none());
        let asked = stage.asked(BUILDER);
        stage.respond(&asked, Response::Later { after_ms: u64::MAX });
        stage.pass(wait_ms);
    }
    assert_eq!(stage.answer(&call), Some(Err(ApiError::InDoubt)));
}

/// An early single's block is sealed at the end of the next slot.
#[test]
fn a_call_waits_through_two_slots_however_long_they_are() {
    let mut stage = Stage::of(Network { slot_ms: 2500, ..network(1) });
    let call = stage.call(GetEncodedBlock { ledger: MONEY, height: 1 });
    for _ in 0..2 {
        let asked = stage.asked(MONEY);
        stage.respond(&asked, Response::Later { after_ms: 2500 });
        stage.pass(2499);
        assert!(stage.all_asked(MONEY).is_empty() && stage.answer(&call).is_none());
        stage.pass(1);
    }
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Block(vec![7].into()));
    assert_eq!(stage.answer(&call), Some(Ok(EncodedBlock(vec![7]))));
}

#[test]
fn the_head_names_an_open_block_beside_the_sealed_height() {
    let mut stage = Stage::new();
    let (call, asked) = (stage.call(GetHead { ledger: MONEY }), stage.asked(MONEY));
    stage.respond(&asked, Response::OpenBlock { height: 1, tip: None });
    assert_eq!(stage.answer(&call), Some(Ok(Head { height: 0, slot: 0, open: Some(1) })));
}

#[test]
fn only_a_single_has_a_proof_of_its_place() {
    let mut stage = Stage::new();
    let call = stage.call(GetPlaceProof { id: id_of(&purchase(1)) });
    assert!(matches!(stage.answer(&call), Some(Err(ApiError::InvalidRequest(_)))));
}
