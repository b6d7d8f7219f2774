//! A change of the operator's that is left unfinished keeps no group from being recovered, and can be taken back.

use std::fs;

use sb_protocol::{Name, NodeId};

use crate::fleet::Fleet;
use crate::operators::{edit, open};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

/// Leaves the folder as `add-ledger` does if it is killed just as the new ledger is put into service.
fn hold_a_revision_back(fleet: &Fleet) {
    edit(fleet, |_| {});
    let path = fleet.path("operator/deployment.toml");
    let estate = fs::read_to_string(&path).unwrap();
    assert!(estate.contains("is_held_back = false"));
    fs::write(&path, estate.replace("is_held_back = false", "is_held_back = true")).unwrap();
}

/// Stops the replicas of `group`, and returns them.
async fn stop(fleet: &Fleet, group: Name) -> Vec<NodeId> {
    let replicas = fleet.file().group(group);
    for &id in &replicas {
        fs::rename(fleet.path_of(id, "node.toml"), fleet.path_of(id, "stopped.toml")).unwrap();
    }
    let are_gone = async || fleet.admin().statuses(replicas.clone()).await.values().all(Result::is_err);
    eventually("they have stopped", async || are_gone().await.then_some(())).await;
    replicas
}

#[tokio::test]
async fn any_group_can_be_overridden_while_a_revision_is_held_back() {
    let fleet = Fleet::found(3).await;
    for group in [BUILDER, TICKETING] {
        let earlier = fleet.pay(true).await;
        let chosen = stop(&fleet, group).await[0];
        fs::remove_dir_all(fleet.path_of(chosen, "data")).unwrap();
        fs::rename(fleet.path_of(chosen, "stopped.toml"), fleet.path_of(chosen, "node.toml")).unwrap();
        hold_a_revision_back(&fleet);

        fleet.run_admin(&format!("override {chosen} --accept-data-loss")).await.unwrap();

        assert_eq!(fleet.voters(group).await, [chosen.number]);
        fleet.assert_applied(earlier).await;
    }
    fleet.pay(true).await;
}

#[tokio::test]
async fn a_replica_that_never_starts_is_taken_back_and_one_that_recovers_is_not_counted_twice() {
    let mut fleet = Fleet::found(3).await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    fleet.run_until("grow payments-0 --replicas 4", async || !fleet.file().starting.is_empty()).await;

    fleet.run_admin("grow payments-0 --replicas 3").await.unwrap();

    assert_eq!(fleet.file().group(PAYMENTS).len(), 3);
    fleet.all_is_well().await;

    stop(&fleet, PAYMENTS).await;
    fleet.change("override payments-0 --on h3 --accept-data-loss").await;
    assert_eq!(open(&fleet).await.missing_replicas(PAYMENTS), 2);
}
