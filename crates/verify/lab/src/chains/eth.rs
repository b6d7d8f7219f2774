//! Fetches an EVM ledger's `eth_` blocks and receipts, as any Ethereum tool would.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{U64, U256};
use alloy_rpc_types_eth::{Header, TransactionReceipt};
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use jsonrpsee::core::traits::ToRpcParams;
use sb_audit::SavedChains;
use sb_client::eth::{EthBlock, EthTransaction};
use sb_eth::{Block, BlockHead, BlockTime, Executed, Included, Settings, StepContext, Transactions};
use sb_protocol::format::Format;
use sb_protocol::{Genesis, Name};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::{
    sync::{Mutex, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{HEAD_POLL, SEAL_PATIENCE};
use crate::{Entrances, eth::EthSocket};

/// Parsing a block takes longer than fetching it, and is done on several cores.
const BLOCKS_AT_ONCE: usize = 4;

/// One EVM ledger, through whichever gateway answers.
pub(super) struct EthChain<'a> {
    entrances: &'a Entrances,
    ledger: Name,
    socket: Mutex<Option<EthSocket>>,
}

/// One block, as the gateway wrote it.
#[derive(serde::Serialize)]
struct Fetched {
    block: Box<RawValue>,
    receipts: Box<RawValue>,
}

impl<'a> EthChain<'a> {
    pub(super) fn new(entrances: &'a Entrances, ledger: Name) -> Self {
        Self { entrances, ledger, socket: Mutex::default() }
    }

    /// Saves the blocks up to the next cut, which holds all that has been settled so far.
    pub(super) async fn save(&self, patience: std::time::Duration, chains: SavedChains) -> Result<()> {
        let (first, deadline, ledger) = (self.latest().await?, Instant::now() + patience, self.ledger);
        while self.latest().await? == first && Instant::now() < deadline {
            sleep(HEAD_POLL).await;
        }
        let (parsed, mut to_save) = mpsc::channel(BLOCKS_AT_ONCE);
        let saving =
            spawn_blocking(move || chains.save_eth(ledger, std::iter::from_fn(|| to_save.blocking_recv())));
        let parse = async |number| {
            let fetched = self.fetch(number).await?;
            anyhow::Ok(spawn_blocking(move || fetched.parse()).await?)
        };
        let mut blocks = stream::iter(0..=self.latest().await?).map(parse).buffered(BLOCKS_AT_ONCE);
        while let Some(block) = blocks.try_next().await?
            && parsed.send(block).await.is_ok()
        {}
        drop(parsed);
        Ok(saving.await??)
    }

    async fn latest(&self) -> Result<u64> {
        Ok(self.call::<U64>("eth_blockNumber", [(); 0]).await?.to())
    }

    async fn fetch(&self, number: u64) -> Result<Fetched> {
        let block = self.call("eth_getBlockByNumber", (U64::from(number), true)).await?;
        Ok(Fetched { block, receipts: self.call("eth_getBlockReceipts", [U64::from(number)]).await? })
    }

    /// Makes one call at a time, since a gateway gives a connection only so much memory.
    async fn call<R: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl ToRpcParams + Send + Clone,
    ) -> Result<R> {
        let (mut socket, mut turn) = (self.socket.lock().await, 0);
        let deadline = Instant::now() + SEAL_PATIENCE;
        loop {
            let attempt = async {
                let open = match socket.take() {
                    Some(open) => open,
                    None => self.entrances.connect_eth(turn % self.entrances.urls.len(), self.ledger).await?,
                };
                open.call(method, parameters.clone()).await.inspect(|_| *socket = Some(open))
            };
            match attempt.await {
                Err(_) if Instant::now() < deadline => sleep(HEAD_POLL).await,
                result => return result.context(method.to_owned()),
            }
            turn += 1;
        }
    }
}

impl Fetched {
    fn parse(&self) -> io::Result<Block> {
        let block: EthBlock = serde_json::from_str(self.block.get())?;
        let receipts: Vec<TransactionReceipt> = serde_json::from_str(self.receipts.get())?;
        let Header { hash, inner: header, size, .. } = block.header;
        let (transaction_count, size_bytes) =
            (receipts.len() as u32, size.unwrap_or_default().saturating_to());
        let transactions = block.transactions.into_transactions().zip(receipts);
        Ok(Block {
            head: BlockHead { hash, header, transaction_count, size_bytes },
            transactions: Transactions::Full(
                transactions.map(|(it, receipt)| included(it, &receipt)).collect(),
            ),
        })
    }
}

fn included(
    EthTransaction { stock, bundle_id, step }: EthTransaction,
    receipt: &TransactionReceipt,
) -> Included {
    let step = step.map(|step| StepContext {
        number: step.number.saturating_to(),
        ran_with: BlockTime { number: step.block_number.to(), timestamp: step.timestamp.to() },
        payment: step.payment.map(|words| Box::new(words.map(|word| U256::from_be_bytes(word.0)))),
    });
    let executed = Executed {
        transaction: stock.inner.encoded_2718().into(),
        from: receipt.from,
        bundle: bundle_id,
        step,
        gas_used: receipt.gas_used,
        logs: receipt.logs().iter().map(|log| log.inner.clone()).collect(),
    };
    Included {
        executed,
        hash: receipt.transaction_hash,
        index: receipt.transaction_index.unwrap_or_default() as u32,
        cumulative_gas_used: receipt.inner.cumulative_gas_used(),
        first_log_index: receipt.logs().first().and_then(|log| log.log_index).unwrap_or_default() as u32,
    }
}

/// Writes `LEDGER.genesis.json` and `LEDGER.jsonl` in `directory`, for a replay by another program. Each line of the
/// second has the `block` and the `receipts` that a gateway gave.
pub(crate) async fn export(
    entrances: &Entrances,
    ledger: Name,
    genesis: &Genesis,
    directory: &Path,
) -> Result<()> {
    fs::create_dir_all(directory)?;
    let create =
        |extension| File::create(directory.join(format!("{ledger}.{extension}"))).map(BufWriter::new);
    sb_contracts::write_genesis_in(
        Format::newest().number,
        genesis,
        ledger,
        Settings::BASE_FEE,
        create("genesis.json")?,
    )?
    .flush()?;
    let (chain, mut lines) = (EthChain::new(entrances, ledger), create("jsonl")?);
    for number in 0..=chain.latest().await? {
        serde_json::to_writer(&mut lines, &chain.fetch(number).await?)?;
        writeln!(lines)?;
    }
    Ok(lines.flush()?)
}
