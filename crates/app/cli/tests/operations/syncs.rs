//! A command that has made a key has made it survive a power cut. These tests need `strace`, which only Linux has.

#![cfg(target_os = "linux")]

use std::{fs, path::Path, process::Command};

use crate::BINARY;

/// Runs the command in `folder`, and asserts that it syncs the folder of each name that it makes, afterwards.
fn assert_syncs_every_name(folder: &Path, arguments: &str) {
    let strace = || {
        let mut command = Command::new("strace");
        command.args(["-qfyz", "-o", "trace", "-e", "trace=%file,fsync"]).current_dir(folder);
        command
    };
    let runs = strace().arg("true").status().is_ok_and(|status| status.success());
    assert!(runs, "this test needs strace, and leave to trace its own children");
    assert!(strace().arg(BINARY).args(arguments.split(' ')).status().unwrap().success());
    let folder = folder.canonicalize().unwrap();
    let (mut unsynced, mut made) = (Vec::new(), 0);
    for line in fs::read_to_string(folder.join("trace")).unwrap().lines() {
        if line.contains(" fsync(") {
            let synced = Path::new(line.split(['<', '>']).nth(1).unwrap());
            unsynced.retain(|name: &std::path::PathBuf| name.parent() != Some(synced));
        } else if [" mkdir", " rename", "O_EXCL"].iter().any(|it| line.contains(it)) {
            unsynced.push(folder.join(line.rsplit('"').nth(1).unwrap()));
            made += 1;
        }
    }
    assert!(made > 0 && unsynced.is_empty(), "of {made}: {unsynced:?}");
}

#[test]
fn a_new_key_keeps_its_name() {
    assert_syncs_every_name(tempfile::tempdir().unwrap().path(), "key new carol.key");
}

#[test]
fn the_keys_of_a_new_network_keep_their_folders() {
    let folder = tempfile::tempdir().unwrap();
    let description = format!(
        "issuer = '0x{}'\nnetwork = {{ ledgers = {{ payments = 1 }}, replicas = 1 }}\n\
         [[host]]\nname = 'only'\naddress = '127.0.0.1'",
        "22".repeat(20)
    );
    fs::write(folder.path().join("town.toml"), description).unwrap();
    assert_syncs_every_name(folder.path(), "init town.toml --out new/town");
}
