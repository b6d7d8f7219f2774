//! Holds the record against the replayed chains.

mod busy;
mod calls;
mod crowds;
mod evm;
mod failures;
mod fates;
mod holds;
mod outcomes;
mod reads;
mod room;

use std::io;

pub(crate) use crowds::Crowds;
use sb_protocol::{AsOf, BundleId, Name};

use crate::{
    Promise,
    audit::Audit,
    index::Watch,
    model::{Key, Value},
    progress::Progress,
    replay::{Mark, Trace},
};

/// A group's time may run 5% fast while it catches up with its replicas' clocks.
const FASTEST_CLOCK_PERCENT: u64 = 105;
/// Any stretch of time may also hold a block that was late, one for a slot that was missed, and one
/// whose slot only begins in it.
const SPARE_BLOCKS: u64 = 3;

/// Each list has an entry for each ledger, in the network's order.
pub(crate) struct Judge<'a> {
    pub(crate) audit: &'a Audit<'a>,
    pub(crate) watches: &'a [Watch],
    pub(crate) traces: &'a [Trace],
    pub(crate) progress: &'a [Progress],
    /// The positions after the parts that were seen to land in open blocks.
    pub(crate) told_positions: &'a [Progress<u64>],
    /// The same for the singles that may have run early.
    pub(crate) told_singles: &'a [Progress<u64>],
    pub(crate) crowds: Crowds,
}

impl Judge<'_> {
    pub(crate) fn judge_all(&self) -> io::Result<()> {
        self.audit.each_call(|call| self.call(call))?;
        let counts = self.audit.index.each_shard(|shard| {
            shard.iter().try_for_each(|(id, known)| self.transaction(*id, known))?;
            Ok(shard.values().filter(|known| known.body.is_some() || !known.landed_on.is_empty()).count()
                as u64)
        })?;
        self.audit.findings.update(|verdict| verdict.transactions = counts.iter().sum());
        for ((trace, progress), watch) in self.traces.iter().zip(self.progress).zip(self.watches) {
            if let Some(chain) = &trace.evm {
                watch.evm.judge_reads(self.audit, trace.ledger, chain, progress);
            }
            self.pace(trace, progress);
            self.steps_back(trace, progress);
            self.dates(trace, progress);
        }
        self.traces.iter().zip(self.told_positions).for_each(|(trace, told)| self.order(trace, told));
        Ok(())
    }

    /// Once a part is told, its block is fixed up to its place, though it is open.
    fn order(&self, trace: &Trace, told: &Progress<u64>) {
        let is_late =
            |&(position, told_ms): &_| position > trace.furthest_by(self.audit.surely_after(told_ms));
        let late = told.firsts().find(is_late).filter(|_| self.audit.options.liar != Some(trace.ledger));
        if let Some((position, told_ms)) = late {
            let ledger = trace.ledger;
            let detail = format_args!(
                "transaction {position} of {ledger} was told at {told_ms}, and comes after one that was sent later"
            );
            self.broken(Promise::NeverHalf, None, detail);
        }
    }

    /// Slot numbers are the ledger's own claim, so blocks are also counted against the clients' clock:
    /// from the sending of a transaction in one block until a later block was known to exist.
    fn pace(&self, trace: &Trace, progress: &Progress) {
        let block_ms = i128::from(self.audit.network.slot_ms * 100 / FASTEST_CLOCK_PERCENT);
        // When height 0 would have been, at the fastest pace allowed, judging by the blocks so far.
        let mut origin_ms = i128::MIN;
        for block in &trace.blocks {
            let seen_ms = self.audit.surely_after(progress.reached_ms(AsOf::new(block.height, false)));
            let height = i128::from(block.height);
            if i128::from(seen_ms) - (height - i128::from(SPARE_BLOCKS)) * block_ms < origin_ms {
                let detail =
                    format_args!("{} reached block {height} faster than one block a slot", trace.ledger);
                return self.broken(Promise::Sovereignty, None, detail);
            }
            origin_ms = origin_ms.max(i128::from(block.last_sent_ms) - height * block_ms);
        }
    }

    /// A ledger's time and its slots may go back only as far as its own clocks were wrong, and only while they were.
    fn steps_back(&self, trace: &Trace, progress: &Progress) {
        let allowances = &self.audit.setting.allowances;
        for (at, pair) in trace.blocks.windows(2).enumerate() {
            // A slot comes again only after a step, however small that looks from the seals.
            let slots_back_ms = pair[0].start_ms.saturating_add(1).saturating_sub(pair[1].start_ms);
            let step_ms = pair[0].sealed_at_ms.saturating_sub(pair[1].sealed_at_ms).max(slots_back_ms);
            if step_ms == 0 || allowances.unrecorded_clocks {
                continue;
            }
            // The first block's date may be that of its cut, which came after the seal before it.
            let sent_ms = at.checked_sub(1).map_or(0, |before| trace.blocks[before].last_sent_ms);
            let seen_ms = progress.reached_ms(AsOf::new(pair[1].height, true));
            let (from_ms, to_ms) = (self.audit.surely_before(sent_ms), self.audit.surely_after(seen_ms));
            let [ahead_ms, behind_ms] =
                [1, -1].map(|sign| self.audit.wrong_by_ms(Some(trace.ledger), from_ms, to_ms, sign));
            let wrong_ms = ahead_ms.saturating_add(behind_ms);
            if wrong_ms == 0 || step_ms > wrong_ms.saturating_add(allowances.group_clocks_ms) {
                let (ledger, height) = (trace.ledger, pair[1].height);
                let detail = format_args!(
                    "the time of {ledger} goes back by {step_ms} ms at block {height}, \
                     though its clocks were wrong by {wrong_ms} ms at most"
                );
                self.broken(Promise::Sovereignty, None, detail);
            }
        }
    }

    /// Expiry goes by a block's date. So that may differ from the clients' time only as far as the ledger's clocks were wrong.
    fn dates(&self, trace: &Trace, progress: &Progress) {
        let allowances = &self.audit.setting.allowances;
        // A block's date may be that of its cut, which came after the seal before it.
        let mut sent_ms = 0;
        for block in trace.blocks.iter().filter(|_| !allowances.unrecorded_clocks) {
            let seen_ms = progress.reached_ms(AsOf::new(block.height, true));
            let (from_ms, to_ms) = (self.audit.surely_before(sent_ms), self.audit.surely_after(seen_ms));
            let Mark { height, sealed_at_ms: date_ms, .. } = *block;
            for (way, sign, off_ms) in
                [("ahead", 1, date_ms.saturating_sub(to_ms)), ("behind", -1, from_ms.saturating_sub(date_ms))]
            {
                let wrong_ms = self.audit.wrong_by_ms(Some(trace.ledger), from_ms, to_ms, sign);
                if off_ms > wrong_ms.saturating_add(allowances.group_clocks_ms) {
                    let ledger = trace.ledger;
                    let detail = format_args!(
                        "the time of {ledger} is {off_ms} ms {way} at block {height}, \
                         though its clocks were so by {wrong_ms} ms at most"
                    );
                    return self.broken(Promise::Sovereignty, None, detail);
                }
            }
            sent_ms = block.last_sent_ms;
        }
    }

    /// The value of a watched key on the ledger at `place`.
    fn value(&self, place: usize, key: &Key, position: u64) -> Value {
        self.traces[place].value(self.audit, place, key, position)
    }

    fn place(&self, ledger: Name) -> Option<usize> {
        self.audit.network.ledger_place(ledger)
    }

    fn broken(&self, promise: Promise, id: impl Into<Option<BundleId>>, detail: impl std::fmt::Display) {
        self.audit.findings.broken(promise, id, detail);
    }
}
