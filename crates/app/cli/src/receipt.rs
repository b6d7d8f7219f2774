//! `superbuilder receipt`

use std::process::ExitCode;

use anyhow::Result;
use sb_client::api;
use sb_protocol::{BundleId, Header, Receipt};

use crate::gateways::{Format, Gateways};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// An applied bundle.
    id: BundleId,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub(crate) async fn run(Arguments { id, gateways, format }: Arguments) -> Result<ExitCode> {
    let receipt = gateways.client().call(api::GetReceipt { id }).await?;
    let text = format!("{id}{}\nWith --json, this prints the proof that `verify` checks.", places(&receipt));
    format.print(&receipt, text)?;
    Ok(ExitCode::SUCCESS)
}

/// A line for each part's block.
pub(crate) fn places(receipt: &Receipt) -> String {
    let place =
        |Header { ledger, height, slot, .. }: &Header| format!("\n  {ledger}, block {height}, slot {slot}");
    receipt.parts.iter().map(|part| place(&part.block.header)).collect()
}
