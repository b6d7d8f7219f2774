//! Cuts.

use std::collections::VecDeque;

use alloy_consensus::Transaction;
use sb_eth::to_eth;
use sb_evm::Verdict;
use sb_protocol::{CheckedBundle, Reason, format::since};

use super::History;
use crate::{
    Breach,
    stock::{Receipt, Run, raw_fields},
};

impl History {
    /// Cuts a block with these singles.
    pub fn cut(&mut self, singles: &[CheckedBundle]) -> Result<Vec<Verdict>, Breach> {
        let (block, due) = (self.block, Vec::from_iter(singles));
        self.rehearse(singles);
        let landed = self.command(|evm, world| evm.land(world, block, &due))?;

        let (mut line, mut early, mut receipts) =
            (VecDeque::from_iter(0..singles.len()), Vec::new(), Vec::new());
        while let Some(place) = line.pop_front() {
            if self.is_early(&singles[place]) {
                early.push(place);
            } else if landed.verdicts[place] == Verdict::Yes {
                receipts.extend(self.land(&singles[place])?);
                early.drain(..).rev().for_each(|place| line.push_front(place));
            } else {
                self.check_refusal(&singles[place], &landed.verdicts[place])?;
                self.note_failure(&singles[place], &landed.verdicts[place]);
            }
        }
        Breach::WrongFailure.unless(early.iter().all(|&place| landed.verdicts[place] == Verdict::Depends))?;
        self.apply(&landed.changes, landed.landed, receipts)?;
        self.block.number += 1;
        self.block.timestamp += 1;
        Ok(landed.verdicts)
    }

    /// Whether it is raw, and must wait for an earlier nonce of its sender.
    fn is_early(&self, single: &CheckedBundle) -> bool {
        let step = &single.bundle.steps[0];
        raw_fields(step).is_some_and(|raw| raw.nonce() > self.settled.nonce(to_eth(step.from)))
    }

    fn note_failure(&mut self, single: &CheckedBundle, verdict: &Verdict) {
        let (Verdict::No(rejection), Some(_)) = (verdict, single.bundle.raw_transaction()) else { return };
        let (step, reason) = (single.bundle.steps[0].clone(), rejection.fault.reason(self.format()));
        if reason == Reason::Reverted && self.format() >= since::REVERTS_ARE_FINAL {
            self.reverted.push(step);
        } else if self.format() >= since::RAW_FAILURES_ARE_FINAL {
            self.failed.push((step, reason));
        }
    }

    fn land(&mut self, single: &CheckedBundle) -> Result<Vec<Receipt>, Breach> {
        let mut barred = self.reverted.iter().chain(self.failed.iter().map(|(step, _)| step));
        Breach::RevertedLands.unless(!barred.any(|step| *step == single.bundle.steps[0]))?;
        let Run { path, receipts, after, .. } = self.settled.run(single, self.block).in_format(self.format());
        let after = after.map_err(|_| Breach::WrongReceipts)?;
        Breach::CapPassed.unless(!self.settled.is_outgrown_by(&after))?;
        // A single needs no margin of gas. So in another fate it may run out, or pay another fee before a later step.
        if single.bundle.steps.len() == 1 || self.settled.settings.base_fee == 0 {
            let mut others = self.fates[1..].iter().map(|fate| fate.run(single, self.block));
            let is_alike =
                |other: Run| other.path.has_halted || other.after.is_ok() && other.path.digest == path.digest;
            Breach::SingleStrays.unless(others.all(is_alike))?;
        }
        let is_in_doubt = |key| self.fates.iter().any(|fate| fate.get(key) != self.settled.get(key));
        self.tally
            .add("singles landed on a word in doubt", self.settled.differences(&after).any(is_in_doubt));
        self.tally.add("singles landed", true);
        self.tally.add("raw transactions landed", raw_fields(&single.bundle.steps[0]).is_some());
        self.settled = after;
        self.try_fates()?;
        Ok(receipts)
    }
}
