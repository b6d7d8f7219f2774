//! What `superbuilder host` does for the nodes of one machine.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::{fs, io};

use sb_client::{Connection, api};
use sb_node::{HostFolder, NetworkFile};
use serde_json::Value;

use crate::fleet::Fleet;
use crate::load::Load;
use crate::operators::edit;
use crate::{BINARY, PAYMENTS, eventually};

#[tokio::test]
async fn a_restart_takes_up_the_program_that_was_put_in_place() {
    upgrade(|installed| fs::hard_link(BINARY, installed)).await;
}

#[tokio::test]
async fn a_restart_takes_up_the_program_that_has_replaced_a_symbolic_link() {
    upgrade(|installed| symlink(BINARY, installed)).await;
}

/// Starts the hosts by a path that `install` makes, puts another program there, and restarts a group.
async fn upgrade(install: fn(&Path) -> io::Result<()>) {
    let (mut fleet, folder) =
        (Fleet::init(3).await, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let [installed, new, started] = ["installed", "new", "started"].map(|name| folder.path().join(name));
    install(&installed).unwrap();
    fleet.binary.clone_from(&installed);
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.binary = BINARY.into();
    fleet.all_is_well().await;

    fs::write(&new, format!("#!/bin/sh\necho $1 >> '{}'\nexec '{BINARY}' \"$@\"\n", started.display()))
        .unwrap();
    fs::set_permissions(&new, fs::Permissions::from_mode(0o755)).unwrap();
    fs::rename(new, installed).unwrap();
    fleet.run_admin("restart payments-0").await.unwrap();
    assert_eq!(fs::read_to_string(started).unwrap(), "node\n".repeat(3));
}

#[tokio::test]
async fn a_host_that_is_replaced_while_it_runs_stops_its_revoked_nodes() {
    let mut fleet = Fleet::found(3).await;
    let (load, old_admin, old_nodes) = (Load::start(fleet.client()).await, fleet.admin(), fleet.nodes_on(0));
    fleet.change("replace-host h0").await;
    let all_gone =
        async || old_admin.statuses(old_nodes.clone()).await.values().all(Result::is_err).then_some(());
    eventually("the revoked nodes have stopped", all_gone).await;
    fleet.all_is_well().await;
    load.check().await;

    let statuses: Value = serde_json::from_str(&fleet.run("status --json").await.unwrap()).unwrap();
    assert_eq!(statuses["payments-0/3"]["revision"], fleet.file().network.revision);
}

#[tokio::test]
async fn a_log_that_is_truncated_goes_on_from_its_start() {
    let fleet = Fleet::found(3).await;
    let node = fleet.leader(PAYMENTS).await.id;
    let log = HostFolder::at(&fleet.path(&format!("machine-{}", fleet.host_of(node)))).log_file(node);
    fs::write(&log, "").unwrap();
    let other = fleet.file().group(PAYMENTS).into_iter().find(|&id| id != node).unwrap();
    fleet.run_admin(&format!("lead {other}")).await.unwrap();
    let text = fs::read_to_string(log).unwrap();
    assert!(!text.is_empty() && !text.contains('\0'), "{text:?}");
}

/// One host is down meanwhile, and first learns of the change from the groups' logs.
#[tokio::test]
async fn a_change_keeps_the_ports_that_were_edited_in_the_hosts_files() {
    let mut fleet = Fleet::init(3).await;
    let mut edited = fleet.file();
    edited.nodes.values_mut().for_each(|endpoint| endpoint.peer_port += 500);
    (0..3).for_each(|host| edited.save(&fleet.path(&format!("hosts/h{host}/network.toml"))).unwrap());
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet.stop(2).await;

    edit(&fleet, |file| file.network.retention_s = Some(86_400));
    fleet.run_admin("finish").await.unwrap();

    for folder in ["hosts/h0", "machine-0"] {
        let file = NetworkFile::load(&fleet.path(folder).join("network.toml")).unwrap();
        assert_eq!((file.network.retention_s, &file.nodes), (Some(86_400), &edited.nodes), "{folder}");
    }
    fleet.start(2, "");
    fleet.all_is_well().await;
    fleet.run_admin("restart").await.unwrap();
}

/// `localhost` is a name, so its nodes listen on all interfaces, which must include those of IPv6.
#[tokio::test]
async fn a_host_with_a_name_or_an_ipv6_address_serves_at_the_url_that_init_prints() {
    for address in ["::1", "localhost"] {
        let (mut fleet, base_port) = (Fleet::describe(0, ""), rand::random_range(20_000..30_000));
        let issuer = fleet.run("key new issuer.key").await.unwrap();
        let description = format!(
            "issuer = '{}'\nnetwork = {{ ledgers = {{ payments = 1 }}, replicas = 1 }}\n\
             hosts = {{ base_port = {base_port}, expose = ['rpc'] }}\n[[host]]\nname = 'h0'\naddress = '{address}'",
            issuer.trim()
        );
        fs::write(fleet.path("hosts.toml"), description).unwrap();
        let said = fleet.run("init hosts.toml --out .").await.unwrap();
        fleet.start(0, "--found");
        fleet.all_is_well().await;
        let url = fleet.file().gateway_urls().remove(0);
        assert!(said.contains(&url), "{said}");
        for url in [url.clone(), url.replace("localhost", "[::1]"), url.replace("localhost", "127.0.0.1")] {
            Connection::open(&url).await.unwrap().call(&api::Ping {}).await.unwrap();
        }
    }
}

#[tokio::test]
async fn status_names_a_node_that_runs_and_stays_out_of_its_peers_reach() {
    let mut fleet = Fleet::found(3).await;
    let lost = fleet.file().group(PAYMENTS).into_iter().find(|id| !fleet.nodes_on(0).contains(id)).unwrap();
    fleet.stop(0).await;
    let path = HostFolder::at(&fleet.path("machine-0")).network_file();
    let port = fleet.file().nodes[&lost].peer_port;
    let text = fs::read_to_string(&path).unwrap();
    let (before, own) = text.split_at(text.find(&format!("\"{lost}\"")).unwrap());
    fs::write(path, format!("{before}{}", own.replacen(&format!("peer_port = {port}"), "peer_port = 1", 1)))
        .unwrap();
    fleet.boot(0, "");
    let named = async || {
        let said = fleet.run("status").await.err()?;
        said.lines()
            .any(|it| it.contains(&format!("cannot reach {lost}")) && it.contains(":1: Connection refused"))
            .then_some(())
    };
    eventually("status names the peer and the cause", named).await;
}
