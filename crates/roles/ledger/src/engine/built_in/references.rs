//! The orders' references that a ledger remembers, each with the bundle that has used it.

use sb_execution::{Key, References};
use sb_protocol::BundleId;
use sb_store::{Store, StoreError, StreamId, Table, Value};
use serde::{Deserialize, Serialize};

/// The day that is promised, and some to spare.
const REMEMBERED_S: u32 = 86_400 + 600;
/// The most that one housekeeping moves the clock. A reference is dated by the housekeeping before it, so the whole of a
/// long pause would otherwise count towards the age of one that landed just after it.
const MAX_TICK_MS: u64 = 60_000;
/// The search for old references goes round the table in this time.
const ROUND_MS: u64 = 1_000_000;

pub(super) struct Remembered {
    table: Table<Use>,
    pub(super) sweep: Sweep,
}

/// What a checkpoint holds besides the table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Sweep {
    /// It follows the group's running time, so no wall clock can move it, and it never outruns the true time.
    clock_ms: u64,
    /// At the last housekeeping.
    running_ms: u64,
    /// The next entry to look at.
    position: usize,
}

#[derive(Default)]
struct Use {
    by: BundleId,
    /// By [`Sweep::clock_ms`].
    at_s: u32,
}

impl Remembered {
    pub(super) fn open(store: &mut Store, stream: StreamId, sweep: Sweep) -> Result<Self, StoreError> {
        Ok(Self { table: Table::open(store, stream)?, sweep })
    }

    /// The value of one of the [counters of references](References::has_counter).
    pub(super) fn counter(&self, key: &Key) -> u64 {
        if *key == References::count() { self.count() } else { self.user(key).is_some().into() }
    }

    pub(super) fn count(&self) -> u64 {
        self.table.len() as u64
    }

    pub(super) fn user(&self, uses: &Key) -> Option<BundleId> {
        self.table.get(&uses.0).map(|it| it.by)
    }

    pub(super) fn insert(&mut self, store: &mut Store, uses: &Key, by: BundleId) {
        self.table.set(store, uses.0, Use { by, at_s: self.now_s() });
    }

    /// Looks at the next few entries, and forgets the old ones among them.
    pub(super) fn forget_old(&mut self, store: &mut Store, running_ms: u64) {
        let tick_ms = running_ms.saturating_sub(self.sweep.running_ms).min(MAX_TICK_MS);
        self.sweep = Sweep { clock_ms: self.sweep.clock_ms + tick_ms, running_ms, ..self.sweep };
        // Twice the share, since the place of one that is removed is looked at again.
        for _ in 0..(2 * self.count() * tick_ms).div_ceil(ROUND_MS) {
            if self.sweep.position >= self.table.len() {
                self.sweep.position = 0;
            }
            let (&key, used) = self.table.entry_at(self.sweep.position);
            if self.now_s() - used.at_s >= REMEMBERED_S {
                self.table.remove(store, &key);
            } else {
                self.sweep.position += 1;
            }
        }
        self.table.tidy(store);
    }

    fn now_s(&self) -> u32 {
        (self.sweep.clock_ms / 1000) as u32
    }
}

impl Value for Use {
    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.by.0);
        u64::from(self.at_s).encode(buffer);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let by = BundleId(bytes.split_off(..size_of::<BundleId>())?.try_into().ok()?);
        Some(Self { by, at_s: u64::decode(bytes)?.try_into().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sb_host::MemoryDisk;
    use sb_protocol::Address;
    use sb_store::StoreConfig;

    use super::*;

    fn open() -> (Store, Remembered) {
        let mut store = Store::create(Arc::new(MemoryDisk::default()), StoreConfig::STANDARD).unwrap();
        let references = Remembered::open(&mut store, StreamId(0), Sweep::default()).unwrap();
        (store, references)
    }

    fn key(number: u64) -> Key {
        References::uses(Address::default(), &number.to_be_bytes())
    }

    #[test]
    fn each_is_remembered_for_a_day_and_less_than_an_hour_more() {
        let (mut store, mut references) = open();
        for second in 0..2 * 86_400 {
            references.insert(&mut store, &key(second), BundleId::default());
            references.forget_old(&mut store, second * 1000);
            let is_kept_at = |age_s| second.checked_sub(age_s).map(|it| references.user(&key(it)).is_some());
            assert!(is_kept_at(86_400) != Some(false) && is_kept_at(90_000) != Some(true), "{second}");
        }
    }

    #[test]
    fn a_pause_before_a_reference_has_landed_does_not_age_it() {
        let (mut store, mut references) = open();
        references.insert(&mut store, &key(0), BundleId::default());
        (0..86_400).for_each(|second| references.forget_old(&mut store, (7 * 86_400 + second) * 1000));
        assert_eq!(references.count(), 1);
    }
}
