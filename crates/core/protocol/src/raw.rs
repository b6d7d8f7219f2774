//! Who has signed a [`RAW`](crate::action::RAW) step.
//!
//! Its bundle has no signature of its own. That of the Ethereum transaction in it is checked instead, against the
//! step's `from`. So a ledger's policy sees the true parties, and no replica has to recover the key again.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::Decodable2718;
use sb_signatures::Claim;

use crate::{Bundle, Hash, Signature, Step, action};

impl Bundle {
    /// The signed Ethereum transaction that it wraps, if it is such a wrapper.
    pub fn raw_transaction(&self) -> Option<&[u8]> {
        match &self.steps[..] {
            // Another kind's action of this name has no data.
            [step] if !step.data.is_empty() && step.action == action::RAW => Some(&step.data),
            _ => None,
        }
    }
}

/// The signature in a raw step. `None` if its data is no transaction to the step's `to`, or breaks EIP-2.
pub(crate) fn claim_in(step: &Step) -> Option<Claim> {
    let transaction = TxEnvelope::decode_2718_exact(&step.data).ok()?;
    let signature = transaction.signature();
    if transaction.to().unwrap_or_default() != step.to.0 || signature.normalize_s().is_some() {
        return None;
    }
    Signature(signature.as_bytes()).claim(&Hash(transaction.signature_hash().0))
}
