//! A group that may have lost acknowledged data stops, and tells its operator what to do.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use sb_node::admin::Standing;
use sb_protocol::{NodeId, Status};

use crate::fleet::Fleet;
use crate::load::{Load, transaction};
use crate::{ARCHIVES, BUILDER, PAYMENTS, eventually};

const STOPPED: &str = "is down: its group has stopped, because acknowledged data may be gone";
/// The first file of a ledger's headers.
const HEADERS: &str = "store-012-00000000";

fn replica(number: u16) -> NodeId {
    NodeId { group: PAYMENTS, number }
}

fn data(fleet: &Fleet, number: u16) -> PathBuf {
    fleet.path(&format!("machine-{}/nodes/{PAYMENTS}.{number}/data", fleet.host_of(replica(number))))
}

/// Copies the data directory of a replica that is stopped.
fn back_up(fleet: &Fleet, number: u16) -> PathBuf {
    let backup = fleet.path(&format!("backup-{}", rand::random::<u64>()));
    assert!(Command::new("cp").arg("-a").arg(data(fleet, number)).arg(&backup).status().unwrap().success());
    backup
}

/// Gives a replica that is stopped the `disk`, or an empty one, and returns the one that it had.
fn swap_disk(fleet: &Fleet, number: u16, disk: Option<PathBuf>) -> PathBuf {
    let (path, had) = (data(fleet, number), back_up(fleet, number));
    fs::remove_dir_all(&path).unwrap();
    disk.into_iter().for_each(|disk| fs::rename(disk, &path).unwrap());
    had
}

async fn stop(fleet: &mut Fleet, numbers: impl IntoIterator<Item = u16>) {
    for number in numbers {
        fleet.stop(fleet.host_of(replica(number))).await;
    }
}

fn start(fleet: &mut Fleet, numbers: impl IntoIterator<Item = u16>) {
    numbers.into_iter().for_each(|number| fleet.start(fleet.host_of(replica(number)), ""));
}

/// Waits until `superbuilder status` fails, with `words` in the line of each of the first three replicas.
async fn status_says(fleet: &Fleet, words: &str) -> String {
    let said = eventually(words, async || {
        let said = fleet.run("status").await.err()?;
        let says = |id: String| said.lines().any(|line| line.starts_with(&id) && line.contains(words));
        (0..3).all(|number| says(replica(number).to_string())).then_some(said)
    })
    .await;
    println!("{said}");
    for status in fleet.statuses().await.into_iter().filter(|status| status.id.group == PAYMENTS) {
        assert!(!status.role.ready && !status.role.leading);
    }
    said
}

/// Replicas 0 and 1 commit without 2, and come back empty. Returns the traffic, and the disk that 0 had.
async fn two_disks_are_lost() -> (Fleet, Load, PathBuf) {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    stop(&mut fleet, [2]).await;
    load.flows().await;
    stop(&mut fleet, 0..2).await;
    let [lost, _] = [0, 1].map(|number| swap_disk(&fleet, number, None));
    start(&mut fleet, 0..3);
    let said = status_says(&fleet, STOPPED).await;
    assert!(said.contains(&format!("{STOPPED}: replicas [0, 1] came back on empty or old disks")));
    let advice =
        async || fleet.run("status").await.err().filter(|it| it.contains("admin override payments-0/2 "));
    eventually("status advises an override", advice).await;
    (fleet, load, lost)
}

#[tokio::test]
async fn two_empty_disks_stop_a_ledger_until_one_of_the_lost_ones_is_back() {
    let (mut fleet, load, lost) = two_disks_are_lost().await;
    let log = fs::read_to_string(data(&fleet, 2).with_file_name("node.log")).unwrap();
    assert!(log.contains("`superbuilder status` says how to recover"));
    stop(&mut fleet, [0]).await;
    swap_disk(&fleet, 0, Some(lost));
    start(&mut fleet, [0]);
    fleet.all_is_well().await;
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn the_override_that_status_names_lets_the_ledger_go_on() {
    let (fleet, load, _) = two_disks_are_lost().await;
    fleet.override_in_doubt(replica(2)).await;
    load.check().await;
    let report = fleet.client().send_and_wait(transaction(fleet.file().network.name, PAYMENTS, true)).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_builder_group_and_a_ledger_are_both_overridden_on_empty_disks() {
    let mut fleet = Fleet::found(3).await;
    let ended = Load::start(fleet.client()).await.check().await;
    stop(&mut fleet, 0..3).await;
    for id in (0..3).map(|number| NodeId { group: BUILDER, number }) {
        fs::remove_dir_all(fleet.path_of(id, "data")).unwrap();
    }
    [0, 1].into_iter().for_each(|number| drop(swap_disk(&fleet, number, None)));
    start(&mut fleet, 0..3);
    status_says(&fleet, STOPPED).await;
    fleet.run_admin("override builder-0/0").await.unwrap();
    fleet.override_past_longer_logs(replica(0)).await;
    fleet.all_is_well().await;
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
    let report = fleet.client().send_and_wait(transaction(fleet.file().network.name, PAYMENTS, true)).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));
}

/// Every process has restarted, so only the builder's log can show that the ledger has gone back.
#[tokio::test]
async fn a_ledger_that_is_restored_from_backups_stops() {
    let mut fleet = Fleet::found(3).await;
    stop(&mut fleet, 0..3).await;
    let backups = [0, 1, 2].map(|number| back_up(&fleet, number));
    start(&mut fleet, 0..3);
    let load = Load::start(fleet.client()).await;
    load.flows().await;
    load.flows().await;
    load.check().await;
    stop(&mut fleet, 0..3).await;
    (0..).zip(backups).for_each(|(number, backup)| drop(swap_disk(&fleet, number, Some(backup))));
    start(&mut fleet, 0..3);
    status_says(&fleet, STOPPED).await;
}

#[tokio::test]
async fn disks_from_before_a_group_grew_wait_for_its_newer_replicas() {
    let mut fleet = Fleet::found(3).await;
    stop(&mut fleet, [0]).await;
    let backup = back_up(&fleet, 0);
    start(&mut fleet, [0]);
    for host in [3, 4] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    fleet.change("grow payments-0 --replicas 5").await;
    let load = Load::start(fleet.client()).await;
    let ended = load.check().await;

    // The three that lose their disks go first. They are a majority, and would commit what the other two never get.
    stop(&mut fleet, 0..5).await;
    [Some(backup), None, None]
        .into_iter()
        .zip(0..)
        .for_each(|(disk, number)| drop(swap_disk(&fleet, number, disk)));
    start(&mut fleet, 0..3);
    status_says(&fleet, "it waits for an answer from replicas [3, 4]").await;
    let replicas = fleet.statuses().await.into_iter().filter_map(|status| status.role.replica);
    assert!(replicas.filter(|it| it.id.group == PAYMENTS).all(|it| it.standing == Standing::Probing));

    start(&mut fleet, 3..5);
    fleet.all_is_well().await;
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
}

#[tokio::test]
async fn the_data_of_an_earlier_network_of_the_same_name_is_refused() {
    let (mut rehearsal, mut fleet) = (Fleet::found(3).await, Fleet::init(3).await);
    stop(&mut rehearsal, [0]).await;
    fleet.ship(fleet.host_of(replica(0)));
    fs::rename(data(&rehearsal, 0), data(&fleet, 0)).unwrap();
    assert_refuses_its_data(&mut fleet).await;
}

#[tokio::test]
async fn the_data_of_a_peer_is_refused() {
    let mut fleet = Fleet::found(3).await;
    stop(&mut fleet, [0, 1]).await;
    fs::remove_dir_all(data(&fleet, 0)).unwrap();
    fs::rename(data(&fleet, 1), data(&fleet, 0)).unwrap();
    assert_refuses_its_data(&mut fleet).await;
}

#[tokio::test]
async fn the_data_of_an_archive_is_refused_though_it_notes_no_owner() {
    let mut fleet = Fleet::found(3).await;
    let archive = NodeId { group: ARCHIVES, number: 0 };
    for host in BTreeSet::from([replica(0), archive].map(|it| fleet.host_of(it))) {
        fleet.stop(host).await;
    }
    let theirs = fleet.path(&format!("machine-{}/nodes/{ARCHIVES}.0/data", fleet.host_of(archive)));
    fs::remove_file(theirs.join("owner")).unwrap();
    fs::remove_dir_all(data(&fleet, 0)).unwrap();
    fs::rename(theirs, data(&fleet, 0)).unwrap();
    assert_refuses_its_data(&mut fleet).await;
}

/// Replica 0 does not start, and leaves the notes in its data directory as they are.
async fn assert_refuses_its_data(fleet: &mut Fleet) {
    let folder = data(fleet, 0);
    let notes = || ["owner", "format"].map(|name| fs::read(folder.join(name)).ok());
    let before = notes();
    start(fleet, [0]);
    let log = folder.with_file_name("node.log");
    eventually("it says why it does not start", async || {
        fs::read_to_string(&log).ok()?.contains("the data directory belongs to").then_some(())
    })
    .await;
    assert_eq!(notes(), before);
}

#[tokio::test]
async fn history_that_no_replica_has_any_more_is_not_called_well() {
    let mut fleet = Fleet::found(3).await;
    Load::start(fleet.client()).await.check().await;
    let replicas = async || {
        let all = fleet.statuses().await.into_iter().filter_map(|status| status.role.replica);
        all.filter(|it| it.id.group == PAYMENTS)
    };
    // A group's first checkpoint has no blocks, and their file appears before the next one is complete.
    let past_the_load = replicas().await.map(|it| it.applied_index).max().unwrap();
    eventually("every checkpoint names the blocks", async || {
        (replicas().await.filter(|it| it.checkpoint_index >= past_the_load).count() == 3).then_some(())
    })
    .await;
    stop(&mut fleet, 0..3).await;
    (0..3).for_each(|number| fs::remove_file(data(&fleet, number).join(HEADERS)).unwrap());
    // An archive that has fetched that checkpoint would mend the replicas.
    for id in fleet.file().group(ARCHIVES) {
        let data = fleet.path_of(id, "data");
        for file in fs::read_dir(data).unwrap().map(Result::unwrap) {
            let name = file.file_name().into_string().unwrap();
            if name.starts_with(PAYMENTS.as_str()) && name.ends_with(HEADERS) {
                fs::remove_file(file.path()).unwrap();
            }
        }
    }
    start(&mut fleet, 0..3);
    eventually("status says so of all three", async || {
        let said = fleet.run("status").await.err()?;
        (said.matches("it waits for peers to mend").count() == 3).then_some(())
    })
    .await;
}

#[tokio::test]
async fn every_role_whose_files_are_removed_while_it_runs_stops_and_is_filled_again() {
    let fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    for host in 0..3 {
        let nodes = fleet.nodes_on(host);
        for &id in &nodes {
            // In one step, since the node may be making a file.
            fs::rename(fleet.path_of(id, "data"), fleet.path_of(id, "removed")).unwrap();
            fs::remove_dir_all(fleet.path_of(id, "removed")).unwrap();
        }
        for id in nodes {
            let has_said =
                || fs::read_to_string(fleet.path_of(id, "node.log")).unwrap().contains("while this node ran");
            let is_back = async || (has_said() && fleet.path_of(id, "data/owner").exists()).then_some(());
            eventually(&format!("{id} has stopped and is back"), is_back).await;
        }
        fleet.all_is_well().await;
        load.flows().await;
    }
    load.check().await;
}
