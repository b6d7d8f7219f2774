//! Which bundles a builder group takes: the rule of delay, for its whole line and for each ledger that is behind.
//!
//! Every forecast goes by the weight that has really ended, and never by what a link is allowed to hold.
//! The line may be several links long, so a burst is queued. Light senders do not wait behind it, since a link
//! has extra room for their bundles. So a line that is too long still takes as much of theirs as fits there.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use sb_group::{Applicant, Holding, Request};
use sb_protocol::{Bundle, Load, Name, Salt};

use super::{
    line::{LEAST_LINE, LIGHT_PART, Line, SlotTime},
    pace::Pace,
};

/// A line that keeps up does not show how much more it could do. It is taken to be good for this weight in a slot,
/// or for half as much again as it has done.
const UNPROVEN_PER_SLOT: usize = Request::MAX_LINK_WEIGHT / 2;
/// A line that stands with less than this tells of a fault or of a pause, which are no reason to hold calls back.
const LEAST_PER_SLOT: usize = 4 * LEAST_LINE;
/// The weight of the heavy bundles that get the largest share of a link.
const LIGHTEST_HEAVY: usize = 5;
/// So many of the last heavy bundles that were refused are known when they come again.
const MAX_REFUSED_HEAVY: usize = 64;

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
    /// Heavy bundles that found the share used up, by their salts and expiries, each with that slot.
    refused_heavy: VecDeque<((Salt, u32), u64)>,
    /// Whether some of the line had waited for a whole slot when the last one ended. Then it has done all that it can.
    is_standing: bool,
    pace: Pace,
    ledgers: BTreeMap<Name, LedgerLine>,
    /// Whether any of those is behind, which is rare.
    is_any_behind: bool,
    time: SlotTime,
}

#[derive(Default)]
struct LedgerLine {
    line: Line,
    /// The weight that it has kept from landing in this slot so far, and in the last.
    left_over: Load,
    was_left_over: Load,
}

impl Admission {
    /// Whether [`Admission::end_slot`] is due.
    pub(crate) fn is_new_slot(&self, time: SlotTime) -> bool {
        self.time.slot != time.slot
    }

    /// Closes the counts of the last slot, which has left so much weight `in_line`.
    pub(crate) fn end_slot(
        &mut self,
        time: SlotTime,
        in_line: usize,
        progress: impl Iterator<Item = (Name, Progress)>,
    ) {
        let began_ms = time.uptime_ms.saturating_sub(time.slot_ms);
        self.is_standing = in_line > self.line.taken.total() + LEAST_LINE;
        self.line.delay.advance(began_ms, self.is_standing || self.line.delay.is_overloaded());
        self.taken_before = self.line.taken;
        self.line.end_slot();
        for (name, Progress { finished, unstaged }) in progress {
            let ledger = self.ledgers.entry(name).or_default();
            ledger.line.note_ended(finished);
            ledger.line.end_slot();
            let left_over = mem::take(&mut ledger.left_over);
            ledger.was_left_over = if unstaged.total() > left_over.total() { unstaged } else { left_over };
            ledger.line.delay.advance(began_ms, ledger.is_behind());
        }
        self.is_any_behind = self.ledgers.values().any(LedgerLine::is_behind);
    }

    /// Learns the time, the weight that is `in_line`, and that which has `ended` since the last call.
    pub(crate) fn advance(&mut self, time: SlotTime, in_line: usize, ended: usize) {
        self.time = time;
        self.line.note_ended(ended);
        self.pace.advance(time, in_line, self.per_slot());
        let delay = &mut self.line.delay;
        delay.advance(time.uptime_ms, self.is_standing || delay.is_overloaded());
        for ledger in self.ledgers.values_mut().filter(|it| self.is_any_behind && it.is_behind()) {
            ledger.line.delay.advance(time.uptime_ms, true);
        }
    }

    /// The weight that a slot can be expected to end.
    fn per_slot(&self) -> usize {
        let achieved = self.line.achieved();
        if self.is_standing {
            achieved.max(LEAST_PER_SLOT)
        } else {
            (achieved * 3 / 2).max(UNPROVEN_PER_SLOT)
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

    /// Whether a heavy `bundle` that finds the share used up was refused in an earlier slot too. It may then have a second
    /// share, since new ones can use up the first as each slot begins, while its sender pauses.
    fn has_waited(&mut self, bundle: &Bundle) -> bool {
        let name = (bundle.salt, bundle.expires_at);
        if let Some(&(_, slot)) = self.refused_heavy.iter().find(|it| it.0 == name) {
            return slot != self.time.slot;
        }
        if self.refused_heavy.len() == MAX_REFUSED_HEAVY {
            self.refused_heavy.pop_front();
        }
        self.refused_heavy.push_back((name, self.time.slot));
        false
    }

    /// Takes a bundle unless it would wait too long. That is before it is checked, so that no work is spent on it.
    pub(crate) fn take(&mut self, applicant: Applicant, in_line: usize) -> bool {
        let Applicant { bundle, sender, saving } = applicant;
        let (weight, time, per_slot) = (bundle.weight(), self.time, self.per_slot());
        let light = sender.filter(|_| is_light(sender, weight));
        // Keys and connections are free, so heavy bundles together get only a share of each slot. A burst of them
        // gets two shares in its first slot, as long as that leaves room in the link.
        let is_burst = !self.taken_before.is_too_heavy(weight, per_slot / 2);
        if self.line.taken.is_too_heavy(weight, per_slot) && !is_burst && !self.has_waited(bundle)
            || self.line.taken.is_too_heavy(weight, 2 * per_slot)
            || self.line.taken.is_too_heavy(weight.min(LIGHTEST_HEAVY), per_slot)
        {
            return false;
        }
        if !self.line.has_time(in_line + saving, light, time) {
            return false;
        }
        if self.is_any_behind {
            let is_its = |name: Name| bundle.steps.iter().any(|step| step.ledger == name);
            let behind = self.ledgers.iter_mut().filter(|(name, it)| it.is_behind() && is_its(**name));
            let mut behind: Vec<_> = behind.collect();
            if !behind.iter_mut().all(|(_, it)| it.has_time(weight, light, time)) {
                return false;
            }
            behind.into_iter().for_each(|(&name, it)| it.line.take(bundle.weight_on(name), light.is_some()));
        }
        self.line.take(weight, light.is_some());
        self.pace.take(weight);
        true
    }
}

impl LedgerLine {
    fn is_behind(&self) -> bool {
        self.was_left_over.total() >= LEAST_LINE
    }

    fn has_time(&mut self, weight: usize, light: Option<Holding>, time: SlotTime) -> bool {
        let in_line = (self.was_left_over + self.line.taken).against(weight);
        self.line.has_time(in_line, light, time)
    }
}

#[cfg(test)]
#[path = "admission_tests.rs"]
mod tests;
