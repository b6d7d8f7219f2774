//! The disk in memory keeps what a disk promises, and no more.

use std::collections::BTreeSet;

use sb_host::{Disk, MemoryDisk};

/// Every content that `file` has after some power loss.
fn outcomes(disk: &MemoryDisk, file: &str) -> BTreeSet<Option<Vec<u8>>> {
    let mut state = 1u64;
    let mut random = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        state >> 33
    };
    let outcome = |_| {
        let disk = disk.copy();
        disk.power_loss(&mut random);
        let (_, length) = disk.list().unwrap().into_iter().find(|(name, _)| name == file)?;
        let mut bytes = vec![0; length as usize];
        disk.read(file, 0, &mut bytes).unwrap();
        Some(bytes)
    };
    (0..500).map(outcome).collect()
}

#[test]
fn a_synced_file_is_safe_only_once_its_name_is_synced() {
    let disk = MemoryDisk::new();
    disk.write("file", 0, b"ab").unwrap();
    disk.sync("file").unwrap();
    assert_eq!(outcomes(&disk, "file"), [None, Some(b"ab".to_vec())].into());
    disk.sync_directory().unwrap();
    assert_eq!(outcomes(&disk, "file"), [Some(b"ab".to_vec())].into());
}

#[test]
fn an_unsynced_write_is_dropped_kept_or_torn() {
    let disk = MemoryDisk::new();
    disk.write("file", 0, b"ab").unwrap();
    disk.sync("file").unwrap();
    disk.sync_directory().unwrap();
    disk.write("file", 2, b"cd").unwrap();
    let outcomes = outcomes(&disk, "file");
    assert!(
        [&b"ab"[..], b"abc", b"abcd", b"abc\0"].iter().all(|bytes| outcomes.contains(&Some(bytes.to_vec())))
    );
    assert!(outcomes.iter().all(|bytes| bytes.as_ref().is_some_and(|bytes| bytes.starts_with(b"ab"))));
}

#[test]
fn a_renaming_happens_whole_or_not_at_all() {
    let disk = MemoryDisk::new();
    for file in ["old", "new"] {
        disk.write(file, 0, file.as_bytes()).unwrap();
        disk.sync(file).unwrap();
    }
    disk.sync_directory().unwrap();
    disk.rename("new", "old").unwrap();
    assert_eq!(outcomes(&disk, "old"), [Some(b"old".to_vec()), Some(b"new".to_vec())].into());
}

#[test]
fn what_a_failed_sync_covered_can_be_read_but_is_safe_only_once_it_is_written_again() {
    let disk = MemoryDisk::new();
    disk.write("file", 0, b"ab").unwrap();
    disk.sync_directory().unwrap();
    disk.fail_after(0);
    assert!(disk.sync("file").is_err());
    disk.stop_failing();
    disk.sync("file").unwrap();
    let mut bytes = [0; 2];
    disk.read("file", 0, &mut bytes).unwrap();
    assert_eq!((&bytes, outcomes(&disk, "file")), (b"ab", [Some(vec![0, 0])].into()));
    disk.write("file", 0, b"ab").unwrap();
    disk.sync("file").unwrap();
    assert_eq!(outcomes(&disk, "file"), [Some(b"ab".to_vec())].into());
}
