//! The simulated history store, which all nodes share and which outlasts a restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use sb_host::{HistoryObject, HistoryStore};
use sb_protocol::{Hash, Hasher, NodeId};

#[derive(Default)]
pub(crate) struct SharedHistory {
    objects: Arc<Objects>,
    /// Whether it fails for all nodes. To a node, an object that is missing or has rotted is the same error.
    pub(crate) is_down: bool,
    /// The nodes for which it fails anyway.
    pub(crate) is_down_for: BTreeSet<NodeId>,
    /// The objects of nodes that only pretend to use the store.
    apart: BTreeMap<NodeId, Arc<Objects>>,
}

#[derive(Default)]
struct Objects(Mutex<BTreeMap<[u8; 32], Vec<u8>>>);

struct Down;

impl SharedHistory {
    pub(crate) fn all(&self) -> Arc<dyn HistoryStore> {
        self.objects.clone()
    }

    pub(crate) fn set_apart(&mut self, node: NodeId) {
        self.apart.entry(node).or_default();
    }

    pub(super) fn seen_by(&self, node: NodeId) -> Arc<dyn HistoryStore> {
        if self.is_down || self.is_down_for.contains(&node) {
            return Arc::new(Down);
        }
        self.apart.get(&node).unwrap_or(&self.objects).clone()
    }
}

impl HistoryStore for Objects {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        let hash: Hash = Hasher::new("history").bytes(contents).finish();
        self.0.lock().expect("nothing panics here").insert(hash.0, contents.to_vec());
        Ok(HistoryObject { hash, bytes: contents.len() as u64 })
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let objects = self.0.lock().expect("nothing panics here");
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
