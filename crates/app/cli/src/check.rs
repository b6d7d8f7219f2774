//! `superbuilder check`

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use sb_audit::{Options, Record, SavedChains, Setting};

use crate::{gateways::Format, run::on_all_cores};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A saved record with its setting, such as the folder `record` that `run --keep` leaves.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Other clients' records of the same network, to merge with it.
    #[arg(value_name = "MORE")]
    more: Vec<PathBuf>,
    /// Fetch the chains from these gateways, and save them in DIR in place of any that are there.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',')]
    gateway_urls: Vec<String>,
    /// How far any two clients' clocks may differ. The default is in DIR/setting.json.
    #[arg(long, value_name = "MS")]
    clock_error_ms: Option<u64>,
    #[command(flatten)]
    format: Format,
}

/// The exit status is 1 if a promise is broken, or if anything but pruned history could not be checked.
pub(crate) fn run(
    Arguments { directory, more, gateway_urls, clock_error_ms, format }: Arguments,
) -> Result<ExitCode> {
    let mut setting = Setting::load(&directory).context("cannot read the record's setting")?;
    setting.allowances.client_clocks_ms = clock_error_ms.unwrap_or(setting.allowances.client_clocks_ms);
    let mut record = Record::load(&directory)?;
    for other in &more {
        record.merge(Record::load(other)?);
    }
    if !gateway_urls.is_empty() {
        on_all_cores(sb_lab::chains::fetch(
            &sb_lab::Entrances::at(&gateway_urls),
            &setting.network,
            &directory,
        ))?;
    }
    let chains = SavedChains::in_directory(&directory);
    ensure!(chains.exist(), "{} holds no chains: fetch them with --gateway", directory.display());
    let verdict = sb_audit::check(&setting, &record, &chains, &Options::default())?;
    format.print(&verdict, verdict.to_string())?;
    Ok(if verdict.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
