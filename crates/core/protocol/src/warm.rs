//! Fetches bundles into the processor's cache ahead of their use.
//!
//! A slot's bundles do not fit in that cache, and each takes two waits for memory in a row. In a short loop that does
//! nothing else, the processor waits for many at once.

use std::hint::black_box;

use crate::CheckedBundle;

impl CheckedBundle {
    /// How many to [warm](Self::warm) at a time.
    pub const WARM_BATCH: usize = 64;

    /// Makes the next use of these bundles quicker.
    pub fn warm<'a>(bundles: impl Iterator<Item = &'a Self> + Clone) {
        let heads = bundles.clone().map(|it| {
            let signature = it.signatures.first().map_or(0, |it| it.0[0] ^ it.0[it.0.len() - 1]);
            it.bundle.steps.len() ^ it.weight() ^ usize::from(it.id.0[0] ^ signature)
        });
        black_box(heads.fold(0, |sum, head| sum ^ head));
        let ledgers = bundles.clone().flat_map(Self::ledgers);
        black_box(ledgers.fold(false, |sum, ledger| sum ^ ledger.is_empty()));
        let steps = bundles.flat_map(|it| &it.bundle.steps).map(|step| {
            let names = [step.ledger.is_empty(), step.asset.is_empty(), step.accepts.is_empty()];
            usize::from(step.from.0[0] ^ step.payment) ^ names.into_iter().map(usize::from).sum::<usize>()
        });
        black_box(steps.fold(0, |sum, step| sum ^ step));
    }
}
