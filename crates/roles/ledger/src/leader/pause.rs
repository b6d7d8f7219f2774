//! Where rounds overlap, a busy key may always have an open part, and not every read can [pass](super::tallies) those. For
//! one that has waited long, the leader holds back the builder's reads until the open parts are settled.
//!
//! Journal: journal/reading-busy-keys.md.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use sb_group::Call;
use sb_host::Point;
use sb_protocol::LinkAt;

use super::{
    Context,
    queries::Queries,
    readers::{Readers, patience_ms},
    slot::do_rounds_overlap,
};

// These are shares of a read's patience, which is 700 ms unless the nodes are far apart.
/// A read gets a pause once it has waited for so long...
const WAITED_PERCENT: u64 = 62;
/// ...or for so long at a cut, where rounds have a gap anyway...
const WAITED_AT_CUT_PERCENT: u64 = 14;
/// ...unless it hangs on a round that has been open for this long, since the next is likely to outlast the pause too.
const SLOW_ROUND_PERCENT: u64 = 29;
/// The longest pause.
const PAUSE_PERCENT: u64 = 36;
/// How often it looks for such reads.
const SWEEP_MS: u64 = 25;

#[derive(Default)]
pub(super) struct Pause {
    /// The uptime at which this leader has voted on each open round.
    voted_ms: BTreeMap<LinkAt, u64>,
    /// The reads for which the rounds are paused, if they are.
    calls: HashSet<Call>,
    began_ms: u64,
    /// No pause begins before this uptime. Rounds run for at least as long as they were last paused.
    rests_until_ms: u64,
    sweep_ms: u64,
    /// Whether this turn has had a cut.
    is_at_cut: bool,
}

impl Pause {
    /// Whether the builder's reads must wait, at least until [`Self::advance`] has been called.
    pub(super) fn is_on(&self) -> bool {
        self.is_at_cut || !self.calls.is_empty()
    }

    pub(super) fn was_cut(&mut self) {
        self.is_at_cut = true;
    }

    pub(super) fn voted(&mut self, cx: &Context) {
        let voted_ms = |round| (round, self.voted_ms.get(&round).copied().unwrap_or(cx.host.uptime_ms()));
        self.voted_ms = cx.core().links_with_open_parts().map(voted_ms).collect();
    }

    /// Returns when to be called again.
    pub(super) fn advance(&mut self, cx: &mut Context, readers: &Readers, queries: &Queries) -> u64 {
        let (now_ms, patience_ms) = (cx.host.uptime_ms(), patience_ms(cx));
        let share_ms = |percent| patience_ms * percent / 100;
        let mut waiting = readers.looks().map(|it| it.1).chain(queries.in_doubt().map(|it| it.1));
        let is_at_cut = std::mem::take(&mut self.is_at_cut);
        if self.is_on() {
            let until_ms = self.began_ms + share_ms(PAUSE_PERCENT);
            if now_ms < until_ms && waiting.any(|call| self.calls.contains(&call)) {
                return until_ms;
            }
            self.calls.clear();
            self.rests_until_ms = now_ms + (now_ms.min(until_ms) - self.began_ms);
            return self.rests_until_ms.max(now_ms + 1);
        }
        if waiting.next().is_none() || !do_rounds_overlap(cx) {
            return u64::MAX;
        }
        if now_ms >= self.rests_until_ms && (is_at_cut || now_ms >= self.sweep_ms) {
            let is_slow = |round: &LinkAt| {
                self.voted_ms.get(round).is_none_or(|&at_ms| at_ms + share_ms(SLOW_ROUND_PERCENT) <= now_ms)
            };
            let slow = Vec::from_iter(cx.core().links_with_open_parts().filter(is_slow));
            let by_ms = now_ms + patience_ms
                - share_ms(if is_at_cut { WAITED_AT_CUT_PERCENT } else { WAITED_PERCENT });
            self.calls.extend(looks_beside(cx, readers, by_ms, &slow));
            self.calls.extend(queries_beside(cx, queries, by_ms, &slow));
            (self.began_ms, self.sweep_ms) = (now_ms, now_ms + SWEEP_MS);
            if self.is_on() {
                cx.host.reach(Point::PausedForRead);
            }
        }
        self.sweep_ms.max(self.rests_until_ms)
    }
}

/// The reads of keys whose patience ends `by_ms`, and that can be answered while the `slow` rounds are open.
fn looks_beside(cx: &Context, readers: &Readers, by_ms: u64, slow: &[LinkAt]) -> Vec<Call> {
    let mut due = Vec::from_iter(readers.looks().take_while(|it| it.0 <= by_ms));
    if !due.is_empty() {
        let held = HashSet::<_>::from_iter(cx.core().engine().keys_changed_by(slow));
        due.retain(|(_, _, keys)| !keys.iter().any(|key| held.contains(key)) && !cx.core().awaits_cut(keys));
    }
    due.into_iter().map(|it| it.1).collect()
}

/// The same for queries. Each may have to be run, so only the last few are tried.
fn queries_beside(cx: &Context, queries: &Queries, by_ms: u64, slow: &[LinkAt]) -> Vec<Call> {
    const MAX_TRIED: usize = 16;
    let mut due = Vec::from_iter(queries.in_doubt().filter(|it| it.0 <= by_ms));
    due.sort_by_key(|it| std::cmp::Reverse(it.0));
    due.truncate(MAX_TRIED);
    if due.is_empty() {
        return Vec::new();
    }
    let questions = Vec::from_iter(due.iter().map(|it| it.2));
    let are_freed = cx.core().engine().can_answer_beside(cx.store(), &questions, slow);
    due.into_iter().zip(are_freed).filter(|it| it.1).map(|((_, call, _), _)| call).collect()
}
