//! How long clients waited. A bound that holds says nothing of how much slack is left under it.

use std::{cmp::Reverse, collections::BTreeMap, fmt};

use sb_protocol::BundleId;

/// Waits are counted in steps of this length.
const STEP_MS: u64 = 100;
/// How many of the highest steps are shown.
const STEPS_SHOWN: usize = 10;
/// How many runs' longest waits are kept.
const LONGEST_KEPT: usize = 8;

/// One client's wait for an outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Wait {
    pub(crate) ms: u64,
    pub(crate) seed: u64,
    pub(crate) sent_ms: u64,
    pub(crate) id: BundleId,
}

/// Some waits: how many there were of each length, and where to find the longest.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Waits {
    by_step: BTreeMap<u64, u64>,
    /// At most one of each seed, longest first.
    longest: Vec<Wait>,
}

impl Waits {
    /// How many there were.
    pub fn count(&self) -> u64 {
        self.count_from(0)
    }

    /// How many took `ms`, rounded down to a tenth of a second, or longer.
    pub fn count_from(&self, ms: u64) -> u64 {
        self.by_step.range(ms / STEP_MS..).map(|(_, count)| count).sum()
    }

    /// The longest.
    pub fn longest_ms(&self) -> u64 {
        self.longest.first().map_or(0, |wait| wait.ms)
    }

    /// How many took up to one slot and a half, how many one slot more, and so on.
    pub(crate) fn in_slots(&self, slot_ms: u64) -> String {
        let mut by_slots = BTreeMap::<u64, u64>::new();
        for (step, count) in &self.by_step {
            *by_slots.entry(((step * STEP_MS + slot_ms / 2) / slot_ms).max(1)).or_default() += count;
        }
        let counts: Vec<_> = by_slots.iter().map(|(slots, count)| format!("{count} took {slots}")).collect();
        counts.join(", ")
    }

    pub(crate) fn note(&mut self, wait: Wait) {
        self.add(Self { by_step: [(wait.ms / STEP_MS, 1)].into(), longest: vec![wait] });
    }

    pub(crate) fn add(&mut self, other: Self) {
        other.by_step.into_iter().for_each(|(step, count)| *self.by_step.entry(step).or_default() += count);
        self.longest.extend(other.longest);
        self.longest.sort_by_key(|wait| (wait.seed, Reverse(wait.ms)));
        self.longest.dedup_by_key(|wait| wait.seed);
        self.longest.sort_by_key(|wait| Reverse(wait.ms));
        self.longest.truncate(LONGEST_KEPT);
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let highest = self.by_step.iter().skip(self.by_step.len().saturating_sub(STEPS_SHOWN));
        let counts: Vec<_> =
            highest.map(|(step, count)| format!("{count} from {} ms", step * STEP_MS)).collect();
        write!(f, "{}", counts.join(", "))?;
        self.longest.iter().try_for_each(|Wait { ms, seed, sent_ms, id }| {
            write!(f, "\n         {ms} ms in seed {seed}: {id}, sent at {sent_ms} ms")
        })
    }
}
