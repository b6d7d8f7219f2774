//! What a leader has lately found out about transactions whose answers were slow.
//!
//! A client that hears nothing asks another gateway, so copies come just when there is least room for them.
//! Nothing is kept of a call that was answered promptly.

use std::{hash::BuildHasher, sync::Arc};

use hashbrown::HashMap;
use sb_protocol::{Bundle, CheckedBundle, Signature, SignedBundle};

use super::rule::QUEUE_RETRY_AFTER_MS;

/// A client may have asked again for what has been at the leader this long. It has waited in a gateway too.
const SLOW_MS: u64 = 100;
/// By then every copy has come, or has missed its own deadline.
const KEPT_MS: u64 = 2000;
/// The most transactions that are remembered, of each kind.
const MAX_KEPT: usize = 1 << 18;

/// Transactions go by a hash of their content, since it takes a check to learn an id.
#[derive(Default)]
pub(crate) struct Copies {
    /// Those that have passed a slow check, and when.
    passed: HashMap<u64, (Arc<CheckedBundle>, u64)>,
    /// When singles were refused for having waited too long.
    late_ms: HashMap<u64, u64>,
}

impl Copies {
    fn key(&self, bundle: &Bundle, signatures: &[Signature]) -> u64 {
        self.passed.hasher().hash_one((bundle, signatures))
    }

    /// One that need not read the steps. Whatever is found by it must be compared.
    fn quick_key(&self, bundle: &Bundle, signatures: &[Signature]) -> u64 {
        signatures
            .first()
            .map_or_else(|| self.key(bundle, signatures), |it| self.passed.hasher().hash_one(it))
    }

    /// Notes that a transaction which came at `arrived_ms` has passed its check.
    pub(crate) fn note_passed(&mut self, checked: &Arc<CheckedBundle>, arrived_ms: u64, now_ms: u64) {
        if now_ms >= arrived_ms + SLOW_MS && self.passed.len() < MAX_KEPT {
            self.passed
                .entry(self.quick_key(&checked.bundle, &checked.signatures))
                .or_insert_with(|| (checked.clone(), now_ms));
        }
    }

    /// What the check of `signed` would give, if the very same has passed one.
    pub(crate) fn passed(&self, signed: &SignedBundle) -> Option<Arc<CheckedBundle>> {
        let key = (!self.passed.is_empty()).then(|| self.quick_key(&signed.bundle, &signed.signatures))?;
        let (known, _) = self.passed.get(&key)?;
        (known.bundle == signed.bundle && known.signatures == signed.signatures).then(|| known.clone())
    }

    pub(crate) fn note_late(&mut self, bundle: &Bundle, signatures: &[Signature], now_ms: u64) {
        if self.late_ms.len() < MAX_KEPT {
            self.late_ms.entry(self.key(bundle, signatures)).or_insert(now_ms);
        }
    }

    /// A second gateway cannot know how long the client has waited already. So a copy of a late single is late too,
    /// unless it came after the time that the refusal names for a new attempt.
    pub(crate) fn is_late(&self, bundle: &Bundle, signatures: &[Signature], arrived_ms: u64) -> bool {
        !self.late_ms.is_empty()
            && (self.late_ms.get(&self.key(bundle, signatures)))
                .is_some_and(|&refused_ms| arrived_ms < refused_ms + QUEUE_RETRY_AFTER_MS)
    }

    /// Returns the transactions that it has forgotten, which may be many to free.
    pub(crate) fn forget_old(&mut self, now_ms: u64) -> Vec<Arc<CheckedBundle>> {
        self.late_ms.retain(|_, at_ms| now_ms < *at_ms + KEPT_MS);
        let old = self.passed.extract_if(|_, (_, at_ms)| now_ms >= *at_ms + KEPT_MS);
        old.map(|(_, (checked, _))| checked).collect()
    }
}
