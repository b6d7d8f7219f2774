//! What the operator's recoveries and restores may have taken back. The check of the record excuses nothing else.

use std::{collections::BTreeSet, ops::Range};

use sb_audit::LedgerRecovery;
use sb_protocol::{BundleId, Name, Network};

use crate::world::EPOCH_MS;

/// Its methods take the world's time.
#[derive(Default)]
pub(crate) struct GivenUp {
    pub(crate) recoveries: Vec<LedgerRecovery>,
    pub(crate) restores_ms: Vec<Range<u64>>,
    /// The ledgers whose blocks the clients must fetch again, each from the time at which its lost past began.
    pub(crate) stale_chains: Vec<(Name, u64)>,
}

impl GivenUp {
    /// The recovery of `ledger` that is under way, or else a new one, which may lose what was told from `from_ms` on.
    pub(crate) fn recovery(&mut self, ledger: Name, from_ms: u64) -> &mut LedgerRecovery {
        if self.recoveries.last().is_none_or(|it| it.unprotected_ms.end < u64::MAX) {
            let (unprotected_ms, listed) = (EPOCH_MS + from_ms..u64::MAX, BTreeSet::new());
            self.recoveries.push(LedgerRecovery { ledger, unprotected_ms, listed, is_complete: true });
        }
        self.recoveries.last_mut().expect("one is under way")
    }

    pub(crate) fn end_recovery(&mut self, ledger: Name, lost_ms: Range<u64>) {
        self.recovery(ledger, lost_ms.start).unprotected_ms.end = EPOCH_MS + lost_ms.end;
        self.stale_chains.push((ledger, lost_ms.start));
    }

    /// Ends the recovery that is under way as one that can have taken nothing back, if it has heard every gateway whole.
    pub(crate) fn end_lossless_recovery(&mut self) -> bool {
        self.recoveries.pop_if(|it| it.unprotected_ms.end == u64::MAX && it.is_complete).is_some()
    }

    pub(crate) fn note_restore(&mut self, network: &Network, lost_ms: Range<u64>) {
        self.restores_ms.push(EPOCH_MS + lost_ms.start..EPOCH_MS + lost_ms.end);
        self.stale_chains.extend(network.ledgers.iter().map(|ledger| (ledger.name, lost_ms.start)));
    }

    /// Whether the home of `id` has lost part of its past with no list of what was in it.
    pub(crate) fn may_leave_in_doubt(&self, network: &Network, id: &BundleId) -> bool {
        let is_unlisted = |it: &LedgerRecovery| !it.is_complete && network.home(id) == Some(it.ledger);
        !self.restores_ms.is_empty() || self.recoveries.iter().any(is_unlisted)
    }
}
