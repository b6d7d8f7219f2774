//! Which bundles a builder group takes: the rule of delay, for its whole line and for each ledger that is behind.
//!
//! The line may be several links long, so a burst is queued. Light senders do not wait behind it, since a link
//! has extra room for their bundles. So a line that is too long still takes as much of theirs as fits there.

use std::{collections::BTreeMap, mem};

use sb_group::{Applicant, Delay, Holding, forecast_ms};
use sb_protocol::{Load, Name};

use super::pace::{LineState, Pace, SlotTime};

/// A burst may wait for this many slots, beside the one in which it comes.
const PATIENCE_SLOTS: u64 = 3;
/// A link has one part in this many more, for light senders.
const LIGHT_PART: usize = 4;
/// Less weight than this is never too much for a line, whatever its rate.
const LEAST_LINE: usize = 4096;
/// The weight of the heavy bundles that get the largest share of a link.
const LIGHTEST_HEAVY: usize = 5;

/// Whether a bundle of this `weight` from this `sender` may go past a backlog.
pub(crate) fn is_light(sender: Option<Holding>, weight: usize) -> bool {
    sender.is_some_and(Holding::is_light) && !<Load>::is_heavy(weight)
}

/// Whether a link or a candidate that has this `weight` and this `cap` is full for one more bundle.
pub(crate) fn is_full(weight: usize, cap: usize, is_prompt: impl Fn() -> bool) -> bool {
    weight >= cap && (weight >= cap + cap / LIGHT_PART || !is_prompt())
}

/// What one ledger has done with its bundles in a slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The weight that has become final.
    pub(crate) finished: usize,
    /// The weight that it has yet to stage, or has declined to.
    pub(crate) unstaged: Load,
}

#[derive(Default)]
pub(crate) struct Admission {
    line: Line,
    /// What that took in the last slot.
    taken_before: Load,
    pace: Pace,
    ledgers: BTreeMap<Name, LedgerLine>,
    /// Whether any of those is behind, which is rare.
    is_any_behind: bool,
    time: SlotTime,
}

#[derive(Default)]
struct Line {
    delay: Delay,
    /// What has been taken in this slot, and how much of that from light senders.
    taken: Load,
    taken_light: usize,
}

#[derive(Default)]
struct LedgerLine {
    line: Line,
    /// The weight that it has kept from landing in this slot so far, and in the last.
    left_over: Load,
    was_left_over: Load,
    /// The weight that became final in each of the last two slots.
    finished: [usize; 2],
}

impl Admission {
    /// Whether [`Admission::end_slot`] is due.
    pub(crate) fn is_new_slot(&self, time: SlotTime) -> bool {
        self.time.slot != time.slot
    }

    /// Closes the counts of the last slot.
    pub(crate) fn end_slot(&mut self, time: SlotTime, progress: impl Iterator<Item = (Name, Progress)>) {
        self.taken_before = self.line.taken;
        self.line.end_slot();
        for (name, Progress { finished, unstaged }) in progress {
            let ledger = self.ledgers.entry(name).or_default();
            ledger.line.end_slot();
            ledger.finished = [finished, ledger.finished[0]];
            let left_over = mem::take(&mut ledger.left_over);
            ledger.was_left_over = if unstaged.total() > left_over.total() { unstaged } else { left_over };
            // It has stood since that slot began.
            ledger.line.delay.advance(time.uptime_ms.saturating_sub(time.slot_ms), ledger.is_behind());
        }
        self.is_any_behind = self.ledgers.values().any(LedgerLine::is_behind);
    }

    pub(crate) fn advance(&mut self, time: SlotTime, state @ LineState { in_line, per_slot }: LineState) {
        self.time = time;
        self.pace.advance(time, state);
        let delay = &mut self.line.delay;
        delay.advance(time.uptime_ms, delay.is_overloaded() || in_line > per_slot / 2);
        for ledger in self.ledgers.values_mut().filter(|it| self.is_any_behind && it.is_behind()) {
            ledger.line.delay.advance(time.uptime_ms, true);
        }
    }

    /// `ledger` has kept these `parts` from landing in this slot.
    pub(crate) fn left_over(&mut self, ledger: Name, parts: Load) {
        let left_over = &mut self.ledgers.entry(ledger).or_default().left_over;
        *left_over = *left_over + parts;
    }

    /// The weight that waits because of `ledger`, though it is up.
    pub(crate) fn waiting_for(&self, ledger: Name) -> usize {
        let ledger = self.is_any_behind.then(|| self.ledgers.get(&ledger)).flatten();
        ledger.filter(|it| it.is_behind()).map_or(0, |it| it.was_left_over.total() + it.line.taken.total())
    }

    /// Whether it is time to take in more of busy senders' bundles.
    pub(crate) fn is_ready(&self) -> bool {
        self.pace.has_room()
    }

    /// Takes a bundle unless it would wait too long. That is before it is checked, so that no work is spent on it.
    pub(crate) fn take(&mut self, applicant: Applicant, state: LineState) -> bool {
        let Applicant { bundle, sender, saving } = applicant;
        let (weight, time) = (bundle.weight(), self.time);
        let is_light = is_light(sender, weight);
        // Keys and connections are free, so heavy bundles together get only a share of each slot. A burst of them
        // gets two shares in its first slot, as long as that leaves room in the link.
        let shares = if self.taken_before.is_too_heavy(weight, state.per_slot / 2) { 1 } else { 2 };
        if self.line.taken.is_too_heavy(weight, shares * state.per_slot)
            || self.line.taken.is_too_heavy(weight.min(LIGHTEST_HEAVY), state.per_slot)
        {
            return false;
        }
        if !self.line.has_time(LineState { in_line: state.in_line + saving, ..state }, is_light, time) {
            return false;
        }
        if self.is_any_behind {
            let is_its = |name: Name| bundle.steps.iter().any(|step| step.ledger == name);
            let behind = self.ledgers.iter_mut().filter(|(name, it)| it.is_behind() && is_its(**name));
            let mut behind: Vec<_> = behind.collect();
            if !behind.iter_mut().all(|(_, it)| it.has_time(weight, is_light, time)) {
                return false;
            }
            behind.into_iter().for_each(|(&name, it)| it.line.take(bundle.weight_on(name), is_light));
        }
        self.line.take(weight, is_light);
        self.pace.take(weight);
        true
    }
}

impl Line {
    fn end_slot(&mut self) {
        (self.taken, self.taken_light) = (Load::default(), 0);
    }

    /// Counts a refusal if it has none.
    fn has_time(
        &mut self,
        LineState { in_line, per_slot }: LineState,
        is_light: bool,
        time: SlotTime,
    ) -> bool {
        // The line shrinks by a link at once. Counting that as it is earned spreads the intake over the slot.
        let earned = per_slot * time.since_ms as usize / time.slot_ms.max(1) as usize;
        let wait_ms = forecast_ms(in_line.saturating_sub(earned + LEAST_LINE), per_slot, time.slot_ms);
        let has_time = !self.delay.is_too_long(wait_ms, PATIENCE_SLOTS * time.slot_ms)
            || (is_light && self.taken_light < (per_slot / LIGHT_PART).max(LEAST_LINE));
        if !has_time {
            self.delay.count(false);
        }
        has_time
    }

    fn take(&mut self, weight: usize, is_light: bool) {
        self.delay.count(true);
        self.taken.insert(weight);
        self.taken_light += if is_light { weight } else { 0 };
    }
}

impl LedgerLine {
    fn is_behind(&self) -> bool {
        self.was_left_over.total() >= LEAST_LINE
    }

    fn has_time(&mut self, weight: usize, is_light: bool, time: SlotTime) -> bool {
        let in_line = (self.was_left_over + self.line.taken).against(weight);
        let per_slot = self.finished[0].max(self.finished[1]);
        self.line.has_time(LineState { in_line, per_slot }, is_light, time)
    }
}

#[cfg(test)]
#[path = "admission_tests.rs"]
mod tests;
