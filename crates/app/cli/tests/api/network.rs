//! A small network with short slots, and its users.

use std::time::{Duration, SystemTime};

use sb_client::{Client, Connection};
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_protocol::{
    Bundle, Genesis, Name, Salt, ScarceEvent, SignedBundle, Status, Step, Wallet, action::kind,
};
use tempfile::TempDir;

pub(crate) const MONEY: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const MARKET: Name = Name::new("marketplace-0");
pub(crate) const EVENT: Name = Name::new("final");
pub(crate) const BALANCE: u64 = 1_000;
pub(crate) const PRICE: u64 = 120;

pub(crate) struct Running {
    pub(crate) local: LocalNetwork,
    pub(crate) client: Client,
    pub(crate) folder: TempDir,
}

impl Running {
    pub(crate) async fn start(replicas: u16) -> Self {
        let ledgers = vec![(kind::PAYMENTS, 1), (kind::TICKETING, 1), (kind::MARKETPLACE, 1)];
        let shape = Shape { ledgers, replicas, gateways: 2, slot_ms: 250, ..Shape::default() };
        let organizer = merchant().address();
        let genesis = Genesis {
            issuer: organizer,
            users: vec![alice().address(), bob().address()],
            merchants: vec![organizer],
            balance: BALANCE,
            accounts_per_ledger: 3,
            events: vec![ScarceEvent {
                name: EVENT,
                ledger: TICKETS,
                organizer,
                seats: 5,
                numbered: true,
                price: PRICE,
            }],
            ..Genesis::default()
        };
        let folder = tempfile::tempdir().unwrap();
        let site = Site::new(folder.path(), env!("CARGO_BIN_EXE_superbuilder"));
        let local = LocalNetwork::create(site, &shape, &genesis).unwrap();
        local.ready(Duration::from_secs(60)).await.unwrap();
        Self { client: Client::new(local.gateway_urls()), local, folder }
    }

    pub(crate) async fn connect(&self, gateway: usize) -> Connection {
        Connection::open(&self.local.gateway_urls()[gateway]).await.unwrap()
    }

    /// Returns the height of a single's block, or the number of any other bundle's link.
    pub(crate) async fn land(&self, signed: SignedBundle) -> u64 {
        let status = self.client.send_and_wait(signed).await.unwrap().status;
        let Status::Applied { at } = status else { panic!("it ended as {status:?}") };
        at
    }
}

pub(crate) fn alice() -> Wallet {
    Wallet::derive(1, "user", 0)
}

pub(crate) fn bob() -> Wallet {
    Wallet::derive(1, "user", 1)
}

pub(crate) fn merchant() -> Wallet {
    Wallet::derive(1, "merchant", 0)
}

pub(crate) fn payment(payer: &Wallet, amount: u64) -> Bundle {
    Bundle {
        network: Shape::default().name,
        steps: vec![Step::transfer(MONEY, payer.address(), merchant().address(), amount)],
        expires_at: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 120,
        salt: Salt(rand::random()),
    }
}

pub(crate) fn purchase(buyer: &Wallet, seat: u32) -> Bundle {
    let mut bundle = payment(buyer, PRICE);
    bundle.steps.push(Step { seat, ..Step::buy_ticket(TICKETS, buyer.address(), EVENT, 1, 1) });
    bundle
}

/// Fails a test that would otherwise wait for ever.
pub(crate) async fn at_last<T>(waiting: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never happened")
}
