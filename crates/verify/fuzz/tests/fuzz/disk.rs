//! A replica's files. A checksum would turn nearly every mutant away, so most are given a good one.

use std::{collections::BTreeMap, sync::Arc};

use sb_host::{Disk, MemoryDisk};
use sb_replica::Machine;
use sb_store::{Manifest, Store, StoreConfig, StoreError};
use serde::{Deserialize, Serialize};

use crate::{
    fuzzer::{self, Fuzzer},
    replication::{self, Scrapbook, Scribe, scribe},
    world::World,
};

const RECORD_HEADER_BYTES: usize = 16;
/// That of [`StoreConfig::TINY`].
const FRAME_BYTES: usize = 128;
const SEGMENT_FRAMES: u64 = 8;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Files(BTreeMap<String, Vec<u8>>);

impl Files {
    pub(crate) fn of(disk: &dyn Disk) -> Self {
        let read = |(name, length): (String, u64)| {
            let mut bytes = vec![0; length as usize];
            disk.read(&name, 0, &mut bytes).unwrap();
            (name, bytes)
        };
        Self(disk.list().unwrap().into_iter().map(read).collect())
    }

    /// A disk with these files, of which one whose name starts with one of `prefixes` is changed.
    pub(crate) fn with_one_changed(
        &self,
        fuzzer: &mut Fuzzer,
        prefixes: &[&str],
        change: fn(&mut Fuzzer, &str, &[u8]) -> Vec<u8>,
    ) -> Arc<MemoryDisk> {
        let names: Vec<_> =
            self.0.keys().filter(|name| prefixes.iter().any(|it| name.starts_with(it))).collect();
        let (mut files, chosen) = (self.clone(), *fuzzer.pick(&names));
        let change = if fuzzer.one_in(8) { damage } else { change };
        files.0.insert(chosen.clone(), change(fuzzer, chosen, &self.0[chosen]));
        files.disk()
    }

    pub(crate) fn disk(&self) -> Arc<MemoryDisk> {
        let disk = MemoryDisk::new();
        self.0.iter().for_each(|(name, bytes)| disk.write(name, 0, bytes).unwrap());
        disk.into()
    }
}

pub(crate) fn damage(fuzzer: &mut Fuzzer, _: &str, file: &[u8]) -> Vec<u8> {
    fuzzer.bytes(file)
}

fn change_record(fuzzer: &mut Fuzzer, name: &str, mut file: &[u8]) -> Vec<u8> {
    let salt = name.rsplit_once('-').map_or(0, |(_, salt)| u32::from_str_radix(salt, 16).unwrap());
    let record = |body: &[u8]| {
        let header =
            [*b"sbLG", (body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()].concat();
        let mut hasher = crc32fast::Hasher::new_with_initial(salt);
        hasher.update(&header);
        [&header[..], &hasher.finalize().to_le_bytes(), body].concat()
    };
    // A reused file ends in what its last use left there.
    let mut records = Vec::new();
    while let Some((header, rest)) = file.split_first_chunk::<RECORD_HEADER_BYTES>()
        && let Some(body) = rest.get(..u32::from_le_bytes(header.as_chunks().0[1]) as usize)
        && let Some(rest) = file.strip_prefix(&record(body)[..])
    {
        records.push(&file[..file.len() - rest.len()]);
        file = rest;
    }
    // The last summary is the one that counts.
    let at = if fuzzer.one_in(3) { records.len() - 1 } else { fuzzer.below(records.len()) };
    let changed = record(&fuzzer.bytes(&records[at][RECORD_HEADER_BYTES..]));
    [&records[..at], &[&changed], &records[at + 1..], &[file]].concat().concat()
}

fn change_manifest(fuzzer: &mut Fuzzer, _: &str, file: &[u8]) -> Vec<u8> {
    let mut bytes = fuzzer.bytes(&file[..file.len() - 4]);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn change_frame(fuzzer: &mut Fuzzer, name: &str, file: &[u8]) -> Vec<u8> {
    let [_, stream, segment] = name.split('-').collect::<Vec<_>>()[..] else {
        panic!("{name} is no segment")
    };
    let (mut file, at) = (file.to_vec(), fuzzer.below(file.len() / FRAME_BYTES));
    let (payload, checksum) = file[at * FRAME_BYTES..][..FRAME_BYTES].split_last_chunk_mut().unwrap();
    fuzzer.bytes(payload).into_iter().zip(&mut *payload).for_each(|(new, byte)| *byte = new);
    let number = segment.parse::<u64>().unwrap() * SEGMENT_FRAMES + at as u64;
    let covered = [&[stream.parse().unwrap()], &number.to_le_bytes()[..], payload].concat();
    *checksum = crc32fast::hash(&covered).to_le_bytes();
    file
}

fn sample() -> Files {
    Files::of(&*replication::live(0, |_, _| {}).1[0])
}

/// Whether a replica gets as far as having a machine.
fn start_replica(disk: Arc<MemoryDisk>) -> bool {
    let mut world = World::new(0);
    replication::start(&mut world, 0, disk);
    world.node(scribe(0)).is_some_and(|(Scribe(replica), _)| replica.machine().is_some())
}

/// Opens the store, reads from it and writes to it.
fn use_store(fuzzer: &mut Fuzzer, disk: Arc<MemoryDisk>) -> Result<(), StoreError> {
    let manifest = Manifest::read(&*disk)?.expect("the sample has a checkpoint");
    let mut store = Store::open(disk, StoreConfig::TINY, &manifest)?;
    let mut scrapbook = Scrapbook::restore(&(), &mut store, &manifest.head)?;
    (0..8).try_for_each(|_| scrapbook.look_up(&store, fuzzer.below(64) as u64))?;
    (0..8).for_each(|_| scrapbook.apply(&mut store, b"more"));
    Ok(())
}

#[test]
fn log_and_marker() {
    let files = sample();
    fuzzer::inputs(|fuzzer| {
        start_replica(files.with_one_changed(fuzzer, &["log-", "marker"], change_record))
    });
}

#[test]
fn manifest() {
    let files = sample();
    fuzzer::inputs(|fuzzer| {
        let disk = files.with_one_changed(fuzzer, &["store-manifest-a"], change_manifest);
        if fuzzer.one_in(4) { start_replica(disk) } else { use_store(fuzzer, disk).is_ok() }
    });
}

#[test]
fn streams() {
    let files = sample();
    fuzzer::inputs(|fuzzer| {
        let disk = files.with_one_changed(fuzzer, &["store-0"], change_frame);
        use_store(fuzzer, disk).is_ok()
    });
}
