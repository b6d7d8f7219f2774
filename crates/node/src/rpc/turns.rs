//! Makes calls take turns, so that no client can keep the gateway's threads to itself.
//!
//! A call needs room from its connection, then from its address, then from the gateway. Each is
//! first come, first served, so the connections of an address take turns, and so do the addresses.

use sb_client::api::{MAX_ITEMS, Request};
use sb_protocol::KEYS_PER_WEIGHT;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A call with no more items than this is *small*, and does not wait behind those with many.
const FEW_ITEMS: usize = 16;

/// The room of one connection, of one address, or of the whole gateway.
pub(super) struct Room {
    /// For the ids and keys of calls that the gateway's thread has yet to take.
    items: Semaphore,
    /// For the small calls that it has yet to take.
    calls: Semaphore,
    /// For whole blocks and certificates, which are large though the requests for them are small.
    blocks: Semaphore,
}

impl Room {
    pub(super) fn of_connection() -> Self {
        Self { items: Semaphore::new(MAX_ITEMS), calls: Semaphore::new(32), blocks: Semaphore::new(4) }
    }

    pub(super) fn of_address() -> Self {
        Self { items: Semaphore::new(2 * MAX_ITEMS), calls: Semaphore::new(128), blocks: Semaphore::new(32) }
    }

    /// Its blocks are those being written as JSON. The reads are bounded for each group instead, so
    /// that one that is down holds up no others.
    pub(super) fn of_gateway() -> Self {
        Self { items: Semaphore::new(4 * MAX_ITEMS), calls: Semaphore::new(256), blocks: Semaphore::new(2) }
    }
}

/// Room that is free again when this is dropped.
pub(super) type Held<'a> = Vec<SemaphorePermit<'a>>;

/// Waits for room for the items of `request`. Sends need none: the door turns them away instead.
pub(super) async fn for_items<'a>(rooms: [&'a Room; 3], request: &Request) -> Held<'a> {
    let items = match request {
        Request::SendBundle(_) | Request::SendBundles(_) => return Held::new(),
        Request::GetStatuses(it) => it.ids.len(),
        Request::WatchOutcomes(it) => it.ids.len(),
        Request::GetValues(it) => it.keys.len(),
        Request::Simulate(it) => it.bundle.weight() * KEYS_PER_WEIGHT,
        _ => 0,
    };
    if items <= FEW_ITEMS {
        return hold(rooms.map(|room| &room.calls), 1).await;
    }
    hold(rooms.map(|room| &room.items), items.min(MAX_ITEMS) as u32).await
}

/// Waits for room for one block.
pub(super) async fn for_block<const N: usize>(rooms: [&Room; N]) -> Held<'_> {
    hold(rooms.map(|room| &room.blocks), 1).await
}

async fn hold<const N: usize>(semaphores: [&Semaphore; N], count: u32) -> Held<'_> {
    let mut held = Held::new();
    for semaphore in semaphores {
        held.push(semaphore.acquire_many(count).await.expect("it is never closed"));
    }
    held
}

#[cfg(test)]
#[path = "turns_tests.rs"]
mod tests;
