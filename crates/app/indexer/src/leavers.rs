//! Deals with bundles whose part on a ledger that has left was never read.

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;
use sb_client::{Client, api};
use sb_protocol::{Block, Network};

use crate::api::{Alarm, Split};
use crate::cut::parts;
use crate::database;

/// Fails if `blocks` lack the parts of a ledger that has left only by an outdated `network`. A restore can bring it back, and
/// its parts would then wait for ever for the others.
pub(crate) async fn confirm(client: &Client, network: &Network, blocks: &[Block]) -> Result<()> {
    for &leaver in network.departures.0.keys().filter(|&&it| network.departures.has_left(it)) {
        if blocks.iter().flat_map(parts).any(|part| part.ledgers().contains(&leaver)) {
            let doubt = || format!("network.toml says that {leaver} has left");
            let served = client.call(api::GetNetwork {}).await.with_context(doubt)?.network;
            ensure!(
                served.departures.has_left(leaver),
                "{}, but the gateways do not: copy the operator's again",
                doubt()
            );
        }
    }
    Ok(())
}

/// A cut has all the parts of a bundle, and nothing is read of a ledger that has left. So each part in `blocks` that
/// names such a ledger lacks its other half for good. An index that has never read the ledger leaves all of it out.
pub(crate) fn raise_splits(database: &Connection, network: &Network, blocks: &[Block]) -> Result<()> {
    for leaver in network.ledgers.iter().map(|it| it.name).filter(|&it| network.departures.has_left(it)) {
        let sql = "SELECT height FROM ledgers WHERE ledger = ? AND height > 0";
        if database::value::<u64>(database, sql, [leaver.as_str()])?.is_none() {
            continue;
        }
        for block in blocks {
            let ids =
                Vec::from_iter(parts(block).filter(|it| it.ledgers().contains(&leaver)).map(|it| it.id));
            if !ids.is_empty() {
                let (block, certificates, rounds) = (block.seal.clone(), Vec::new(), Vec::new());
                let split = Split { ids, block, missing_from: leaver, certificates, rounds, liar: None };
                database::raise(database, &Alarm::Split(split.into()))?;
            }
        }
    }
    Ok(())
}
