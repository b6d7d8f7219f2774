//! Shares out room that clients hold for a long time, so that none can take it all.

use std::net::IpAddr;

use crate::{Map, Origin, Seed};

/// What a connection may hold whatever the others do. Connections are bounded, so this is too.
const RESERVE: usize = 128;
/// As much room again is kept for this many addresses, in equal parts, for when others have taken theirs.
const RESERVED_ADDRESSES: usize = 512;

/// Beyond its reserve, a client may hold only as much as it leaves free: a dynamic threshold, as in
/// a switch's shared buffer. So an address gets half of the room at most, and a connection a third.
pub(crate) struct Shares {
    room: usize,
    held: usize,
    connections: Map<u64, (IpAddr, usize)>,
    addresses: Map<IpAddr, usize>,
}

impl Shares {
    pub(crate) fn new(room: usize, seed: &Seed) -> Self {
        let (connections, addresses) = (Map::with_hasher(seed.clone()), Map::with_hasher(seed.clone()));
        Self { room, held: 0, connections, addresses }
    }

    pub(crate) fn has_room(&self, origin: Origin, more: usize) -> bool {
        let connection = self.connections.get(&origin.connection).map_or(0, |&(_, held)| held) + more;
        let address = self.addresses.get(&origin.address).copied().unwrap_or(0) + more;
        connection <= RESERVE
            || (address <= self.room / RESERVED_ADDRESSES && self.held + more <= 2 * self.room)
            || connection + address <= self.room.saturating_sub(self.held + more)
    }

    /// Takes one place, whether or not there is room.
    pub(crate) fn take(&mut self, origin: Origin) {
        let (address, held) = self.connections.entry(origin.connection).or_insert((origin.address, 0));
        *held += 1;
        *self.addresses.entry(*address).or_default() += 1;
        self.held += 1;
    }

    /// Where a connection that holds a place comes from.
    pub(crate) fn holder(&self, connection: u64) -> Origin {
        Origin { connection, address: self.connections[&connection].0 }
    }

    pub(crate) fn give_back(&mut self, connection: u64) {
        let (address, by_connection) = self.connections.get_mut(&connection).expect("it holds a place");
        let by_address = self.addresses.get_mut(address).expect("so does its address");
        *by_connection -= 1;
        *by_address -= 1;
        self.held -= 1;
        if *by_address == 0 {
            self.addresses.remove(address);
        }
        if *by_connection == 0 {
            self.connections.remove(&connection);
        }
    }
}
