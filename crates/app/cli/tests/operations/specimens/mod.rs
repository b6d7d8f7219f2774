//! What a release stored opens whole. `scripts/make_specimens.py` made the specimens with that release's binary.

mod format_8;
mod later_formats;

use std::{fs, process::Command};

use jsonrpsee::core::{client::ClientT, traits::ToRpcParams};
use jsonrpsee::ws_client::WsClientBuilder;
use sb_client::{api, websocket_url};
use sb_protocol::{Address, BundleId, Name, Status};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use crate::{PAYMENTS, TICKETING, eventually, fleet::Fleet};

const HOSTS: u8 = 3;
const EVM: Name = Name::new("payments-evm");

/// What the release told its clients.
#[derive(Deserialize)]
struct Told {
    subnet: String,
    buyer: Address,
    shop: Address,
    acknowledged: Vec<BundleId>,
    /// Final statuses, receipts, blocks and logs.
    answers: Vec<Answer>,
    /// The bundles whose payments an override has lost, and that have failed since.
    #[serde(default)]
    owed: Vec<BundleId>,
    /// For each backup, how many of the answers came before its cut.
    #[serde(default)]
    backed_up: Vec<usize>,
    /// What its indexer said once the network had stopped.
    #[serde(default)]
    indexed: Vec<Answer>,
}

#[derive(Deserialize)]
struct Answer {
    method: String,
    params: Value,
    result: Value,
}

impl ToRpcParams for &Answer {
    fn to_rpc_params(self) -> serde_json::Result<Option<Box<RawValue>>> {
        serde_json::value::to_raw_value(&self.params).map(Some)
    }
}

/// Asks the server at `url` again, and compares the `part` of each result that was saved.
async fn assert_answers(url: &str, answers: Vec<&Answer>, part: fn(&Value) -> &Value) {
    if answers.is_empty() {
        return;
    }
    let socket = eventually(url, async || WsClientBuilder::new().build(websocket_url(url)).await.ok()).await;
    for answer @ Answer { method, params, result } in answers {
        let ask = async || socket.request::<Value, _>(method, answer).await.ok();
        assert_eq!(part(&eventually(&format!("{method} {params}"), ask).await), result, "{method} {params}");
    }
}

impl Told {
    /// Unpacks a specimen into the fleet's folder.
    fn unpack(fleet: &Fleet, format: u16, specimen: &str) -> Self {
        let path = format!("crates/app/cli/tests/specimens/format-{format}/{specimen}.tar.xz");
        let mut tar = Command::new("tar");
        tar.args(["xf", &path, "-C"]).arg(fleet.path("")).current_dir(env!("CARGO_MANIFEST_DIR"));
        assert!(tar.status().unwrap().success());
        serde_json::from_slice(&fs::read(fleet.path("told.json")).unwrap()).unwrap()
    }

    async fn answers_stand(&self, fleet: &Fleet) {
        let gateway = fleet.file().gateway_urls().remove(0);
        let (own, ethereum) = self.answers.iter().partition(|it| it.method.starts_with("sb_"));
        for (url, answers) in [(gateway.clone(), own), (format!("{gateway}/eth/{EVM}"), ethereum)] {
            assert_answers(&url, answers, |result| result).await;
        }
    }

    async fn still_stands(&self, fleet: &Fleet) {
        self.answers_stand(fleet).await;
        let (client, mut sold) = (fleet.client(), 0);
        for &id in &self.acknowledged {
            let status = client.wait(id).await.unwrap().status;
            assert!(status.is_final(), "{id} was acknowledged, and is {status:?}");
            sold += u64::from(id.single_on().is_none() && matches!(status, Status::Applied { .. }));
        }
        assert_eq!(self.paid_and_tickets(fleet).await, (sold, sold));
    }

    /// What the shop has taken in every money, and the tickets that the buyer has.
    async fn paid_and_tickets(&self, fleet: &Fleet) -> (u64, u64) {
        let (client, mut paid) = (fleet.client(), 0);
        for ledger in fleet.file().network.groups().filter(|it| [PAYMENTS, EVM].contains(it)) {
            paid += client.call(api::GetBalance { ledger, account: self.shop }).await.unwrap().value;
        }
        let tickets = api::GetTickets { ledger: TICKETING, event: Name::new("gig"), account: self.buyer };
        (paid, client.call(tickets).await.unwrap().value)
    }

    async fn sell_one_more(&mut self, fleet: &Fleet, money: Name) {
        let payment = format!("{money} transfer to={} amount=1", self.shop);
        self.acknowledged
            .push(send(fleet, &[&payment, "ticketing-0 buy-ticket asset=gig amount=1 payment=1"]).await);
    }
}

/// Does what an operator does with a stopped network of a format that is only read. No host runs before that.
async fn switch_while_stopped(fleet: &Fleet, options: &str) {
    fleet.run("host machine-0 --no-start").await.unwrap();
    for command in ["host machine-0", "admin finish"] {
        let refusal = fleet.run(command).await.unwrap_err();
        assert!(refusal.contains("Stop every host, run `superbuilder admin switch-format`"), "{refusal}");
    }
    fleet.run_admin(&format!("switch-format{options}")).await.unwrap();
    ship_network_files(fleet);
}

fn ship_network_files(fleet: &Fleet) {
    for host in 0..HOSTS {
        let [from, to] = ["hosts/h", "machine-"].map(|it| fleet.path(&format!("{it}{host}/network.toml")));
        fs::copy(from, to).unwrap();
    }
}

/// Sends `steps` as the buyer, who is also the issuer.
async fn send(fleet: &Fleet, steps: &[&str]) -> BundleId {
    let mut send = tokio::process::Command::new(&fleet.binary);
    send.args(["send", "--json", "--key", "buyer.key", "--gateway", &fleet.file().gateway_urls().join(",")]);
    let output = send.args(steps).current_dir(fleet.path("")).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    BundleId::deserialize(&report["id"]).unwrap()
}
