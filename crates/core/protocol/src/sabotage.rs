//! Deliberate bugs, to show that the checks can fail.
//!
//! Without the `sabotage` feature [`Bug::is_planted`] is the constant `false`, so a release build
//! holds none of them.

use serde::{Deserialize, Serialize};

/// One way to break the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Bug {
    /// Singles are executed as if no part were open.
    SinglesIgnoreHolds,
    /// An open credit counts as money in hand.
    SpendOpenCredit,
    /// One vote commits a bundle.
    CommitOnAnyVote,
    /// A chained bundle is committed whatever becomes of those whose credits it spends.
    CommitWithoutCredit,
    /// A ledger that has waited long for a certificate voids its parts by itself.
    LedgerTimesOutLink,
    /// The builder links a bundle whose last link is still undecided.
    LinkOpenBundle,
    /// The builder expires a bundle whose link is still undecided.
    ExpireOpenBundle,
    /// A ledger says that an open part is absent.
    AbsentForOpenPart,
    /// A replica acknowledges entries before its fsync has returned.
    AcknowledgeBeforeFsync,
    /// A restarted replica trusts its disk and votes at once.
    VoteOnOldDisk,
    /// A group goes on from the newest log that is left, though a majority has lost its disks.
    IgnoreLostDisks,
    /// One payment may pay for two purchases.
    PaymentBuysTwice,
    /// A plain shared sequencer: every bundle is included everywhere, with no simulation or votes.
    InclusionOnly,
    /// A ledger begins no block until the parts of its last one are settled.
    LedgerWaitsForBuilder,
    /// A builder logs a vote without checking its signature.
    LogForgedVote,
    /// A gateway takes a group's word for the ids of the bundles that it has saved.
    BelieveAnyId,
    /// A builder divides by whatever price a ledger shows it.
    DivideByAnyPrice,
    /// A ledger reads as many keys as a gateway asks for.
    LookWithoutBound,
    /// A leader decides by its own copy of the network file, however old that is.
    DecideByOwnFile,
    /// The same, and a dead replica of a group without a majority moves to a new machine under its old number.
    MoveReplica,
    /// As [`Bug::DecideByOwnFile`], and a builder keeps no link for a ledger that its file lacks, nor fetches a newer file.
    ReleaseByOwnFile,
    /// A gateway says that an id whose home it does not know was never saved.
    UnknownWithoutHome,
    /// A group tells others what its archives do not have yet.
    TellBeforeArchived,
    /// A recovery takes the archives' log while the old replicas can still add to it.
    RecoverWithoutFence,
    /// A gateway passes an unprotected answer on, and keeps no note of it.
    PassWithoutNote,
    /// A restore keeps the whole of each log, whatever that has heard of the others.
    RestoreIgnoresHeard,
    /// A replica takes a hinted key without checking that it is the signer's.
    BelieveAnyKey,
    /// A replica takes every signature whose hint names the signer's key.
    BelieveHints,
    /// A ledger holds a batch that repeats places of its candidate, or skips some.
    HoldAnyBatch,
    /// A vote counts for the places that it does not cover too.
    CommitBeyondVote,
    /// A link takes another batch after a vote or a miss has been logged.
    GrowAfterVote,
    /// A ledger forgets between two batches which credits it has lent.
    LendTwice,
    /// A vote names a chained part's lenders as if the ledger had kept the offered order.
    NameLenderAsOffered,
    /// A chained part may spend the credits of another builder group's parts.
    LendAcrossGroups,
    /// A replica that restarts between two batches forgets their holds.
    ForgetHeldBatches,
    /// A bundle whose outcome has been told reads as pending until it is booked.
    PendingAfterTold,
    /// A builder lets a ledger's verdict blame any step, for any reason.
    BelieveAnyVerdict,
    /// A builder fails a bundle whose part, by its ledger's verdict, only depends on another.
    FailWhatDepends,
    /// A reference can be used any number of times.
    ReferenceLandsTwice,
    /// A builder group moves a link to the history store although a ledger has yet to settle it.
    MoveUnsettledLink,
    /// A status's record leans on the one before it, although the journal may come to start between them.
    StartAtShortStatus,
    /// After a restart, a block's bundles are packed as if none had come before.
    PackAfreshAfterRestart,
    /// A checkpoint leaves out the ids by which the next rounds name their parts.
    ForgetLatelyStaged,
    /// A seal voids the parts of a round that is undecided.
    SealDropsHolds,
    /// A round's *void* also drops the place that its bundle has in a later round.
    DecisionWithoutRound,
    /// A block with rounds is finalized once it is sealed and settled.
    FinalizeWithoutEnd,
    /// A ledger lists a link of rounds as open only while it has an open part.
    CloseLinkOnceSettled,
    /// A ledger says that an undecided part of its open block is absent, as it does of a batch.
    AbsentInOpenBlock,
    /// A read does not wait for the singles that a cut has deferred.
    ReadBeforeDeferredSingles,
    /// A single that meets an undecided round at the cut fails at once.
    HeldAtTheCut,
    /// A bundle fails although a saved single would help it.
    FailBeforeTopUp,
    /// The end of a link of rounds lists only what was committed.
    EndOmitsVoids,
    /// A builder's leader ends no link until it has begun a round of its own.
    NewLeaderForgetsEnd,
    /// A part may spend what an early single has credited, though the chain replays it first.
    SpendEarlyCredit,
    /// A part may read and write the cells that early singles have used.
    PartsIgnoreEarlyCells,
    /// A single runs early though it needs more of a counter than its net effect shows.
    EarlySingleIsNet,
    /// A bundle fails for lack of what an early single has taken, though the chain replays that later.
    FailByEarlyDebit,
    /// A bundle fails at once though an early single has brought what it lacks.
    FailDespiteEarlyCredit,
    /// After an outage, early singles go into a block of a slot in which they have expired.
    EarlySingleOutlivesExpiry,
    /// Early singles keep using a key, however long a part has waited for it.
    EarlySinglesStarveParts,
    /// A client's read leaves out the early singles.
    ReadOmitsEarlySingles,
    /// A slot's link of rounds opens only once the last has ended.
    LinkWaitsForLastEnd,
    /// A ledger hears nothing of a round until all its parts in that are decided.
    NoInstalments,
    /// An end also lists as void what a later round has committed, if the earlier one is decided last.
    EndGoesByLastDecided,
    /// A round that is decided after the next link has opened counts for that link.
    RoundAddedToNewestLink,
    /// A builder's new leader carries on with only the newest of the open rounds.
    NewLeaderResumesNewestOnly,
    /// A bundle fails for lack of what an open round credits, which its ledger has yet to hold.
    FailBeforeOpenRoundsCredit,
    /// A constant minus a slot is given the range of a constant plus it.
    EvmMinusAsPlus,
    /// A part reaches one slot in two ways, and the counter behind either may still move.
    EvmTwoWaysToOneKey,
    /// A read of part of a word that moves pins nothing.
    EvmTornWordIsPlain,
    /// A part reads a balance without pinning it.
    EvmBalanceIsPlain,
    /// A part reads the gas that is left without pinning anything.
    EvmGasIsPlain,
    /// What a call returns is taken never to move.
    EvmOutputIsPlain,
    /// A precompile's input may move.
    EvmPrecompileInputVaries,
    /// A part needs no gas to spare for its stores.
    EvmNoGasMargin,
    /// A store that was reverted is taken to stand.
    EvmRevertKeepsTags,
    /// A column is taken to cover one row more than it reserves.
    EvmColumnCoversOneMore,
    /// Others may touch a slot in which a part leaves a value that varies.
    EvmNeverSole,
    /// A run is replayed on a state in which it would log other words.
    EvmReplayedLogVaries,
    /// A run is replayed on a state in which it would use other gas.
    EvmReplayedGasVaries,
    /// A transaction may touch a row that is reserved.
    EvmTouchReservedRow,
    /// A hold keeps only the newest claim's range.
    EvmForgetOlderRanges,
    /// A counter may fall while numbers are drawn from it.
    EvmCounterFalls,
    /// A row is reserved though a part touches it otherwise.
    EvmReserveHeldRow,
    /// A row is reserved though it is not empty.
    EvmReserveFullRow,
    /// A revert is final though an open part may change what it read.
    EvmFailureIsAlwaysSure,
    /// A single draws numbers, and no further rows are reserved for the open parts.
    EvmSingleKeepsRows,
    /// Two columns may reserve one row.
    EvmColumnsOverlap,
    /// The lowest field of a packed word may carry into the next.
    EvmCarryIntoHighBits,
    /// A comparison between two slots narrows neither.
    EvmForgetComparison,
    /// A part does not claim the money that its gas limit needs.
    EvmFeeNeedsNoFunds,
    /// A part's fee is taken to be the same in every fate.
    EvmFeeIsExact,
    /// A contract that sends a value does not claim that it has it.
    EvmValueNeedsNoFunds,
    /// A balance is taken to be exact after an earlier step has paid its fee from it.
    EvmBalanceIgnoresFee,
    /// A contract may be deployed where an open part has found none.
    EvmCodeIsNotHeld,
    /// An account may stop being empty after an open part has found it so.
    EvmEmptinessIsNotHeld,
    /// The result of a `transfer` step may move.
    EvmTransferResultVaries,
    /// A part is settled with another block's number and time than it was held with.
    EvmPartSeesLaterBlock,
    /// The words of a log that a step expects may differ when the part is settled.
    EvmExpectedLogVaries,
}

impl Bug {
    /// Every deliberate bug but those of [`Bug::IN_EVM_GUARDS`].
    pub const ALL: [Self; 67] = [
        Self::SinglesIgnoreHolds,
        Self::SpendOpenCredit,
        Self::CommitOnAnyVote,
        Self::CommitWithoutCredit,
        Self::LedgerTimesOutLink,
        Self::LinkOpenBundle,
        Self::ExpireOpenBundle,
        Self::AbsentForOpenPart,
        Self::AcknowledgeBeforeFsync,
        Self::VoteOnOldDisk,
        Self::IgnoreLostDisks,
        Self::PaymentBuysTwice,
        Self::InclusionOnly,
        Self::LedgerWaitsForBuilder,
        Self::LogForgedVote,
        Self::BelieveAnyId,
        Self::DivideByAnyPrice,
        Self::LookWithoutBound,
        Self::DecideByOwnFile,
        Self::MoveReplica,
        Self::ReleaseByOwnFile,
        Self::UnknownWithoutHome,
        Self::TellBeforeArchived,
        Self::RecoverWithoutFence,
        Self::PassWithoutNote,
        Self::RestoreIgnoresHeard,
        Self::BelieveAnyKey,
        Self::BelieveHints,
        Self::HoldAnyBatch,
        Self::CommitBeyondVote,
        Self::GrowAfterVote,
        Self::LendTwice,
        Self::NameLenderAsOffered,
        Self::LendAcrossGroups,
        Self::ForgetHeldBatches,
        Self::PendingAfterTold,
        Self::BelieveAnyVerdict,
        Self::FailWhatDepends,
        Self::ReferenceLandsTwice,
        Self::MoveUnsettledLink,
        Self::StartAtShortStatus,
        Self::PackAfreshAfterRestart,
        Self::ForgetLatelyStaged,
        Self::SealDropsHolds,
        Self::DecisionWithoutRound,
        Self::FinalizeWithoutEnd,
        Self::CloseLinkOnceSettled,
        Self::AbsentInOpenBlock,
        Self::ReadBeforeDeferredSingles,
        Self::HeldAtTheCut,
        Self::FailBeforeTopUp,
        Self::EndOmitsVoids,
        Self::NewLeaderForgetsEnd,
        Self::SpendEarlyCredit,
        Self::PartsIgnoreEarlyCells,
        Self::EarlySingleIsNet,
        Self::FailByEarlyDebit,
        Self::FailDespiteEarlyCredit,
        Self::EarlySingleOutlivesExpiry,
        Self::EarlySinglesStarveParts,
        Self::ReadOmitsEarlySingles,
        Self::LinkWaitsForLastEnd,
        Self::NoInstalments,
        Self::EndGoesByLastDecided,
        Self::RoundAddedToNewestLink,
        Self::NewLeaderResumesNewestOnly,
        Self::FailBeforeOpenRoundsCredit,
    ];

    /// The flaws in how an EVM ledger holds parts, which its fuzzer must catch.
    pub const IN_EVM_GUARDS: [Self; 32] = [
        Self::EvmMinusAsPlus,
        Self::EvmTwoWaysToOneKey,
        Self::EvmTornWordIsPlain,
        Self::EvmBalanceIsPlain,
        Self::EvmGasIsPlain,
        Self::EvmOutputIsPlain,
        Self::EvmPrecompileInputVaries,
        Self::EvmNoGasMargin,
        Self::EvmRevertKeepsTags,
        Self::EvmColumnCoversOneMore,
        Self::EvmNeverSole,
        Self::EvmReplayedLogVaries,
        Self::EvmReplayedGasVaries,
        Self::EvmTouchReservedRow,
        Self::EvmForgetOlderRanges,
        Self::EvmCounterFalls,
        Self::EvmReserveHeldRow,
        Self::EvmReserveFullRow,
        Self::EvmFailureIsAlwaysSure,
        Self::EvmSingleKeepsRows,
        Self::EvmColumnsOverlap,
        Self::EvmCarryIntoHighBits,
        Self::EvmForgetComparison,
        Self::EvmFeeNeedsNoFunds,
        Self::EvmFeeIsExact,
        Self::EvmValueNeedsNoFunds,
        Self::EvmBalanceIgnoresFee,
        Self::EvmCodeIsNotHeld,
        Self::EvmEmptinessIsNotHeld,
        Self::EvmTransferResultVaries,
        Self::EvmPartSeesLaterBlock,
        Self::EvmExpectedLogVaries,
    ];

    /// Whether any of `bugs` is switched on in this process.
    #[inline]
    pub fn any_planted<const N: usize>(bugs: [Self; N]) -> bool {
        bugs.into_iter().any(Self::is_planted)
    }

    /// Whether this bug is switched on in this process.
    #[inline]
    pub fn is_planted(self) -> bool {
        #[cfg(feature = "sabotage")]
        return *PLANTED == Some(self);
        #[cfg(not(feature = "sabotage"))]
        false
    }
}

/// The environment variable that names the bug to plant, such as `commit-on-any-vote`.
pub const BUG_VARIABLE: &str = "SUPERBUILDER_BUG";

#[cfg(feature = "sabotage")]
static PLANTED: std::sync::LazyLock<Option<Bug>> = std::sync::LazyLock::new(|| {
    let name = std::env::var(BUG_VARIABLE).ok()?;
    Some(serde_json::from_value(name.into()).expect("SUPERBUILDER_BUG names a deliberate bug"))
});
