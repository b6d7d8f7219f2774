//! What a parking ledger's operator lets into its blocks.

use std::collections::BTreeSet;

use sb_ledger::Policy;
use sb_protocol::{Address, CheckedBundle, LinkAt, Name, Veto};
use serde::Deserialize;

use crate::rules::PARK;

/// Only staff may park in a garage whose name starts with this.
const STAFF_PREFIX: &str = "staff-";

/// The `[policy]` table of a parking ledger's config.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Gate {
    staff: BTreeSet<Address>,
    /// How many bundles with arriving cars one block takes. The others queue for the next.
    arrivals_per_block: u32,
    /// The height of the last block reviewed, and its arrivals so far.
    #[serde(skip)]
    arrived: (u64, u32),
}

impl Default for Gate {
    fn default() -> Self {
        Self { staff: BTreeSet::new(), arrivals_per_block: 2, arrived: (0, 0) }
    }
}

impl Policy for Gate {
    /// No single can park: its payment is on another ledger.
    fn allows(&mut self, _: Name, _: &CheckedBundle) -> bool {
        true
    }

    fn review(&mut self, ledger: Name, link: LinkAt, bundle: &CheckedBundle) -> Option<Veto> {
        let arrivals = || bundle.bundle.part(ledger).map(|(_, step)| step).filter(|step| step.action == PARK);
        if arrivals()
            .any(|car| car.asset.as_str().starts_with(STAFF_PREFIX) && !self.staff.contains(&car.from))
        {
            return Some(Veto::Never);
        }
        arrivals().next()?;
        let earlier = if self.arrived.0 == link.height { self.arrived.1 } else { 0 };
        self.arrived = (link.height, earlier + 1);
        (earlier >= self.arrivals_per_block).then_some(Veto::NotNow)
    }
}
