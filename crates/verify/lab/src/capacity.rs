//! The search for the highest rate at which a scenario's mix of traffic passes.
//!
//! Each trial is a whole [`run`](crate::run) on a fresh network. The rate doubles until a trial fails,
//! and the gap between the best pass and the least failure is then halved until it is narrow.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, ensure};
use sb_protocol::Reason;
use serde::Serialize;

use crate::{
    numbers::whole,
    progress::say,
    report::{Chart, Line, Report, Table},
    run::{self, Options},
    scenario::{Expectations, Scenario},
};

const MAX_TRIALS: usize = 20;
/// A network that fails even at this share of the scenario's own rate has no capacity worth finding.
const LEAST_SHARE_OF_FIRST_RATE: f64 = 1.0 / 64.0;

/// What counts as passing, and when to stop.
#[derive(Debug, Clone, Copy)]
pub struct Goal {
    /// The longest p99 wait, of singles and of bundles.
    pub p99_ms: f64,
    /// The search ends when a failing rate is at most this much above a passing one.
    pub within_percent: f64,
    /// No higher rate is tried.
    pub max_rate: Option<f64>,
}

/// One run of the search.
#[derive(Debug, Clone, Serialize)]
pub struct Trial {
    /// The transactions a second that it was to offer, as a mean.
    pub rate: f64,
    /// Why it did not pass, if it did not.
    pub fault: Option<String>,
    /// Its report.
    pub report: Report,
}

/// What the search found.
#[derive(Debug, Clone, Serialize)]
pub struct Capacity {
    /// The highest rate that passed, as a mean over `duration_s`.
    pub capacity_per_s: Option<f64>,
    /// The rate of that trial's busiest second.
    pub peak_per_s: Option<f64>,
    /// For how long each trial was timed.
    pub duration_s: f64,
    /// As in each trial's report.
    pub vector_signatures: Option<bool>,
    /// The longest p99 wait that was allowed.
    pub p99_limit_ms: f64,
    /// Why the search ended before it had found the limit, if it did.
    pub cut_short: Option<String>,
    /// By rising rate.
    pub trials: Vec<Trial>,
}

/// Searches from the scenario's own rate. Its `[expect]` bounds are for that rate, and are left out.
pub async fn search(scenario: &Scenario, goal: Goal, options: &Options) -> Result<Capacity> {
    let first_rate = scenario.mean_rate();
    ensure!(first_rate > 0.0, "traffic: the scenario has none");
    let mut found = Capacity {
        capacity_per_s: None,
        peak_per_s: None,
        duration_s: scenario.duration_s,
        vector_signatures: None,
        p99_limit_ms: goal.p99_ms,
        cut_short: None,
        trials: Vec::new(),
    };
    let mut tried = Vec::new();
    while let Some(rate) = next_rate(first_rate, &tried, goal) {
        say(format_args!("trial {}: {} a second", tried.len() + 1, whole(rate)));
        let scenario = Scenario { expect: Expectations::default(), ..scenario.clone() };
        let report = match run::run(&scenario.with_rates_times(rate / first_rate), options).await {
            Ok(report) => report,
            Err(error) if tried.is_empty() => return Err(error),
            Err(error) => {
                found.cut_short = Some(format!("no run could be made at {}: {error:#}", whole(rate)));
                break;
            }
        };
        let fault = fault_of(&report, goal);
        say(fault.as_ref().map_or("it passed".into(), |fault| format!("it failed: {fault}")));
        found.vector_signatures = report.vector_signatures;
        tried.push((rate, fault.is_none()));
        found.trials.push(Trial { rate, fault, report });
    }
    found.trials.sort_by(|one, other| one.rate.total_cmp(&other.rate));
    found.capacity_per_s = found.trials.iter().rfind(|trial| trial.fault.is_none()).map(|trial| trial.rate);
    found.peak_per_s = found.capacity_per_s.map(|rate| rate * scenario.peak_rate() / first_rate);
    if found.trials.iter().all(|trial| trial.fault.is_none()) {
        found.cut_short.get_or_insert("every rate that was tried passed".into());
    }
    Ok(found)
}

/// The rate to try after those in `tried`, each with whether it passed.
pub fn next_rate(first_rate: f64, tried: &[(f64, bool)], goal: Goal) -> Option<f64> {
    let rates = |passed: bool| tried.iter().filter(move |trial| trial.1 == passed).map(|trial| trial.0);
    let max_rate = goal.max_rate.unwrap_or(f64::MAX);
    let next = match (rates(true).reduce(f64::max), rates(false).reduce(f64::min)) {
        (None, None) => Some(first_rate),
        (Some(passed), None) => (passed < max_rate).then_some(passed * 2.0),
        (None, Some(failed)) => (failed > first_rate * LEAST_SHARE_OF_FIRST_RATE).then_some(failed / 2.0),
        (Some(passed), Some(failed)) => {
            (failed > passed * (1.0 + goal.within_percent / 100.0)).then_some((passed + failed) / 2.0)
        }
    };
    next.map(|rate| rate.min(max_rate)).filter(|_| tried.len() < MAX_TRIALS)
}

fn fault_of(report: &Report, goal: Goal) -> Option<String> {
    let refused = report.singles.refused + report.bundles.refused;
    // With time to spare, these would have had another outcome.
    let timed_out: u64 = [Reason::Expired, Reason::Held, Reason::TooBusy]
        .iter()
        .map(|reason| report.failures[reason.name()])
        .sum();
    let p99_ms = report.singles.p99_ms.into_iter().chain(report.bundles.p99_ms).fold(0.0, f64::max);
    let faults = [
        (report.shows_a_defect(), "a promise broken or not checked, or a node that stopped".to_owned()),
        (refused > 0, format!("{} refused", whole(refused as f64))),
        (timed_out > 0, format!("{} expired or held", whole(timed_out as f64))),
        (p99_ms > goal.p99_ms, format!("p99 of {} ms", whole(p99_ms))),
    ];
    faults.into_iter().find(|fault| fault.0).map(|fault| fault.1)
}

impl Capacity {
    /// Whether some rate passed, and no trial showed a defect.
    pub fn is_ok(&self) -> bool {
        self.capacity_per_s.is_some() && !self.trials.iter().any(|trial| trial.report.shows_a_defect())
    }

    /// Wait against load, as SVG.
    pub fn svg(&self) -> String {
        self.chart().svg().to_string()
    }

    fn chart(&self) -> Chart {
        let line = |name, wait_ms: fn(&Report) -> Option<f64>| Line {
            name,
            points: self.trials.iter().map(|trial| (trial.rate, wait_ms(&trial.report))).collect(),
        };
        Chart {
            title: match self.vector_signatures {
                Some(true) => "p99 wait in ms, against load, with the vector code",
                Some(false) => "p99 wait in ms, against load, with libsecp256k1",
                None => "p99 wait in ms, against load",
            },
            x_label: "transactions offered a second",
            lines: vec![
                line("singles", |report| report.singles.p99_ms),
                line("bundles", |report| report.bundles.p99_ms),
            ],
            limit: Some(self.p99_limit_ms),
            ..Chart::default()
        }
    }
}

impl Display for Capacity {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let row = |Trial { rate, fault, report }: &Trial| {
            let (singles, bundles) = (&report.singles, &report.bundles);
            let figures = [
                Some(*rate),
                Some(report.throughput_per_s),
                singles.p99_ms,
                bundles.p99_ms,
                report.cpu_us_per_tx,
            ];
            [fault.clone().unwrap_or("passed".into())].into_iter().chain(figures.map(whole)).collect()
        };
        let heading =
            vec!["trial", "mean offered/s", "final/s", "singles p99 ms", "bundles p99 ms", "CPU µs/tx"];
        let table = Table { heading, rows: self.trials.iter().map(row).collect(), word_columns: 1 };
        writeln!(f, "{table}\n{}\n", self.chart().text())?;
        self.trials.last().map_or(Ok(()), |trial| writeln!(f, "{}", trial.report.signatures()))?;
        let Some(rate) = self.capacity_per_s else { return write!(f, "no rate passed") };
        let (mean, peak) = (whole(rate), whole(self.peak_per_s));
        let load = if peak == mean { "of steady load".into() } else { format!("with a peak of {peak}") };
        let figure = format!("{mean} transactions a second, as a mean over {} s {load}", self.duration_s);
        match &self.cut_short {
            None => write!(f, "capacity: {figure}"),
            Some(why) => write!(f, "capacity: at least {figure} ({why})"),
        }
    }
}
