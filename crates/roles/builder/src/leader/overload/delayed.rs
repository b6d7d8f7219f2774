//! The bundles that a ledger has kept waiting.
//!
//! Such a bundle counts in that ledger's line alone, until it ends. It is tried again in every slot, and if it counted
//! in everyone's line meanwhile, one ledger's backlog would get the others' bundles refused.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use sb_protocol::{BundleId, Load, Name};

#[derive(Default)]
pub(crate) struct Delayed {
    /// The ledger that each has waited for last, and its weight.
    bundles: HashMap<BundleId, (Name, usize)>,
    by_ledger: BTreeMap<Name, Load>,
    weight: usize,
}

impl Delayed {
    /// Notes that the bundle `id` of this `weight` has to wait for `ledger`.
    pub(crate) fn note(&mut self, id: BundleId, weight: usize, ledger: Name) {
        self.forget(&id);
        self.bundles.insert(id, (ledger, weight));
        self.by_ledger.entry(ledger).or_default().insert(weight);
        self.weight += weight;
    }

    pub(crate) fn forget(&mut self, id: &BundleId) {
        if !self.bundles.is_empty()
            && let Some((ledger, weight)) = self.bundles.remove(id)
        {
            self.by_ledger.get_mut(&ledger).expect("it was counted there").remove(weight);
            self.weight -= weight;
        }
    }

    pub(crate) fn contains(&self, id: &BundleId) -> bool {
        self.bundles.contains_key(id)
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    pub(crate) fn by_ledger(&self) -> impl Iterator<Item = (Name, Load)> {
        self.by_ledger.iter().map(|(&ledger, &load)| (ledger, load))
    }
}
