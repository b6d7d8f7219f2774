//! A whole network starts at once, and two replicas of one ledger, or all its machines, do so on old disks.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use sb_client::{Client, api};
use sb_node::NetworkFile;
use sb_node::admin::Standing;
use sb_protocol::{BundleId, Name, NodeId, Status};

use crate::fleet::Fleet;
use crate::load::transaction;
use crate::operators::{config_of, edit};
use crate::{PAYMENTS, TICKETING, eventually};

/// The ledger has the first three hosts to itself.
const PLACEMENT: &str = "placement = { payments-0 = ['h0', 'h1', 'h2'], ticketing-0 = ['h3', 'h4', 'h5'], \
                         builder-0 = ['h3', 'h4', 'h5'], gateway = ['h3', 'h4'] }";
/// Whether the election or a witness's answer comes first is a race, so it is run this many times.
const TRIES: usize = 20;

fn data(fleet: &Fleet, number: u8) -> PathBuf {
    fleet.path(&format!("machine-{number}/nodes/{PAYMENTS}.{number}/data"))
}

fn copy(from: PathBuf, to: PathBuf) {
    let _ = fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

/// Asks until the ledger says that it has stopped, and returns every status that it gave until then, and its reason.
async fn statuses_until_it_stops(fleet: &Fleet, id: BundleId) -> (Vec<Status>, String) {
    let client = Client::new(fleet.file().gateway_urls()).with_patience(Duration::ZERO);
    let mut said = Vec::new();
    let asking = async {
        loop {
            said.extend(client.call(api::GetStatus { id }).await.map(|report| report.status));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let has_stopped = eventually("the ledger stops", async || {
        fleet.statuses().await.into_iter().find_map(|status| status.role.replica?.stoppage)
    });
    let loss = tokio::select! {
        loss = asking => loss,
        stoppage = has_stopped => stoppage.to_string(),
    };
    (said, loss)
}

#[tokio::test]
async fn a_final_status_does_not_go_back_while_a_network_starts_with_two_old_disks() {
    let mut fleet = Fleet::init_with(6, PLACEMENT).await;
    (0..6).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet.stop_all(0..3).await;
    (0..2).for_each(|number| copy(data(&fleet, number), fleet.path(&format!("backup-{number}"))));
    (0..3).for_each(|host| fleet.start(host, ""));
    fleet.all_is_well().await;

    // Replica 2 misses the payment. Its own disk is never old.
    fleet.stop_all([2]).await;
    copy(data(&fleet, 2), fleet.path("backup-2"));
    let payment = transaction(fleet.file().network.name, PAYMENTS, false);
    let report = fleet.client().send_and_wait(payment).await.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }));
    tokio::time::sleep(Duration::from_secs(3)).await;
    fleet.stop_all([0, 1, 3, 4, 5]).await;

    for _ in 0..TRIES {
        (0..3).for_each(|number| copy(fleet.path(&format!("backup-{number}")), data(&fleet, number)));
        (0..6).for_each(|host| fleet.start(host, ""));
        let (said, loss) = statuses_until_it_stops(&fleet, report.id).await;
        assert_eq!(
            said.into_iter().find(|status| *status != report.status),
            None,
            "it was {:?}",
            report.status
        );
        assert!(!loss.contains("two histories"), "a true disk could no longer bring it back: {loss}");
        fleet.stop_all(0..6).await;
    }
}

#[tokio::test]
async fn a_ledger_whose_witnesses_are_all_gone_goes_on_by_the_operators_word() {
    let mut fleet = Fleet::init_with(6, &PLACEMENT.replace("['h3', 'h4'] }", "['h0', 'h1'] }")).await;
    (0..6).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let network = fleet.file().network.name;
    let pay = async |fleet: &Fleet| fleet.client().send_and_wait(transaction(network, PAYMENTS, false)).await;
    let first = pay(&fleet).await.unwrap();
    fleet.stop_all(0..6).await;

    (0..3).for_each(|host| fleet.start(host, ""));
    eventually("it says what it waits for", async || {
        let awaited = fleet.statuses().await.into_iter().filter_map(|it| it.role.replica?.waiting_for);
        (awaited.filter(|it| it.contains("superbuilder admin vouch")).count() == 3).then_some(())
    })
    .await;
    assert!(fleet.run_admin("vouch payments-0").await.is_err());
    fleet.run_admin("vouch payments-0 --no-disk-is-old").await.unwrap();

    assert!(matches!(pay(&fleet).await.unwrap().status, Status::Applied { .. }));
    assert_eq!(fleet.client().call(api::GetStatus { id: first.id }).await.unwrap().status, first.status);
}

#[tokio::test]
async fn an_override_takes_the_archives_history_whichever_of_two_the_chosen_replica_has() {
    let (mut fleet, mut last) = (Fleet::found(3).await, None);
    let nodes = |fleet: &Fleet, host| fleet.path(&format!("machine-{host}/nodes"));
    fleet.stop_all(0..3).await;
    (0..3).for_each(|host| copy(nodes(&fleet, host), fleet.path(&format!("backup-{host}"))));
    // The whole network goes on from that backup twice.
    for (history, payments) in [("first", 5), ("second", 1)] {
        (0..3).for_each(|host| copy(fleet.path(&format!("backup-{host}")), nodes(&fleet, host)));
        (0..3).for_each(|host| fleet.start(host, ""));
        fleet.all_is_well().await;
        for _ in 0..payments {
            last = Some(fleet.pay(false).await);
        }
        fleet.stop_all(0..3).await;
        copy(data(&fleet, 0), fleet.path(history));
    }
    copy(fleet.path("first"), data(&fleet, 0));
    (0..3).for_each(|host| fleet.start(host, ""));
    eventually("the ledger stops", async || {
        let replicas = fleet.statuses().await.into_iter().filter_map(|status| status.role.replica);
        let stopped: Vec<_> =
            replicas.filter(|it| it.id.group == PAYMENTS && it.stoppage.is_some()).collect();
        (stopped.len() == 3).then_some(stopped)
    })
    .await;

    fleet.override_past_longer_logs(fleet.file().group(PAYMENTS)[0]).await;

    fleet.assert_applied(last.unwrap()).await;
    // The same disk may have shown the builder group its other history, and so stopped that too.
    eventually("every group serves", async || {
        let _may_be_needless = fleet.run_admin("override builder-0/0").await;
        fleet.run("status").await.ok()
    })
    .await;
    fleet.pay(true).await;
}

/// Each machine is put back from copies that were made at different times: the ticketing ledger's are the latest.
#[tokio::test]
async fn status_advises_a_restore_and_no_override_if_the_archives_have_gone_back_too() {
    let mut fleet = Fleet::found(3).await;
    let mut older = fleet.file().members();
    older.retain(|id| id.group != TICKETING);
    let disks: Vec<_> = older.into_iter().map(|id| config_of(&fleet, id).with_file_name("data")).collect();
    fleet.stop_all(0..3).await;
    disks.iter().for_each(|disk| copy(disk.clone(), disk.with_extension("copy")));
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    fleet.pay(true).await;
    fleet.stop_all(0..3).await;
    disks.iter().for_each(|disk| copy(disk.with_extension("copy"), disk.clone()));
    (0..3).for_each(|host| fleet.boot(host, ""));

    let advice = async || fleet.run("status").await.err().filter(|said| said.contains("from its archives: "));
    let said = eventually("status has seen the loss", advice).await;

    assert!(said.contains("superbuilder restore") && !said.contains("admin override"), "{said}");
    let before = fleet.file();
    let refusal = fleet.run_admin("override builder-0/0 --accept-data-loss").await.unwrap_err();
    assert!(refusal.contains("superbuilder restore"), "{refusal}");
    assert_eq!(fleet.file(), before);
}

/// Adds a ledger on hosts 3 to 5, which run nothing else.
async fn add_a_ledger_apart(fleet: &mut Fleet) {
    for host in 3..6 {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    fleet.change("add-ledger payments-1 --kind payments --on h3,h4,h5").await;
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_ledger_that_is_newer_than_the_copies_of_all_other_machines_stops_their_builder_group() {
    let mut fleet = Fleet::found(3).await;
    fs::create_dir(fleet.path("vault")).unwrap();
    copy_everything(&mut fleet, "", "vault/", &[]).await;
    fleet.all_is_well().await;
    add_a_ledger_apart(&mut fleet).await;
    // The builder group's log must not outgrow what it has lost before it is reminded.
    for _ in 0..10 {
        let purchase = transaction(fleet.file().network.name, Name::new("payments-1"), true);
        fleet.client().send_and_wait(purchase).await.unwrap();
    }

    copy_everything(&mut fleet, "vault/", "", &[]).await;

    eventually("the builder group has stopped, and the old ledgers are warned", async || {
        let said = fleet.run("status").await.err()?;
        let has_line = |group, words| said.lines().any(|it| it.starts_with(group) && it.contains(words));
        let is_warned = |ledger| has_line(ledger, "archive-0 has been put back");
        (has_line("builder-0", "its group has stopped")
            && is_warned("payments-0")
            && is_warned("ticketing-0"))
        .then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_change_names_the_ledger_that_the_builder_group_awaits_after_a_power_cut() {
    let mut fleet = Fleet::found(3).await;
    add_a_ledger_apart(&mut fleet).await;
    fleet.stop_all((0..6).rev()).await;
    (0..3).for_each(|host| fleet.boot(host, ""));
    let awaits =
        async || fleet.run("status").await.err().filter(|it| it.contains("until payments-1 can show"));
    eventually("the builder group awaits it", awaits).await;

    edit(&fleet, |file| file.network.retention_s = Some(86_400));

    eventually("the command names it", async || {
        let said = fleet.run("admin finish --patience-s 2").await.unwrap_err();
        said.contains("builder-0 to hear payments-1").then_some(())
    })
    .await;
    fleet.run_admin("vouch builder-0 --no-disk-is-old").await.unwrap();
    fleet.pay(true).await;
}

/// Copies the machines of hosts 0 to 2, and these other `folders`, while nothing runs.
async fn copy_everything(fleet: &mut Fleet, from: &str, to: &str, folders: &[&str]) {
    fleet.stop_all(0..3).await;
    for name in ["machine-0", "machine-1", "machine-2"].iter().chain(folders) {
        copy(fleet.path(&format!("{from}{name}")), fleet.path(&format!("{to}{name}")));
    }
    (0..3).for_each(|host| fleet.boot(host, ""));
}

/// Backs a network up, makes a `change`, and puts the machines back, but not the operator's folders.
async fn put_back_after(change: impl AsyncFnOnce(&mut Fleet)) -> Fleet {
    let mut fleet = Fleet::found(3).await;
    let admin = fleet.admin();
    let first = fleet.file().members();
    let serves = async || {
        let statuses = admin.statuses(first.clone()).await;
        statuses.values().all(|it| it.as_ref().is_ok_and(|it| it.role.ready)).then_some(())
    };
    fs::create_dir(fleet.path("vault")).unwrap();
    copy_everything(&mut fleet, "", "vault/", &["operator", "hosts"]).await;
    eventually("it serves", serves).await;
    change(&mut fleet).await;
    fleet.all_is_well().await;
    // A later machine that ran on would keep them from serving.
    if fleet.is_running(3) {
        fleet.stop(3).await;
    }
    copy_everything(&mut fleet, "vault/", "", &[]).await;
    eventually("it serves again", serves).await;
    fleet
}

async fn replace_two(fleet: &mut Fleet) {
    for number in 0..2 {
        fleet.change(&format!("replace-replica {PAYMENTS}/{number}")).await;
    }
}

#[tokio::test]
async fn finish_does_not_revoke_the_voters_of_a_network_that_was_put_back() {
    let fleet = put_back_after(replace_two).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("the network has been put back"), "{output}");
    for name in ["operator", "hosts"] {
        copy(fleet.path("vault").join(name), fleet.path(name));
    }
    fleet.run_admin("finish").await.unwrap();
    assert_eq!(fleet.voters(PAYMENTS).await, [0, 1, 2]);
}

#[tokio::test]
async fn finish_revokes_no_voter_during_an_outage_of_a_network_that_was_put_back() {
    let mut fleet = put_back_after(replace_two).await;
    fleet.stop_all([1, 2]).await;
    let none_serves =
        async || fleet.statuses().await.iter().all(|it| it.role.replica.is_none() || !it.role.ready);
    eventually("no group serves", async || none_serves().await.then_some(())).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("been put back"), "{output}");
    let own = NetworkFile::load(&fleet.path("machine-0/network.toml")).unwrap();
    assert!(own.nodes.contains_key(&NodeId { group: PAYMENTS, number: 0 }));
}

#[tokio::test]
async fn finish_revokes_no_voter_through_the_gateways_of_a_network_that_was_put_back() {
    let fleet = put_back_after(replace_two).await;
    for host in 0..3 {
        for node in fs::read_dir(fleet.path(&format!("machine-{host}/nodes"))).unwrap().flatten() {
            if !node.file_name().to_string_lossy().starts_with("gateway") {
                fs::remove_file(node.path().join("node.toml")).unwrap();
            }
        }
    }
    let only_gateways = async || fleet.statuses().await.iter().all(|it| it.id.is_gateway()).then_some(());
    eventually("only gateways answer", only_gateways).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("been put back"), "{output}");
}

#[tokio::test]
async fn one_later_disk_does_not_hide_that_a_network_which_serves_was_put_back() {
    let later = NodeId { group: PAYMENTS, number: 3 };
    let mut fleet = put_back_after(async |fleet| {
        fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
        fleet.change(&format!("replace-replica {PAYMENTS}/0 --on h3")).await;
        fleet.all_is_well().await;
    })
    .await;
    fleet.boot(3, "");
    let is_alone = async || {
        let role = fleet.admin().status(later).await.ok()?.role;
        role.committed.filter(|it| it.number > 1 && !role.ready)
    };
    eventually("the later replica has read its disk", is_alone).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("the network has been put back"), "{output}");
}

/// That file revokes the replicas that have served since the restore.
#[tokio::test]
async fn a_later_network_file_that_is_copied_to_restored_hosts_loses_no_payment() {
    let mut fleet = put_back_after(replace_two).await;
    let behind = NodeId { group: PAYMENTS, number: 2 };
    let host = fleet.host_of(behind);
    fleet.stop(host).await;
    let payment = transaction(fleet.file().network.name, PAYMENTS, false);
    let report = fleet.client().send_and_wait(payment).await.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }));
    fleet.stop_all((0..3).filter(|&other| other != host)).await;

    for host in 0..3 {
        copy(
            fleet.path(&format!("hosts/h{host}/network.toml")),
            fleet.path(&format!("machine-{host}/network.toml")),
        );
        fleet.boot(host, "");
    }
    let has_loaded = async || {
        (fleet.admin().status(behind).await.ok()?.role.replica?.standing != Standing::Loading).then_some(())
    };
    eventually("it has read its disk", has_loaded).await;
    fleet.run_admin(&format!("override {behind} --accept-data-loss")).await.unwrap();

    let status = fleet.client().call(api::GetStatus { id: report.id }).await.unwrap().status;
    assert_eq!(status, report.status, "the payment is lost");
}

#[tokio::test]
async fn finish_does_not_announce_a_ledger_that_was_added_after_the_networks_backup() {
    let fleet = put_back_after(async |it| it.change("add-ledger payments-1 --kind payments").await).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("the network has been put back"), "{output}");
}

#[tokio::test]
async fn finish_does_not_give_a_second_home_to_the_bundles_of_a_network_that_was_put_back() {
    let fleet = put_back_after(async |it| it.change("add-builder-group builder-1 --notice-s 8").await).await;

    let output = fleet.run("admin finish --patience-s 5").await.unwrap_err();

    assert!(output.contains("the network has been put back"), "{output}");
    assert_eq!(fleet.client().call(api::GetNetwork {}).await.unwrap().network.builders.len(), 1);
}

#[tokio::test]
async fn finish_brings_a_network_that_was_put_back_up_to_date_if_no_group_has_changed_its_replicas() {
    let fleet = put_back_after(async |it| edit(it, |file| file.network.retention_s = Some(86_400))).await;

    fleet.run_admin("finish").await.unwrap();

    assert_eq!(fleet.leader(PAYMENTS).await.role.committed, Some(fleet.file().revision()));
}
