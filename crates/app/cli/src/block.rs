//! `superbuilder block`

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use sb_client::api;
use sb_protocol::{Block, CheckedBundle, Header, Name};

use crate::gateways::{Format, Gateways};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The ledger.
    ledger: Name,
    /// The block's height. The default is the newest.
    height: Option<u64>,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { ledger, height, gateways, format } = arguments;
    let client = gateways.client();
    let height = match height {
        Some(height) => height,
        None => client.call(api::GetHead { ledger }).await?.newest(),
    };
    let block = client.call(api::GetBlock { ledger, height }).await?;
    format.print(&block, in_words(&block))?;
    Ok(ExitCode::SUCCESS)
}

fn in_words(block: &Block) -> String {
    let Header { ledger, height, slot, parent, .. } = block.seal.header;
    let section = |title: String, bundles: &[Arc<CheckedBundle>]| {
        let line = |checked: &Arc<CheckedBundle>| {
            let actions: Vec<_> = checked.bundle.part(ledger).map(|(_, step)| step.action.as_str()).collect();
            format!("\n  {} {}", checked.id, actions.join(", "))
        };
        format!("\n{title}: {}{}", bundles.len(), bundles.iter().map(line).collect::<String>())
    };
    let mut text =
        format!("{ledger}, block {height}, slot {slot}\nhash   {}\nparent {parent}", block.seal.hash);
    text += &section("singles".into(), &block.own);
    text.extend(
        block.linked.iter().map(|it| section(format!("parts linked by {}", it.group), &it.committed)),
    );
    text
}
