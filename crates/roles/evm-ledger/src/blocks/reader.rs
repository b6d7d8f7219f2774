//! Reads blocks, transactions and logs on a reading thread. Everything here blocks.

use std::{
    io::ErrorKind,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use alloy_primitives::B256;
use bytes::Bytes;
use sb_eth::{
    Block, BlockHead, Detail, Included, Located, LocatedLog, LogFilter, MAX_LOGS, Transactions, Unanswerable,
};
use sb_ledger::engine::Task;
use sb_protocol::wire;
use sb_store::{Found, HashSearch, RecordLogReader, Store, StoreError, read_each};

use super::{
    Blocks, Place,
    records::{HASHES, HEAD, PAGE_TRANSACTIONS, decode_page, plain_bytes},
};
use crate::format::HashedBlock;

/// One query reads no more transactions than take this much room. So its answer fits in a message.
const MAX_READ_BYTES: usize = 128 << 20;
const MALFORMED: Miss = Miss::Store(StoreError::Malformed("block"));

/// Why a read has found nothing.
pub(crate) enum Miss {
    Unanswerable(Unanswerable),
    Store(StoreError),
}

impl From<Unanswerable> for Miss {
    fn from(why: Unanswerable) -> Self {
        Self::Unanswerable(why)
    }
}

impl From<StoreError> for Miss {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

/// The chain as it was at one moment, for one query.
#[derive(Clone)]
pub(crate) struct BlockReader {
    genesis: Arc<HashedBlock>,
    oldest: u64,
    records: RecordLogReader,
    latest_number: u64,
    latest: Task<Arc<HashedBlock>>,
    bytes_read: Count,
}

/// What one try of a query has used so far, on all its threads.
#[derive(Default)]
struct Count(AtomicUsize);

impl Clone for Count {
    fn clone(&self) -> Self {
        Self(self.0.load(Relaxed).into())
    }
}

impl Count {
    fn add(&self, more: usize, most: usize) -> Result<(), Unanswerable> {
        let before = self.0.fetch_add(more, Relaxed);
        if before.saturating_add(more) > most { Err(Unanswerable::TooLarge) } else { Ok(()) }
    }
}

impl Blocks {
    pub(crate) fn reader(&self, store: &Store) -> BlockReader {
        BlockReader {
            genesis: Arc::clone(&self.tip.genesis),
            oldest: self.tip.oldest(),
            records: self.records.reader(store),
            latest_number: self.tip.latest.number,
            latest: self.latest.clone(),
            bytes_read: Count::default(),
        }
    }
}

impl BlockReader {
    /// The number of the block with this `hash`, for which the index has begun a `search`.
    pub(crate) fn find_block(&self, hash: B256, search: HashSearch) -> Result<u64, Miss> {
        let earlier = search.finish()?.or((hash == self.genesis.hash).then_some(0));
        let number = earlier.or_else(|| (hash == self.latest.get().hash).then_some(self.latest_number));
        Ok(number.ok_or(Unanswerable::NotFound)?)
    }

    /// The same for a transaction.
    pub(crate) fn find_transaction(&self, hash: B256, search: HashSearch) -> Result<Located, Miss> {
        let place = match self.find_in_latest(&hash) {
            Some(place) => place,
            None => Place::unpack(search.finish()?.ok_or(Unanswerable::NotFound)?),
        };
        // The index has only a short form of each hash.
        let found = Some(self.transaction(place)?).filter(|it| it.included.hash == hash);
        Ok(found.ok_or(Unanswerable::NotFound)?)
    }

    /// Where a transaction is, if it is in the latest block.
    pub(crate) fn find_in_latest(&self, hash: &B256) -> Option<Place> {
        let block = self.latest.get();
        let hashes = block.transaction_hashes();
        let rank = block.by_hash.binary_search_by_key(&&hash.0, |&index| &hashes[index as usize]).ok()?;
        Some(Place { block: self.latest_number, index: block.by_hash[rank] })
    }

    pub(crate) fn head(&self, block: u64) -> Result<BlockHead, Miss> {
        wire::decode(&self.record(Place { block, index: HEAD })?).map_err(|_| MALFORMED)
    }

    /// Up to `count` heads that end with `newest`, as far as they are kept.
    pub(crate) fn heads(&self, newest: u64, count: u64) -> Result<Vec<BlockHead>, Miss> {
        let first = (newest + 1).saturating_sub(count).max(self.oldest.min(newest));
        read_blocks(first..=newest, |number| self.head(number)).collect()
    }

    pub(crate) fn block(&self, block: u64, detail: Detail) -> Result<Block, Miss> {
        let head = self.head(block)?;
        let transactions = match detail {
            Detail::Hashes if head.transaction_count == 0 => Transactions::Hashes(Vec::new()),
            Detail::Hashes => {
                let record = self.record(Place { block, index: HASHES })?;
                Transactions::Hashes(record.as_chunks().0.iter().map(B256::from).collect())
            }
            Detail::Full => {
                let mut all = Vec::with_capacity(head.transaction_count as usize);
                self.pages(&head).try_for_each(|page| page.map(|page| all.extend(page)))?;
                Transactions::Full(all)
            }
        };
        Ok(Block { head, transactions })
    }

    pub(crate) fn transaction(&self, place: Place) -> Result<Located, Miss> {
        let head = self.head(place.block)?;
        if place.index >= head.transaction_count {
            return Err(Unanswerable::NotFound.into());
        }
        let included =
            self.page_with(place)?.into_iter().find(|it| it.index == place.index).ok_or(MALFORMED)?;
        let base_fee = head.header.base_fee_per_gas.ok_or(MALFORMED)?;
        Ok(Located { block: head.time(), block_hash: head.hash, base_fee, included })
    }

    pub(crate) fn logs(
        &self,
        blocks: RangeInclusive<u64>,
        filter: &LogFilter,
    ) -> Result<Vec<LocatedLog>, Miss> {
        let (may_match, count) = (filter.bloom_test(), Count::default());
        // Nobody could ask for less than one block.
        let most = if blocks.start() == blocks.end() { usize::MAX } else { MAX_LOGS };
        let search = |number| {
            let (head, mut found) = (self.head(number)?, Vec::new());
            if head.header.logs_bloom.is_zero() || !may_match(&head.header.logs_bloom) {
                return Ok(found);
            }
            for page in self.pages(&head) {
                let logs = page?.into_iter().flat_map(|transaction| logs_of(transaction, &head));
                let before = found.len();
                found.extend(logs.filter(|it| filter.matches(&it.log)));
                self.spend((found.len() - before) * size_of::<LocatedLog>())?;
                count.add(found.len() - before, most)?;
            }
            Ok(found)
        };
        let mut all = Vec::new();
        read_blocks(blocks, search).try_for_each(|found| found.map(|found| all.extend(found)))?;
        Ok(all)
    }

    fn pages(&self, head: &BlockHead) -> impl Iterator<Item = Result<Vec<Included>, Miss>> {
        let firsts = (0..head.transaction_count).step_by(PAGE_TRANSACTIONS as usize);
        firsts.map(|index| self.page_with(Place { block: head.header.number, index }))
    }

    fn page_with(&self, transaction: Place) -> Result<Vec<Included>, Miss> {
        let record = self.record(transaction.page())?;
        self.spend(plain_bytes(&record))?;
        decode_page(&record).ok_or(MALFORMED)
    }

    fn spend(&self, bytes: usize) -> Result<(), Unanswerable> {
        self.bytes_read.add(bytes, MAX_READ_BYTES)
    }

    /// A record that its block has, if the block is kept.
    fn record(&self, place: Place) -> Result<Bytes, Miss> {
        let in_memory =
            |block: &HashedBlock| block.records.get(place.index as usize).cloned().ok_or(MALFORMED);
        match place.block {
            0 => in_memory(&self.genesis),
            block if block == self.latest_number => in_memory(self.latest.get()),
            _ => match self.records.get(place.pack())? {
                Found::Present(record) => Ok(record),
                Found::Pruned => Err(Unanswerable::Pruned { oldest: self.oldest }.into()),
                Found::Absent => Err(MALFORMED),
            },
        }
    }
}

/// If the history store is too slow for so many `blocks`, asking again would not help, but asking for fewer would.
fn read_blocks<T: Send>(
    blocks: RangeInclusive<u64>,
    read: impl Fn(u64) -> Result<T, Miss> + Sync,
) -> impl Iterator<Item = Result<T, Miss>> {
    let are_several = blocks.start() < blocks.end();
    read_each(blocks, read).map(move |result| match result {
        Err(Miss::Store(StoreError::History(error)))
            if are_several && error.kind() == ErrorKind::QuotaExceeded =>
        {
            Err(Unanswerable::TooLarge.into())
        }
        result => result,
    })
}

fn logs_of(transaction: Included, head: &BlockHead) -> impl Iterator<Item = LocatedLog> {
    (transaction.first_log_index..).zip(transaction.executed.logs).map(move |(log_index, log)| LocatedLog {
        block: head.time(),
        block_hash: head.hash,
        transaction_hash: transaction.hash,
        transaction_index: transaction.index,
        log_index,
        log,
    })
}
