//! `superbuilder admin change-key`, for a group.

use std::fs;

use sb_client::api;
use sb_protocol::{BundleId, GroupKey, KeyChange, Name, Receipt};
use sb_testkit::{assert_refused, copy};

use crate::backups::{lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::load::{Load, merchant};
use crate::operators::open;
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

fn last_change(fleet: &Fleet, group: Name) -> Option<KeyChange> {
    fleet.file().network.key_changes.of(group).last().cloned()
}

async fn receipt(fleet: &Fleet, id: BundleId) -> Receipt {
    fleet.client().call(api::GetReceipt { id }).await.unwrap()
}

/// Has `superbuilder verify` judge it by the operator's file, and the library by what a gateway says.
pub(crate) async fn verifies(fleet: &Fleet, receipt: &Receipt) -> bool {
    fs::write(fleet.path("receipt.json"), serde_json::to_vec(receipt).unwrap()).unwrap();
    let by_file = fleet.run("verify receipt.json --network operator/network.toml").await.is_ok();
    let served = fleet.client().call(api::GetNetwork {}).await.unwrap().network;
    assert_eq!(receipt.verify(&served).is_ok(), by_file);
    by_file
}

pub(crate) async fn new_receipt(fleet: &Fleet) -> Receipt {
    receipt(fleet, fleet.pay(true).await).await
}

async fn until_indexed(fleet: &Fleet, indexer: &Indexer) {
    let height = new_receipt(fleet).await.parts[0].block.header.height;
    let has_come = async || {
        let answer = indexer.holdings(merchant(PAYMENTS).1).await;
        (answer.as_of.heights.get(&PAYMENTS) >= Some(&height)).then_some(())
    };
    eventually("the indexer has the newest block", has_come).await;
}

#[tokio::test]
async fn every_groups_key_changes_under_load_with_a_host_down_and_the_command_killed_at_each_step() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    let (first_keys, indexer) = (fleet.file().network, Indexer::start(&fleet, "machine-0").await);
    let stolen = fs::read_to_string(fleet.path("operator/groups/payments-0.key")).unwrap();
    let stolen = GroupKey::from_secret(format!("0x{stolen}").parse::<sb_protocol::Hash>().unwrap().0);
    fleet.stop(2).await;

    // It is killed before it has told any node, and then after each further step.
    open(&fleet).await.change_group_key(PAYMENTS, sb_node::deploy::KeyGoal::SecretInService).unwrap();
    assert_refused(fleet.run("status").await, "the old key of payments-0 is still good");
    fleet.run_until("change-key payments-0", async || last_change(&fleet, PAYMENTS).unwrap().is_used).await;
    fleet.run_until("finish", async || last_change(&fleet, PAYMENTS).unwrap().is_done()).await;
    for group in [BUILDER, TICKETING] {
        let said = fleet.run_admin(&format!("change-key {group}")).await.unwrap();
        assert!(said.contains("does not answer") && last_change(&fleet, group).unwrap().is_done(), "{said}");
    }
    assert_eq!(fleet.file().network.key_changes.of(PAYMENTS).len(), 1);
    load.flows().await;

    // The host comes back with its old files, and no folder is copied to it.
    fleet.boot(2, "");
    let returned = fleet.node_on(2, PAYMENTS);
    let has_the_secret = async || {
        let is_ready = fleet.admin().status(returned).await.ok()?.role.ready;
        let saved = fs::read_to_string(fleet.path_of(returned, "group.key")).unwrap();
        (is_ready && saved.lines().count() == 2).then_some(())
    };
    eventually("its peers give it the secret", has_the_secret).await;
    fleet.all_is_well().await;
    for group in [PAYMENTS, BUILDER] {
        fleet.run_admin(&format!("lead {}", fleet.node_on(2, group))).await.unwrap();
    }
    load.flows().await;
    fleet.run_admin(&format!("restart {}", returned.group)).await.unwrap();
    let first = load.check().await.into_iter().find(|it| it.id.single_on().is_none()).unwrap();
    let first = receipt(&fleet, first.id).await;

    let mut last = new_receipt(&fleet).await;
    assert!(first.verify(&first_keys).is_ok() && last.verify(&first_keys).is_err());
    assert!(verifies(&fleet, &first).await && verifies(&fleet, &last).await);
    let block = &mut last.parts[0].block;
    block.signature = stolen.sign(&block.hash);
    assert!(!verifies(&fleet, &last).await, "the old key has signed a new block");
    until_indexed(&fleet, &indexer).await;
}

#[tokio::test]
async fn old_disks_are_noticed_and_an_override_and_a_restore_work_after_a_change_of_keys() {
    let mut fleet = Fleet::found(3).await;
    let first = new_receipt(&fleet).await;
    fleet.run("backup safe").await.unwrap();
    fleet.stop_all(0..3).await;
    let replicas = fleet.file().group(PAYMENTS);
    replicas.iter().for_each(|&id| copy(&fleet.path_of(id, ""), &fleet.path(&format!("old-{}", id.number))));
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    // A key that is only announced stays so through other changes, and a shop that has learnt it takes its receipts.
    fleet.run_admin("change-key payments-0 --only-announce").await.unwrap();
    fleet.run_admin("change-key builder-0").await.unwrap();
    fleet.run_admin("finish").await.unwrap();
    assert!(fleet.run("status").await.unwrap().contains("payments-0 has announced a new key"));
    let known_to_shop = fleet.client().call(api::GetNetwork {}).await.unwrap().network;
    assert!(!known_to_shop.key_changes.of(PAYMENTS)[0].is_used);
    let said = fleet.run_admin("change-key payments-0").await.unwrap();
    assert!(said.contains("has been stolen since, run this command once more"), "{said}");
    let second = new_receipt(&fleet).await;
    assert!(last_change(&fleet, PAYMENTS).unwrap().is_done() && second.verify(&known_to_shop).is_ok());

    // The ledger's disks and key files go back to before the change.
    fleet.stop_all(0..3).await;
    for &id in &replicas {
        let folder = fleet.path_of(id, "").components().as_path().to_owned();
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(fleet.path(&format!("old-{}", id.number)), folder).unwrap();
    }
    (0..3).for_each(|host| fleet.boot(host, ""));
    eventually("it has stopped", async || {
        drop(open(&fleet).await);
        fleet.statuses().await.into_iter().find_map(|status| status.role.replica?.stoppage)
    })
    .await;
    fleet.change(&format!("override {} --accept-data-loss", replicas[0])).await;
    fleet.all_is_well().await;
    let third = new_receipt(&fleet).await;

    let said = fleet.run("backup safe").await.unwrap();
    assert!(said.contains("Backup 2 is complete") && !said.contains("full backup"), "{said}");
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe").await;
    for old in [first, second, third] {
        assert!(verifies(&fleet, &old).await);
        assert_eq!(receipt(&fleet, old.verify(&fleet.file().network).unwrap()).await, old);
    }
    until_indexed(&fleet, &Indexer::start(&fleet, "machine-0").await).await;
}

#[tokio::test]
async fn a_change_of_keys_that_cannot_be_made_is_refused_with_its_cause() {
    let mut fleet = Fleet::found(3).await;
    let before = fleet.file();
    assert_refused(fleet.run_admin("change-key payments-9").await, "there is no group payments-9");
    assert_refused(fleet.run_admin("change-key archive-0").await, "has no key of its own");
    fleet.stop_all(1..3).await;
    assert_refused(fleet.run_admin("change-key payments-0").await, "has no ready majority");
    assert_eq!(fleet.file(), before);

    (1..3).for_each(|host| fleet.boot(host, ""));
    fleet.all_is_well().await;
    fleet.run_admin("change-key payments-0").await.unwrap();
    let mut undone = fleet.file();
    undone.network.revision += 1;
    undone.network.key_changes.0.get_mut(&PAYMENTS).unwrap()[0].old_key_up_to = None;
    sb_node::OperatorFolder::open(&fleet.path("operator")).unwrap().seal(&mut undone).unwrap();
    let refusal = fleet.admin().publish(fleet.node_on(0, BUILDER), &undone).await.unwrap_err();
    assert!(refusal.to_string().contains("is ever taken back"), "{refusal}");

    // A backup without the new secret could not be restored.
    let path = fleet.path("operator/groups/payments-0.key");
    fs::write(&path, fs::read_to_string(&path).unwrap().lines().next().unwrap()).unwrap();
    assert_refused(fleet.run("backup safe").await, "payments-0.key does not match the network file");
}

/// The operator does what the manual says after a theft.
#[tokio::test]
async fn one_change_of_a_key_ends_a_theft_though_a_key_was_announced_before() {
    let mut fleet = Fleet::found(3).await;
    fleet.run_admin("change-key payments-0 --only-announce").await.unwrap();
    let victim = fleet.node_on(1, PAYMENTS);
    let loot = async || {
        let secrets = fs::read_to_string(fleet.path_of(victim, "group.key")).ok()?;
        let key =
            |it| GroupKey::from_secret(format!("0x{it}").parse::<sb_protocol::Hash>().unwrap().0).public();
        Some(Vec::from_iter(secrets.split_whitespace().map(key))).filter(|it| it.len() == 2)
    };
    let stolen = eventually("the replica has both secrets", loot).await;

    fleet.change(&format!("replace-replica {victim}")).await;
    let estate = fs::read_to_string(fleet.path("operator/deployment.toml")).unwrap();
    assert!(!estate.contains("exposed_keys"), "the last release could not read the folder");
    fleet.run_admin("change-key payments-0").await.unwrap();

    let change = last_change(&fleet, PAYMENTS).unwrap();
    assert!(change.is_done());
    assert!(!stolen.contains(&change.key), "the thief has the key that is in service");
}

#[tokio::test]
async fn an_announced_key_outlasts_a_change_of_the_authority_only_if_the_operator_says_so() {
    let fleet = Fleet::found(3).await;
    for (flag, is_kept) in [("", false), (" --keep-announced", true)] {
        fleet.run_admin("change-key payments-0 --only-announce").await.unwrap();
        let announced = last_change(&fleet, PAYMENTS).unwrap().key;
        fleet.run_admin("change-key authority").await.unwrap();
        fleet.all_is_well().await;

        fleet.run_admin(&format!("change-key payments-0{flag}")).await.unwrap();

        let change = last_change(&fleet, PAYMENTS).unwrap();
        assert_eq!((change.is_done(), change.key == announced), (true, is_kept));
    }
}

#[tokio::test]
async fn a_gateway_that_was_down_while_a_key_changed_gives_out_the_new_one() {
    let mut fleet = Fleet::found(3).await;
    let gateway = sb_protocol::NodeId::gateway(0);
    let host = fleet.host_of(gateway);
    fleet.stop(host).await;
    fleet.run_admin("change-key payments-0").await.unwrap();

    fleet.boot(host, "");

    let client = sb_client::Client::new([fleet.file().nodes[&gateway].rpc_url().unwrap()]);
    let has_the_key = async || {
        let served = client.call(api::GetNetwork {}).await.ok()?.network;
        (served.key_changes == fleet.file().network.key_changes).then_some(served.revision)
    };
    let revision = eventually("it gives out the new key", has_the_key).await;
    assert!(revision < fleet.file().network.revision, "the test needs a gateway that has missed the change");
}

#[tokio::test]
async fn a_restore_with_a_folder_from_before_a_change_of_a_key_names_that() {
    let mut fleet = Fleet::found(3).await;
    copy(&fleet.path("operator"), &fleet.path("old-operator"));
    fleet.run_admin("change-key payments-0").await.unwrap();
    fleet.pay(true).await;
    fleet.stop_all(0..3).await;
    let archive = fleet.path_of(fleet.node_on(0, crate::ARCHIVES), "data");

    let restore = format!("restore {} --out restored --operator old-operator", archive.display());

    assert_refused(fleet.run(&restore).await, "a key that this operator's folder lacks");
}

#[tokio::test]
async fn an_operators_folder_from_before_a_change_of_the_authority_is_refused_as_out_of_date() {
    let fleet = Fleet::found(3).await;
    copy(&fleet.path("operator"), &fleet.path("old-operator"));
    fleet.run_admin("change-key authority").await.unwrap();
    fleet.all_is_well().await;

    let refusal = fleet.run("admin change-key payments-0 --operator old-operator").await.unwrap_err();

    assert!(refusal.contains("out of date") && !refusal.contains("has no ready majority"), "{refusal}");
}
