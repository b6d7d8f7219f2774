//! All that is known of each transaction, by its id.

use std::{hash::BuildHasher, io, sync::Mutex};

use foldhash::{fast, quality};
use indexmap::IndexMap;
use sb_protocol::{Bundle, BundleId, Signature, Status};
use smallvec::SmallVec;

use crate::{
    Flaw, Map,
    parallel::{self, lock},
    record::Location,
};

/// The time of what has not been seen to happen.
pub(crate) const NEVER: u64 = u64::MAX;
/// Enough that threads seldom meet.
const SHARDS_PER_THREAD: usize = 32;

/// What the record and the chains say of one transaction. Each time is the earliest of its kind.
#[derive(Debug, Clone)]
pub(crate) struct Transaction {
    /// Where the record has it. `None`: it was not sent.
    pub(crate) body: Option<Location>,
    pub(crate) fingerprint: u64,
    pub(crate) sent_ms: u64,
    pub(crate) weight: u16,
    pub(crate) flaw: Option<Flaw>,
    /// It must be refused, whatever the state and the time.
    pub(crate) is_invalid: bool,
    /// Something flawed was sent under its id, so that a refusal may have been meant for that.
    pub(crate) is_refusable: bool,
    /// A gateway made it, around a raw transaction that was sent.
    pub(crate) is_wrapper: bool,
    pub(crate) was_refused: bool,
    /// Some attempt was not refused.
    pub(crate) may_be_saved: bool,
    pub(crate) was_pruned: bool,
    /// When it was seen to be saved.
    pub(crate) saved_ms: u64,
    /// When it was seen to be saved in a past that may have been given up.
    pub(crate) taken_back_ms: u64,
    /// The first final status that was seen, and when.
    pub(crate) outcome: Option<Status>,
    pub(crate) outcome_ms: u64,
    /// When anyone saw, in any way, that it had landed.
    pub(crate) seen_landed_ms: u64,
    /// How many ledgers it touches, if it has landed.
    pub(crate) parts: u8,
    /// The places of the ledgers whose chains hold it, each with the position after it there.
    pub(crate) landed_on: SmallVec<[(u16, u32); 2]>,
    /// The slot of the first of those blocks, and what its status must say: a single's height, or a bundle's link.
    pub(crate) slot: u64,
    pub(crate) at: u64,
    /// How many of its parts fail on replay.
    pub(crate) reverted: u8,
}

impl Transaction {
    /// From then on nobody may deny it, even if it was lost.
    pub(crate) fn told_saved_ms(&self) -> u64 {
        self.saved_ms.min(self.taken_back_ms)
    }

    /// The position after it in the fetched chain of the ledger at `place`, if that holds it.
    pub(crate) fn position_on(&self, place: usize) -> Option<u64> {
        self.landed_on.iter().find(|it| usize::from(it.0) == place).map(|it| it.1.into())
    }
}

impl Default for Transaction {
    fn default() -> Self {
        Self {
            body: None,
            fingerprint: 0,
            sent_ms: 0,
            weight: 0,
            flaw: None,
            is_invalid: false,
            is_refusable: false,
            is_wrapper: false,
            was_refused: false,
            may_be_saved: false,
            was_pruned: false,
            saved_ms: NEVER,
            taken_back_ms: NEVER,
            outcome: None,
            outcome_ms: NEVER,
            seen_landed_ms: NEVER,
            parts: 0,
            landed_on: SmallVec::new(),
            slot: 0,
            at: 0,
            reverted: 0,
        }
    }
}

/// Tells whether a block holds the very bytes that were sent, which saves checking their signatures.
/// Nodes may be wrong but do not search for collisions, so 64 bits will do.
pub(crate) fn fingerprint(bundle: &Bundle, signatures: &[Signature]) -> u64 {
    quality::FixedState::default().hash_one((bundle, signatures))
}

pub(crate) type Shard = IndexMap<BundleId, Transaction, fast::FixedState>;

pub(crate) struct Index {
    threads: usize,
    shards: Vec<Mutex<Shard>>,
    cancellations_ms: Mutex<Map<BundleId, u64>>,
}

impl Index {
    pub(crate) fn new(threads: usize) -> Self {
        let count = if threads > 1 { threads * SHARDS_PER_THREAD } else { 1 };
        Self {
            threads,
            shards: (0..count).map(|_| Mutex::default()).collect(),
            cancellations_ms: Mutex::default(),
        }
    }

    /// Reads or changes one transaction, which starts as one of which nothing is known.
    pub(crate) fn with<T>(&self, id: BundleId, visit: impl FnOnce(&mut Transaction) -> T) -> T {
        let draw = u32::from_le_bytes(*id.0.last_chunk().expect("an id has 32 bytes"));
        visit(lock(&self.shards[draw as usize % self.shards.len()]).entry(id).or_default())
    }

    /// The results of `visit` for all the transactions, a shard at a time. It must not call `with`.
    pub(crate) fn each_shard<T: Send>(
        &self,
        visit: impl Fn(&Shard) -> io::Result<T> + Sync,
    ) -> io::Result<Vec<T>> {
        parallel::run(self.threads, self.shards.len(), |shard| visit(&lock(&self.shards[shard])))
    }

    pub(crate) fn note_cancellation(&self, id: BundleId, asked_ms: u64) {
        let mut cancellations_ms = lock(&self.cancellations_ms);
        let first_ms = cancellations_ms.entry(id).or_insert(NEVER);
        *first_ms = asked_ms.min(*first_ms);
    }

    /// When a cancellation was first sent.
    pub(crate) fn cancelled_ms(&self, id: &BundleId) -> u64 {
        lock(&self.cancellations_ms).get(id).copied().unwrap_or(NEVER)
    }
}
