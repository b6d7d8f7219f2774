//! `superbuilder balance`

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use sb_client::api;
use sb_protocol::{Address, Name, action::kind};

use crate::gateways::{Format, Gateways};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The ledger.
    ledger: Name,
    /// The account's address.
    account: Address,
    /// On a ticketing ledger the event, and on a marketplace the item.
    asset: Option<Name>,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { ledger, account, asset, gateways, format } = arguments;
    let client = gateways.client();
    let network = client.call(api::GetNetwork {}).await?.network;
    let asset = asset.with_context(|| format!("on {ledger}, name the event or item after the account"));
    let reading = match network.ledger(ledger).map(|ledger| ledger.kind) {
        Some(kind::TICKETING) => client.call(api::GetTickets { ledger, event: asset?, account }).await?,
        Some(kind::MARKETPLACE) => client.call(api::GetItems { ledger, item: asset?, account }).await?,
        Some(kind::EVM) if asset.is_ok() => {
            bail!("on {ledger}, read any token but the money with `cast call`")
        }
        _ => client.call(api::GetBalance { ledger, account }).await?,
    };
    format.print(&reading, reading.value.to_string())?;
    Ok(ExitCode::SUCCESS)
}
