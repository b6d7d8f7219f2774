//! Open-loop load on twelve PostgreSQL ledgers joined by two-phase commit. Started by `run`.
//! It verifies no signatures, builds no blocks, and does not exercise coordinator recovery.

mod db;
mod procs;

use clap::Parser;
use db::{Network, Outcome};
use rand::{distributions::WeightedIndex, prelude::*};
use serde_json::{json, Value};
use std::sync::{atomic::Ordering::Relaxed, mpsc, Arc};
use std::time::{Duration, Instant};
use std::{collections::HashMap, path::PathBuf, thread};

const LEDGERS: usize = 12;
const PAYMENT_LEDGERS: usize = 4;
const SEAT_LEDGER: usize = 8;
const MERCHANTS: i32 = 10_000;
const ORGANISER: i32 = MERCHANTS;
const SEAT_PAYEE: i32 = -1;
const OPENING_BALANCE: i64 = 1_000_000;
const FREEZE_SECONDS: f64 = 3.0;

#[derive(Parser, Clone)]
struct Args {
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    port: u16,
    #[arg(long)]
    accounts: i32,
    #[arg(long)]
    standbys: i64,
    /// Transactions a second: 80% singles, 20% bundles.
    #[arg(long, default_value_t = 8000.0)]
    rate: f64,
    /// Measured seconds, after the warm-up.
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    #[arg(long, default_value_t = 3.0)]
    warmup: f64,
    /// Extra bundles a second that buy from one seat counter, which has seats for 90% of them.
    #[arg(long, default_value_t = 0.0)]
    hot: f64,
    /// SIGSTOP this ledger (0-11) and its standbys for 3 s, a third of the way through.
    #[arg(long)]
    freeze: Option<usize>,
    /// Credit payees by journal row alone, so that popular merchants' rows are never locked.
    #[arg(long)]
    append_credits: bool,
    /// Connections in each of a ledger's three pools.
    #[arg(long, default_value_t = 16)]
    pool: usize,
    /// Sell seats from one row each (SKIP LOCKED) instead of from one counter.
    #[arg(long)]
    seat_rows: bool,
    /// Seat bundles in flight at once [default: 3, or 32 with --seat-rows].
    #[arg(long)]
    seat_buyers: Option<usize>,
    /// A ledger silent for this long is suspected, and bundles waiting on it release their locks.
    #[arg(long, default_value_t = 200)]
    suspect_ms: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Args {
    fn end(&self) -> f64 {
        self.warmup + self.seconds
    }
    fn freeze_at(&self) -> f64 {
        self.warmup + self.seconds / 3.0
    }
    fn seats(&self) -> i32 {
        (0.9 * self.hot * self.end()) as i32
    }
}

struct Leg {
    ledger: usize,
    payer: i32,
    payee: i32,
    amount: i32,
}

struct Tx {
    id: i64,
    /// Intended send time, in seconds from the start.
    at: f64,
    /// In ascending ledger order.
    legs: Vec<Leg>,
}

impl Tx {
    fn mask(&self) -> i32 {
        self.legs.iter().map(|leg| 1 << leg.ledger).sum()
    }
    fn is_hot(&self) -> bool {
        self.legs.iter().any(|leg| leg.payee == SEAT_PAYEE)
    }
}

struct Done {
    tx: Tx,
    outcome: Outcome,
    ms: f64,
}

/// Poisson arrivals. Payers are uniform; on each ledger payees are Zipf(1.0) over the merchants.
/// A bundle has one payments leg and 1, 2 or 3 (60%, 30%, 10%) legs on the other eight ledgers.
fn workload(args: &Args) -> Vec<Tx> {
    let rng = &mut StdRng::seed_from_u64(args.seed);
    let zipf = WeightedIndex::new((1..=MERCHANTS).map(|rank| 1.0 / rank as f64)).unwrap();
    let extra_legs = WeightedIndex::new([0, 6, 3, 1]).unwrap();
    let leg = |rng: &mut StdRng, ledger| Leg {
        ledger,
        payer: rng.gen_range(ORGANISER + 1..args.accounts),
        payee: zipf.sample(rng) as i32,
        amount: rng.gen_range(1..=100),
    };
    let total = args.rate + args.hot;
    let (mut txs, mut at) = (Vec::new(), 0.0);
    while at < args.end() {
        let payments = rng.gen_range(0..PAYMENT_LEDGERS);
        let legs = if rng.gen_bool(args.hot / total) {
            vec![
                Leg { payee: ORGANISER, ..leg(rng, payments) },
                Leg { payee: SEAT_PAYEE, ..leg(rng, SEAT_LEDGER) },
            ]
        } else if rng.gen_bool(0.2) {
            let extra = extra_legs.sample(rng);
            let mut ledgers = (PAYMENT_LEDGERS..LEDGERS).choose_multiple(rng, extra);
            ledgers.push(payments);
            ledgers.sort();
            ledgers.into_iter().map(|l| leg(rng, l)).collect()
        } else {
            let ledger = rng.gen_range(0..LEDGERS);
            vec![leg(rng, ledger)]
        };
        txs.push(Tx { id: txs.len() as i64, at, legs });
        at -= (1.0 - rng.gen::<f64>()).ln() / total;
    }
    txs
}

fn sleep_until(start: Instant, seconds: f64) -> Instant {
    let when = start + Duration::from_secs_f64(seconds);
    thread::sleep(when.saturating_duration_since(Instant::now()));
    when
}

/// Sends everything on schedule. Returns the results and the cores used by servers and driver.
fn drive(args: &Args, network: &Arc<Network>, txs: Vec<Tx>) -> (Vec<Done>, Value) {
    let (results, inbox) = mpsc::channel();
    let count = txs.len();
    let start = Instant::now();
    let cores = thread::scope(|scope| {
        if let Some(ledger) = args.freeze {
            scope.spawn(move || {
                let pids = procs::servers(&args.dir, &format!("node-{ledger}-"));
                sleep_until(start, args.freeze_at());
                procs::signal("STOP", &pids);
                thread::sleep(Duration::from_secs_f64(FREEZE_SECONDS));
                procs::signal("CONT", &pids);
            });
        }
        let meter = scope.spawn(|| {
            let groups = [procs::servers(&args.dir, "node-"), vec![std::process::id()]];
            let [before, after] = [args.warmup, args.end()].map(|at| {
                sleep_until(start, at);
                groups.each_ref().map(|pids| procs::cpu_seconds(pids))
            });
            let cores = |i: usize| round((after[i] - before[i]) / args.seconds);
            json!({"postgres": cores(0), "driver": cores(1)})
        });
        for tx in txs {
            let intended = sleep_until(start, tx.at);
            let (network, results) = (network.clone(), results.clone());
            tokio::spawn(async move {
                let outcome = network.submit(&tx, intended).await;
                let _ = results.send(Done { tx, outcome, ms: intended.elapsed().as_secs_f64() * 1e3 });
            });
        }
        meter.join().unwrap()
    });
    let deadline = Instant::now() + Duration::from_secs(30);
    let next = |_| {
        inbox
            .recv_timeout(deadline.saturating_duration_since(Instant::now()))
            .expect("backlog drains in 30 s")
    };
    ((0..count).map(next).collect(), cores)
}

fn round(x: f64) -> f64 {
    (x * 100.0).round() / 100.0
}

/// Dropped transactions count in the percentiles, at the time they were dropped.
fn latency(done: &[Done], keep: impl Fn(&Tx) -> bool) -> Value {
    let kept: Vec<&Done> = done.iter().filter(|d| keep(&d.tx)).collect();
    let mut ms: Vec<f64> = kept.iter().map(|d| d.ms).collect();
    if ms.is_empty() {
        return Value::Null;
    }
    ms.sort_by(f64::total_cmp);
    let at = |q: f64| round(ms[((ms.len() - 1) as f64 * q) as usize]);
    let count = |outcome| kept.iter().filter(|d| d.outcome == outcome).count();
    json!({"n": ms.len(), "p50_ms": at(0.5), "p99_ms": at(0.99), "max_ms": at(1.0),
           "rejected": count(Outcome::Rejected), "dropped": count(Outcome::Dropped)})
}

/// Checks money, seats, and that the journals hold exactly the legs of what was reported applied.
async fn audit(args: &Args, done: &[Done]) -> Value {
    let (mut conserved, mut in_doubt, mut sold, mut tickets, mut payments) = (true, 0, 0, 0, 0);
    let mut found: HashMap<i64, i32> = HashMap::new();
    for ledger in 0..LEDGERS {
        let client = db::connect(args.port + ledger as u16).await;
        let number = async |sql: &str| {
            client.query_one(&format!("SELECT ({sql})::bigint"), &[]).await.unwrap().get::<_, i64>(0)
        };
        let mut money = number("SELECT sum(balance) FROM accounts").await;
        if args.append_credits {
            money += number("SELECT coalesce(sum(amount), 0) FROM journal").await;
        }
        conserved &= money == OPENING_BALANCE * args.accounts as i64;
        in_doubt += number("SELECT count(*) FROM pg_prepared_xacts").await;
        tickets += number(&format!("SELECT count(*) FROM journal WHERE payee = {SEAT_PAYEE}")).await;
        payments += number(&format!("SELECT count(*) FROM journal WHERE payee = {ORGANISER}")).await;
        if ledger == SEAT_LEDGER {
            sold = args.seats() as i64
                - number("SELECT remaining + (SELECT count(*) FROM free_seats) FROM seats").await;
        }
        for row in client.query("SELECT id FROM journal", &[]).await.unwrap() {
            *found.entry(row.get(0)).or_default() |= 1 << ledger;
        }
    }
    let expected = |d: &Done| (d.outcome == Outcome::Applied).then(|| d.tx.mask());
    let mismatched = done.iter().filter(|d| found.get(&d.tx.id).copied() != expected(d)).count();
    let ok = conserved && in_doubt == 0 && mismatched == 0 && sold == payments && sold == tickets;
    json!({"ok": ok, "money_conserved": conserved, "mismatched": mismatched, "in_doubt": in_doubt,
           "seats": args.seats(), "seats_sold": sold, "seat_payments": payments})
}

/// Waits for every standby to join its quorum, and stocks the seat counter.
async fn set_up(args: &Args) {
    for group in 0..=LEDGERS {
        let client = db::connect(args.port + group as u16).await;
        let sql =
            "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'";
        let start = Instant::now();
        while client.query_one(sql, &[]).await.unwrap().get::<_, i64>(0) != args.standbys {
            assert!(start.elapsed().as_secs() < 30, "standbys of group {group} did not join");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if group == SEAT_LEDGER {
            let stock = match args.seat_rows {
                true => format!(
                    "INSERT INTO free_seats SELECT generate_series(1, {}); ANALYZE free_seats",
                    args.seats()
                ),
                false => format!("UPDATE seats SET remaining = {}", args.seats()),
            };
            client.batch_execute(&stock).await.unwrap();
        }
    }
}

fn main() {
    let args = Args::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let _context = runtime.enter();
    runtime.block_on(set_up(&args));
    let network = Arc::new(runtime.block_on(Network::new(&args)));
    let (done, cores) = drive(&args, &network, workload(&args));
    let audit = runtime.block_on(audit(&args, &done));

    let measured = |tx: &Tx| tx.at >= args.warmup;
    let single = |tx: &Tx| tx.legs.len() == 1;
    let finished_in_window = |d: &&Done| (args.warmup..args.end()).contains(&(d.tx.at + d.ms / 1e3));
    let applied = done.iter().filter(finished_in_window).filter(|d| d.outcome == Outcome::Applied).count();
    // Only what was sent during the freeze, so that quiet seconds do not dilute the percentiles.
    let freeze = args.freeze.map(|ledger| {
        let during = |tx: &Tx| (0.0..FREEZE_SECONDS).contains(&(tx.at - args.freeze_at()));
        let touches = |tx: &Tx| tx.mask() & (1 << ledger) != 0;
        json!({"ledger": ledger,
               "healthy_singles": latency(&done, |tx| during(tx) && !touches(tx) && single(tx)),
               "healthy_bundles": latency(&done, |tx| during(tx) && !touches(tx) && !single(tx)),
               "touching_frozen": latency(&done, |tx| during(tx) && touches(tx))})
    });
    let report = json!({
        "rate": args.rate, "seconds": args.seconds, "standbys": args.standbys, "accounts": args.accounts,
        "append_credits": args.append_credits, "seat_rows": args.seat_rows, "pool": args.pool,
        "applied_per_s": (applied as f64 / args.seconds).round(), "cores": cores, "retries": network.retries.load(Relaxed),
        "all": latency(&done, measured),
        "singles": latency(&done, |tx| measured(tx) && single(tx)),
        "bundles": latency(&done, |tx| measured(tx) && !single(tx) && !tx.is_hot()),
        "hot": latency(&done, |tx| measured(tx) && tx.is_hot()),
        "freeze": freeze, "audit": audit,
    });
    println!("{report}");
    std::process::exit(if audit["ok"] == true { 0 } else { 1 });
}
