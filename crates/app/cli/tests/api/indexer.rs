//! `superbuilder indexer`, and the commands that ask it.

use std::process::Stdio;
use std::time::Duration;

use sb_indexer::api::{GetAlarms, ask};
use sb_protocol::{Bundle, Genesis, Name, Reason, SignedBundle, Status, Step, Wallet, action, eip712};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

use crate::network::*;

const BINARY: &str = env!("CARGO_BIN_EXE_superbuilder");

struct Indexer {
    process: Child,
    url: String,
}

impl Indexer {
    async fn start(running: &Running) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["indexer", "host", "--listen", "127.0.0.1:0", "--gateway"]);
        command.arg(running.local.gateway_urls().join(",")).current_dir(&running.folder);
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let line = BufReader::new(process.stdout.as_mut().unwrap()).lines().next_line().await;
        Self { url: line.unwrap().unwrap().rsplit(' ').next().unwrap().into(), process }
    }

    /// Waits until it has all that has landed so far. A single may be in the block after the newest sealed one.
    async fn catch_up(&self, running: &Running) {
        for ledger in [MONEY, TICKETS, MARKET] {
            let sealed = running.client.call(sb_client::api::GetHead { ledger }).await.unwrap().height;
            at_last(async {
                while ask(&self.url, GetAlarms::default()).await.unwrap().as_of.heights[&ledger] <= sealed {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            })
            .await;
        }
    }

    /// A command's exit status, and the `value` that it printed.
    async fn run(&self, arguments: &str) -> (i32, Value) {
        let mut command = Command::new(BINARY);
        let output = command.args(arguments.split(' ')).args(["--json", "--indexer", &self.url]).output();
        let output = output.await.unwrap();
        (
            output.status.code().unwrap(),
            serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["value"].take(),
        )
    }

    /// The whole response to a `GET`.
    async fn get(&self, path: &str) -> String {
        let mut stream =
            tokio::net::TcpStream::connect(self.url.trim_start_matches("http://")).await.unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        at_last(stream.read_to_string(&mut response)).await.unwrap();
        response
    }

    async fn holdings(&self, owner: &Wallet) -> Vec<String> {
        let (_, value) = self.run(&format!("holdings {}", owner.address())).await;
        let line = |it: &Value| format!("{} {} {} {}", it["amount"], it["kind"], it["asset"], it["seats"]);
        value["holdings"].as_array().unwrap().iter().map(|it| line(it).replace('"', "")).collect()
    }
}

async fn land(running: &Running, signer: &Wallet, steps: Vec<Step>) {
    running.land(signer.sign(Bundle { steps, ..payment(signer, 1) })).await;
}

#[tokio::test]
async fn a_presale_sells_only_what_the_organizer_signs_and_honours_a_voucher_once() {
    let running = Running::start(1).await;
    let [buyer, friend, seller] = [alice(), bob(), merchant()].map(|wallet| wallet.address());
    let by_seller = |action| Step { asset: EVENT, ..Step::new(TICKETS, action, seller) };
    let sale = |to, seat| Step { to, amount: 1, seat, ..by_seller(action::SELL_TICKET) };
    let with_voucher = |seat| {
        let voucher = Step::reference(MONEY, seller, &"EARLY-7".parse().unwrap());
        let sale = Step { price: 70, payment: 2, ..sale(buyer, seat) };
        let steps = vec![voucher, Step::transfer(MONEY, buyer, seller, 70), sale];
        let bundle = Bundle { steps, ..payment(&alice(), 1) };
        let signatures = [merchant(), alice()].map(|it| it.sign_digest(&eip712::bundle_digest(&bundle)));
        SignedBundle::new(bundle, signatures.into_iter().collect())
    };
    land(&running, &merchant(), vec![by_seller(action::CLOSE_SALE), sale(friend, 1)]).await;

    running.land(with_voucher(2)).await;
    for (signed, reason) in
        [(with_voucher(3), Reason::ReferenceUsed), (alice().sign(purchase(&alice(), 3)), Reason::SaleClosed)]
    {
        let status = at_last(running.client.send_and_wait(signed)).await.unwrap().status;
        assert!(matches!(status, Status::Failed(failure) if failure.reason == reason), "{status:?}");
    }

    let indexer = Indexer::start(&running).await;
    indexer.catch_up(&running).await;
    assert!(indexer.holdings(&bob()).await.contains(&"1 tickets final [1]".into()));
    assert!(indexer.holdings(&alice()).await.contains(&"1 tickets final [2]".into()));
    let (_, sales) = indexer.run("sales ticketing-0 final").await;
    let takings = json!([{ "money": MONEY, "sold": 1, "paid": 70, "refunded": 0, "paidBack": 0 }]);
    assert_eq!(sales["takings"], takings);
    assert_eq!(sales["bundles"]["entries"].as_array().unwrap().len(), 2, "the free seat is listed too");
}

#[tokio::test]
async fn an_indexer_that_is_killed_midway_knows_what_was_bought_given_and_refunded() {
    let running = Running::start(1).await;
    let [buyer, friend, seller] = [alice(), bob(), merchant()].map(|wallet| wallet.address());
    let mut indexer = Indexer::start(&running).await;
    for seat in [1, 2] {
        running.land(alice().sign(purchase(&alice(), seat))).await;
    }
    indexer.catch_up(&running).await;
    running.land(alice().sign(purchase(&alice(), 4))).await;
    indexer.process.kill().await.unwrap();

    let ticket = |action, from, to, seat| Step {
        to,
        asset: EVENT,
        amount: 1,
        seat,
        ..Step::new(TICKETS, action, from)
    };
    land(&running, &alice(), vec![ticket(action::GIVE_TICKET, buyer, friend, 2)]).await;
    let refund = Step { payment: 1, ..ticket(action::REFUND_TICKET, seller, buyer, 1) };
    land(&running, &merchant(), vec![Step::transfer(MONEY, seller, buyer, PRICE), refund]).await;
    let asset = Name::new("merchant-0");
    let item =
        Step { to: seller, asset, amount: 2, payment: 1, ..Step::new(MARKET, action::BUY_ITEM, buyer) };
    land(&running, &alice(), vec![Step::transfer(MONEY, buyer, seller, 40), item]).await;
    let indexer = Indexer::start(&running).await;
    indexer.catch_up(&running).await;

    let (collectibles, passes) = ("1000000 items collectible []", "1000000 tickets season-pass []");
    let bought = [collectibles, "2 items merchant-0 []", "720 money  []", "1 tickets final [4]", passes];
    assert_eq!(indexer.holdings(&alice()).await, bought);
    assert_eq!(
        indexer.holdings(&bob()).await,
        [collectibles, "1000 money  []", "1 tickets final [2]", passes]
    );
    let listed = format!("{} listed merchant-0 []", Genesis::PLENTY - 2);
    assert_eq!(indexer.holdings(&merchant()).await, [&listed, "280 money  []"]);

    let last_actions = |page: &Value| -> Value {
        let entries = page["entries"].as_array().unwrap().iter();
        entries.map(|entry| entry["steps"].as_array().unwrap().last().unwrap()["action"].clone()).collect()
    };
    let (_, newer) = indexer.run(&format!("history {buyer} --limit 3")).await;
    let (_, older) = indexer.run(&format!("history {buyer} --limit 3 --before {}", newer["next"])).await;
    assert_eq!(last_actions(&newer), json!(["buy-item", "refund-ticket", "give-ticket"]));
    assert_eq!(
        (last_actions(&older), &older["next"]),
        (json!(["buy-ticket", "buy-ticket", "buy-ticket"]), &Value::Null)
    );

    let (_, sales) = indexer.run("sales ticketing-0 final").await;
    let takings = json!([{ "money": MONEY, "sold": 3, "paid": 360, "refunded": 1, "paidBack": 120 }]);
    assert_eq!((&sales["seatsLeft"], &sales["takings"]), (&json!(3), &takings));
    assert_eq!(
        last_actions(&sales["bundles"]),
        json!(["refund-ticket", "buy-ticket", "buy-ticket", "buy-ticket"])
    );
    assert_eq!(indexer.run("alarms").await.0, 0);
    for mistake in ["sales ticketing-0 semi-final", "sales payments-0 final", "alarms --limit 0"] {
        assert_eq!(indexer.run(mistake).await.0, 2, "{mistake}");
    }
}

#[tokio::test]
async fn a_command_that_is_repeated_with_its_reference_pays_once_and_the_order_is_found() {
    let running = Running::start(1).await;
    let (indexer, buyer, seller) = (Indexer::start(&running).await, alice().address(), merchant().address());
    let send = async || {
        let mut command = Command::new(BINARY);
        command.args([
            "send",
            "--json",
            "--reference",
            "A-17",
            "--key",
            &sb_protocol::Hash(alice().secret()).to_string(),
        ]);
        command.args(["--gateway", &running.local.gateway_urls().join(",")]);
        command.arg(format!("{MONEY} transfer to={seller} amount={PRICE}"));
        let output =
            command.arg(format!("{TICKETS} buy-ticket asset={EVENT} amount=1 seat=1 payment=1")).output();
        let output = output.await.unwrap();
        (output.status.code().unwrap(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    let ((first_code, first), (second_code, second)) = (send().await, send().await);
    assert_eq!((first_code, second_code), (0, 1));
    assert_eq!((&second["reason"], &second["usedBy"]), (&json!("reference_used"), &first["id"]));
    assert_eq!(json!(running.client.order(buyer, "A-17".parse().unwrap()).await.unwrap()), first["id"]);

    indexer.catch_up(&running).await;
    for question in ["order A-17".into(), format!("order A-17 --account {buyer}")] {
        assert_eq!(indexer.run(&question).await.1["entries"][0]["id"], first["id"]);
    }
    assert_eq!(indexer.run(&format!("order A-17 --account {seller}")).await.0, 1);
}

#[tokio::test]
async fn an_indexer_serves_its_health_and_every_metric_that_the_dashboard_names() {
    let running = Running::start(1).await;
    let indexer = Indexer::start(&running).await;
    indexer.catch_up(&running).await;
    let health = indexer.get("/healthz").await;
    assert!(health.starts_with("HTTP/1.1 200") && health.contains("good"), "{health}");

    let page = indexer.get("/metrics").await;
    let dashboard = include_str!("../../../../../deploy/grafana.json");
    let words = dashboard.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    let named = Vec::from_iter(words.filter(|word| word.starts_with("superbuilder_indexer_")));
    assert!(!named.is_empty() && named.iter().all(|it| page.contains(&format!("\n{it} "))), "{page}");
    assert!(page.contains("\nsuperbuilder_indexer_height{ledger=\"payments-0\"} "), "{page}");
}
