//! What recent blocks have overwritten, so that the state can be read as of one of them.
//!
//! Only queries use it, so it is not replicated, and a restart forgets it.

use std::{cell::Cell, collections::VecDeque, hash::Hash};

use alloy_primitives::{Address, B256, U256, map::HashMap};
use sb_evm::{Account, Changes, Code, World};

use super::Present;

/// The most blocks that can be gone back over.
pub(crate) const MAX_BLOCKS: usize = 64;
/// Fewer blocks are kept if they have overwritten more values than this, which take about 150 MB.
const MAX_VALUES: usize = 1_000_000;

/// What has made a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Author {
    Singles,
    Parts,
}

pub(crate) struct Undo {
    /// The number of the first of `blocks`.
    first: u64,
    /// Oldest first. The last is of the block that the next cut will close.
    blocks: VecDeque<BlockUndo>,
    /// Of this block and those before it, some changes were made before the restart.
    last_partial: u64,
}

#[derive(Default)]
pub(super) struct BlockUndo {
    pub(super) accounts: Overwritten<Address, Option<Account>>,
    pub(super) slots: Overwritten<(Address, U256), U256>,
}

/// The values that keys had before a block.
#[derive(Default)]
pub(super) struct Overwritten<K, V>(HashMap<K, Before<V>>);

struct Before<V> {
    value: V,
    is_changed_by_part: bool,
}

impl<K: Hash + Eq, V> Overwritten<K, V> {
    pub(super) fn note(&mut self, key: K, value: V, author: Author) {
        let before = self.0.entry(key).or_insert(Before { value, is_changed_by_part: false });
        before.is_changed_by_part |= author == Author::Parts;
    }
}

impl Undo {
    /// One that begins after the block `latest`, unless the state `has_moved_on` since.
    pub(crate) fn new(latest: u64, has_moved_on: bool) -> Self {
        let last_partial = latest + u64::from(has_moved_on);
        Self { first: latest + 1, blocks: [BlockUndo::default()].into(), last_partial }
    }

    /// The oldest block whose state can be read. It may be the next one.
    pub(crate) fn oldest(&self) -> u64 {
        self.last_partial.max(self.first - 1)
    }

    pub(crate) fn close_block(&mut self) {
        let values = |block: &BlockUndo| block.accounts.0.len() + block.slots.0.len();
        while self.blocks.len() > MAX_BLOCKS || self.blocks.iter().map(values).sum::<usize>() > MAX_VALUES {
            self.blocks.pop_front();
            self.first += 1;
        }
        self.blocks.push_back(BlockUndo::default());
    }

    /// Where to note what `changes` overwrite.
    pub(super) fn of_next_block(&mut self, changes: &Changes) -> &mut BlockUndo {
        let block = self.blocks.back_mut().expect("the next block is always there");
        block.accounts.0.reserve(changes.accounts.len());
        block.slots.0.reserve(changes.slots.len());
        block
    }
}

/// The state as it was at the end of a block.
pub(crate) struct Past<'a> {
    present: Present<'a>,
    /// The place in the undo of the block after it.
    first_undone: usize,
    has_undone_part: Cell<bool>,
}

impl<'a> Past<'a> {
    /// `None` if the block with this `number`, which must be closed, is too old.
    pub(crate) fn new(present: Present<'a>, number: u64) -> Option<Self> {
        let undo = &present.state.undo;
        let first_undone = (number >= undo.oldest()).then(|| (number + 1 - undo.first) as usize)?;
        Some(Self { present, first_undone, has_undone_part: Cell::new(false) })
    }

    /// Whether a part has since changed something that was read here.
    pub(crate) fn has_undone_part(&self) -> bool {
        self.has_undone_part.get()
    }

    fn before<K: Hash + Eq, V: Copy>(&self, key: K, kind: fn(&BlockUndo) -> &Overwritten<K, V>) -> Option<V> {
        let mut oldest = None;
        for block in self.present.state.undo.blocks.range(self.first_undone..).rev() {
            if let Some(before) = kind(block).0.get(&key) {
                self.has_undone_part.set(self.has_undone_part() || before.is_changed_by_part);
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
        self.present.block_hash(number)
    }

    fn state_bytes(&self) -> u64 {
        self.present.state_bytes()
    }
}
