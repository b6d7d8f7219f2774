//! Makes calls take turns, so that no client can keep the gateway's threads to itself.
//!
//! A call needs room from its connection, then from its address, then from the gateway. Each is
//! first come, first served, so the connections of an address take turns, and so do the addresses.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use sb_client::api::{MAX_ITEMS, MAX_REQUEST_BYTES, Request};
use sb_protocol::KEYS_PER_WEIGHT;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A call with no more items than this is *small*, and does not wait behind those with many.
const FEW_ITEMS: usize = 16;
/// A connection with this many calls waiting for their turns is not read. Each holds far more memory than it took to send.
const MAX_WAITING: usize = 1_024;
/// An address with more unread answers than this is given no cause for further long ones.
const MAX_UNREAD_BYTES_OF_ADDRESS: usize = 128 << 20;
/// With more than this in all, nor is one that has more than a little.
const MAX_UNREAD_BYTES: usize = 1 << 30;
const FEW_UNREAD_BYTES: usize = 1 << 20;

/// The room of one connection, of one address, or of the whole gateway.
pub(crate) struct Room {
    /// For the ids and keys of calls that the gateway's thread has yet to take.
    items: Semaphore,
    /// For the small calls that it has yet to take.
    calls: Semaphore,
    /// For whole blocks and certificates, which are large though the requests for them are small.
    blocks: Semaphore,
    /// For those of them that were in doubt or out of reach when last asked for. Such a call is kept waiting, so they get only half.
    doubted_blocks: Semaphore,
    /// For subscriptions to blocks or headers, each of which costs two calls and a notification in every slot.
    followers: Semaphore,
    /// For the bytes of unanswered calls, beyond what the smallest holds. So small calls never lack room.
    bytes: Memory,
    /// For the bytes of long messages that have only partly come.
    incoming_bytes: Memory,
    /// The bytes of answers that wait for their clients to read. They are counted, and never refused.
    unread_bytes: AtomicUsize,
}

/// Room that is counted in bytes.
struct Memory {
    bytes: usize,
    free: Semaphore,
}

impl Memory {
    fn new(bytes: usize) -> Self {
        Self { bytes, free: Semaphore::new(bytes) }
    }

    fn held_bytes(&self) -> usize {
        self.bytes - self.free.available_permits()
    }

    /// The gateway's second half is only for addresses that hold no more than one message, so that a few cannot take it all.
    fn take([address, gateway]: [&Self; 2], bytes: u32) -> Option<Held<'_>> {
        let held = [address, gateway].map(|memory| memory.free.try_acquire_many(bytes).ok());
        let is_fair = bytes == 0
            || gateway.held_bytes() <= gateway.bytes / 2
            || address.held_bytes() <= MAX_REQUEST_BYTES as usize;
        held.into_iter().collect::<Option<_>>().filter(|_| is_fair)
    }
}

impl Room {
    pub(crate) fn of_connection() -> Self {
        Self {
            items: Semaphore::new(MAX_ITEMS),
            calls: Semaphore::new(32),
            blocks: Semaphore::new(4),
            doubted_blocks: Semaphore::new(2),
            followers: Semaphore::new(256),
            bytes: Memory::new(0),
            incoming_bytes: Memory::new(0),
            unread_bytes: AtomicUsize::new(0),
        }
    }

    pub(crate) fn of_address() -> Self {
        Self {
            items: Semaphore::new(2 * MAX_ITEMS),
            calls: Semaphore::new(128),
            blocks: Semaphore::new(32),
            doubted_blocks: Semaphore::new(16),
            followers: Semaphore::new(512),
            bytes: Memory::new(256 << 20),
            incoming_bytes: Memory::new(64 << 20),
            unread_bytes: AtomicUsize::new(0),
        }
    }

    /// Its blocks are those being written as JSON. The reads are bounded for each group instead, so
    /// that one that is down holds up no others.
    pub(crate) fn of_gateway() -> Self {
        Self {
            items: Semaphore::new(4 * MAX_ITEMS),
            calls: Semaphore::new(256),
            blocks: Semaphore::new(2),
            doubted_blocks: Semaphore::new(1),
            followers: Semaphore::new(16_384),
            bytes: Memory::new(1 << 30),
            incoming_bytes: Memory::new(512 << 20),
            unread_bytes: AtomicUsize::new(0),
        }
    }
}

/// Room that is free again when this is dropped.
pub(crate) type Held<'a> = Vec<SemaphorePermit<'a>>;

/// Waits for room for the items of `request`. Sends need none: the shedder turns them away instead.
pub(crate) async fn for_items<'a>(rooms: [&'a Room; 3], request: &Request) -> Held<'a> {
    let items = match request {
        Request::SendBundle(_) | Request::SendAndWait(_) | Request::SendBundles(_) => return Held::new(),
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
pub(crate) async fn for_block(room: &Room, is_doubted: bool) -> Held<'_> {
    if is_doubted {
        hold([&room.doubted_blocks, &room.blocks], 1).await
    } else {
        hold([&room.blocks], 1).await
    }
}

/// Takes room for a subscription to a chain, if there is any now.
pub(crate) fn for_follower(rooms: [&Room; 3]) -> Option<Held<'_>> {
    rooms.into_iter().map(|room| room.followers.try_acquire().ok()).collect()
}

/// Takes room for a large call from its address and the gateway, if there is any now.
pub(crate) fn for_bytes(rooms: [&Room; 2], bytes: u32) -> Option<Held<'_>> {
    Memory::take(rooms.map(|room| &room.bytes), bytes)
}

/// What one connection's unfinished message holds of its address's room and the gateway's.
pub(crate) struct Incoming {
    rooms: [Arc<Room>; 2],
    bytes: usize,
}

impl Incoming {
    pub(crate) fn new(rooms: [Arc<Room>; 2]) -> Self {
        Self { rooms, bytes: 0 }
    }

    /// Holds `bytes` from now on, and says so, if there is room.
    pub(crate) fn resize(&mut self, bytes: usize) -> bool {
        let memories = self.rooms.each_ref().map(|room| &room.incoming_bytes);
        if bytes > self.bytes {
            let more = u32::try_from(bytes - self.bytes).unwrap_or(u32::MAX);
            let Some(held) = Memory::take(memories, more) else { return false };
            held.into_iter().for_each(SemaphorePermit::forget);
        } else if bytes < self.bytes {
            memories.into_iter().for_each(|memory| memory.free.add_permits(self.bytes - bytes));
        }
        self.bytes = bytes;
        true
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// One connection's answers that are not yet written, as a count for its address and the gateway.
pub(crate) struct Unread {
    rooms: [Arc<Room>; 2],
    bytes: Mutex<usize>,
}

impl Unread {
    pub(crate) fn new(rooms: [Arc<Room>; 2]) -> Self {
        Self { rooms, bytes: Mutex::new(0) }
    }

    pub(crate) fn change(&self, change: impl FnOnce(usize) -> usize) {
        let mut bytes = self.bytes.lock().expect("a panic stops the process");
        let next = change(*bytes);
        for room in self.rooms.iter().filter(|_| next != *bytes) {
            room.unread_bytes.fetch_add(next.wrapping_sub(*bytes), Relaxed);
        }
        *bytes = next;
    }

    /// Whether its address must read some answers before it may ask for long ones.
    pub(crate) fn is_too_much(&self) -> bool {
        let [address, gateway] = self.rooms.each_ref().map(|room| room.unread_bytes.load(Relaxed));
        address > if gateway > MAX_UNREAD_BYTES { FEW_UNREAD_BYTES } else { MAX_UNREAD_BYTES_OF_ADDRESS }
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.change(|_| 0);
    }
}

async fn hold<const N: usize>(semaphores: [&Semaphore; N], count: u32) -> Held<'_> {
    let mut held = Held::new();
    for semaphore in semaphores {
        held.push(semaphore.acquire_many(count).await.expect("it is never closed"));
    }
    held
}

/// One connection's calls that wait for their turns.
#[derive(Default)]
pub(crate) struct Line(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    calls: usize,
    reader: Option<Waker>,
}

/// A call's place in a [`Line`], which it leaves when this is dropped.
struct Place<'a>(&'a Line);

impl Line {
    /// Counts a call for as long as it waits for its `turn`.
    pub(crate) async fn wait<T>(&self, turn: impl Future<Output = T>) -> T {
        self.waiting().calls += 1;
        let _place = Place(self);
        turn.await
    }

    /// Ready once there is room for more calls.
    pub(crate) fn poll_room(&self, context: &Context) -> Poll<()> {
        let mut waiting = self.waiting();
        if waiting.calls < MAX_WAITING {
            return Poll::Ready(());
        }
        waiting.reader = Some(context.waker().clone());
        Poll::Pending
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().expect("a panic stops the process")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting();
        waiting.calls -= 1;
        if waiting.calls < MAX_WAITING
            && let Some(reader) = waiting.reader.take()
        {
            reader.wake();
        }
    }
}

#[cfg(test)]
#[path = "turns_tests.rs"]
mod tests;
