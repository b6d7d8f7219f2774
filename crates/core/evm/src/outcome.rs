//! What becomes of a transaction.

use std::convert::Infallible;

use alloy_primitives::{Address, Bytes};
use revm::{
    bytecode::opcode::OpCode,
    context::result::{EVMError, InvalidTransaction},
};
use sb_protocol::{Reason, format::since};

/// The answer for a single or a part.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// It succeeds whichever way the open parts go, and so do they.
    Yes,
    /// It fails whichever way they go.
    No(Rejection),
    /// It touches what an open part holds. Or it is raw, and an earlier nonce of its sender has not landed.
    Depends,
    /// It needs more than its own fuel, and too little is left of what is shared. Or the open parts claim too much.
    /// Or it reads a time that [is stale](crate::Config::is_time_stale).
    Busy,
}

/// A failure. It costs nothing, and changes nothing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Rejection {
    /// The number of the step in its bundle, counting from 1.
    pub step: u8,
    /// What went wrong.
    pub fault: Fault,
}

/// What went wrong in a step. The words are geth's where it has any, since stock tools look for them.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Fault {
    /// Only a read gets all of long revert data.
    #[error("execution reverted")]
    Reverted(Bytes),
    #[error("these very bytes have reverted before, so they can never land")]
    RevertedBefore,
    #[error("these very bytes have failed before, so they can never land")]
    FailedBefore(Reason),
    #[error("{0}")]
    Halted(String),
    #[error("the token's transfer did not return true")]
    TransferNotTrue,
    #[error("the step names a payment that its target did not claim")]
    PaymentNotClaimed,
    #[error("there is no contract at {0:#x} on this ledger")]
    NoContract(Address),
    #[error("the call did not emit the expected log")]
    LogMissing,
    #[error("it needs more fuel than one transaction may have")]
    OutOfFuel,
    #[error("a part of a bundle may not run {}", OpCode::name_by_op(*opcode))]
    NotInPart { opcode: u8 },
    #[error("the precompile at {0:#x} is not supported")]
    UnsupportedPrecompile(Address),
    #[error("PREVRANDAO is not supported: a ledger has no source of randomness")]
    NoRandomness,
    #[error("block time is catching up after an outage, and cannot be read: try again later")]
    StaleTime,
    #[error("insufficient funds for gas * price + value")]
    InsufficientFunds,
    #[error("nonce too low: next nonce {next}, tx nonce {found}")]
    NonceTooLow { next: u64, found: u64 },
    #[error("nonce too high: next nonce {next}, tx nonce {found}")]
    NonceTooHigh { next: u64, found: u64 },
    #[error("{0}")]
    Invalid(String),
    #[error("the sender has no grant to deploy contracts")]
    NoGrant,
    #[error("the sender is not the ledger's issuer")]
    NotIssuer,
    #[error("the ledger's state is at its cap")]
    StateFull,
    #[error("the ledger's genesis names no token as money")]
    NoMoney,
    #[error("the ledger could not run it, which is a bug in superbuilder")]
    Panicked,
}

impl Fault {
    /// The reason that a status gives in this `format`.
    pub fn reason(&self, format: u16) -> Reason {
        match self {
            Self::Reverted(_)
            | Self::RevertedBefore
            | Self::Halted(_)
            | Self::TransferNotTrue
            | Self::PaymentNotClaimed
            | Self::LogMissing => Reason::Reverted,
            Self::OutOfFuel
            | Self::NoRandomness
            | Self::NotInPart { .. }
            | Self::UnsupportedPrecompile(_) => {
                if format >= since::EVM_CAUSES {
                    Reason::RuleBroken
                } else {
                    Reason::Reverted
                }
            }
            Self::FailedBefore(reason) => *reason,
            Self::InsufficientFunds => Reason::InsufficientFunds,
            Self::NonceTooLow { .. } => Reason::AlreadyExists,
            Self::NonceTooHigh { .. } | Self::Invalid(_) | Self::Panicked => Reason::RuleBroken,
            Self::StaleTime => Reason::TooBusy,
            Self::NoGrant => Reason::NotAuthorised,
            Self::NotIssuer => Reason::NotIssuer,
            Self::StateFull => Reason::StateFull,
            Self::NoMoney | Self::NoContract(_) => Reason::NotFound,
        }
    }
}

impl From<EVMError<Infallible>> for Fault {
    fn from(error: EVMError<Infallible>) -> Self {
        let EVMError::Transaction(invalid) = error else { return Self::Invalid(error.to_string()) };
        match invalid {
            InvalidTransaction::LackOfFundForMaxFee { .. }
            | InvalidTransaction::OverflowPaymentInTransaction => Self::InsufficientFunds,
            InvalidTransaction::NonceTooLow { tx, state } => Self::NonceTooLow { next: state, found: tx },
            InvalidTransaction::NonceTooHigh { tx, state } => Self::NonceTooHigh { next: state, found: tx },
            InvalidTransaction::GasPriceLessThanBasefee => {
                Self::Invalid("max fee per gas less than block base fee".into())
            }
            InvalidTransaction::CallGasCostMoreThanGasLimit { .. }
            | InvalidTransaction::GasFloorMoreThanGasLimit { .. } => {
                Self::Invalid("intrinsic gas too low".into())
            }
            other => Self::Invalid(other.to_string()),
        }
    }
}
