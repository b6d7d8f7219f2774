//! Errors, with the codes and words that stock tools look for.

use alloy_primitives::{B256, Bytes};
use alloy_sol_types::{Panic, Revert, SolError};
use jsonrpsee::types::{ErrorCode, ErrorObject, ErrorObjectOwned};
use sb_eth::{BadTransaction, MAX_LOG_BLOCKS, MAX_LOGS, Unanswerable};
use sb_protocol::{Reason, Refusal};
use serde::{Serialize, Serializer};
use serde_json::json;

use crate::ApiError;

const REVERTED: i32 = 3;
/// Of EIP-7966.
const NO_RECEIPT_YET: i32 = 4;
/// Of EIP-4444.
const PRUNED: i32 = 4444;
// These are of EIP-1474.
const INVALID_INPUT: i32 = -32000;
const UNAVAILABLE: i32 = -32002;
const REJECTED: i32 = -32003;
const LIMIT_EXCEEDED: i32 = -32005;

/// Why an Ethereum call has no result, other than for trouble that any call can meet.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EthError {
    /// A call or a transaction reverted with this data.
    #[error("execution reverted{}", words_in(.0))]
    Reverted(Bytes),
    /// A transaction has reverted at a cut, though the same call would succeed now.
    #[error(
        "execution reverted when it first ran, though it would succeed now: sign it again, with another gas limit"
    )]
    RevertedEarlier,
    /// A call halted, or could not start.
    #[error("{0}")]
    Halted(String),
    /// A transaction failed at its cut without reverting, and has not landed before.
    #[error("{message}")]
    Failed {
        /// As a bundle's status would give it.
        reason: Reason,
        /// In geth's words, where it has any.
        message: String,
    },
    /// The bytes are no transaction for this ledger.
    #[error(transparent)]
    BadTransaction(#[from] BadTransaction),
    /// The transaction with this hash has landed, but its receipt could not be had in time.
    #[error("the transaction has landed, but its receipt is not ready: ask for it by the hash")]
    NoReceiptYet(B256),
    /// Another call has landed the transaction with this hash while this one waited. On geth's words for that, viem
    /// would tell its user to raise the nonce.
    #[error(
        "another call has just landed these same bytes, as {0}. If this call only repeated that one, it has succeeded. \
         If it is a second, equal payment, that has not been made: sign it anew"
    )]
    LandedByAnother(B256),
    /// There is no such block so far. The words are geth's.
    #[error("header not found")]
    NoSuchBlock,
    /// A search of logs spans too many blocks. Indexers know these words from reth, and then ask for fewer.
    #[error("query exceeds max block range {MAX_LOG_BLOCKS}")]
    TooManyBlocks,
    /// A search of logs finds or reads too much. Indexers know the second sentence from Infura.
    #[error(
        "query returned more than {MAX_LOGS} results, or must read too much. Try with this block range [{first:#x}, {last:#x}]."
    )]
    TooManyLogs {
        /// The first block that was asked for.
        first: u64,
        /// The last block of a shorter search, which may be too large too.
        last: u64,
    },
    /// The ledger cannot answer that.
    #[error(transparent)]
    Unanswerable(#[from] Unanswerable),
    /// The parameters do not fit the method.
    #[error("invalid params: {0}")]
    BadParameters(String),
    /// The call was not made at a ledger's path.
    #[error("Method not found: Ethereum's methods are served at /eth/LEDGER")]
    NoLedgerInPath,
    /// A filter names one contract as a text, as viem's watchers do. They then search by themselves, which is safer: an
    /// answer that is lost costs them no log.
    #[error("eth_newFilter takes `address` only as a list: write it so, or use eth_getLogs or eth_subscribe")]
    FilterNotInstalled,
    /// The id is no filter's, or it has been uninstalled. The words are geth's.
    #[error("filter not found")]
    NoSuchFilter,
    /// A filter cannot go on from where it was. On this code viem installs another, from the last block that it has heard of.
    #[error("the filter cannot go on: {0}")]
    FilterInterrupted(&'static str),
    /// There is no such method here.
    #[error("the method {method} does not exist/is not available: {why}")]
    LeftOut {
        /// Its name.
        method: String,
        /// Why not, or what to use instead.
        why: &'static str,
    },
}

impl EthError {
    /// ethers asks for a filter only once. On these words it searches by itself, and on any others its listener hears nothing.
    pub fn without_filters(why: &'static str) -> Self {
        Self::LeftOut { method: "for filters".into(), why }
    }
}

/// What Solidity's `require` or a panic has put in revert data, as geth shows it.
fn words_in(data: &[u8]) -> String {
    let panic = || Some(Panic::abi_decode(data).ok()?.kind()?.to_string());
    let words = Revert::abi_decode(data).ok().map(|it| it.reason).or_else(panic);
    words.map(|words| format!(": {words}")).unwrap_or_default()
}

impl From<EthError> for ErrorObjectOwned {
    fn from(error: EthError) -> Self {
        let (code, data) = match &error {
            EthError::Reverted(data) => (REVERTED, Some(json!(data))),
            EthError::RevertedEarlier => (REVERTED, Some(json!(Bytes::new()))),
            EthError::Failed { reason, .. } => (INVALID_INPUT, Some(json!({ "reason": reason }))),
            EthError::NoReceiptYet(hash) => (NO_RECEIPT_YET, Some(json!(hash))),
            // A program that sends the same bytes again on this code then gets the hash.
            EthError::LandedByAnother(hash) => {
                (ApiError::OutcomeUnknown.code(), Some(json!({ "hash": hash })))
            }
            EthError::Unanswerable(Unanswerable::Pruned { .. }) => (PRUNED, None),
            EthError::BadParameters(_)
            | EthError::TooManyBlocks
            | EthError::TooManyLogs { .. }
            | EthError::Unanswerable(Unanswerable::BadRange | Unanswerable::TooLarge) => {
                (ErrorCode::InvalidParams.code(), None)
            }
            EthError::LeftOut { .. } | EthError::NoLedgerInPath | EthError::FilterNotInstalled => {
                (ErrorCode::MethodNotFound.code(), None)
            }
            EthError::Halted(_)
            | EthError::NoSuchBlock
            | EthError::NoSuchFilter
            | EthError::FilterInterrupted(_)
            | EthError::BadTransaction(_)
            | EthError::Unanswerable(_) => (INVALID_INPUT, None),
        };
        ErrorObject::owned(code, error.to_string(), data)
    }
}

impl Serialize for EthError {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ErrorObjectOwned::from(self.clone()).serialize(serializer)
    }
}

/// `error` as an Ethereum call gets it. It has Ethereum's code if there is one, since tools back off by those.
///
/// The words never say that nothing has happened. A tool shows a failed read as the failure of the payment that it was
/// made for. It may also send the same bytes several times, and show only the last error.
pub fn error_object(error: ApiError, is_send: bool) -> ErrorObjectOwned {
    let code = match error {
        ApiError::Refused(Refusal::Overloaded { .. }) | ApiError::OverLimit(_) => LIMIT_EXCEEDED,
        ApiError::Refused(_) => REJECTED,
        ApiError::Unavailable => UNAVAILABLE,
        ApiError::Pruned => PRUNED,
        _ => error.code(),
    };
    let cause = match error {
        ApiError::OutcomeUnknown => "outcome unknown".to_owned(),
        ApiError::Unavailable => "no leader could be reached in time".to_owned(),
        ApiError::Refused(Refusal::Overloaded { .. }) => "overloaded".to_owned(),
        ApiError::InDoubt | ApiError::OverLimit(_) => error.to_string(),
        _ => return ErrorObject::owned(code, error.to_string(), Some(error)),
    };
    let advice = if is_send {
        "The transaction may have landed, or may yet, if only through another call: send the same signed bytes again, \
         and do not sign it anew"
    } else {
        "Only this read has failed: a transaction that you have sent may have landed, so look for it before you sign \
         another"
    };
    ErrorObject::owned(code, format!("{cause}. {advice}"), Some(error))
}
