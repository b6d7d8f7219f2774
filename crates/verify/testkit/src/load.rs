//! Steady traffic for a network that is being changed, and the check that none of it was lost or repeated.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sb_client::{ApiError, Client, api};
use sb_lab::workload::user;
use sb_protocol::{
    Address, Bundle, BundleId, Genesis, Name, Reason, Salt, SignedBundle, Status, Step, Wallet,
};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use crate::{PAYMENTS, TICKETING, eventually, now_s};

pub const SEED: u64 = 7;
pub const USERS: u32 = 50;
pub const LIFETIME_S: u32 = 10;
const GAP: Duration = Duration::from_millis(5);

/// A transaction whose client has heard the last of it.
#[derive(Clone)]
pub struct Ended {
    pub id: BundleId,
    bundle: SignedBundle,
    status: Status,
}

/// 200 transactions a second: singles that pay a merchant, and bundles that buy one of its tickets.
pub struct Load {
    client: Client,
    money: Name,
    ended: Arc<Mutex<Vec<Ended>>>,
    stop: watch::Sender<bool>,
    sending: JoinHandle<()>,
}

impl Load {
    pub async fn start(client: Client) -> Self {
        Self::paying_on(PAYMENTS, client).await
    }

    /// Returns once the traffic is flowing. No other load may pay on `money`.
    pub async fn paying_on(money: Name, client: Client) -> Self {
        let (stop, stopped) = watch::channel(false);
        let ended = Arc::new(Mutex::new(Vec::new()));
        let sending = tokio::spawn(send(client.clone(), money, ended.clone(), stopped));
        let load = Self { client, money, ended, stop, sending };
        load.flows().await;
        load
    }

    /// Waits until a single and a bundle that are signed after this call have been applied.
    pub async fn flows(&self) {
        let fresh_from_s = now_s() + LIFETIME_S + 1;
        self.applies(|id| id.expiry_s() >= fresh_from_s && id.single_on().is_some()).await;
        self.applies(|id| id.expiry_s() >= fresh_from_s && id.single_on().is_none()).await;
    }

    /// Waits until a transaction with such an id has been applied.
    pub async fn applies(&self, such: impl Fn(&BundleId) -> bool) {
        let is_found = |ended: &Ended| matches!(ended.status, Status::Applied { .. }) && such(&ended.id);
        eventually("traffic is applied", async || {
            (self.sending.is_finished() || self.ended.lock().unwrap().iter().any(is_found)).then_some(())
        })
        .await;
    }

    /// Stops sending, sends everything once more, and checks that every outcome still stands and
    /// that the ledgers show each success exactly once.
    pub async fn check(self) -> Vec<Ended> {
        self.stop.send_replace(true);
        self.sending.await.unwrap();
        let ended = self.ended.lock().unwrap().clone();
        Self::still_stands(&self.client, self.money, &ended).await;
        ended
    }

    /// The check, of all the traffic that has paid on `money`.
    pub async fn still_stands(client: &Client, money: Name, ended: &[Ended]) {
        for chunk in ended.chunks(100) {
            let mut checks = JoinSet::new();
            for Ended { id, bundle, status, .. } in chunk.iter().cloned() {
                let client = client.clone();
                checks.spawn(async move {
                    assert_eq!(client.send(bundle).await, Ok(id), "it had ended as {status:?}");
                    assert_eq!(client.wait(id).await.unwrap().status, status);
                });
            }
            checks.join_all().await;
        }
        let applied = ended.iter().filter(|ended| matches!(ended.status, Status::Applied { .. }));
        let tickets = applied.clone().filter(|ended| ended.id.single_on().is_none()).count() as u64;
        let (event, account) = merchant(money);
        let takings = client.call(api::GetBalance { ledger: money, account }).await.unwrap().value;
        // A scenario's merchant opens with 1, so that its account is stored.
        assert_eq!(takings, 1 + applied.count() as u64 * Genesis::MERCHANT_PRICE);
        let event = client.call(api::GetEvent { ledger: TICKETING, event }).await.unwrap().value.unwrap();
        assert_eq!(event.seats - event.seats_left, tickets);
    }
}

async fn send(client: Client, money: Name, ended: Arc<Mutex<Vec<Ended>>>, stopped: watch::Receiver<bool>) {
    let network = client.call(api::GetNetwork {}).await.unwrap().network.name;
    let mut clients = JoinSet::new();
    let mut ticks = tokio::time::interval(GAP);
    while !*stopped.borrow() {
        ticks.tick().await;
        let bundle = transaction(network, money, rand::random());
        let (client, ended) = (client.clone(), ended.clone());
        clients.spawn(async move {
            let id = client
                .send(bundle.clone())
                .await
                .unwrap_or_else(|error: ApiError| panic!("not saved: {error}"));
            let status = client.wait(id).await.unwrap().status;
            // Every payer is rich and no event sells out, so only time can fail a transaction.
            let is_excused = has_failed_as(status, Reason::Expired);
            assert!(matches!(status, Status::Applied { .. }) || is_excused, "{id} ended as {status:?}");
            ended.lock().unwrap().push(Ended { id, bundle, status });
        });
        while let Some(outcome) = clients.try_join_next() {
            outcome.unwrap();
        }
    }
    clients.join_all().await;
}

fn has_failed_as(status: Status, reason: Reason) -> bool {
    matches!(status, Status::Failed(failure) if failure.reason == reason)
}

pub fn transaction(network: Name, money: Name, buys: bool) -> SignedBundle {
    let (payer, (event, payee)) = (user(SEED, rand::random_range(0..USERS)), merchant(money));
    let mut steps = vec![Step::transfer(money, payer.address(), payee, Genesis::MERCHANT_PRICE)];
    steps.extend(buys.then(|| Step::buy_ticket(TICKETING, payer.address(), event, 1, 1)));
    payer.sign(Bundle { network, steps, expires_at: now_s() + LIFETIME_S, salt: Salt(rand::random()) })
}

/// The event and address of the merchant who is paid on `money`.
pub fn merchant(money: Name) -> (Name, Address) {
    let number = usize::from(money != PAYMENTS);
    (Genesis::merchant_asset(number), Wallet::derive(SEED, "merchant", number as u64).address())
}
