//! A transaction as a stock wallet signs it.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::{Decodable2718, Encodable2718};
use alloy_primitives::{Address, B256, keccak256};
use sb_protocol::{Data, Hash, Name, Signature, Step};

use crate::{from_eth, to_eth};

/// A signed transaction whose form and signature have been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RawTransaction {
    /// Its fields.
    pub envelope: TxEnvelope,
    /// Its hash.
    pub hash: B256,
    /// Who signed it.
    pub from: Address,
}

/// Why bytes are no transaction for this ledger, whatever its state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadTransaction {
    /// They are not the one encoding of any transaction.
    #[error("the transaction cannot be decoded: {0}")]
    Undecodable(String),
    /// It has blobs or authorisations.
    #[error("transaction type not supported: only legacy, EIP-2930 and EIP-1559 transactions are")]
    UnsupportedType,
    /// It names no chain, and so could be replayed from any other.
    #[error("only replay-protected (EIP-155) transactions allowed")]
    Unprotected,
    /// It is for another chain.
    #[error("invalid chain id: have {found}, want {expected}")]
    WrongChain {
        /// The transaction's.
        found: u64,
        /// The ledger's.
        expected: u64,
    },
    /// No key made its signature, or its `s` is in the upper half (EIP-2).
    #[error("invalid sender: the signature is not valid")]
    BadSignature,
}

impl RawTransaction {
    /// Checks the form of `bytes`, and finds who signed them. That takes some tens of microseconds.
    pub fn decode(bytes: &[u8], chain_id: u64) -> Result<Self, BadTransaction> {
        Self::recover(Self::check_form(bytes, chain_id)?, bytes)
    }

    /// The same, for a caller who will [check the chain](Self::check_chain) later.
    pub fn decode_for_any_chain(bytes: &[u8]) -> Result<Self, BadTransaction> {
        Self::recover(Self::check_encoding(bytes)?, bytes)
    }

    /// The step that sends it to `ledger`, given the `bytes` that it was decoded from.
    pub fn step(&self, ledger: Name, bytes: impl Into<Data>) -> Step {
        let to = from_eth(self.envelope.to().unwrap_or_default());
        Step { to, ..Step::raw(ledger, from_eth(self.from), bytes) }
    }

    fn recover(envelope: TxEnvelope, bytes: &[u8]) -> Result<Self, BadTransaction> {
        let signature = envelope.signature();
        if signature.normalize_s().is_some() {
            return Err(BadTransaction::BadSignature);
        }
        let signer = Signature(signature.as_bytes()).signer(&Hash(envelope.signature_hash().0));
        let from = to_eth(signer.ok_or(BadTransaction::BadSignature)?);
        Ok(Self { envelope, hash: keccak256(bytes), from })
    }

    /// All of [`RawTransaction::decode`] but the signature.
    pub fn check_form(bytes: &[u8], chain_id: u64) -> Result<TxEnvelope, BadTransaction> {
        let envelope = Self::check_encoding(bytes)?;
        Self::check_chain(&envelope, chain_id).map(|()| envelope)
    }

    fn check_encoding(bytes: &[u8]) -> Result<TxEnvelope, BadTransaction> {
        if matches!(bytes.first(), Some(3..0x80)) {
            return Err(BadTransaction::UnsupportedType);
        }
        let envelope = TxEnvelope::decode_2718_exact(bytes)
            .map_err(|error| BadTransaction::Undecodable(error.to_string()))?;
        // A second encoding would give one transaction two hashes.
        if envelope.encode_2718_len() != bytes.len() {
            return Err(BadTransaction::Undecodable("its encoding is not canonical".into()));
        }
        Ok(envelope)
    }

    /// Checks that `envelope` was signed for the chain with this id, and no other.
    pub fn check_chain(envelope: &TxEnvelope, chain_id: u64) -> Result<(), BadTransaction> {
        match envelope.chain_id() {
            None => Err(BadTransaction::Unprotected),
            Some(found) if found != chain_id => Err(BadTransaction::WrongChain { found, expected: chain_id }),
            Some(_) => Ok(()),
        }
    }
}
