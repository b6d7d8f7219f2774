use std::{
    pin::pin,
    task::{Context, Poll, Waker},
};

use sb_client::api::{GetNetwork, GetStatuses, MAX_REQUEST_BYTES};

use super::*;

fn statuses(count: usize) -> Request {
    GetStatuses { ids: vec![Default::default(); count] }.into()
}

fn at_once<T>(waiting: impl Future<Output = T>) -> Option<T> {
    match pin!(waiting).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(held) => Some(held),
        Poll::Pending => None,
    }
}

#[test]
fn a_connection_leaves_room_to_its_address_and_an_address_to_the_others() {
    let [first, second, third] = [(); 3].map(|()| Room::of_connection());
    let (address, other_address, gateway) = (Room::of_address(), Room::of_address(), Room::of_gateway());
    let (full, few) = (statuses(MAX_ITEMS), statuses(1));
    let enter = |connection, address, request| at_once(for_items([connection, address, &gateway], request));

    let held = enter(&first, &address, &full).unwrap();
    assert!(enter(&first, &address, &full).is_none());
    let _held = enter(&second, &address, &full).unwrap();
    assert!(enter(&third, &address, &full).is_none());
    assert!(enter(&third, &address, &few).is_some());
    assert!(enter(&third, &other_address, &full).is_some());
    drop(held);
    assert!(enter(&third, &address, &full).is_some());
}

#[test]
fn the_smallest_calls_take_turns_too() {
    let (flood, other) = (Room::of_connection(), Room::of_connection());
    let (address, gateway, call) = (Room::of_address(), Room::of_gateway(), GetNetwork {}.into());
    let enter = |connection| at_once(for_items([connection, &address, &gateway], &call));

    let held: Vec<_> = (0..1_000).map_while(|_| enter(&flood)).collect();
    assert!((1..200).contains(&held.len()), "{} are ahead of everyone else's", held.len());
    assert!(enter(&other).is_some());
}

#[test]
fn one_address_has_only_so_many_subscriptions_to_chains_however_many_connections_it_opens() {
    let connections = [(); 4].map(|()| Room::of_connection());
    let (address, other_address, gateway) = (Room::of_address(), Room::of_address(), Room::of_gateway());
    let attempts = connections[..3].iter().flat_map(|connection| [connection; 256]);
    let held: Vec<_> =
        attempts.filter_map(|connection| for_follower([connection, &address, &gateway])).collect();
    assert_eq!(held.len(), 512);
    assert!(for_follower([&connections[3], &other_address, &gateway]).is_some());
    drop(held);
    assert!(for_follower([&connections[2], &address, &gateway]).is_some());
}

/// Strangers at so many addresses take all the room that they can. Says whether the longest message from the
/// address with the number `honest` then has room to come, and to wait for its answer.
fn has_room_beside(strangers: usize, honest: usize) -> [bool; 2] {
    let gateway = Arc::new(Room::of_gateway());
    let addresses: Vec<_> = (0..=strangers).map(|_| Arc::new(Room::of_address())).collect();
    let half_send = |address: &Arc<Room>, bytes: u32| {
        let mut incoming = Incoming::new([address.clone(), gateway.clone()]);
        incoming.resize(bytes as usize).then_some(incoming)
    };
    let (mut half_sent, mut unanswered) = (Vec::new(), Vec::new());
    for address in &addresses[..strangers] {
        half_sent.extend(std::iter::from_fn(|| half_send(address, 1 << 20)));
        unanswered.extend(std::iter::from_fn(|| for_bytes([address, &gateway], 1 << 20)));
    }

    assert!(half_sent.len() <= 512 && unanswered.len() <= 1024);
    let honest = &addresses[honest];
    [
        half_send(honest, MAX_REQUEST_BYTES).is_some(),
        for_bytes([honest, &gateway], MAX_REQUEST_BYTES).is_some(),
    ]
}

#[test]
fn strangers_at_60_addresses_leave_another_room_for_the_longest_message() {
    assert_eq!(has_room_beside(60, 60), [true; 2]);
}

// Known issue: a stranger can have long messages refused.
#[test]
#[should_panic(expected = "a long message has no room")]
fn strangers_at_70_addresses_leave_another_room_for_the_longest_message() {
    assert_eq!(has_room_beside(70, 70), [true; 2], "a long message has no room");
}

// Known issue: a stranger can have long messages refused.
#[test]
#[should_panic(expected = "a long message has no room")]
fn a_stranger_behind_the_same_proxy_leaves_room_for_the_longest_message() {
    assert_eq!(has_room_beside(1, 0), [true; 2], "a long message has no room");
}

/// The strangers begin their messages between two pieces of a client's, which is then the one that has stalled longest.
#[test]
fn a_long_message_that_has_its_room_keeps_it_whatever_strangers_begin_later() {
    for (strangers, honest) in [(1, 0), (200, 200)] {
        let gateway = Arc::new(Room::of_gateway());
        let addresses: Vec<_> = (0..=strangers).map(|_| Arc::new(Room::of_address())).collect();
        let begin = |address: &Arc<Room>| {
            let mut incoming = Incoming::new([address.clone(), gateway.clone()]);
            incoming.resize(1 << 20).then_some(incoming)
        };
        let mut message = begin(&addresses[honest]).unwrap();
        let others = addresses[..strangers].iter().flat_map(|address| (0..64).filter_map(|_| begin(address)));
        let _others = Vec::from_iter(others);
        assert!(message.resize(1 << 20), "it was dropped for strangers at {strangers} addresses");
    }
}

#[test]
fn blocks_that_are_in_doubt_leave_room_for_those_of_a_healthy_ledger() {
    for room in [Room::of_connection(), Room::of_address()] {
        let held: Vec<_> = (0..100).map_while(|_| at_once(for_block(&room, true))).collect();
        let mut next = pin!(for_block(&room, true));
        assert!(!held.is_empty() && next.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert!(at_once(for_block(&room, false)).is_some());
    }
}
