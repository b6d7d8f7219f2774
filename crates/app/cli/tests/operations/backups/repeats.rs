//! What is left of the networks that a restore has given up.

use super::{assert_refused, copy, lose_everything, restore_and_start};
use crate::ARCHIVES;
use crate::fleet::Fleet;

/// Destroys the network, and restores the backup `safe`.
pub(super) async fn go_back(fleet: &mut Fleet) {
    lose_everything(fleet, 0..3).await;
    restore_and_start(fleet, "safe").await;
}

fn keep_an_archive(fleet: &Fleet, name: &str) {
    copy(&fleet.path_of(fleet.node_on(0, ARCHIVES), "data"), &fleet.path(name));
}

#[tokio::test]
async fn archives_from_two_restores_of_one_backup_are_refused() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    for name in ["first", "second"] {
        go_back(&mut fleet).await;
        fleet.pay(true).await;
        fleet.stop(0).await;
        keep_an_archive(&fleet, name);
        fleet.boot(0, "");
    }

    let restored = fleet.run("restore first second --out mixed --accept-data-loss").await;

    assert_refused(restored, "did not run together");
}

/// Known issue 170. Journal: journal/bugs/backups-after-a-second-restore.md.
#[tokio::test]
#[should_panic(expected = "the archives hold less")]
async fn backups_go_on_after_a_restore_from_before_an_earlier_restore() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    for _ in 0..2 {
        go_back(&mut fleet).await;
        fleet.run("backup safe").await.unwrap();
    }
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe --number 1").await;

    fleet.run("backup safe").await.unwrap();
}

#[tokio::test]
async fn an_operators_folder_that_lacks_a_ledger_of_the_archives_is_refused_whatever_its_revision() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    fleet.change("add-ledger payments-1 --kind payments").await;
    fleet.pay(true).await;
    let given_up = fleet.file().network.revision;
    keep_an_archive(&fleet, "old");
    go_back(&mut fleet).await;
    crate::operators::edit(&fleet, |file| file.network.revision = given_up);
    fleet.run_admin("finish").await.unwrap();

    assert_refused(fleet.run("restore old --out mixed --accept-data-loss").await, "other groups");
}
