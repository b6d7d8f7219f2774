//! Counts and percentiles. Every wait is kept, so the percentiles are exact.

use rayon::prelude::*;
use serde::Serialize;

use super::{Timed, rounded};
use crate::{
    clock::Schedule,
    driver::{Fate, ReadSample, Sample},
};

const SECOND_US: u64 = 1_000_000;
const WORST_WINDOW_US: u64 = 5 * SECOND_US;
/// The windows of [`Waits::worst_5s_p99_ms`] start this far apart.
const WINDOW_STEP_US: u64 = 100_000;

/// How some of a run's transactions fared. Waits are those of the ones that became final.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Waits {
    /// How many were due.
    pub sent: u64,
    /// How many were never acknowledged.
    pub refused: u64,
    /// How many of those were not turned down either, but got no answer until they expired.
    pub unanswered: u64,
    /// How many succeeded.
    pub applied: u64,
    /// How many failed.
    pub failed: u64,
    /// How many were found to be final only after their clients had stopped waiting.
    pub late: u64,
    /// How many were acknowledged and never became final.
    pub lost: u64,
    /// How many a second became final while traffic was timed, whenever they were due.
    pub throughput_per_s: f64,
    /// The median wait.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The 99.9th.
    pub p999_ms: Option<f64>,
    /// The longest.
    pub max_ms: Option<f64>,
    /// The 99th percentile of successes alone.
    pub applied_p99_ms: Option<f64>,
    /// The highest 99th percentile of any 5 s of due times.
    pub worst_5s_p99_ms: Option<f64>,
    /// The 99th percentile of the wait for the acknowledgement.
    pub ack_p99_ms: Option<f64>,
}

/// How the reads that go with transactions fared. Waits are those of the ones that got a result.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Reads {
    /// How many were due.
    pub sent: u64,
    /// How many got an error, *in doubt* included, or no answer.
    pub failed: u64,
    /// The median wait.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The longest.
    pub max_ms: Option<f64>,
}

impl Reads {
    pub(super) fn of(samples: &[ReadSample], schedule: Schedule) -> Self {
        let timed = || samples.par_iter().filter(|read| read.due_us >= schedule.zero_us);
        let mut waits_us: Vec<u32> = timed().filter_map(|read| read.wait_us).collect();
        waits_us.par_sort_unstable();
        let sent = timed().count() as u64;
        let [p50_ms, p99_ms, max_ms] =
            [500, 990, 1000].map(|thousandths| percentile_ms(&waits_us, thousandths));
        Self { sent, failed: sent - waits_us.len() as u64, p50_ms, p99_ms, max_ms }
    }
}

/// One second of a run.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Second {
    /// When it starts.
    pub at_s: u64,
    /// The transactions that were due in it.
    pub offered: u64,
    /// Those of them that were refused.
    pub refused: u64,
    /// The transactions that became final in it, whenever they were due.
    #[serde(rename = "final")]
    pub finals: u64,
    /// The 99th percentile of the waits of the singles that were due in it.
    pub singles_p99_ms: Option<f64>,
    /// That of the bundles.
    pub bundles_p99_ms: Option<f64>,
}

impl Timed<'_> {
    pub(super) fn waits(&self, is_wanted: impl Fn(&Sample) -> bool + Sync) -> Waits {
        let wanted: Vec<&Sample> = self.each().filter(|sample| is_wanted(sample)).collect();
        let count = |is: fn(Fate) -> bool| wanted.par_iter().filter(|sample| is(sample.fate)).count() as u64;
        let sorted = |time_us: fn(&Sample) -> Option<u32>| {
            let mut times_us: Vec<u32> = wanted.par_iter().filter_map(|sample| time_us(sample)).collect();
            times_us.par_sort_unstable();
            times_us
        };
        let waits_us = sorted(|sample| sample.fate.is_final().then_some(sample.wait_us));
        let applied_us = sorted(|sample| (sample.fate == Fate::Applied).then_some(sample.wait_us));
        let timed_us = self.schedule.zero_us..self.schedule.end_us;
        let ended_in_time = |sample: &Sample| {
            sample.fate.is_final() && timed_us.contains(&(sample.due_us + u64::from(sample.wait_us)))
        };
        let served =
            self.samples.par_iter().flatten().filter(|&sample| ended_in_time(sample) && is_wanted(sample));
        Waits {
            throughput_per_s: rounded(served.count() as f64 / self.schedule.duration_s()),
            sent: wanted.len() as u64,
            refused: count(is_refusal),
            unanswered: count(|fate| fate == Fate::Unanswered),
            applied: applied_us.len() as u64,
            failed: (waits_us.len() - applied_us.len()) as u64,
            late: count(|fate| fate == Fate::Late),
            lost: count(|fate| fate == Fate::Lost),
            p50_ms: percentile_ms(&waits_us, 500),
            p99_ms: percentile_ms(&waits_us, 990),
            p999_ms: percentile_ms(&waits_us, 999),
            max_ms: percentile_ms(&waits_us, 1000),
            applied_p99_ms: percentile_ms(&applied_us, 990),
            worst_5s_p99_ms: self.worst_p99_ms(&wanted),
            ack_p99_ms: percentile_ms(&sorted(|sample| sample.ack_us), 990),
        }
    }

    fn worst_p99_ms(&self, samples: &[&Sample]) -> Option<f64> {
        let steps = self.waits_by_due_time(samples.iter().copied(), WINDOW_STEP_US);
        let width = ((WORST_WINDOW_US / WINDOW_STEP_US) as usize).min(steps.len()).max(1);
        let p99_ms = |window: &[Vec<u32>]| {
            // Only each step's longest waits can be among the window's longest hundredth.
            let count: usize = window.iter().map(Vec::len).sum();
            let from_top = count + 1 - rank(count, 990)?;
            let mut longest: Vec<u32> =
                window.iter().flat_map(|step| step.iter().rev().take(from_top)).copied().collect();
            let place = longest.len() - from_top;
            Some(milliseconds(*longest.select_nth_unstable(place).1))
        };
        steps.par_windows(width).filter_map(p99_ms).max_by(f64::total_cmp)
    }

    pub(super) fn timeline(&self) -> Vec<Second> {
        let (zero_us, end_us) = (self.schedule.zero_us, self.schedule.end_us);
        let timed = || self.samples.iter().flatten().filter(|sample| sample.due_us >= zero_us);
        let singles = self.waits_by_due_time(timed().filter(|sample| sample.ledgers.len() == 1), SECOND_US);
        let bundles = self.waits_by_due_time(timed().filter(|sample| sample.ledgers.len() > 1), SECOND_US);
        let second = |(at_s, (singles, bundles)): (u64, (&Vec<u32>, &Vec<u32>))| Second {
            at_s,
            singles_p99_ms: percentile_ms(singles, 990),
            bundles_p99_ms: percentile_ms(bundles, 990),
            ..Second::default()
        };
        let mut timeline: Vec<Second> = (0..).zip(singles.iter().zip(&bundles)).map(second).collect();
        let place = |time_us| {
            (zero_us..end_us).contains(&time_us).then(|| ((time_us - zero_us) / SECOND_US) as usize)
        };
        for sample in self.samples.iter().flatten() {
            if let Some(due) = place(sample.due_us) {
                timeline[due].offered += 1;
                timeline[due].refused += u64::from(is_refusal(sample.fate));
            }
            if let Some(ended) = place(sample.due_us + u64::from(sample.wait_us)) {
                timeline[ended].finals += u64::from(sample.fate.is_final());
            }
        }
        timeline
    }

    /// The sorted waits of the final samples that were due in each step of the run.
    fn waits_by_due_time<'a>(
        &self,
        samples: impl Iterator<Item = &'a Sample>,
        step_us: u64,
    ) -> Vec<Vec<u32>> {
        let (zero_us, end_us) = (self.schedule.zero_us, self.schedule.end_us);
        let mut steps = vec![Vec::new(); (end_us - zero_us).div_ceil(step_us) as usize];
        for sample in samples.filter(|sample| sample.fate.is_final() && sample.due_us < end_us) {
            steps[((sample.due_us - zero_us) / step_us) as usize].push(sample.wait_us);
        }
        steps.par_iter_mut().for_each(|step| step.sort_unstable());
        steps
    }
}

fn is_refusal(fate: Fate) -> bool {
    matches!(fate, Fate::Refused | Fate::Unanswered)
}

/// The place, from 1, of the least value that so many thousandths of `count` sorted values do not exceed.
fn rank(count: usize, thousandths: usize) -> Option<usize> {
    (count > 0).then(|| (count * thousandths).div_ceil(1000))
}

fn percentile_ms(sorted_us: &[u32], thousandths: usize) -> Option<f64> {
    Some(milliseconds(sorted_us[rank(sorted_us.len(), thousandths)? - 1]))
}

/// Rounded up to a tenth, so that no wait looks shorter than it was.
fn milliseconds(time_us: u32) -> f64 {
    f64::from(time_us.div_ceil(100)) / 10.0
}
