//! Bundles that depended on others in the last slot, and wait for another try.
//!
//! One sender can keep any number waiting for each other, at no cost, until they expire. So they have
//! a bound of their own, and take no room from bundles that have not had a try yet. The ends of the
//! longest lines are the *surplus* beyond that bound. Those get one more try, since what they waited for has often
//! landed by then. As much room again is kept for those tries, and the rest count as new bundles.
//!
//! One that is surplus again fails as `held`, but only once its ledger has shown that it is (rule 7).
//! The simulation is no proof of that: it counts parts as open that the ledger may never seal.
//! If the ledger does not show it, or only void parts have held it up, the bundle is surplus a third time. It is then
//! *stuck* on a ledger, which gets new bundles refused once too many are.

use std::{collections::BTreeMap, hash::Hash, mem};

use hashbrown::{HashMap, HashSet};
use sb_protocol::{Address, BundleId, Load, Name};

use crate::FailedPart;

/// The most that the bundles which are tried again in every slot may weigh.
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
    /// Those within the bound, or within that on second tries, each with its weight.
    retried: HashMap<BundleId, usize>,
    weight: usize,
    /// The pending bundles that have been surplus in any slot: in how many, and on which ledger in the last.
    surplus: HashMap<BundleId, (u8, Name)>,
    /// Those that are surplus again, by the ledger on which they were blocked.
    out_of_tries: BTreeMap<Name, Vec<BundleId>>,
    /// Those of them about which that ledger has been asked.
    asked: BTreeMap<Name, Vec<BundleId>>,
    /// Those that it has shown to be held, while the link is undecided.
    shown: Vec<FailedPart>,
    /// Those that only void parts have held up.
    spared: HashSet<BundleId>,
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
        let (mut retried, mut second_tries) = Default::default();
        for bundle @ &Blocked { id, ledger, .. } in by_place_in_line {
            if !self.retry_within(&mut retried, bundle) {
                let slots = self.surplus.get(&id).map_or(1, |(slots, _)| slots.saturating_add(1));
                self.surplus.insert(id, (slots, ledger));
                if slots > 1 {
                    self.out_of_tries.entry(ledger).or_default().push(id);
                } else {
                    self.retry_within(&mut second_tries, bundle);
                }
            }
            self.unjudged.entry(ledger).or_default().push(id);
        }
    }

    /// Has a bundle tried again beside the next link, and counts it in `load`, if that has room.
    fn retry_within(&mut self, load: &mut Load, &Blocked { id, weight, .. }: &Blocked) -> bool {
        let has_room = load.has_room(weight, MAX_RETRIED_WEIGHT);
        if has_room {
            load.insert(weight);
            self.retried.insert(id, weight);
            self.weight += weight;
        }
        has_room
    }

    /// Whether a bundle is surplus, or may become so in a review that tries this much `rested` weight again.
    pub(crate) fn is_crowded(&self, rested: usize) -> bool {
        !self.surplus.is_empty() || 2 * rested > MAX_RETRIED_WEIGHT
    }

    pub(crate) fn contains(&self, id: &BundleId) -> bool {
        self.is_retried(id) || self.surplus.contains_key(id)
    }

    /// The ledger that keeps the bundle waiting, and has not shown that it is held.
    pub(crate) fn stuck_on(&self, id: &BundleId) -> Option<Name> {
        self.surplus.get(id).filter(|(slots, _)| *slots > 2).map(|&(_, ledger)| ledger)
    }

    /// Whether it is within a bound, and so needs no room in the next link.
    pub(crate) fn is_retried(&self, id: &BundleId) -> bool {
        self.retried.contains_key(id)
    }

    /// The weight of those within a bound that are still pending.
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
        let ids = self.out_of_tries.remove(&ledger).unwrap_or_default();
        self.asked.entry(ledger).or_default().extend(&ids);
        ids
    }

    /// Those that [`Held::take_out_of_tries`] has given out.
    pub(crate) fn take_asked(&mut self, ledger: Name) -> Vec<BundleId> {
        self.asked.remove(&ledger).unwrap_or_default()
    }

    /// Keeps one of those from failing. If it is stuck, it counts against `ledger`.
    pub(crate) fn spare(&mut self, id: BundleId, ledger: Name) {
        self.spared.insert(id);
        self.surplus.entry(id).and_modify(|surplus| surplus.1 = ledger);
    }

    /// Notes `parts` that their ledger has shown to be held.
    pub(crate) fn note_shown(&mut self, parts: impl Iterator<Item = FailedPart>) {
        self.shown.extend(parts);
    }

    /// Those of them that are not spared.
    pub(crate) fn take_shown(&mut self) -> impl Iterator<Item = FailedPart> {
        self.shown.drain(..).filter(|part| !self.spared.contains(&part.id))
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
