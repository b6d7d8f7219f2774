//! ERC-20 transfers a second through Ethereum's JSON-RPC, on one EVM ledger of three replicas or on anvil.
//!
//!     versus_anvil USERS TRANSFERS WINDOW superbuilder PATH
//!     versus_anvil USERS TRANSFERS WINDOW anvil PATH [ANVIL'S OPTIONS...]
//!
//! Both get the same genesis and the same signed transactions from the same client, which keeps up to WINDOW of them
//! sent and not yet in a block. The time runs from the first sending until the last is in a block. Then every
//! merchant's balance is checked. `bench/versus-anvil` tries several settings of each.

#![allow(clippy::print_stdout, reason = "a benchmark's result")]

use std::{
    fs::File,
    net::TcpListener,
    path::Path,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Bytes, U64, U256};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use rand_distr::Zipf;
use rayon::prelude::*;
use sb_audit::RawAnswer;
use sb_contracts::{MONEY, Money};
use sb_eth::{Settings, chain_id, to_eth};
use sb_lab::{
    eth::{self, EthSocket, MAX_BATCH_CALLS, Sending},
    local::{LocalNetwork, Shape, Site},
    scenario::Scenario,
    workload,
};
use sb_protocol::{Genesis, Name, Step};
use serde_json::json;
use tokio::{
    process::{Child, Command},
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};

const LEDGER: Name = Name::new("payments-0");
const NETWORK: &str = "duration_s = 1
network = { payments = 1, evm = ['payments-0'], merchants = 100, accounts = 1 }";
const CONNECTIONS: usize = 16;
const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(300);

struct Transfer {
    merchant: usize,
    amount: u64,
    signed: Bytes,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [users, count, window, system, binary, options @ ..] = &arguments[..] else {
        bail!("usage: versus_anvil USERS TRANSFERS WINDOW superbuilder|anvil PATH [OPTIONS...]");
    };
    let (mut scenario, seed) = (Scenario::parse(NETWORK, &Default::default())?, rand::random());
    scenario.network.users = users.parse()?;
    let (genesis, shape) =
        (workload::genesis(&scenario, seed), scenario.network.applied_to(Shape::default()));
    let transfers = sign(count.parse()?, seed, &genesis, shape.name);
    let directory = tempfile::tempdir()?;
    let (_ledger, _anvil);
    let urls = if system == "anvil" {
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let mut command = Command::new(binary);
        command.args(options).args(["--port", &port.to_string()]);
        _anvil = start_anvil(command, &genesis, shape.name, directory.path())?;
        vec![format!("ws://127.0.0.1:{port}")]
    } else {
        _ledger = LocalNetwork::create(Site::new(directory.path(), binary), &shape, &genesis)?;
        _ledger.ready(PATIENCE).await?;
        _ledger.protected(PATIENCE).await?;
        _ledger.gateway_urls().iter().map(|url| format!("{url}/eth/{LEDGER}")).collect()
    };
    let sockets = try_join_all(urls.iter().cycle().take(CONNECTIONS + 1).map(|url| connect(url))).await?;
    let (reader, senders) = sockets.split_first().context("there is a gateway")?;

    let (window, began) = (Arc::new(Semaphore::new(window.parse()?)), Instant::now());
    let race = async {
        tokio::try_join!(send(senders, &transfers, &window), count_landed(reader, transfers.len(), &window))
    };
    let (resent, blocks) = timeout(PATIENCE, race).await.context("not all have landed")??;
    let rate = transfers.len() as f64 / began.elapsed().as_secs_f64();
    check_balances(reader, &genesis, &transfers).await?;
    println!("{rate:.0} transfers/s, in {blocks} blocks, {resent} sent again");
    Ok(())
}

/// Users take turns, and a few merchants get most of the payments.
fn sign(count: usize, seed: u64, genesis: &Genesis, network: Name) -> Vec<Transfer> {
    let (users, ranks) =
        (genesis.users.len(), Zipf::new(genesis.merchants.len() as f64, 1.0).expect("there are some"));
    let transfer = |number: usize| {
        let (merchant, amount) = (rand::rng().sample(ranks) as usize - 1, rand::random_range(1..=100));
        let step = Step::transfer(LEDGER, genesis.users[number % users], genesis.merchants[merchant], amount);
        let unsigned = workload::raw_transaction(network, &step, (number / users) as u64);
        Transfer {
            merchant,
            amount,
            signed: eth::sign(&workload::user(seed, (number % users) as u32), unsigned),
        }
    };
    (0..count).into_par_iter().map(transfer).collect()
}

fn start_anvil(mut command: Command, genesis: &Genesis, network: Name, directory: &Path) -> Result<Child> {
    let path = directory.join("genesis.json");
    sb_contracts::write_genesis(genesis, LEDGER, Settings::BASE_FEE, File::create(&path)?)?;
    command.arg("--init").arg(path).args(["--chain-id", &chain_id(network, LEDGER).to_string()]);
    Ok(command.arg("--cache-path").arg(directory).stdout(Stdio::null()).kill_on_drop(true).spawn()?)
}

/// Waits until the chain answers.
async fn connect(url: &str) -> Result<EthSocket> {
    let deadline = Instant::now() + PATIENCE / 10;
    loop {
        let attempt = async {
            let socket = EthSocket::open(url, None).await?;
            socket.call::<U64>("eth_blockNumber", [(); 0]).await.map(|_| socket)
        };
        match attempt.await {
            Err(_) if Instant::now() < deadline => sleep(POLL).await,
            opened => return Ok(opened?),
        }
    }
}

/// Sends each until it is accepted, and returns how many sendings were repeats.
async fn send(sockets: &[EthSocket], transfers: &[Transfer], window: &Semaphore) -> Result<usize> {
    let mut batches = JoinSet::new();
    for (batch, socket) in transfers.chunks(MAX_BATCH_CALLS).zip(sockets.iter().cycle().cloned()) {
        window.acquire_many(batch.len() as u32).await?.forget();
        let mut left = Vec::from_iter(batch.iter().map(|it| it.signed.clone()));
        batches.spawn(async move {
            let mut repeats = 0;
            loop {
                let mut answers = socket.send(&left).await.into_iter().flatten();
                left.retain(|_| answers.next() != Some(Sending::Answered(RawAnswer::Landed)));
                if left.is_empty() {
                    return repeats;
                }
                repeats += left.len();
                sleep(10 * POLL).await;
            }
        });
    }
    Ok(batches.join_all().await.iter().sum())
}

/// Follows the chain until it has `total` transactions, and returns how many blocks hold any.
async fn count_landed(socket: &EthSocket, total: usize, window: &Semaphore) -> Result<u64> {
    let (mut landed, mut number, mut blocks) = (0, 1_u64, 0);
    while landed < total {
        // anvil answers with an error until the block exists.
        let count = socket.call::<U64>("eth_getBlockTransactionCountByNumber", [U64::from(number)]).await;
        let Ok(count) = count.map(|count| count.to::<usize>()) else {
            sleep(POLL).await;
            continue;
        };
        window.add_permits(count);
        (landed, number, blocks) = (landed + count, number + 1, blocks + u64::from(count > 0));
    }
    Ok(blocks)
}

async fn check_balances(socket: &EthSocket, genesis: &Genesis, transfers: &[Transfer]) -> Result<()> {
    let mut balances = vec![genesis.least_balance; genesis.merchants.len()];
    transfers.iter().for_each(|it| balances[it.merchant] += it.amount);
    for (&merchant, balance) in genesis.merchants.iter().zip(balances) {
        let input = Bytes::from(Money::balanceOfCall { account: to_eth(merchant) }.abi_encode());
        let read = || socket.call("eth_call", (json!({ "to": MONEY, "input": input }), "latest"));
        // Without history, anvil fails a call during which it mines a block.
        let found: U256 = match read().await {
            Ok(found) => found,
            Err(_) => read().await?,
        };
        ensure!(found == U256::from(balance), "{merchant} has {found}, and should have {balance}");
    }
    Ok(())
}
