//! Finished blocks, on disk.
//!
//! A block is fixed in three moments, and each piece is shelved at its own: the own section at the
//! cut, the header at the seal, and the linked sections when the last part is settled.

use std::sync::Arc;

use bytes::Bytes;
use sb_protocol::{Bundle, BundleId, CheckedBundle, LinkedSection, PartProof, Proof, SignedHeader, wire};
use sb_service::{BlockAt, FIRST_FREE_STREAM, Trouble};
use sb_store::{Found, Shelf, ShelfReader, Store, StoreError, StreamId};
use serde::de::DeserializeOwned;

pub(crate) struct History {
    /// From height to slot. The other shelves go by slot.
    slots: Shelf,
    headers: Shelf,
    own: Shelf,
    linked: Shelf,
}

impl History {
    pub(crate) fn open(store: &mut Store) -> Result<Self, StoreError> {
        let mut shelf = |number: u8| Shelf::open(store, StreamId(FIRST_FREE_STREAM + 8 + 4 * number));
        Ok(Self { slots: shelf(0)?, headers: shelf(1)?, own: shelf(2)?, linked: shelf(3)? })
    }

    pub(crate) fn put_own(&mut self, store: &mut Store, slot: u64, singles: &[&CheckedBundle]) {
        self.own.put(store, slot, wire::encode(singles).into());
    }

    pub(crate) fn put_header(&mut self, store: &mut Store, seal: &SignedHeader) {
        self.slots.put(store, seal.header.height, wire::encode(&seal.header.slot).into());
        self.headers.put(store, seal.header.slot, wire::encode(seal).into());
    }

    pub(crate) fn put_linked(&mut self, store: &mut Store, slot: u64, sections: &[LinkedSection]) {
        self.linked.put(store, slot, wire::encode(sections).into());
    }

    /// Drops the blocks before `slot`, none of which is above `height`.
    pub(crate) fn prune_below(&mut self, store: &mut Store, slot: u64, height: u64) {
        self.slots.prune_below(store, height);
        for shelf in [&mut self.headers, &mut self.own, &mut self.linked] {
            shelf.prune_below(store, slot);
        }
    }

    pub(crate) fn reader(&self, store: &Store) -> HistoryReader {
        let [slots, headers, own, linked] =
            [&self.slots, &self.headers, &self.own, &self.linked].map(|shelf| shelf.reader(store));
        HistoryReader { slots, headers, own, linked }
    }
}

/// Why the history gives no answer.
pub(crate) enum Miss {
    Trouble(Trouble),
    Store(StoreError),
}

impl From<StoreError> for Miss {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

/// The history as of one moment, to be read in a job.
pub(crate) struct HistoryReader {
    slots: ShelfReader,
    headers: ShelfReader,
    own: ShelfReader,
    linked: ShelfReader,
}

impl HistoryReader {
    pub(crate) fn header(&self, at: BlockAt) -> Result<SignedHeader, Miss> {
        let slot = match at {
            BlockAt::Height(height) => decoded(&self.slots, height)?,
            BlockAt::Slot(slot) => slot,
        };
        decoded(&self.headers, slot)
    }

    /// The encoding of a whole [`sb_protocol::Block`], which is that of its three fields in a row.
    pub(crate) fn block(&self, at: BlockAt) -> Result<Bytes, Miss> {
        let seal = self.header(at)?;
        let own = record(&self.own, seal.header.slot)?;
        Ok([wire::encode(&seal).into(), own, self.linked(&seal)?].concat().into())
    }

    fn linked(&self, seal: &SignedHeader) -> Result<Bytes, Miss> {
        if seal.header.links.is_empty() {
            return Ok(wire::encode::<[LinkedSection]>(&[]).into());
        }
        record(&self.linked, seal.header.slot).map_err(|miss| match miss {
            Miss::Trouble(Trouble::NotFound) => Miss::Trouble(Trouble::InDoubt),
            miss => miss,
        })
    }

    /// The body of the bundle `id`, and the proof that it is in the block of `slot`.
    pub(crate) fn prove(&self, id: BundleId, slot: u64) -> Result<(Bundle, PartProof), Miss> {
        let block = self.header(BlockAt::Slot(slot))?;
        let sections: Vec<(Vec<BundleId>, Vec<Arc<CheckedBundle>>)> = if id.single_on().is_some() {
            let own: Vec<Arc<CheckedBundle>> = decoded(&self.own, slot)?;
            vec![(own.iter().map(|single| single.id).collect(), own)]
        } else {
            let linked: Vec<LinkedSection> = decode(&self.linked(&block)?);
            linked.into_iter().map(|section| (section.accepted(), section.committed)).collect()
        };
        let found = sections.into_iter().find_map(|(ids, bundles)| {
            let bundle = bundles.iter().find(|bundle| bundle.id == id)?.bundle.clone();
            Some((bundle, Proof::new(&ids, ids.iter().position(|&other| other == id)?)))
        });
        let (bundle, proof) = found.expect("an applied bundle is in the block of its slot");
        Ok((bundle, PartProof { block, proof }))
    }
}

fn record(shelf: &ShelfReader, key: u64) -> Result<Bytes, Miss> {
    match shelf.get(key)? {
        Found::Present(record) => Ok(record),
        Found::Absent => Err(Miss::Trouble(Trouble::NotFound)),
        Found::Pruned => Err(Miss::Trouble(Trouble::Pruned)),
    }
}

fn decoded<T: DeserializeOwned>(shelf: &ShelfReader, key: u64) -> Result<T, Miss> {
    Ok(decode(&record(shelf, key)?))
}

fn decode<T: DeserializeOwned>(record: &[u8]) -> T {
    wire::decode(record).expect("a record that passed its checksum")
}
