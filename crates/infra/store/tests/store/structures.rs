//! Each structure's bounds, and sizes that the random logs do not reach.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use sb_host::{Disk, HistoryObject, MemoryDisk};
use sb_protocol::Hash;
use sb_store::{
    Found, HashIndex, Id, IdIndex, Moved, Needed, RecordLog, Store, StoreConfig, StoreError, StreamId, Table,
};

use crate::machine::{Random, id, key};
use crate::replica::all_ranges;

const STREAM: StreamId = StreamId(0);

fn create(config: StoreConfig) -> (Arc<MemoryDisk>, Store) {
    let disk = Arc::new(MemoryDisk::new());
    (disk.clone(), Store::create(disk, config).unwrap())
}

fn checkpoint(store: &mut Store) {
    let written = store.checkpoint("", "").run().unwrap();
    store.finish(&written);
}

fn reopen(disk: &Arc<MemoryDisk>, store: &mut Store) {
    let written = store.checkpoint("", "").run().unwrap();
    *store = Store::open(disk.clone(), StoreConfig::STANDARD, written.manifest().unwrap()).unwrap();
}

fn disk_bytes(disk: &MemoryDisk) -> u64 {
    disk.list().unwrap().iter().map(|(_, length)| length).sum()
}

#[test]
fn a_large_genesis_is_written_as_it_is_loaded() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let mut table = Table::open(&mut store, STREAM).unwrap();
    table.load(&mut store, (0..200_000).chain([5]).map(|number| (key(number), number)));
    assert!(store.unwritten_bytes() < 1 << 20);
    reopen(&disk, &mut store);
    let restored = Table::<u64>::open(&mut store, STREAM).unwrap();
    for table in [table, restored] {
        assert!(table.iter().map(|(_, value)| *value).eq(0..200_000));
        assert!((0..200_000).all(|number| table.get(&key(number)) == Some(&number)));
        assert_eq!(table.get(&key(200_000)), None);
    }
}

#[test]
fn a_journal_stays_in_proportion_to_its_table() {
    let (disk, mut store) = create(StoreConfig::TINY);
    let random = &mut Random::seed_from_u64(1);
    let mut table = Table::open(&mut store, STREAM).unwrap();
    table.load(&mut store, (0..1_000).map(|number| (key(number), 1_000)));
    checkpoint(&mut store);
    let genesis_bytes = disk_bytes(&disk);
    for _ in 0..500 {
        (0..200).for_each(|_| _ = table.set(&mut store, key(random.random_range(0..1_000)), 1_000));
        table.tidy(&mut store);
        checkpoint(&mut store);
        assert!(disk_bytes(&disk) < 5 * genesis_bytes);
    }
}

#[test]
fn a_table_that_rests_copies_half_as_much_and_its_journal_stays_in_proportion() {
    let [(eager_bytes, eager_peak), (resting_bytes, resting_peak)] = [false, true].map(|rests| {
        let (disk, mut store) = create(StoreConfig::TINY);
        let (random, balance) = (&mut Random::seed_from_u64(1), 1_000_000_000);
        let mut table = Table::open(&mut store, STREAM).unwrap();
        table.load(&mut store, (0..1_000).map(|number| (key(number), balance)));
        let (mut copied_bytes, mut peak_bytes) = (0, 0);
        for slot in 0..500 {
            (0..200)
                .for_each(|_| _ = table.set(&mut store, key(random.random_range(0..1_000)), balance + slot));
            rests.then(|| store.rest_between_rounds());
            let before = store.unwritten_bytes();
            table.tidy(&mut store);
            copied_bytes += store.unwritten_bytes() - before;
            checkpoint(&mut store);
            peak_bytes = peak_bytes.max(disk_bytes(&disk));
        }
        reopen(&disk, &mut store);
        assert!(Table::<u64>::open(&mut store, STREAM).unwrap().iter().eq(table.iter()));
        (copied_bytes, peak_bytes)
    });
    assert!(resting_bytes < eager_bytes * 55 / 100, "{resting_bytes} against {eager_bytes}");
    assert!(resting_peak < eager_peak * 13 / 10, "{resting_peak} against {eager_peak}");
}

#[test]
fn removed_keys_leave_the_disk_and_stay_removed_across_restarts() {
    let (disk, mut store) = create(StoreConfig::TINY);
    let mut table = Table::open(&mut store, STREAM).unwrap();
    table.load(&mut store, (0..5_000).map(|number| (key(number), number)));
    checkpoint(&mut store);
    let full_bytes = disk_bytes(&disk);
    for slot in 0..100 {
        // From the end, so that few entries move, and the journal is as short as it can be.
        for number in (50..5_000).rev().skip(slot * 200).take(200) {
            assert_eq!(table.remove(&mut store, &key(number)), Some(number));
        }
        table.set(&mut store, key(9_000 + slot as u64), 1);
        table.remove(&mut store, &key(9_000 + slot as u64));
        table.tidy(&mut store);
        checkpoint(&mut store);
        assert!(Table::<u64>::open(&mut store, STREAM).unwrap().iter().eq(table.iter()));
    }
    assert!(table.iter().map(|(_, value)| *value).eq(0..50));
    assert!(disk_bytes(&disk) < full_bytes / 10);
}

#[test]
fn pruning_frees_the_disk_and_an_old_reader_never_says_absent() {
    let (disk, mut store) = create(StoreConfig::TINY);
    let mut record_log = RecordLog::open(&mut store, STREAM).unwrap();
    let record = Bytes::from(vec![1; 100]);
    (0..1_000).for_each(|key| record_log.put(&mut store, key, record.clone()));
    checkpoint(&mut store);
    let (old_reader, full_bytes) = (record_log.reader(&store), disk_bytes(&disk));
    record_log.prune_below(&mut store, 990);
    for _ in 0..StoreConfig::TINY.linger_checkpoints {
        checkpoint(&mut store);
        assert_eq!(old_reader.get(0).unwrap(), Found::Present(record.clone()));
    }
    checkpoint(&mut store);
    assert!(disk_bytes(&disk) < full_bytes / 20);
    assert!(matches!(old_reader.get(0), Err(StoreError::Damaged { range }) if store.needs(range).is_none()));
    assert_eq!(record_log.reader(&store).get(989).unwrap(), Found::Pruned);
    assert_eq!(record_log.reader(&store).get(990).unwrap(), Found::Present(record));
}

#[test]
fn a_reader_sees_the_shelf_as_it_was() {
    let (_, mut store) = create(StoreConfig::STANDARD);
    let mut record_log = RecordLog::open(&mut store, STREAM).unwrap();
    let large: Bytes = (0..3_000_000u32).map(|number| (number % 251) as u8).collect();
    record_log.put(&mut store, u64::MAX - 1, large.clone());
    let early = record_log.reader(&store);
    record_log.put(&mut store, 5, "late".into());
    record_log.put(&mut store, u64::MAX, "last".into());
    checkpoint(&mut store);
    let answers =
        |reader: sb_store::RecordLogReader| [5, u64::MAX - 1, u64::MAX].map(|key| reader.get(key).unwrap());
    assert_eq!(answers(early), [Found::Absent, Found::Present(large.clone()), Found::Absent]);
    assert_eq!(answers(record_log.reader(&store)), ["late".into(), large, "last".into()].map(Found::Present));
}

#[test]
fn a_shelf_is_gone_through_backwards_in_few_steps_though_its_index_is_damaged() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let mut record_log = RecordLog::open(&mut store, STREAM).unwrap();
    let mut keys: Vec<u64> = (1..1000).chain((1..1000).map(|it| (1 << 40) + it)).collect();
    keys.iter().for_each(|&key| record_log.put(&mut store, key, "link".into()));
    record_log.put(&mut store, 5000, "late".into());
    record_log.prune_below(&mut store, 10);
    keys.push(5000);
    keys.retain(|&key| key >= 10);
    keys.sort_unstable_by_key(|&key| std::cmp::Reverse(key));
    checkpoint(&mut store);
    let walk = |reader: sb_store::RecordLogReader| {
        Vec::from_iter(std::iter::successors(reader.key_before(u64::MAX), |&key| reader.key_before(key)))
    };
    assert_eq!(walk(record_log.reader(&store)), keys);

    for (file, length) in disk.list().unwrap().into_iter().filter(|it| it.0.starts_with("store-001")) {
        (0..length / 2).step_by(16).for_each(|offset| disk.flip_byte(&file, offset));
    }
    let (reader, found) = (record_log.reader(&store), walk(record_log.reader(&store)));
    assert!(found.len() < keys.len() && found.iter().all(|key| keys.contains(key)));
    assert!(keys.iter().all(|&key| found.contains(&key) || reader.get(key).is_err()));
}

#[test]
fn a_huge_second_is_retired_in_pieces_across_restarts() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let random = &mut Random::seed_from_u64(1);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    let mark = |id: &Id| *id[4..].first_chunk().unwrap();
    let mut ids: Vec<Id> = (0..150_000).map(|_| id(10, random)).collect();
    ids.iter().for_each(|id| id_index.insert(&mut store, *id, mark(id)));
    id_index.retire_below(&mut store, 10);
    for _ in 0..2 {
        id_index.retire_below(&mut store, 11);
        ids.push(id(10, random));
        id_index.insert(&mut store, ids[ids.len() - 1], mark(&ids[ids.len() - 1]));
        reopen(&disk, &mut store);
        id_index = IdIndex::open(&mut store, STREAM).unwrap();
        assert!(ids.iter().all(|id| !id_index.is_retired(id) && id_index.recent(id) == Some(mark(id))));
    }
    id_index.retire_below(&mut store, 11);
    checkpoint(&mut store);
    assert!(id_index.is_retired(&ids[0]));
    let reader = id_index.reader(&store);
    assert!(ids.iter().all(|id| reader.get(id).unwrap() == Found::Present(mark(id))));
    assert_eq!(reader.get(&id(10, random)).unwrap(), Found::Absent);
}

#[test]
fn a_later_mark_replaces_an_earlier_one_while_its_second_is_being_retired_and_afterwards() {
    let (_disk, mut store) = create(StoreConfig::STANDARD);
    let random = &mut Random::seed_from_u64(1);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    let ids: Vec<Id> = (0..100_000).map(|_| id(10, random)).collect();
    ids.iter().for_each(|id| id_index.insert(&mut store, *id, [1; 8]));
    id_index.retire_below(&mut store, 10);
    for replaced in &ids[..2] {
        id_index.retire_below(&mut store, 11);
        id_index.insert(&mut store, *replaced, [2; 8]);
        (0..2).for_each(|_| id_index.retire_below(&mut store, 11));
    }
    checkpoint(&mut store);
    let reader = id_index.reader(&store);
    assert_eq!(
        [0, 1, 2].map(|place| reader.get(&ids[place]).unwrap()),
        [2, 2, 1].map(|it| Found::Present([it; 8]))
    );
}

#[test]
fn ids_that_are_not_evenly_spread_are_found_too() {
    let (_, mut store) = create(StoreConfig::STANDARD);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    let id = |number: u32| {
        let mut id = [0; 32];
        id[4..8].copy_from_slice(&number.to_le_bytes());
        id[31] = (number / 3_000) as u8;
        id
    };
    (0..10_000).step_by(2).for_each(|number| id_index.insert(&mut store, id(number), [1; 8]));
    id_index.retire_below(&mut store, 1);
    let reader = id_index.reader(&store);
    for number in 0..10_000 {
        let expected = if number % 2 == 0 { Found::Present([1; 8]) } else { Found::Absent };
        assert_eq!(reader.get(&id(number)).unwrap(), expected);
    }
}

#[test]
fn a_shortened_index_writes_27_bytes_twice_for_an_id_and_finds_it_among_any_number_of_kinds() {
    for (kinds, entry_bytes) in [(1, 26), (256, 27), (257, 28)] {
        let (_disk, mut store) = create(StoreConfig::STANDARD);
        let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
        id_index.shorten(&mut store);
        let marked = |number: u64| {
            let mut id = hash(number);
            id[..6].fill(0);
            (id, (number * kinds / 50_000).to_be_bytes())
        };
        (0..50_000).map(marked).for_each(|(id, mark)| id_index.insert(&mut store, id, mark));
        assert_eq!((store.unwritten_bytes() + 25_000) / 50_000, 27);
        checkpoint(&mut store);
        id_index.retire_below(&mut store, 1);
        assert_eq!((store.unwritten_bytes() + 25_000) / 50_000, entry_bytes);
        let reader = id_index.reader(&store);
        let is_found = |(id, mark)| reader.get(&id).unwrap() == Found::Present(mark);
        assert!((0..50_000).step_by(7).map(marked).all(is_found));
    }
}

#[test]
fn a_shortened_index_tells_apart_ids_that_share_their_hash() {
    let (_disk, mut store) = create(StoreConfig::STANDARD);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    id_index.shorten(&mut store);
    let id = |number: u64| {
        let mut id = hash(number / 500);
        id[..6].copy_from_slice(&(number % 500).to_be_bytes()[2..]);
        id
    };
    (0..3000).step_by(2).for_each(|number| id_index.insert(&mut store, id(number), number.to_be_bytes()));
    id_index.retire_below(&mut store, 1);
    let reader = id_index.reader(&store);
    for number in 0..3000u64 {
        let expected = if number % 2 == 0 { Found::Present(number.to_be_bytes()) } else { Found::Absent };
        assert_eq!(reader.get(&id(number)).unwrap(), expected);
    }
}

#[test]
fn a_shortened_journal_can_start_at_a_second_that_was_copied_forward() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    id_index.shorten(&mut store);
    // It differs only in its hash from the sign that comes before its copy.
    let far = std::array::from_fn(|at| if at < 6 { 0xff } else { 1 });
    id_index.insert(&mut store, far, [0; 8]);
    let random = &mut Random::seed_from_u64(1);
    for expiry_s in 0..100 {
        (0..1000).for_each(|_| id_index.insert(&mut store, id(expiry_s + 2, random), [1; 8]));
        id_index.retire_below(&mut store, expiry_s);
    }
    reopen(&disk, &mut store);
    assert_eq!(IdIndex::open(&mut store, STREAM).unwrap().recent(&far), Some([0; 8]));
}

#[test]
fn retiring_that_goes_back_reopens_only_empty_seconds_and_prunes_in_its_own_order() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let random = &mut Random::seed_from_u64(1);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    let [past, future, present] = [10, 90_000, 20].map(|expiry_s| id(expiry_s, random));
    [past, future].into_iter().for_each(|id| id_index.insert(&mut store, id, [1; 8]));
    id_index.retire_below(&mut store, 100_000);
    id_index.retire_below(&mut store, 15);
    reopen(&disk, &mut store);
    id_index = IdIndex::open(&mut store, STREAM).unwrap();
    assert_eq!([past, future, present].map(|id| id_index.is_retired(&id)), [true, true, false]);

    let position = id_index.position(15);
    id_index.insert(&mut store, present, [1; 8]);
    id_index.retire_below(&mut store, 25);
    let found = |reader: sb_store::IdIndexReader| [past, future, present].map(|id| reader.get(&id).unwrap());
    assert_eq!(found(id_index.reader(&store)), [Found::Present([1; 8]); 3]);
    id_index.prune_below(&mut store, position);
    assert_eq!(found(id_index.reader(&store)), [Found::Pruned, Found::Pruned, Found::Present([1; 8])]);
    assert!(id_index.is_retired(&future));
}

#[test]
fn an_id_that_expires_in_years_does_not_keep_the_journal_from_being_dropped() {
    let (disk, mut store) = create(StoreConfig::STANDARD);
    let random = &mut Random::seed_from_u64(1);
    let mut id_index = IdIndex::open(&mut store, STREAM).unwrap();
    let far = [id(u32::MAX, random), id(u32::MAX, random)];
    far.into_iter().for_each(|id| id_index.insert(&mut store, id, [7; 8]));
    for expiry_s in 0..300 {
        (0..1000).for_each(|_| id_index.insert(&mut store, id(expiry_s + 2, random), [1; 8]));
        id_index.retire_below(&mut store, expiry_s);
        if expiry_s % 35 == 0 {
            reopen(&disk, &mut store);
            id_index = IdIndex::open(&mut store, STREAM).unwrap();
        }
        assert_eq!(far.map(|id| id_index.recent(&id)), [Some([7; 8]); 2]);
    }
    let written = store.checkpoint("", "").run().unwrap();
    let bytes: usize = all_ranges(written.manifest().unwrap()).iter().map(|range| range.bytes()).sum();
    let (shelf_bytes, journal_bytes) = (300_000 * 36, 100_000 * 40);
    assert!(bytes < shelf_bytes + journal_bytes, "{bytes} bytes");
}

fn hash(number: u64) -> [u8; 32] {
    *blake3::hash(&number.to_be_bytes()).as_bytes()
}

#[test]
fn a_hash_index_finds_every_hash_whether_or_not_it_restarts() {
    let [(_, mut steady_store), (disk, mut store)] = [(); 2].map(|()| create(StoreConfig::TINY));
    let mut steady = HashIndex::open(&mut steady_store, STREAM).unwrap();
    let mut restarted = HashIndex::open(&mut store, STREAM).unwrap();
    for newest in 0..250 {
        steady.add(&mut steady_store, &hash(newest), newest);
        restarted.add(&mut store, &hash(newest), newest);
        reopen(&disk, &mut store);
        restarted = HashIndex::open(&mut store, STREAM).unwrap();
        for number in 0..=newest {
            assert_eq!(steady.search(&steady_store, &hash(number)).finish().unwrap(), Some(number));
            let search = restarted.search(&store, &hash(number));
            assert_eq!(search.finish().unwrap(), Some(number));
        }
        assert_eq!(restarted.search(&store, &hash(newest + 1)).finish().unwrap(), None);
    }
    assert_eq!(store.digest(), steady_store.digest());
}

#[test]
fn a_hash_index_that_is_pruned_keeps_all_later_numbers_and_stops_growing() {
    let (disk, mut store) = create(StoreConfig::TINY);
    for first in (0..10_000u64).step_by(50) {
        let mut index = HashIndex::open(&mut store, STREAM).unwrap();
        (first..first + 50).for_each(|number| index.add(&mut store, &hash(number), number));
        index.prune_below(&mut store, first.saturating_sub(100));
        checkpoint(&mut store);
        for number in first.saturating_sub(100)..first + 50 {
            assert_eq!(index.search(&store, &hash(number)).finish().unwrap(), Some(number));
        }
        assert!(first < 200 || index.search(&store, &hash(0)).finish().unwrap().is_none());
        assert!(disk_bytes(&disk) < 30_000);
    }
}

#[test]
fn a_store_and_its_checkpoint_need_exactly_the_objects_that_hold_unpruned_records() {
    let (disk, mut store) = create(StoreConfig::TINY);
    let mut record_log = RecordLog::open(&mut store, STREAM).unwrap();
    (0..100).for_each(|key| record_log.put(&mut store, key, vec![1; 100].into()));
    let (mut ends, mut end) = (Vec::new(), 0);
    while let Some(span) = store.next_to_move(6000, &Needed::default()) {
        let moved = Moved { span, hash: Hash([ends.len() as u8; 32]) };
        store.note_moved(moved, 6000);
        end += moved.object().bytes;
        ends.push((moved.object(), end));
    }
    assert!(ends.len() > 3);

    for key in 0..100 {
        record_log.prune_below(&mut store, key);
        let expected = Vec::from_iter(ends.iter().filter(|(_, end)| *end > key * 100).map(|(it, _)| *it));
        let written = store.checkpoint("", "").run().unwrap();
        store.finish(&written);
        let objects = store.moved_objects(&store.unpruned().unwrap());
        assert_eq!(Vec::from_iter((0..objects.count()).filter_map(|place| objects.get(place))), expected);
        assert_eq!(
            written
                .manifest()
                .unwrap()
                .catalog(|range| sb_store::fetch::serve(&*disk, range).ok())
                .map(|it| it.needed),
            Some(expected)
        );
    }
}

/// Adds records with these `keys`, and moves all that may move. Gives the new objects.
fn put_and_move(store: &mut Store, record_log: &mut RecordLog, keys: Range<u64>) -> Vec<HistoryObject> {
    keys.clone().for_each(|key| record_log.put(store, key, vec![1; 100].into()));
    let mut objects = Vec::new();
    while let Some(span) = store.next_to_move(6000, &store.needed_to_tell_pruned().unwrap()) {
        let moved = Moved { span, hash: Hash(hash(keys.start + objects.len() as u64)) };
        store.note_moved(moved, 6000);
        objects.push(moved.object());
    }
    objects
}

#[test]
fn a_pruned_object_stays_pruned_when_pruning_stops_and_moves_go_on() {
    for pruned_below in 40..60 {
        let (_, mut store) = create(StoreConfig::TINY);
        let mut record_log = RecordLog::open(&mut store, STREAM).unwrap();
        let is_pruned = |store: &Store, it| store.moved_objects(&store.unpruned().unwrap()).is_pruned(it);
        let mut pruned = put_and_move(&mut store, &mut record_log, 0..100);
        record_log.prune_below(&mut store, pruned_below);
        pruned.retain(|&it| is_pruned(&store, it));
        assert!(!pruned.is_empty());

        // So many that the index moves too.
        put_and_move(&mut store, &mut record_log, 100..500);

        assert!(pruned.iter().all(|&it| is_pruned(&store, it)), "a pruned object is needed again");
    }
}
