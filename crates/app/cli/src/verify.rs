//! `superbuilder verify`

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use sb_client::api::NetworkInfo;
use sb_node::NetworkFile;
use sb_protocol::{Bundle, BundleId, Network, PlaceProof, Receipt};
use serde_json::json;

use crate::gateways::Format;
use crate::receipt::{place_of_single, places};
use crate::up::DEFAULT_DIRECTORY;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The output of `receipt --json`, with or without --place.
    receipt: PathBuf,
    /// The public keys to trust: the operator's network file or, named *.json, the result of
    /// sb_getNetwork. The default is that of `superbuilder up`.
    #[arg(long, value_name = "FILE", default_value_os_t = Path::new(DEFAULT_DIRECTORY).join("operator/network.toml"))]
    network: PathBuf,
    #[command(flatten)]
    format: Format,
}

/// The exit status is 1 if the receipt proves nothing.
pub(crate) fn run(Arguments { receipt, network, format }: Arguments) -> Result<ExitCode> {
    let json = fs::read(&receipt).with_context(|| format!("cannot read {}", receipt.display()))?;
    match verify(&json, &read_network(&network)?) {
        Ok((id, bundle, text)) => {
            format.print(&json!({ "valid": true, "id": id, "bundle": bundle }), text)?;
            Ok(ExitCode::SUCCESS)
        }
        Err(why) => {
            format.print(&json!({ "valid": false, "why": why.to_string() }), format!("not valid: {why}"))?;
            Ok(ExitCode::FAILURE)
        }
    }
}

/// The bundle that is proved to have landed, and where in words.
fn verify(json: &[u8], network: &Network) -> Result<(BundleId, Bundle, String)> {
    let json = sb_protocol::text::decode(json)?;
    if serde_json::from_str::<serde_json::Value>(&json)?.get("section").is_some() {
        let proof: PlaceProof = serde_json::from_str(&json)?;
        let id = proof.verify(network)?;
        let text = format!("{id} has a place that its ledger has signed:{}", place_of_single(&proof));
        return Ok((id, proof.bundle, text));
    }
    let receipt: Receipt = serde_json::from_str(&json)?;
    let id = receipt.verify(network)?;
    let text = format!("{id} is in a signed block of each of its ledgers:{}", places(&receipt));
    Ok((id, receipt.bundle, text))
}

fn read_network(path: &Path) -> Result<Network> {
    let text = sb_node::read_text(path)?;
    if text.trim_start().starts_with('{') {
        let info: NetworkInfo = serde_json::from_str(&text).context("in the file of --network")?;
        return Ok(info.network);
    }
    Ok(NetworkFile::load(path)?.network)
}
