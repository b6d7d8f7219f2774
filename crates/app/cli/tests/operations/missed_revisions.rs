//! Hosts that were down while the network was changed, and come back on their old files.

use std::collections::BTreeSet;
use std::fs;

use sb_client::{Client, api::GetNetwork};
use sb_node::admin::Health;
use sb_node::{NetworkFile, Switches};
use sb_protocol::{Name, NodeId};
use tokio::process::Command;

use crate::fleet::Fleet;
use crate::load::Load;
use crate::operators::found_with_archives_apart;
use crate::{BINARY, BUILDER, PAYMENTS, TICKETING, eventually};

const NEW: Name = Name::new("payments-1");

fn hosts_of(fleet: &Fleet, group: Name) -> BTreeSet<u8> {
    fleet.file().group(group).into_iter().map(|id| fleet.host_of(id)).collect()
}

#[tokio::test]
async fn a_builder_replica_that_missed_a_new_ledger_learns_it_from_the_log_and_serves_it() {
    let mut fleet = Fleet::found(4).await;
    let gateways = hosts_of(&fleet, NodeId::GATEWAYS);
    let late = *hosts_of(&fleet, BUILDER).difference(&gateways).next().unwrap();
    fleet.stop(late).await;
    let others: Vec<_> = (0..4).filter(|&host| host != late).map(|host| format!("h{host}")).collect();
    fleet.change(&format!("add-ledger {NEW} --kind payments --on {}", others.join(","))).await;
    fleet.start(late, "");

    fleet.run_admin(&format!("lead {}", fleet.node_on(late, BUILDER))).await.unwrap();
    Load::paying_on(NEW, fleet.client()).await.check().await;

    let leader = fleet.leader(BUILDER).await;
    assert_eq!((leader.revision, leader.role.committed), (1, Some(fleet.file().revision())));
    assert!(fleet.run("status").await.unwrap_err().contains("runs on revision 1"));
}

#[tokio::test]
async fn a_gateway_that_missed_a_revision_says_so() {
    let mut fleet = Fleet::found(3).await;
    let (gateway, mut file) = (NodeId::gateway(1), fleet.file());
    fleet.stop(fleet.host_of(gateway)).await;
    (file.network.revision, file.network.retention_s) = (2, Some(86_400));
    file.save(&fleet.path("operator/network.toml")).unwrap();
    fleet.run_admin("finish").await.unwrap();
    fleet.start(fleet.host_of(gateway), "");

    eventually("it knows that it is behind", async || {
        let health = fleet.admin().status(gateway).await.ok()?.role.health;
        matches!(health, Health::Degraded(why) if why.contains("missed revision 2")).then_some(())
    })
    .await;
    fleet.all_is_well().await;
}

/// This once forked a ledger: the replica moved under its old number, and the old machine came back.
#[tokio::test]
async fn a_replica_of_a_group_without_a_majority_stays_where_it_is_until_the_group_is_back() {
    let mut fleet = Fleet::found(4).await;
    let (own, others) = (hosts_of(&fleet, PAYMENTS), hosts_of(&fleet, TICKETING));
    let (&replaced, &late) =
        (own.intersection(&others).next().unwrap(), own.difference(&others).next().unwrap());
    let (old, before) = (fleet.node_on(replaced, PAYMENTS), fleet.file());
    fleet.stop(replaced).await;
    fleet.stop(late).await;
    fs::rename(fleet.path(&format!("machine-{replaced}")), fleet.path("machine-9")).unwrap();
    let has_no_leader = async || {
        let statuses = fleet.statuses().await;
        let serves = |group| statuses.iter().filter(|it| it.id.group == group && it.role.ready).count();
        (serves(PAYMENTS) == 0 && serves(TICKETING) == 2 && serves(BUILDER) != 1).then_some(())
    };
    eventually("only the groups with a majority serve", has_no_leader).await;

    let same_address = fleet.run_admin(&format!("replace-host h{replaced}")).await.unwrap_err();
    assert!(same_address.contains("no ready majority"), "{same_address}");
    fleet
        .change_but_leave_behind(&format!(
            "replace-host h{replaced} --address {}",
            fleet.address(100 + replaced)
        ))
        .await;
    assert_eq!(fleet.file().nodes[&old], before.nodes[&old]);
    assert!(!fleet.path(&format!("machine-{replaced}/nodes/{PAYMENTS}.{}", old.number)).exists());

    // Both come back as they were, and the ledger goes on with the three replicas that it had.
    fleet.start(9, "");
    fleet.start(late, "");
    fleet.all_is_well().await;
    let load = Load::start(fleet.client()).await;
    fleet.change(&format!("replace-replica {old} --on h{replaced}")).await;
    assert_eq!(fleet.voters(PAYMENTS).await.last(), Some(&3));
    assert!(!fleet.voters(PAYMENTS).await.contains(&old.number));
    fleet.all_is_well().await;
    load.check().await;
}

/// Destroys a host, and restarts another before the replacement is up. Traffic must flow after `mend`.
async fn restart_while_a_new_machine_is_awaited(mut fleet: Fleet, mend: impl AsyncFnOnce(&Fleet)) {
    let load = Load::start(fleet.client()).await;
    fleet.destroy(2).await;
    let replacing = format!("admin replace-host h2 --address {} --patience-s 1", fleet.address(102));
    assert!(fleet.run(&replacing).await.unwrap_err().contains("admin finish"));
    let has_removed = async || {
        fleet.run("admin finish --patience-s 1").await.unwrap_err();
        let counts =
            [fleet.voters(PAYMENTS).await, fleet.voters(TICKETING).await, fleet.voters(BUILDER).await];
        counts.iter().all(|voters| voters.len() == 2).then_some(())
    };
    eventually("the dead replicas are removed", has_removed).await;

    fleet.stop(1).await;
    fleet.start(1, "");
    mend(&fleet).await;
    load.flows().await;

    fleet.start(2, "");
    fleet.run_admin("finish").await.unwrap();
    fleet.all_is_well().await;
    load.check().await;
}

#[tokio::test]
async fn a_restart_while_a_new_machine_is_awaited_stops_no_group() {
    restart_while_a_new_machine_is_awaited(found_with_archives_apart(3, "").await, async |_| ()).await;
}

#[tokio::test]
async fn an_archive_that_restarts_while_a_new_machine_is_awaited_serves_once_it_is_vouched_for() {
    let vouch = async |fleet: &Fleet| {
        // A replica needs no such word, but an archive that has restarted waits for both others.
        eventually("both archives answer", async || {
            (fleet.statuses().await.iter().filter(|it| it.role.archive.is_some()).count() == 2).then_some(())
        })
        .await;
        fleet.run_admin("vouch archive-0 --no-disk-is-old").await.unwrap();
    };
    restart_while_a_new_machine_is_awaited(Fleet::found(3).await, vouch).await;
}

#[tokio::test]
async fn a_new_ledger_stays_out_of_service_while_the_first_builder_group_is_down() {
    let fleet = Fleet::found(3).await;
    let builders = fleet.file().group(BUILDER);
    let key_of = |fleet: &Fleet, id: NodeId| fleet.path_of(id, "group.key");
    fleet.run(&format!("admin add-ledger {NEW} --kind payments --patience-s 1")).await.unwrap_err();
    (0..3).for_each(|host| fleet.ship(host));
    // It begins only once a builder group has vouched for it.
    fleet.leader(NEW).await;
    for &id in &builders {
        fs::remove_file(key_of(&fleet, id)).unwrap();
        fleet.admin().exit(id).await.unwrap();
    }
    fleet.leader(NEW).await;

    fleet.run("admin finish --patience-s 3").await.unwrap_err();
    let on_a_host = NetworkFile::load(&fleet.path("machine-0/network.toml")).unwrap();
    assert_eq!(on_a_host.new_ledger(), Some(NEW));

    (0..3).for_each(|host| fleet.ship(host));
    fleet.run_admin("finish").await.unwrap();
    Load::paying_on(NEW, fleet.client()).await.check().await;
}

#[tokio::test]
async fn nobody_hears_of_a_new_ledgers_place_before_the_first_builder_group_has_committed_it() {
    let mut fleet = Fleet::init_with(3, "hosts.lab = true").await;
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet.run(&format!("admin add-ledger {NEW} --kind payments --patience-s 1")).await.unwrap_err();
    let in_service = fleet.file().network.revision + 1;
    for id in fleet.file().group(BUILDER) {
        fleet.admin().switch(id, Switches { slow_disk_ms: 400, ..Switches::default() }).await.unwrap();
    }

    (0..3).for_each(|host| fleet.ship(host));
    let finishing = tokio::spawn(fleet.run_admin("finish"));
    let (admin, other) = (fleet.admin(), fleet.file().group(TICKETING)[0]);
    eventually("another group hears of it", async || {
        (admin.status(other).await.ok()?.revision >= in_service).then_some(())
    })
    .await;

    let builders = admin.statuses(fleet.file().group(BUILDER)).await;
    let committed = builders.values().flatten().filter_map(|it| Some(it.role.committed?.number)).max();
    assert_eq!(committed, Some(in_service));
    finishing.await.unwrap().unwrap();
}

#[tokio::test]
async fn an_old_copy_of_the_operators_folder_is_refused_though_the_hosts_files_are_as_old() {
    let mut fleet = Fleet::found(3).await;
    let before = fleet.file();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "operator", "backup"]).current_dir(fleet.path("")).status().unwrap();
    fleet.change("grow gateway --replicas 3").await;
    for host in 0..3 {
        fleet.stop(host).await;
        before.save(&fleet.path(&format!("machine-{host}/network.toml"))).unwrap();
    }
    (0..3).for_each(|host| fleet.start(host, ""));
    fleet.leader(BUILDER).await;

    let output =
        fleet.run_admin("add-ledger payments-1 --kind payments --operator backup").await.unwrap_err();
    assert!(output.contains("is out of date"), "{output}");
}

/// All its errors name the bundle alike. A refusal is the one that comes at once.
#[tokio::test]
async fn send_names_the_id_of_a_single_though_its_first_gateway_has_missed_the_ledger() {
    let mut fleet = Fleet::found(4).await;
    let late = fleet.host_of(NodeId::gateway(0));
    fleet.stop(late).await;
    let others: Vec<_> = (0..4).filter(|&host| host != late).map(|host| format!("h{host}")).collect();
    fleet.change(&format!("add-ledger {NEW} --kind payments --on {}", others.join(","))).await;
    fleet.start(late, "");
    let urls = fleet.file().gateway_urls();
    let stale = Client::new(&urls[..1]);
    let network = eventually("it is back", async || stale.call(GetNetwork {}).await.ok()).await.network;
    assert!(network.ledger(NEW).is_none(), "the test needs a stale gateway");

    let (key, step) = (format!("0x{:064x}", 1), format!("{NEW} transfer to=0x{:040x} amount=1", 1));
    let mut send = Command::new(BINARY);
    send.args(["send", "--gateway", &urls.join(","), "--expires-s", "100000", "--key", &key, &step]);
    let complaint = String::from_utf8(send.output().await.unwrap().stderr).unwrap();

    assert!(complaint.contains("bundle 0x"), "{complaint}");

    let mut send = Command::new(BINARY);
    send.args(["send", "--gateway", &format!("{},{}:1", urls[0], fleet.address(late)), "--key", &key, &step]);
    let complaint = String::from_utf8(send.output().await.unwrap().stderr).unwrap();
    assert!(complaint.contains("nothing was sent") && complaint.contains("did not answer"), "{complaint}");
}
