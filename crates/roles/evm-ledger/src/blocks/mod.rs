//! The chain of Ethereum blocks.
//!
//! The *latest* block is hashed by workers, and the node's thread collects it only at the next cut. So hashing has a
//! whole slot, and holds up no vote. A query about that block waits for it on a reading thread.

mod hashing;
mod reader;
mod records;

use std::{
    mem,
    sync::{Arc, Mutex},
};

use alloy_primitives::B256;
use sb_eth::{BlockTime, Executed, Settings};
use sb_evm::Changes;
use sb_ledger::engine::{Task, Workers};
use sb_store::{HashIndex, HashSearch, RecordLog, Store, StoreError};

use self::hashing::{blank_header, hash_block};
pub(crate) use self::{
    reader::{BlockReader, Miss},
    records::Place,
};
use crate::{
    format::{self, HashedBlock, RecentBlock, SettledSteps, Tip},
    state::undo,
    trie::StateTrie,
};

/// `BLOCKHASH` reaches back 256 blocks, from as far back as the state can be read.
const RECENT_BLOCKS: usize = 256 + undo::MAX_BLOCKS;

pub(crate) struct Blocks {
    tip: Tip,
    latest: Task<Arc<HashedBlock>>,
    /// Only the task of the latest block uses it.
    trie: Arc<Mutex<StateTrie>>,
    workers: Workers,
    records: RecordLog,
    /// The place of each transaction before the latest block.
    transactions: HashIndex,
    /// The number of each block before the latest.
    numbers: HashIndex,
}

/// What a cut adds to the parts that were settled before it.
pub(crate) struct Closing {
    pub(crate) singles: Vec<Executed>,
    /// All that the block has changed, oldest first.
    pub(crate) changes: Vec<Changes>,
}

impl Tip {
    /// That of a chain with only its block 0.
    pub(crate) fn of_genesis(settings: &Settings, state_root: B256) -> Self {
        let latest = BlockTime { number: 0, timestamp: settings.timestamp };
        let header = blank_header(settings, latest, B256::ZERO);
        Self {
            genesis: Arc::new(hash_block(header, std::iter::empty(), || state_root)),
            pruned_below: 0,
            recent: Default::default(),
            latest,
            last_with_parts: 0,
            next: BlockTime { number: 1, ..latest },
            settled: Vec::new(),
        }
    }

    /// Whether a step with this hash has been settled, and is in no block yet.
    pub(crate) fn has_settled(&self, hash: &B256) -> bool {
        self.settled.iter().any(|settled| settled.hashes.binary_search(hash).is_ok())
    }

    /// The oldest block from which on all are kept.
    pub(crate) fn oldest(&self) -> u64 {
        if self.pruned_below > 1 { self.pruned_below } else { 0 }
    }

    /// The number and time of the latest block, or of one shortly before it.
    pub(crate) fn recent_time(&self, number: u64) -> Option<BlockTime> {
        let earlier =
            self.before_latest(number).map(|block| BlockTime { number, timestamp: block.timestamp });
        earlier.or((number == self.latest.number).then_some(self.latest))
    }

    fn before_latest(&self, number: u64) -> Option<&RecentBlock> {
        let age = usize::try_from(self.latest.number.checked_sub(number)?).ok()?;
        self.recent.get(self.recent.len().checked_sub(age)?)
    }
}

impl HashedBlock {
    fn transaction_hashes(&self) -> &[[u8; 32]] {
        self.records.get(records::HASHES as usize).map_or(&[], |record| record.as_chunks().0)
    }
}

impl Blocks {
    /// The chain that ends with `latest`. `trie` must be that of the state in the store. Blocks.
    pub(crate) fn open(
        store: &mut Store,
        tip: Tip,
        latest: Arc<HashedBlock>,
        trie: StateTrie,
        workers: Workers,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            tip,
            latest: Workers::default().start(|| latest),
            trie: Arc::new(Mutex::new(trie)),
            workers,
            records: RecordLog::open(store, format::BLOCKS)?,
            transactions: HashIndex::open(store, format::TRANSACTION_HASHES)?,
            numbers: HashIndex::open(store, format::BLOCK_HASHES)?,
        })
    }

    pub(crate) fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The latest block. Asking for its result may wait for the workers.
    pub(crate) fn latest(&self) -> &Task<Arc<HashedBlock>> {
        &self.latest
    }

    /// The hash of the latest block, which may have to be waited for, or of one shortly before it.
    pub(crate) fn recent_hash(&self, number: u64) -> Option<B256> {
        let earlier = self.tip.before_latest(number).map(|block| block.hash);
        earlier.or_else(|| (number == self.tip.latest.number).then(|| self.latest.get().hash))
    }

    /// The reverse of [`Blocks::recent_hash`].
    pub(crate) fn recent_number(&self, hash: B256) -> Option<u64> {
        let latest = self.tip.latest.number;
        (latest - self.tip.recent.len() as u64..=latest).find(|&it| self.recent_hash(it) == Some(hash))
    }

    /// Adds the steps of settled parts, which have these `hashes`, to the next block.
    pub(crate) fn add_parts(&mut self, steps: Vec<Executed>, mut hashes: Vec<B256>) {
        assert_eq!(steps.len(), hashes.len(), "each step is a transaction");
        if !steps.is_empty() {
            hashes.sort_unstable();
            self.tip.settled.push(Arc::new(SettledSteps { steps, hashes }));
        }
    }

    /// Moves the next block's time on to `time_ms`. It never falls.
    pub(crate) fn advance_to(&mut self, time_ms: u64) {
        self.tip.next.timestamp = self.tip.next.timestamp.max(time_ms / 1000);
    }

    /// Stores the latest block, and returns its hash. The next one takes its place, and the workers begin on it.
    pub(crate) fn close(&mut self, store: &mut Store, settings: &Settings, closing: Closing) -> B256 {
        let parent = self.store_latest(store);
        let (time, settled) = (self.tip.next, mem::take(&mut self.tip.settled));
        if !settled.is_empty() {
            self.tip.last_with_parts = time.number;
        }
        (self.tip.latest, self.tip.next.number) = (time, time.number + 1);
        let (header, trie) = (blank_header(settings, time, parent), Arc::clone(&self.trie));
        self.latest = self.workers.start(move || {
            let Closing { singles, changes } = closing;
            let parts = settled.into_iter().flat_map(|settled| Arc::unwrap_or_clone(settled).steps);
            let state_root = || trie.lock().expect("hashing does not panic").apply(&changes);
            Arc::new(hash_block(header, parts.chain(singles), state_root))
        });
        parent
    }

    pub(crate) fn prune_below(&mut self, store: &mut Store, block: u64) {
        self.tip.pruned_below = self.tip.pruned_below.max(block);
        self.records.prune_below(store, Place { block, index: 0 }.pack());
        self.transactions.prune_below(store, Place { block, index: 0 }.pack());
        self.numbers.prune_below(store, block);
    }

    /// Begins to look for a transaction in the blocks before the latest.
    pub(crate) fn search_transaction(&self, store: &Store, hash: &B256) -> HashSearch {
        self.transactions.search(store, hash)
    }

    /// Begins to look for a block before the latest.
    pub(crate) fn search_block(&self, store: &Store, hash: &B256) -> HashSearch {
        self.numbers.search(store, hash)
    }

    fn store_latest(&mut self, store: &mut Store) -> B256 {
        let (hashed, BlockTime { number: block, timestamp }) = (self.latest.get(), self.tip.latest);
        for (index, record) in (0..).zip(&hashed.records) {
            self.records.put(store, Place { block, index }.pack(), record.clone());
        }
        for (index, hash) in (0..).zip(hashed.transaction_hashes()) {
            self.transactions.add(store, hash, Place { block, index }.pack());
        }
        self.numbers.add(store, &hashed.hash, block);
        if self.tip.recent.len() == RECENT_BLOCKS {
            self.tip.recent.pop_front();
        }
        self.tip.recent.push_back(RecentBlock { hash: hashed.hash, timestamp });
        hashed.hash
    }
}
