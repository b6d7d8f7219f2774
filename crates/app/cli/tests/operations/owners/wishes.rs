//! Any wish of an owner that is unfinished can be replaced or taken back, and one that stands is carried out.

use sb_client::ApiError;
use sb_protocol::Refusal;
use sb_testkit::assert_refused;

use super::{Owner, PARKING, park, purchase, send, sign};
use crate::backups::{boot_restored, lose_everything};
use crate::fleet::Fleet;
use crate::load::SEED;
use crate::{eventually, id};

async fn accept(fleet: &Fleet, owner: &Owner) -> Result<String, String> {
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    fleet.run_admin("accept charter.toml").await
}

#[tokio::test]
async fn a_charter_that_is_refused_or_cannot_be_carried_out_is_replaced() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    owner.run(&format!("add-host a4 {}", fleet.address(14))).await.unwrap();
    fleet.run_admin(&format!("add-host spare {}", fleet.address(14))).await.unwrap();

    owner.sign("grow --replicas 4 --on a4").await;
    assert_refused(accept(&fleet, &owner).await, "belongs to another party");
    owner.sign("grow --replicas 3").await;
    owner.get_accepted(&fleet, "finish", 3).await;
    assert_refused(owner.run("grow --replicas 3").await, "3 replicas already");

    // Another replica dies than the one that the charter drops.
    owner.sign("replace-replica parking-0/0 --on a3").await;
    owner.running.remove(&1);
    eventually("it has died", async || owner.admin().status(id("parking-0/1")).await.err()).await;
    assert_refused(accept(&fleet, &owner).await, "no ready majority without parking-0/0");
    owner.run(&format!("add-host a5 {}", fleet.address(15))).await.unwrap();
    owner.sign("replace-replica parking-0/1 --on a5").await;

    // The machine of the new replica never starts.
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    fleet
        .run_until("accept charter.toml", async || !fleet.file().nodes.contains_key(&id("parking-0/1")))
        .await;
    assert_refused(fleet.run("admin finish --patience-s 3").await, "its owner to start parking-0/5");
    fleet.run_admin("change-key authority --without parking-0").await.unwrap();
    owner.sign("replace-replica parking-0/5 --on a3").await;
    owner.get_accepted(&fleet, "finish", 6).await;

    assert_eq!(fleet.voters(PARKING).await, [0, 2, 6]);
    owner.all_is_well(&fleet).await;
    park(&fleet, 1).await;
}

#[tokio::test]
async fn the_operator_can_accept_a_charter_and_then_the_one_that_was_to_replace_it() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    owner.sign("grow --replicas 4").await;
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    owner.sign("replace-replica parking-0/0").await;

    fleet.run_until("accept charter.toml", async || fleet.file().group(PARKING).len() == 4).await;
    owner.get_accepted(&fleet, "finish", 3).await;

    assert_eq!(fleet.voters(PARKING).await, [1, 2, 4]);
    owner.all_is_well(&fleet).await;
}

#[tokio::test]
async fn an_override_carries_a_wish_to_leave_but_no_charter_that_was_refused() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    park(&fleet, 1).await;
    fleet.run_admin(&format!("add-host spare {}", fleet.address(13))).await.unwrap();
    owner.sign("grow --replicas 4").await;
    assert_refused(accept(&fleet, &owner).await, "belongs to another party");
    owner.sign("leave --only-close").await;
    owner.lose_every_machine().await;

    owner.sign("override --on a0").await;
    owner.get_accepted(&fleet, "override --on a0 --network network.toml --accept-data-loss", 4).await;

    let refusal = fleet.client().send(sign(&fleet, &sb_lab::workload::user(SEED, 0), purchase())).await;
    assert_eq!(refusal, Err(ApiError::from(Refusal::LedgerClosed { step: 2, ledger: PARKING })));
}

#[tokio::test]
async fn a_consent_to_a_restore_is_given_again_with_other_addresses() {
    let mut fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    let is_in_a_backup = async || fleet.run("backup safe").await.ok().filter(|it| it.contains("parking-0"));
    eventually("a backup has the ledger", is_in_a_backup).await;
    owner.lose_every_machine().await;
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    send(&fleet.path("restored/owners/parking-0"), &owner.path("share"));
    boot_restored(&mut fleet);
    owner.run("restore share --accept-data-loss").await.unwrap();

    let moved = fleet.address(20);
    owner.run(&format!("restore share --accept-data-loss --host a0={moved}")).await.unwrap();

    assert!(owner.charter().replicas.values().any(|it| it.address == moved));
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    let is_accepted = async || fleet.file().nodes.values().any(|it| it.address == moved);
    fleet.run_until("accept charter.toml", is_accepted).await;
}
