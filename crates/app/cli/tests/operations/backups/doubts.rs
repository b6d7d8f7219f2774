//! Ids that were told as applied after the cut, under a network file that the backup never saw.

use std::collections::BTreeMap;
use std::time::Duration;

use sb_client::{ApiError, api};
use sb_node::deploy::Setup;
use sb_node::{Announcement, NetworkFile, OperatorFolder};
use sb_protocol::{Bundle, BundleId, Name, Status};

use super::repeats::go_back;
use super::{copy, lose_everything, start_restored};
use crate::fleet::Fleet;
use crate::load::transaction;
use crate::operators::edit;
use crate::{PAYMENTS, eventually};

async fn assert_in_doubt(fleet: &Fleet, id: BundleId) {
    let answer = fleet.client().with_patience(Duration::from_secs(5)).call(api::GetStatus { id }).await;
    assert_eq!(answer.map(|it| it.status), Err(ApiError::InDoubt));
}

fn save_sealed(fleet: &Fleet, mut file: NetworkFile) {
    OperatorFolder::open(&fleet.path("operator")).unwrap().seal(&mut file).unwrap();
    for name in ["operator/network.toml", "operator/network.saved.toml"] {
        file.save(&fleet.path(name)).unwrap();
    }
}

/// Adds a ledger, and restores a backup from before that. Returns a single that had landed on it.
async fn lose_a_ledger(fleet: &mut Fleet) -> BundleId {
    fleet.run("backup safe").await.unwrap();
    let told = add_a_ledger(fleet).await;
    go_back(fleet).await;
    told
}

async fn add_a_ledger(fleet: &mut Fleet) -> BundleId {
    fleet.change("add-ledger payments-1 --kind payments").await;
    let single = transaction(fleet.file().network.name, Name::new("payments-1"), false);
    let told = fleet.client().send_and_wait(single).await.unwrap();
    assert!(matches!(told.status, Status::Applied { .. }));
    told.id
}

#[tokio::test]
async fn a_ledger_that_is_added_again_denies_no_single_of_the_one_that_was_given_up() {
    let mut fleet = Fleet::found(3).await;
    let founded = fleet.client().call(api::GetNetwork {}).await.unwrap();
    let told = lose_a_ledger(&mut fleet).await;

    fleet.change("add-ledger payments-1 --kind payments").await;

    assert_in_doubt(&fleet, told).await;
    let restored = fleet.client().call(api::GetNetwork {}).await.unwrap();
    assert_eq!([founded.fixed_places, restored.fixed_places], [None, Some(founded.network.ledgers.len())]);
}

#[tokio::test]
async fn a_ledger_that_is_added_with_a_genesis_after_a_restore_has_no_fixed_place() {
    let mut fleet = Fleet::found(3).await;
    let founded = fleet.file().network.ledgers.len();
    lose_a_ledger(&mut fleet).await;
    std::fs::write(fleet.path("east.json"), r#"{ "alloc": {} }"#).unwrap();

    fleet.change("add-ledger east --kind evm --genesis east.json").await;
    fleet.run_admin("restart gateway").await.unwrap();

    let ask = async || fleet.client().call(api::GetNetwork {}).await.ok();
    let info = eventually("a gateway answers", ask).await;
    assert_eq!((info.network.ledgers.len(), info.fixed_places), (founded + 1, Some(founded)));
}

#[tokio::test]
async fn a_restore_that_loses_an_announced_builder_group_leaves_the_others_in_service() {
    let (fleet, scenario) =
        (Fleet::describe(3, ""), "seed = 1\nduration_s = 1\nnetwork = { payments = 1, builder_groups = 3 }");
    std::fs::write(fleet.path("scenario.toml"), scenario).unwrap();
    fleet.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap();
    let operator = OperatorFolder::open(&fleet.path("operator")).unwrap();
    let file = NetworkFile { announcement: Some(Announcement { notice_s: 8 }), ..fleet.file() };
    let lost = file.new_builder().into_iter().collect();
    save_sealed(&fleet, file);

    let renewed = Setup::read(&operator)
        .unwrap()
        .renew(&fleet.path("new"), &BTreeMap::new(), &lost, &[].into())
        .unwrap();

    assert_eq!((renewed.file.network.builders.len(), renewed.file.new_builder()), (2, None));
}

#[tokio::test]
async fn a_surviving_archive_that_missed_a_ledger_restores_the_rest_and_denies_no_single_of_it() {
    let mut fleet = Fleet::found(3).await;
    let (paid, archive) = (fleet.pay(true).await, fleet.node_on(0, Name::new("archive-0")));
    // Once a later bundle has landed without another archive, this one has all that the first rests on.
    fleet.stop(1).await;
    fleet.pay(true).await;
    fleet.boot(1, "");
    fleet.all_is_well().await;
    fleet.stop(0).await;
    copy(&fleet.path(&format!("machine-0/nodes/archive-0.{}/data", archive.number)), &fleet.path("survivor"));
    fleet.boot(0, "");
    fleet.all_is_well().await;
    let told = add_a_ledger(&mut fleet).await;
    for host in 0..3 {
        fleet.destroy(host).await;
    }

    let said = fleet.run("restore survivor --out restored --accept-data-loss").await.unwrap();

    assert!(said.contains("payments-1 was added after the cut"), "{said}");
    lose_everything(&mut fleet, []).await;
    start_restored(&mut fleet).await;
    let status = fleet.client().call(api::GetStatus { id: paid }).await.unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    fleet.change("add-ledger payments-1 --kind payments").await;
    assert_in_doubt(&fleet, told).await;
}

#[tokio::test]
async fn a_single_with_a_longer_life_than_the_backup_allows_is_in_doubt() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    edit(&fleet, |file| file.network.max_lifetime_s = 600);
    fleet.run_admin("finish").await.unwrap();
    let payer = sb_protocol::Wallet::derive(crate::load::SEED, "user", 0);
    let steps = vec![sb_protocol::Step::transfer(PAYMENTS, payer.address(), payer.address(), 1)];
    let expires_at = (fleet.client().call(api::Ping {}).await.unwrap() / 1000) as u32 + 590;
    let bundle = Bundle { network: fleet.file().network.name, steps, expires_at, salt: Default::default() };
    let told = fleet.client().send_and_wait(payer.sign(bundle)).await.unwrap();
    assert!(matches!(told.status, Status::Applied { .. }), "{told:?}");

    go_back(&mut fleet).await;
    // By now the ledger has logged when it went on.
    for _ in 0..3 {
        fleet.pay(true).await;
    }

    assert_in_doubt(&fleet, told.id).await;
}
