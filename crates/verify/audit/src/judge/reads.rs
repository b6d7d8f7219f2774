//! Whether what was read of a ledger is what its chain holds, and was fresh.

use sb_protocol::{AsOf, Name};

use super::Judge;
use crate::{Call, Fact, Promise, Sighting, findings::Gap};

impl Judge<'_> {
    pub(super) fn read(&self, call: &Call, ledger: Name, as_of: AsOf, fact: &Fact) {
        let place = self.place(ledger).expect("the index has seen this call");
        let trace = &self.traces[place];
        let wrong = |why: std::fmt::Arguments| {
            self.wrong(
                Promise::Reads,
                None,
                call,
                format_args!("read {fact:?} on {ledger} {as_of:?}, but {why}"),
            );
        };
        let seen = self.progress[place].reached_before(self.audit.surely_before(call.asked_ms));
        if let Some(seen) = seen.filter(|&seen| seen > as_of && seen.height > 0) {
            wrong(format_args!("{seen:?} had been seen before"));
        }
        if trace.evm.is_some() && matches!(fact, Fact::Balance { .. }) {
            // It is judged with the ledger's other calls to contracts.
            return;
        }
        let Some(position) = trace.position(as_of).filter(|_| trace.is_replayed) else {
            return self
                .audit
                .findings
                .skipped(trace.gap(), "reads of a state to which the chain could not be replayed");
        };
        let (key, said) = fact.entry();
        let value = self.value(place, &key, position);
        if value != said {
            wrong(format_args!("the replay has {value:?} there"));
        }
        if position > trace.furthest_by(self.audit.surely_after(call.answered_ms)) {
            wrong(format_args!("the chain up to there holds a transaction that was sent later"));
        }
    }

    pub(super) fn sighting(&self, call: &Call, sighting: &Sighting) {
        let Sighting { ledger, height, hash, contents } = *sighting;
        let trace = &self.traces[self.place(ledger).expect("the index has seen this call")];
        let is_pruned = trace.is_pruned() && height < trace.blocks[0].height;
        let fault = match trace.block(height) {
            Some(block) if block.hash != hash => "the chain has another: a fork",
            Some(block) if contents.is_some() && contents != block.contents => {
                "its contents have changed since"
            }
            Some(_) => return,
            // A header is seen at the seal, but a block can be fetched only once it is settled.
            None if is_pruned || contents.is_none() => {
                let gap = if is_pruned { Gap::Pruned } else { Gap::Unknown };
                return self
                    .audit
                    .findings
                    .skipped(gap, "blocks seen before the start or past the end of their chain");
            }
            None => "the chain no longer reaches it",
        };
        let said = format_args!("showed block {height} of {ledger} as {hash}, but {fault}");
        self.wrong(Promise::Sovereignty, None, call, said);
    }
}
