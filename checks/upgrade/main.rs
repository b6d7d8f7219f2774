//! Upgrades from the last release, by the steps of `docs/operating/upgrade.md`.
//!
//! `scripts/build-last-release` builds that release's program.

#![allow(clippy::print_stdout, reason = "a test may panic")]

mod hosts;
mod traffic;

use std::fs;

use hosts::Release::{New, Old};
use hosts::{
    assert_no_node_has_panicked, boot, found, install, lead_all_from, machine, refill, roll, until_all,
    until_checkpoints, until_logged, until_status_says,
};
use sb_node::NetworkFile;
use sb_protocol::Address;
use sb_testkit::{ARCHIVES, GIVE_UP, PAYMENTS, assert_refused, copy, eventually, files_in};
use sb_testkit::{fleet::Fleet, indexer::Indexer, load::Load};
use traffic::Traffic;

const NO_WAY_BACK: &str = "has been switched to format 12, and this program's newest is 11";

async fn keeps_up(indexer: &Indexer, fleet: &Fleet) {
    let height = fleet.leader(PAYMENTS).await.role.gauges["height"] as u64;
    let caught_up = async || {
        Some(indexer.holdings(Address::default()).await)
            .filter(|it| it.as_of.heights.get(&PAYMENTS) >= Some(&height))
    };
    assert_eq!(eventually("the indexer has caught up", caught_up).await.alarms, 0);
}

/// On a busy machine a running node may answer late, for which a switch is rightly refused. It is then tried again.
async fn try_to_switch(fleet: &Fleet, flags: &str) -> Result<String, String> {
    let is_passing = |said: &String| {
        let is_late = |host| fleet.is_running(host) && said.contains(&format!("give `--without h{host}`"));
        (0..3).any(is_late) || said.contains("must be ready")
    };
    eventually("the running nodes answer in time", async || {
        Some(fleet.run_admin(&format!("switch-format {flags}")).await)
            .filter(|it| !it.as_ref().is_err_and(is_passing))
    })
    .await
}

/// Runs a command of the old release, which must refuse it.
async fn assert_too_old(fleet: &mut Fleet, command: &str) {
    let operators = std::mem::replace(&mut fleet.binary, Old.program());
    assert_refused(tokio::time::timeout(GIVE_UP, fleet.run(command)).await.expect(command), NO_WAY_BACK);
    fleet.binary = operators;
}

/// The old release must neither run the stopped `host` or any of its nodes, nor touch their files.
async fn assert_no_way_back(fleet: &mut Fleet, host: u8) {
    let folder = machine(fleet, host);
    let before = files_in(folder.path());
    assert_too_old(fleet, &format!("host machine-{host}")).await;
    for id in fleet.nodes_on(host) {
        assert_too_old(fleet, &format!("node --config {}", folder.config_file(id).display())).await;
    }
    assert!(files_in(folder.path()) == before);
}

/// Starts the indexer again with the operator's program, on the same index.
async fn restart(indexer: Indexer, fleet: &Fleet) -> Indexer {
    indexer.kill().await;
    let indexer = Indexer::start(fleet, "machine-1").await;
    keeps_up(&indexer, fleet).await;
    indexer
}

async fn roll_all(fleet: &mut Fleet, traffic: &Traffic, release: hosts::Release) {
    for host in 0..3 {
        roll(fleet, host, release).await;
        traffic.flows(fleet).await;
    }
    fleet.binary = release.program();
}

/// Each release follows the other's leaders, compares its states with the other's, and is filled from its checkpoints.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_releases_work_side_by_side_under_load() {
    let mut fleet = found(Old).await;
    let traffic = Traffic::start(&fleet).await;
    let on_first = fleet.nodes_on(0).len();

    roll(&fleet, 0, New).await;
    lead_all_from(&fleet, 1).await;
    until_checkpoints(&fleet).await;
    until_status_says(&fleet, &format!("format 11 is in use, and {on_first} of 20 nodes have format 12"))
        .await;
    refill(&mut fleet, 0, New).await;
    lead_all_from(&fleet, 0).await;
    traffic.flows(&fleet).await;
    fleet.binary = New.program();
    assert_refused(try_to_switch(&fleet, "").await, "run a program that lacks format 12");

    roll(&fleet, 1, New).await;
    lead_all_from(&fleet, 1).await;
    until_checkpoints(&fleet).await;
    fleet.all_is_well().await;
    refill(&mut fleet, 2, Old).await;
    lead_all_from(&fleet, 2).await;
    traffic.flows(&fleet).await;

    traffic.audit(&fleet).await;
    assert_no_node_has_panicked(&fleet);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_network_under_load_is_upgraded_node_by_node_and_can_go_back_until_the_switch() {
    let mut fleet = found(Old).await;
    let (indexer, traffic) = (Indexer::start(&fleet, "machine-1").await, Traffic::start(&fleet).await);
    fleet.run("backup backups").await.unwrap();

    // The old release then takes over logs, checkpoints, old history, a backup and an index that the new one has written.
    roll_all(&mut fleet, &traffic, New).await;
    let indexer = restart(indexer, &fleet).await;
    until_checkpoints(&fleet).await;
    fleet.run("backup backups").await.unwrap();
    roll_all(&mut fleet, &traffic, Old).await;
    until_status_says(&fleet, "format 11 is in use on 20 of 20 nodes").await;
    let indexer = restart(indexer, &fleet).await;
    fleet.run("restore backups --out restored-by-old --accept-data-loss").await.unwrap();

    roll_all(&mut fleet, &traffic, New).await;
    until_status_says(&fleet, "20 of 20 nodes have format 12: run `superbuilder admin switch-format`").await;
    let indexer = restart(indexer, &fleet).await;
    try_to_switch(&fleet, "").await.unwrap();
    traffic.flows(&fleet).await;
    until_status_says(&fleet, "format 12 is in use on 20 of 20 nodes").await;
    until_checkpoints(&fleet).await;

    assert_too_old(&mut fleet, "status").await;
    fleet.stop(0).await;
    assert_no_way_back(&mut fleet, 0).await;
    let data = fleet.path_of(fleet.node_on(0, ARCHIVES), "data");
    assert_too_old(&mut fleet, &format!("restore {} --out restored", data.display())).await;
    // One replica starts from its peers' checkpoint, and the others from their own.
    let emptied = fleet.node_on(0, PAYMENTS);
    fs::remove_dir_all(fleet.path_of(emptied, "data")).unwrap();
    boot(&mut fleet, 0, New, "");
    lead_all_from(&fleet, 0).await;
    traffic.flows(&fleet).await;

    fleet.run("backup backups").await.unwrap();
    assert_too_old(&mut fleet, "restore backups --out restored").await;
    for number in [1, 2, 3] {
        let restore = format!("restore backups --number {number} --out restored-{number} --accept-data-loss");
        fleet.run(&restore).await.unwrap();
    }

    assert!(fleet.leader(PAYMENTS).await.role.gauges["history_objects"] > 0.0);
    traffic.audit(&fleet).await;
    restart(indexer, &fleet).await;
    assert_no_node_has_panicked(&fleet);
}

#[tokio::test]
async fn a_host_that_was_down_for_the_switch_comes_back_only_with_the_new_release() {
    let mut fleet = found(Old).await;
    let load = Load::start(fleet.client()).await;
    fleet.binary = New.program();
    roll(&fleet, 0, New).await;
    roll(&fleet, 1, New).await;
    assert_refused(try_to_switch(&fleet, "--without h2").await, "run a program that lacks format 12");
    fleet.stop(2).await;
    copy(&fleet.path("machine-2"), &fleet.path("as-it-was"));
    assert_refused(try_to_switch(&fleet, "").await, "start it, or give `--without h2`");
    try_to_switch(&fleet, "--without h2").await.unwrap();
    load.flows().await;

    // Only their peers tell its nodes of the switch.
    boot(&mut fleet, 2, New, "");
    until_all(&fleet, "all are ready in format 12", |it| it.role.ready && it.format == 12).await;
    fleet.stop(2).await;
    assert_eq!(
        NetworkFile::load(&machine(&fleet, 2).network_file()).unwrap().format.map(|it| it.number),
        Some(11)
    );
    assert_no_way_back(&mut fleet, 2).await;

    // Had it come back with the old release, that would have stopped as soon as it heard.
    fs::remove_dir_all(fleet.path("machine-2")).unwrap();
    fs::rename(fleet.path("as-it-was"), fleet.path("machine-2")).unwrap();
    boot(&mut fleet, 2, Old, "");
    for id in fleet.nodes_on(2) {
        until_logged(&fleet, id, NO_WAY_BACK).await;
    }
    load.flows().await;
    install(&fleet, 2, New);
    fleet.all_is_well().await;

    // Every supervisor is still of the old release.
    fleet.change("add-ledger payments-2 --kind payments").await;
    fleet.stop(0).await;
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn a_new_network_begins_in_the_newest_format() {
    let fleet = found(New).await;
    fleet.pay(true).await;
    until_status_says(&fleet, "format 12 is in use on 20 of 20 nodes").await;
}
