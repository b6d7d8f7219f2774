//! Fetches every ledger's chain through the public API, and has it checked with the record.

mod eth;

use std::{io, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use eth::EthChain;
pub(crate) use eth::export;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use sb_audit::{Options, Record, SavedChains, Setting, Verdict};
use sb_client::{
    ApiError, Client,
    api::{EncodedBlock, GetEncodedBlock, GetHead, Head},
};
use sb_protocol::{Name, Network, action::kind};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{Entrances, clock::Schedule, progress::say};

/// How many ledgers are fetched at once, and how many blocks of each. Between cities a small block takes three round trips.
const LEDGERS_AT_ONCE: usize = 128;
const BLOCKS_AT_ONCE: usize = 2;
/// A block can be tens of megabytes. Asking more gateways for it would only slow its ledger down.
const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(5);
/// For how long a ledger is given to seal one more block.
const SEAL_PATIENCE: Duration = Duration::from_secs(10);
const HEAD_POLL: Duration = Duration::from_millis(50);

/// Saves the chains in `directory`, each beyond any block that had been cut when this was called.
pub async fn fetch(entrances: &Entrances, network: &Network, directory: &Path) -> Result<()> {
    say("fetching the chains");
    let patience = SEAL_PATIENCE + 2 * Duration::from_millis(network.slot_ms);
    let fetch = |place: usize| {
        // A client of its own, so that the ledgers spread over the gateways.
        let client = entrances.client(place);
        let ledger = network.ledgers[place].name;
        async move {
            let head = next_head(&client, ledger, patience).await;
            anyhow::Ok((client, ledger, head.with_context(|| format!("cannot find the head of {ledger}"))?))
        }
    };
    let heads = try_join_all((0..network.ledgers.len()).map(fetch)).await?;
    let save = |(client, ledger, head): (Client, _, _)| async move {
        let client = client.with_ask_another_after(ASK_ANOTHER_AFTER);
        let saved = save_chain(&client, ledger, head, SavedChains::in_directory(directory)).await;
        let is_whole = saved.with_context(|| format!("cannot fetch the chain of {ledger}"))?;
        let chains = SavedChains::in_directory(directory);
        let saved = match network.ledger(ledger).is_some_and(|it| it.kind == kind::EVM) {
            true if is_whole => EthChain::new(entrances, ledger).save(patience, chains).await,
            true => Ok(chains.save_eth(ledger, [])?),
            false => Ok(()),
        };
        saved.with_context(|| format!("cannot fetch the eth_ blocks of {ledger}"))
    };
    stream::iter(heads).map(save).buffer_unordered(LEDGERS_AT_ONCE).try_collect().await
}

/// The head once it has moved on and includes all outcomes so far, or else as it is.
async fn next_head(client: &Client, ledger: Name, patience: Duration) -> Result<Head> {
    let (first, deadline) = (client.call(GetHead { ledger }).await?, Instant::now() + patience);
    loop {
        sleep(HEAD_POLL).await;
        let head = client.call(GetHead { ledger }).await?;
        if head.height >= first.newest().max(first.height + 1) || Instant::now() > deadline {
            return Ok(head);
        }
    }
}

/// Says whether none of it has been pruned.
async fn save_chain(client: &Client, ledger: Name, head: Head, chains: SavedChains) -> Result<bool> {
    let (fetched, mut to_save) = mpsc::channel::<EncodedBlock>(BLOCKS_AT_ONCE);
    let saving = spawn_blocking(move || {
        let blocks = std::iter::from_fn(|| to_save.blocking_recv());
        chains.save(ledger, blocks.map(|block| block.decode().map_err(io::Error::other)))
    });
    let fetch = |height| {
        let client = client.clone();
        // A task of its own, because reading a large block takes a core for a while.
        let fetching = tokio::spawn(async move { client.call(GetEncodedBlock { ledger, height }).await });
        async move {
            match fetching.await? {
                Err(ApiError::Pruned) => Ok(None),
                fetched => fetched.map(Some).with_context(|| format!("block {height}")),
            }
        }
    };
    let mut blocks = stream::iter(1..=head.height).map(fetch).buffered(BLOCKS_AT_ONCE);
    let mut is_whole = true;
    while let Some(block) = blocks.try_next().await? {
        is_whole &= block.is_some();
        if let Some(block) = block
            && fetched.send(block).await.is_err()
        {
            break;
        }
    }
    drop(fetched);
    saving.await??;
    Ok(is_whole)
}

/// Checks the record against the chains in `directory`. The ledgers' figures cover the run from the
/// start of warm-up until `drained_us`.
pub(crate) async fn check(
    (setting, record): (Setting, Arc<Record>),
    directory: &Path,
    schedule: Schedule,
    drained_us: u64,
) -> Result<Verdict> {
    say("checking the promises");
    let chains = SavedChains::in_directory(directory);
    let options =
        Options { window_ms: Some(schedule.start_us / 1000..drained_us / 1000), ..Options::default() };
    let checked = spawn_blocking(move || sb_audit::check(&setting, &record, &chains, &options));
    checked.await?.context("cannot check the record")
}
