//! Deliberate bugs in the design of rounds. They are in the model alone, so they need no feature to hide them.

/// One rule of the design, removed or misread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A ledger votes while singles wait, so those join an own section that it has signed.
    SinglesJoinAfterVote,
    /// A block counts as finalized once it is sealed and settled.
    FinalizeWithoutEnd,
    /// The builder adds a round to a link that it has ended.
    RoundAfterEnd,
    /// The builder ends a link while a round is undecided.
    EndWithRoundOpen,
    /// A ledger takes a round that was meant for a block that it has sealed.
    RoundInLaterBlock,
    /// A ledger takes the round on which it last voted again.
    RoundTakenTwice,
    /// The seal leaves out the parts that are open.
    SealDropsHolds,
    /// One vote commits a bundle.
    CommitOnOneVote,
    /// A round begins while the last is undecided, and may have the same bundles.
    LinkUndecided,
    /// Singles run as if no part were open.
    SingleIgnoresHolds,
    /// Singles run as if every open part had landed.
    SingleSpendsOpenCredit,
    /// A read answers as if no part were open.
    ReadIgnoresHolds,
    /// A read ignores the holds of the open block, as it does those of a batch (rule B8).
    ReadIgnoresUnsealedHolds,
    /// A block is finalized only once its peers have sealed theirs.
    WaitForPeersSeals,
    /// A ledger lists a link as open only while it has an open part.
    CloseLinkOnceSettled,
    /// The builder forgets a link although a ledger that it was offered to has not sealed.
    ForgetLinkBeforeSeals,
    /// Only the leader that opened a link ends it.
    NewLeaderForgetsEnd,
    /// A leader sends `End` before it is logged, so that its successor may add a round.
    EndBeforeLogged,
    /// A ledger's last vote is only in its leader's memory.
    NewLeaderForgetsVote,
    /// A ledger does not cut while a part is open.
    CutWaitsForRound,
    /// A single that meets a hold at the cut fails at once.
    HeldAtTheCut,
    /// A bundle fails although a saved single would cure it.
    FailBeforeTopUp,
    /// No bundle fails while any single is saved.
    EveryLoserWaits,
    /// A bundle fails because of a part that is still open.
    FailWhatDepends,
    /// A bundle fails while it is in an open round.
    FailLinkedBundle,
    /// `End` lists only what was void in the last round.
    EndOmitsEarlierVoids,
    /// `End` lists an id as void although a later round committed it.
    EndListsRetriedAsVoid,
    /// Readers are told that the open block is sealed once it has a vote.
    OpenBlockCalledSealed,
    /// A block stops counting for `longest_open_ms` once it is settled.
    OpenTimeStopsAtSettling,
    /// A decision names its bundles and its link, but not its round.
    DecisionWithoutRound,
    /// A ledger holds a bundle again while its earlier part is open.
    HoldOpenIdAgain,
    /// A link's rounds go to whichever block of that slot is open.
    LinkFollowsTheSlot,
    /// A block takes rounds of a second link.
    SecondLinkInBlock,

    // The rest are for rounds that overlap. Most are what the code of format 11 would do if it were left as it is.
    /// A round begins only when the last is decided.
    OneRoundAtATime,
    /// A link opens only when the last has ended.
    LinkWaitsForLastEnd,
    /// A ledger gets a round's decision only once all its parts there are decided.
    NoInstalments,
    /// A ledger takes any round but the one on which it last voted.
    OvertakenRoundTaken,
    /// The builder takes a vote to show that its ledger has settled all earlier rounds.
    VoteShowsEarlierSettled,
    /// `End` lists an id as void if the last round to be wholly decided has it as void.
    EndGoesByLastDecided,
    /// A round that is wholly decided is added to the newest link.
    RoundAddedToNewestLink,
    /// A link ends once its newest round is decided.
    EndOnceNewestIsDecided,
    /// A link ends before an earlier one.
    EndOutOfOrder,
    /// A new leader carries on only with the newest open round.
    NewLeaderResumesNewestOnly,
    /// A link without rounds opens while one of rounds has not ended.
    WholeLinkBesideRounds,
    /// A link of rounds opens while one without is undecided.
    RoundsBesideWholeLink,
    /// A chained bundle is committed by its own votes alone.
    CommitBeforeLender,
    /// A ledger lends the credits of earlier rounds that are still open.
    LendAcrossRounds,
    /// An early single runs as if only the newest round had open parts.
    EarlySingleSeesNewestRoundOnly,
    /// A part is held as if no single had run early.
    PartIgnoresEarlySingles,
    /// A bundle fails for lack of what a bundle brings that its ledger has yet to hold.
    FailBeforeOpenRoundsCredit,
}
