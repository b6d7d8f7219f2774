//! What a run showed: for programs as JSON, and for people as a table or a page. No I/O.

mod busy;
mod chart;
mod costs;
mod expect;
mod health;
mod page;
mod table;
mod waits;

use std::collections::BTreeMap;

pub use busy::{Busy, BusyReadings, CoreThread, Measures, Spread};
pub(crate) use chart::{Chart, Line};
pub use costs::{ByRole, Costs, Footprint, Role, Tallies};
pub use expect::Expected;
use health::Health;
pub use health::{Outage, Struck};
use rayon::prelude::*;
use sb_audit::{EventFigures, LedgerFigures, Promise, Verdict, Violation};
use sb_host::Point;
use sb_protocol::{Name, Reason};
use serde::Serialize;
pub(crate) use table::Table;
pub use waits::{Reads, Second, Waits};

use crate::{
    attack::AttackFigures,
    clock::Schedule,
    driver::{Effort, Fate, ReadSample, Sample, SignatureCheck},
    scenario::Scenario,
};

/// All that a report is made from.
#[derive(Debug, Default)]
pub struct Findings {
    /// One for each valid transaction, warm-up included.
    pub samples: Vec<Vec<Sample>>,
    /// One for each read that goes with those.
    pub reads: Vec<ReadSample>,
    /// One for each raw transaction whose receipt was asked for.
    pub receipts: Vec<ReadSample>,
    /// How hard the drivers had to work.
    pub effort: Effort,
    /// What the check found.
    pub verdict: Verdict,
    /// The faults that the run itself inflicted.
    pub struck: Vec<Struck>,
    /// What each attack sent, and what became of it.
    pub attacks: BTreeMap<String, AttackFigures>,
    /// Times at which a ledger is known to have been unhealthy for other reasons.
    pub outages: Vec<Outage>,
    /// What the nodes cost, if they ran on this machine.
    pub costs: Option<Costs>,
    /// What one signature check costs.
    pub signature_check: SignatureCheck,
    /// Whether any replica checked signatures with the vector code, if they were asked.
    pub vector_signatures: Option<bool>,
    /// How long the network took to start, if the run started it.
    pub ready_s: Option<f64>,
    /// What fails the run, beside broken promises and bounds.
    pub problems: Vec<String>,
    /// What a reader should know, and fails nothing.
    pub warnings: Vec<String>,
}

/// The report. `docs/reference/scenarios.md` defines its fields. Counts and waits leave the warm-up out.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Report {
    pub name: String,
    pub ok: bool,
    pub seed: u64,
    pub duration_s: f64,
    pub vector_signatures: Option<bool>,
    pub violations: Vec<Violation>,
    pub violation_totals: BTreeMap<Promise, u64>,
    pub half_applied: u64,
    pub checked_transactions: u64,
    pub unchecked: BTreeMap<String, u64>,
    pub pruned: BTreeMap<String, u64>,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
    pub expect: Vec<Expected>,
    pub offered_per_s: f64,
    pub final_per_s: f64,
    pub throughput_per_s: f64,
    pub singles: Waits,
    pub bundles: Waits,
    pub healthy_singles: Waits,
    pub healthy_bundles: Waits,
    pub traffic: BTreeMap<String, Waits>,
    pub reads: Reads,
    pub receipts: Reads,
    pub failures: BTreeMap<&'static str, u64>,
    pub events: BTreeMap<Name, EventFigures>,
    pub ledgers: BTreeMap<Name, LedgerFigures>,
    pub vetoed_parts: Option<u64>,
    pub elections: Option<u64>,
    pub faults: Vec<Struck>,
    pub attacks: BTreeMap<String, AttackFigures>,
    pub ready_s: Option<f64>,
    pub cpu_s: Option<ByRole>,
    pub peak_rss_mb: Option<ByRole>,
    pub disk_mb: Option<ByRole>,
    pub written_mb: Option<ByRole>,
    pub written_bytes_per_tx: BTreeMap<&'static str, Option<f64>>,
    pub busy: Option<Busy>,
    pub rss_growth_percent: Option<f64>,
    pub longest_log_mb: Option<f64>,
    pub cpu_us_per_tx: Option<f64>,
    pub signature_floor_us: Option<f64>,
    pub signature_floor_is_vector: bool,
    pub driver: Effort,
    pub nodes: BTreeMap<Role, Tallies>,
    pub timeline: Vec<Second>,
    pub footprints: Vec<Footprint>,
}

impl Report {
    /// The report of a run of `scenario`.
    pub fn new(scenario: &Scenario, seed: u64, schedule: Schedule, findings: Findings) -> Self {
        let Findings { samples, verdict, costs, mut problems, .. } = findings;
        // The warm-up counts too. The check has seen their outcomes, so nothing else fails the run.
        let late = samples.par_iter().flatten().filter(|sample| sample.fate == Fate::Late).count();
        if late > 0 {
            problems
                .push(format!("{late} transactions were late: their clients gave up, but they are not lost"));
        }
        let timed = Timed { samples: &samples, schedule };
        let health = Health::new(&scenario.network, schedule, &findings.struck, &findings.outages);
        let is_single = |sample: &Sample| sample.ledgers.len() == 1;
        let stream = |(place, name): (usize, &String)| {
            (name.clone(), timed.waits(|sample| sample.stream as usize == place))
        };
        let names = scenario.traffic.iter().map(|stream| &stream.name);
        let per_s = |count: u64| rounded(count as f64 / schedule.duration_s());
        let (singles, bundles) = (timed.waits(is_single), timed.waits(|sample| !is_single(sample)));
        let finals = singles.applied + singles.failed + bundles.applied + bundles.failed;
        let timeline = timed.timeline();
        let finals_in_time: u64 = timeline.iter().map(|second| second.finals).sum();
        let per_tx = |total: f64, count: u64| (count > 0).then(|| rounded(total / count as f64));
        let floor_us = findings.signature_check.cost_us * timed.signature_checks() as f64;
        let written_mb = costs.as_ref().map(|costs| costs.written_mb);
        let written_bytes_per_tx = (Role::ALL.into_iter())
            .filter(|&(role, _)| role != Role::Driver)
            .map(|(role, name)| (name, written_mb.map(|mb| mb[role])))
            .chain([("all", written_mb.map(|mb| mb.nodes()))])
            .map(|(name, mb)| (name, mb.and_then(|mb| per_tx(mb * 1e6, finals_in_time))));
        let mut report = Self {
            name: scenario.name.clone(),
            ok: verdict.is_ok() && problems.is_empty(),
            seed,
            duration_s: schedule.duration_s(),
            vector_signatures: findings.vector_signatures,
            violations: verdict.violations,
            violation_totals: verdict.totals,
            half_applied: verdict.half_applied,
            checked_transactions: verdict.transactions,
            unchecked: verdict.unchecked,
            pruned: verdict.pruned,
            problems,
            warnings: findings.warnings,
            expect: Vec::new(),
            offered_per_s: per_s(singles.sent + bundles.sent),
            final_per_s: per_s(finals),
            throughput_per_s: per_s(finals_in_time),
            singles,
            bundles,
            healthy_singles: timed.waits(|sample| is_single(sample) && health.covers(sample)),
            healthy_bundles: timed.waits(|sample| !is_single(sample) && health.covers(sample)),
            traffic: names.enumerate().map(stream).collect(),
            reads: Reads::of(&findings.reads, schedule),
            receipts: Reads::of(&findings.receipts, schedule),
            failures: timed.failures(),
            events: verdict.events,
            ledgers: verdict.ledgers,
            vetoed_parts: costs.as_ref().map(|costs| costs.reached(Point::VetoedPart)),
            elections: costs.as_ref().map(|costs| costs.elections),
            faults: findings.struck,
            attacks: findings.attacks,
            ready_s: findings.ready_s.map(rounded),
            cpu_s: costs.as_ref().map(|costs| costs.cpu_s.rounded()),
            peak_rss_mb: costs.as_ref().map(|costs| costs.peak_rss_mb.rounded()),
            disk_mb: costs.as_ref().map(|costs| costs.disk_mb.rounded()),
            written_mb: written_mb.map(ByRole::rounded),
            written_bytes_per_tx: written_bytes_per_tx.collect(),
            busy: costs.as_ref().map(|costs| Busy::new(&costs.busy)),
            rss_growth_percent: costs.as_ref().and_then(Costs::rss_growth_percent),
            longest_log_mb: costs.as_ref().and_then(Costs::longest_log_mb),
            cpu_us_per_tx: costs.as_ref().and_then(|costs| per_tx(costs.cpu_s.nodes() * 1e6, finals_in_time)),
            signature_floor_us: per_tx(floor_us, finals),
            signature_floor_is_vector: findings.signature_check.is_vector,
            driver: findings.effort,
            nodes: costs.as_ref().map(|costs| costs.tallies.clone()).unwrap_or_default(),
            timeline,
            footprints: costs.map(|costs| costs.footprints).unwrap_or_default(),
        };
        report.expect = expect::judge(&scenario.expect, &report);
        report.ok &= report.expect.iter().all(|expected| expected.held);
        report
    }

    /// Which code checked users' signatures, in words.
    pub fn signatures(&self) -> String {
        match self.vector_signatures {
            Some(is_vector) => format!("signatures were checked with {}", signature_code(is_vector)),
            None => "the nodes were not asked which code checked signatures".into(),
        }
    }

    /// Whether something is or may be wrong with the system, and not just with its speed.
    pub fn shows_a_defect(&self) -> bool {
        !(self.violation_totals.is_empty() && self.unchecked.is_empty() && self.problems.is_empty())
    }
}

/// A run's samples, of which those that were due after warm-up count.
#[derive(Clone, Copy)]
struct Timed<'a> {
    samples: &'a [Vec<Sample>],
    schedule: Schedule,
}

impl Timed<'_> {
    fn each(&self) -> impl ParallelIterator<Item = &Sample> {
        self.samples.par_iter().flatten().filter(|sample| sample.due_us >= self.schedule.zero_us)
    }

    fn failures(&self) -> BTreeMap<&'static str, u64> {
        let failed: Vec<Fate> =
            self.each().map(|sample| sample.fate).filter(|fate| matches!(fate, Fate::Failed(_))).collect();
        let count = |reason| failed.iter().filter(|&&fate| fate == Fate::Failed(reason)).count() as u64;
        Reason::ALL.iter().map(|&reason| (reason.name(), count(reason))).collect()
    }

    /// One for each ledger and builder group that each final transaction passed.
    fn signature_checks(&self) -> usize {
        let groups = |sample: &Sample| sample.ledgers.len() + usize::from(sample.ledgers.len() > 1);
        self.each().filter(|sample| sample.fate.is_final()).map(groups).sum()
    }
}

fn signature_code(is_vector: bool) -> &'static str {
    if is_vector { "the vector code" } else { "libsecp256k1" }
}

/// To two decimals.
fn rounded(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}
