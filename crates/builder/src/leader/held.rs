//! Bundles that depended on others in the last slot, and wait for another try.
//!
//! One sender can keep any number waiting for each other, at no cost, until they expire. So they have
//! a bound of their own, and take no room from bundles that have not had a try yet. Beyond that bound
//! they fail as `held`, from the ends of the longest lines.

use std::{collections::BTreeMap, hash::Hash, mem};

use hashbrown::HashMap;
use sb_protocol::{Address, BundleId, Failure, Load, Name, Reason};

/// The most that the bundles which are tried again in one slot may weigh.
const MAX_RETRIED_WEIGHT: usize = 1 << 16;

/// A bundle with a step that depends on an open part.
pub(super) struct Blocked {
    pub(super) id: BundleId,
    pub(super) weight: usize,
    pub(super) ledger: Name,
    pub(super) step: u8,
    /// Who signed that step. Bundles that keep each other waiting for long spend from the same account.
    pub(super) signer: Address,
}

/// What is to become of a held bundle, unless the link's outcome fails it first.
#[derive(Clone, Copy)]
pub(super) enum Prospect {
    Retry,
    Fail,
}

#[derive(Default)]
pub(super) struct Held {
    bundles: HashMap<BundleId, (usize, Prospect)>,
    weight: usize,
    /// Those that are to fail, in an order that does not depend on the map's.
    surplus: Vec<(BundleId, Failure)>,
    /// By the ledger on which they were blocked, until that has voted.
    unjudged: BTreeMap<Name, Vec<BundleId>>,
}

impl Held {
    /// Those that were `blocked` in this slot, in line order.
    pub(super) fn new(blocked: &[Blocked]) -> Self {
        let mut by_place_in_line: Vec<_> = blocked.iter().collect();
        let weight = blocked.iter().map(|bundle| bundle.weight).sum();
        if weight > MAX_RETRIED_WEIGHT {
            take_turns(&mut by_place_in_line, |bundle| bundle.signer);
            // That a part depends on another is its ledger's word, so each ledger gets its share too.
            take_turns(&mut by_place_in_line, |bundle| bundle.ledger);
        }
        let (mut held, mut retried) = (Self { weight, ..Self::default() }, <Load>::default());
        for &Blocked { id, weight, ledger, step, .. } in by_place_in_line {
            let prospect = if retried.has_room(weight, MAX_RETRIED_WEIGHT) {
                retried.insert(weight);
                Prospect::Retry
            } else {
                held.surplus.push((id, Failure::at(step, ledger, Reason::Held)));
                Prospect::Fail
            };
            held.unjudged.entry(ledger).or_default().push(id);
            held.bundles.insert(id, (weight, prospect));
        }
        held
    }

    pub(super) fn prospect(&self, id: &BundleId) -> Option<Prospect> {
        self.bundles.get(id).map(|&(_, prospect)| prospect)
    }

    /// The weight of those that are still pending.
    pub(super) fn weight(&self) -> usize {
        self.weight
    }

    pub(super) fn finished(&mut self, id: &BundleId) {
        self.weight -= self.bundles.remove(id).map_or(0, |(weight, _)| weight);
    }

    /// Those that may surely fail once `ledger` has settled this slot's link.
    pub(super) fn take_blocked_on(&mut self, ledger: Name) -> Vec<BundleId> {
        self.unjudged.remove(&ledger).unwrap_or_default()
    }

    /// The failures of those that are not tried again.
    pub(super) fn take_surplus(&mut self) -> Vec<(BundleId, Failure)> {
        let mut surplus = mem::take(&mut self.surplus);
        surplus.retain(|(id, _)| self.bundles.contains_key(id));
        surplus
    }
}

/// Puts the first bundle of each line first, then the second of each, and so on.
fn take_turns<L: Hash + Eq>(bundles: &mut [&Blocked], line_of: impl Fn(&Blocked) -> L) {
    let mut lengths = HashMap::<L, usize>::new();
    bundles.sort_by_cached_key(|bundle| {
        let length = lengths.entry(line_of(bundle)).or_default();
        mem::replace(length, *length + 1)
    });
}
