//! Any wish of an owner that is unfinished can be replaced or taken back, and one that stands is carried out.

use sb_client::ApiError;
use sb_protocol::Refusal;
use sb_testkit::{assert_refused, files_in};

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

const CONSENT: &str = "restore share --accept-data-loss";

/// A restored network, whose operator has yet to get the charter with which the owner has consented.
async fn consented() -> (Fleet, Owner) {
    let mut fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    let is_in_a_backup = async || fleet.run("backup safe").await.ok().filter(|it| it.contains("parking-0"));
    eventually("a backup has the ledger", is_in_a_backup).await;
    owner.lose_every_machine().await;
    lose_everything(&mut fleet, 0..3).await;
    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    send(&fleet.path("restored/owners/parking-0"), &owner.path("share"));
    boot_restored(&mut fleet);
    owner.run(CONSENT).await.unwrap();
    (fleet, owner)
}

#[tokio::test]
async fn a_consent_to_a_restore_is_given_again_with_other_addresses() {
    let (fleet, owner) = consented().await;

    let moved = fleet.address(20);
    owner.run(&format!("restore share --accept-data-loss --host a0={moved}")).await.unwrap();

    assert!(owner.charter().replicas.values().any(|it| it.address == moved));
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    let is_accepted = async || fleet.file().nodes.values().any(|it| it.address == moved);
    fleet.run_until("accept charter.toml", is_accepted).await;
}

#[tokio::test]
async fn a_consent_that_is_refused_keeps_the_data_and_a_repeat_lays_out_what_is_missing() {
    let (fleet, mut owner) = consented().await;
    let first_data = owner.path("hosts/a0/nodes/parking-0.3");
    let laid_out = files_in(&first_data);

    assert_refused(owner.run(&format!("{CONSENT} --host a9={}", fleet.address(20))).await, "no host a9");
    owner.run(CONSENT).await.unwrap();
    assert!(!laid_out.is_empty() && files_in(&first_data) == laid_out, "the restored data has changed");

    std::fs::remove_dir_all(owner.path("hosts")).unwrap();
    owner.run(CONSENT).await.unwrap();
    owner.get_accepted(&fleet, "finish --network network.toml", 3).await;
    owner.all_is_well(&fleet).await;
}

#[tokio::test]
async fn a_host_moves_after_an_unheard_acceptance_but_not_once_the_ledger_has_served() {
    let (fleet, mut owner) = consented().await;
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    fleet.run_until("accept charter.toml", async || !fleet.file().group(PARKING).is_empty()).await;

    // The tests find a host by its address, so the one that moves has no replica.
    owner.run(&format!("{CONSENT} --host a3={}", fleet.address(20))).await.unwrap();
    send(&owner.path("owner"), &owner.path("old-copy"));
    let first_data = owner.path("hosts/a0/nodes/parking-0.3");
    assert!(!files_in(&first_data).is_empty(), "data that the operator has accepted is gone");
    owner.get_accepted(&fleet, "finish --network network.toml", 3).await;

    assert_eq!(fleet.voters(PARKING).await, [6, 7, 8]);
    assert!(files_in(&first_data).is_empty());
    owner.all_is_well(&fleet).await;

    owner.stop_every_machine().await;
    owner.run(&format!("{CONSENT} --owner old-copy --host a3={}", fleet.address(21))).await.unwrap();
    send(&owner.path("old-copy/charter.toml"), &fleet.path("charter.toml"));
    assert_refused(fleet.run_admin("accept charter.toml").await, "its restored replicas have started");
}

/// The operator has accepted the replacement of a replica, and then the charter that was to take it back.
async fn taken_back_too_late() -> (Fleet, Owner) {
    let fleet = Fleet::found(3).await;
    let owner = Owner::join(&fleet).await;
    owner.sign("replace-replica parking-0/0 --on a3").await;
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    owner.sign("grow --replicas 3").await;
    let is_revoked = async || !fleet.file().nodes.contains_key(&id("parking-0/0"));
    fleet.run_until("accept charter.toml", is_revoked).await;
    accept(&fleet, &owner).await.unwrap();
    (fleet, owner)
}

/// Known issue 883.
#[tokio::test]
#[should_panic(expected = "the ledger is a replica short")]
async fn a_change_that_is_taken_back_too_late_costs_no_replica() {
    let (fleet, _owner) = taken_back_too_late().await;
    assert_eq!(fleet.file().group(PARKING).len(), 3, "the ledger is a replica short");
}

#[tokio::test]
async fn a_change_that_is_taken_back_too_late_is_reported_until_the_ledger_has_grown() {
    let (fleet, mut owner) = taken_back_too_late().await;

    let advice = "`superbuilder owner grow --replicas 3`";
    assert_refused(owner.run("finish").await, advice);
    assert_refused(owner.run("status").await, advice);
    assert_refused(fleet.run("status").await, advice);

    owner.sign("grow --replicas 3 --on a3").await;
    owner.get_accepted(&fleet, "finish", 4).await;
    assert_eq!(fleet.voters(PARKING).await, [1, 2, 4]);
    owner.all_is_well(&fleet).await;
}

#[tokio::test]
async fn a_backup_expects_nothing_of_restored_replicas_that_have_yet_to_start() {
    let (fleet, owner) = consented().await;
    send(&owner.path("owner/charter.toml"), &fleet.path("charter.toml"));
    fleet.run_until("accept charter.toml", async || !fleet.file().group(PARKING).is_empty()).await;

    let is_in_a_backup = async || fleet.run("backup safe").await.ok().filter(|it| it.contains("parking-0"));
    let said = eventually("a backup has the ledger", is_in_a_backup).await;

    assert!(said.contains("nothing more"), "the ledger counts towards the age of the cut: {said}");
}
