//! EVM ledgers: their `eth_` blocks are replayed on stock revm, which knows nothing of holds.
//!
//! Here a *position* counts the transactions of the `eth_` blocks. That is the order in which the ledger ran them,
//! and not the order of its seals.

mod history;
mod holds;
mod machine;
mod reads;
mod replay;
mod roots;
mod ties;
mod watch;

use std::ops::RangeInclusive;

use alloy_primitives::B256;
pub(crate) use history::History;
pub(crate) use holds::Footprint;
pub(crate) use machine::{End, Machine, Message, Rules, transactions_of, unmet_expectation};
pub(crate) use reads::Read;
pub(crate) use replay::{Mint, Replay};
use sb_eth::BlockTime;
use sb_protocol::BundleId;
pub(crate) use watch::Watch;

use crate::Map;

/// What is kept of an `eth_` chain once it has been replayed.
#[derive(Debug)]
pub(crate) struct Chain {
    pub(crate) rules: Rules,
    pub(crate) history: History,
    /// From block 0.
    pub(crate) blocks: Vec<Mark>,
    /// The transaction at each position, but 0.
    pub(crate) transactions: Vec<Landed>,
    /// The places in `transactions` of those whose hashes are in the record.
    pub(crate) places: Map<B256, usize>,
    /// By height, what the parts that were sealed there held. Kept only if something failed as `held`.
    pub(crate) holds: Map<u64, Footprint>,
}

/// What is kept of one `eth_` block.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Mark {
    pub(crate) time: BlockTime,
    pub(crate) hash: B256,
    /// The position after it.
    pub(crate) end: u64,
}

/// What is kept of one transaction.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Landed {
    pub(crate) bundle: BundleId,
    /// When the last was sent of all up to this one.
    pub(crate) last_sent_ms: u64,
}

impl Chain {
    /// The positions from the cut at `height` until the first transaction that was sent after `time_ms`.
    pub(crate) fn window(&self, height: u64, time_ms: u64) -> RangeInclusive<u64> {
        let first = self.blocks[(height as usize).min(self.blocks.len() - 1)].end;
        first..=self.transactions.partition_point(|it| it.last_sent_ms <= time_ms) as u64
    }

    /// The block that holds, or would hold, the transaction after `position`.
    pub(crate) fn block_after(&self, position: u64) -> &Mark {
        &self.blocks[self.blocks.partition_point(|block| block.end <= position).min(self.blocks.len() - 1)]
    }

    pub(crate) fn machine_at(&self, position: u64) -> Machine<'_> {
        Machine::new(self, position, self.block_after(position).time)
    }

    /// Whether `holds` is true of some state in `window`. It tries the newest first, and then only those that differ
    /// in something that the last try read.
    pub(crate) fn at_some_point(
        &self,
        window: &RangeInclusive<u64>,
        holds: impl Fn(&mut Machine) -> bool,
    ) -> bool {
        let mut next = Some(*window.end());
        while let Some(position) = next.filter(|position| window.contains(position)) {
            let mut machine = self.machine_at(position);
            if holds(&mut machine) {
                return true;
            }
            next = self.history.last_change(machine.reads(), position).checked_sub(1);
        }
        false
    }
}
