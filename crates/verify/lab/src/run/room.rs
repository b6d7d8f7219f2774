//! Whether this machine has the memory and the disk for a run.
//!
//! The figures are on the low side, so that a run that might fit is not turned away.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};

use crate::{
    driver::SIGNED_AHEAD_S,
    meter::field_bytes,
    scenario::{Scenario, Shape},
};

const GB: f64 = 1e9;
const PROCESS_MEMORY_BYTES: f64 = 8e6;
const ACCOUNT_MEMORY_BYTES: f64 = 45.0;
const ACCOUNT_DISK_BYTES: f64 = 26.0;
/// What a transaction takes, for each of its steps, wherever it is written out whole.
const STEP_BYTES: f64 = 130.0;
/// What the record holds for a transaction beside its steps.
const RECORD_BYTES: f64 = 250.0;
/// What a signed order takes while it waits to be sent, as JSON and encoded: this, and as much for each step.
const ORDER_STEP_BYTES: f64 = 330.0;
/// What the report and the check hold for a transaction.
const CHECK_MEMORY_BYTES: f64 = 200.0;
/// A record larger than this share of the free memory goes to disk as it grows.
const RECORD_SHARE_OF_MEMORY: f64 = 0.2;
/// So does that of a run longer than this, in which nothing should grow.
const LONG_RUN_S: f64 = 300.0;

/// What a run needs.
pub(crate) struct Needs {
    memory_bytes: f64,
    disk_bytes: f64,
    record_bytes: f64,
    is_long: bool,
}

impl Needs {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let shape = &scenario.network;
        let replicas = f64::from(shape.replicas);
        let copies = replicas + f64::from(Shape::ARCHIVES_IN_A_SET);
        let accounts = (shape.accounts_per_ledger() * shape.ledger_count()) as f64;
        let groups = shape.ledger_count() as f64 + f64::from(shape.builder_groups);
        let mut needs = Self {
            memory_bytes: (accounts * ACCOUNT_MEMORY_BYTES + groups * PROCESS_MEMORY_BYTES) * replicas,
            disk_bytes: accounts * ACCOUNT_DISK_BYTES * copies,
            record_bytes: 0.0,
            is_long: scenario.duration_s > LONG_RUN_S,
        };
        for stream in &scenario.traffic {
            let active_s = stream.active_s(scenario);
            let (count, steps) =
                (stream.rate * (active_s.end - active_s.start).max(0.0), stream.steps.len() as f64);
            // Each ledger keeps the whole bundle, on each replica and archive, and once more in the fetched chain.
            let kept = if shape.keep_bytes.is_some() { 1.0 } else { copies };
            needs.disk_bytes += count * steps * steps * STEP_BYTES * (kept + 1.0);
            // The orders are gone by the time of the check.
            let waiting_bytes =
                count.min(stream.rate * SIGNED_AHEAD_S as f64) * (1.0 + steps) * ORDER_STEP_BYTES;
            needs.memory_bytes += waiting_bytes.max(count * CHECK_MEMORY_BYTES);
            needs.record_bytes += count * (RECORD_BYTES + steps * STEP_BYTES);
        }
        needs
    }

    /// Whether the record should go to disk as it grows.
    pub(crate) fn record_spills(&self) -> bool {
        self.is_long
            || free_memory_bytes().is_some_and(|free| self.record_bytes > free * RECORD_SHARE_OF_MEMORY)
    }

    /// Fails unless they can be met, with the files in `directory`.
    pub(super) fn check(&self, directory: &Path) -> Result<()> {
        let (record_in_memory, record_on_disk) =
            if self.record_spills() { (0.0, self.record_bytes) } else { (self.record_bytes, 0.0) };
        let (needed, free) =
            ((self.memory_bytes + record_in_memory) / GB, free_memory_bytes().unwrap_or(f64::MAX) / GB);
        let advice = "lower network.accounts, network.users, duration_s or the rates with --set";
        ensure!(
            needed <= free,
            "this run needs {needed:.1} GB of memory, and {free:.1} GB are free: {advice}"
        );
        let disk = rustix::fs::statvfs(directory)
            .with_context(|| format!("cannot measure {}", directory.display()))?;
        let (needed, free) =
            ((self.disk_bytes + record_on_disk) / GB, (disk.f_bavail * disk.f_frsize) as f64 / GB);
        let place = directory.display();
        ensure!(
            needed <= free,
            "this run needs {needed:.1} GB of disk, and {free:.1} GB are free in {place}: {advice}"
        );
        Ok(())
    }
}

/// The machine's, or less if this process's control group is allowed less.
fn free_memory_bytes() -> Option<f64> {
    let free = field_bytes(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:")? as f64;
    let limit =
        fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    Some(free.min(limit.unwrap_or(f64::MAX)))
}
