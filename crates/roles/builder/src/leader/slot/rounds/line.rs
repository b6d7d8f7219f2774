//! The line, as rounds go through it.
//!
//! A round must cost time only for the bundles that it tries. So each bundle is looked at once as it comes, and one
//! that cannot land is *parked* until what it waits for has changed. A down ledger's backlog costs the rounds nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    hint::black_box,
    mem,
    sync::Arc,
};

use hashbrown::HashMap;
use sb_protocol::{BundleId, CheckedBundle, Load, Name};

use super::super::{
    arrivals::Arrivals,
    carts::Carts,
    deferrals::{Account, credited},
    draft::{Draft, LeftOut, Limits},
};
use crate::{
    leader::{Context, overload::delayed::Delayed, staging::Staging},
    state::InLine,
};

/// A bundle that ledgers have put off so often in one slot rests until the next. The first times may be chance.
const MAX_PUT_OFF: u8 = 3;

/// What a parked bundle waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Until {
    /// A round with room for it.
    Room,
    /// One with room on this ledger.
    RoomOn(Name),
    /// This ledger's return.
    Up(Name),
    /// This ledger's next block.
    Cut(Name),
    /// The next slot, by which its lender may have landed.
    Slot,
    /// The next review. It *rests* meanwhile: it is unlikely to land, and nothing says when that changes.
    Review,
}

/// Bundles by their turns.
type Queue = BTreeMap<u64, Arc<CheckedBundle>>;

/// Each free bundle before `next_turn` is in one place: here, or in a draft.
#[derive(Default)]
pub(super) struct Line {
    /// The first turn that has not been looked at.
    next_turn: u64,
    /// The turns of those for the next draft.
    ready: BTreeSet<u64>,
    /// Those that were on their way to a ledger when a round was due, and their weight.
    unstaged: BTreeSet<u64>,
    unstaged_weight: usize,
    /// None is empty.
    queues: BTreeMap<Until, Queue>,
    /// What each waits for, its turn, and its first turn.
    parked: HashMap<BundleId, (Until, u64, u64)>,
    /// Those that a ledger has kept waiting, whether or not they are still parked.
    delayed: Delayed,
    /// The weight of the others that are parked for anything but room.
    resting_weight: usize,
    /// The queues that the next draft has had its share of.
    released: BTreeSet<Until>,
    /// The accounts that parked bundles credit, each with the first turn of every bundle that does.
    awaited: BTreeSet<(Account, u64)>,
    /// How often each bundle has been put off in this slot, and by which ledger last.
    put_off: HashMap<BundleId, (u8, Name)>,
    pub(super) arrivals: Arrivals,
    pub(super) carts: Carts,
}

impl Line {
    /// Whether it has nothing to try again.
    pub(super) fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.unstaged.is_empty() && self.parked.is_empty()
    }

    /// The first turn that it has not looked at.
    pub(super) fn next_turn(&self) -> u64 {
        self.next_turn
    }

    /// The weight that waits for something else than its turn, or has waited for a ledger.
    pub(super) fn passed_over(&self) -> usize {
        self.delayed.weight() + self.resting_weight
    }

    /// What is still pending of that which each ledger has kept waiting.
    pub(super) fn left_over(&self) -> impl Iterator<Item = (Name, Load)> {
        self.delayed.by_ledger()
    }

    /// The first turn of the earliest parked bundle that credits `account`.
    pub(super) fn first_parked_lender(&self, account: &Account) -> Option<u64> {
        self.awaited.range((*account, 0)..=(*account, u64::MAX)).next().map(|&(_, turn)| turn)
    }

    /// Those that the present round lacks, and that the next will try.
    pub(super) fn left_for_next<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = InLine<'a>> {
        self.unstaged.iter().chain(&self.ready).filter_map(|&turn| cx.core().in_line_at(turn))
    }

    /// Releases what has waited for a cut, and returns its weight.
    pub(super) fn begin_slot(&mut self, cx: &Context) -> usize {
        self.arrivals.begin_slot(cx);
        self.carts.forget_ended(cx.core());
        self.put_off.clear();
        self.release_all(|until| matches!(until, Until::Cut(_) | Until::Slot))
    }

    /// Has all those go into the next draft whose wait `is_over`, and returns their weight.
    pub(super) fn release_all(&mut self, is_over: impl Fn(&Until) -> bool) -> usize {
        let over = Vec::from_iter(self.queues.keys().copied().filter(is_over));
        over.into_iter().map(|until| self.release(until, usize::MAX)).sum()
    }

    /// Counts that `ledger` has said *not now* to the bundle `id`.
    pub(super) fn note_put_off(&mut self, id: BundleId, ledger: Name) {
        let times = self.put_off.get(&id).map_or(1, |(times, _)| times.saturating_add(1));
        self.put_off.insert(id, (times, ledger));
    }

    /// Has the next draft begin with those that were not staged, and take its share of each queue.
    pub(super) fn renew(&mut self) {
        if self.ready.len() < self.unstaged.len() {
            mem::swap(&mut self.ready, &mut self.unstaged);
        }
        self.ready.extend(mem::take(&mut self.unstaged));
        self.unstaged_weight = 0;
        self.released.clear();
    }

    /// Has a bundle that is in no draft go into the next one, if it is pending.
    pub(super) fn retry(&mut self, cx: &Context, id: &BundleId) {
        if let Some(turn) = cx.core().turn(id).filter(|&turn| turn < self.next_turn)
            && !self.parked.contains_key(id)
            && !self.unstaged.contains(&turn)
        {
            self.ready.insert(turn);
        }
    }

    pub(super) fn park(&mut self, cx: &Context, until: Until, turn: u64, bundle: &Arc<CheckedBundle>) {
        self.take_out(&bundle.id);
        match until {
            Until::RoomOn(ledger) | Until::Up(ledger) | Until::Cut(ledger) => {
                self.delayed.note(bundle.id, bundle.weight(), ledger)
            }
            // What waits for other bundles has a bound of its own, and must not close its ledger to the rest.
            Until::Slot | Until::Review => self.delayed.forget(&bundle.id),
            Until::Room => {}
        }
        self.put_in(cx, until, turn, bundle);
    }

    /// Parks one that is not parked, and leaves it in the line of the ledger that has delayed it, if any.
    fn put_in(&mut self, cx: &Context, until: Until, turn: u64, bundle: &Arc<CheckedBundle>) {
        let first_turn = cx.core().first_turn(turn);
        self.parked.insert(bundle.id, (until, turn, first_turn));
        self.queues.entry(until).or_default().insert(turn, bundle.clone());
        self.resting_weight += self.resting_weight_of(until, bundle);
        if !self.carts.must_yield(&bundle.id) {
            self.awaited.extend(credited(&bundle.bundle).map(|account| (account, first_turn)));
        }
    }

    fn resting_weight_of(&self, until: Until, bundle: &CheckedBundle) -> usize {
        let rests = matches!(until, Until::Slot | Until::Review) && !self.delayed.contains(&bundle.id);
        if rests { bundle.weight() } else { 0 }
    }

    /// Has the bundle `id` go into the next draft, if it is parked.
    pub(super) fn unpark(&mut self, id: &BundleId) {
        let parked = self.take_out(id);
        self.ready.extend(parked);
    }

    /// The bundle `id` has ended.
    pub(super) fn forget(&mut self, id: &BundleId) {
        self.take_out(id);
        self.delayed.forget(id);
    }

    /// Takes out the bundle `id` and returns its turn, if it is parked.
    fn take_out(&mut self, id: &BundleId) -> Option<u64> {
        let (until, turn, first_turn) = Some(&mut self.parked).filter(|it| !it.is_empty())?.remove(id)?;
        let queue = self.queues.get_mut(&until).expect("it was parked there");
        let bundle = queue.remove(&turn).expect("it was parked there");
        if queue.is_empty() {
            self.queues.remove(&until);
        }
        self.resting_weight -= self.resting_weight_of(until, &bundle);
        for account in credited(&bundle.bundle) {
            self.awaited.remove(&(account, first_turn));
        }
        Some(turn)
    }

    /// Has the first of those that wait `until` go into the next draft, about `most` weight. Returns their weight.
    pub(super) fn release(&mut self, until: Until, most: usize) -> usize {
        let mut weight = 0;
        while weight < most
            && let Some((_, first)) = self.queues.get(&until).and_then(Queue::first_key_value)
        {
            let id = first.id;
            weight += first.weight();
            self.unpark(&id);
        }
        weight
    }

    /// Releases what the next round has room for, once for each queue.
    fn release_shares(&mut self, limits: &Limits) {
        let share = |&until: &Until| match until {
            _ if self.released.contains(&until) => None,
            Until::Room => Some((until, limits.cap)),
            Until::RoomOn(ledger) | Until::Up(ledger) => {
                (limits.is_up)(ledger).then(|| (until, (limits.cap_on)(ledger)))
            }
            Until::Cut(_) | Until::Slot | Until::Review => None,
        };
        let shares = Vec::from_iter(self.queues.keys().filter_map(share));
        // While ledgers are behind with staging, more would only be looked at in vain.
        if !shares.is_empty() && self.ready.len() + self.unstaged_weight < limits.cap {
            for (until, most) in shares {
                self.released.insert(until);
                self.release(until, most);
            }
        }
    }

    /// Adds about `most` weight to the `draft`, and says whether that was all for now. Until its round `is_due`, it
    /// stops at a bundle that is not staged, so that the bundles keep their order.
    pub(super) fn draft(
        &mut self,
        cx: &Context,
        limits: &Limits,
        staging: &mut Staging,
        (draft, is_due): (&mut Draft, bool),
        most: usize,
    ) -> bool {
        self.release_shares(limits);
        let (core, mut weight_seen, mut count) = (cx.core(), 0, 0);
        while let Some(&turn) = self.ready.first() {
            if let Some(it) = core.in_line_at(turn) {
                warm(&mut count, self.ready.iter().filter_map(|&turn| core.in_line_at(turn)));
                if weight_seen >= most || !self.look_at(cx, limits, staging, (draft, is_due), it) {
                    return weight_seen < most;
                }
                weight_seen += it.weight;
            }
            self.ready.pop_first();
        }
        let mut rest = core.in_line_from(self.next_turn);
        while let Some(it) = rest.next() {
            warm(&mut count, rest.clone());
            if weight_seen >= most || !self.look_at(cx, limits, staging, (draft, is_due), it) {
                return weight_seen < most;
            }
            weight_seen += it.weight;
            self.carts.note(core, &self.arrivals, it.turn, it.id, &it.bundle.bundle);
            self.next_turn = it.turn + 1;
        }
        true
    }

    /// Drafts or parks one bundle, unless drafting is to stop at it.
    fn look_at(
        &mut self,
        cx: &Context,
        limits: &Limits,
        staging: &mut Staging,
        (draft, is_due): (&mut Draft, bool),
        it @ InLine { turn, id, weight, bundle }: InLine,
    ) -> bool {
        if let Some(&(MAX_PUT_OFF.., ledger)) = self.put_off.get(id) {
            self.park(cx, Until::Cut(ledger), turn, bundle);
            return true;
        }
        match draft.take(cx, limits, staging, it) {
            Ok(()) => {}
            Err(LeftOut::OnItsWay) if !is_due => return false,
            Err(LeftOut::OnItsWay) => {
                self.unstaged.insert(turn);
                self.unstaged_weight += weight;
            }
            Err(LeftOut::Full) => self.park(cx, Until::Room, turn, bundle),
            Err(LeftOut::FullOn(ledger)) => self.park(cx, Until::RoomOn(ledger), turn, bundle),
            Err(LeftOut::Down(ledger)) => self.park(cx, Until::Up(ledger), turn, bundle),
            Err(LeftOut::Expiry | LeftOut::Stuck) => self.park(cx, Until::Review, turn, bundle),
            Err(LeftOut::Unstaged) => {
                self.take_out(id);
                self.put_in(cx, Until::Review, turn, bundle);
            }
        }
        true
    }
}

/// Counts a look at a bundle, and now and then makes it quicker to draft the `next`. That is not done before the first,
/// at which most turns stop.
fn warm<'a>(count: &mut usize, next: impl Iterator<Item = InLine<'a>>) {
    if mem::replace(count, *count + 1) % CheckedBundle::WARM_BATCH == 1 {
        black_box(next.take(CheckedBundle::WARM_BATCH).fold(0, |sum, it| sum ^ Arc::strong_count(it.bundle)));
    }
}
