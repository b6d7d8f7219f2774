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
async fn a_backup_that_is_not_verified_builds_on_no_rotten_object() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    for (file, mut bytes) in files_in(&fleet.path("safe/objects")) {
        bytes.reverse();
        fs::write(file, bytes).unwrap();
    }

    fleet.run("backup safe").await.unwrap();

    let said = fleet.run(CHECK).await.unwrap_err();
    assert!(!said.contains("is damaged"), "a complete backup is built on rot: {said}");
    assert!(said.contains("the source is intact"), "{said}");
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

#[tokio::test]
async fn verifying_leaves_no_rotten_object_for_an_overlapping_backup_to_hand_on() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    let mut rotten = files_in(&fleet.path("safe/objects"));
    for (file, bytes) in &mut rotten {
        bytes.reverse();
        fs::write(file, bytes).unwrap();
    }
    fleet.run("backup safe --verify").await.unwrap();
    assert!(rotten.iter().all(|(file, bytes)| fs::read(file).ok().as_ref() != Some(bytes)));
}

#[tokio::test]
async fn a_restore_brings_back_the_opening_files_and_the_lists_of_overrides() {
    let fleet = Fleet::found(3).await;
    let parts = ["balances", "evm", "lost", "landed"];
    for part in parts {
        fs::create_dir_all(fleet.path(&format!("operator/{part}"))).unwrap();
        fs::write(fleet.path(&format!("operator/{part}/file")), part).unwrap();
    }
    fleet.run("backup safe").await.unwrap();
    fleet.run(RESTORE).await.unwrap();
    let read = |part| fs::read_to_string(fleet.path(&format!("new/restored/operator/{part}/file"))).unwrap();
    assert_eq!(parts.map(read), parts);
}

#[tokio::test]
async fn a_config_in_utf_16_is_restored_and_one_that_cannot_be_read_is_refused() {
    let fleet = Fleet::found(3).await;
    let configs = |folder| {
        Vec::from_iter(files_in(&fleet.path(folder)).into_keys().filter(|it| it.ends_with("node.toml")))
    };
    for config in configs("hosts") {
        sb_node::NodeConfig::edit(&config, |config| config.reserve_bytes = Some(7_654_321)).unwrap();
        let text = format!("\u{feff}{}", fs::read_to_string(&config).unwrap());
        fs::write(config, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    }
    fleet.run("backup safe").await.unwrap();
    fleet.run(RESTORE).await.unwrap();
    assert!(fs::read_to_string(&configs("new/restored/hosts")[0]).unwrap().contains("7654321"));

    fs::write(&configs("hosts")[0], "[policy").unwrap();
    assert_refused(fleet.run("backup safe").await, "node.toml");
}

#[tokio::test]
async fn no_backup_is_taken_of_an_operators_folder_that_could_not_be_restored() {
    let issuer = sb_protocol::Wallet::derive(1, "issuer", 0).address();
    let description = "network.ledgers = { payments = 1 }\nnetwork.balances.payments-0 = 'money.csv'";
    let mut fleet = Fleet::describe(3, &format!("issuer = '{issuer}'\n{description}"));
    fs::write(fleet.path("money.csv"), format!("{issuer},705\n")).unwrap();
    fleet.run("init hosts.toml --out .").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet.run("backup safe").await.unwrap();

    let is_missed = async |file: &std::path::Path| {
        fs::rename(file, fleet.path("aside")).unwrap();
        assert_refused(fleet.run("backup safe").await, file.file_name().unwrap().to_str().unwrap());
        fs::rename(fleet.path("aside"), file).unwrap();
    };
    let others = ["groups/payments-0.key", "authority.key", "genesis.bin"];
    let others = others.map(|name| fleet.path("operator").join(name));
    for file in files_in(&fleet.path("operator/balances")).into_keys().chain(others) {
        let (name, intact) = (file.file_name().unwrap().to_str().unwrap(), fs::read(&file).unwrap());
        let mut altered = intact.clone();
        let byte = &mut altered[intact.len() / 2];
        *byte = if *byte == b'1' { b'2' } else { b'1' };
        fs::write(&file, altered).unwrap();
        assert_refused(fleet.run("backup safe").await, name);
        fs::write(&file, &intact).unwrap();
        is_missed(&file).await;
    }
    for name in ["deployment.toml", "network.saved.toml"] {
        is_missed(&fleet.path("operator").join(name)).await;
    }
    fleet.run("backup safe").await.unwrap();
}

#[tokio::test]
async fn backups_go_on_beside_a_manifest_that_cannot_be_read() {
    let fleet = Fleet::found(3).await;
    fleet.run("backup safe").await.unwrap();
    // Its checksum is right, so its read fails as on an I/O error, which root cannot bring about. It is zstd's empty frame.
    let checksum = sb_protocol::Hasher::new("backup").bytes(b"").finish();
    let newest = fleet.path(&format!("safe/manifests/0000000002-1-{checksum}"));
    fs::write(&newest, [0x28, 0xb5, 0x2f, 0xfd, 0x20, 0, 1, 0, 0]).unwrap();

    for _ in 0..3 {
        assert!(fleet.run("backup safe --keep 2").await.unwrap().contains("so backup 2 is passed over"));
    }

    assert!(newest.exists(), "it may be intact, and hold more");
    assert_refused(fleet.run(CHECK).await, "the source is intact");
}
