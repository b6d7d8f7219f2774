//! A write that is spread gives the disk little at a time, unless it has a backlog.

use std::io;
use std::sync::{Arc, Mutex};

use sb_host::{Disk, MemoryDisk};
use sb_store::{Found, Manifest, RecordLog, Store, StoreConfig, StreamId, fetch};

#[derive(Default)]
struct Counts {
    unsynced_bytes: usize,
    largest_sync_bytes: usize,
    paused_ms: u64,
}

#[derive(Default)]
struct CountingDisk(MemoryDisk, Mutex<Counts>);

impl Disk for CountingDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(file, offset, buffer)
    }

    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.lock().unwrap().unsynced_bytes += bytes.len();
        self.0.write(file, offset, bytes)
    }

    fn truncate(&self, file: &str, length: u64) -> io::Result<()> {
        self.0.truncate(file, length)
    }

    fn sync(&self, file: &str) -> io::Result<()> {
        let counts = &mut *self.1.lock().unwrap();
        counts.largest_sync_bytes = counts.largest_sync_bytes.max(std::mem::take(&mut counts.unsynced_bytes));
        self.0.sync(file)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        self.0.remove(file)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn step_bytes(&self) -> usize {
        512 << 10
    }

    fn give_way(&self, mean_ms: u64) {
        self.1.lock().unwrap().paused_ms += mean_ms;
    }
}

/// Writes one block in one job. Returns its largest sync in quarters of a MiB, and for how many ms it gave way.
fn write_block(mib: usize, is_spread: bool) -> (usize, u64) {
    let disk = Arc::new(CountingDisk::default());
    let mut store = Store::create(disk.clone(), StoreConfig::STANDARD).unwrap();
    let mut blocks = RecordLog::open(&mut store, StreamId(0)).unwrap();
    let block = bytes::Bytes::from_iter((0..mib << 20).map(|place| (place % 251) as u8));
    blocks.put(&mut store, 1, block.clone());
    let written = store.take_writes().unwrap().spread(is_spread).run().unwrap();
    store.finish(&written);
    assert!(blocks.reader(&store).get(1).unwrap() == Found::Present(block));
    let counts = disk.1.lock().unwrap();
    (counts.largest_sync_bytes >> 18, counts.paused_ms)
}

#[test]
fn a_block_is_written_in_small_steps_within_a_second_unless_it_must_hurry() {
    for (mib, quarters) in [(2, 1), (12, 3)] {
        let (largest_sync, paused_ms) = write_block(mib, true);
        assert_eq!(largest_sync, quarters);
        assert!((800..=900).contains(&paused_ms), "{paused_ms}");
    }
    assert_eq!(write_block(12, false), (8, 0));
    assert_eq!(write_block(33, true), (8, 0));
}

#[test]
fn a_long_head_and_fetched_frames_are_synced_a_step_at_a_time() {
    let [own, peers] = [(); 2].map(|()| Arc::new(CountingDisk::default()));
    let mut store = Store::create(peers.clone(), StoreConfig::STANDARD).unwrap();
    let bytes = bytes::Bytes::from_iter((0..5_000_000).map(|place| (place % 251) as u8));
    RecordLog::open(&mut store, StreamId(0)).unwrap().put(&mut store, 1, bytes.clone());
    let written = store.checkpoint("", bytes).run().unwrap();
    let manifest = written.manifest().unwrap();

    let answers = fetch::ranges(manifest).map(|range| (range, fetch::serve(&*peers, range).unwrap()));
    assert_eq!(fetch::accept(&*own, answers).unwrap(), []);
    fetch::install(&*own, manifest).unwrap();
    assert_eq!(own.1.lock().unwrap().largest_sync_bytes, 512 << 10);
    assert_eq!(fetch::missing(&*own, manifest, None).unwrap(), []);
    assert!(Manifest::read(&*own).unwrap().as_ref() == Some(manifest));
}
