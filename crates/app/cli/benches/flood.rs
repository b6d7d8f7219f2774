//! What honest clients wait while others flood the same gateway from the same address.
//!
//!     cargo bench -p superbuilder --bench flood

#![allow(clippy::print_stdout, reason = "a benchmark may panic")]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use rayon::prelude::*;
use sb_client::api::SendBundles;
use sb_client::{ApiError, Client, Connection, Submission};
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_protocol::{Address, Bundle, Genesis, Name, Refusal, Salt, Status, Step, Wallet, action::kind};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

const MONEY: Name = Name::new("payments-0");
const TICKETS: Name = Name::new("ticketing-0");
const MERCHANT: Address = Address([7; 20]);

const USERS: u64 = 1_000;
const HONEST_CONNECTIONS: usize = 8;
const HONEST_PER_S: u32 = 1_000;
const FLOOD_CONNECTIONS: usize = 16;
const FLOOD_PER_S: u32 = 200_000;
const FLOOD_CALL_BUNDLES: usize = 250;
/// A flood goes round these. They are more than a leader can check before the first of them fail.
const FLOOD_BUNDLES: usize = 400_000;
/// Honest clients start at least this long before the flood, and go on after it.
const MARGIN: Duration = Duration::from_secs(2);
const FLOOD_TIME: Duration = Duration::from_secs(10);

type Account = (Wallet, Address);

#[derive(Debug, Clone, Copy)]
enum Flood {
    None,
    WronglySigned,
    Unfunded,
    Repeated,
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let users: Arc<[_]> = (0..USERS).map(|number| account("user", number)).collect();
    println!("| flood | offered/s | let in/s | honest p50 ms | p99 ms | max ms | over 2 s |");
    for flood in [Flood::None, Flood::WronglySigned, Flood::Unfunded, Flood::Repeated] {
        let (calls, folder) = (flood.calls(&users), tempfile::tempdir()?);
        let local = start(Site::new(folder.path(), env!("CARGO_BIN_EXE_superbuilder")), &users).await?;
        let url = local.gateway_urls().remove(0);
        let (waits_ms, counts) = tokio::join!(send_honestly(&url, &users), pour(&url, calls));
        let (waits_ms, [offered, let_in]) = (waits_ms?, counts?.map(|count| count / FLOOD_TIME.as_secs()));
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits_ms[(waits_ms.len() - 1) * percent / 100]);
        let late = waits_ms.iter().filter(|&&wait_ms| wait_ms > 2_000).count();
        println!(
            "| {flood:?} | {offered} | {let_in} | {p50} | {p99} | {max} | {late} of {} |",
            waits_ms.len()
        );
    }
    Ok(())
}

fn account(purpose: &str, number: u64) -> Account {
    let wallet = Wallet::derive(0, purpose, number);
    (wallet.clone(), wallet.address())
}

async fn start(site: Site, users: &[Account]) -> Result<LocalNetwork> {
    let shape = Shape { ledgers: vec![(kind::PAYMENTS, 1), (kind::TICKETING, 1)], ..Shape::default() };
    let users = users.iter().map(|(_, address)| *address).collect();
    let genesis = Genesis { users, merchants: vec![MERCHANT], balance: 1_000_000, ..Genesis::default() };
    let local = LocalNetwork::create(site, &shape, &genesis)?;
    local.ready(Duration::from_secs(60)).await?;
    Ok(local)
}

/// A payment or, one time in five, a purchase across two ledgers.
fn bundle(payer: Address, number: usize) -> Bundle {
    let mut steps = vec![Step::transfer(MONEY, payer, MERCHANT, Genesis::MERCHANT_PRICE)];
    if number.is_multiple_of(5) {
        steps.push(Step::buy_ticket(TICKETS, payer, Genesis::merchant_asset(0), 1, 1));
    }
    let expires_at = SystemTime::UNIX_EPOCH.elapsed().expect("after 1970").as_secs() as u32 + 300;
    Bundle { network: Shape::default().name, steps, expires_at, salt: Salt(rand::random()) }
}

impl Flood {
    fn calls(self, users: &[Account]) -> Vec<SendBundles> {
        let paupers: Vec<_> = (0..50_000).into_par_iter().map(|number| account("pauper", number)).collect();
        let (signers, count) = match self {
            Self::None => (users, 0),
            Self::Repeated => (users, FLOOD_CALL_BUNDLES * FLOOD_CONNECTIONS),
            Self::WronglySigned | Self::Unfunded => (&paupers[..], FLOOD_BUNDLES),
        };
        let submission = |number: usize| {
            let (wallet, address) = &signers[number % signers.len()];
            let mut signed = wallet.sign(bundle(*address, number));
            signed.bundle.expires_at += u32::from(matches!(self, Self::WronglySigned));
            Submission::Json(serde_json::value::to_raw_value(&signed).expect("a bundle is JSON"))
        };
        let chunks = (0..count).into_par_iter().map(submission).chunks(FLOOD_CALL_BUNDLES);
        chunks.map(|bundles| SendBundles { bundles, notify: None }).collect()
    }
}

/// Sends on schedule and heeds no refusal. Returns how many bundles had an answer, and how many of
/// those reached a leader's signature check.
async fn pour(url: &str, calls: Vec<SendBundles>) -> Result<[u64; 2]> {
    let mut connections = Vec::new();
    for _ in 0..FLOOD_CONNECTIONS {
        connections.push(Connection::open(url).await?);
    }
    let (counts, mut sending) = (Arc::new([0, 0].map(AtomicU64::new)), JoinSet::new());
    let calls: Vec<_> = calls.into_iter().map(Arc::new).collect();
    // At a slot's start, it has longest until its first bundles fail.
    let into_slot = Duration::from_nanos(SystemTime::UNIX_EPOCH.elapsed()?.subsec_nanos().into());
    tokio::time::sleep(MARGIN + Duration::from_secs(1) - into_slot).await;
    let mut ticks = interval(Duration::from_secs(1) * FLOOD_CALL_BUNDLES as u32 / FLOOD_PER_S);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    let end = Instant::now() + FLOOD_TIME;
    for (call, connection) in calls.iter().cycle().cloned().zip(connections.iter().cycle().cloned()) {
        if ticks.tick().await >= end {
            break;
        }
        let counts = counts.clone();
        sending.spawn(async move {
            for item in connection.call(&*call).await.unwrap_or_default() {
                let is_shed = matches!(item.0, Err(ApiError::Refused(Refusal::Overloaded { .. })));
                counts[0].fetch_add(1, Relaxed);
                counts[1].fetch_add(u64::from(!is_shed), Relaxed);
            }
        });
    }
    sending.join_all().await;
    Ok([0, 1].map(|index| counts[index].load(Relaxed)))
}

/// Returns the sorted waits from each bundle's being due until it was known to be applied, with
/// the retries after any refusal for overload.
async fn send_honestly(url: &str, users: &Arc<[Account]>) -> Result<Vec<u128>> {
    let clients: Vec<_> = (0..HONEST_CONNECTIONS).map(|_| Client::new([url])).collect();
    let (start, mut waits) = (Instant::now(), JoinSet::new());
    for number in 0..HONEST_PER_S * (FLOOD_TIME + 2 * MARGIN).as_secs() as u32 {
        let due = start + Duration::from_secs(1) * number / HONEST_PER_S;
        sleep_until(due).await;
        let (client, users, number) =
            (clients[number as usize % clients.len()].clone(), users.clone(), number as usize);
        waits.spawn(async move {
            let (wallet, address) = &users[number % users.len()];
            let report = client.send_and_wait(wallet.sign(bundle(*address, number))).await?;
            anyhow::ensure!(matches!(report.status, Status::Applied { .. }), "{report:?}");
            Ok(due.elapsed().as_millis())
        });
    }
    let mut waits_ms = waits.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    waits_ms.sort_unstable();
    Ok(waits_ms)
}
