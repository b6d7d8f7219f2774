//! The clients' clock, and where a run lies on it.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

/// A scenario's time in whole microseconds. Before 0 it is 0.
pub(crate) fn microseconds(time_s: f64) -> u64 {
    (time_s * 1e6).round() as u64
}

/// The wall clock is read once, so that setting it during a run changes no wait.
static ORIGIN: LazyLock<(Instant, Duration)> =
    LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970")));

/// The time since 1970. It never jumps.
pub(crate) fn now_us() -> u64 {
    (ORIGIN.1 + ORIGIN.0.elapsed()).as_micros() as u64
}

pub(crate) async fn sleep_until(time_us: u64) {
    tokio::time::sleep(Duration::from_micros(time_us.saturating_sub(now_us()))).await;
}

/// The three moments of a run, in microseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Warm-up starts.
    pub start_us: u64,
    /// Warm-up ends, at the start of a slot. The scenario's times count from here.
    pub zero_us: u64,
    /// Traffic ends.
    pub end_us: u64,
}

impl Schedule {
    /// The earliest run of `scenario` that does not start before `time_us`.
    pub fn not_before(time_us: u64, scenario: &Scenario) -> Self {
        let warmup_us = microseconds(scenario.warmup_s);
        let zero_us = (time_us + warmup_us).next_multiple_of(scenario.network.slot_ms * 1000);
        Self { start_us: zero_us - warmup_us, zero_us, end_us: zero_us + microseconds(scenario.duration_s) }
    }

    /// The moment that a scenario calls `time_s`.
    pub fn time_us(&self, time_s: f64) -> u64 {
        self.zero_us.saturating_add_signed((time_s * 1e6).round() as i64)
    }

    /// What a scenario calls the moment `time_us`, to the millisecond.
    pub fn time_s(&self, time_us: u64) -> f64 {
        ((time_us as f64 - self.zero_us as f64) / 1e3).round() / 1e3
    }

    /// For how long traffic is timed.
    pub fn duration_s(&self) -> f64 {
        (self.end_us - self.zero_us) as f64 / 1e6
    }
}
