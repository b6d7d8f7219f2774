//! The second check of singles' signatures.
//!
//! A bundle is checked by its builder group and by each of its ledgers. A single is checked by one replica before it is
//! logged, and that replica, or the leader after it, may have faulty memory. So every replica checks it again as it
//! applies the entry. That takes no round trip, but it does take the node's own thread, so it has a budget.
//! Journal: journal/bugs/06-one-replicas-word.md.

use std::{collections::BTreeMap, sync::Arc};

use sb_protocol::{BundleId, CheckedBundle, Checks, Network, SignatureCode, Vectors};

/// At about 50 µs a signature, on a replica without the vector code, this is a tenth of the thread...
const SIGNATURES_PER_MS: u64 = 2;
/// ...and this holds it up for 25 ms.
const BURST_SIGNATURES: u64 = 512;
/// So the checks are back a quarter of a second after any burst.
const MAX_OWED_SIGNATURES: u64 = 2 * BURST_SIGNATURES;

/// How many signatures have lately come to a leader, checked again or not.
#[derive(Default)]
pub(crate) struct SecondCheckBudget {
    /// Those that it had yet to make up for at the uptime `counted_ms`.
    owed: u64,
    counted_ms: u64,
}

impl SecondCheckBudget {
    /// Counts the signatures of `singles`, and says how many of the first there is room for.
    ///
    /// A ledger that stays beyond the budget checks none again. Checking a part would not keep a forgery out, and it needs
    /// its thread for the singles' 2 s.
    pub(crate) fn take(&mut self, singles: &[Arc<CheckedBundle>], now_ms: u64) -> u32 {
        self.count(singles.iter().map(|it| it.signatures.len().max(1) as u64), now_ms)
    }

    fn count(&mut self, signatures: impl Iterator<Item = u64>, now_ms: u64) -> u32 {
        let passed_ms = now_ms - std::mem::replace(&mut self.counted_ms, now_ms);
        self.owed = self.owed.min(MAX_OWED_SIGNATURES).saturating_sub(passed_ms * SIGNATURES_PER_MS);
        let fits = |signatures: &u64| {
            let has_room = self.owed < BURST_SIGNATURES;
            self.owed += signatures;
            has_room
        };
        signatures.filter(fits).count() as u32
    }
}

/// The places and the ids of those `bundles` that their signers have not signed.
/// Each has passed a full check, so the vector code's one yes will do. Every no is the library's, on any replica.
pub(crate) fn find_unsigned<'a>(
    bundles: impl Iterator<Item = &'a Arc<CheckedBundle>> + Clone,
    network: &Network,
    code: SignatureCode,
) -> BTreeMap<usize, BundleId> {
    let again = bundles.clone().map(|it| it.to_signed()).collect();
    let verdicts = Checks { vectors: Vectors::once(code), ..Checks::default() }.run(again, network);
    let ids = bundles.map(|bundle| bundle.id).enumerate().zip(verdicts);
    ids.filter(|((_, id), verdict)| !verdict.as_ref().is_ok_and(|it| it.id == *id)).map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_that_stays_beyond_the_budget_checks_nothing_again_until_it_is_back_within_it() {
        let mut budget = SecondCheckBudget::default();
        let mut checked_in = |second: u64, rate: usize| -> u32 {
            (0..100).map(|it| budget.count(std::iter::repeat_n(1, rate / 100), second * 1000 + it * 10)).sum()
        };
        assert_eq!(checked_in(0, 2000), 2000);
        checked_in(1, 8000);
        assert_eq!(checked_in(2, 8000), 0);
        checked_in(3, 1000);
        assert_eq!(checked_in(4, 1000), 1000);
    }
}
