//! A restored node starts on its own restore's data, once, and no copy of a folder takes it back there.

use std::fs;
use std::path::Path;
use std::process::Command;

use sb_node::{HostFolder, Node, NodeConfig};

use super::repeats::go_back;
use super::{assert_refused, copy, lose_everything, start_restored};
use crate::fleet::Fleet;
use crate::operators::{config_of, found};
use crate::{ARCHIVES, PAYMENTS, eventually};

/// Restores the backup `safe` without starting it.
async fn lay_out(fleet: &mut Fleet) {
    fleet.run("backup safe").await.unwrap();
    lose_everything(fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
}

#[tokio::test]
async fn a_replica_that_gets_a_number_of_a_given_up_network_does_not_get_its_data() {
    let volume = tempfile::tempdir().unwrap();
    let mut fleet = found(3, 3, &format!("hosts.data = '{}'", volume.path().display())).await;
    fleet.run("backup safe").await.unwrap();

    for _ in 0..2 {
        go_back(&mut fleet).await;
        let before = Vec::from_iter(fs::read_dir(volume.path()).unwrap().map(|it| it.unwrap().path()));
        fleet.change(&format!("replace-replica {} --on h2", fleet.node_on(2, PAYMENTS))).await;

        let data = NodeConfig::load(&config_of(&fleet, fleet.node_on(2, PAYMENTS))).unwrap().data;
        assert!(data.starts_with(volume.path()) && !before.contains(&data), "{data:?}");
        fleet.pay(true).await;
        fleet.all_is_well().await;
    }
}

#[tokio::test]
async fn a_node_refuses_the_data_of_its_namesake_in_another_restore() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    go_back(&mut fleet).await;
    copy(&fleet.path("machine-0"), &fleet.path("given-up"));
    go_back(&mut fleet).await;
    fleet.stop(0).await;

    for id in [PAYMENTS, ARCHIVES].map(|group| fleet.node_on(0, group)) {
        let data = HostFolder::at(&fleet.path("given-up")).node_folder(id).join("data");
        NodeConfig::edit(&config_of(&fleet, id), |config| config.data = data).unwrap();

        let refusal = Node::open(&config_of(&fleet, id)).err().expect("it takes the data").to_string();
        assert!(refusal.contains("a restore lies between"), "{refusal}");
    }
}

#[tokio::test]
async fn copying_the_restored_folders_again_overwrites_no_data() {
    let mut fleet = Fleet::found(3).await;
    lay_out(&mut fleet).await;
    copy(&fleet.path("restored/hosts"), &fleet.path("as-restored"));
    start_restored(&mut fleet).await;
    let paid = fleet.pay(true).await;
    fleet.stop_all(0..3).await;
    let data = fleet.path_of(fleet.node_on(1, PAYMENTS), "data");
    let live = super::files_in(&data);

    for host in 0..3 {
        let words = ["-a".into(), format!("as-restored/h{host}/."), format!("machine-{host}")];
        assert!(Command::new("cp").args(words).current_dir(fleet.path("")).status().unwrap().success());
    }
    assert!(super::files_in(&data) == live, "the copy has changed live data");
    let emptied = fleet.node_on(0, PAYMENTS);
    fs::remove_dir_all(fleet.path_of(emptied, "data")).unwrap();

    assert!(Node::open(&config_of(&fleet, emptied)).unwrap().is_blank().unwrap(), "it has an old disk");
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    fleet.assert_applied(paid).await;
    let is_data = |path: &Path| path.ends_with("marker");
    assert!(
        !super::files_in(&fleet.path("hosts")).keys().any(|it| is_data(it)),
        "a new machine would get it"
    );
}

#[tokio::test]
async fn a_restore_is_not_called_done_once_its_data_has_left_the_folder() {
    let mut fleet = Fleet::found(3).await;
    lay_out(&mut fleet).await;
    copy(&fleet.path("restored"), &fleet.path("used"));
    start_restored(&mut fleet).await;
    let again = "restore safe --out used --accept-data-loss";
    assert!(fleet.run(again).await.unwrap().contains("done already"));

    eventually("all is well", async || fleet.run("status --operator used/operator").await.ok()).await;

    assert_refused(fleet.run(again).await, "no longer has its data");
}

#[tokio::test]
async fn restored_data_goes_to_the_volume_that_a_config_names() {
    let mut fleet = Fleet::found(3).await;
    let paid = fleet.pay(true).await;
    fleet.pay(true).await;
    lay_out(&mut fleet).await;
    // As a rule this is another file system.
    let volume = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    for host in (0..3).map(|host| HostFolder::at(&fleet.path(&format!("restored/hosts/h{host}")))) {
        for id in host.nodes().unwrap().into_iter().filter(|id| id.group == PAYMENTS) {
            let data = volume.path().join(id.number.to_string());
            NodeConfig::edit(&host.config_file(id), |config| config.data = data).unwrap();
            assert!(!Node::open(&host.config_file(id)).unwrap().is_blank().unwrap());
        }
    }

    start_restored(&mut fleet).await;

    fleet.assert_applied(paid).await;
}
