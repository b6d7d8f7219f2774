//! The bundles for the next slot, and the keys to ask each ledger for.
//!
//! It is drawn up little by little as bundles arrive, so that next to nothing is left to do when the
//! slot begins, and so that no backlog ever keeps the leader from its followers for long.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::{HashMap, HashSet};
use sb_execution::{Footprint, PartKeys, Rules};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Load, Name, Network};
use smallvec::SmallVec;

use super::deferrals::{Account, credited};
use crate::leader::{
    Context,
    overload::{admission::is_full, caps::Caps, held::Held},
    staging::Staging,
};

/// Only drafting has a bundle staged again, so in a long slot the draft begins anew this often.
const MAX_AGE_MS: u64 = 4000;
/// The most weight that is drafted of the bundles that are stuck on one ledger. They take other ledgers' room too.
const MAX_STUCK_WEIGHT: usize = 8192;

/// One ledger's side of a draft.
pub(crate) struct ReadSet {
    pub(crate) ledger: Name,
    pub(crate) rules: Arc<dyn Rules>,
    pub(crate) footprint: Footprint,
    /// The weight of its parts, but for those that are tried again.
    pub(crate) load: Load,
    cap: usize,
    /// The weight of the parts that were left out because this candidate was full, or stuck on this ledger.
    pub(crate) left_over: Load,
    /// The weight of the bundles that are stuck on this ledger.
    stuck: usize,
}

pub(crate) struct Drafted {
    pub(crate) turn: u64,
    pub(crate) id: BundleId,
    pub(crate) bundle: Arc<CheckedBundle>,
    /// Each with its place in [`Draft::read_sets`].
    pub(crate) parts: SmallVec<[(u16, PartKeys); 4]>,
}

#[derive(Default)]
pub(crate) struct Draft {
    pub(crate) bundles: Vec<Drafted>,
    pub(crate) read_sets: Vec<ReadSet>,
    /// The weight of its bundles, but for those that are tried again: they have a bound of their own.
    pub(crate) weight: usize,
    /// The weight that was left out because a ledger was down or its candidate full, or for its expiry.
    pub(crate) passed_over: usize,
    /// The accounts that are credited by the bundles which were left out because a ledger was down.
    pub(crate) awaited: HashSet<Account>,
    places: HashMap<Name, u16>,
    /// The ledgers that were down, and whose bundles were therefore passed over.
    down: BTreeSet<Name>,
    /// The first turn that has not been looked at.
    next_turn: u64,
    begun_ms: Option<u64>,
}

impl Draft {
    /// Looks at more bundles of the line, of about `most` weight, and says whether that was all of them.
    pub(crate) fn extend(
        &mut self,
        cx: &Context,
        (is_up, caps, held): (&dyn Fn(Name) -> bool, &Caps, &Held),
        staging: &mut Staging,
        most: usize,
    ) -> bool {
        let now_ms = cx.host.uptime_ms();
        // The bundles of a ledger that is back are ahead in line of those drafted since.
        if self.down.iter().any(|&ledger| is_up(ledger))
            || self.begun_ms.is_some_and(|it| now_ms > it + MAX_AGE_MS)
        {
            *self = Self::default();
        }
        self.begun_ms.get_or_insert(now_ms);
        // After a step of the time, bundles stay pending that no ledger would take. They must take no room.
        let start_s = cx.start_ms(cx.slot()).div_ceil(1000);
        let expiries_s = start_s..=cx.latest_expiry_s() + u64::from(Network::LONGEST_LIFETIME_S);
        let mut weight_seen = 0;
        for (turn, bundle) in cx.core().free_from(self.next_turn) {
            if weight_seen >= most {
                return false;
            }
            let weight = bundle.bundle.weight();
            weight_seen += weight;
            self.next_turn = turn + 1;
            if !expiries_s.contains(&bundle.id.expiry_s().into()) {
                self.passed_over += weight;
                continue;
            }
            let read_set_of = |ledger| self.read_set_of(cx, is_up, caps, ledger);
            let places: Option<SmallVec<[u16; 4]>> =
                bundle.bundle.ledgers().into_iter().map(read_set_of).collect();
            staging.keep(cx.network, bundle, now_ms, places.is_some());
            if places.is_none() {
                self.awaited.extend(credited(&bundle.bundle));
            }
            let places = places.filter(|_| !staging.is_overdue(&bundle.id, now_ms, cx.network.slot_ms));
            let is_prompt = || staging.is_prompt(&bundle.id, now_ms);
            match (held.is_retried(&bundle.id), places) {
                (true, Some(places)) => self.add(turn, bundle, &places),
                (true, None) => {}
                (false, Some(_))
                    if held.stuck_on(&bundle.id).is_some_and(|it| !self.take_stuck(it, weight)) =>
                {
                    self.passed_over += weight
                }
                // The link is full. Only prompt bundles behind this one may get in.
                (false, Some(_)) if is_full(self.weight, caps.link, is_prompt) => {}
                (false, Some(places)) if self.take_room(&bundle.bundle, &places, is_prompt) => {
                    self.add(turn, bundle, &places)
                }
                (false, _) => self.passed_over += weight,
            }
        }
        true
    }

    /// The place of the ledger's read set, unless the ledger is down.
    fn read_set_of(
        &mut self,
        cx: &Context,
        is_up: &dyn Fn(Name) -> bool,
        caps: &Caps,
        ledger: Name,
    ) -> Option<u16> {
        if let Some(&place) = self.places.get(&ledger) {
            return Some(place);
        }
        if self.down.contains(&ledger) || !is_up(ledger) {
            self.down.insert(ledger);
            return None;
        }
        let (rules, place) = (cx.settings.of(cx.network, ledger)?.clone(), self.read_sets.len() as u16);
        let (footprint, cap) = (Footprint::default(), caps.of(ledger));
        self.read_sets.push(ReadSet {
            ledger,
            rules,
            footprint,
            load: Load::default(),
            cap,
            left_over: Load::default(),
            stuck: 0,
        });
        self.places.insert(ledger, place);
        Some(place)
    }

    /// Counts a bundle that is stuck on `ledger`, which has a read set, and says whether it is within their bound.
    fn take_stuck(&mut self, ledger: Name, weight: usize) -> bool {
        let read_set = &mut self.read_sets[usize::from(self.places[&ledger])];
        read_set.stuck += weight;
        if read_set.stuck > MAX_STUCK_WEIGHT {
            read_set.left_over.insert(weight);
        }
        read_set.stuck <= MAX_STUCK_WEIGHT
    }

    /// Counts the bundle against the caps, unless one of its ledgers' candidates is full.
    fn take_room(&mut self, bundle: &Bundle, places: &[u16], is_prompt: impl Fn() -> bool) -> bool {
        let places = || places.iter().map(|&place| usize::from(place));
        let has_no_room = |read_set: &ReadSet| {
            is_full(read_set.load.against(bundle.weight_on(read_set.ledger)), read_set.cap, &is_prompt)
        };
        if let Some(full) = places().find(|&at| has_no_room(&self.read_sets[at])) {
            let ReadSet { left_over, ledger, .. } = &mut self.read_sets[full];
            left_over.insert(bundle.weight_on(*ledger));
            return false;
        }
        for at in places() {
            let ReadSet { load, ledger, .. } = &mut self.read_sets[at];
            load.insert(bundle.weight_on(*ledger));
        }
        self.weight += bundle.weight();
        true
    }

    fn add(&mut self, turn: u64, bundle: &Arc<CheckedBundle>, places: &[u16]) {
        let parts = places.iter().map(|&place| {
            let read_set = &mut self.read_sets[usize::from(place)];
            (place, read_set.footprint.add(&*read_set.rules, &bundle.bundle, read_set.ledger))
        });
        let parts = parts.collect();
        self.bundles.push(Drafted { turn, id: bundle.id, bundle: bundle.clone(), parts });
    }
}
