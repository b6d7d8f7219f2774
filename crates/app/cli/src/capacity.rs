//! `superbuilder capacity`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use sb_lab::{
    capacity::{self, Goal},
    run::Options,
};

use crate::output::say;
use crate::run::{ScenarioArguments, check_writable, on_all_cores, write};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// A rate passes if no promise is broken, nothing is refused, expired or held, and p99 waits are within this.
    #[arg(long, value_name = "MS", default_value_t = 2_000.0)]
    p99_ms: f64,
    /// Stop when a failing rate is at most this much above a passing one.
    #[arg(long, value_name = "PERCENT", default_value_t = 5.0)]
    within: f64,
    /// Try no rate above this many transactions a second.
    #[arg(long, value_name = "RATE")]
    max_rate: Option<f64>,
    /// Write the result, with each trial's report, as JSON.
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Draw wait against load.
    #[arg(long, value_name = "OUT.svg")]
    svg: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { scenario, p99_ms, within, max_rate, report, svg } = arguments;
    ensure!(max_rate.is_none_or(|rate| rate > 0.0), "--max-rate: must be above 0");
    report.iter().chain(&svg).try_for_each(|path| check_writable(path))?;
    let (scenario, goal) = (scenario.load()?, Goal { p99_ms, within_percent: within, max_rate });
    let options = Options { binary: std::env::current_exe()?, keep: None };
    let found = on_all_cores(capacity::search(&scenario, goal, &options))?;
    if let Some(path) = report {
        write(&path, serde_json::to_string_pretty(&found)? + "\n")?;
    }
    if let Some(path) = svg {
        write(&path, found.svg())?;
    }
    say!("{found}")?;
    Ok(if found.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
