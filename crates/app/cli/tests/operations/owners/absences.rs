//! An owner whose ledger is down holds up no change of keys, and that ledger leaves with no bundle split unseen.

use std::fs;

use sb_node::admin::UnsettledLink;
use sb_protocol::Name;
use sb_testkit::assert_refused;

use super::{Owner, PARKING, park};
use crate::fleet::Fleet;
use crate::{BUILDER, PAYMENTS};

#[tokio::test]
async fn keys_change_while_an_owner_is_away_and_its_ledger_serves_once_it_is_told() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    for host in 0..3 {
        fleet.run_admin(&format!("set-site h{host} site{host}")).await.unwrap();
    }
    assert!(fleet.run("status").await.unwrap().contains("any one of the 3 sites can be lost"));
    owner.stop_every_machine().await;

    for group in [PAYMENTS, BUILDER] {
        fleet.run_admin(&format!("change-key {group}")).await.unwrap();
        assert!(fleet.file().network.key_changes.of(group)[0].is_done());
    }
    crate::operators::edit(&fleet, |file| file.round_ms = 0);
    assert!(fleet.run_admin("finish").await.unwrap().contains("parking-0/0 does not answer"));

    (0..3).for_each(|host| owner.boot(host));
    fleet.run_admin("finish").await.unwrap();
    owner.all_is_well(&fleet).await;
    park(&fleet, 1).await;

    owner.stop_every_machine().await;
    assert_refused(fleet.run_admin("change-key authority").await, "--without parking-0");
    let said = fleet.run_admin("change-key authority --without parking-0").await.unwrap();
    assert!(said.contains("the old authority is retired"), "{said}");
}

#[tokio::test]
async fn an_absent_owners_ledger_leaves_only_once_its_last_bundles_are_listed_and_given_up() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    let id = park(&fleet, 1).await;
    owner.lose_every_machine().await;

    let refusal = fleet.run_admin("leave parking-0 --even-if-down").await.unwrap_err();

    assert!(refusal.contains(&id.to_string()) && refusal.contains("--accept-data-loss"), "{refusal}");
    assert_refused(fleet.run_admin("finish").await, "may lack its parts of bundles");
    assert!(!fleet.file().network.departures.has_left(PARKING));
    let list = fs::read_dir(fleet.path("operator/split")).unwrap().next().unwrap().unwrap().path();
    let link: UnsettledLink = serde_json::from_str(&fs::read_to_string(list).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(link.bundles()), [id]);
    let voters = link.with_its_votes.iter().flat_map(|it| &it.votes).map(|vote| vote.voter);
    assert_eq!(Vec::<Name>::from_iter(voters), [PARKING]);

    fleet.run_admin("leave parking-0 --even-if-down --accept-data-loss").await.unwrap();
    assert!(fleet.file().network.departures.has_left(PARKING));
    fleet.all_is_well().await;
}

/// Known issue 712b. Only the ledger's own key could finalize its last block.
#[tokio::test]
#[should_panic(expected = "bundles may be split")]
async fn an_absent_owners_ledger_leaves_with_nothing_given_up() {
    let fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    park(&fleet, 1).await;
    owner.lose_every_machine().await;
    fleet.run_admin("leave parking-0 --even-if-down").await.expect("bundles may be split");
}

#[tokio::test]
async fn a_builder_group_is_added_while_an_owner_is_away() {
    let mut fleet = Fleet::found(3).await;
    let mut owner = Owner::join(&fleet).await;
    owner.stop_every_machine().await;

    fleet.change("add-builder-group builder-1").await;

    fleet.pay(true).await;
    (0..3).for_each(|host| owner.boot(host));
    park(&fleet, 1).await;
    fleet.run_admin("finish").await.unwrap();
    owner.all_is_well(&fleet).await;
}
