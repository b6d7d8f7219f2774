//! Why a bundle was turned down before any acknowledgement.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A bundle that was refused was not saved by that call. Steps count from 1.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case", rename_all_fields = "camelCase")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("malformed bundle: {detail}")]
    Malformed { detail: String },
    #[error(
        "the bundle has too many steps, numbered seats or bytes of data, or a step accepts too many kinds of money"
    )]
    TooLarge,
    #[error("the bundle is for another network")]
    WrongNetwork,
    #[error("step {step} names the unknown ledger {ledger}")]
    UnknownLedger { step: u8, ledger: Name },
    #[error("step {step} is not one that its ledger knows: {detail}")]
    InvalidStep { step: u8, detail: String },
    #[error("an amount or price in step {step}, or their product, is above 2^53 - 1")]
    AmountOverflow { step: u8 },
    #[error("step {step} must name a transfer in this bundle as its payment")]
    NoPayment { step: u8 },
    #[error("step {step} names a payment that an earlier step has used")]
    PaymentReused { step: u8 },
    #[error("the signatures are not those of the bundle's signers, in order")]
    BadSignature,
    #[error("the bundle has expired")]
    Expired,
    #[error("the bundle's expiry is too far ahead")]
    LivesTooLong,
    #[error("the ledger's policy does not allow this bundle")]
    Denied,
    #[error("overloaded: send it again in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u64 },
    #[error("step {step} needs format {format}, and the operator has yet to switch the network to that")]
    NotSwitched { step: u8, format: u16 },
    #[error("step {step} is on {ledger}, which is leaving the network or has left it")]
    LedgerClosed { step: u8, ledger: Name },
}

impl Refusal {
    /// Its code in the public API. Codes never change.
    pub fn code(&self) -> i32 {
        match self {
            Self::Malformed { .. } => 1001,
            Self::TooLarge => 1002,
            Self::WrongNetwork => 1003,
            Self::UnknownLedger { .. } => 1004,
            Self::InvalidStep { .. } => 1005,
            Self::AmountOverflow { .. } => 1006,
            Self::NoPayment { .. } => 1007,
            Self::PaymentReused { .. } => 1008,
            Self::BadSignature => 1009,
            Self::Expired => 1010,
            Self::LivesTooLong => 1011,
            Self::Denied => 1012,
            Self::Overloaded { .. } => 1013,
            Self::NotSwitched { .. } => 1014,
            Self::LedgerClosed { .. } => 1015,
        }
    }

    /// Whether every node would have refused the same bytes at any other time too. If not, an earlier
    /// attempt whose answer was lost may have been saved. A node cannot know that it has missed a new ledger or format.
    pub fn is_timeless(&self) -> bool {
        use Refusal::{Denied, Expired, LedgerClosed, LivesTooLong, NotSwitched, Overloaded, UnknownLedger};
        !matches!(
            self,
            UnknownLedger { .. }
                | Expired
                | LivesTooLong
                | Denied
                | Overloaded { .. }
                | NotSwitched { .. }
                | LedgerClosed { .. }
        )
    }
}
