//! A busy leader, whose pongs come now by one way and now by another.

use std::sync::Arc;

use sb_group::{CallEvent, Caller, Message, Pulse, Request, Route, Stamp};
use sb_host::MemoryHost;
use sb_protocol::{Network, NodeId, wire};

use crate::stage::{MONEY, network};

const LEADER: NodeId = NodeId { group: MONEY, number: 0 };

/// Each pong comes through the next of `relays`, and says that the leader lacks the call's last attempt.
/// Returns whether the gateway complains of the leader, and whether it gives its calls up.
fn reaction(relays: [u16; 6]) -> (bool, bool) {
    let (network, mut host) = (Arc::new(network(1)), MemoryHost::new(0));
    let mut caller = Caller::new(&mut host, network.clone(), NodeId::gateway(0));
    caller.call(&mut host, MONEY, Request::Header(None), ());
    let (mut forgotten, mut has_complained) = (Vec::new(), false);
    for number in relays {
        host.now_ms += 250;
        let stamp = Stamp { generation: 0, session: 1, notices: 0, mark: None };
        let pong = Message::Pong {
            term: 1,
            stamp,
            forgotten: forgotten.clone(),
            can_serve: true,
            pulse: Pulse::default(),
            span_ms: 0,
        };
        let relayed =
            Message::Relayed { behind: vec![LEADER], ahead: Vec::new(), message: wire::encode(&pong).into() };
        let (route, pong) =
            Route::receive(&mut host, &network, NodeId::GATEWAYS, NodeId { number, ..LEADER }, relayed)
                .unwrap();
        caller.receive(&mut host, route, pong);
        for sent in host.sent.drain(..) {
            let Ok(Message::Relayed { message, .. }) = wire::decode(&sent.bytes) else {
                panic!("it went direct")
            };
            match wire::decode(&message).unwrap() {
                Message::Call { serial, .. } => forgotten = vec![serial],
                message => has_complained |= matches!(message, Message::Complaint { .. }),
            }
        }
    }
    (
        has_complained,
        std::iter::from_fn(|| caller.next_event()).any(|it| matches!(it, CallEvent::CallsLost(_))),
    )
}

#[test]
fn a_call_that_a_ping_has_overtaken_by_another_way_is_not_held_against_the_leader() {
    assert_eq!(reaction([1, 2, 1, 2, 1, 2]), (false, false));
    assert_eq!(reaction([1; 6]), (true, true));
}

/// Whether a call goes through a follower, after the gateway has had no processor for 300 ms. So many `pings` since then
/// have been answered by that way, and none yet by the direct one.
fn takes_a_detour(pings: usize) -> bool {
    let (network, mut host) = (Arc::new(network(1)), MemoryHost::new(0));
    let mut caller = Caller::new(&mut host, network.clone(), NodeId::gateway(0));
    for (pause_ms, is_direct) in
        [(100, true), (100, true), (300, false), (50, false)].into_iter().take(2 + pings)
    {
        host.now_ms += pause_ms;
        host.sent.clear();
        caller.advance(&mut host);
        let Ok(Message::Ping { awaited: forgotten, .. }) = wire::decode(&host.sent[0].bytes) else {
            panic!("no ping")
        };
        let stamp = Stamp { generation: 0, session: 1, notices: 0, mark: None };
        let pong =
            Message::Pong { term: 1, stamp, forgotten, can_serve: true, pulse: Pulse::default(), span_ms: 0 };
        let relayed =
            Message::Relayed { behind: vec![LEADER], ahead: Vec::new(), message: wire::encode(&pong).into() };
        let (number, message) = if is_direct { (0, pong) } else { (1, relayed) };
        let (route, pong) =
            Route::receive(&mut host, &network, NodeId::GATEWAYS, NodeId { number, ..LEADER }, message)
                .unwrap();
        caller.receive(&mut host, route, pong);
    }
    host.sent.clear();
    caller.call(&mut host, MONEY, Request::Header(None), ());
    host.sent[0].to != LEADER
}

#[test]
fn a_pause_that_makes_every_way_late_sends_no_call_through_a_follower() {
    assert_eq!([1, 2].map(takes_a_detour), [false, true]);
}

/// Whether a far gateway asks for another leader, when pongs come through a follower with these `gaps_ms`, and none directly.
fn complains_of_a_detour(gaps_ms: &[u64]) -> bool {
    let (network, mut host) = (Arc::new(Network { delay_ms: 30, ..network(1) }), MemoryHost::new(0));
    let mut caller = Caller::<()>::new(&mut host, network.clone(), NodeId::gateway(0));
    for gap_ms in gaps_ms {
        host.now_ms += gap_ms;
        let (stamp, pulse) = (Stamp { generation: 0, session: 1, notices: 0, mark: None }, Pulse::default());
        let pong = Message::Pong { term: 1, stamp, forgotten: vec![], can_serve: true, pulse, span_ms: 0 };
        let relayed =
            Message::Relayed { behind: vec![LEADER], ahead: Vec::new(), message: wire::encode(&pong).into() };
        let (route, pong) =
            Route::receive(&mut host, &network, NodeId::GATEWAYS, NodeId { number: 1, ..LEADER }, relayed)
                .unwrap();
        caller.receive(&mut host, route, pong);
    }
    host.sent.iter().any(|sent| {
        let Ok(Message::Relayed { message, .. }) = wire::decode(&sent.bytes) else { return false };
        matches!(wire::decode(&message), Ok(Message::Complaint { .. }))
    })
}

#[test]
fn a_pause_that_silences_every_way_moves_no_lead() {
    assert!(!complains_of_a_detour(&[100, 100, 400, 1, 1]));
    assert!(complains_of_a_detour(&[100, 100, 400, 100, 100, 100]), "the direct way alone is silent");
}
