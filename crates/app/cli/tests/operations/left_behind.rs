//! Replicas that stayed on a replaced host's old machine, and operator's folders that are not the newest.

use std::fs;

use sb_node::NetworkFile;
use sb_node::admin::Standing;
use sb_protocol::NodeId;

use crate::fleet::Fleet;
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

/// Keeps a replica down until its host's folder is shipped again.
async fn disable(fleet: &Fleet, id: NodeId) {
    fs::remove_file(fleet.path_of(id, "group.key")).unwrap();
    fleet.admin().exit(id).await.unwrap();
}

/// Host 2 is replaced while the payments ledger has no majority. Its old machine is kept as `machine-9`.
async fn leave_a_replica_behind() -> (Fleet, NodeId) {
    let mut fleet = Fleet::found(3).await;
    let old = fleet.node_on(2, PAYMENTS);
    disable(&fleet, fleet.node_on(1, PAYMENTS)).await;
    fleet.stop(2).await;
    fs::rename(fleet.path("machine-2"), fleet.path("machine-9")).unwrap();
    eventually("only the groups with a majority serve", async || {
        let statuses = fleet.statuses().await;
        let ready = |group| statuses.iter().filter(|it| it.id.group == group && it.role.ready).count();
        ([PAYMENTS, TICKETING, BUILDER].map(ready) == [0, 2, 2]).then_some(())
    })
    .await;
    fleet.change_but_leave_behind(&format!("replace-host h2 --address {}", fleet.address(102))).await;
    (fleet, old)
}

#[tokio::test]
async fn the_advice_for_a_replica_that_was_left_behind_revokes_no_healthy_node() {
    let (fleet, old) = leave_a_replica_behind().await;
    let survivor = fleet.node_on(0, PAYMENTS);
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();
    let healthy = fleet.nodes_on(2);

    let output = fleet.run(&format!("admin replace-replica {old} --on h2 --patience-s 2")).await;

    let revoked: Vec<_> = healthy.iter().filter(|id| !fleet.file().nodes.contains_key(id)).collect();
    assert!(revoked.is_empty(), "{revoked:?} are revoked: {output:?}");
}

#[tokio::test]
async fn a_replica_that_was_left_behind_can_be_chosen_though_only_its_data_is_left() {
    let (mut fleet, old) = leave_a_replica_behind().await;
    let name = format!("{}.{}", old.group, old.number);
    disable(&fleet, fleet.node_on(0, PAYMENTS)).await;

    fleet.run_admin(&format!("write-node {old}")).await.unwrap();

    fs::rename(fleet.path(&format!("left-behind/{name}")), fleet.path("machine-8")).unwrap();
    let [backup, data] = [9, 8].map(|host| fleet.path(&format!("machine-{host}/nodes/{name}/data")));
    fs::rename(backup, data).unwrap();
    fleet.boot(8, "");
    eventually("it has read its disk", async || {
        (fleet.admin().status(old).await.ok()?.role.replica?.standing != Standing::Loading).then_some(())
    })
    .await;
    fleet.run_admin(&format!("override {old} --accept-data-loss")).await.unwrap();
    assert_eq!(fleet.voters(PAYMENTS).await, [old.number]);
}

#[tokio::test]
async fn a_new_machine_at_the_old_address_is_not_given_the_replica_that_was_left_behind() {
    let (fleet, old) = leave_a_replica_behind().await;

    let output = fleet.run_admin(&format!("add-host h7 {}", fleet.address(2))).await;

    let folder = fleet.path(&format!("hosts/h7/nodes/{}.{}", old.group, old.number));
    assert!(!folder.exists(), "a second machine has a certificate for {old}: {output:?}");
}

#[tokio::test]
async fn a_replica_that_was_left_behind_can_be_replaced_after_its_group_has_grown() {
    let (mut fleet, old) = leave_a_replica_behind().await;
    fleet.ship(1);
    fleet.start(9, "");
    fleet.all_is_well().await;
    fleet.change("grow payments-0 --replicas 4").await;
    fleet.stop(9).await;
    eventually("it serves without the old machine", async || {
        let replicas = fleet.statuses().await.into_iter().filter(|it| it.role.ready);
        let replicas = replicas.filter_map(|it| it.role.replica);
        (replicas.filter(|it| it.id.group == PAYMENTS && it.standing == Standing::Good).count() == 3)
            .then_some(())
    })
    .await;

    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    fleet.change(&format!("replace-replica {old}")).await;
    assert!(!fleet.voters(PAYMENTS).await.contains(&old.number));
    fleet.all_is_well().await;
}

#[tokio::test]
async fn an_old_copy_of_the_operators_folder_is_refused_whatever_revision_is_written_in_it() {
    let mut fleet = Fleet::found(3).await;
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "operator", "backup"]).current_dir(fleet.path("")).status().unwrap();
    fleet.destroy(2).await;
    eventually("every group serves without it", async || {
        (fleet.statuses().await.iter().filter(|it| it.role.ready && it.role.replica.is_some()).count() == 6)
            .then_some(())
    })
    .await;
    fleet.change(&format!("replace-host h2 --address {}", fleet.address(102))).await;
    fleet.all_is_well().await;
    let (voters, path) = (fleet.voters(PAYMENTS).await, fleet.path("backup/network.toml"));

    // As `docs/operating/change.md` says to change the retention.
    let mut old = NetworkFile::load(&path).unwrap();
    (old.network.revision, old.network.retention_s) = (fleet.file().network.revision + 1, Some(86_400));
    old.save(&path).unwrap();
    let output = fleet.run("admin finish --operator backup --patience-s 8").await;

    assert_eq!(fleet.voters(PAYMENTS).await, voters, "{output:?}");
}

/// The folder is as `add-ledger` leaves it if the first builder group loses its majority just as the new
/// ledger is put into service.
#[tokio::test]
async fn a_revision_that_is_held_back_reaches_no_other_group_through_a_hosts_file() {
    let fleet = Fleet::found(3).await;
    fleet.run("admin add-ledger payments-1 --kind payments --patience-s 1").await.unwrap_err();
    let leader = fleet.leader(TICKETING).await.id;
    for id in fleet.file().group(BUILDER).into_iter().filter(|&id| fleet.host_of(id) != fleet.host_of(leader))
    {
        disable(&fleet, id).await;
    }
    let (mut file, estate) = (fleet.file(), fleet.path("operator/deployment.toml"));
    file.founding.clear();
    file.network.revision += 1;
    file.save(&fleet.path("operator/network.toml")).unwrap();
    file.save(&fleet.path("operator/network.saved.toml")).unwrap();
    let held_back =
        fs::read_to_string(&estate).unwrap().replace("is_held_back = false", "is_held_back = true");
    fs::write(&estate, held_back).unwrap();
    assert!(fleet.run("admin finish --patience-s 2").await.unwrap_err().contains("builder-0 to commit"));

    fleet.run_admin(&format!("reload {TICKETING}")).await.unwrap();

    let knows = fleet.admin().status(leader).await.unwrap().revision;
    assert!(
        knows < file.network.revision,
        "{leader} has revision {knows}, and {BUILDER} has not committed it"
    );
}
