//! When a round goes on without some of its ledgers, and leaves their bundles to the next.
//!
//! It waits for them until that has cost its other bundles as much as missing it would cost theirs. So a ledger with few
//! bundles holds up nobody for long, and a busy one is waited for. Journal: journal/stragglers.md.

use hashbrown::HashMap;
use sb_protocol::{BundleId, Name};

use super::{
    super::draft::{Draft, Drafted, Lane},
    BUSY_PART, Round, Rounds,
    patience::Question,
};
use crate::leader::Context;

/// A bundle counts so many times as much for each round that has left it behind...
const GROWTH: u64 = 4;
/// ...and after so many it is waited for as long as any is.
const MAX_LEFT_BEHIND: u32 = 3;

#[derive(Default)]
pub(super) struct Stragglers {
    /// How many rounds in a row have left each bundle behind.
    left_behind: HashMap<BundleId, u32>,
    /// The uptime of the last answer to the round's reads, and when to go on if no other comes, once that is worked out.
    heard_ms: u64,
    go_on_ms: Option<u64>,
}

impl Stragglers {
    /// A round's reads have gone out, or one has been answered.
    pub(super) fn note_progress(&mut self, cx: &Context) {
        (self.heard_ms, self.go_on_ms) = (cx.host.uptime_ms(), None);
    }

    /// Counts the bundles of a `draft` whose reads are over, if a ledger of theirs has not answered.
    pub(super) fn count(&mut self, Draft { bundles, lanes, .. }: &Draft) {
        let is_out = Vec::from_iter(lanes.iter().map(|it| !it.copy.is_live()));
        if is_out.contains(&true) || !self.left_behind.is_empty() {
            for bundle in bundles {
                match bundle.is_on(&is_out) {
                    true => *self.left_behind.entry(bundle.id).or_default() += 1,
                    false => self.forget(&bundle.id),
                }
            }
        }
    }

    pub(super) fn forget(&mut self, id: &BundleId) {
        if !self.left_behind.is_empty() {
            self.left_behind.remove(id);
        }
    }

    fn times(&self, bundle: &Drafted) -> u32 {
        self.left_behind.get(&bundle.id).copied().unwrap_or(0)
    }
}

impl Rounds {
    /// The uptime at which the `round` goes on without the ledgers that it awaits.
    pub(super) fn go_on_ms(&mut self, cx: &Context, round: &Round) -> u64 {
        let least_ms = round.asked_ms + cx.network.round_timing(cx.round_ms()).read_ms / 3;
        if cx.host.uptime_ms() < least_ms {
            return least_ms;
        }
        let go_on_ms = self.stragglers.go_on_ms.unwrap_or_else(|| {
            let worth_ms = self.worth_ms(cx, &round.draft, |it| self.patience.awaits(it.copy.ledger));
            self.stragglers.heard_ms.saturating_add(worth_ms).max(self.usual_end_ms(cx, round))
        });
        *self.stragglers.go_on_ms.insert(go_on_ms)
    }

    /// A ledger that always takes long would do so in the next round too. So this is the uptime by which those should
    /// have answered that have a bundle which was left behind before.
    fn usual_end_ms(&self, cx: &Context, Round { draft, asked_ms, .. }: &Round) -> u64 {
        let Self { patience, stragglers, .. } = self;
        // This is its one round of the slot.
        if !patience.slow_ledgers(cx).is_empty() {
            return u64::MAX;
        }
        let again = draft.bundles.iter().filter(|it| stragglers.times(it) > 0).flat_map(|it| &it.parts);
        let ledgers = again.map(|&(lane, _)| draft.lanes[usize::from(lane)].copy.ledger);
        let usual_ms =
            ledgers.filter(|&it| patience.awaits(it)).map(|it| patience.steady_ms(cx, Question::Read, it));
        asked_ms + 2 * usual_ms.max().unwrap_or(0)
    }

    /// For how long it is worth holding up the `draft` for those of its lanes that are `missing`.
    fn worth_ms(&self, cx: &Context, draft: &Draft, is_missing: impl Fn(&Lane) -> bool) -> u64 {
        let is_missing = Vec::from_iter(draft.lanes.iter().map(is_missing));
        if !is_missing.contains(&true) {
            return 0;
        }
        let (mut ready, mut behind) = (draft.bundles.len() as u64, 0);
        for times in
            draft.bundles.iter().filter(|it| it.is_on(&is_missing)).map(|it| self.stragglers.times(it))
        {
            if times >= MAX_LEFT_BEHIND {
                return u64::MAX;
            }
            (ready, behind) = (ready - 1, behind + GROWTH.pow(times));
        }
        (behind * self.next_in_ms(cx)).checked_div(ready).unwrap_or(u64::MAX)
    }

    /// How long a bundle that misses the present round would wait for the next.
    fn next_in_ms(&self, cx: &Context) -> u64 {
        let length_ms = self.length.steady_ms().max(cx.round_ms());
        let is_last = length_ms + self.patience.until_offered_ms(cx, 0, 0) >= cx.until_next_slot_ms();
        length_ms + if is_last { cx.until_next_slot_ms() } else { 0 }
    }

    /// Whether the last round's decisions have yet to be sent. A ledger answers a read only after those that came before it.
    pub(super) fn is_deciding(&self, cx: &Context) -> bool {
        self.deciding.is_some() || cx.confirmed_index() < self.decided_index
    }

    /// The ledgers that the round with this `draft` does not even ask.
    pub(super) fn left_out(&self, cx: &Context, draft: &Draft) -> Vec<Name> {
        // Votes that keep taking twice the usual time hold up the next round, unless they fit in a beat.
        let usual_ms = (2 * self.patience.usual_ms(cx, Question::Offer, false)).max(cx.round_ms());
        let lag_ms =
            |it: &Lane| self.patience.steady_ms(cx, Question::Offer, it.copy.ledger).saturating_sub(usual_ms);
        let most_ms = draft.lanes.iter().map(lag_ms).max().unwrap_or(0);
        let are_few = are_few(draft.lanes.iter().map(|it| (lag_ms(it) > 0, it.load.total())));
        let spares_lag = are_few && self.worth_ms(cx, draft, |it| lag_ms(it) > 0) < most_ms;
        let is_out = |it: &&Lane| self.is_unsettled(cx, it) || spares_lag && lag_ms(it) > 0;
        draft.lanes.iter().filter(is_out).map(|it| it.copy.ledger).collect()
    }

    /// The ledgers that get no round in the slot that begins. So those that are always slow take half of the time at most.
    pub(super) fn left_out_of_slot(&self, cx: &Context) -> Vec<Name> {
        if cx.host.uptime_ms() >= self.slow_rest_until_ms {
            return Vec::new();
        }
        let ledgers = cx.network.ledgers.iter().map(|it| it.name);
        let slow = Vec::from_iter(ledgers.filter(|&it| self.patience.is_slow(cx, it)));
        if are_few(self.shares.iter().map(|(ledger, it)| (slow.contains(ledger), it.weight))) {
            slow
        } else {
            Vec::new()
        }
    }

    /// Whether a check on this `lane` would now meet the last round's holds, on which many parts would depend.
    fn is_unsettled(&self, cx: &Context, lane: &Lane) -> bool {
        self.is_deciding(cx) && self.last_checked.contains(&lane.copy.ledger)
    }

    /// Whether the next round is to wait for the last one's decisions, so that it meets no holds. That costs two commits.
    pub(super) fn awaits_decisions(&self, cx: &Context) -> bool {
        let is_worth_it =
            || self.worth_ms(cx, &self.next, |it| self.is_unsettled(cx, it)) > self.patience.two_commits_ms();
        self.is_deciding(cx) && (self.is_contended || self.rested.is_some_and(|it| it > 0) || is_worth_it())
    }
}

/// Whether the marked ones among these `weights` are only a small part of all.
fn are_few(weights: impl Iterator<Item = (bool, usize)> + Clone) -> bool {
    let marked: usize = weights.clone().filter(|it| it.0).map(|it| it.1).sum();
    BUSY_PART * marked < weights.map(|it| it.1).sum()
}
