//! `superbuilder report`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use sb_lab::{
    Entrances,
    drive::{self, Sources},
    report::Outage,
};

use crate::run::{OutputArguments, ScenarioArguments, on_all_cores};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// The gateways to fetch the chains from.
    #[arg(long = "gateway", value_name = "URL", required = true, num_args = 1.., value_delimiter = ',')]
    gateway_urls: Vec<String>,
    /// Trust the gateways' certificate, or its issuer's, from this PEM file in place of the system's.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// What drivers wrote on this machine, or was copied here.
    #[arg(long = "record", value_name = "DIR", num_args = 1..)]
    directories: Vec<PathBuf>,
    /// Drivers that serve their records. Those still at work are waited for.
    #[arg(long = "from", value_name = "HOST:PORT", num_args = 1.., value_delimiter = ',')]
    addresses: Vec<String>,
    /// The operator's folder, to ask the nodes which code checks their signatures.
    #[arg(long, env = "SUPERBUILDER_OPERATOR", value_name = "FOLDER")]
    operator: Option<PathBuf>,
    /// How far any two machines' clocks may differ.
    #[arg(long, value_name = "MS", default_value_t = drive::USUAL_CLOCK_ERROR_MS)]
    clock_error_ms: u64,
    // Gain: no false alarm about transactions that the record lacks. Not measured. Off because the check then
    // misses a transaction that nobody sent, and a false `held`. Turn it on only if others have used the network.
    // Journal: journal/attacks.md.
    /// Others have used the network too, or an earlier run has.
    #[arg(long)]
    other_clients: bool,
    // Gain: no false alarm about blocks whose time goes back. Not measured. Off because the check then accepts any
    // date of a block. Turn it on only if a group's clocks were wrong. Journal: journal/open.md.
    /// Some group's clocks have been wrong since the network was founded, so its time may have gone back.
    #[arg(long)]
    wrong_clocks: bool,
    /// A time in which a ledger had no sound majority, which `healthy_*` then leaves out.
    #[arg(long = "outage", value_name = "LEDGER:FROM_S:UNTIL_S")]
    outages: Vec<Outage>,
    #[command(flatten)]
    output: OutputArguments,
    /// Work in this empty directory, and leave the merged record and the chains there.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        scenario,
        gateway_urls,
        trust,
        directories,
        addresses,
        operator,
        clock_error_ms,
        other_clients,
        wrong_clocks,
        outages,
        output,
        keep,
    } = arguments;
    let scenario = scenario.load()?;
    output.check()?;
    let operator = operator.as_deref().map(sb_node::OperatorFolder::open).transpose()?;
    let sources = Sources {
        directories,
        addresses,
        entrances: Entrances::trusting(&gateway_urls, trust.as_deref())?,
        operator,
        clock_error_ms,
        other_clients,
        wrong_clocks,
        outages,
        keep,
    };
    output.publish(&on_all_cores(drive::report(&scenario, &sources))?)
}
