//! How far each installed filter that this gateway has served has got.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use alloy_primitives::B256;
use sb_client::eth::Cursor;
use sb_gateway::Origin;
use sb_protocol::Name;

use super::overload::memory::{Claim, Pool};

/// The cursor of a filter that nobody has asked about for so long makes way, if another finds no room.
const IDLE_AFTER: Duration = Duration::from_secs(300);
const CURSOR_BYTES: usize = 256;

struct Kept {
    told: Cursor,
    /// Whether a poll has a [`Turn`].
    is_moving: bool,
    asked_at: Instant,
    _room: Claim,
}

/// A filter's ledger, and its [key](sb_client::eth::InstalledFilter::key).
type Key = (Name, B256);

#[derive(Default)]
pub(super) struct Cursors(Mutex<BTreeMap<Key, Kept>>);

impl Cursors {
    /// The cursor under `key`, which begins at `start` if it is new. `None` if there is no room for it.
    pub(super) fn look_up(
        &self,
        (pool, origin): (&Pool, Origin),
        key: Key,
        start: Cursor,
        now: Instant,
    ) -> Option<Cursor> {
        let mut all = self.all();
        if let Some(kept) = all.get_mut(&key) {
            kept.asked_at = now;
            return Some(kept.told);
        }
        let room = pool.take(origin, CURSOR_BYTES).or_else(|| {
            all.retain(|_, kept| now < kept.asked_at + IDLE_AFTER);
            pool.take(origin, CURSOR_BYTES)
        })?;
        all.insert(key, Kept { told: start, is_moving: false, asked_at: now, _room: room });
        Some(start)
    }

    /// Of polls that overlap, only one gets the turn to move the cursor on `from` there.
    pub(super) fn take_turn(&self, key: Key, from: Cursor) -> Option<Turn<'_>> {
        self.all().get_mut(&key).filter(|it| it.told <= from && !it.is_moving)?.is_moving = true;
        Some(Turn { cursors: self, key, moved_to: from })
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Key, Kept>> {
        self.0.lock().expect("a panic stops the process")
    }
}

/// While it lasts, no other poll at this gateway moves that cursor.
pub(super) struct Turn<'a> {
    cursors: &'a Cursors,
    key: Key,
    /// Where it leaves the cursor.
    pub(super) moved_to: Cursor,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(kept) = self.cursors.all().get_mut(&self.key) {
            (kept.told, kept.is_moving) = (self.moved_to, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;
    use crate::rpc::overload::memory::Memory;

    #[test]
    fn a_strangers_cursors_are_bounded_and_displace_only_idle_ones() {
        let (cursors, pool, began) = (Cursors::default(), Memory::default().filters, Instant::now());
        let key = |filter: u64| (Name::new("cash"), U256::from(filter).into());
        let poll = |address: u8, filter, now| {
            let origin = Origin { address: [10, 0, 0, address].into(), connection: address.into() };
            cursors.look_up((&pool, origin), key(filter), Cursor::default(), now).is_some()
        };
        let (used, idle) = (1, 2);
        assert!(poll(1, used, began) && poll(2, idle, began));
        assert!((10..70_000).any(|filter| !poll(3, filter, began)));
        assert!(poll(4, 3, began));

        let later = began + IDLE_AFTER;
        assert!(poll(1, used, later) && poll(3, 4, later));
        assert_eq!([used, idle].map(|filter| cursors.all().contains_key(&key(filter))), [true, false]);
    }
}
