//! What the commands of a network's clients share.

use std::ops::Deref;
use std::process::ExitCode;

use anyhow::Result;
use sb_client::{Client, Report};
use sb_protocol::{Failure, Status, WaitingFor};
use serde::Serialize;

use crate::output::{note, say};

/// The exit status when a bundle may have landed, or yet may. A script must not take that for a failure.
pub(crate) const NOT_KNOWN: u8 = 3;

/// Says where a network's public API is.
#[derive(clap::Args)]
pub(crate) struct Gateways {
    /// A gateway. With several, the next is used when one fails.
    #[arg(long = "gateway", env = "SUPERBUILDER_GATEWAY", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:8545")]
    pub(crate) urls: Vec<String>,
}

impl Gateways {
    pub(crate) fn client(&self) -> CommandClient {
        CommandClient(client_of(&self.urls))
    }

    /// A client for each gateway alone.
    pub(crate) fn each(&self) -> impl Iterator<Item = Client> {
        self.urls.chunks(1).map(client_of)
    }
}

/// A client that says, as its command ends, why any gateway has not answered.
pub(crate) struct CommandClient(Client);

impl Deref for CommandClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

impl Drop for CommandClient {
    fn drop(&mut self) {
        self.0.troubles().iter().for_each(|trouble| note!("warning: no answer from {trouble}"));
    }
}

fn client_of(urls: &[String]) -> Client {
    Client::new(urls).with_patience(std::time::Duration::from_secs(10))
}

/// Says how to print.
#[derive(clap::Args, Clone, Copy)]
pub(crate) struct Format {
    // Gain: programs can parse the output. Not measured. Off because people read plain text more easily. Turn it
    // on in scripts. It has no journal entry.
    /// Print JSON.
    #[arg(long)]
    pub(crate) json: bool,
}

impl Format {
    /// Prints `value` for programs, or `text` for people.
    pub(crate) fn print(self, value: &impl Serialize, text: impl AsRef<str>) -> Result<()> {
        match self.json {
            true => say!("{}", serde_json::to_string_pretty(value)?)?,
            false => say!("{}", text.as_ref())?,
        }
        Ok(())
    }

    /// The exit status is 0 for a bundle that is applied or pending, and 1 for one that surely never lands.
    pub(crate) fn print_report(self, report: &Report) -> Result<ExitCode> {
        self.print(report, format!("{} {}", report.id, in_words(report)))?;
        Ok(match report.status {
            Status::Applied { .. } | Status::Pending(_) => ExitCode::SUCCESS,
            Status::Failed(_) | Status::Never => ExitCode::FAILURE,
            Status::Unknown | Status::Pruned => NOT_KNOWN.into(),
        })
    }
}

fn in_words(Report { id, status }: &Report) -> String {
    match status {
        Status::Unknown => "is not saved so far, but may yet be: do not sign it anew".into(),
        Status::Never => "was never saved, and never can be".into(),
        Status::Pruned => "is older than the history that is kept, and may have been applied".into(),
        Status::Pending(WaitingFor::Slot) => "is pending, and waits for its turn".into(),
        Status::Pending(WaitingFor::Ledger(ledger)) => format!("is pending, and waits for {ledger}"),
        Status::Pending(WaitingFor::Votes) => "is pending, and waits for its ledgers' votes".into(),
        Status::Pending(WaitingFor::Hold) => "is pending, and waits for another bundle's outcome".into(),
        Status::Applied { at } if id.single_on().is_some() => format!("was applied in block {at}"),
        Status::Applied { at } => format!("was applied by link {at}"),
        Status::Failed(failure) => format!("failed: {}", failure_in_words(failure)),
    }
}

pub(crate) fn failure_in_words(failure: &Failure) -> String {
    match failure.step.zip(failure.ledger) {
        Some((step, ledger)) => format!("{} at step {step}, on {ledger}", failure.reason.name()),
        None => failure.reason.name().into(),
    }
}
