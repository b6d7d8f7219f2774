//! A scenario file: a network, the traffic sent to it, the faults it suffers, and what is expected.
//!
//! `docs/reference/scenarios.md` describes every key. A [`Scenario`] that was parsed is also meaningful: each
//! name in it exists, and each number is in range.

mod attack;
mod expect;
mod fault;
mod overrides;
mod shape;
mod traffic;

use std::{collections::BTreeSet, ops::Range, path::Path};

pub use attack::{Attack, AttackKind};
pub use expect::{Bound, Expectations};
pub use fault::{Effect, Fault, Groups, Moment, Target, Who};
pub use overrides::Overrides;
use serde::Deserialize;
pub use shape::{Event, Shape};
pub use traffic::{StepKind, Traffic, Via};

/// The longest time that any key may name.
const MAX_TIME_S: f64 = 1e7;
/// A second is busy if its rate is at least this share of the highest.
const BUSY_SHARE_OF_PEAK: f64 = 0.9;

/// A key of a scenario is unknown, or its value has no meaning.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {problem}")]
pub struct BadScenario {
    /// The key, such as `traffic[2].rate`, or else the file.
    pub key: String,
    /// What is wrong with it.
    pub problem: String,
}

impl BadScenario {
    pub(crate) fn new(key: impl ToString, problem: impl ToString) -> Self {
        Self { key: key.to_string(), problem: problem.to_string() }
    }

    /// The same problem, with the key seen from outside the table at `table`.
    fn within(self, table: impl std::fmt::Display) -> Self {
        Self { key: format!("{table}.{}", self.key), ..self }
    }
}

fn require(holds: bool, key: &str, problem: impl ToString) -> Result<(), BadScenario> {
    if holds { Ok(()) } else { Err(BadScenario::new(key, problem)) }
}

fn require_time(key: &str, time_s: f64) -> Result<(), BadScenario> {
    require((0.0..=MAX_TIME_S).contains(&time_s), key, "must be a number of seconds, not negative")
}

fn require_span(key: &str, span_s: f64) -> Result<(), BadScenario> {
    require(span_s > 0.0 && span_s <= MAX_TIME_S, key, "must be a number of seconds above 0")
}

/// One scenario. Its times count from the end of warm-up.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// What reports call it.
    #[serde(default)]
    pub name: String,
    /// Fixes the keys, the traffic and the faults' choices. Left out, a run draws one.
    pub seed: Option<u64>,
    /// For how long the traffic of second 0 runs beforehand: checked, but not timed.
    #[serde(default)]
    pub warmup_s: f64,
    /// For how long traffic runs after that.
    pub duration_s: f64,
    /// The network.
    pub network: Shape,
    /// The scarce events.
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    /// The streams of transactions.
    #[serde(default)]
    pub traffic: Vec<Traffic>,
    /// The faults.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// What strangers do meanwhile.
    #[serde(default, rename = "attack")]
    pub attacks: Vec<Attack>,
    /// Bounds on the report's fields.
    #[serde(default)]
    pub expect: Expectations,
}

impl Scenario {
    /// Reads a scenario file.
    pub fn load(path: &Path, overrides: &Overrides) -> Result<Self, BadScenario> {
        let text =
            sb_node::read_text(path).map_err(|error| BadScenario::new(path.display(), error.problem))?;
        let mut scenario = Self::parse(&text, overrides)?;
        if scenario.name.is_empty() {
            scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        Ok(scenario)
    }

    /// Reads a scenario's text.
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self, BadScenario> {
        let mut file: toml::Table = text.parse().map_err(|error| BadScenario::new("the file", error))?;
        overrides.set_in(&mut file)?;
        let scenario: Self = serde_path_to_error::deserialize(file).map_err(|error| {
            let key = error.path().to_string();
            BadScenario::new(if key == "." { "the file" } else { &key }, error.inner().message())
        })?;
        let factor = overrides.rate_factor;
        require(factor.is_finite() && factor > 0.0, "--rate-factor", "must be a number above 0")?;
        let scenario = scenario.with_rates_times(factor);
        scenario.check()?;
        Ok(scenario)
    }

    /// The same scenario with every rate multiplied by `factor`.
    pub fn with_rates_times(mut self, factor: f64) -> Self {
        self.traffic.iter_mut().for_each(|stream| stream.rate *= factor);
        self.attacks.iter_mut().for_each(|attack| attack.rate *= factor);
        self
    }

    /// Whether any stream makes HTTPS requests.
    pub fn uses_https(&self) -> bool {
        self.traffic.iter().any(Traffic::uses_https)
    }

    /// The valid transactions that are due in an average second after warm-up.
    pub fn mean_rate(&self) -> f64 {
        self.rate_during(0.0..self.duration_s)
    }

    /// The same, in the second that has the most.
    pub fn peak_rate(&self) -> f64 {
        self.rates_by_second().fold(0.0, f64::max)
    }

    /// The seconds after warm-up whose rate is at or near the peak.
    pub fn busy_seconds(&self) -> BTreeSet<u64> {
        let least = self.peak_rate() * BUSY_SHARE_OF_PEAK;
        (0..)
            .zip(self.rates_by_second())
            .filter(|&(_, rate)| rate >= least)
            .map(|(second, _)| second)
            .collect()
    }

    fn rates_by_second(&self) -> impl Iterator<Item = f64> {
        let starts_s = (0..self.duration_s.ceil() as u64).map(|second| second as f64);
        starts_s.map(|start_s| self.rate_during(start_s..self.duration_s.min(start_s + 1.0)))
    }

    fn rate_during(&self, span_s: Range<f64>) -> f64 {
        let due = |stream: &Traffic| {
            let active_s = stream.active_s(self);
            stream.rate * (active_s.end.min(span_s.end) - active_s.start.max(span_s.start)).max(0.0)
        };
        self.traffic.iter().map(due).sum::<f64>() / (span_s.end - span_s.start)
    }

    /// What is allowed but probably not meant, often after an override.
    pub fn warnings(&self) -> Vec<String> {
        let stored = self.network.accounts_stored();
        let accounts = (stored > self.network.accounts).then(|| {
            format!("network.accounts: users and merchants have one on every ledger, which makes {stored}")
        });
        let streams = self.traffic.iter().filter(|stream| stream.from_s >= self.duration_s);
        let faults = self.faults.iter().enumerate().filter(|(_, fault)| fault.at_s >= self.duration_s);
        let attacks = self.attacks.iter().filter(|attack| attack.from_s >= self.duration_s);
        (accounts.into_iter())
            .chain(streams.map(|stream| format!("traffic {}: starts after the run has ended", stream.name)))
            .chain(faults.map(|(place, _)| format!("fault[{place}]: comes after the run has ended")))
            .chain(attacks.map(|attack| format!("attack {}: starts after the run has ended", attack.name)))
            .collect()
    }

    fn check(&self) -> Result<(), BadScenario> {
        require_time("warmup_s", self.warmup_s)?;
        require_span("duration_s", self.duration_s)?;
        self.network.check().map_err(|bad| bad.within("network"))?;
        for (place, event) in self.events.iter().enumerate() {
            let unique = self.events[..place].iter().all(|earlier| earlier.name != event.name);
            require(unique, "name", "an earlier event has it")
                .and_then(|()| event.check(&self.network))
                .map_err(|bad| bad.within(format!("event[{place}]")))?;
        }
        for (place, stream) in self.traffic.iter().enumerate() {
            let unique = self.traffic[..place].iter().all(|earlier| earlier.name != stream.name);
            require(unique, "name", "an earlier stream has it")
                .and_then(|()| stream.check(self))
                .map_err(|bad| bad.within(format!("traffic[{place}]")))?;
        }
        for (place, fault) in self.faults.iter().enumerate() {
            fault.check(&self.network).map_err(|bad| bad.within(format!("fault[{place}]")))?;
        }
        for (place, attack) in self.attacks.iter().enumerate() {
            let unique = self.attacks[..place].iter().all(|earlier| earlier.name != attack.name);
            require(unique, "name", "an earlier attack has it")
                .and_then(|()| attack.check(self, place))
                .map_err(|bad| bad.within(format!("attack[{place}]")))?;
        }
        Ok(())
    }
}
