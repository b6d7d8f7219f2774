//! What is left of the networks that a restore has given up.

use sb_backup::{BackupOptions, Credentials, LiveArchive, Location};

use super::{assert_refused, copy, files_in, lose_everything, restore_and_start};
use crate::ARCHIVES;
use crate::fleet::Fleet;

/// Destroys the network, and restores the backup `safe`.
pub(super) async fn go_back(fleet: &mut Fleet) {
    lose_everything(fleet, 0..3).await;
    restore_and_start(fleet, "safe").await;
}

const CHECK: &str = "restore safe --out unused";

fn numbers_in(fleet: &Fleet, place: &str) -> Vec<u64> {
    let manifests = files_in(&fleet.path(place).join("manifests")).into_keys();
    manifests.map(|path| path.file_name().unwrap().to_string_lossy()[..10].parse().unwrap()).collect()
}

fn keep_an_archive(fleet: &Fleet, name: &str) {
    copy(&fleet.path_of(fleet.node_on(0, ARCHIVES), "data"), &fleet.path(name));
}

/// Restores the backup `safe` on other hosts. Also returns the path of that place.
async fn rehearse(fleet: &Fleet) -> (Fleet, String) {
    let mut rehearsal = Fleet::describe(3, "");
    let safe = fleet.path("safe").display().to_string();
    let moves = Vec::from_iter((0..3).map(|host| format!("--host h{host}={}", rehearsal.address(host))));
    restore_and_start(&mut rehearsal, &format!("{safe} {}", moves.join(" "))).await;
    (rehearsal, safe)
}

/// The table of the cut that a command has printed.
fn table_in(said: &str) -> Vec<&str> {
    said.lines().filter(|line| line.ends_with("all that came later")).collect()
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

#[tokio::test]
async fn backups_go_on_after_a_restore_from_before_an_earlier_restore() {
    let mut fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    for _ in 0..2 {
        go_back(&mut fleet).await;
        fleet.run("backup safe").await.unwrap();
    }
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe --number 1").await;
    let paid = fleet.pay(true).await;

    for _ in 0..3 {
        fleet.run("backup safe --keep 2").await.unwrap();
    }

    assert_eq!(numbers_in(&fleet, "safe"), [1, 2, 3, 5, 6]);
    assert_refused(fleet.run(CHECK).await, "The newest is 6, which lacks some of what these hold: 2, 3.");
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe --number 6").await;
    fleet.assert_applied(paid).await;
    let abandoned = files_in(&fleet.path("safe/manifests")).into_keys().skip(1).take(2);
    abandoned.for_each(|manifest| std::fs::remove_file(manifest).unwrap());
    assert_refused(fleet.run(CHECK).await, "the source is intact");
}

#[tokio::test]
async fn a_rehearsals_backups_neither_hide_nor_prune_those_of_the_live_network() {
    let fleet = Fleet::found(3).await;
    for _ in 0..2 {
        fleet.run("backup safe").await.unwrap();
    }
    let (rehearsal, safe) = rehearse(&fleet).await;
    fleet.pay(true).await;

    let of_rehearsal = format!("backup {safe} --keep 2");
    rehearsal.run(&of_rehearsal).await.unwrap();
    fleet.run("backup safe").await.unwrap();
    for _ in 0..3 {
        rehearsal.run(&of_rehearsal).await.unwrap();
    }

    assert_eq!(numbers_in(&fleet, "safe"), [1, 2, 4, 6, 7]);
    assert_refused(fleet.run(CHECK).await, "The newest is 7, which lacks some of what these hold: 4.");
    assert_refused(fleet.run(&format!("{CHECK} --number 4")).await, "the source is intact");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_backup_keeps_its_number_and_its_objects_while_another_network_takes_several() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    let (rehearsal, safe) = rehearse(&fleet).await;
    let operator = sb_node::OperatorFolder::open(&fleet.path("operator")).unwrap();
    let (admin, runtime, meanwhile) =
        (operator.admin().unwrap(), tokio::runtime::Handle::current(), std::sync::Once::new());
    let options = BackupOptions { keep: 2, verify: false, credentials: Credentials::Environment };
    let command = format!("backup {safe} --keep 2");

    let taken = tokio::task::block_in_place(|| {
        sb_backup::take_from(&operator, &Location::Folder(safe.into()), options, |id, handle| {
            meanwhile.call_once(|| {
                let said = runtime.block_on(async { rehearsal.run(&command).await }).unwrap();
                assert!(said.contains("Backup 3 is complete"), "{said}");
                // As if the slow backup had written it already.
                let object =
                    fleet.path("safe/objects").join(format!("0000000002-{}", sb_protocol::Hash::default()));
                std::fs::write(&object, "").unwrap();
                (0..2).for_each(|_| _ = runtime.block_on(async { rehearsal.run(&command).await }).unwrap());
                assert!(object.exists());
            });
            LiveArchive::new(id, &admin, handle)
        })
    })
    .unwrap();

    assert_eq!((taken.number, numbers_in(&fleet, "safe")), (2, vec![1, 2, 4, 5]));
    let said = fleet.run(&format!("{CHECK} --number 2")).await.unwrap_err();
    assert!(said.contains("the source is intact"), "{said}");
    assert_eq!(table_in(&said), table_in(&taken.summary.to_string()));
}

#[tokio::test]
async fn a_number_that_two_networks_share_restores_neither_unasked() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    let (rehearsal, safe) = rehearse(&fleet).await;
    // Neither sees the other's backup, as with release 0.4.0 when they began at once.
    copy(&fleet.path("safe"), &fleet.path("other"));
    let taken = fleet.run("backup other").await.unwrap();
    rehearsal.run(&format!("backup {safe}")).await.unwrap();
    for (path, bytes) in files_in(&fleet.path("other")) {
        std::fs::write(fleet.path("safe").join(path.strip_prefix(fleet.path("other")).unwrap()), bytes)
            .unwrap();
    }

    assert_refused(fleet.run(&format!("{CHECK} --number 2")).await, "each have a backup 2");
    let said = fleet.run(&format!("{CHECK} --number 2 --manifest 0000000002-1-")).await.unwrap_err();
    assert!(said.contains("the source is intact"), "{said}");
    assert_eq!(table_in(&said), table_in(&taken));
}

#[tokio::test]
async fn a_second_restore_does_not_bring_back_unasked_what_the_first_gave_up() {
    let mut fleet = Fleet::found(3).await;
    for _ in 0..2 {
        fleet.pay(true).await;
        fleet.run("backup safe").await.unwrap();
    }
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe --number 1").await;

    assert_refused(fleet.run(CHECK).await, "backup 1 has been restored, and 2 would bring back");
    assert_refused(fleet.run(&format!("{CHECK} --number 1")).await, "the source is intact");
}

#[tokio::test]
async fn the_restored_operators_folder_knows_of_a_restore_that_the_backups_place_does_not() {
    let mut fleet = Fleet::found(3).await;
    for _ in 0..2 {
        fleet.pay(true).await;
        fleet.run("backup safe").await.unwrap();
    }
    fleet.stop_all(0..3).await;
    keep_an_archive(&fleet, "archive");
    fleet.run("restore archive --out of-archive --accept-data-loss").await.unwrap();
    fleet.run("restore safe --number 1 --out of-backup --accept-data-loss").await.unwrap();
    // As if the place could only be read.
    std::fs::remove_dir_all(fleet.path("safe/given-up")).unwrap();

    assert_refused(fleet.run(CHECK).await, "the source is intact");
    assert_refused(
        fleet.run(&format!("{CHECK} --operator of-archive/operator")).await,
        "restored from archives",
    );
    assert_refused(
        fleet.run(&format!("{CHECK} --operator of-backup/operator")).await,
        "backup 1 has been restored",
    );
}

#[tokio::test]
async fn a_network_that_is_abandoned_for_its_newest_backup_and_backs_up_again_is_not_restored_unasked() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    let _live = rehearse(&fleet).await;
    fleet.pay(true).await;
    fleet.run("backup safe").await.unwrap();

    assert!(fleet.run(CHECK).await.unwrap_err().contains("--number"), "it takes the abandoned network");
}
