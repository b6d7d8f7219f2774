//! `superbuilder receipt`

use std::process::ExitCode;

use anyhow::Result;
use sb_client::api;
use sb_protocol::{BundleId, Header, OwnSection, PlaceProof, Receipt};

use crate::gateways::{Format, Gateways};

const HINT: &str = "With --json, this prints the proof that `verify` checks.";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// An applied bundle.
    id: BundleId,
    /// For a single: get the proof of its place instead, which does not wait for its block to be sealed.
    #[arg(long)]
    place: bool,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub(crate) async fn run(Arguments { id, place, gateways, format }: Arguments) -> Result<ExitCode> {
    if place {
        let proof = gateways.client().call(api::GetPlaceProof { id }).await?;
        format.print(&proof, format!("{id}{}\n{HINT}", place_of_single(&proof)))?;
    } else {
        let receipt = gateways.client().call(api::GetReceipt { id }).await?;
        format.print(&receipt, format!("{id}{}\n{HINT}", places(&receipt)))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// A line for each part's block.
pub(crate) fn places(receipt: &Receipt) -> String {
    let place =
        |Header { ledger, height, slot, .. }: &Header| format!("\n  {ledger}, block {height}, slot {slot}");
    receipt.parts.iter().map(|part| place(&part.block.header)).collect()
}

/// Such a line for a single.
pub(crate) fn place_of_single(PlaceProof { section, proof, .. }: &PlaceProof) -> String {
    let OwnSection { ledger, height, slot, .. } = section;
    format!("\n  {ledger}, block {height}, slot {slot}, single {} of {}", proof.index + 1, proof.count)
}
