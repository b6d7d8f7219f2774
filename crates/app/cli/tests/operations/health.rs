//! Health is true by whichever way it is asked, also when nothing has failed with an error.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use sb_client::api::GetHealth;
use sb_node::admin::Health;
use sb_node::rpc::PublicTls;
use sb_node::{HostFolder, NodeConfig, Switches};
use sb_protocol::{Name, NodeId, Status};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls;

use crate::fleet::{ARCHIVE_HOSTS, Fleet};
use crate::load::transaction;
use crate::operators::found_with_archives_apart;
use crate::{BUILDER, PAYMENTS, eventually};

const GATEWAY: NodeId = NodeId::gateway(0);

async fn lab() -> Fleet {
    let mut fleet = Fleet::init_with(4, "hosts.lab = true").await;
    (0..4).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet
}

async fn slow_disk(fleet: &Fleet, id: NodeId, slow_disk_ms: u64) {
    fleet.admin().switch(id, Switches { slow_disk_ms, ..Switches::default() }).await.unwrap();
}

async fn hang_disk(fleet: &Fleet, id: NodeId) {
    slow_disk(fleet, id, 3_600_000).await;
}

async fn followers(fleet: &Fleet, group: Name) -> Vec<NodeId> {
    let leader = fleet.leader(group).await.id;
    fleet.file().group(group).into_iter().filter(|&id| id != leader).collect()
}

/// Waits until `superbuilder status` fails, with a line that begins with `start` and has `words` in it.
async fn status_says(fleet: &Fleet, start: String, words: &str) {
    let has_it = |text: &String| text.lines().any(|line| line.starts_with(&start) && line.contains(words));
    eventually(&format!("{start}: {words}"), async || fleet.run("status").await.err().filter(has_it)).await;
}

async fn get(fleet: &Fleet, id: NodeId, path: &str) -> String {
    let endpoint = &fleet.file().nodes[&id];
    let mut socket = TcpStream::connect((endpoint.address.as_str(), endpoint.monitor_port)).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_gateway_that_cannot_keep_the_unarchived_log_is_not_ready() {
    let mut fleet = found_with_archives_apart(3, "hosts.lab = true").await;
    fleet.stop_all(ARCHIVE_HOSTS).await;

    hang_disk(&fleet, GATEWAY).await;

    fleet.pay(false).await;
    status_says(&fleet, GATEWAY.to_string(), "it takes no singles of").await;
    let is_unready = async || get(&fleet, GATEWAY, "/readyz").await.starts_with("HTTP/1.1 503").then_some(());
    eventually("it is not ready", is_unready).await;
    fleet.pay(false).await;
}

#[tokio::test]
async fn a_leader_whose_disk_hangs_is_down_and_no_change_counts_on_it() {
    let fleet = lab().await;
    let (hung, sound) = (fleet.leader(PAYMENTS).await.id, followers(&fleet, PAYMENTS).await[0]);

    hang_disk(&fleet, hung).await;

    status_says(&fleet, format!("{hung} is down"), "its disk has saved nothing").await;
    status_says(&fleet, PAYMENTS.to_string(), &format!("the disk of replica {} hangs", hung.number)).await;
    assert!(get(&fleet, hung, "/healthz").await.starts_with("HTTP/1.1 503"));
    assert!(get(&fleet, hung, "/readyz").await.starts_with("HTTP/1.1 503"));
    assert_eq!(fleet.leader(PAYMENTS).await.role.gauges["good_voters"], 2.0);
    fleet.run_admin(&format!("replace-replica {sound}")).await.unwrap_err();
    assert_eq!(fleet.file().network.revision, 1);
    let run = fleet.admin().status(sound).await.unwrap().run;
    fleet.run(&format!("admin restart {PAYMENTS} --patience-s 1")).await.unwrap_err();
    assert_eq!(fleet.admin().status(sound).await.unwrap().run, run);
    let single = transaction(fleet.file().network.name, PAYMENTS, false);
    assert!(matches!(fleet.client().send_and_wait(single).await.unwrap().status, Status::Applied { .. }));
}

#[tokio::test]
async fn idle_nodes_notice_that_their_disks_have_stalled_and_that_they_have_recovered() {
    let fleet = lab().await;
    let (mut stalled, client) = (followers(&fleet, BUILDER).await, fleet.client());
    stalled.push(fleet.file().group(crate::ARCHIVES)[0]);

    for &id in stalled.iter().chain([&GATEWAY]) {
        slow_disk(&fleet, id, 8_000).await;
    }

    for id in &stalled {
        status_says(&fleet, format!("{id} is down"), "its disk has saved nothing").await;
    }
    status_says(&fleet, format!("{GATEWAY} is degraded"), "its disk has saved nothing").await;
    eventually("the API says that the builder group cannot serve", async || {
        let mut groups = client.call(GetHealth {}).await.unwrap().groups.into_iter();
        groups.find(|it| it.name == BUILDER && it.leader.is_none())?.pulse.filter(|it| it.healthy.len() == 1)
    })
    .await;

    for &id in stalled.iter().chain([&GATEWAY]) {
        slow_disk(&fleet, id, 0).await;
    }
    fleet.all_is_well().await;
}

#[tokio::test]
async fn the_status_and_the_metrics_show_the_version() {
    let (fleet, version) = (Fleet::found(3).await, env!("CARGO_PKG_VERSION"));
    let (Ok(status) | Err(status)) = fleet.run("status").await;
    assert!(status.contains(&format!("{version} on {0} of {0} nodes", fleet.file().nodes.len())), "{status}");
    assert!(get(&fleet, GATEWAY, "/metrics").await.contains(&format!(",version=\"{version}\"}} 1")));
}

/// Writes a certificate for 90 days, of which `days_gone` have passed, and its key.
fn issue(files: &PublicTls, days_gone: u32) -> rcgen::Certificate {
    let (day, key) = (Duration::from_hours(24), rcgen::KeyPair::generate().unwrap());
    let mut params = rcgen::CertificateParams::new(["gateway.test".into()]).unwrap();
    params.not_before = (SystemTime::now() - days_gone * day).into();
    params.not_after = params.not_before + 90 * day;
    let certificate = params.self_signed(&key).unwrap();
    fs::write(&files.certificate, certificate.pem()).unwrap();
    fs::write(&files.key, key.serialize_pem()).unwrap();
    fs::set_permissions(&files.key, fs::Permissions::from_mode(0o600)).unwrap();
    certificate
}

/// Whether a client that trusts only `certificate` can connect to the gateway.
async fn is_served(fleet: &Fleet, certificate: &rcgen::Certificate) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    #[allow(deprecated, reason = "there is one provider to choose from")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let endpoint = &fleet.file().nodes[&GATEWAY];
    let socket = TcpStream::connect((endpoint.address.as_str(), endpoint.rpc_port.unwrap())).await.unwrap();
    tokio_rustls::TlsConnector::from(Arc::new(config))
        .connect("gateway.test".try_into().unwrap(), socket)
        .await
        .is_ok()
}

#[tokio::test]
async fn an_expired_public_certificate_shows_and_a_reload_renews_it_or_says_why_not() {
    let mut fleet = Fleet::init(3).await;
    let files = PublicTls { certificate: fleet.path("chain.pem"), key: fleet.path("key.pem") };
    let config = |folder: &str| {
        HostFolder::at(&fleet.path(&format!("{folder}{}", fleet.host_of(GATEWAY)))).config_file(GATEWAY)
    };
    let (laid_out, running) = (config("hosts/h"), config("machine-"));
    issue(&files, 91);
    NodeConfig::edit(&laid_out, |config| config.rpc.tls = Some(files.clone())).unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    let reload = || fleet.run_admin("reload gateway");

    status_says(&fleet, format!("{GATEWAY} is down"), "its public certificate expired").await;
    fleet.leader(PAYMENTS).await;
    assert!(reload().await.unwrap_err().contains("was not renewed"));

    let ageing = issue(&files, 80);
    reload().await.unwrap();
    assert!(is_served(&fleet, &ageing).await);
    status_says(&fleet, format!("{GATEWAY} is degraded"), "its public certificate expires").await;

    let fresh = issue(&files, 1);
    reload().await.unwrap();
    fleet.all_is_well().await;

    fs::write(&files.certificate, ageing.pem()).unwrap();
    assert!(reload().await.unwrap_err().contains("was not renewed"), "the key is another certificate's");
    NodeConfig::edit(&running, |config| config.rpc.tls = None).unwrap();
    assert!(reload().await.unwrap_err().contains("takes a restart"));
    assert!(is_served(&fleet, &fresh).await);
    assert_eq!(fleet.admin().status(GATEWAY).await.unwrap().role.health, Health::Good);
}
