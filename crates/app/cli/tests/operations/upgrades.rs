//! What a release stored opens whole. `scripts/make_specimens.py` made the specimens with that release's binary.

use std::{fs, process::Command};

use jsonrpsee::{core::client::ClientT, ws_client::WsClientBuilder};
use sb_client::api;
use sb_protocol::{Address, BundleId, Name, PartStatus, Status, Wallet};
use serde::Deserialize;
use serde_json::Value;

use crate::{BUILDER, PAYMENTS, TICKETING, eventually, fleet::Fleet};

const HOSTS: u8 = 3;

/// What the release told its clients.
#[derive(Deserialize)]
struct Told {
    subnet: String,
    buyer: Address,
    shop: Address,
    acknowledged: Vec<BundleId>,
    /// Final statuses, receipts and blocks.
    answers: Vec<Answer>,
    /// The bundles whose payments an override has lost, and that have failed since.
    #[serde(default)]
    owed: Vec<BundleId>,
}

#[derive(Deserialize)]
struct Answer {
    method: String,
    params: Vec<Value>,
    result: Value,
}

/// Unpacks a specimen of format 8 onto the addresses of a new fleet.
fn unpack(specimen: &str) -> (Fleet, Told) {
    let fleet = Fleet::describe(HOSTS, "");
    let run =
        |command: &mut Command| assert!(command.current_dir(fleet.path("")).status().unwrap().success());
    let path =
        format!("{}/crates/app/cli/tests/specimens/format-8/{specimen}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    run(Command::new("tar").args(["xf", &path]));
    let told: Told = serde_json::from_slice(&fs::read(fleet.path("told.json")).unwrap()).unwrap();
    for host in 0..HOSTS {
        let moved = format!("s/\"{}.{}\"/\"{}\"/", told.subnet, host + 1, fleet.address(host));
        run(Command::new("find").args([".", "-name", "*.toml", "-exec", "sed", "-i", &moved, "{}", "+"]));
    }
    (fleet, told)
}

impl Told {
    async fn answers_stand(&self, fleet: &Fleet) {
        let url = fleet.file().gateway_urls()[0].replace("http", "ws");
        let socket = WsClientBuilder::new().build(url).await.unwrap();
        for Answer { method, params, result } in &self.answers {
            let ask = async || socket.request::<Value, _>(method, params.clone()).await.ok();
            assert_eq!(&eventually(method, ask).await, result, "{method} {params:?}");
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
        let paid = api::GetBalance { ledger: PAYMENTS, account: self.shop };
        let tickets = api::GetTickets { ledger: TICKETING, event: Name::new("gig"), account: self.buyer };
        let (paid, tickets) = (client.call(paid).await.unwrap(), client.call(tickets).await.unwrap());
        assert_eq!((paid.value, tickets.value), (sold, sold));
    }

    async fn sell_one_more(&mut self, fleet: &Fleet) {
        let payment = format!("payments-0 transfer to={} amount=1", self.shop);
        self.acknowledged
            .push(send(fleet, &[&payment, "ticketing-0 buy-ticket asset=gig amount=1 payment=1"]).await);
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

/// Upgrades the specimen as `CHANGELOG.md` says. Then each group loses every disk, to show that the archives have it all.
async fn opens_whole_and_gets_archives(specimen: &str) {
    let (mut fleet, mut told) = unpack(specimen);
    (0..HOSTS).for_each(|host| fleet.boot(host, ""));
    for group in [PAYMENTS, TICKETING, BUILDER] {
        fleet.leader(group).await;
    }
    told.still_stands(&fleet).await;
    assert!(fleet.run("status").await.unwrap_err().contains("add-archives"));

    fleet.change("add-archives").await;
    fleet.all_is_well().await;
    told.sell_one_more(&fleet).await;

    fleet.stop_all(0..HOSTS).await;
    for host in 0..HOSTS {
        for id in fleet.nodes_on(host).into_iter().filter(|&id| fleet.file().is_replica(id)) {
            let data = format!("machine-{host}/nodes/{}.{}/data", id.group, id.number);
            fs::remove_dir_all(fleet.path(&data)).unwrap();
        }
        fleet.boot(host, "");
    }
    let all_answer = async || (fleet.statuses().await.len() == fleet.file().nodes.len()).then_some(());
    eventually("every node answers", all_answer).await;
    for ledger in [PAYMENTS, TICKETING] {
        fleet.override_in_doubt(fleet.file().group(ledger)[0]).await;
    }
    fleet.run_admin(&format!("override {}", fleet.file().group(BUILDER)[0])).await.unwrap();
    told.sell_one_more(&fleet).await;
    told.still_stands(&fleet).await;
}

#[tokio::test]
async fn format_8_that_was_stopped_cleanly_opens_whole() {
    opens_whole_and_gets_archives("stopped").await;
}

#[tokio::test]
async fn format_8_that_was_killed_with_a_link_open_opens_whole() {
    opens_whole_and_gets_archives("killed").await;
}

#[tokio::test]
async fn format_8_that_was_once_overridden_opens_whole() {
    opens_whole_and_gets_archives("overridden").await;
}

/// Another owed part has landed after a replica's last checkpoint, so the blocks stand only if that is replayed.
#[tokio::test]
async fn format_8_that_owes_a_lost_part_opens_whole_and_shows_it_until_it_lands() {
    let (mut fleet, told) = unpack("owing");
    (0..HOSTS).for_each(|host| fleet.boot(host, ""));
    fleet.leader(PAYMENTS).await;
    told.answers_stand(&fleet).await;
    let (id, client) = (told.owed[0], fleet.client());
    let part = || client.call(api::GetPart { ledger: PAYMENTS, id });
    let alarm = fleet.run("status").await.unwrap_err();
    assert!(alarm.contains(&format!(
        "1 of the parts that an override lost cannot land yet, and the first is of {id}"
    )));
    assert!(part().await.unwrap_err().to_string().contains("doubt"));

    let secret = const_hex::decode_to_array(fs::read_to_string(fleet.path("guest.key")).unwrap().trim());
    let guest = Wallet::from_secret(secret.unwrap()).unwrap().address();
    send(&fleet, &[&format!("payments-0 issue to={guest} amount=1")]).await;
    assert!(matches!(part().await.unwrap(), PartStatus::Included { .. }));
    let receipt = client.call(api::GetReceipt { id }).await.unwrap();
    assert_eq!(receipt.verify(&fleet.file().network), Ok(id));
    fleet.change("add-archives").await;
    fleet.all_is_well().await;
}

#[tokio::test]
async fn no_group_leaves_format_8_while_another_needs_the_previous_release() {
    let (fleet, _) = unpack("unfinished");
    let checksums = || {
        let mut find = Command::new("find");
        find.args([".", "-path", "*/data/*", "-type", "f", "-exec", "cksum", "{}", "+"]);
        String::from_utf8(find.current_dir(fleet.path("")).output().unwrap().stdout).unwrap()
    };
    let before = checksums();
    assert!(before.contains("marker"));
    for command in ["host machine-0", "host machine-1 --no-start"] {
        let refusal = fleet.run(command).await.unwrap_err();
        assert!(refusal.contains("has not heard from ticketing-0"), "{refusal}");
    }
    assert_eq!(checksums(), before);
}
