//! How much weight to put in a link, so that a backlog drains instead of missing slot after slot.

use hashbrown::HashMap;
use sb_group::Request;
use sb_protocol::Name;

const MAX_CANDIDATE: usize = MAX_LINK / 2;
const MIN_CANDIDATE: usize = 1024;
const MAX_LINK: usize = Request::MAX_LINK_WEIGHT;
const MIN_LINK: usize = 16_384;
/// A link should be decided within this much of its slot, so that the next can start on time.
const DECIDED_BY_PERCENT: u64 = 85;

pub(crate) struct Caps {
    /// The most that the bundles of the next link may weigh.
    pub(crate) link: usize,
    /// The same for the parts of each ledger's next candidate.
    candidates: HashMap<Name, usize>,
}

impl Default for Caps {
    fn default() -> Self {
        Self { link: MAX_LINK * 3 / 4, candidates: HashMap::new() }
    }
}

impl Caps {
    /// A link of this `weight` was decided when `percent` of its slot had passed.
    pub(crate) fn decided(&mut self, weight: usize, percent: u64) {
        let would_fit = weight * DECIDED_BY_PERCENT as usize / percent.max(1) as usize;
        let cap = match percent {
            // A small link that is late tells of a fault, not of what fits.
            DECIDED_BY_PERCENT.. => would_fit.clamp(self.link * 2 / 3, self.link),
            _ => would_fit.clamp(self.link, self.link * 5 / 4),
        };
        self.link = cap.clamp(MIN_LINK, MAX_LINK);
    }

    pub(crate) fn of(&self, ledger: Name) -> usize {
        self.candidates.get(&ledger).copied().unwrap_or(MAX_CANDIDATE)
    }

    pub(crate) fn kept_up(&mut self, ledger: Name) {
        self.candidates.insert(ledger, (self.of(ledger) * 2).min(MAX_CANDIDATE));
    }

    /// Most misses are a fault, not the load, and the next slot must then take several slots' worth.
    /// So the first miss, of at least this `weight`, only brings the cap within reach, and each further one halves it.
    pub(crate) fn missed(&mut self, ledger: Name, weight: usize) {
        self.candidates.insert(ledger, (self.of(ledger).min(16 * weight) / 2).max(MIN_CANDIDATE));
    }
}
