//! What a year of moved history adds to a restart: `cargo run --release -p sb-store --example a_year`.
//!
//! A restart reads the catalog and each record log's directory, and nothing else that grows. Their sizes follow from
//! counts alone, so this makes as many entries as a year brings, with records of one byte.

#![allow(
    clippy::print_stdout,
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it is a measurement"
)]

use std::{error::Error, sync::Arc, time::Instant};

use bytes::Bytes;
use sb_host::{Disk, MemoryDisk};
use sb_store::{Manifest, Moved, RecordLog, Store, StoreConfig, StreamId};

/// A busy ledger of a network with 8,000 tx/s fills 1,600 segments a day.
const OBJECTS: u64 = 1600 * 365;
/// One for each segment, and in each of five record logs one for 171 blocks.
const SIGNPOSTS: u64 = OBJECTS + 5 * 365 * 86_400 / KEYS_PER_SIGNPOST;
const KEYS_PER_SIGNPOST: u64 = 171;

fn main() -> Result<(), Box<dyn Error>> {
    let disk = Arc::new(MemoryDisk::default());
    let mut store = Store::create(disk.clone(), StoreConfig::STANDARD)?;
    let mut records = RecordLog::open(&mut store, StreamId(0))?;
    let keys = SIGNPOSTS * KEYS_PER_SIGNPOST;
    for key in 1..=keys {
        records.put(&mut store, key, Bytes::from_static(&[0]));
        if key % (keys / OBJECTS) == 0
            && let Some(span) = store.next_to_move(100_000, &Default::default())
        {
            store.note_moved(Moved { span, hash: Default::default() }, 100_000);
        }
        if key % 1_000_000 == 0 || key == keys {
            let written = store.checkpoint("", "").run()?;
            store.finish(&written);
        }
    }
    drop((records, store));

    let began = Instant::now();
    let manifest = Manifest::read(&*disk)?.ok_or("there is no checkpoint")?;
    let mut store = Store::open(disk.clone(), StoreConfig::STANDARD, &manifest)?;
    let _records = RecordLog::open(&mut store, StreamId(0))?;
    let took = began.elapsed();
    let read_bytes: usize = sb_store::fetch::ranges(&manifest.live_state()).map(|range| range.bytes()).sum();
    let (objects, files) = (store.moved_objects(&store.unpruned()?).count(), disk.list()?.len());
    println!(
        "{objects} objects, {SIGNPOSTS} signposts, {files} files: read {} MB in {took:.2?}",
        read_bytes / 1_000_000
    );
    Ok(())
}
