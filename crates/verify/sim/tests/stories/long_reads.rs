//! Reads whose answers fill the link to their gateway.

use sb_client::api::{GetBlock, SendAndWait};
use sb_group::Message;
use sb_protocol::{NodeId, Status};
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis, narrow_links::narrow_link};

const GATEWAY: NodeId = NodeId::gateway(0);

/// Also returns the calls for its long blocks.
fn with_long_blocks(count: usize) -> (Story, Vec<GetBlock>) {
    let (mut story, payer) =
        (Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1 << 20)), Story::user(1));
    let fill = |_| {
        story.wait_until_slot_age(300);
        let singles = Vec::from_iter((0..2000).map(|_| story.sign_payment(&payer, 60, &[CASH])));
        let id = story.send_all(&singles)[0];
        story.wait_ms(1500);
        let Status::Applied { at: height } = story.status(id) else { panic!("it has not landed") };
        GetBlock { ledger: CASH, height }
    };
    let calls = (0..count).map(fill).collect();
    (story, calls)
}

#[test]
fn long_answers_on_a_narrow_link_all_come_and_neither_delay_a_single_nor_depose_the_leader() {
    let (mut story, calls) = with_long_blocks(16);
    let leader = story.leader(CASH);
    narrow_link(&mut story, GATEWAY, 1_250);
    let reads = Vec::from_iter(calls.iter().map(|call| story.begin(0, call.clone())));
    story.wait_ms(100);

    let (single, sent_ms) = (story.sign_payment(&Story::user(1), 60, &[CASH]), story.now_ms());
    let report = story.ask(0, SendAndWait { bundle: single.into(), timeout_ms: None }).unwrap();

    assert!(matches!(report.status, Status::Applied { .. }), "{report:?}");
    assert!(story.now_ms() - sent_ms < 1_200, "it took {} ms", story.now_ms() - sent_ms);
    let blocks = Vec::from_iter(reads.into_iter().map(|read| story.answer::<GetBlock>(read).unwrap()));
    assert!(story.now_ms() - sent_ms > 2_000, "the link was not full for long");
    assert_eq!(story.ask(1, calls[3].clone()).as_ref(), Ok(&blocks[3]));
    assert_eq!(story.leader(CASH), leader);
}

#[test]
fn a_long_answer_comes_though_pieces_are_lost_and_the_lead_passes_halfway() {
    let (mut story, calls) = with_long_blocks(1);
    let (block, old) = (story.ask(0, calls[0].clone()).unwrap(), story.leader(CASH));
    let mut to_lose = Some(1);
    story.lose(move |_, from, _, message| match message {
        Some(Message::Piece(piece)) if from == old => piece.id.index > 1,
        Some(Message::Piece(piece)) => to_lose.take_if(|index| *index == piece.id.index).is_some(),
        _ => false,
    });
    let read = story.begin(0, calls[0].clone());
    story.wait_ms(100);
    assert!(story.answer_so_far::<GetBlock>(read).is_none());

    story.kill(old);

    assert_eq!(story.answer::<GetBlock>(read), Ok(block));
}
