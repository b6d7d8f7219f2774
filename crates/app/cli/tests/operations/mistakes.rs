//! A careless operator: typos, commands given twice or at once, and changes that are left half made.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use sb_client::api;
use sb_node::admin::Standing;
use sb_node::{NetworkFile, Switches};
use sb_protocol::{Name, NodeId};

use crate::fleet::Fleet;
use crate::load::Load;
use crate::operators::found_with_archives_apart;
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

/// Runs a command that is to be refused, or to give up, within a few seconds. Returns what it printed.
async fn complaint(fleet: &Fleet, arguments: &str) -> String {
    fleet.run(&format!("admin {arguments} --patience-s 3")).await.expect_err(arguments)
}

/// The nodes that have been started again since `before`.
async fn restarted(fleet: &Fleet, before: &BTreeSet<u64>) -> BTreeSet<NodeId> {
    fleet
        .statuses()
        .await
        .iter()
        .filter(|status| !before.contains(&status.run))
        .map(|status| status.id)
        .collect()
}

async fn runs(fleet: &Fleet) -> BTreeSet<u64> {
    fleet.statuses().await.iter().map(|status| status.run).collect()
}

#[tokio::test]
async fn a_mistyped_command_changes_nothing() {
    let fleet = Fleet::found(3).await;
    let group_keys = || fs::read_dir(fleet.path("operator/groups")).unwrap().count();
    let before = (fleet.file(), group_keys());
    for (arguments, expected) in [
        ("add-ledger shop-0 --kind marketplaec", "has no rules for the kind marketplaec"),
        ("add-ledger payments-1 --kind loyalty", "sellers who accept `payments`"),
        ("add-ledger payments-0-b --kind payments", "sellers who accept `payments-0`"),
        ("add-ledger shop- --kind marketplace", "cannot be put in a certificate"),
        ("add-ledger payments-0 --kind payments", "already"),
        ("add-ledger payments-1 --kind payments --on h0,h1,h9", "no host h9"),
        ("add-builder-group builder-", "cannot be put in a certificate"),
        ("add-host h3 192.0.2.1:7000", "`host.address`"),
        ("add-host h0 192.0.2.1", "two hosts named h0"),
        ("replace-host h9", "no host h9"),
        ("grow paymnets-0 --replicas 4", "no group paymnets-0"),
        ("grow payments-0 --replicas 3", "3 replicas already"),
        ("withdraw-ledger payments-0", "in service"),
        ("override payments-0/7 --accept-data-loss", "payments-0"),
        ("override archive-0/0", "no replica"),
        ("override payments-0", "name a replica"),
        ("override payments-0 --on h9", "no host h9"),
        ("grow archive-0 --replicas 5", "keeps its size"),
        ("add-archives --sets 2", "other archives already"),
        ("archive seed archive-0", "no ledger or builder group"),
        ("lead archive-0/0", "no replica"),
        ("lead payments-0/7", "no replica"),
        ("restart paymnets-0", "no group paymnets-0"),
    ] {
        let output = complaint(&fleet, arguments).await;
        assert!(output.contains(expected), "{arguments}: {output}");
        assert_eq!((fleet.file(), group_keys()), before, "{arguments}");
    }
    fleet.run_admin("finish").await.unwrap();
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_ledger_that_never_started_holds_up_nothing_and_can_be_withdrawn() {
    let mut fleet = Fleet::found(3).await;
    let (load, serving) = (Load::start(fleet.client()).await, fleet.file().members());
    assert!(complaint(&fleet, "add-ledger cash-0 --kind ticketing").await.contains("to start"));

    let before = runs(&fleet).await;
    fleet.run_admin("restart").await.unwrap();
    assert_eq!(restarted(&fleet, &before).await, BTreeSet::from_iter(serving));
    let offered = fleet.client().call(api::GetNetwork {}).await.unwrap().network;
    assert_eq!(offered.ledger(Name::new("cash-0")), None, "no client can have used it");

    // One of its replicas stays on the dead machine.
    fleet.destroy(2).await;
    fleet.change_but_leave_behind(&format!("replace-host h2 --address {}", fleet.address(102))).await;
    assert!(complaint(&fleet, "add-ledger other-0 --kind payments").await.contains("withdraw-ledger cash-0"));

    fleet.run_admin("withdraw-ledger cash-0").await.unwrap();
    fleet.all_is_well().await;
    fleet.change("add-ledger cash-0 --kind payments").await;
    fleet.all_is_well().await;
    let single = crate::load::transaction(offered.name, Name::new("cash-0"), false);
    let status = fleet.client().send_and_wait(single).await.unwrap().status;
    assert!(matches!(status, sb_protocol::Status::Applied { .. }), "{status:?}");
    load.check().await;
}

#[tokio::test]
async fn a_builder_group_that_loses_a_host_while_it_is_added_can_be_withdrawn() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    assert!(complaint(&fleet, "add-builder-group builder-1 --notice-s 8").await.contains("to start"));
    fleet.destroy(2).await;
    assert!(complaint(&fleet, "replace-host h2").await.contains("withdraw it"));
    assert!(complaint(&fleet, "withdraw-builder-group builder-0").await.contains("in service"));

    fleet.run_admin("withdraw-builder-group builder-1").await.unwrap();
    fleet.change("replace-host h2").await;
    fleet.all_is_well().await;
    fleet.change("add-builder-group builder-1 --notice-s 8").await;
    let network = fleet.file().network;
    load.applies(|id| network.home(id) == Some(Name::new("builder-1"))).await;
    load.check().await;
}

#[tokio::test]
async fn a_broken_group_holds_up_neither_restarts_nor_the_replacing_of_a_host() {
    let mut fleet = Fleet::found(3).await;
    // Two of its replicas can no longer start.
    let broken: Vec<NodeId> =
        fleet.file().group(PAYMENTS).into_iter().filter(|&id| fleet.host_of(id) != 0).collect();
    let key_of = |fleet: &Fleet, id: NodeId| fleet.path_of(id, "group.key");
    for &id in &broken {
        fs::remove_file(key_of(&fleet, id)).unwrap();
        fleet.admin().exit(id).await.unwrap();
    }
    let before = runs(&fleet).await;
    let output = fleet.run_admin("restart").await.unwrap_err();
    assert!(output.contains("payments-0 was not restarted"), "{output}");
    let others = fleet.file().members().into_iter().filter(|id| id.group != PAYMENTS);
    assert_eq!(restarted(&fleet, &before).await, others.collect());
    assert!(fleet.run_admin("reload").await.unwrap_err().contains("reloaded all but"));

    fleet.destroy(2).await;
    assert!(complaint(&fleet, "replace-host h1").await.contains("no ready majority without"));
    fleet.change_but_leave_behind(&format!("replace-host h2 --address {}", fleet.address(102))).await;
    for group in [TICKETING, BUILDER] {
        assert_eq!(fleet.voters(group).await.last(), Some(&3));
    }
    assert_eq!(fleet.file().network.members(PAYMENTS).unwrap(), [0, 1, 2], "none of it is revoked");
    let replacing = format!("replace-replica {}", broken[1]);
    assert!(complaint(&fleet, &replacing).await.contains("payments-0 has no ready majority"));
    assert!(complaint(&fleet, "grow payments-0 --replicas 4").await.contains("no ready majority"));

    // Its replica on the new machine comes only after an override, under a new number. After a reboot, the two that are left cannot go on without one.
    fleet.stop(1).await;
    fleet.start(1, "");
    let survivor = fleet.node_on(0, PAYMENTS);
    let has_loaded = async || {
        let replicas = fleet.statuses().await.into_iter().filter_map(|status| status.role.replica);
        let mut loaded = replicas.filter(|it| it.id.group == PAYMENTS && it.standing != Standing::Loading);
        loaded.nth(1).map(drop)
    };
    eventually("both replicas that are left have read their disks", has_loaded).await;
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();
    fleet.change("grow payments-0 --replicas 3 --on h1,h2").await;
    assert_eq!(fleet.voters(PAYMENTS).await[1..], [3, 4]);
    fleet.all_is_well().await;
    Load::start(fleet.client()).await.check().await;
}

#[tokio::test]
async fn a_network_that_has_lost_every_disk_is_not_founded_again() {
    let mut fleet = Fleet::init(3).await;
    let found = async |fleet: &Fleet, host: u8| {
        fleet.ship(host);
        fleet.run(&format!("host machine-{host} --found --no-start")).await
    };
    // The note of another network means nothing.
    let rehearsal = Fleet::init(3).await;
    found(&rehearsal, 0).await.unwrap();
    fleet.ship(0);
    fs::copy(rehearsal.path("machine-0/founded"), fleet.path("machine-0/founded")).unwrap();
    found(&fleet, 0).await.unwrap();

    // A host remembers, whatever becomes of its data.
    found(&fleet, 1).await.unwrap();
    for id in fleet.nodes_on(1).into_iter().filter(|&id| fleet.file().is_replica(id)) {
        fs::remove_dir_all(fleet.path(&format!("machine-1/nodes/{}.{}/data", id.group, id.number))).unwrap();
    }
    assert!(found(&fleet, 1).await.unwrap_err().contains("founded already"));
    let note = fs::read_to_string(fleet.path("machine-1/founded")).unwrap();
    for mangled in [format!("\u{feff}{}", note.replace('\n', "\r\n")), String::new()] {
        fs::write(fleet.path("machine-1/founded"), mangled).unwrap();
        assert!(found(&fleet, 1).await.unwrap_err().contains("founded already"));
    }
    fs::remove_file(fleet.path("machine-1/founded")).unwrap();
    found(&fleet, 1).await.unwrap();

    // The operator's copies remember once `status` has seen the network serve, and not before.
    (0..2).for_each(|host| fleet.start(host, ""));
    fleet.run("status").await.unwrap_err();
    found(&fleet, 2).await.unwrap();
    fleet.start(2, "");
    fleet.all_is_well().await;
    for host in 0..3 {
        fleet.destroy(host).await;
        assert!(found(&fleet, host).await.unwrap_err().contains("founded already"));
    }
}

#[tokio::test]
async fn a_host_of_gateways_alone_can_have_its_first_start_after_the_groups() {
    let mut fleet = Fleet::init(14).await;
    let (late, early): (Vec<u8>, Vec<u8>) =
        (0..14).partition(|&host| fleet.nodes_on(host).iter().all(NodeId::is_gateway));
    early.into_iter().for_each(|host| fleet.start(host, "--found"));
    let is_noted = async || {
        fleet.run("status").await.unwrap_err();
        fleet.path(&format!("hosts/h{}/founded", late[0])).exists().then_some(())
    };
    eventually("`status` has seen every group led", is_noted).await;
    fleet.ship(late[0]);
    fleet.run(&format!("host machine-{} --found --no-start", late[0])).await.unwrap();
}

#[tokio::test]
async fn a_host_is_not_run_twice_nor_founded_again() {
    let mut fleet = Fleet::found(3).await;
    let second = tokio::time::timeout(crate::GIVE_UP, fleet.run("host machine-0")).await;
    assert!(second.expect("it ends").unwrap_err().contains("already running"));

    fleet.change("grow gateway --replicas 3").await;
    assert_eq!(fleet.statuses().await.iter().filter(|status| status.id.is_gateway()).count(), 3);
    fleet.stop(0).await;
    assert!(fleet.run("host machine-0 --found --no-start").await.unwrap_err().contains("very first start"));
    fleet.destroy(1).await;
    fleet.ship(1);
    assert!(fleet.run("host machine-1 --found --no-start").await.unwrap_err().contains("very first start"));
}

#[tokio::test]
async fn a_bad_edit_of_the_network_file_reaches_no_host_and_a_good_one_every_node() {
    let fleet = Fleet::found(3).await;
    let (path, before) = (fleet.path("operator/network.toml"), fleet.file());
    let edit = |change: fn(&mut NetworkFile)| {
        let mut file = before.clone();
        change(&mut file);
        file.save(&path).unwrap();
    };
    let load = Load::start(fleet.client()).await;
    edit(|file| file.network.retention_s = Some(86_400));
    assert!(complaint(&fleet, "finish").await.contains("`network.revision` must be above 1"));
    edit(|file| (file.network.revision, file.network.slot_ms) = (2, 500));
    assert!(complaint(&fleet, "finish").await.contains("never change"));
    assert_eq!(NetworkFile::load(&fleet.path("hosts/h0/network.toml")).unwrap(), before);

    edit(|file| {
        (file.network.revision, file.network.retention_s, file.network.delay_ms) = (2, Some(86_400), 5)
    });
    fleet.run_admin("finish").await.unwrap();
    assert!(fleet.statuses().await.iter().all(|status| status.revision == 2));
    assert_eq!(fleet.client().call(api::GetNetwork {}).await.unwrap().network, fleet.file().network);
    load.check().await;
}

#[tokio::test]
async fn an_old_copy_of_the_operators_folder_changes_nothing() {
    let mut fleet = Fleet::found(3).await;
    std::process::Command::new("cp")
        .args(["-a", "operator", "backup"])
        .current_dir(fleet.path(""))
        .status()
        .unwrap();
    fleet.change("grow gateway --replicas 3").await;
    let output = complaint(&fleet, "add-ledger payments-1 --kind payments --operator backup").await;
    assert!(output.contains("is out of date"), "{output}");
    assert_eq!(NetworkFile::load(&fleet.path("hosts/h0/network.toml")).unwrap(), fleet.file());
}

#[tokio::test]
async fn two_changes_at_once_both_take_effect() {
    let fleet = Fleet::found(3).await;
    let changes = ["add-ledger payments-1 --kind payments", "grow gateway --replicas 3"];
    let changes = changes.map(|arguments| tokio::spawn(fleet.run_admin(arguments)));
    eventually("both commands end", async || {
        (0..3).for_each(|host| fleet.ship(host));
        changes.iter().all(|change| change.is_finished()).then_some(())
    })
    .await;
    for change in changes {
        change.await.unwrap().unwrap();
    }
    let network = fleet.file().network;
    assert_eq!((network.ledgers.len(), network.gateways.len()), (3, 3));
    fleet.all_is_well().await;
}

#[tokio::test]
async fn with_a_host_down_nothing_is_placed_on_it_and_no_lead_is_handed_to_it() {
    let mut fleet = Fleet::found(4).await;
    let spare = (0..4).find(|&host| fleet.nodes_on(host).iter().all(|id| id.group != PAYMENTS)).unwrap();
    fleet.stop(spare).await;
    let output = complaint(&fleet, "grow payments-0 --replicas 4").await;
    assert!(output.contains(&format!("h{spare} may be down")), "{output}");
    let dead = fleet.nodes_on(spare)[0];
    assert!(complaint(&fleet, &format!("lead {dead}")).await.contains(&format!("{dead} to be ready")));
}

#[tokio::test]
async fn an_override_loses_nothing_though_a_replica_with_a_longer_log_answers() {
    // The gateways run on, so no consent may be asked for.
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h2'], ticketing-0 = ['h0', 'h1', 'h2'], \
        builder-0 = ['h0', 'h1', 'h2'], gateway = ['h3', 'h4'] }";
    let mut fleet = found_with_archives_apart(5, placement).await;
    let [behind, ahead, last] = fleet.file().group(PAYMENTS)[..] else { unreachable!() };
    let [behind_on, ahead_on, last_on] = [behind, ahead, last].map(|id| fleet.host_of(id));
    fleet.stop(behind_on).await;
    let ended = Load::start(fleet.client()).await.check().await;
    fleet.stop(ahead_on).await;
    fleet.stop(last_on).await;
    // Restarted replicas wait for the one that stays away.
    fleet.start(behind_on, "");
    fleet.start(ahead_on, "");
    let has_loaded = async |id| {
        let replica = fleet.admin().status(id).await.ok()?.role.replica?;
        (replica.standing != Standing::Loading).then_some(())
    };
    eventually("both have read their disks", async || has_loaded(behind).await.and(has_loaded(ahead).await))
        .await;
    fleet.run_admin(&format!("override {behind}")).await.unwrap();
    for group in [TICKETING, BUILDER] {
        fleet.run_admin(&format!("override {group} --on h{ahead_on}")).await.unwrap();
    }
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
}

#[tokio::test]
async fn a_wrong_clock_does_not_put_a_new_builder_groups_share_off_for_good() {
    let mut fleet = Fleet::init_with(3, "hosts.lab = true").await;
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let (gateway, before) = (NodeId::gateway(0), fleet.file());
    let a_year_ahead = Switches { skew_ms: 365 * 86_400_000, ..Switches::default() };
    fleet.admin().switch(gateway, a_year_ahead).await.unwrap();
    let output = complaint(&fleet, "add-builder-group builder-1").await;
    assert!(output.contains("the time of gateway/0 is"), "{output}");
    assert_eq!(fleet.file(), before);

    fleet.admin().switch(gateway, Switches::default()).await.unwrap();
    fleet.change("add-builder-group builder-1").await;
}

#[tokio::test]
async fn a_ledger_that_takes_a_withdrawn_ones_name_is_witnessed() {
    let mut fleet = Fleet::found(3).await;
    let name = Name::new("cash-0");
    complaint(&fleet, "add-ledger cash-0 --kind ticketing").await;
    (0..3).for_each(|host| fleet.ship(host));
    let has_sealed = async |fleet: &Fleet, more: f64| {
        let height = async || fleet.leader(name).await.role.gauges["height"];
        let enough = height().await + more;
        eventually("it has sealed some blocks", async || (height().await >= enough).then_some(())).await;
    };
    has_sealed(&fleet, 2.0).await;
    fleet.run_admin("withdraw-ledger cash-0").await.unwrap();
    fleet.change("add-ledger cash-0 --kind payments").await;

    let replicas = fleet.file().group(name);
    let data = |fleet: &Fleet, id: NodeId| fleet.path_of(id, "data");
    let copy = |from: &Path, to: &Path| {
        assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    let restart_after = async |fleet: &mut Fleet, act: &dyn Fn(&Path, &Path)| {
        fleet.stop_all(0..3).await;
        replicas.iter().for_each(|&id| act(&data(fleet, id), &data(fleet, id).with_extension("backup")));
        (0..3).for_each(|host| fleet.start(host, ""));
    };
    restart_after(&mut fleet, &copy).await;
    fleet.all_is_well().await;
    has_sealed(&fleet, 4.0).await;
    let restore = |data: &Path, backup: &Path| {
        fs::remove_dir_all(data).unwrap();
        copy(backup, data);
    };
    restart_after(&mut fleet, &restore).await;
    let has_stopped = async || fleet.admin().status(replicas[0]).await.ok()?.role.replica?.stoppage;
    eventually("a witness stops it", has_stopped).await;
}
