//! Each of `superbuilder admin`'s changes, under load.

use std::collections::BTreeSet;

use sb_client::api;
use sb_node::admin::Standing;
use sb_node::{HostFolder, NetworkFile};
use sb_protocol::{Name, Status};

use crate::fleet::Fleet;
use crate::load::{Load, transaction};
use crate::operators::found_with_archives_apart;
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

const GROUPS: [Name; 3] = [PAYMENTS, TICKETING, BUILDER];

#[tokio::test]
async fn init_gives_each_host_only_its_own_nodes_and_keys() {
    let fleet = Fleet::init(4).await;
    for group in GROUPS {
        let hosts: BTreeSet<u8> = fleet.file().group(group).into_iter().map(|id| fleet.host_of(id)).collect();
        assert_eq!(hosts.len(), 3);
    }
    let first_leaders: BTreeSet<u8> = GROUPS.map(|group| fleet.host_of(fleet.file().group(group)[0])).into();
    assert_eq!(first_leaders.len(), GROUPS.len());
    for host in 0..4 {
        let folder = HostFolder::at(&fleet.path(&format!("hosts/h{host}")));
        assert_eq!(BTreeSet::from_iter(folder.nodes().unwrap()), BTreeSet::from_iter(fleet.nodes_on(host)));
        let shared: BTreeSet<_> =
            folder.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(shared, ["authority.pem", "genesis.toml", "network.toml", "nodes"].map(Into::into).into());
    }
}

#[tokio::test]
async fn empty_hosts_never_found_a_network_by_themselves() {
    let mut fleet = Fleet::init(3).await;
    (0..3).for_each(|host| fleet.start(host, ""));
    let replicas = eventually("every replica runs", async || {
        let replicas: Vec<_> =
            fleet.statuses().await.into_iter().filter_map(|status| status.role.replica).collect();
        (replicas.len() == 9).then_some(replicas)
    });
    replicas.await;
    assert!(fleet.run("admin finish --patience-s 3").await.unwrap_err().contains("to have a leader"));
    for replica in fleet.statuses().await.into_iter().filter_map(|status| status.role.replica) {
        assert_eq!((replica.standing == Standing::Good, replica.last_index), (false, 0));
    }
}

#[tokio::test]
async fn a_dead_machine_is_replaced() {
    let mut fleet = Fleet::found(3).await;
    let with_gateway = fleet.host_of(fleet.file().group(sb_protocol::NodeId::GATEWAYS)[0]);
    let without_gateway =
        (0..3).find(|&host| fleet.nodes_on(host).iter().all(|id| !id.is_gateway())).unwrap();
    let load = Load::start(fleet.client()).await;
    fleet.destroy(with_gateway).await;
    fleet
        .change(&format!("replace-host h{with_gateway} --address {}", fleet.address(100 + with_gateway)))
        .await;
    fleet.all_is_well().await;
    for group in GROUPS {
        assert_eq!(fleet.voters(group).await, fleet.file().network.members(group).unwrap());
        assert_eq!(fleet.voters(group).await.last(), Some(&3));
    }

    // From here on nothing commits without the new machine.
    fleet.destroy(without_gateway).await;
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn groups_grow_from_three_replicas_to_five() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let load = Load::start(fleet.client()).await;
    assert!(fleet.run_admin("grow payments-0 --replicas 5").await.unwrap_err().contains("too few"));
    for host in [3, 4] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    for group in GROUPS {
        fleet.change(&format!("grow {group} --replicas 5")).await;
        assert_eq!(fleet.voters(group).await, [0, 1, 2, 3, 4]);
    }

    let spared = fleet.host_of(crate::id("gateway/0"));
    for host in (0..3).filter(|&host| host != spared) {
        fleet.destroy(host).await;
    }
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn a_ledger_is_added() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    fleet.change("add-ledger payments-1 --kind payments").await;
    assert!(fleet.file().founding.is_empty());
    Load::paying_on(Name::new("payments-1"), fleet.client()).await.check().await;
    load.check().await;
}

#[tokio::test]
async fn a_builder_group_is_added_and_no_id_changes_its_home() {
    let mut fleet = Fleet::found(3).await;
    let (before, load) = (fleet.file().network, Load::start(fleet.client()).await);
    fleet.change("add-builder-group builder-1 --notice-s 8").await;
    let NetworkFile { network, announcement, .. } = fleet.file();
    assert_eq!(announcement, None);
    let from_s = network.builders[1].from_expiry_s;
    for group in &network.builders {
        load.applies(|id| id.expiry_s() >= from_s && network.home(id) == Some(group.name)).await;
    }
    for ended in load.check().await.iter().filter(|ended| ended.id.expiry_s() < from_s) {
        assert_eq!(network.home(&ended.id), before.home(&ended.id));
    }
}

#[tokio::test]
async fn no_builder_group_is_added_while_a_node_cannot_hear_of_it() {
    let mut fleet = Fleet::found(3).await;
    let before = fleet.file();
    fleet.stop(2).await;
    assert!(
        fleet.run_admin("add-builder-group builder-1").await.unwrap_err().contains("every node must be up")
    );
    assert_eq!(fleet.file(), before);
}

#[tokio::test]
async fn a_new_builder_group_is_put_off_until_every_builder_replica_has_heard() {
    let fleet = Fleet::found(3).await;
    // Its nodes still answer, but can save no new revision.
    let (path, before) = (fleet.path("machine-2/network.toml"), fleet.file());
    std::fs::write(&path, "unreadable").unwrap();
    let adding =
        tokio::spawn(fleet.run_admin("add-builder-group builder-1 --replicas 1 --on h0 --notice-s 8"));
    let from_s = async || Some(fleet.file().network.builders.get(1)?.from_expiry_s);
    let first_s = eventually("the group is announced", from_s).await;
    let is_put_off = async || {
        fleet.ship(0);
        from_s().await.filter(|&from_s| from_s > first_s + 8)
    };
    eventually("its share is put off by more than the notice", is_put_off).await;
    assert!(fleet.file().announcement.is_some() && !adding.is_finished());

    before.save(&path).unwrap();
    adding.await.unwrap().unwrap();
    assert_eq!(fleet.file().announcement, None);
    fleet.all_is_well().await;
}

#[tokio::test]
async fn every_node_is_restarted_in_turn_and_no_slot_is_missed() {
    let fleet = Fleet::found(3).await;
    let (client, load) = (fleet.client(), Load::start(fleet.client()).await);
    let head = async |ledger| client.call(api::GetHead { ledger }).await.unwrap();
    let (before, heads) = (fleet.statuses().await, [head(PAYMENTS).await, head(TICKETING).await]);
    fleet.run_admin("restart").await.unwrap();
    load.flows().await;

    let after = fleet.statuses().await;
    assert_eq!(after.len(), before.len());
    assert!(before.iter().zip(&after).all(|(before, after)| before.run != after.run));
    for (ledger, first) in [PAYMENTS, TICKETING].into_iter().zip(heads) {
        let last = head(ledger).await;
        assert_eq!(last.height - first.height, last.slot - first.slot);
    }
    load.check().await;
}

#[tokio::test]
async fn leaders_are_spread_over_the_hosts() {
    let fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    let leading_hosts = async || {
        let leaders = fleet.statuses().await.into_iter().filter(|status| status.role.leading);
        leaders.map(|status| fleet.host_of(status.id)).collect::<BTreeSet<u8>>()
    };
    for node in fleet.nodes_on(0).into_iter().filter(|&id| fleet.file().is_replica(id)) {
        fleet.run_admin(&format!("lead {node}")).await.unwrap();
    }
    assert_eq!(leading_hosts().await, [0].into());
    fleet.run_admin("spread-leaders").await.unwrap();
    assert_eq!(leading_hosts().await, [0, 1, 2].into());
    load.check().await;
}

#[tokio::test]
async fn an_override_revives_a_group_that_has_lost_its_majority() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let kept = fleet.host_of(crate::id("gateway/0"));
    let survivors: Vec<_> = fleet.nodes_on(kept).into_iter().filter(|id| !id.is_gateway()).collect();
    let needless = fleet.run_admin(&format!("override {} --accept-data-loss", survivors[0])).await;
    assert!(needless.unwrap_err().contains("needs no override"));

    for survivor in &survivors {
        fleet.run_admin(&format!("lead {survivor}")).await.unwrap();
    }
    let load = Load::start(fleet.client()).await;
    for host in (0..3).filter(|&host| host != kept) {
        fleet.destroy(host).await;
    }
    let stepped_down =
        async || fleet.statuses().await.iter().all(|status| !status.role.leading).then_some(());
    eventually("the lone leaders step down", stepped_down).await;
    // One of the gateways is gone, so a ledger cannot know that it loses nothing.
    let commands = survivors
        .iter()
        .map(|id| tokio::spawn(fleet.run_admin(&format!("override {id} --accept-data-loss"))));
    for (survivor, command) in survivors.iter().zip(Vec::from_iter(commands)) {
        command.await.unwrap().unwrap();
        assert_eq!(fleet.voters(survivor.group).await, [survivor.number]);
    }
    load.flows().await;
    load.check().await;

    let output = fleet.run("admin grow payments-0 --replicas 3 --patience-s 3").await.unwrap_err();
    assert!(output.contains("may be down"), "{output}");
    for host in [3, 4] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    fleet.change("grow payments-0 --replicas 2").await;
    assert!(fleet.run("status").await.unwrap_err().contains("payments-0 has two replicas"));
    fleet.change("grow payments-0 --replicas 3").await;
    let hosts: BTreeSet<u8> = fleet.file().group(PAYMENTS).into_iter().map(|id| fleet.host_of(id)).collect();
    assert_eq!(hosts, [kept, 3, 4].into());
    assert_eq!(fleet.voters(PAYMENTS).await[1..], [3, 4]);
    let report = fleet.client().send_and_wait(transaction(fleet.file().network.name, PAYMENTS, true)).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));
}
