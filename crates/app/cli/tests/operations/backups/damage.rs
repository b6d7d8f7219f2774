//! A damaged backup is refused, and the next one mends it.

use std::fs;

use super::buyers::Buyers;
use super::{assert_refused, files_in};
use crate::fleet::Fleet;

const RESTORE: &str = "restore safe --out new/restored --accept-data-loss";
const CHECK: &str = "restore safe --out new/restored";

#[tokio::test]
async fn a_backup_with_any_file_altered_cut_short_or_missing_is_refused_and_nothing_is_laid_out() {
    let mut fleet = Fleet::found(3).await;
    Buyers::start(&fleet).await.stop();
    fleet.run("backup safe").await.unwrap();
    fleet.stop_all(0..3).await;

    for (file, intact) in files_in(&fleet.path("safe")) {
        let name = file.file_name().unwrap().to_str().unwrap();
        let mut altered = intact.clone();
        altered[intact.len() / 2..][..4].iter_mut().for_each(|byte| *byte ^= 0x55);
        for (bytes, command) in [(&altered[..], RESTORE), (&intact[..intact.len() - 1], CHECK)] {
            fs::write(&file, bytes).unwrap();
            assert_refused(fleet.run(command).await, &format!("{name} is damaged"));
        }
        fs::remove_file(&file).unwrap();
        let is_manifest = file.parent().unwrap().ends_with("manifests");
        let reason = if is_manifest { "no complete backup".into() } else { format!("{name} is missing") };
        assert_refused(fleet.run(RESTORE).await, &reason);
        assert!(!fleet.path("new").exists());
        fs::write(&file, intact).unwrap();
    }
    fleet.run(RESTORE).await.unwrap();
}

#[tokio::test]
async fn a_later_backup_writes_again_what_an_earlier_one_has_lost() {
    let fleet = Fleet::found(3).await;
    type Harm = fn(&mut Vec<u8>);
    let harms: [(Harm, _, _); 3] = [
        (|bytes| bytes.clear(), "safe/objects", "backup safe"),
        (|bytes| bytes.reverse(), "safe/objects", "backup safe --verify"),
        (|bytes| bytes.reverse(), "safe/manifests", "backup safe"),
    ];
    fleet.run("backup safe").await.unwrap();
    for (harm, folder, backup) in harms {
        for (file, mut bytes) in files_in(&fleet.path(folder)) {
            harm(&mut bytes);
            fs::write(file, bytes).unwrap();
        }
        assert_refused(fleet.run(CHECK).await, "is damaged");
        fleet.run(backup).await.unwrap();
        assert_refused(fleet.run(CHECK).await, "the source is intact");
    }
}

#[tokio::test]
async fn mistaken_sources_and_destinations_are_refused_with_the_reason() {
    let (mut fleet, other) = (Fleet::found(3).await, Fleet::init(3).await);
    fleet.run("backup safe").await.unwrap();
    let before = files_in(&fleet.path("safe"));

    assert_refused(other.run(&format!("backup {}", fleet.path("safe").display())).await, "another network");
    for (arguments, reason) in [
        ("backup hosts.toml", "cannot create hosts.toml"),
        ("backup ftp://safe", "is not supported"),
        ("backup safe --keep 1", "--keep"),
        ("restore nowhere --out new", "nowhere"),
        ("restore safe safe --out new", "either one backup"),
        ("restore safe --number 7 --out new", "only the backups 1"),
        ("restore safe --out hosts --accept-data-loss", "is not empty"),
        ("restore safe --out safe --accept-data-loss", "is not empty"),
        ("restore safe --out new --host h0=a --host h1=a --accept-data-loss", "two hosts at a"),
    ] {
        assert_refused(fleet.run(arguments).await, reason);
    }
    fleet.stop_all(0..3).await;
    assert_refused(fleet.run("backup safe").await, "no archive");
    assert!(files_in(&fleet.path("safe")) == before && !fleet.path("new").exists());
}
