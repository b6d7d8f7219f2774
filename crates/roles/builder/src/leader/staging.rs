//! Sends bundles ahead to their ledgers as they are saved.
//!
//! A bundle is linked only once all its ledgers have it in their logs. So the cost of its
//! signatures is spread over the slot, and a ledger that is behind with them delays those bundles
//! alone, never a seal.
//!
//! A new leader first asks which of the bundles that it finds in the log the ledgers have. Checking
//! them all again would take much of the slot that it has just been elected in.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use hashbrown::{HashMap, HashSet, hash_map::Entry};
use sb_group::{Request, Response, RoleState};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Load, Name, Network, Reason, SignedBundle, Status};
use smallvec::SmallVec;

use super::{
    Asked, Context, Ledgers,
    certificates::is_in_arrears,
    slot::deferrals::{Account, credited},
};
use crate::BuilderState;

/// The most weight that may be pending on a ledger that is down. Each ledger has its own bound, so
/// that one in trouble never crowds out the rest.
const MAX_BACKLOG: usize = 200_000;
/// What is beyond this in such a backlog is run once on its other ledgers, so that it takes money to fill the rest.
const UNSCREENED_BACKLOG: usize = MAX_BACKLOG / 8;
/// A bundle is not run so if a pending one may bring its funds. Anyone can make it look that way, so such
/// bundles are refused once this much of them is waiting.
const MAX_EXCUSED: usize = MAX_BACKLOG / 8;
/// The bound for all such ledgers together, so that the others always have room in the builder group.
const MAX_STRANDED: usize = super::MAX_PENDING_WEIGHT / 2;
/// Bundles that wait for ledgers that are down may take one part in this many of the room that the
/// other ledgers keep for this group. Any more are sent only when they can land.
const STRANDED_PART: usize = 4;
/// New bundles are refused for a ledger that is up, once its bundles wait this long to be sent.
const MAX_DELAY_MS: u64 = 400;
/// A bundle is sent again after this long, and counts as staged for a little longer, which is still
/// well short of the time for which a ledger keeps it.
const RENEW_AFTER_MS: u64 = 15_000;
const TRUST_BEYOND_MS: u64 = 5000;
/// Bundles that have gone are looked for this far into each second, away from the slot's own work.
const SWEEP_OFFSET_MS: u64 = 750;

/// One pending bundle. Bit `n` of a mask stands for `ledgers[n]`.
struct Tracked {
    ledgers: SmallVec<[Name; 2]>,
    weight: u16,
    on_the_way: u16,
    staged: u16,
    /// The ledgers that have put it off since it was last sent, and so were asked whether they have it.
    recalled: u16,
    renew_at_ms: u64,
    /// Since when some ledger has lacked it.
    lacking_since_ms: u64,
    is_declined: bool,
    /// Whether it counts against [`MAX_EXCUSED`].
    is_excused: bool,
}

/// How a bundle is got to its ledgers.
#[derive(Clone, Copy)]
enum Way {
    Send,
    /// Only to those that lack it.
    Retry,
    AskFirst,
}

/// What goes to one ledger.
#[derive(Default)]
struct Outbox {
    /// Each with the uptime since which it has waited, and its id.
    bundles: VecDeque<(u64, BundleId, Arc<CheckedBundle>)>,
    /// The same for heavy bundles. Ordinary ones neither wait behind them, nor are refused because of them.
    heavy: VecDeque<(u64, BundleId, Arc<CheckedBundle>)>,
    /// Those that an earlier leader may have staged.
    to_recall: Vec<Arc<CheckedBundle>>,
    forget: Vec<BundleId>,
    /// The weight that has been sent, and not yet answered for.
    in_flight: usize,
    /// The weight of the pending bundles that touch the ledger.
    backlog: Load,
    up_since_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Staging {
    tracked: HashMap<BundleId, Tracked>,
    outboxes: BTreeMap<Name, Outbox>,
    /// The bundles to run on each ledger that is up, because another of theirs is down and has a large backlog.
    to_screen: BTreeMap<Name, Vec<BundleId>>,
    /// The weight of the pending bundles that were excused from that.
    excused: usize,
    /// The weight that has been admitted since the last screening, and is likely to be excused at the next.
    to_excuse: usize,
    /// While bundles are screened: the accounts that those in line credit, and those admitted since.
    credited: Option<HashSet<Account>>,
    swept_second: u64,
}

impl Staging {
    pub(crate) fn is_staged(&self, id: &BundleId, now_ms: u64) -> bool {
        self.tracked.get(id).is_some_and(|it| {
            it.staged.count_ones() as usize == it.ledgers.len() && now_ms < it.renew_at_ms + TRUST_BEYOND_MS
        })
    }

    /// Whether a ledger that has been up for a whole slot still lacks the bundle. Such bundles cannot be
    /// linked, and must not fill the other ledgers' candidates.
    pub(crate) fn is_overdue(&self, id: &BundleId, now_ms: u64, slot_ms: u64) -> bool {
        let Some(it) = self.tracked.get(id).filter(|it| now_ms > it.lacking_since_ms + slot_ms) else {
            return false;
        };
        let mut lacking = it.ledgers.iter().enumerate().filter(|(bit, _)| it.staged & (1 << bit) == 0);
        lacking.any(|(_, ledger)| {
            self.outboxes[ledger].up_since_ms.is_some_and(|up_ms| now_ms > up_ms + slot_ms)
        })
    }

    /// Whether any of its ledgers has yet to answer for the bundle.
    pub(crate) fn is_on_its_way(&self, id: &BundleId) -> bool {
        self.tracked.get(id).is_some_and(|it| (it.on_the_way.trailing_zeros() as usize) < it.ledgers.len())
    }

    /// Whether to take a new bundle of this `weight` for `ledger`.
    pub(crate) fn has_room(&self, ledger: Name, weight: usize, now_ms: u64) -> bool {
        let Some(outbox) = self.outboxes.get(&ledger) else { return true };
        let Some(up_ms) = outbox.up_since_ms else {
            return outbox.backlog.has_room(weight, MAX_BACKLOG)
                && self.stranded().has_room(weight, MAX_STRANDED);
        };
        let mut ahead = outbox
            .bundles
            .front()
            .into_iter()
            .chain(outbox.heavy.front().filter(|_| <Load>::is_heavy(weight)));
        ahead.all(|&(since_ms, ..)| now_ms < up_ms.max(since_ms) + MAX_DELAY_MS)
    }

    pub(crate) fn backlogs(&self) -> impl Iterator<Item = (Name, usize)> {
        self.outboxes.iter().map(|(&ledger, outbox)| (ledger, outbox.backlog.total()))
    }

    /// Starts on bundles that are being saved, without waiting for the log.
    pub(crate) fn add(&mut self, cx: &Context, bundles: &[Arc<CheckedBundle>]) {
        let now_ms = cx.host.uptime_ms();
        for bundle in bundles {
            if !self.tracked.contains_key(&bundle.id)
                && !bundle.id.is_expired_at(cx.time_ms())
                && cx.statuses().in_memory(&bundle.id) == Some(Status::Unknown)
            {
                self.track(cx.network, bundle, now_ms, Way::Send);
            }
        }
    }

    /// Counts a new bundle, and queues it unless too many like it wait for ledgers that are down.
    fn track(&mut self, network: &Network, bundle: &Arc<CheckedBundle>, now_ms: u64, way: Way) {
        let ledgers: SmallVec<_> = bundle.bundle.ledgers().into_iter().collect();
        let (weight, mut is_stranded, mut is_screened) = (bundle.bundle.weight(), false, false);
        for &ledger in &ledgers {
            let outbox = self.outboxes.entry(ledger).or_default();
            outbox.backlog.insert(weight);
            is_stranded |= outbox.up_since_ms.is_none();
            is_screened |= outbox.is_screened();
        }
        for ledger in
            ledgers.iter().filter(|ledger| is_screened && self.outboxes[*ledger].up_since_ms.is_some())
        {
            self.to_screen.entry(*ledger).or_default().push(bundle.id);
        }
        self.tracked.insert(
            bundle.id,
            Tracked {
                ledgers,
                weight: weight as u16,
                on_the_way: 0,
                staged: 0,
                recalled: 0,
                renew_at_ms: 0,
                lacking_since_ms: now_ms,
                is_declined: false,
                is_excused: false,
            },
        );
        if !is_stranded || self.stranded().total() <= Request::staged_share(network) / STRANDED_PART {
            self.enqueue(bundle, now_ms, way);
        }
    }

    /// The bundles that are to fail now if they surely fail on these ledgers. One is left out where a
    /// bundle in the `queue` may bring what it spends: always if that is ahead of it, and otherwise if there is room.
    pub(crate) fn take_to_screen(&mut self, queue: &BuilderState) -> BTreeMap<Name, Vec<BundleId>> {
        let mut to_screen = mem::take(&mut self.to_screen);
        (self.to_excuse, self.credited) = (0, None);
        if to_screen.is_empty() {
            return to_screen;
        }
        let mut first_turns = HashMap::new();
        for (turn, bundle) in queue.free_from(0) {
            for account in credited(&bundle.bundle) {
                first_turns.entry(account).or_insert(turn);
            }
        }
        for (&ledger, ids) in &mut to_screen {
            ids.retain(|id| {
                let Some((turn, bundle)) = queue.turn(id).zip(queue.pending(id)) else { return false };
                let payers = payers(&bundle.bundle).filter(|account| account.0 == ledger);
                let lender_turn = payers.filter_map(|account| first_turns.get(&account)).min();
                let is_excused = lender_turn.is_some_and(|&it| it < turn || self.excused < MAX_EXCUSED);
                if is_excused {
                    self.excuse(id);
                }
                !is_excused
            });
        }
        self.credited = Some(first_turns.into_keys().collect());
        to_screen
    }

    fn excuse(&mut self, id: &BundleId) {
        if let Some(tracked) = self.tracked.get_mut(id).filter(|it| !it.is_excused) {
            tracked.is_excused = true;
            self.excused += usize::from(tracked.weight);
        }
    }

    /// Whether to refuse `bundle`, since it would have to be excused and too many are.
    pub(crate) fn cannot_excuse(&self, bundle: &Bundle) -> bool {
        self.excused + self.to_excuse >= MAX_EXCUSED && self.needs_excuse(bundle)
    }

    /// Counts a checked bundle in, unless it is to be refused for that reason.
    pub(crate) fn admit(
        &mut self,
        queue: &BuilderState,
        CheckedBundle { id, bundle, .. }: &CheckedBundle,
    ) -> bool {
        if self.credited.is_none() && self.outboxes.values().any(Outbox::is_screened) {
            self.credited = Some(queue.free_from(0).flat_map(|(_, it)| credited(&it.bundle)).collect());
        }
        if self.needs_excuse(bundle) && !self.tracked.contains_key(id) {
            if self.cannot_excuse(bundle) {
                return false;
            }
            self.to_excuse += bundle.weight();
        }
        if let Some(accounts) = &mut self.credited {
            accounts.extend(credited(bundle));
        }
        true
    }

    fn needs_excuse(&self, bundle: &Bundle) -> bool {
        let Some(credited) = &self.credited else { return false };
        let is_up = |ledger| self.outboxes.get(&ledger).is_some_and(|it| it.up_since_ms.is_some());
        bundle.steps.iter().any(|step| self.outboxes.get(&step.ledger).is_some_and(Outbox::is_screened))
            && payers(bundle).any(|account| is_up(account.0) && credited.contains(&account))
    }

    fn stranded(&self) -> Load {
        self.outboxes
            .values()
            .filter(|outbox| outbox.up_since_ms.is_none())
            .fold(Load::default(), |sum, outbox| sum + outbox.backlog)
    }

    /// Queues `bundle` for each of its ledgers to which it is not on its way already.
    fn enqueue(&mut self, bundle: &Arc<CheckedBundle>, now_ms: u64, way: Way) {
        let tracked = self.tracked.get_mut(&bundle.id).expect("it is tracked");
        if tracked.renew_at_ms == 0 || tracked.staged.count_ones() as usize == tracked.ledgers.len() {
            tracked.lacking_since_ms = now_ms;
        }
        let spared = if matches!(way, Way::Retry) { tracked.staged } else { 0 };
        let skipped = tracked.on_the_way | spared;
        for (bit, ledger) in tracked.ledgers.iter().enumerate().filter(|(bit, _)| skipped & (1 << bit) == 0) {
            let outbox = self.outboxes.get_mut(ledger).expect("a tracked bundle is counted");
            match way {
                Way::Send | Way::Retry => outbox.push(now_ms, bundle.clone()),
                Way::AskFirst => outbox.to_recall.push(bundle.clone()),
            }
            tracked.staged &= !(1 << bit);
        }
        (tracked.on_the_way, tracked.is_declined) = (!spared, false);
        tracked.recalled &= spared;
        if spared == 0 {
            tracked.renew_at_ms = now_ms + RENEW_AFTER_MS;
        }
    }

    /// Starts on a pending bundle that this leader has not seen yet. If it `can_land`, also sends one
    /// that was held back, or that a ledger is about to drop or did not keep.
    pub(crate) fn keep(
        &mut self,
        network: &Network,
        bundle: &Arc<CheckedBundle>,
        now_ms: u64,
        can_land: bool,
    ) {
        match self.tracked.get(&bundle.id) {
            None => self.track(network, bundle, now_ms, Way::AskFirst),
            Some(tracked) if can_land && now_ms >= tracked.renew_at_ms => {
                self.enqueue(bundle, now_ms, Way::Send)
            }
            Some(tracked) if can_land && tracked.is_declined => self.enqueue(bundle, now_ms, Way::Retry),
            Some(_) => {}
        }
    }

    /// Asks `ledger` whether it has a bundle that it has put off. It says that it has staged one before its archives
    /// have that, so a recovery may have lost it. A vote does wait for them, so it is enough to ask once.
    pub(crate) fn put_off(&mut self, ledger: Name, bundle: &Arc<CheckedBundle>) {
        if let Some(tracked) =
            self.tracked.get_mut(&bundle.id).filter(|it| it.recalled & it.bit_of(ledger) == 0)
        {
            tracked.recalled |= tracked.bit_of(ledger);
            self.outboxes
                .get_mut(&ledger)
                .expect("a tracked bundle is counted")
                .to_recall
                .push(bundle.clone());
        }
    }

    /// Once a second, drops what was never saved, and what ended while its ledger was down.
    pub(crate) fn sweep(&mut self, cx: &Context) {
        let time_ms = cx.time_ms();
        let second = time_ms.saturating_sub(SWEEP_OFFSET_MS) / 1000;
        if mem::replace(&mut self.swept_second, second) == second {
            return;
        }
        let unsaved = |id: &&BundleId| id.is_expired_at(time_ms) && cx.core().pending(id).is_none();
        for id in self.tracked.keys().filter(unsaved).copied().collect::<Vec<_>>() {
            self.untrack(id, false);
        }
        for outbox in self.outboxes.values_mut() {
            outbox.bundles.retain(|(_, id, _)| self.tracked.contains_key(id));
            outbox.heavy.retain(|(_, id, _)| self.tracked.contains_key(id));
            outbox.to_recall.retain(|bundle| self.tracked.contains_key(&bundle.id));
        }
    }

    pub(crate) fn finished(&mut self, outcomes: &[(BundleId, Status)]) {
        for &(id, status) in outcomes {
            // A ledger drops by itself what has landed or expired.
            self.untrack(id, matches!(status, Status::Failed(failure) if failure.reason != Reason::Expired));
        }
    }

    fn untrack(&mut self, id: BundleId, tell_ledgers: bool) {
        let Entry::Occupied(tracked) = self.tracked.entry(id) else { return };
        let Tracked { ledgers, weight, is_excused, .. } = tracked.remove();
        self.excused -= if is_excused { weight.into() } else { 0 };
        for ledger in ledgers {
            let outbox = self.outboxes.get_mut(&ledger).expect("a tracked bundle is counted");
            outbox.backlog.remove(weight.into());
            if tell_ledgers && outbox.up_since_ms.is_some() {
                outbox.forget.push(id);
            }
        }
    }

    pub(crate) fn send(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        let now_ms = cx.host.uptime_ms();
        for (&ledger, outbox) in &mut self.outboxes {
            let is_up = ledgers.leader(cx.host, ledger).is_some();
            let serves = is_up && !is_in_arrears(cx, ledger);
            outbox.up_since_ms = serves.then(|| outbox.up_since_ms.unwrap_or(now_ms));
            while is_up && !outbox.to_recall.is_empty() {
                let bundles: Vec<_> =
                    outbox.to_recall.drain(..outbox.to_recall.len().min(Request::MAX_IDS)).collect();
                let request = Request::Recall(bundles.iter().map(|bundle| bundle.id).collect());
                ledgers.call(cx.host, ledger, request, Asked::Recall(bundles));
            }
            while is_up
                && outbox.in_flight < Request::MAX_STAGING_WEIGHT
                && !(outbox.bundles.is_empty() && outbox.heavy.is_empty() && outbox.forget.is_empty())
            {
                let (ids, bundles, weight) = outbox.take_batch();
                outbox.in_flight += weight;
                let forget = outbox.forget.split_off(outbox.forget.len().saturating_sub(Request::MAX_IDS));
                ledgers.call(cx.host, ledger, Request::Stage { bundles, forget }, Asked::Stage(ids, weight));
            }
        }
    }

    /// Returns how many of `ids` the ledger did not keep.
    pub(crate) fn answered(
        &mut self,
        ledger: Name,
        ids: &[BundleId],
        weight: usize,
        response: Response,
    ) -> usize {
        self.outboxes.get_mut(&ledger).expect("it was sent to").in_flight -= weight;
        let kept = if let Response::Staged(kept) = response { kept } else { Vec::new() };
        for (index, id) in ids.iter().enumerate() {
            if let Some(tracked) = self.tracked.get_mut(id) {
                tracked.arrived(ledger, kept.get(index) == Some(&true));
            }
        }
        ids.len() - kept.iter().take(ids.len()).filter(|&&is_kept| is_kept).count()
    }

    /// Sends those of `bundles` that the ledger does not have.
    pub(crate) fn recalled(
        &mut self,
        cx: &Context,
        ledger: Name,
        bundles: Vec<Arc<CheckedBundle>>,
        response: Response,
    ) {
        let outbox = self.outboxes.get_mut(&ledger).expect("it was asked");
        let kept = if let Response::Staged(kept) = response { kept } else { Vec::new() };
        for (index, bundle) in bundles.into_iter().enumerate() {
            match self.tracked.get_mut(&bundle.id) {
                Some(tracked) if kept.get(index) == Some(&true) => tracked.arrived(ledger, true),
                Some(_) => outbox.push(cx.host.uptime_ms(), bundle),
                None => {}
            }
        }
    }
}

/// The accounts from which `bundle` spends.
fn payers(bundle: &Bundle) -> impl Iterator<Item = Account> {
    bundle.steps.iter().filter(|step| step.payment == 0).map(|step| (step.ledger, step.from))
}

impl Outbox {
    /// Whether its ledger is down with so large a backlog that new bundles for it are run on their other ledgers.
    fn is_screened(&self) -> bool {
        self.up_since_ms.is_none() && self.backlog.total() > UNSCREENED_BACKLOG
    }

    fn push(&mut self, now_ms: u64, bundle: Arc<CheckedBundle>) {
        let queue =
            if <Load>::is_heavy(bundle.bundle.weight()) { &mut self.heavy } else { &mut self.bundles };
        queue.push_back((now_ms, bundle.id, bundle));
    }

    /// As many of its first bundles as one call takes, with their ids and their weight.
    /// One heavy bundle goes ahead of the ordinary ones, so that those cannot keep it out for good.
    fn take_batch(&mut self) -> (Vec<BundleId>, Vec<SignedBundle>, usize) {
        let (mut ids, mut bundles, mut weight) = (Vec::new(), Vec::new(), 0);
        let mut next = self.heavy.pop_front().or_else(|| self.bundles.pop_front());
        while let Some((_, id, bundle)) = next {
            weight += bundle.bundle.weight();
            ids.push(id);
            bundles.push(bundle.to_signed());
            let queue = if self.bundles.is_empty() { &mut self.heavy } else { &mut self.bundles };
            next = queue.pop_front_if(|(.., it)| weight + it.bundle.weight() <= Request::MAX_BATCH_WEIGHT);
        }
        (ids, bundles, weight)
    }
}

impl Tracked {
    fn bit_of(&self, ledger: Name) -> u16 {
        1 << self.ledgers.iter().position(|&own| own == ledger).expect("one of its ledgers")
    }

    fn arrived(&mut self, ledger: Name, is_kept: bool) {
        let bit = self.bit_of(ledger);
        self.on_the_way &= !bit;
        if is_kept {
            self.staged |= bit;
        } else {
            self.is_declined = true;
        }
    }
}

#[cfg(test)]
#[path = "staging_tests.rs"]
mod tests;
