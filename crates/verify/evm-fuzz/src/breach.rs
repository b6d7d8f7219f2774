//! What the fuzzer can find.

/// A way in which `sb-evm` disagrees with stock revm, or with itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Breach {
    #[error("a held part fails in some fate")]
    HeldPartFails,
    #[error("a held part takes another path in some fate")]
    HeldPartStrays,
    #[error("a single has landed that would take another path after some of the open parts")]
    SingleStrays,
    #[error("a single has grown the state beyond its cap")]
    CapPassed,
    #[error("a raw transaction has landed after it had reverted")]
    RevertedLands,
    #[error("a sure failure succeeds in some fate")]
    SureFailureSucceeds,
    #[error("a failure names another step or other revert data than stock revm")]
    WrongFailure,
    #[error("a transaction depends, though nothing is open")]
    DependsOnNothing,
    #[error("the transactions that landed, or their gas or logs, differ from stock revm's")]
    WrongReceipts,
    #[error("the state differs from stock revm's")]
    WrongState,
    #[error("a word that is not in doubt changes in some fate")]
    UndeclaredChange,
    #[error("a read has an answer that is wrong in some fate")]
    WrongRead,
    #[error("a part is not held as a check or a judgement said it would be")]
    CheckMisleads,
    #[error("a replica that has restarted answers otherwise than one that has not")]
    RestartChangesAnswer,
    #[error("a replica that has rehearsed answers or promises otherwise than one that has not")]
    ReplayChangesAnswer,
    #[error("the open parts would not be admitted again")]
    ClaimsDoNotHold,
}

impl Breach {
    /// This breach, unless `is_well`.
    pub(crate) fn unless(self, is_well: bool) -> Result<(), Self> {
        if is_well { Ok(()) } else { Err(self) }
    }
}
