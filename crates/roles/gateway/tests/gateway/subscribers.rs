//! All subscribers to a chain ask for the same header or block at the same moment, and share one read of it.

use sb_client::{
    ApiError, Method,
    api::{EncodedBlock, GetEncodedBlock, GetHead, GetHeader, GetReceipt},
};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{GroupSignature, Hash, Header, SignedHeader};

use crate::stage::*;

const SEALED: u64 = 1_000;

fn stage_with_chain() -> Stage {
    let mut stage = Stage::new();
    stage.seal(MONEY, SEALED);
    stage.pass(200);
    stage
}

fn header(height: u64) -> SignedHeader {
    let header = Header {
        network: network(1).name,
        ledger: MONEY,
        height,
        slot: height,
        sealed_at_ms: 0,
        parent: Hash::default(),
        own: Hash::default(),
        links: Vec::new(),
        settled: Hash::default(),
        effects: Hash::default(),
    };
    SignedHeader { hash: header.hash(), header, signature: GroupSignature::default() }
}

fn header_response(height: u64) -> Response {
    Response::Header(Box::new(header(height)))
}

/// The most subscribers that a gateway takes, on 64 connections from each of 32 addresses, each make this call.
fn all_subscribers_call<M: Method + Clone>(stage: &mut Stage, call: &M) -> Vec<Ticket<M>> {
    let one_calls = |subscriber: u64| {
        stage.origin = client(10 + subscriber % 2_048, (subscriber % 32) as u8);
        stage.call(call.clone())
    };
    (0..16_384).map(one_calls).collect()
}

/// One client asks for more blocks than the leader is given at a time. Returns the reads that were sent.
fn fill_window(stage: &mut Stage, blocks: u64) -> Vec<Asked> {
    stage.origin = client(3, 100);
    for height in 1..=blocks {
        stage.call(GetEncodedBlock { ledger: MONEY, height });
    }
    stage.all_asked(MONEY)
}

#[test]
fn a_header_is_read_once_for_all_subscribers_and_leaves_room_for_a_receipt() {
    let mut stage = stage_with_chain();
    let calls = all_subscribers_call(&mut stage, &GetHeader { ledger: MONEY, height: SEALED });
    stage.origin = client(2, 1);
    let receipt = stage.call(GetReceipt { id: id_of(&payment(1)) });
    assert_eq!(stage.answer(&receipt), None, "it was turned away");

    let asked = stage.all_asked(MONEY);
    assert_eq!(asked.len(), 2);
    assert!(matches!(asked[1].request, Request::PartProof(_)));
    stage.respond(&asked[0], header_response(SEALED));
    assert!(calls.iter().all(|call| stage.answer(call) == Some(Ok(header(SEALED)))));
}

#[test]
fn so_is_a_block() {
    let mut stage = stage_with_chain();
    let calls = all_subscribers_call(&mut stage, &GetEncodedBlock { ledger: MONEY, height: SEALED });
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Block(vec![7].into()));
    assert!(calls.iter().all(|call| stage.answer(call) == Some(Ok(EncodedBlock(vec![7])))));
}

#[test]
fn new_subscribers_share_a_read_of_the_head_while_it_is_queued() {
    let mut stage = stage_with_chain();
    for height in 1..=Request::READ_WINDOW.div_ceil(Request::Header(None).read_cost(0)) as u64 {
        stage.call(GetHeader { ledger: MONEY, height });
    }
    let headers = stage.all_asked(MONEY);
    let calls = all_subscribers_call(&mut stage, &GetHead { ledger: MONEY });
    stage.respond(&headers[0], Response::Trouble(Trouble::Pruned));
    let asked = stage.asked(MONEY);
    stage.respond(&asked, header_response(SEALED));
    assert!(calls.iter().all(|call| stage.answer(call).unwrap().is_ok_and(|head| head.height == SEALED)));
}

#[test]
fn nobody_is_given_an_answer_that_may_have_been_out_of_date_when_they_asked() {
    let mut stage = stage_with_chain();
    let next = GetHeader { ledger: MONEY, height: SEALED + 1 };
    stage.call(GetHead { ledger: MONEY });
    stage.call(next.clone());
    let early = stage.all_asked(MONEY);

    stage.seal(MONEY, SEALED + 1);
    stage.pass(200);
    let (head, next) = (stage.call(GetHead { ledger: MONEY }), stage.call(next));
    stage.respond(&early[0], header_response(SEALED));
    stage.respond(&early[1], Response::Trouble(Trouble::NotFound));
    for asked in stage.all_asked(MONEY) {
        stage.respond(&asked, header_response(SEALED + 1));
    }
    assert_eq!(stage.answer(&head).unwrap().unwrap().height, SEALED + 1);
    assert_eq!(stage.answer(&next), Some(Ok(header(SEALED + 1))));
}

#[test]
fn a_shared_read_takes_the_earliest_turn_of_those_who_ask_for_it() {
    let mut stage = stage_with_chain();
    let blocks = fill_window(&mut stage, SEALED);
    let wanted = GetEncodedBlock { ledger: MONEY, height: SEALED };
    for origin in [client(2, 1), client(3, 100)] {
        stage.origin = origin;
        stage.call(wanted.clone());
    }
    blocks[..2].iter().for_each(|asked| stage.respond(asked, Response::Trouble(Trouble::Pruned)));
    let is_wanted = |asked: &Asked| matches!(asked.request, Request::Block(SEALED));
    assert!(stage.all_asked(MONEY).iter().any(is_wanted));
}

#[test]
fn a_shared_read_that_fails_does_so_for_all_and_the_next_is_made_afresh() {
    let mut stage = stage_with_chain();
    // The first 16 are sent, and the last is still queued when its time runs out.
    let heights = (1..=17).chain(1..=17);
    let calls: Vec<_> = heights.map(|height| stage.call(GetEncodedBlock { ledger: MONEY, height })).collect();
    stage.pass(2_100);
    assert!(calls.iter().all(|call| stage.answer(call) == Some(Err(ApiError::Unavailable))));

    stage.all_asked(MONEY);
    for height in [1, 17] {
        stage.call(GetEncodedBlock { ledger: MONEY, height });
        stage.asked(MONEY);
    }
}

#[test]
fn a_short_read_does_not_wait_for_long_ones() {
    let mut stage = stage_with_chain();
    fill_window(&mut stage, SEALED);
    stage.call(GetHead { ledger: MONEY });
    assert!(matches!(stage.asked(MONEY).request, Request::Header(None)));
}
