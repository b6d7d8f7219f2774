//! The simulated history store, which all nodes share and which outlasts a restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use sb_host::{HistoryObject, HistoryStore};
use sb_protocol::{Hasher, NodeId};

/// How the store fails, for all nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum StoreFault {
    /// Every request fails at once.
    Down,
    /// Every job fails after a minute, whatever its deadline.
    Hung,
    /// It has lost all its objects, and takes new ones.
    Emptied,
    /// Half of its objects fail their checksums, until they are written again.
    Rotten,
}

const HUNG_FOR_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct SharedHistory {
    objects: Arc<Objects>,
    fault: Option<StoreFault>,
    /// What that fault has destroyed. It comes back in the end, as from a backup, so that the record can be checked.
    destroyed: BTreeMap<[u8; 32], Vec<u8>>,
    /// The nodes for which it fails anyway.
    pub(crate) is_down_for: BTreeSet<NodeId>,
    /// The objects of nodes that only pretend to use the store.
    apart: BTreeMap<NodeId, Arc<Objects>>,
}

#[derive(Default)]
struct Objects {
    by_hash: Mutex<BTreeMap<[u8; 32], Vec<u8>>>,
    has_false_hashes: bool,
}

impl Objects {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<[u8; 32], Vec<u8>>> {
        self.by_hash.lock().expect("nothing panics here")
    }
}

struct Down;

impl SharedHistory {
    pub(crate) fn all(&self) -> Arc<dyn HistoryStore> {
        self.objects.clone()
    }

    pub(crate) fn set_apart(&mut self, node: NodeId, has_false_hashes: bool) {
        self.apart.insert(node, Arc::new(Objects { has_false_hashes, ..Objects::default() }));
    }

    /// Begins `fault`, unless one has begun.
    pub(crate) fn fail(&mut self, fault: StoreFault) {
        if self.fault.is_none() {
            let is_hit = |hash: &[u8; 32]| {
                fault == StoreFault::Emptied || fault == StoreFault::Rotten && hash[0] < 128
            };
            self.destroyed = self.objects.lock().extract_if(.., |hash, _| is_hit(hash)).collect();
            self.fault = Some(fault);
        }
    }

    pub(crate) fn heal(&mut self) {
        self.objects.lock().append(&mut self.destroyed);
        self.fault = None;
    }

    /// How much longer than usual a job takes that begins now.
    pub(super) fn delay_ms(&self) -> u64 {
        if self.fault == Some(StoreFault::Hung) { HUNG_FOR_MS } else { 0 }
    }

    pub(super) fn seen_by(&self, node: NodeId) -> Arc<dyn HistoryStore> {
        if matches!(self.fault, Some(StoreFault::Down | StoreFault::Hung)) || self.is_down_for.contains(&node)
        {
            return Arc::new(Down);
        }
        self.apart.get(&node).unwrap_or(&self.objects).clone()
    }
}

pub(super) fn name(contents: &[u8]) -> io::Result<HistoryObject> {
    Ok(HistoryObject { hash: Hasher::new("history").bytes(contents).finish(), bytes: contents.len() as u64 })
}

impl HistoryStore for Objects {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        let mut object = name(contents)?;
        if self.has_false_hashes {
            object.hash = Hasher::new("false").bytes(contents).finish();
        }
        self.lock().insert(object.hash.0, contents.to_vec());
        Ok(object)
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let objects = self.lock();
        let bytes =
            objects.get(&object.hash.0).and_then(|it| it.get(offsets.start as usize..offsets.end as usize));
        Ok(bytes.ok_or(io::ErrorKind::NotFound)?.to_vec())
    }
}

impl HistoryStore for Down {
    fn put(&self, _: &[u8]) -> io::Result<HistoryObject> {
        Err(io::ErrorKind::ConnectionRefused.into())
    }

    fn read(&self, _: HistoryObject, _: Range<u64>) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}
