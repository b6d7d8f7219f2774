//! What gateways are told of a block that is open for rounds.

use sb_execution::kinds::Money;
use sb_group::{Request, Response, Trouble};
use sb_protocol::{Decision::Void, OwnSection};

use crate::{
    cast::*,
    rounds::{cut_with_round_open, start},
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
