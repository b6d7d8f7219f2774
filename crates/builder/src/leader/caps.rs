//! How many parts to offer each ledger, so that a backlog drains instead of missing slot after slot.

use hashbrown::HashMap;
use sb_protocol::Name;

const MAX_PARTS: usize = 1 << 17;
const MIN_PARTS: usize = 1024;

/// Each ledger's cap.
#[derive(Default)]
pub(super) struct Caps(HashMap<Name, usize>);

impl Caps {
    pub(super) fn of(&self, ledger: Name) -> usize {
        self.0.get(&ledger).copied().unwrap_or(MAX_PARTS)
    }

    pub(super) fn kept_up(&mut self, ledger: Name) {
        self.0.insert(ledger, (self.of(ledger) * 2).min(MAX_PARTS));
    }

    /// Most misses are a fault, not the load, and the next slot must then take several slots' worth.
    /// So the first miss of so many `parts` only brings the cap within reach, and each further one halves it.
    pub(super) fn missed(&mut self, ledger: Name, parts: usize) {
        self.0.insert(ledger, (self.of(ledger).min(16 * parts) / 2).max(MIN_PARTS));
    }
}
