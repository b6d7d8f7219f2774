//! What gateways are told of a block that is open for rounds.

use sb_execution::kinds::Money;
use sb_group::{Request, Response, Trouble};
use sb_protocol::{
    AsOf,
    Decision::{Committed, Void},
    OwnSection, Status,
};

use crate::{
    cast::*,
    net::Net,
    rounds::{cut_with_round_open, end_of, start, start_with_slots_of},
};

#[test]
fn a_singles_place_is_proved_at_once_and_its_header_when_the_slot_ends() {
    let mut net = start();
    assert!(matches!(net.ask(gateway(), CASH, Request::Header(None)), Response::Header(_)), "it is empty");
    let single = net.sign(&ALICE, pay(&ALICE, 1));
    assert!(net.save(&single).is_ok());
    let open = net.next_block();
    net.wait_ms(300 - net.ms_into_slot());

    let Response::Place(place) = net.ask(gateway(), CASH, Request::Place(single.id)) else { panic!() };
    assert_eq!(place.verify(&net.network), Ok(single.id));
    let head = net.ask(gateway(), CASH, Request::Header(None));
    assert!(
        matches!(head, Response::OpenBlock { height, tip: Some(tip) } if [height, tip.header.height + 1] == [open; 2])
    );
    for request in [Request::Header(Some(open)), Request::Block(open), Request::PartProof(single.id)] {
        let answer = net.ask(gateway(), CASH, request);
        assert!(matches!(answer, Response::Later { after_ms: 690..=700 }), "{answer:?}");
    }
    assert_eq!(net.block(CASH, open + 1), Err(Trouble::NotFound));

    net.wait_ms(1000 - net.ms_into_slot());
    assert_eq!(OwnSection::of(&net.block(CASH, open).unwrap().seal.header), place.section);
}

/// The gateway asks again just as the slot ends. The call then sees the seal, and only after that the cut.
#[test]
fn an_early_singles_place_is_proved_at_its_cut_and_no_slot_later() {
    let mut net = start();
    net.next_slot();
    let single = net.sign(&ALICE, pay(&ALICE, 1));
    assert!(net.save(&single).unwrap().is_final());
    net.wait_ms(990 - net.ms_into_slot());
    let answer = net.ask(gateway(), CASH, Request::Place(single.id));
    assert!(matches!(answer, Response::Later { after_ms: 10 }), "{answer:?}");

    net.freeze_ms(10);
    match net.ask(gateway(), CASH, Request::Place(single.id)) {
        Response::Place(place) => assert_eq!(place.verify(&net.network), Ok(single.id)),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_place_and_a_read_of_a_waiting_singles_keys_wait_until_the_own_section_is_fixed() {
    let (mut net, round, [alices, bobs]) = cut_with_round_open();
    let look = |patient| Request::Look { keys: vec![Money::balance(ALICE.address())], patient };
    assert!(matches!(net.ask(gateway(), CASH, look(false)), Response::Trouble(Trouble::InDoubt)));
    let asked = [Request::Place(bobs.id), look(true)].map(|request| net.send(gateway(), CASH, request));
    net.wait_ms(50);
    assert!(asked.iter().all(|&it| net.answer(it).is_none()));

    net.decide(&round, &[Void]);
    let [Response::Place(bobs_place), Response::Seen { .. }] = asked.map(|it| net.await_answer(it)) else {
        panic!("both are answered now")
    };
    let Response::Place(alices_place) = net.ask(gateway(), CASH, Request::Place(alices.id)) else { panic!() };
    assert_eq!((bobs_place.section, bobs_place.proof.count), (alices_place.section, 2));
    assert_eq!(bobs_place.verify(&net.network), Ok(bobs.id));
}

#[test]
fn without_rounds_the_head_names_the_block_of_a_single_that_has_been_told() {
    let mut net = Net::start();
    let single = net.sign(&ALICE, pay(&ALICE, 1));
    assert!(net.save(&single).is_ok());
    let at = net.next_block();
    assert_eq!((net.status(&single), net.chain(CASH).height()), (Status::Applied { at }, at - 1));
    let head = net.ask(gateway(), CASH, Request::Header(None));
    assert!(matches!(head, Response::OpenBlock { height, .. } if height == at), "{head:?}");
}

/// The builder group tells the client and the ledger at once, so a read can overtake the decision.
#[test]
fn a_read_comes_after_a_round_from_the_vote_on_and_never_goes_back() {
    let mut net = start();
    let as_of = |net: &mut Net| {
        let look = Request::Look { keys: vec![Money::balance(BOB.address())], patient: true };
        let Response::Seen { as_of, .. } = net.ask(gateway(), CASH, look) else { panic!() };
        as_of
    };
    let before = as_of(&mut net);
    assert!(!before.with_parts);
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let round = net.round(0, &[&sale]);
    assert_eq!(as_of(&mut net), AsOf { with_parts: true, ..before });
    net.decide(&round, &[Void]);
    assert_eq!(as_of(&mut net), AsOf { with_parts: true, ..before });
}

#[test]
fn a_receipt_proves_the_place_that_has_landed_and_not_an_earlier_void_one() {
    let mut net = start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let first = net.round(0, &[&sale]);
    net.decide(&first, &[Void]);
    let second = net.round(1, &[&sale]);
    net.decide(&second, &[Committed]);
    net.next_slot();
    net.end(end_of(&first, CASH, &[(&sale, Committed)]), Vec::new()).unwrap();

    assert_eq!(net.block(CASH, first.at(CASH).height).unwrap().linked[0].void, [(0, sale.id)]);
    let Response::PartProof(part) = net.ask(gateway(), CASH, Request::PartProof(sale.id)) else { panic!() };
    assert_eq!((part.1.proof.index, part.1.proof.count), (1, 2));
}

/// The ledgers have just come back from an outage that an early single has not outlived.
fn with_block_dated_back(slot_ms: u64) -> Net {
    let mut net = start_with_slots_of(slot_ms);
    net.next_slot();
    let single = net.sign_for(BUILDER.group, (slot_ms / 1000) as u32, &ALICE, pay(&ALICE, 1));
    assert!(net.save(&single).unwrap().is_final());
    net.freeze_ms(2 * slot_ms);
    net.wait_ms(100);
    assert!(net.chain(CASH).base().unwrap().slot < net.slot());
    net
}

#[test]
fn a_call_for_a_block_that_is_dated_back_waits_for_its_seal() {
    let mut net = with_block_dated_back(1000);
    let open = net.last_cut(CASH);
    let answer = net.ask(gateway(), CASH, Request::Block(open));
    assert!(matches!(answer, Response::Later { after_ms: 890..=900 }), "{answer:?}");
    net.next_slot();
    assert_eq!(net.block(CASH, open).unwrap().own.len(), 1);
}

#[test]
fn a_block_that_is_dated_back_does_not_date_back_the_next() {
    let mut net = with_block_dated_back(3000);
    let [brief, lasting] = [2, 3].map(|life_s| net.sign_for(BUILDER.group, life_s, &BOB, pay(&BOB, 1)));
    assert!(net.save(&lasting).unwrap().is_final());
    net.save(&brief).unwrap();
    let slot = net.next_slot();
    assert_eq!(net.chain(CASH).base().unwrap().slot, slot);
}
