use sb_host::MemoryHost;
use sb_protocol::{Name, NodeId};

use super::*;
use crate::{Call, CallId, Message, Request, Route, Trouble, rpc::responder::Responder};

const LONG: u64 = 1 << 16;
const SHORT: u64 = 2 << 16;

fn answer(pieces: usize) -> Bytes {
    (0..pieces * PIECE_BYTES - 7).map(|place| (place % 251) as u8).collect()
}

fn delivery_of(pieces: usize) -> Delivery {
    let mut delivery = Delivery::default();
    delivery.add(LONG, answer(pieces), 0);
    delivery
}

fn sent(delivery: &mut Delivery, now_ms: u64) -> Vec<Piece> {
    std::iter::from_fn(|| delivery.next(0, now_ms)).collect()
}

fn add(assemblies: &mut Assemblies, group: &str, piece: Piece) -> Progress {
    assemblies.add(CallId::of_attempt(Name::new(group), piece.id.serial), piece, 0)
}

fn piece(serial: u64, index: u32, count: u32) -> Piece {
    Piece { id: PieceId { session: 0, serial, index }, count, bytes: vec![serial as u8].into() }
}

#[test]
fn an_answer_comes_whole_though_pieces_and_acknowledgements_are_lost_and_out_of_order() {
    let (mut delivery, mut assemblies, mut fates) = (delivery_of(40), Assemblies::default(), (0..5).cycle());
    for now_ms in (0..20_000).step_by(50) {
        delivery.take_back_lost(now_ms, 0);
        for (piece, fate) in sent(&mut delivery, now_ms).into_iter().rev().zip(&mut fates) {
            let (id, is_lost, is_acknowledged) = (piece.id, fate == 0, fate > 1);
            if !is_lost && let Progress::Whole(bytes) = add(&mut assemblies, "payments-0", piece) {
                return assert!(bytes == answer(40));
            }
            if is_acknowledged {
                assert!(!delivery.acknowledge(id, true, now_ms, 0));
            }
        }
    }
    panic!("it never came");
}

#[test]
fn a_short_answer_overtakes_a_long_one() {
    let mut delivery = delivery_of(100);
    delivery.add(SHORT, answer(1), 0);
    assert!(sent(&mut delivery, 0).iter().any(|piece| piece.id.serial == SHORT));
}

#[test]
fn an_answer_is_dropped_once_it_is_unwanted_or_its_gateway_has_gone() {
    let mut delivery = delivery_of(100);
    let first = sent(&mut delivery, 0)[0].id;
    assert!(delivery.acknowledge(first, false, 0, 0));
    assert!(sent(&mut delivery, 0).is_empty());

    delivery.add(SHORT, answer(1), 60_000);
    assert!(delivery.end_if_gone(61_000, 0).is_empty());
    assert_eq!(delivery.end_if_gone(70_000, 0), [SHORT]);
}

#[test]
fn the_answers_to_two_attempts_are_never_mixed() {
    let mut assemblies = Assemblies::default();
    let mut add = |serial, index| add(&mut assemblies, "payments-0", piece(serial, index, 2));
    assert!(matches!(add(1, 0), Progress::Partial));
    assert!(matches!(add(2, 1), Progress::Partial));
    assert!(matches!(add(1, 0), Progress::Unwanted));
    assert!(matches!(add(2, 0), Progress::Whole(bytes) if bytes == [2, 2]));
}

#[test]
fn one_groups_unfinished_answers_leave_room_for_anothers() {
    let mut assemblies = Assemblies::default();
    let mut begin = |group, call: u64| add(&mut assemblies, group, piece(call << 16, 0, 256));
    assert!((1..100).any(|call| matches!(begin("payments-0", call), Progress::NoRoom)));
    assert!(matches!(begin("payments-1", 100), Progress::Partial));
}

#[test]
fn a_leader_holds_only_so_many_bytes_for_one_gateway_and_has_room_for_others_and_for_short_blocks() {
    let mut host = MemoryHost::new(0);
    let (mut responder, mut serials) = (Responder::new(&mut host, 0), 0..);
    let mut is_refused = |gateway, bytes| {
        let call = Call { from: NodeId::gateway(gateway), serial: serials.next().unwrap() };
        responder.accept(call, Route::direct(call.from), &Request::Block(1));
        responder.answer_unconfirmed(&mut host, call, Response::Block(vec![0; bytes].into()));
        host.sent.drain(..).any(|sent| {
            matches!(
                sb_protocol::wire::decode(&sent.bytes),
                Ok(Message::Answer { response: Response::Trouble(Trouble::Unavailable), .. })
            )
        })
    };
    assert_eq!([0; 4].map(|gateway| is_refused(gateway, 50 << 20)), [false, false, false, true]);
    assert!(!is_refused(0, 1 << 20));
    assert!(!is_refused(1, 50 << 20));
}
