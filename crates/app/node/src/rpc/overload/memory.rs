//! What clients make the port hold, each kind in a [`Space`] of its own.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
};

use sb_client::api::MAX_REQUEST_BYTES;
use sb_gateway::Origin;
use sb_group::Space;

/// What even the smallest call holds: its task, and its entries in the gateway.
pub(crate) const LEAST_CALL_BYTES: usize = 4 << 10;
/// What a connection may hold of each kind of memory, whatever the others do.
pub(crate) const RESERVE_BYTES: usize = 32 << 10;

/// The totals. They are apart so that a client whose calls fill one can still be read and told so.
pub(crate) struct Memory {
    /// The bytes of messages that have only partly come.
    pub(crate) incoming: Pool,
    /// The bytes of unanswered calls, beyond what the smallest holds. The gateway bounds their number.
    pub(crate) unanswered: Pool,
    /// The bytes of leaders' long answers that have yet to become JSON. Each call that shares one counts all of it.
    pub(crate) fetched: Pool,
    /// The bytes of answers that their clients have yet to read.
    pub(crate) unread: Pool,
    /// Subscriptions to blocks or headers, each of which costs two calls and a notification in every slot.
    pub(crate) followers: Pool,
    /// The bytes of installed filters' cursors. They outlast their connections, so those have no reserve.
    pub(crate) filters: Pool,
}

impl Default for Memory {
    fn default() -> Self {
        // An address that holds nothing has room for the longest message, even after others have had their shares.
        let bytes = |total, late_addresses| {
            Space::new(total, RESERVE_BYTES).keeping_for(late_addresses, MAX_REQUEST_BYTES as usize)
        };
        Self {
            incoming: Pool::new(bytes(128 << 20, 96)),
            unanswered: Pool::new(bytes(512 << 20, 128)),
            fetched: Pool::new(bytes(256 << 20, 64)),
            unread: Pool::new(bytes(256 << 20, 192)),
            followers: Pool::new(Space::new(16_384, 0)),
            filters: Pool::new(Space::new(16 << 20, 0)),
        }
    }
}

/// A [`Space`] that all workers share.
#[derive(Clone)]
pub(crate) struct Pool(Arc<Mutex<Space<IpAddr>>>);

impl Pool {
    fn new(space: Space<IpAddr>) -> Self {
        Self(Arc::new(space.into()))
    }

    /// A claim to nothing so far.
    pub(crate) fn claim(&self, origin: Origin) -> Claim {
        Claim { pool: self.clone(), origin, amount: 0 }
    }

    /// Takes `amount`, if there is room.
    pub(crate) fn take(&self, origin: Origin, amount: usize) -> Option<Claim> {
        let mut claim = self.claim(origin);
        claim.grow_to(amount).then_some(claim)
    }

    /// The same for an answer, which may be longer than any share. An address that holds nothing else can have one such
    /// while most of the pool is free.
    pub(crate) fn take_for_answer(&self, origin: Origin, amount: usize) -> Option<Claim> {
        let (Origin { address, connection }, mut space) = (origin, self.space());
        let is_alone =
            space.holding(address, connection).party as usize <= RESERVE_BYTES && space.is_mostly_free();
        (is_alone || space.has_room(address, connection, amount)).then(|| {
            space.take(address, connection, amount);
            Claim { pool: self.clone(), origin, amount }
        })
    }

    pub(crate) fn has_room(&self, origin: Origin, more: usize) -> bool {
        self.space().has_room(origin.address, origin.connection, more)
    }

    fn space(&self) -> MutexGuard<'_, Space<IpAddr>> {
        self.0.lock().expect("a panic stops the process")
    }
}

/// Some of a [`Pool`], which is free again when this is dropped. A claim to nothing takes no lock.
pub(crate) struct Claim {
    pool: Pool,
    origin: Origin,
    amount: usize,
}

impl Claim {
    /// Holds at least `amount` from now on, and says so, if there is room.
    pub(crate) fn grow_to(&mut self, amount: usize) -> bool {
        let (Origin { address, connection }, more) = (self.origin, amount.saturating_sub(self.amount));
        if more > 0 {
            let mut space = self.pool.space();
            if !space.has_room(address, connection, more) {
                return false;
            }
            space.take(address, connection, more);
            self.amount = amount;
        }
        true
    }

    /// Counts `more` that exists already, whether or not there is room.
    pub(crate) fn add(&mut self, more: usize) {
        if more > 0 {
            self.pool.space().take(self.origin.address, self.origin.connection, more);
            self.amount += more;
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.amount > 0 {
            self.pool.space().give_back(self.origin.connection, self.amount);
        }
    }
}

#[cfg(test)]
#[path = "memory_tests.rs"]
mod tests;
