//! Flipped bytes and lost files.

use rand::{Rng, SeedableRng};
use sb_host::{Disk, MemoryDisk};
use sb_store::{Manifest, StoreError, fetch};

use crate::machine::{Random, random_log};
use crate::replica::{Replica, all_ranges, fetch_checkpoint, fetch_range};

const MANIFESTS: [&str; 2] = ["store-manifest-a", "store-manifest-b"];

fn segments(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let mut files = disk.list().unwrap();
    files.retain(|(file, length)| !file.contains("manifest") && *length > 0);
    files
}

fn damage_a_segment(disk: &MemoryDisk, random: &mut Random) {
    let segments = segments(disk);
    let (file, length) = &segments[random.random_range(0..segments.len())];
    match random.random_range(0..4) {
        0 => disk.remove(file).unwrap(),
        1 => disk.truncate(file, random.random_range(0..*length)).unwrap(),
        _ => disk.flip_byte(file, random.random_range(0..*length)),
    }
}

#[test]
fn damage_is_never_a_wrong_answer_and_is_mended_where_it_is_found() {
    let (mut found_on_opening, mut found_on_reading) = (0, 0);
    for seed in 0..150 {
        let log = random_log(seed, 800);
        let random = &mut Random::seed_from_u64(seed);
        let peer = Replica::after(&log, seed + 1).disk;
        let disk = Replica::after(&log, seed).disk;
        (0..8).for_each(|_| damage_a_segment(&disk, random));
        let mend = |error| match error {
            StoreError::Damaged { range } => assert!(fetch_range(&*disk, range, &[&peer]).unwrap()),
            other => panic!("seed {seed}: {other}"),
        };
        let replica = loop {
            match Replica::start(&disk) {
                Ok(replica) => break replica,
                Err(error) => mend(error),
            }
            found_on_opening += 1;
        };
        while let Err(error) = replica.check(&log) {
            assert!(
                matches!(error, StoreError::Damaged { range } if replica.store.needs(range) == Some(range))
            );
            mend(error);
            found_on_reading += 1;
        }
    }
    assert!(found_on_opening > 50 && found_on_reading > 50, "{found_on_opening} and {found_on_reading}");
}

#[test]
fn two_replicas_damaged_in_different_frames_mend_each_other() {
    let log = random_log(1, 800);
    let (mut left, mut right) = (Replica::after(&log, 1), Replica::after(&log, 2));
    let manifest = left.checkpoint();
    for (disk, first_offset) in [(&left.disk, 5), (&right.disk, 128 + 5)] {
        for (file, length) in segments(disk) {
            (first_offset..length).step_by(256).for_each(|offset| disk.flip_byte(&file, offset));
        }
    }
    let empty = MemoryDisk::new();
    let whole_bytes = fetch_checkpoint(&empty, &manifest, None, &[&left.disk, &right.disk]).unwrap();
    let left_bytes = fetch_checkpoint(&*left.disk, &manifest, None, &[&right.disk]).unwrap();
    let right_bytes = fetch_checkpoint(&*right.disk, &manifest, None, &[&left.disk]).unwrap();
    assert_eq!(left_bytes + right_bytes, whole_bytes);
    left.assert_identical_to(&mut right);
}

#[test]
fn a_good_frame_in_the_wrong_place_is_not_accepted() {
    let mut replica = Replica::after(&random_log(1, 800), 1);
    let ranges = all_ranges(&replica.checkpoint());
    let frames = fetch::serve(&*replica.disk, ranges[0]).unwrap();
    let disk = MemoryDisk::new();
    for range in &ranges[1..] {
        assert_eq!(fetch::accept(&disk, [(*range, frames.clone())]).unwrap(), [*range]);
    }
    assert_eq!(disk.list().unwrap(), []);
}

#[test]
fn either_copy_of_the_manifest_mends_the_other() {
    let mut replica = Replica::after(&random_log(1, 100), 1);
    let manifest = replica.checkpoint();
    for offset in 0..manifest.encode().len() as u64 {
        for copy in MANIFESTS {
            replica.disk.flip_byte(copy, offset);
            assert_eq!(Manifest::read(&*replica.disk).unwrap().as_ref(), Some(&manifest));
        }
    }
    MANIFESTS.iter().for_each(|copy| replica.disk.flip_byte(copy, 0));
    assert!(matches!(Manifest::read(&*replica.disk), Err(StoreError::DamagedManifest)));
}
