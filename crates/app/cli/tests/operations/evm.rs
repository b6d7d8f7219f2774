//! EVM ledgers from a genesis file: founded, added, recovered and restored like any other.

use std::fs::{self, File};
use std::time::SystemTime;

use jsonrpsee::{core::client::ClientT, rpc_params, ws_client::WsClientBuilder};
use sb_client::{api, websocket_url};
use sb_contracts::{box_office_address, buy_data};
use sb_eth::{Settings, from_eth};
use sb_protocol::{Address, Bundle, Failure, Genesis, Name, Reason, Salt, ScarceEvent, Status, Step, Wallet};
use serde_json::Value;

use crate::backups::{assert_refused, lose_everything, restore_and_start};
use crate::eventually;
use crate::fleet::Fleet;
use crate::load::LIFETIME_S;

const MONEY: Name = Name::new("payments-evm");
const TICKETS: Name = Name::new("ticketing-evm");
const EVENT: Name = Name::new("premiere");
const ORGANIZER: Address = Address([7; 20]);
const PRICE: u64 = 120;
const SEATS: u64 = 3;
const INIT: &str = "init hosts.toml --out .";

fn buyer() -> Wallet {
    Wallet::derive(0, "buyer", 0)
}

/// A network whose one ledger is [`MONEY`]. Each of the two ledgers has a genesis in `LEDGER.json`.
fn describe() -> Fleet {
    let settings = format!(
        "issuer = '{ORGANIZER}'\nnetwork.ledgers = {{}}\nnetwork.evm.{MONEY}.genesis = '{MONEY}.json'"
    );
    let fleet = Fleet::describe(3, &settings);
    let event = ScarceEvent {
        name: EVENT,
        ledger: TICKETS,
        organizer: ORGANIZER,
        seats: SEATS,
        numbered: false,
        price: PRICE,
    };
    let genesis = Genesis {
        issuer: ORGANIZER,
        users: vec![buyer().address()],
        balance: 1000,
        events: vec![event],
        ..Genesis::default()
    };
    for ledger in [MONEY, TICKETS] {
        let file = File::create(fleet.path(&format!("{ledger}.json"))).unwrap();
        sb_contracts::write_genesis(&genesis, ledger, Settings::BASE_FEE, file).unwrap();
    }
    fleet
}

async fn buy(fleet: &Fleet) -> Status {
    let from = buyer().address();
    let call = Step::call(TICKETS, from, from_eth(box_office_address(EVENT)), &buy_data(0, 1)[..]);
    let bundle = Bundle {
        network: fleet.file().network.name,
        steps: vec![Step::transfer(MONEY, from, ORGANIZER, PRICE), Step { payment: 1, ..call }],
        expires_at: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + LIFETIME_S,
        salt: Salt(rand::random()),
    };
    fleet.client().send_and_wait(buyer().sign(bundle)).await.unwrap().status
}

/// Buys a seat, and returns the logs of all that are `sold` then. Each names its token and its block's hash.
async fn sell_seat(fleet: &Fleet, sold: u64) -> Vec<Value> {
    let status = buy(fleet).await;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    assert_eq!(takings(fleet).await, sold * PRICE);
    let url = websocket_url(&format!("{}/eth/{TICKETS}", fleet.file().gateway_urls()[0]));
    let ethereum = WsClientBuilder::new().build(url).await.unwrap();
    let filter = serde_json::json!({ "fromBlock": "0x0" });
    let logs = async || ethereum.request::<Vec<Value>, _>("eth_getLogs", rpc_params![&filter]).await.ok();
    let logs = eventually("the logs are not in doubt", logs).await;
    assert_eq!(logs.len() as u64, sold);
    logs
}

async fn takings(fleet: &Fleet) -> u64 {
    fleet.client().call(api::GetBalance { ledger: MONEY, account: ORGANIZER }).await.unwrap().value
}

#[tokio::test]
async fn an_added_ledger_keeps_its_sales_through_the_loss_of_its_disks_and_then_of_every_machine() {
    let mut fleet = describe();
    fleet.run(INIT).await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;

    fs::write(fleet.path("bad.json"), "{\n\"alloc\": []}").unwrap();
    assert_refused(
        fleet.run_admin(&format!("add-ledger {TICKETS} --kind evm --genesis bad.json")).await,
        "line 2",
    );
    assert_eq!(fleet.file().network.revision, 1);
    fleet.change(&format!("add-ledger {TICKETS} --kind evm --genesis {TICKETS}.json")).await;
    let first = sell_seat(&fleet, 1).await;

    fleet.stop_all(0..3).await;
    for id in fleet.file().group(TICKETS) {
        fs::remove_dir_all(fleet.path_of(id, "data")).unwrap();
    }
    (0..3).for_each(|host| fleet.boot(host, ""));
    let command = format!("override {TICKETS}/");
    let advised = async || fleet.run("status").await.err()?.split_once(&command)?.1.chars().next();
    let number = eventually("status advises an override", advised).await;
    fleet.override_in_doubt(format!("{TICKETS}/{number}").parse().unwrap()).await;
    fleet.all_is_well().await;
    let second = sell_seat(&fleet, 2).await;
    assert!(second.starts_with(&first));

    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe").await;
    // The backup has no genesis file, and a new replica needs none.
    fleet.change(&format!("replace-replica {}", fleet.file().group(MONEY)[0])).await;
    assert!(sell_seat(&fleet, SEATS).await.starts_with(&second));
    assert_eq!(buy(&fleet).await, Status::Failed(Failure::at(2, TICKETS, Reason::Reverted)));
    assert_eq!(takings(&fleet).await, SEATS * PRICE);
}

#[tokio::test]
async fn init_refuses_a_bad_genesis_with_its_line_and_cause() {
    let fleet = describe();
    let write = |balance: &str| {
        let genesis = format!("{{\"alloc\": {{\n\"{ORGANIZER}\": {{\n\"balance\": \"{balance}\"}}}}}}");
        fs::write(fleet.path(&format!("{MONEY}.json")), genesis).unwrap();
    };
    write("lots");
    let said = fleet.run(INIT).await.unwrap_err();
    assert!(["payments-evm.json", "\"lots\"", "line 3"].iter().all(|words| said.contains(words)), "{said}");
    assert!(!fleet.path("hosts").exists());

    write("1");
    fleet.run(INIT).await.unwrap();
}

#[tokio::test]
async fn no_replica_is_founded_on_another_genesis() {
    let mut fleet = describe();
    fleet.run(INIT).await.unwrap();
    fleet.ship(0);
    let copy = fs::read_dir(fleet.path("machine-0/evm")).unwrap().next().unwrap().unwrap().path();
    let genuine = fs::read_to_string(&copy).unwrap();
    fs::write(&copy, genuine.replace(r#""balance": "0x0""#, r#""balance": "0x1""#)).unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));

    let id = fleet.node_on(0, MONEY);
    let log = fleet.path(&format!("machine-0/nodes/{MONEY}.{}/node.log", id.number));
    let complaint = "is not the genesis that the network file names";
    eventually("it complains", async || fs::read_to_string(&log).ok().filter(|it| it.contains(complaint)))
        .await;

    fs::write(&copy, genuine).unwrap();
    fleet.all_is_well().await;
}
