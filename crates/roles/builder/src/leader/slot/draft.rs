//! The bundles for one slot's link, and what to ask each ledger about.
//!
//! It is drawn up little by little as bundles arrive, so that next to nothing is left to do when a
//! batch begins, and so that no backlog ever keeps the leader from its followers for long. It goes on growing until
//! the link's close, so its caps count over all batches.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::{HashMap, HashSet};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Load, Name, Network};
use smallvec::SmallVec;

use super::{
    copy::{LedgerCopy, Part},
    deferrals::{Account, credited},
    size::LinkSize,
};
use crate::leader::{
    Context,
    overload::{admission::is_full, held::Held},
    staging::Staging,
};

/// Only drafting has a bundle staged again, so in a long slot the draft begins anew this often.
const MAX_AGE_MS: u64 = 4000;
/// The most weight that is drafted of the bundles that are stuck on one ledger. They take other ledgers' room too.
const MAX_STUCK_WEIGHT: usize = 8192;
/// A ledger that gives verdicts takes about so many times as long over a unit of weight as one that shows values.
const CHECK_FACTOR: usize = 10;

/// One ledger's side of a draft.
pub(crate) struct Lane {
    pub(crate) copy: LedgerCopy,
    /// Whether the link has a part on it.
    pub(crate) is_used: bool,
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
    /// Each with its place in [`Draft::lanes`].
    pub(crate) parts: SmallVec<[(u16, Part); 4]>,
}

impl Drafted {
    /// Whether all its parts can be run.
    pub(crate) fn is_known(&self, lanes: &[Lane]) -> bool {
        self.parts.iter().all(|&(lane, part)| lanes[usize::from(lane)].copy.knows(part))
    }
}

/// What says which bundles a draft takes.
pub(crate) struct Limits<'a> {
    pub(crate) is_up: &'a dyn Fn(Name) -> bool,
    pub(crate) size: &'a LinkSize,
    pub(crate) held: &'a Held,
}

#[derive(Default)]
pub(crate) struct Draft {
    pub(crate) bundles: Vec<Drafted>,
    pub(crate) lanes: Vec<Lane>,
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
    /// Begins anew if it is out of date. That is only for a draft whose slot has not begun.
    pub(crate) fn renew(&mut self, now_ms: u64, is_up: &dyn Fn(Name) -> bool) {
        // The bundles of a ledger that is back are ahead in line of those drafted since.
        if self.down.iter().any(|&ledger| is_up(ledger))
            || self.begun_ms.is_some_and(|it| now_ms > it + MAX_AGE_MS)
        {
            *self = Self::default();
        }
        self.begun_ms.get_or_insert(now_ms);
    }

    /// Looks at more bundles of the line, of about `most` weight, and says whether that was all of them.
    pub(crate) fn extend(
        &mut self,
        cx: &Context,
        limits: &Limits,
        staging: &mut Staging,
        most: usize,
    ) -> bool {
        let (now_ms, held, cap) = (cx.host.uptime_ms(), limits.held, limits.size.per_slot());
        // After a step of the time, bundles stay pending that no ledger would take. They must take no room.
        let start_s = cx.start_ms(cx.slot()).div_ceil(1000);
        let expiries_s = start_s..=cx.latest_expiry_s() + u64::from(Network::LONGEST_LIFETIME_S);
        let mut weight_seen = 0;
        for (count, (turn, bundle)) in cx.core().free_from(self.next_turn).enumerate() {
            if weight_seen >= most {
                return false;
            }
            if count % CheckedBundle::WARM_BATCH == 0 {
                let next = cx.core().free_from(turn).take(CheckedBundle::WARM_BATCH).map(|(_, it)| &**it);
                let next = Vec::from_iter(next);
                CheckedBundle::warm(next.iter().copied());
                staging.warm(next.iter().map(|it| &it.id));
            }
            let weight = bundle.weight();
            weight_seen += weight;
            self.next_turn = turn + 1;
            if !expiries_s.contains(&bundle.id.expiry_s().into()) {
                self.passed_over += weight;
                continue;
            }
            let lane_of = |ledger| self.lane_of(cx, limits, ledger);
            let places: Option<SmallVec<[u16; 4]>> = bundle.ledgers().iter().copied().map(lane_of).collect();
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
                (false, Some(_)) if is_full(self.weight, cap, is_prompt) => {}
                (false, Some(places)) if self.take_room(&bundle.bundle, &places, is_prompt) => {
                    self.weight += weight;
                    self.add(turn, bundle, &places)
                }
                (false, _) => self.passed_over += weight,
            }
        }
        true
    }

    /// Whether it has left bundles out for a ledger's cap that has since been raised.
    pub(crate) fn was_held_back(&self, size: &LinkSize) -> bool {
        self.lanes.iter().any(|it| it.left_over.total() > 0 && it.cap < size.per_slot_on(it.copy.ledger))
    }

    /// The weight of ordinary bundles that would take as long as its longest check.
    pub(crate) fn check_weight(&self) -> usize {
        let checked = self.lanes.iter().filter(|lane| lane.copy.gives_verdicts);
        CHECK_FACTOR * checked.map(|lane| lane.load.total()).max().unwrap_or(0)
    }

    /// Whether any of its parts are on a ledger that gives verdicts.
    pub(crate) fn has_checks(&self) -> bool {
        self.lanes.iter().any(|lane| lane.copy.verdicts.has_parts())
    }

    /// The first turn that it has not looked at.
    pub(crate) fn next_turn(&self) -> u64 {
        self.next_turn
    }

    /// The place of the ledger's lane, which is made if need be, unless the ledger is down.
    pub(crate) fn lane_of(&mut self, cx: &Context, limits: &Limits, ledger: Name) -> Option<u16> {
        if let Some(&place) = self.places.get(&ledger) {
            return Some(place);
        }
        if self.down.contains(&ledger) || !(limits.is_up)(ledger) {
            self.down.insert(ledger);
            return None;
        }
        let (rules, place) = (cx.settings.rulebook.of(cx.network, ledger)?.clone(), self.lanes.len() as u16);
        self.lanes.push(Lane {
            copy: LedgerCopy::new(ledger, rules),
            is_used: false,
            load: Load::default(),
            cap: limits.size.per_slot_on(ledger),
            left_over: Load::default(),
            stuck: 0,
        });
        self.places.insert(ledger, place);
        Some(place)
    }

    /// The ledger's lane, if it has one.
    pub(crate) fn lane(&mut self, ledger: Name) -> Option<&mut Lane> {
        Some(&mut self.lanes[usize::from(*self.places.get(&ledger)?)])
    }

    /// Counts a bundle that is stuck on `ledger`, which has a lane, and says whether it is within their bound.
    fn take_stuck(&mut self, ledger: Name, weight: usize) -> bool {
        let lane = self.lane(ledger).expect("one of the bundle's ledgers");
        lane.stuck += weight;
        if lane.stuck > MAX_STUCK_WEIGHT {
            lane.left_over.insert(weight);
        }
        lane.stuck <= MAX_STUCK_WEIGHT
    }

    /// Counts the bundle against its ledgers' caps, unless one of their candidates is full.
    fn take_room(&mut self, bundle: &Bundle, places: &[u16], is_prompt: impl Fn() -> bool) -> bool {
        let weigh =
            |&place: &u16| (usize::from(place), bundle.weight_on(self.lanes[usize::from(place)].copy.ledger));
        let parts: SmallVec<[_; 4]> = places.iter().map(weigh).collect();
        let has_no_room = |&&(at, weight): &&(usize, usize)| {
            is_full(self.lanes[at].load.against(weight), self.lanes[at].cap, &is_prompt)
        };
        if let Some(&(full, weight)) = parts.iter().find(has_no_room) {
            self.lanes[full].left_over.insert(weight);
            return false;
        }
        parts.into_iter().for_each(|(at, weight)| self.lanes[at].load.insert(weight));
        true
    }

    fn add(&mut self, turn: u64, bundle: &Arc<CheckedBundle>, places: &[u16]) {
        let add = |&place: &u16| (place, self.lanes[usize::from(place)].copy.add(turn, bundle));
        let parts = places.iter().map(add).collect();
        self.bundles.push(Drafted { turn, id: bundle.id, bundle: bundle.clone(), parts });
    }
}
