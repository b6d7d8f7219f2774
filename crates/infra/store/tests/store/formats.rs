//! Bytes that were not written by this code.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use sb_host::MemoryDisk;
use sb_store::{
    FrameRange, IdIndex, Manifest, RecordLog, Store, StoreConfig, StoreError, StreamId, Table, fetch,
};

use crate::machine::{Random, id, random_log};
use crate::replica::{Replica, all_ranges};

/// Alters an encoded manifest and makes its checksum right again.
fn forge(manifest: &Manifest, alter: impl FnOnce(&mut [u8])) -> Vec<u8> {
    let mut bytes = manifest.encode();
    bytes.truncate(bytes.len() - 4);
    alter(&mut bytes);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

#[test]
fn another_version_is_told_apart_from_damage() {
    let manifest = Replica::after(&[], 0).checkpoint();
    let error = Manifest::decode(&forge(&manifest, |bytes| bytes[0] = 9)).unwrap_err();
    assert!(matches!(error, StoreError::Version { found: 9, supported: 2 }));
}

/// A change that fails this changes the disk format, and needs a new version.
#[test]
fn the_format_is_unchanged() {
    let mut replica = Replica::after(&random_log(1, 1_000), 1);
    let manifest = replica.checkpoint();
    let frames =
        all_ranges(&manifest).into_iter().flat_map(|range| fetch::serve(&*replica.disk, range).unwrap());
    // Not a CRC, which comes to the same for any bytes that end in their own CRC.
    let fold = |digest: u64, byte: u8| (digest ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    assert_eq!(frames.chain(manifest.encode()).fold(0, fold), 14_631_331_484_023_479_517);
}

/// Opens every kind of structure on every stream, and reads whatever opens.
fn read_everything(disk: MemoryDisk, manifest: &Manifest, random: &mut Random) -> usize {
    let store = &mut Store::open(Arc::new(disk), StoreConfig::TINY, manifest).unwrap();
    let mut refusals = 0;
    for stream in (0..16).map(StreamId) {
        refusals += usize::from(Table::<u64>::open(store, stream).is_err());
        refusals += usize::from(Table::<Bytes>::open(store, stream).is_err());
        if let Ok(record_log) = RecordLog::open(store, stream) {
            refusals += (0..60).filter(|key| record_log.reader(store).get(*key).is_err()).count();
        }
        if let Ok(id_index) = IdIndex::open(store, stream) {
            refusals +=
                (95..130).filter(|second| id_index.reader(store).get(&id(*second, random)).is_err()).count();
        }
    }
    refusals
}

#[test]
fn nonsense_with_a_good_checksum_is_refused_without_a_panic() {
    let random = &mut Random::seed_from_u64(1);
    let mut replica = Replica::after(&random_log(1, 200), 1);
    let manifest = replica.checkpoint();
    let mut refusals = 0;
    for _ in 0..2_000 {
        let forged = forge(&manifest, |bytes| {
            (0..3).for_each(|_| bytes[random.random_range(4..bytes.len())] = random.random());
        });
        if let Ok(forged) = Manifest::decode(&forged) {
            refusals += read_everything(replica.disk.copy(), &forged, random);
        }
    }
    assert!(refusals > 0);
}

#[test]
fn a_range_from_the_network_is_checked_as_it_is_decoded() {
    let decode = |frame_bytes: u32, first: u64, end: u64| {
        let bytes = postcard::to_stdvec(&(frame_bytes, 8u32, 0u8, first, end)).unwrap();
        postcard::from_bytes::<FrameRange>(&bytes).ok().map(FrameRange::bytes)
    };
    assert_eq!(decode(128, 8, 16), Some(1_024));
    for (frame_bytes, first, end) in [(128, 8, 8), (128, 7, 9), (0, 0, 1), (1 << 20, 0, 2), (128, !1, !0)] {
        assert_eq!(decode(frame_bytes, first, end), None);
    }
}
