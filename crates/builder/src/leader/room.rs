//! How many parts to offer each ledger, so that a backlog drains instead of missing slot after slot.

use hashbrown::HashMap;
use sb_protocol::Name;

const MAX_PARTS: usize = 1 << 17;
const MIN_PARTS: usize = 256;

#[derive(Clone, Copy)]
struct Room {
    cap: usize,
    /// The parts taken in this slot.
    taken: usize,
    /// The parts that this ledger kept from landing in this slot.
    left_over: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { cap: MAX_PARTS, taken: 0, left_over: 0 }
    }
}

/// Each ledger's share of the slot.
#[derive(Default)]
pub(super) struct Rooms(HashMap<Name, Room>);

impl Rooms {
    pub(super) fn start_slot(&mut self) {
        self.0.values_mut().for_each(|room| (room.taken, room.left_over) = (0, 0));
    }

    /// Takes a place on each of these ledgers, or on none.
    pub(super) fn take(&mut self, ledgers: &[Name]) -> bool {
        let is_full = |ledger: &&Name| self.0.get(*ledger).is_some_and(|room| room.taken >= room.cap);
        if let Some(&full) = ledgers.iter().find(is_full) {
            self.leave_over(full, 1);
            return false;
        }
        ledgers.iter().for_each(|&ledger| self.0.entry(ledger).or_default().taken += 1);
        true
    }

    pub(super) fn has_taken(&self, ledger: Name) -> bool {
        self.0.get(&ledger).is_some_and(|room| room.taken > 0)
    }

    pub(super) fn leave_over(&mut self, ledger: Name, parts: usize) {
        self.0.entry(ledger).or_default().left_over += parts;
    }

    pub(super) fn left_over(&self, ledger: Name) -> usize {
        self.0.get(&ledger).map_or(0, |room| room.left_over)
    }

    pub(super) fn kept_up(&mut self, ledger: Name) {
        let room = self.0.entry(ledger).or_default();
        room.cap = (room.cap * 2).min(MAX_PARTS);
    }

    /// Most misses are a fault, not the load, and the next slot must then take several slots' worth.
    /// So the first miss only brings the cap within reach, and each further one halves it.
    pub(super) fn missed(&mut self, ledger: Name) {
        let room = self.0.entry(ledger).or_default();
        room.cap = (room.cap.min(16 * room.taken) / 2).max(MIN_PARTS);
    }
}
