//! `superbuilder drive`.

use std::{net::TcpListener, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use sb_lab::{
    Entrances,
    drive::{self, Options, handover},
    workload::Share,
};

use crate::{
    run::{ScenarioArguments, on_all_cores},
    stop,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// The gateways to spread the load over.
    #[arg(long = "gateway", value_name = "URL", required = true, num_args = 1.., value_delimiter = ',')]
    gateway_urls: Vec<String>,
    /// Trust the gateways' certificate, or its issuer's, from this PEM file in place of the system's. Phones, proxies and reads need it.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// Send only this share of the traffic, counting from 0.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Share,
    /// When warm-up starts, in seconds since 1970: the same for all shares, and late enough to sign first.
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Where to write the record, for `superbuilder report`.
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
    /// Then hand the record to whoever connects here, until stopped: see `superbuilder report --from`.
    #[arg(long, value_name = "HOST:PORT")]
    serve_record: Option<String>,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { scenario, gateway_urls, trust, share, start_at, record, serve_record } = arguments;
    let scenario = scenario.load()?;
    // Listening from the start lets the report be started early, and wait.
    let listen = |address| TcpListener::bind(&address).with_context(|| format!("cannot listen on {address}"));
    let listener = serve_record.map(listen).transpose()?;
    let entrances = Entrances::trusting(&gateway_urls, trust.as_deref())?;
    let options = Options { entrances, share, start_at_s: start_at, directory: record };
    on_all_cores(drive::drive(&scenario, &options))?;
    let Some(listener) = listener else { return Ok(ExitCode::SUCCESS) };
    listener.set_nonblocking(true)?;
    crate::block_on(stop::until_stopped(async {
        handover::serve(listener.try_into()?, &options.directory).await.map(|()| ExitCode::SUCCESS)
    }))
}
