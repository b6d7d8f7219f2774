//! Ledgers that import their opening balances from CSV.

use std::fs;

use sb_client::api;
use sb_protocol::{Address, Name};

use crate::backups::{assert_refused, lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::{PAYMENTS, eventually};

const MILES: Name = Name::new("loyalty-miles");
const ALICE: Address = Address([0xaa; 20]);
const BOB: Address = Address([0xbb; 20]);
const INIT: &str = "init hosts.toml --out .";

fn describe() -> Fleet {
    let settings = format!(
        "issuer = '{BOB}'\nnetwork.ledgers = {{ payments = 1 }}\nnetwork.balances.{PAYMENTS} = 'money.csv'"
    );
    let fleet = Fleet::describe(3, &settings);
    fs::write(fleet.path("money.csv"), format!("\u{feff}account;balance\r\n{ALICE};700\r\n{BOB};5\r\n"))
        .unwrap();
    fleet
}

async fn balance(fleet: &Fleet, ledger: Name, account: Address) -> u64 {
    let read = async || fleet.client().call(api::GetBalance { ledger, account }).await.ok();
    eventually("the balance can be read", read).await.value
}

#[tokio::test]
async fn a_first_and_an_added_ledger_open_with_their_files_and_are_restored_without_them() {
    let mut fleet = describe();
    let said = fleet.run(INIT).await.unwrap();
    assert!(said.contains("payments-0 imports 2 balances, which add up to 705"), "{said}");
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;

    let add = format!("add-ledger {MILES} --kind loyalty --balances miles.csv");
    fs::write(fleet.path("miles.csv"), format!("{BOB},1\n{ALICE},1E+06\n")).unwrap();
    assert_refused(fleet.run_admin(&add).await, "miles.csv: line 2: the balance \"1E+06\"");
    fs::write(fleet.path("miles.csv"), format!("{ALICE},1000001\n")).unwrap();
    let of_tickets = "add-ledger ticketing-0 --kind ticketing --balances miles.csv";
    assert_refused(fleet.run_admin(of_tickets).await, "only payments and loyalty ledgers");
    assert_eq!(fleet.file().network.revision, 1);
    fleet.change(&add).await;

    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe").await;
    let expected = [(PAYMENTS, ALICE, 700), (PAYMENTS, BOB, 5), (MILES, ALICE, 1_000_001), (MILES, BOB, 0)];
    for (ledger, account, amount) in expected {
        assert_eq!(balance(&fleet, ledger, account).await, amount);
    }
}

#[tokio::test]
async fn an_indexer_counts_the_imports_of_a_first_ledger_and_of_one_that_is_added_while_it_runs() {
    let mut fleet = describe();
    fleet.run(INIT).await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let indexer = Indexer::start(&fleet, "operator").await;

    fs::write(fleet.path("miles.csv"), format!("{ALICE},9\n")).unwrap();
    fleet.change(&format!("add-ledger {MILES} --kind loyalty --balances miles.csv")).await;

    let read =
        async || Some(indexer.holdings(ALICE).await).filter(|it| it.as_of.heights.get(&MILES) > Some(&0));
    let holdings = eventually("it follows the new ledger", read).await.value.holdings;
    assert_eq!(
        Vec::from_iter(holdings.iter().map(|it| (it.ledger, it.amount))),
        [(MILES, 9), (PAYMENTS, 700)]
    );
}

#[tokio::test]
async fn no_replica_is_founded_on_other_balances() {
    let mut fleet = describe();
    fleet.run(INIT).await.unwrap();
    fleet.ship(0);
    let copy = fs::read_dir(fleet.path("machine-0/balances")).unwrap().next().unwrap().unwrap().path();
    fs::write(&copy, format!("{ALICE},705\n{BOB},0\n")).unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));

    let id = fleet.node_on(0, PAYMENTS);
    let log = fleet.path(&format!("machine-0/nodes/{PAYMENTS}.{}/node.log", id.number));
    let complaint = "is not the genesis that the network file names";
    eventually("it complains", async || fs::read_to_string(&log).ok().filter(|it| it.contains(complaint)))
        .await;

    fs::copy(fleet.path("money.csv"), &copy).unwrap();
    fleet.all_is_well().await;
    assert_eq!(balance(&fleet, PAYMENTS, ALICE).await, 700);
}
