//! The real disk does what the simulator's does, so that what holds there holds here.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::{Rng, SeedableRng, rngs::StdRng};
use sb_host::{Disk, MemoryDisk};
use sb_node::FileDisk;

/// More than are kept open.
const FILES: u32 = 400;

#[test]
fn any_operations_have_the_same_outcome_as_on_a_disk_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (real, model) = (FileDisk::open(&directory.path().join("data")).unwrap(), MemoryDisk::new());
    let mut random = StdRng::seed_from_u64(1);
    for step in 0..20_000 {
        let file = random.random_range(0..FILES);
        let other = ((file + random.random_range(1..FILES)) % FILES).to_string();
        let (file, choice, offset) =
            (file.to_string(), random.random_range(0..16), random.random_range(0..64));
        let bytes = vec![step as u8; random.random_range(1..32)];
        let outcome = |disk: &dyn Disk| {
            let mut read = vec![0; bytes.len()];
            let result = match choice {
                0 => disk.rename(&file, &other),
                1 => disk.remove(&file),
                2 => disk.truncate(&file, offset),
                3..10 => disk.write(&file, offset, &bytes),
                _ => disk.read(&file, offset, &mut read),
            };
            result.map(|()| read).map_err(|error| error.kind())
        };
        assert_eq!(outcome(&real), outcome(&model), "step {step}");
    }
    assert_eq!(real.list().unwrap(), model.list().unwrap());
}

#[test]
fn a_data_directory_has_one_user_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let first = FileDisk::open(directory.path()).unwrap();
    assert!(FileDisk::open(directory.path()).is_err());
    drop(first);
    assert!(FileDisk::open(directory.path()).is_ok());
}

#[test]
fn a_data_directory_is_waited_for_while_its_last_user_ends() {
    let directory = tempfile::tempdir().unwrap();
    let first = FileDisk::open(directory.path()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(50));
        drop(first);
    });
    assert!(FileDisk::open(directory.path()).is_ok());
}

/// A disk at `volume/data` in `root` that has saved a `checkpoint` and a `log`.
fn used_disk(root: &Path) -> (FileDisk, PathBuf) {
    let data = root.join("volume/data");
    let disk = FileDisk::open(&data).unwrap();
    disk.write("draft", 0, b"state").unwrap();
    disk.rename("draft", "checkpoint").unwrap();
    disk.write("log", 0, b"first").unwrap();
    disk.sync("log").unwrap();
    (disk, data)
}

/// Runs `script` in a folder that has a used disk, and asserts that the disk then saves nothing, and stays failed.
fn assert_is_noticed(before: &str, script: &str) {
    let root = tempfile::tempdir().unwrap();
    shell(root.path(), before);
    let (disk, _) = used_disk(root.path());

    shell(root.path(), script);

    let saved = disk.write("log", 5, b"second").and_then(|()| disk.sync("log"));
    let error = saved.expect_err(script);
    assert!(error.to_string().contains("while this node ran"), "{script}: {error}");
    // A missing file would be damage, which a role mends.
    assert_eq!(disk.read("checkpoint", 0, &mut [0]).unwrap_err().kind(), ErrorKind::Other);
    assert!(disk.write("new", 0, b"").is_err() && disk.sync_directory().is_err() && disk.list().is_err());
}

fn shell(folder: &Path, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(folder).status().unwrap().success());
}

#[test]
fn nothing_is_saved_once_files_are_removed_renamed_or_replaced() {
    for script in [
        "rm -r volume",
        "rm -r volume/data; mkdir volume/data",
        "rm volume/data/*",
        "rm volume/data/log",
        "rm volume/data/checkpoint",
        "mv volume other",
        "mv volume/data/log volume/data/log.old",
        "mv volume/data/checkpoint .",
        "mv volume/data old; cp -a old volume/data",
        "cp -a volume/data/log copy; mv copy volume/data/log",
        "cp -a volume/data/checkpoint copy; mv copy volume/data/checkpoint",
        "printf old > copy; cp copy volume/data/log",
    ] {
        assert_is_noticed("", script);
    }
    assert_is_noticed("mkdir one; ln -s one volume", "cp -a one two; ln -sfn two volume");
}

/// It runs itself again, in a mount namespace of its own.
#[test]
fn nothing_is_saved_once_files_are_unmounted_or_mounted_over() {
    const INSIDE: &str = "IN_A_MOUNT_NAMESPACE";
    if std::env::var_os(INSIDE).is_none() {
        let (mut again, folder) = (Command::new("unshare"), tempfile::tempdir().unwrap());
        again.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
        again.args(["--exact", "nothing_is_saved_once_files_are_unmounted_or_mounted_over"]);
        let said =
            again.env(INSIDE, "1").env("TMPDIR", folder.path()).output().expect("this test needs unshare");
        return assert!(String::from_utf8_lossy(&said.stdout).contains("ok. 1 passed"), "{said:?}");
    }
    assert_is_noticed("mkdir volume; mount -t tmpfs none volume", "umount -l volume");
    assert_is_noticed("mkdir -p volume/data; mount -t tmpfs none volume/data", "umount -l volume/data");
    assert_is_noticed("", "mount -t tmpfs none volume");
    assert_is_noticed("", "cp -a volume/data copy; mount --bind copy volume/data");
    assert_is_noticed("", "cp -a volume/data/log copy; mount --bind copy volume/data/log");
}

#[test]
fn a_file_that_went_while_it_was_closed_is_not_made_again() {
    let root = tempfile::tempdir().unwrap();
    let (disk, data) = used_disk(root.path());
    (0..FILES).for_each(|file| disk.write(&file.to_string(), 0, b"other").unwrap());

    fs::remove_file(data.join("log")).unwrap();

    assert!(disk.write("log", 5, b"second").is_err() && !data.join("log").exists());
}

#[test]
fn files_that_the_node_does_not_use_may_come_and_go() {
    let root = tempfile::tempdir().unwrap();
    let (disk, data) = used_disk(root.path());
    disk.rename("checkpoint", "stray-checkpoint").unwrap();

    for script in
        ["touch notes", "rm notes stray-*", "cp -al . ../linked", "chmod 700 . log", "rm -r ../linked"]
    {
        shell(&data, script);
        disk.write("log", 5, b"second").and_then(|()| disk.sync("log")).expect(script);
    }
}

#[test]
fn its_own_threads_changes_are_no_loss() {
    let root = tempfile::tempdir().unwrap();
    let (disk, _) = used_disk(root.path());
    std::thread::scope(|scope| {
        let changing = scope.spawn(|| {
            for _ in 0..2000 {
                disk.write("draft", 0, b"state").unwrap();
                disk.rename("draft", "checkpoint").unwrap();
                disk.truncate("checkpoint", 1).unwrap();
                disk.remove("checkpoint").unwrap();
            }
        });
        while !changing.is_finished() {
            let synced = disk.sync("checkpoint").map_err(|error| error.kind());
            assert!(matches!(synced, Ok(()) | Err(ErrorKind::NotFound)), "{synced:?}");
        }
    });
    disk.sync("log").unwrap();
}
