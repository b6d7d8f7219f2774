use super::*;

fn origin(address: usize, connection: usize) -> Origin {
    Origin::new((address << 16 | connection) as u64, [10, 0, 0, address as u8].into())
}

/// An address takes all that it can, on as many connections as that needs.
fn fill(pool: &Pool, address: usize, amount: usize) -> Vec<Claim> {
    let on = |connection| std::iter::from_fn(move || pool.take(origin(address, connection), amount));
    (1..=256).flat_map(on).collect()
}

/// Strangers at so many addresses take all the room that they can. Says whether the longest message from the
/// address with the number `honest` then has room to come, and to wait for its answer.
fn has_room_beside(strangers: usize, honest: usize) -> [bool; 2] {
    let Memory { incoming, unanswered, .. } = Memory::default();
    [(incoming, 512), (unanswered, 1024)].map(|(pool, most_mib)| {
        let held: Vec<_> = (0..strangers).flat_map(|address| fill(&pool, address, 1 << 20)).collect();
        assert!(held.len() <= most_mib);
        pool.take(origin(honest, 0), MAX_REQUEST_BYTES as usize).is_some()
    })
}

#[test]
fn strangers_at_90_addresses_leave_another_room_for_the_longest_message() {
    assert_eq!(has_room_beside(90, 90), [true; 2]);
}

// Known issue: a stranger can have long messages refused.
#[test]
#[should_panic(expected = "a long message has no room")]
fn strangers_at_110_addresses_leave_another_room_for_the_longest_message() {
    assert_eq!(has_room_beside(110, 110), [true; 2], "a long message has no room");
}

// Known issue: a stranger can have long messages refused.
#[test]
#[should_panic(expected = "a long message has no room")]
fn a_stranger_at_the_same_address_leaves_room_for_the_longest_message() {
    assert_eq!(has_room_beside(1, 0), [true; 2], "a long message has no room");
}

/// The strangers begin their messages between two pieces of a client's, which is then the one that has stalled longest.
#[test]
fn a_long_message_that_has_its_room_keeps_it_whatever_strangers_begin_later() {
    for (strangers, honest) in [(1, 0), (200, 200)] {
        let pool = Memory::default().incoming;
        let mut message = pool.take(origin(honest, 0), 1 << 20).unwrap();
        let _others = Vec::from_iter((0..strangers).flat_map(|address| fill(&pool, address, 1 << 20)));
        assert!(message.grow_to(1 << 20), "it was dropped for strangers at {strangers} addresses");
    }
}

#[test]
fn one_address_has_only_half_of_the_subscriptions_to_chains_however_many_connections_it_opens() {
    let pool = Memory::default().followers;
    let held = fill(&pool, 0, 1);
    assert_eq!(held.len(), 8_191);
    assert!(pool.take(origin(1, 0), 1).is_some());
    assert!(pool.take(origin(0, 1), 1).is_none());
    drop(held);
    assert!(pool.take(origin(0, 1), 1).is_some());
}
