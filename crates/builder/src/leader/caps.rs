//! How much to put in a link, so that a backlog drains instead of missing slot after slot.

use hashbrown::HashMap;
use sb_protocol::Name;

const MAX_PARTS: usize = 1 << 17;
const MIN_PARTS: usize = 1024;
const MAX_BUNDLES: usize = 1 << 17;
const MIN_BUNDLES: usize = 8192;
/// A link should be decided within this much of its slot, so that the next can start on time.
const DECIDED_BY_PERCENT: u64 = 85;

pub(super) struct Caps {
    /// The most bundles in the next link.
    pub(super) bundles: usize,
    /// The most parts in each ledger's next candidate.
    parts: HashMap<Name, usize>,
}

impl Default for Caps {
    fn default() -> Self {
        Self { bundles: MAX_BUNDLES * 3 / 4, parts: HashMap::new() }
    }
}

impl Caps {
    /// A link of so many `bundles` was decided when `percent` of its slot had passed.
    pub(super) fn decided(&mut self, bundles: usize, percent: u64) {
        let would_fit = bundles * DECIDED_BY_PERCENT as usize / percent.max(1) as usize;
        let cap = match percent {
            // A small link that is late tells of a fault, not of what fits.
            DECIDED_BY_PERCENT.. => would_fit.clamp(self.bundles * 2 / 3, self.bundles),
            _ => would_fit.clamp(self.bundles, self.bundles * 5 / 4),
        };
        self.bundles = cap.clamp(MIN_BUNDLES, MAX_BUNDLES);
    }

    pub(super) fn of(&self, ledger: Name) -> usize {
        self.parts.get(&ledger).copied().unwrap_or(MAX_PARTS)
    }

    pub(super) fn kept_up(&mut self, ledger: Name) {
        self.parts.insert(ledger, (self.of(ledger) * 2).min(MAX_PARTS));
    }

    /// Most misses are a fault, not the load, and the next slot must then take several slots' worth.
    /// So the first miss of so many `parts` only brings the cap within reach, and each further one halves it.
    pub(super) fn missed(&mut self, ledger: Name, parts: usize) {
        self.parts.insert(ledger, (self.of(ledger).min(16 * parts) / 2).max(MIN_PARTS));
    }
}
