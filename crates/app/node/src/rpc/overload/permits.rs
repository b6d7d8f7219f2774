//! The count of open connections, in all and by address.
//!
//! The last permits are kept for addresses that have few. Each that is given out closes a connection
//! of the address that has most, so those who came first cannot keep a new client out.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use sb_gateway::Origin;
use tokio::sync::oneshot;

use super::turns::Room;
use crate::rpc::Limits;

/// One permit in this many is kept. A closed connection's permit is free only once its calls have ended.
const KEPT_PART: usize = 8;

/// Who is connected.
#[derive(Clone, Default)]
pub(crate) struct Permits(Arc<Mutex<Taken>>);

#[derive(Default)]
struct Taken {
    total: usize,
    by_address: HashMap<IpAddr, Address>,
}

struct Address {
    permits: usize,
    /// By connection, for those that have not been told to close. Dropping one tells it.
    evictors: BTreeMap<u64, oneshot::Sender<()>>,
    room: Arc<Room>,
}

/// One connection's place, which is free again when this is dropped.
pub(crate) struct Permit {
    permits: Permits,
    origin: Origin,
    /// That of its address.
    pub(crate) room: Arc<Room>,
}

/// Ready once its connection must close, to make way for another address's.
pub(crate) type Eviction = oneshot::Receiver<()>;

impl Permits {
    pub(crate) fn take(&self, origin: Origin, limits: &Limits) -> Option<(Permit, Eviction)> {
        let mut taken = self.taken();
        let its_own = taken.by_address.get(&origin.address).map_or(0, |address| address.permits);
        let free = limits.connections - taken.total;
        if free == 0 || (its_own >= limits.connections_per_address && !origin.address.is_loopback()) {
            return None;
        }
        if free <= limits.connections / KEPT_PART {
            // The fewer are left, the fewer an address may have, so the very last go to new ones.
            let may_stay = its_own < free && (taken.evict_above(its_own + 1) || its_own == 0);
            if !may_stay {
                return None;
            }
        }
        taken.total += 1;
        let address = taken.by_address.entry(origin.address).or_insert_with(|| Address {
            permits: 0,
            evictors: BTreeMap::new(),
            room: Room::of_address().into(),
        });
        let (evictor, eviction) = oneshot::channel();
        address.permits += 1;
        address.evictors.insert(origin.connection, evictor);
        Some((Permit { permits: self.clone(), origin, room: address.room.clone() }, eviction))
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Taken {
    /// Closes the newest connection of the address that has most, and says so, if that is more than `count`.
    fn evict_above(&mut self, count: usize) -> bool {
        let heaviest = self.by_address.values_mut().max_by_key(|address| address.evictors.len());
        heaviest
            .is_some_and(|address| address.evictors.len() > count && address.evictors.pop_last().is_some())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut taken = self.permits.taken();
        taken.total -= 1;
        let address = taken.by_address.get_mut(&self.origin.address).expect("it has a seat");
        address.permits -= 1;
        address.evictors.remove(&self.origin.connection);
        if address.permits == 0 {
            taken.by_address.remove(&self.origin.address);
        }
    }
}
