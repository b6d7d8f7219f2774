//! Connection pools, the failure detector and the two-phase commit coordinator.

use crate::{Args, Tx, LEDGERS, SEAT_PAYEE};
use futures_util::future::join_all;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot, watch, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};
use tokio_postgres::{error::SqlState, Client, Error, NoTls, Statement};

/// A transaction not under way this long after its intended send time is dropped.
const GIVE_UP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Applied,
    /// Sold out, or insufficient funds.
    Rejected,
    Dropped,
}

/// The final outcome that an error stands for, or None if the transaction should be retried.
fn classify(error: Error) -> Option<Outcome> {
    match error.code() {
        Some(&SqlState::CHECK_VIOLATION) => Some(Outcome::Rejected),
        Some(&SqlState::LOCK_NOT_AVAILABLE | &SqlState::QUERY_CANCELED) => None,
        _ => panic!("unexpected database error: {error:?}"),
    }
}

pub async fn connect(port: u16) -> Client {
    let config = format!("host=127.0.0.1 port={port} user=postgres");
    let (client, connection) = tokio_postgres::connect(&config, NoTls).await.expect("connect");
    tokio::spawn(connection);
    client
}

struct Conn {
    client: Client,
    transfer: Statement,
}

/// First come, first served; the most recently used connection is reused first.
struct Pool {
    permits: Semaphore,
    idle: Mutex<Vec<Conn>>,
}

impl Pool {
    async fn new(port: u16, size: usize) -> Pool {
        let mut idle = Vec::new();
        for _ in 0..size {
            let client = connect(port).await;
            client.batch_execute("SET lock_timeout = '1s'; SET statement_timeout = '5s'").await.unwrap();
            let transfer = client.prepare("SELECT transfer($1, $2, $3, $4, $5, $6)").await.unwrap();
            idle.push(Conn { client, transfer });
        }
        Pool { permits: Semaphore::new(size), idle: Mutex::new(idle) }
    }

    async fn take(&self) -> (SemaphorePermit<'_>, Conn) {
        let permit = self.permits.acquire().await.unwrap();
        (permit, self.idle.lock().unwrap().pop().unwrap())
    }

    fn put(&self, conn: Conn) {
        self.idle.lock().unwrap().push(conn);
    }
}

struct Ledger {
    singles: Pool,
    prepares: Pool,
    /// COMMIT and ROLLBACK PREPARED release locks, so they never queue behind lock waiters.
    finishes: Pool,
    healthy: watch::Receiver<bool>,
}

impl Ledger {
    async fn new(port: u16, args: &Args) -> Ledger {
        let (health, healthy) = watch::channel(true);
        let (probe, limit) = (connect(port).await, Duration::from_millis(args.suspect_ms));
        tokio::spawn(async move {
            loop {
                if timeout(limit, probe.batch_execute("")).await.is_err() {
                    health.send_replace(false);
                    let _ = probe.batch_execute("").await;
                    health.send_replace(true);
                }
                sleep(Duration::from_millis(20)).await;
            }
        });
        Ledger {
            singles: Pool::new(port, args.pool).await,
            prepares: Pool::new(port, args.pool).await,
            finishes: Pool::new(port, args.pool).await,
            healthy,
        }
    }

    async fn until_healthy_is(&self, wanted: bool) {
        let _ = self.healthy.clone().wait_for(|&h| h == wanted).await;
    }

    async fn prepare(&self, sql: String) -> Result<(), Error> {
        let (_permit, conn) = self.prepares.take().await;
        let result = conn.client.batch_execute(&sql).await;
        if result.is_err() {
            conn.client.batch_execute("ROLLBACK").await.expect("roll back");
        }
        self.prepares.put(conn);
        result
    }

    async fn finish(&self, verb: &str, gid: &str) {
        let (_permit, conn) = self.finishes.take().await;
        conn.client.batch_execute(&format!("{verb} PREPARED '{gid}'")).await.expect("finish");
        self.finishes.put(conn);
    }
}

type Decision = (String, oneshot::Sender<()>);

/// Writes commit decisions to the coordinator's cluster, as many at once as are waiting.
async fn log_decisions(client: Client, mut queue: mpsc::UnboundedReceiver<Decision>) {
    let insert = client.prepare("INSERT INTO decisions SELECT unnest($1::text[])").await.unwrap();
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, 1024).await > 0 {
        let (gids, waiters): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        client.execute(&insert, &[&gids]).await.expect("log decisions");
        for waiter in waiters {
            let _ = waiter.send(());
        }
    }
}

pub struct Network {
    ledgers: Vec<Arc<Ledger>>,
    decisions: mpsc::UnboundedSender<Decision>,
    /// Seat buyers queue here, holding no locks and no connections.
    seat_gate: Semaphore,
    credit_row: bool,
    buy_seat: &'static str,
    pub retries: AtomicU64,
}

impl Network {
    pub async fn new(args: &Args) -> Network {
        let ledgers = join_all((0..LEDGERS).map(|l| Ledger::new(args.port + l as u16, args))).await;
        let (decisions, queue) = mpsc::unbounded_channel();
        tokio::spawn(log_decisions(connect(args.port + LEDGERS as u16).await, queue));
        Network {
            ledgers: ledgers.into_iter().map(Arc::new).collect(),
            decisions,
            seat_gate: Semaphore::new(args.seat_buyers.unwrap_or(if args.seat_rows { 32 } else { 3 })),
            credit_row: !args.append_credits,
            buy_seat: if args.seat_rows { "buy_seat_row" } else { "buy_seat" },
            retries: AtomicU64::new(0),
        }
    }

    pub async fn submit(&self, tx: &Tx, intended: Instant) -> Outcome {
        let _turn = if tx.is_hot() { Some(self.seat_gate.acquire().await) } else { None };
        let deadline = intended + GIVE_UP;
        let mut attempt = 0;
        while Instant::now() < deadline {
            let outcome = match tx.legs.len() {
                1 => self.single(tx, deadline).await,
                _ => self.bundle(tx, format!("{}.{attempt}", tx.id)).await,
            };
            if let Some(outcome) = outcome {
                return outcome;
            }
            attempt += 1;
            self.retries.fetch_add(1, Relaxed);
        }
        Outcome::Dropped
    }

    async fn single(&self, tx: &Tx, deadline: Instant) -> Option<Outcome> {
        let leg = &tx.legs[0];
        let pool = &self.ledgers[leg.ledger].singles;
        let (_permit, conn) = pool.take().await;
        let outcome = if Instant::now() < deadline {
            conn.client
                .execute(
                    &conn.transfer,
                    &[&tx.id, &tx.mask(), &leg.payer, &leg.payee, &leg.amount, &self.credit_row],
                )
                .await
                .map_or_else(classify, |_| Some(Outcome::Applied))
        } else {
            Some(Outcome::Dropped)
        };
        pool.put(conn);
        outcome
    }

    /// Prepares in ascending ledger order (one round trip a leg), logs the decision, commits in parallel.
    async fn bundle(&self, tx: &Tx, gid: String) -> Option<Outcome> {
        let ledgers: Vec<_> = tx.legs.iter().map(|leg| &self.ledgers[leg.ledger]).collect();
        // Take no lock anywhere while one of the bundle's ledgers is suspected.
        for ledger in &ledgers {
            ledger.until_healthy_is(true).await;
        }
        for (done, leg) in tx.legs.iter().enumerate() {
            let (id, mask, payer) = (tx.id, tx.mask(), leg.payer);
            let call = match leg.payee {
                SEAT_PAYEE => format!("{}({id}, {mask}, {payer})", self.buy_seat),
                payee => {
                    format!("transfer({id}, {mask}, {payer}, {payee}, {}, {})", leg.amount, self.credit_row)
                }
            };
            let sql = format!("BEGIN; SELECT {call}; PREPARE TRANSACTION '{gid}'");
            let roll_back = || join_all(ledgers[..done].iter().map(|l| l.finish("ROLLBACK", &gid)));
            let ledger = ledgers[done];
            let mut prepare = std::pin::pin!(ledger.prepare(sql));
            tokio::select! {
                biased;
                result = &mut prepare => if let Err(error) = result {
                    roll_back().await;
                    return classify(error);
                },
                // Free the other ledgers' locks now; undo this leg whenever its ledger answers.
                _ = ledger.until_healthy_is(false) => {
                    tokio::join!(roll_back(), async {
                        if prepare.await.is_ok() {
                            ledger.finish("ROLLBACK", &gid).await;
                        }
                    });
                    return None;
                }
            }
        }
        let (logged, wait) = oneshot::channel();
        self.decisions.send((gid.clone(), logged)).expect("decision log is running");
        wait.await.expect("decision logged");
        join_all(ledgers.iter().map(|l| l.finish("COMMIT", &gid))).await;
        Some(Outcome::Applied)
    }
}
