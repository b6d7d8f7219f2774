//! What recent blocks have overwritten, so that the state can be read as of one of them.
//!
//! Only queries use it, so it is not replicated. A checkpoint keeps only the way back to the finalized block.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    hash::Hash,
    sync::Arc,
};

use alloy_primitives::{Address, B256, U256, map::HashMap};
use sb_eth::BlockTime;
use sb_evm::{Account, Changes, Code, World};
use sb_protocol::intact::{assert_intact, checksum};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Present;

/// The most blocks that can be gone back over.
pub(crate) const MAX_BLOCKS: usize = 64;
/// Fewer blocks are kept if they have overwritten more values than this, which take about 150 MB.
/// The pinned blocks have as much again.
const MAX_VALUES: usize = 1_000_000;
/// A checkpoint keeps no more values than this, which take about 20 MB there.
const MAX_SAVED_VALUES: usize = 250_000;

/// What has made a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Author {
    Singles,
    Parts,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Undo {
    /// The number of the first of `blocks`.
    first: u64,
    /// Oldest first. The last is of the block that the next cut will close.
    blocks: VecDeque<Arc<BlockUndo>>,
    /// Of this block and those before it, some changes were made before the restart.
    last_partial: u64,
    /// The older blocks that are the finalized one, or may become it, oldest first. Each comes with all that was
    /// overwritten between it and the next of them, or else the first of `blocks`.
    pinned: VecDeque<(BlockTime, Arc<BlockUndo>)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BlockUndo {
    pub(super) accounts: Overwritten<Address, Option<Account>>,
    pub(super) slots: Overwritten<(Address, U256), U256>,
}

impl BlockUndo {
    fn values(&self) -> usize {
        self.accounts.values.len() + self.slots.values.len()
    }
}

/// The values that keys had before a block.
#[derive(Clone, Default)]
pub(super) struct Overwritten<K, V> {
    values: HashMap<K, Before<V>>,
    /// The XOR of the entries' [checksums](sb_protocol::intact), so that each change costs only its own.
    sum: u64,
}

/// In the order of the keys, so that the same state gives the same checkpoint.
impl<K: Hash + Ord + Serialize, V: Hash + Serialize> Serialize for Overwritten<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = BTreeMap::from_iter(&self.values).serialize(serializer);
        self.assert_intact();
        encoded
    }
}

impl<'de, K: Hash + Eq + Deserialize<'de>, V: Hash + Deserialize<'de>> Deserialize<'de>
    for Overwritten<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        HashMap::deserialize(deserializer).map(|values| Self { sum: Self::sum_of(&values), values })
    }
}

#[derive(Clone, Hash, Serialize, Deserialize)]
struct Before<V> {
    value: V,
    is_changed_by_part: bool,
}

impl<K: Hash + Eq, V: Hash> Overwritten<K, V> {
    fn sum_of(values: &HashMap<K, Before<V>>) -> u64 {
        values.iter().fold(0, |sum, (key, before)| sum ^ checksum((checksum(key), before)))
    }

    fn assert_intact(&self) {
        assert_intact(Self::sum_of(&self.values), checksum(self.sum));
    }

    pub(super) fn note(&mut self, key: K, value: V, author: Author) {
        let of_key = checksum(&key);
        let entry = self.values.entry(key).and_modify(|before| self.sum ^= checksum((of_key, before)));
        let before = entry.or_insert(Before { value, is_changed_by_part: false });
        before.is_changed_by_part |= author == Author::Parts;
        self.sum ^= checksum((of_key, before));
    }

    fn absorb(&mut self, later: Self) {
        later.assert_intact();
        for (key, Before { value, is_changed_by_part }) in later.values {
            self.note(key, value, if is_changed_by_part { Author::Parts } else { Author::Singles });
        }
    }
}

impl Undo {
    /// One that begins after the block `latest`, unless the state `has_moved_on` since.
    pub(crate) fn new(latest: u64, has_moved_on: bool) -> Self {
        let last_partial = latest + u64::from(has_moved_on);
        Self { first: latest + 1, blocks: [Arc::default()].into(), last_partial, pinned: VecDeque::new() }
    }

    /// A copy for a checkpoint, which goes no further back than the block `finalized`. `None` if it would be too large.
    pub(crate) fn back_to(&self, finalized: u64) -> Option<Self> {
        let first = self.first.max(finalized + 1);
        let blocks = VecDeque::from_iter(self.blocks.range((first - self.first) as usize..).cloned());
        let pinned = VecDeque::from_iter(self.pinned.iter().filter(|it| it.0.number >= finalized).cloned());
        let values: usize =
            pinned.iter().map(|(_, undo)| undo).chain(&blocks).map(|undo| undo.values()).sum();
        let last_partial = self.last_partial.max(first - 1);
        (values <= MAX_SAVED_VALUES).then_some(Self { first, blocks, last_partial, pinned })
    }

    /// The oldest block whose state can be read. It may be the next one.
    pub(crate) fn oldest(&self) -> u64 {
        self.last_partial.max(self.first - 1)
    }

    /// Keeps the way back to each of the `open_heights`, at which parts are undecided, however old it is.
    pub(crate) fn close_block(&mut self, open_heights: &[u64], time_of: impl Fn(u64) -> Option<BlockTime>) {
        while self.blocks.len() > MAX_BLOCKS
            || self.blocks.iter().map(|undo| undo.values()).sum::<usize>() > MAX_VALUES
        {
            let (parent, undo) = (self.first - 1, self.blocks.pop_front().expect("there are too many"));
            let is_pinned = open_heights.contains(&parent) && parent >= self.last_partial;
            if let Some(block) = time_of(parent).filter(|_| is_pinned) {
                self.pinned.push_back((block, undo));
            } else if let Some((_, since)) = self.pinned.back_mut() {
                let (since, undo) = (Arc::make_mut(since), Arc::unwrap_or_clone(undo));
                since.accounts.absorb(undo.accounts);
                since.slots.absorb(undo.slots);
            }
            self.first += 1;
        }
        while self.pinned.front().is_some_and(|(block, _)| !open_heights.contains(&block.number))
            || self.pinned.iter().map(|(_, undo)| undo.values()).sum::<usize>() > MAX_VALUES
        {
            self.pinned.pop_front();
        }
        self.blocks.push_back(Arc::default());
    }

    /// Where to note what `changes` overwrite.
    pub(super) fn of_next_block(&mut self, changes: &Changes) -> &mut BlockUndo {
        let block = Arc::make_mut(self.blocks.back_mut().expect("the next block is always there"));
        block.accounts.values.reserve(changes.accounts.len());
        block.slots.values.reserve(changes.slots.len());
        block
    }
}

/// The state as it was at the end of a block.
pub(crate) struct Past<'a> {
    present: Present<'a>,
    /// How many of the undo's entries come after it, pinned ones included.
    undone: usize,
    is_in_doubt: Cell<bool>,
}

impl<'a> Past<'a> {
    /// `None` if the block with this `number`, which must be closed, is too old.
    pub(crate) fn new(present: Present<'a>, number: u64) -> Option<Self> {
        let undo = &present.state.undo;
        let undone =
            (number >= undo.oldest()).then(|| undo.blocks.len() - (number + 1 - undo.first) as usize)?;
        Some(Self { present, undone, is_in_doubt: Cell::new(false) })
    }

    /// The same for an older block at which parts are undecided, with its time.
    pub(crate) fn pinned(present: Present<'a>, number: u64) -> Option<(Self, BlockTime)> {
        let Undo { blocks, pinned, .. } = &present.state.undo;
        let place = pinned.iter().position(|(block, _)| block.number == number)?;
        let undone = blocks.len() + pinned.len() - place;
        Some((Self { present, undone, is_in_doubt: Cell::new(false) }, pinned[place].0))
    }

    /// How many closed blocks a look-up goes back over. Those after a pinned one count as one.
    pub(crate) fn depth(&self) -> u64 {
        self.undone as u64 - 1
    }

    /// Whether a part has since changed something that was read here, or a block's hash was no longer known.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.get()
    }

    fn before<K: Hash + Eq, V: Copy>(&self, key: K, kind: fn(&BlockUndo) -> &Overwritten<K, V>) -> Option<V> {
        let (Undo { blocks, pinned, .. }, mut oldest) = (&self.present.state.undo, None);
        for block in pinned.iter().map(|(_, undo)| undo).chain(blocks).rev().take(self.undone) {
            if let Some(before) = kind(block).values.get(&key) {
                self.is_in_doubt.set(self.is_in_doubt() || before.is_changed_by_part);
                oldest = Some(before.value);
            }
        }
        oldest
    }
}

impl World for Past<'_> {
    fn account(&self, address: Address) -> Option<Account> {
        self.before(address, |block| &block.accounts).unwrap_or_else(|| self.present.account(address))
    }

    fn slot(&self, address: Address, slot: U256) -> U256 {
        self.before((address, slot), |block| &block.slots).unwrap_or_else(|| self.present.slot(address, slot))
    }

    fn code(&self, hash: B256) -> Code {
        self.present.code(hash)
    }

    fn block_hash(&self, number: u64) -> B256 {
        let hash = self.present.block_hash(number);
        self.is_in_doubt.set(self.is_in_doubt() || hash.is_zero());
        hash
    }

    fn state_bytes(&self) -> u64 {
        self.present.state_bytes()
    }
}

#[cfg(test)]
#[path = "undo_tests.rs"]
mod tests;
