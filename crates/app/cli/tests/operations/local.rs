//! `superbuilder demo` and `superbuilder up`.

use std::path::Path;
use std::process::Stdio;

use sb_client::{Client, api};
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_node::{NetworkFile, OperatorFolder};
use sb_protocol::{Bundle, Genesis, HistorySettings, Salt, Status, Step, Wallet, action::kind};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::{BINARY, GIVE_UP, PAYMENTS, eventually};

#[tokio::test]
async fn the_demo_buys_one_ticket_and_not_a_second() {
    let output = Command::new(BINARY).arg("demo").output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Starts `up`, and returns once it has printed its keys, with the first of them.
pub(crate) async fn up(directory: &Path) -> (Child, Wallet, NetworkFile) {
    let mut command = Command::new(BINARY);
    command.args(["up", "--ledgers", "payments=1", "--port", "0", "--directory"]).arg(directory);
    let mut up = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.as_mut().unwrap()).lines();
    let mut keys = Vec::new();
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.contains("Ctrl-C")) {
        keys.extend(line.split_once("  key ").map(|(_, key)| const_hex::decode_to_array(key).unwrap()));
    }
    (
        up,
        Wallet::from_secret(keys[0]).unwrap(),
        NetworkFile::load(&directory.join("operator/network.toml")).unwrap(),
    )
}

/// The living processes whose command line names `directory`, but for `up` itself.
fn nodes_in(directory: &Path) -> Vec<String> {
    let pids =
        std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name().into_string().unwrap());
    let config = format!("--config\0{}", directory.display());
    pids.filter(|pid| {
        std::fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.contains(&config))
    })
    .collect()
}

async fn signal(name: &str, pid: &str) {
    assert!(
        Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().await.unwrap().success()
    );
}

#[tokio::test]
async fn up_takes_its_nodes_down_with_it_and_carries_on_next_time() {
    let directory = tempfile::tempdir().unwrap();
    let (mut first, wallet, file) = up(directory.path()).await;
    let payee = Wallet::derive(1, "payee", 0).address();
    let client = Client::new(file.gateway_urls()).with_patience(GIVE_UP);
    let expires_at = (client.call(api::Ping {}).await.unwrap() / 1000) as u32 + 60;
    let steps = vec![Step::transfer(PAYMENTS, wallet.address(), payee, 5)];
    let bundle = wallet.sign(Bundle { network: file.network.name, steps, expires_at, salt: Salt::default() });
    assert!(matches!(client.send_and_wait(bundle).await.unwrap().status, Status::Applied { .. }));

    let nodes = nodes_in(directory.path());
    assert_eq!(nodes.len(), file.nodes.len());
    signal("STOP", &nodes[0]).await;
    first.kill().await.unwrap();
    eventually("the nodes die with their parent", async || {
        nodes_in(directory.path()).is_empty().then_some(())
    })
    .await;

    let (mut second, _, file) = up(directory.path()).await;
    let balance =
        Client::new(file.gateway_urls()).call(api::GetBalance { ledger: PAYMENTS, account: payee }).await;
    assert_eq!(balance.unwrap().value, 5);
    signal("INT", &second.id().unwrap().to_string()).await;
    assert!(second.wait().await.unwrap().success());
    assert_eq!(nodes_in(directory.path()), [""; 0]);
}

#[tokio::test]
async fn up_gives_an_archive_to_a_network_that_has_none() {
    let directory = tempfile::tempdir().unwrap();
    let site = Site::new(directory.path(), BINARY);
    let shape = Shape { ledgers: vec![(kind::PAYMENTS, 1)], archives: Some(0), ..Shape::default() };
    LocalNetwork::create(site.clone(), &shape, &Genesis::default()).unwrap().ready(GIVE_UP).await.unwrap();

    let (_up, _, file) = up(directory.path()).await;

    let admin = OperatorFolder::open(&site.operator()).unwrap().admin().unwrap();
    let kept =
        admin.status(file.archives.nodes().next().unwrap()).await.unwrap().role.archive.unwrap().groups;
    assert!(file.network.groups().all(|group| kept[&group].end.is_some()), "{kept:?}");
}

#[tokio::test]
async fn up_gives_a_history_store_to_a_network_that_has_none() {
    let directory = tempfile::tempdir().unwrap();
    let site = Site::new(directory.path(), BINARY);
    let shape = Shape { ledgers: vec![(kind::PAYMENTS, 1)], history: None, ..Shape::default() };
    LocalNetwork::create(site, &shape, &Genesis::default()).unwrap().ready(GIVE_UP).await.unwrap();

    let (_up, _, file) = up(directory.path()).await;

    assert_eq!(file.history, Some(HistorySettings::local()));
    let store = directory.path().join("host/store/history");
    eventually("the store is in use", async || std::fs::read_dir(&store).unwrap().next()).await.unwrap();
}
