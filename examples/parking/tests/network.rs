//! Drivers pay on a built-in ledger and park on ours, in a network of real processes.

use std::time::{Duration, SystemTime};

use parking::{
    PARKING,
    rules::{LEAVE, OPEN_GARAGE, PARK, free_bays},
};
use sb_client::{ApiError, Client, api};
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_protocol::{
    Bundle, BundleId, Failure, Genesis, Name, Reason, Refusal, Salt, Status, Step, Wallet, action::kind,
};
use tempfile::TempDir;

const MONEY: Name = Name::new("payments-0");
const GARAGES: Name = Name::new("parking-0");
const HARBOUR: Name = Name::new("harbour");
const DRIVERS: u64 = 6;
const BALANCE: u64 = 100;
const PRICE: u64 = 15;

fn driver(number: u64) -> Wallet {
    Wallet::derive(0, "user", number)
}

fn owner() -> Wallet {
    Wallet::derive(0, "merchant", 0)
}

fn bundle(steps: Vec<Step>) -> Bundle {
    let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 60;
    Bundle { network: Shape::default().name, steps, expires_at, salt: Salt(rand::random()) }
}

fn failed(step: u8, reason: Reason) -> Status {
    Status::Failed(Failure::at(step, GARAGES, reason))
}

fn applied_at(status: Status) -> u64 {
    let Status::Applied { at } = status else { panic!("it ended as {status:?}") };
    at
}

struct Town {
    client: Client,
    _network: LocalNetwork,
    _folder: TempDir,
}

impl Town {
    async fn with_garage(garage: Name, bays: u64) -> Self {
        Self::running(env!("CARGO_BIN_EXE_parking"), garage, bays).await
    }

    async fn running(program: &str, garage: Name, bays: u64) -> Self {
        let ledgers = vec![(kind::PAYMENTS, 1), (PARKING, 1)];
        let shape = Shape { ledgers, slot_ms: 250, ..Shape::default() };
        let users = (0..DRIVERS).map(|number| driver(number).address()).collect();
        let creators = vec![owner().address()];
        let genesis = Genesis { users, creators, balance: BALANCE, ..Genesis::default() };
        let folder = tempfile::tempdir().unwrap();
        let site = Site::new(folder.path(), program);
        let network = LocalNetwork::create(site, &shape, &genesis).unwrap();
        network.ready(Duration::from_secs(60)).await.unwrap();
        let town = Self { client: Client::new(network.gateway_urls()), _network: network, _folder: folder };

        let open = Step::new(GARAGES, OPEN_GARAGE, owner().address());
        let open = Step { asset: garage, amount: bays, price: PRICE, accepts: vec![MONEY], ..open };
        applied_at(town.outcome(town.send(&owner(), vec![open]).await.unwrap()).await);
        town
    }

    async fn send(&self, signer: &Wallet, steps: Vec<Step>) -> Result<BundleId, ApiError> {
        self.client.send(signer.sign(bundle(steps))).await
    }

    async fn outcome(&self, id: BundleId) -> Status {
        self.client.wait(id).await.unwrap().status
    }

    async fn arrive(&self, driver: &Wallet, garage: Name, paid: u64) -> BundleId {
        let pay = Step::transfer(MONEY, driver.address(), owner().address(), paid);
        let park = Step { asset: garage, payment: 1, ..Step::new(GARAGES, PARK, driver.address()) };
        self.send(driver, vec![pay, park]).await.unwrap()
    }

    async fn park(&self, driver: &Wallet, garage: Name, paid: u64) -> Status {
        self.outcome(self.arrive(driver, garage, paid).await).await
    }

    async fn leave(&self, driver: &Wallet, garage: Name) -> Status {
        let leave = Step { asset: garage, ..Step::new(GARAGES, LEAVE, driver.address()) };
        self.outcome(self.send(driver, vec![leave]).await.unwrap()).await
    }

    async fn money(&self, wallet: &Wallet) -> u64 {
        self.client.call(api::GetBalance { ledger: MONEY, account: wallet.address() }).await.unwrap().value
    }

    async fn free_bays(&self, garage: Name) -> u64 {
        let keys = vec![api::Hex(free_bays(garage).0.into())];
        match self.client.call(api::GetValues { ledger: GARAGES, keys }).await.unwrap().value[..] {
            [api::Value::Counter(count)] => count,
            ref other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_driver_pays_and_parks_or_does_neither() {
    let (town, first, second) = (Town::with_garage(HARBOUR, 1).await, driver(0), driver(1));
    let unpaid = Step { asset: HARBOUR, ..Step::new(GARAGES, PARK, first.address()) };
    assert_eq!(town.send(&first, vec![unpaid]).await, Err(Refusal::NoPayment { step: 1 }.into()));
    assert_eq!(town.park(&first, HARBOUR, PRICE - 1).await, failed(2, Reason::WrongAmount));

    applied_at(town.park(&first, HARBOUR, PRICE).await);
    assert_eq!((town.money(&first).await, town.free_bays(HARBOUR).await), (BALANCE - PRICE, 0));

    assert_eq!(town.park(&first, HARBOUR, PRICE).await, failed(2, Reason::RuleBroken));
    assert_eq!(town.park(&second, HARBOUR, PRICE).await, failed(2, Reason::SoldOut));
    assert_eq!(town.leave(&second, HARBOUR).await, failed(1, Reason::RuleBroken));
    assert_eq!((town.money(&second).await, town.money(&owner()).await), (BALANCE, PRICE));

    applied_at(town.leave(&first, HARBOUR).await);
    applied_at(town.park(&second, HARBOUR, PRICE).await);
    assert_eq!(town.money(&owner()).await, 2 * PRICE);
}

#[tokio::test]
async fn the_gate_lets_two_cars_into_a_block_and_the_rest_queue() {
    let town = Town::with_garage(HARBOUR, DRIVERS).await;
    let (mut ids, mut links) = (Vec::new(), Vec::new());
    for number in 0..DRIVERS {
        ids.push(town.arrive(&driver(number), HARBOUR, PRICE).await);
    }
    for id in ids {
        links.push(applied_at(town.outcome(id).await));
    }
    links.sort_unstable();
    assert!(links.chunk_by(u64::eq).all(|block| block.len() <= 2), "{links:?}");
    assert_eq!((town.money(&owner()).await, town.free_bays(HARBOUR).await), (DRIVERS * PRICE, 0));
}

#[tokio::test]
async fn the_gate_keeps_strangers_out_of_a_staff_garage_at_no_cost() {
    let yard = Name::new("staff-yard");
    let (town, stranger) = (Town::with_garage(yard, 1).await, driver(0));
    assert_eq!(town.park(&stranger, yard, PRICE).await, failed(2, Reason::Vetoed));
    assert_eq!((town.money(&stranger).await, town.free_bays(yard).await), (BALANCE, 1));
}

#[tokio::test]
async fn a_mistake_in_the_rules_fails_its_own_step_and_stops_no_node() {
    let (town, driver) = (Town::running(env!("CARGO_BIN_EXE_careless-parking"), HARBOUR, 1).await, driver(0));
    let leave = |garage| vec![Step { asset: garage, ..Step::new(GARAGES, LEAVE, driver.address()) }];
    let mistakes = async {
        // The builder runs a bundle, the ledger a single, and the gateway a simulation.
        for garage in ["undeclared-key", "execute-panics", "keys-panics", "too-many-keys"].map(Name::new) {
            assert_eq!(town.park(&driver, garage, PRICE).await, failed(2, Reason::RuleBroken), "{garage}");
            assert_eq!(town.leave(&driver, garage).await, failed(1, Reason::RuleBroken), "{garage}");
            let simulated = town.client.call(api::Simulate { bundle: bundle(leave(garage)) }).await.unwrap();
            assert_eq!(
                simulated.failure.map(Status::Failed),
                Some(failed(1, Reason::RuleBroken)),
                "{garage}"
            );
        }
        let unchecked = town.send(&driver, leave(Name::new("check-panics"))).await;
        assert!(matches!(unchecked, Err(ApiError::Refused(Refusal::InvalidStep { step: 1, .. }))));
    };
    // A bundle that stops its builder would be waited for until it expires.
    tokio::time::timeout(Duration::from_secs(50), mistakes).await.unwrap();
    applied_at(town.park(&driver, HARBOUR, PRICE).await);
    assert_eq!(town.money(&driver).await, BALANCE - PRICE);
}
