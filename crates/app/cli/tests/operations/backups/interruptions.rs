//! Either command can be killed, repeated, or run twice at once.

use std::time::Instant;

use tokio::time::timeout;

use super::buyers::Buyers;
use super::{assert_refused, await_first_times, cut_in, files_in, lose_everything, start_restored};
use crate::fleet::Fleet;

const CHECK: &str = "restore safe --out unused";
const KILLS: u32 = 20;

#[tokio::test]
async fn a_backup_or_a_restore_that_is_killed_at_any_point_can_be_repeated() {
    let mut fleet = Fleet::found(3).await;
    let buyers = Buyers::start(&fleet).await;
    let begun = Instant::now();
    fleet.run("backup safe").await.unwrap();
    let took = begun.elapsed();
    for step in 1..=KILLS {
        let _killed = timeout(took * step / KILLS, fleet.run("backup safe")).await;
        assert_refused(fleet.run(CHECK).await, "the source is intact");
        let _killed = timeout(took * step / KILLS, fleet.run(&format!("backup first-{step}"))).await;
        fleet.run(&format!("backup first-{step}")).await.unwrap();
        assert_refused(
            fleet.run(&format!("restore first-{step} --out unused")).await,
            "the source is intact",
        );
    }
    fleet.run("backup safe").await.unwrap();
    lose_everything(&mut fleet, 0..3).await;
    buyers.stop();

    let restore = "restore safe --out restored --accept-data-loss";
    let begun = Instant::now();
    let cut = cut_in(&fleet.run(restore).await.unwrap());
    let (took, whole) = (begun.elapsed(), files_in(&fleet.path("restored")).len());
    for step in 1..=KILLS {
        std::fs::remove_dir_all(fleet.path("restored")).unwrap();
        let mut command = fleet.command(restore).stdout(std::process::Stdio::null()).spawn().unwrap();
        tokio::time::sleep(took * step / KILLS).await;
        command.kill().await.unwrap();
        fleet.run(restore).await.unwrap();
        assert_eq!(files_in(&fleet.path("restored")).len(), whole);
    }
    let done = files_in(&fleet.path("restored"));
    assert!(fleet.run(restore).await.unwrap().contains("done already"));
    assert_refused(fleet.run("restore first-1 --out restored --accept-data-loss").await, "another restore");
    assert!(files_in(&fleet.path("restored")) == done);
    start_restored(&mut fleet).await;
    buyers.check(&fleet, cut).await;
}

#[tokio::test]
async fn backups_that_are_repeated_and_overlap_stay_intact_and_do_not_pile_up() {
    let fleet = Fleet::found(3).await;
    let buyers = Buyers::start(&fleet).await;
    let bytes = |folder| files_in(&fleet.path(folder)).values().map(Vec::len).sum::<usize>();
    fleet.run("backup safe").await.unwrap();
    let first = files_in(&fleet.path("safe/objects"));
    fleet.run("backup safe").await.unwrap();
    let mut second = files_in(&fleet.path("safe/objects"));
    second.retain(|path, _| !first.contains_key(path));
    assert!(second.values().all(|new| first.values().all(|old| old != new)));
    for _ in 0..15 {
        let (one, other) = tokio::join!(fleet.run("backup safe --keep 2"), fleet.run("backup safe --keep 2"));
        assert!(one.is_ok() && other.is_ok(), "{one:?} {other:?}");
        assert_refused(fleet.run(CHECK).await, "the source is intact");
    }
    buyers.stop();

    for destination in ["safe", "safe", "alone"] {
        fleet.run(&format!("backup {destination} --keep 2")).await.unwrap();
    }
    assert_eq!(files_in(&fleet.path("safe/manifests")).len(), 2);
    assert!(
        bytes("safe") < bytes("alone") * 3 / 2,
        "two backups take {}, and one {}",
        bytes("safe"),
        bytes("alone")
    );
}

#[tokio::test]
async fn of_backups_with_one_number_the_latest_is_restored() {
    let fleet = Fleet::found(3).await;
    await_first_times(&fleet).await;
    // None of these sees another's manifest, as if they had all begun at once.
    let (mut manifests, mut cuts) = (Vec::new(), Vec::new());
    while manifests.is_sorted() {
        fleet.pay(true).await;
        cuts.push(cut_in(&fleet.run("backup safe").await.unwrap()));
        manifests.extend(files_in(&fleet.path("safe/manifests")));
        std::fs::remove_file(&manifests.last().unwrap().0).unwrap();
    }
    manifests.iter().for_each(|(file, bytes)| std::fs::write(file, bytes).unwrap());
    assert_eq!(Some(cut_in(&fleet.run(CHECK).await.unwrap_err())), cuts.into_iter().max());
}
