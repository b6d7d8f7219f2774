//! `superbuilder run`, and what the other commands that take a scenario share with it.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, anyhow};
use sb_lab::{
    report::Report,
    run::Options,
    scenario::{Overrides, Scenario},
};

use crate::output::say;
use crate::stop;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    #[command(flatten)]
    output: OutputArguments,
    /// Work in this empty directory, and leave the nodes' logs, the record and the chains there.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct ScenarioArguments {
    /// The scenario file.
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// Multiply every rate.
    #[arg(long, value_name = "X", default_value_t = 1.0, allow_negative_numbers = true)]
    rate_factor: f64,
    /// Override one value, such as network.accounts=1000000 or traffic.checkout.rate=100.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl ScenarioArguments {
    pub(crate) fn load(&self) -> Result<Scenario> {
        Ok(Scenario::load(&self.file, &Overrides { set: self.set.clone(), rate_factor: self.rate_factor })?)
    }
}

#[derive(clap::Args)]
pub(crate) struct OutputArguments {
    /// Write the report as JSON too.
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write it as a page too, with the waits over time and the faults marked.
    #[arg(long, value_name = "OUT.html")]
    html: Option<PathBuf>,
}

impl OutputArguments {
    /// Finds out before a long run, and not after it, that its report cannot be written.
    pub(crate) fn check(&self) -> Result<()> {
        self.report.iter().chain(&self.html).try_for_each(|path| check_writable(path))
    }

    pub(crate) fn publish(&self, report: &Report) -> Result<ExitCode> {
        if let Some(path) = &self.report {
            write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write(path, report.html().to_string())?;
        }
        say!("{report}")?;
        Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let scenario = arguments.scenario.load()?;
    arguments.output.check()?;
    let options = Options { binary: std::env::current_exe()?, keep: arguments.keep };
    arguments.output.publish(&on_all_cores(sb_lab::run::run(&scenario, &options))?)
}

/// Runs `work` until it ends. Ctrl-C drops it, which tidies up, and is an error.
pub(crate) fn on_all_cores<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let mut done = None;
    let stopped = runtime.block_on(stop::until_stopped(async {
        done = Some(work.await?);
        Ok(ExitCode::SUCCESS)
    }));
    runtime.shutdown_background();
    stopped.and_then(|_| done.ok_or(anyhow!("interrupted")))
}

pub(crate) fn check_writable(path: &Path) -> Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    anyhow::ensure!(folder.is_dir() && !path.is_dir(), "cannot write {}", path.display());
    Ok(())
}

pub(crate) fn write(path: &Path, text: String) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
