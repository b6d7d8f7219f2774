//! A new node gets the edits that the operator has made to its group's configs.

use std::fs;
use std::path::PathBuf;

use sb_node::NodeConfig;
use sb_node::rpc::RpcConfig;
use sb_protocol::{Name, NodeId};

use crate::backups::{lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::operators::{folder_of, open};
use crate::{PAYMENTS, TICKETING};

fn config_file(fleet: &Fleet, id: NodeId) -> PathBuf {
    folder_of(fleet, fleet.host_of(id), id).join("node.toml")
}

fn policies(fleet: &Fleet, group: Name) -> Vec<toml::Table> {
    let policy = |id| NodeConfig::load(&config_file(fleet, id)).unwrap().policy;
    fleet.file().group(group).into_iter().map(policy).collect()
}

/// In the operator's folder and on the machines, or `status` would report the new replicas as different.
async fn deny_payments(fleet: &Fleet) -> toml::Table {
    let policy = toml::toml! { deny = ["0x0101010101010101010101010101010101010101"] };
    for id in fleet.file().group(PAYMENTS) {
        for path in [config_file(fleet, id), fleet.path_of(id, "node.toml")] {
            NodeConfig::edit(&path, |config| config.policy = policy.clone()).unwrap();
        }
    }
    fleet.run_admin("reload payments-0").await.unwrap();
    policy
}

#[tokio::test]
async fn every_new_replica_has_its_ledgers_policy() {
    let mut fleet = Fleet::found(3).await;
    let policy = deny_payments(&fleet).await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();

    fleet.change(&format!("replace-replica {} --on h0", fleet.node_on(0, PAYMENTS))).await;
    fleet.all_is_well().await;
    fleet.destroy(1).await;
    fleet.change(&format!("replace-host h1 --address {}", fleet.address(101))).await;
    fleet.change("grow payments-0 --replicas 4 --on h3").await;
    let rewritten = fleet.node_on(2, PAYMENTS);
    fs::remove_file(config_file(&fleet, rewritten)).unwrap();
    fleet.run_admin(&format!("write-node {rewritten}")).await.unwrap();

    assert_eq!(policies(&fleet, PAYMENTS), vec![policy; 4]);
    assert_eq!(policies(&fleet, TICKETING), vec![toml::Table::new(); 3]);
}

#[tokio::test]
async fn a_replica_that_had_no_config_yet_in_the_backup_is_restored_with_its_ledgers_policy() {
    let mut fleet = Fleet::found(3).await;
    let policy = deny_payments(&fleet).await;
    open(&fleet).await.replace_replica(fleet.node_on(0, PAYMENTS), &[Name::new("h0")]).unwrap();
    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;

    restore_and_start(&mut fleet, "safe").await;

    assert_eq!(policies(&fleet, PAYMENTS), vec![policy; 3]);
}

#[tokio::test]
async fn a_new_gateway_serves_as_the_one_that_it_replaces_or_joins() {
    let mut fleet = crate::operators::found(3, 3, "placement.gateway = ['h2', 'h2']").await;
    let rpc: RpcConfig = toml::from_str(
        "trusted_proxies = ['127.0.0.9']\ntls = { certificate = 'public.pem', key = 'public.key' }",
    )
    .unwrap();
    let public = config_file(&fleet, NodeId::gateway(1));
    NodeConfig::edit(&public, |config| config.rpc = rpc.clone()).unwrap();
    ["public.pem", "public.key"]
        .iter()
        .for_each(|name| fs::write(public.with_file_name(name), name).unwrap());
    fleet.destroy(2).await;

    open(&fleet).await.replace_host(Name::new("h2"), Some(fleet.address(102))).unwrap();
    open(&fleet).await.add_replicas(NodeId::GATEWAYS, 3, &[Name::new("h0")]).unwrap();

    for (number, expected) in [(2, &RpcConfig::default()), (3, &rpc), (4, &rpc)] {
        let path = config_file(&fleet, NodeId::gateway(number));
        let config: NodeConfig = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        assert_eq!(&config.rpc, expected, "gateway {number}");
        assert_eq!(path.with_file_name("public.key").exists(), expected.tls.is_some());
    }
}

#[tokio::test]
async fn status_reports_replicas_whose_policies_differ() {
    let fleet = Fleet::found(3).await;
    let give = async |numbers: &[u16], policy: &str| {
        for &number in numbers {
            let path = fleet.path_of(NodeId { group: PAYMENTS, number }, "node.toml");
            NodeConfig::edit(&path, |config| config.policy = policy.parse().unwrap()).unwrap();
        }
        fleet.run_admin("reload payments-0").await.unwrap();
    };

    give(&[1], "deny_assets = ['gala', 'opera']").await;
    let said = fleet.run("status").await.unwrap_err();
    assert!(said.contains("the replicas of payments-0 have different policies (0 and 2; 1)"), "{said}");

    give(&[0, 2], "order = 'offered'\ndeny_assets = ['opera', 'gala']").await;
    fleet.all_is_well().await;
}
