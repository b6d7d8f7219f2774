//! A manifest vouches for every frame that is completed after hashing has begun.

use std::iter::successors;
use std::sync::Arc;

use rand::SeedableRng;
use sb_host::MemoryDisk;
use sb_store::{FrameRange, Manifest, Series, Store, StoreConfig, StreamId, Verdict, fetch};

use crate::machine::{Command, Random, random_log};
use crate::replica::{Replica, all_ranges, fetch_checkpoint};

/// Adding this to any five bytes of a frame leaves its CRC-32 as it was.
const POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];

/// It begins to hash after the first hundred commands, and restarts after each thousand.
fn after(log: &[Command], seed: u64) -> Replica {
    let (mut replica, random) = (Replica::after(&log[..100], seed), &mut Random::seed_from_u64(seed));
    replica.store.begin_hashing();
    for end in (1000..=log.len()).step_by(1000 * seed as usize) {
        replica.run(&log[..end], random).unwrap();
        replica.checkpoint();
        replica = Replica::start(&replica.disk).unwrap();
    }
    replica.run(log, random).unwrap();
    replica
}

fn forged(disk: &MemoryDisk, range: FrameRange) -> Vec<u8> {
    let mut frames = fetch::serve(disk, range).unwrap().to_vec();
    frames.iter_mut().zip(POLYNOMIAL).for_each(|(byte, change)| *byte ^= change);
    assert!(range.is_whole(&frames));
    frames
}

#[test]
fn hashes_are_the_same_however_replicas_write_and_restart() {
    let log = random_log(1, 4000);
    after(&log, 1).assert_identical_to(&mut after(&log, 2));
}

#[test]
fn a_forged_frame_is_false_at_every_level_and_fails_the_whole_copy() {
    let mut replica = after(&random_log(2, 4000), 1);
    let (manifest, disk) = (replica.checkpoint(), &*replica.disk);
    let hashed = Vec::from_iter(all_ranges(&manifest).into_iter().filter(|&it| manifest.has_hashes(it)));
    assert!((0..3).all(|level| hashed.iter().any(|it| it.level() == level)));
    for range in hashed {
        let frames = fetch::serve(disk, range).unwrap();
        assert_eq!(manifest.judge(disk, range, &frames).unwrap(), Verdict::Genuine(range));
        assert_eq!(manifest.judge(disk, range, &forged(disk, range)).unwrap(), Verdict::False);

        let copy = MemoryDisk::new();
        if range.level() == 0 && range.bytes() < 256 {
            fetch_checkpoint(&copy, &manifest, None, &[disk]).unwrap();
            assert!(manifest.is_borne_out_by(&copy).unwrap());
            fetch::accept(&copy, [(range, forged(disk, range).into())]).unwrap();
            assert!(!manifest.is_borne_out_by(&copy).unwrap());
        }
    }
}

#[test]
fn old_frames_are_judged_once_they_are_given_hashes_in_any_order() {
    let mut replica = Replica::after(&random_log(3, 1000), 1);
    replica.store.begin_hashing();
    replica.checkpoint();
    let store = &mut replica.store;
    let old = Vec::from_iter(successors(store.next_unhashed(None), |&last| store.next_unhashed(Some(last))));
    let (late, early): (Vec<_>, Vec<_>) = old.iter().enumerate().partition(|(place, _)| place % 3 == 0);
    assert!(late.len() > 2);

    for (ranges, unhashed) in [(&early, &late[..]), (&late, &[])] {
        // The second time changes nothing.
        for &(_, &range) in ranges.iter().chain(ranges) {
            replica.store.note_old_hashes(replica.store.old_hasher(range)().unwrap());
        }
        let manifest = replica.checkpoint();
        replica = Replica::start(&replica.disk).unwrap();
        let disk = &*replica.disk;
        for (place, &range) in old.iter().enumerate() {
            let verdicts = [fetch::serve(disk, range).unwrap().to_vec(), forged(disk, range)]
                .map(|frames| manifest.judge(disk, range, &frames).unwrap());
            let expected = match unhashed.contains(&(place, &range)) {
                true => [Verdict::Unhashed(range); 2],
                false => [Verdict::Genuine(range), Verdict::False],
            };
            assert_eq!(verdicts, expected);
        }
        assert!(manifest.is_borne_out_by(disk).unwrap());
        assert_eq!(replica.store.next_unhashed(None), unhashed.first().map(|it| *it.1));
    }
}

#[test]
fn a_series_keeps_what_is_needed_and_drops_the_rest_gradually() {
    let (series, disk) = (Series(StreamId(0)), Arc::new(MemoryDisk::new()));
    let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
    let value = |number: u64| (number as u32).to_le_bytes();
    let read = |store: &mut Store, number| {
        let written = store.checkpoint("", "").run().unwrap();
        store.finish(&written);
        let manifest: &Manifest = written.manifest().unwrap();
        let found = series.reader(store, number)().unwrap();
        assert_eq!(series.get(manifest, number, |range| fetch::serve(&*disk, range)).unwrap(), found);
        found
    };
    (10..20_000).for_each(|number| series.push(&mut store, number, value(number), 5000));
    let kept = [9, 10, 4000, 19_999, 20_000].map(|number| read(&mut store, number));
    assert_eq!(kept, [None, None, Some(value(4000)), Some(value(19_999)), None]);
    (20_000..21_000).for_each(|number| series.push(&mut store, number, value(number), number));
    assert_eq!([2000, 5000].map(|number| read(&mut store, number)), [None, Some(value(5000))]);
}
