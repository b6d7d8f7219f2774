//! What a command that was killed leaves in the folders must not harm the next one.

use std::fs;

use sb_protocol::{Name, NodeId};

use crate::operators::{config_of, found, open, ready};
use crate::{PAYMENTS, eventually};

#[tokio::test]
async fn a_new_node_does_not_take_the_ports_of_a_voter_that_is_yet_to_be_removed() {
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h0', 'h1', 'h2'], \
        builder-0 = ['h0', 'h1', 'h2'], gateway = ['h1', 'h0'] }";
    let mut fleet = found(4, 3, placement).await;
    let old = fleet.node_on(3, PAYMENTS);
    // Both commands are killed before they have told any node.
    open(&fleet).await.replace_replica(old, &[Name::new("h2")]).unwrap();
    let new = open(&fleet).await.add_replicas(NodeId::GATEWAYS, 3, &[Name::new("h3")]).unwrap()[0];

    // Every host restarts, and the new gateway is quicker than the old voter.
    fleet.stop_all(0..4).await;
    let (config, aside) = (config_of(&fleet, old), fleet.path("node.toml"));
    fs::rename(&config, &aside).unwrap();
    fs::copy(fleet.path("hosts/h3/network.toml"), fleet.path("machine-3/network.toml")).unwrap();
    (0..4).for_each(|host| fleet.start(host, ""));
    eventually("the gateway runs", async || fleet.admin().status(new).await.ok()).await;
    fs::rename(aside, config).unwrap();

    eventually("all three voters serve", async || (ready(&fleet, PAYMENTS).await == 3).then_some(())).await;
}

#[tokio::test]
async fn a_new_machine_at_the_old_address_gets_the_old_ports() {
    let fleet = found(3, 3, "").await;
    let ports = |ids: Vec<NodeId>| ids.iter().map(|id| fleet.file().nodes[id].peer_port).max();
    let before = ports(fleet.nodes_on(2));

    let new = open(&fleet).await.replace_host(Name::new("h2"), None).unwrap();

    assert_eq!(ports(new), before);
}

#[tokio::test]
async fn a_group_does_not_get_the_key_of_a_withdrawn_one_whose_command_was_killed() {
    let fleet = found(3, 3, "").await;
    let (name, path) = (Name::new("payments-1"), fleet.path("operator/groups/payments-1.key"));
    let add = async || open(&fleet).await.add_ledger(name, Name::new("payments"), 3, &[]).unwrap();
    add().await;
    let (old_key, kept) = (fleet.file().network.group_id(name), fleet.path("kept.key"));
    fs::copy(&path, &kept).unwrap();
    fleet.run_admin("withdraw-ledger payments-1").await.unwrap();
    // As the command leaves it if it is killed just after its save.
    fs::rename(kept, path).unwrap();

    add().await;

    assert_ne!(fleet.file().network.group_id(name), old_key);
}

#[tokio::test]
async fn a_draft_of_a_groups_key_does_not_stay_with_a_host_that_has_lost_its_replica() {
    let mut fleet = found(4, 3, "placement = { payments-0 = ['h0', 'h1', 'h2'] }").await;
    let old = fleet.node_on(2, PAYMENTS);
    let folder = fleet.path(&format!("hosts/h2/nodes/{PAYMENTS}.{}", old.number));
    // As a command leaves it that is killed while it writes the key.
    fs::copy(folder.join("group.key"), folder.join("group.0123456789abcdef")).unwrap();

    fleet.change(&format!("replace-replica {old} --on h3")).await;

    assert!(!folder.exists(), "the next machine of that name would get the key");
}
