//! Bundles that depended on others in the last slot, and wait for another try.
//!
//! One sender can keep any number waiting for each other, at no cost, until they expire. So they have
//! a bound of their own, and take no room from bundles that have not had a try yet. The ends of the
//! longest lines are the *surplus* beyond that bound. Those get one more try, as if they were new, since
//! what they waited for has often landed by then.
//!
//! One that is surplus again fails as `held`, but only once its ledger has shown that it is (rule 7).
//! The simulation is no proof of that: it counts parts as open that the ledger may never seal.
//! If the ledger does not show it, the bundle is surplus a third time, and is then *stuck* on that ledger.

use std::{collections::BTreeMap, hash::Hash, mem};

use hashbrown::HashMap;
use sb_protocol::{Address, BundleId, Load, Name};

/// The most that the bundles which are tried again in one slot may weigh.
const MAX_RETRIED_WEIGHT: usize = 1 << 16;

/// A bundle with a step that depends on an open part.
pub(crate) struct Blocked {
    pub(crate) id: BundleId,
    pub(crate) weight: usize,
    pub(crate) ledger: Name,
    /// Who signed that step. Bundles that keep each other waiting for long spend from the same account.
    pub(crate) signer: Address,
}

#[derive(Default)]
pub(crate) struct Held {
    /// Those within the bound, each with its weight.
    retried: HashMap<BundleId, usize>,
    weight: usize,
    /// The pending bundles that have been surplus in any slot: in how many, and on which ledger in the last.
    surplus: HashMap<BundleId, (u8, Name)>,
    /// Those that are surplus again, by the ledger on which they were blocked.
    out_of_tries: BTreeMap<Name, Vec<BundleId>>,
    /// All of them, by the ledger on which they were blocked, until that has voted.
    unjudged: BTreeMap<Name, Vec<BundleId>>,
}

impl Held {
    /// Takes those that were `blocked` in this slot, in line order, in place of the last slot's.
    pub(crate) fn replace(&mut self, blocked: &[Blocked]) {
        let mut by_place_in_line: Vec<_> = blocked.iter().collect();
        if blocked.iter().map(|bundle| bundle.weight).sum::<usize>() > MAX_RETRIED_WEIGHT {
            take_turns(&mut by_place_in_line, |bundle| bundle.signer);
            // That a part depends on another is its ledger's word, so each ledger gets its share too.
            take_turns(&mut by_place_in_line, |bundle| bundle.ledger);
        }
        *self = Self { surplus: mem::take(&mut self.surplus), ..Self::default() };
        let mut retried = <Load>::default();
        for &Blocked { id, weight, ledger, .. } in by_place_in_line {
            if retried.has_room(weight, MAX_RETRIED_WEIGHT) {
                retried.insert(weight);
                self.retried.insert(id, weight);
                self.weight += weight;
            } else {
                let slots = self.surplus.get(&id).map_or(1, |(slots, _)| slots.saturating_add(1));
                self.surplus.insert(id, (slots, ledger));
                if slots > 1 {
                    self.out_of_tries.entry(ledger).or_default().push(id);
                }
            }
            self.unjudged.entry(ledger).or_default().push(id);
        }
    }

    pub(crate) fn contains(&self, id: &BundleId) -> bool {
        self.is_retried(id) || self.surplus.contains_key(id)
    }

    /// The ledger that keeps the bundle waiting, and has not shown that it is held.
    pub(crate) fn stuck_on(&self, id: &BundleId) -> Option<Name> {
        self.surplus.get(id).filter(|(slots, _)| *slots > 2).map(|&(_, ledger)| ledger)
    }

    /// Whether it is within the bound, and so needs no room in the next link.
    pub(crate) fn is_retried(&self, id: &BundleId) -> bool {
        self.retried.contains_key(id)
    }

    /// The weight of those within the bound that are still pending.
    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    pub(crate) fn finished(&mut self, id: &BundleId) {
        self.weight -= self.retried.remove(id).unwrap_or(0);
        self.surplus.remove(id);
    }

    /// Has a blocked bundle be judged on another of its ledgers too.
    pub(crate) fn judge_also_on(&mut self, ledger: Name, id: BundleId) {
        self.unjudged.entry(ledger).or_default().push(id);
    }

    /// Those that may surely fail once `ledger` has settled this slot's link.
    pub(crate) fn take_blocked_on(&mut self, ledger: Name) -> Vec<BundleId> {
        self.unjudged.remove(&ledger).unwrap_or_default()
    }

    /// Those that are to fail if `ledger` shows that they are held.
    pub(crate) fn take_out_of_tries(&mut self, ledger: Name) -> Vec<BundleId> {
        self.out_of_tries.remove(&ledger).unwrap_or_default()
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
