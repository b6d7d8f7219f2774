//! Named moments in the protocol.

macro_rules! points {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// A step of the slot, or a rare path. Nodes count them, the simulator checks that it
        /// reaches them all, and fault tests strike at them.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Point {
            $($(#[$doc])* $variant,)*
        }

        impl Point {
            /// Every point, in the order of their discriminants.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its name in metrics, scenarios and reports.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

points! {
    /// A leader has acknowledged bundles.
    AfterSave = "after_save",
    /// A ledger's leader has applied a cut.
    AfterCut = "after_cut",
    /// A ledger has sent a builder the keys of its base.
    AfterRead = "after_read",
    /// A builder's link is in its log, and none of it has been offered.
    AfterOpen = "after_open",
    /// A later round of a builder's link is in its log, and has not been offered.
    AfterBatch = "after_batch",
    /// A builder has handed out half of a link's candidates.
    MidOffer = "mid_offer",
    /// A ledger's leader has applied a batch or a round, and has yet to send a vote on it.
    AfterHold = "after_hold",
    /// A ledger has sealed a block with a link in it, and has not yet sent its vote.
    AfterSeal = "after_seal",
    /// A ledger has sent its vote.
    AfterVote = "after_vote",
    /// A builder's link or round is wholly decided, and its last certificates have not been sent.
    AfterDecide = "after_decide",
    /// A builder is about to end a link of rounds.
    BeforeEnd = "before_end",
    /// The end of a link of rounds is in its builder's log, and no ledger has been told.
    AfterLinkEnd = "after_link_end",
    /// A ledger has applied a certificate.
    AfterSettle = "after_settle",
    /// A ledger has applied the end of a link of rounds.
    LinkEnded = "link_ended",
    /// A cut has left its own section open, for singles that depend on an undecided round.
    SinglesDeferred = "singles_deferred",
    /// A ledger has dropped a part that it had sealed.
    VoidPart = "void_part",
    /// A ledger has turned down a part that was offered in time. Reached once for each part.
    VetoedPart = "vetoed_part",
    /// A single has failed as `held`.
    Held = "held",
    /// A reader was told that what it asked for is in doubt.
    InDoubtRead = "in_doubt_read",
    /// A new builder leader has found an open link in its log.
    OfferedAgain = "offered_again",
    /// A ledger has refused a candidate for a base other than its own.
    StaleBase = "stale_base",
    /// A ledger has settled a certificate that left some of its parts open.
    Instalment = "instalment",
    /// A builder group has told a ledger to void a link that it has lost.
    LostLink = "lost_link",
    /// A ledger has refused a certificate.
    BadCertificate = "bad_certificate",
    /// A bundle that waited on a link has failed in the same slot.
    JudgedAfterLink = "judged_after_link",
    /// A bundle has been linked after others whose credits it spends.
    Chained = "chained",
    /// Bundles were refused for overload.
    Overloaded = "overloaded",
    /// A call has reached a leader through a follower, since its caller could not reach it directly.
    RelayedCall = "relayed_call",
    /// A replica has become its group's leader.
    Elected = "elected",
    /// A leader has passed the lead to a fitter replica.
    HandedOver = "handed_over",
    /// A restarted replica was let in by a leader.
    RejoinedByLeader = "rejoined_by_leader",
    /// A restarted replica has heard from every other member.
    RejoinedByProbe = "rejoined_by_probe",
    /// A replica has found that its group must stop, since acknowledged data may be gone.
    StoppedForLoss = "stopped_for_loss",
    /// A checkpoint is durable.
    Checkpointed = "checkpointed",
    /// A replica has installed a peer's checkpoint.
    CheckpointFetched = "checkpoint_fetched",
    /// A replica has found its files damaged.
    DamageFound = "damage_found",
    /// A ledger has paused its rounds, so that a client can read a busy key.
    PausedForRead = "paused_for_read",
    /// A ledger has answered a read at the moment that its builder group's tally names.
    ReadByTally = "read_by_tally",
}
