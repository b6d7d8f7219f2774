//! How much weight to take, so that what is taken lands in the next slot, and in good time.
//!
//! One slow slot tells of a fault or a stall, and the line that it leaves soon drains. Only what
//! goes on for slot after slot is overload.

use std::mem;

use hashbrown::HashMap;
use sb_protocol::{Load, Name};

/// A link of all the bundles taken in one slot should be decided within this much of the next.
const DECIDED_BY_PERCENT: u64 = 80;
const MIN_QUOTA: usize = 8192;
const MAX_QUOTA: usize = 280_000;
/// New bundles are refused for a ledger whose parts kept this much from landing in the last slot...
const MAX_LEFT_OVER: usize = 48_000;
/// ...or this much in each of the last [`STANDING_SLOTS`].
const MAX_STANDING_LEFT_OVER: usize = 4096;
const STANDING_SLOTS: usize = 3;

pub(crate) struct Admission {
    /// How much may be in line for the next link.
    quota: usize,
    /// What has been taken in this slot.
    taken: Load,
    /// If the last link was late, how much would have been in time.
    would_have_fit: Option<usize>,
    /// How much each ledger kept from landing, in this slot and in those before.
    left_over: HashMap<Name, [Load; STANDING_SLOTS]>,
    /// How many bundles each ledger has declined to stage in this slot, and so keeps from landing in the next.
    declined: HashMap<Name, usize>,
}

impl Admission {
    pub(crate) fn new() -> Self {
        Self {
            quota: MAX_QUOTA,
            taken: Load::default(),
            would_have_fit: None,
            left_over: HashMap::new(),
            declined: HashMap::new(),
        }
    }

    /// Takes a bundle of this `weight`, unless it is heavy and such bundles have had their share of this slot.
    /// That is before they are checked, or a burst of them would make the line look full to ordinary ones.
    pub(crate) fn take(&mut self, weight: usize) -> bool {
        let is_taken = !self.taken.is_too_heavy(weight, self.quota);
        if is_taken {
            self.taken.insert(weight);
        }
        is_taken
    }

    /// With so much `in_line`, and a `cap` on the next link.
    pub(crate) fn fullness_percent(&self, in_line: usize, cap: usize) -> u64 {
        // Faults shrink the cap too, so some may be beyond it while nothing tells of overload.
        let cap = if self.quota < MAX_QUOTA { cap } else { cap * 3 / 2 };
        (in_line * 100 / self.quota.min(cap)) as u64
    }

    pub(crate) fn has_room(&self, ledger: Name, weight: usize) -> bool {
        let slots = self.left_over.get(&ledger).copied().unwrap_or_default().map(|load| load.against(weight));
        slots[0] < MAX_LEFT_OVER && slots.iter().any(|&left| left < MAX_STANDING_LEFT_OVER)
    }

    pub(crate) fn begin_slot(&mut self) {
        self.taken = Load::default();
        for slots in self.left_over.values_mut() {
            slots.rotate_right(1);
            slots[0] = Load::default();
        }
        mem::take(&mut self.declined)
            .into_iter()
            .for_each(|(ledger, count)| self.left_over(ledger, Load::ordinary(count)));
    }

    pub(crate) fn declined(&mut self, ledger: Name, bundles: usize) {
        *self.declined.entry(ledger).or_default() += bundles;
    }

    /// `ledger` has kept these `parts` from landing in this slot.
    pub(crate) fn left_over(&mut self, ledger: Name, parts: Load) {
        let [now, ..] = self.left_over.entry(ledger).or_default();
        *now = *now + parts;
    }

    /// A slot was read in time, and has no link. Only links would otherwise raise the quota, and
    /// bundles that cannot land yet may keep out all those that can.
    pub(crate) fn had_nothing_to_link(&mut self) {
        (self.quota, self.would_have_fit) = ((self.quota * 3 / 2).min(MAX_QUOTA), None);
    }

    /// A link of this `weight` had all its votes when `percent` of its slot had passed, and so much
    /// was `in_line` then.
    pub(crate) fn decided(&mut self, weight: usize, percent: u64, in_line: usize) {
        let would_fit = weight * DECIDED_BY_PERCENT as usize / percent.max(1) as usize;
        let is_late = percent > DECIDED_BY_PERCENT;
        let quota = match self.would_have_fit {
            Some(before) if is_late => self.quota.min(would_fit.max(before)),
            None if is_late => self.quota.min(2 * would_fit),
            // While the line is long, only a link that large shows room for more.
            _ if in_line >= self.quota / 2 => would_fit.clamp(self.quota, self.quota * 3 / 2),
            _ => self.quota * 3 / 2,
        };
        self.quota = quota.clamp(MIN_QUOTA, MAX_QUOTA);
        self.would_have_fit = is_late.then_some(would_fit);
    }
}

#[cfg(test)]
#[path = "admission_tests.rs"]
mod tests;
