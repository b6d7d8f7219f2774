//! Holds a report against a scenario's `[expect]` bounds.

use sb_audit::Verdict;
use serde::Serialize;
use serde_json::Value;

use super::{Costs, Findings, Report};
use crate::{
    clock::Schedule,
    scenario::{BadScenario, Bound, Expectations, Scenario},
};

/// Fields whose keys or entries are not known before the run.
const OPEN_FIELDS: [&str; 9] = [
    "faults.",
    "nodes.",
    "busy.measures.",
    "busy.busiest.",
    "busy.nodes.",
    "footprints.",
    "violation_totals.",
    "unchecked.",
    "pruned.",
];

/// One bound, and what came of it.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Expected {
    /// The report's field.
    pub field: String,
    /// Its bound.
    #[serde(flatten)]
    pub bound: Bound,
    /// Its value, if it has one. That of a list is its length.
    pub value: Option<f64>,
    /// Whether it has one, within the bound.
    pub held: bool,
}

pub(super) fn judge(expectations: &Expectations, report: &Report) -> Vec<Expected> {
    let json = report.to_json();
    let judge = |(field, &bound): (&String, &Bound)| {
        let value = find(&json, field).and_then(figure);
        Expected { field: field.clone(), bound, value, held: value.is_some_and(|value| bound.admits(value)) }
    };
    expectations.0.iter().map(judge).collect()
}

impl Report {
    /// Checks, before any run, that each of the scenario's bounds is on a field that its report has.
    pub fn check_bounds(scenario: &Scenario) -> Result<(), BadScenario> {
        let verdict = Verdict {
            events: scenario.events.iter().map(|event| (event.name, Default::default())).collect(),
            ledgers: scenario
                .network
                .ledgers()
                .into_iter()
                .map(|(name, _)| (name, Default::default()))
                .collect(),
            ..Verdict::default()
        };
        let attacks =
            scenario.attacks.iter().map(|attack| (attack.name.clone(), Default::default())).collect();
        let findings = Findings { verdict, attacks, costs: Some(Costs::default()), ..Findings::default() };
        let blank = Self::new(scenario, 0, Schedule::not_before(0, scenario), findings).to_json();
        let is_known = |field: &str| {
            OPEN_FIELDS.iter().any(|open| field.starts_with(open))
                || find(&blank, field).is_some_and(|value| value.is_null() || figure(value).is_some())
        };
        match scenario.expect.0.keys().find(|field| !is_known(field)) {
            Some(field) => Err(BadScenario::new(format!("expect.{field}"), "the report has no such figure")),
            None => Ok(()),
        }
    }

    fn to_json(&self) -> Value {
        serde_json::to_value(self).expect("a report is plain data")
    }
}

/// The value at a dotted path. A name in the path may itself have dots in it.
fn find<'a>(value: &'a Value, path: &str) -> Option<&'a Value> {
    let child = |key: &str| value.get(key).or_else(|| value.get(key.parse::<usize>().ok()?));
    let mut splits = path.match_indices('.').map(|(at, _)| (&path[..at], &path[at + 1..]));
    child(path).or_else(|| splits.find_map(|(key, rest)| find(child(key)?, rest)))
}

fn figure(value: &Value) -> Option<f64> {
    match value {
        Value::Array(entries) => Some(entries.len() as f64),
        Value::Bool(truth) => Some(f64::from(*truth)),
        other => other.as_f64(),
    }
}
