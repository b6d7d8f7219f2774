//! The cut: fixes and runs a block's own section.

use std::mem;

use sb_execution::{State, Verdict, run};
use sb_protocol::{Base, CheckedBundle, Decision, Failure, Reason, Status, root, sabotage::Bug};
use sb_service::Change;

use super::{Chain, MAX_OWN_BYTES, Unsealed};

impl Chain {
    /// Returns how many singles failed as `held`.
    pub(super) fn cut(
        &mut self,
        change: &mut Change,
        slot: u64,
        max_singles: u32,
        patient_from_ms: u64,
    ) -> usize {
        if self.head.unsealed.is_some() || slot <= self.sealed_slot() {
            return 0;
        }
        if Bug::LedgerTimesOutLink.is_planted() {
            for link in self.open_links().collect::<Vec<_>>() {
                self.settle_with(change, link, |_| Decision::Void);
            }
        }
        let mut singles = mem::take(&mut self.head.singles);
        let (mut own, mut own_bytes, mut held) = (Vec::with_capacity(singles.len()), 0, 0);
        singles.retain(|&id, single| {
            if own.len() >= max_singles as usize || own_bytes >= MAX_OWN_BYTES {
                return true;
            }
            let status = match self.run_single(&single.bundle, slot) {
                Verdict::Yes(effects) => {
                    self.state.values.apply(change.store, &effects);
                    own_bytes += single.bundle.bundle.size_bytes();
                    own.push(single.bundle.clone());
                    Status::Applied { slot }
                }
                Verdict::No(failure) => Status::Failed(failure),
                Verdict::Depends(_) if single.since_ms >= patient_from_ms => return true,
                Verdict::Depends(step) => {
                    held += 1;
                    Status::Failed(Failure::at(step, self.ledger, Reason::Held))
                }
            };
            change.finish(id, status);
            false
        });
        self.head.singles = singles;

        self.recent.note_cut(slot, own.len());
        self.history.put_own(change.store, slot, &own);
        let own = root(own.iter().map(|single| single.id));
        let parent = self.tip().map(|tip| tip.hash).unwrap_or_default();
        self.head.unsealed = Some(Unsealed { base: Base::new(slot, &parent, &own), own });
        held
    }

    fn run_single(&self, single: &CheckedBundle, slot: u64) -> Verdict {
        if single.id.is_expired_at(slot * self.slot_ms) {
            return Verdict::No(Failure::whole(Reason::Expired));
        }
        let state: &dyn State =
            if Bug::SinglesIgnoreHolds.is_planted() { &self.state.values } else { &self.state };
        run(&*self.rules, &single.bundle, self.ledger, state)
    }
}
